//! A restore brings back all that its archive holds, and does not cut off what a running node holds.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use serde_json::Value;
use tidewatch_archive::{Archive, Copier, Place};
use tidewatch_client::{Http, Reader, SealCache};
use tidewatch_node::{Condition, free_addresses};
use tidewatch_proof::{NodeId, Payload, Reading, Receipt, Roster, SensorId};

use crate::archives::load;
use crate::changes::{enact, pilot};
use crate::harness::{Site, eventually};
use crate::late_seals::start_hoarder;
use crate::retention::Guided;

/// Leaves the archive `north` as a copier does that is killed at this size.
fn copy_up_to(site: &Site, size: u64) {
    let roster = Arc::new(Roster::load(&site.path("roster.toml")).expect("a sound roster"));
    tokio::runtime::Runtime::new().expect("a runtime").block_on(async {
        let archive = Archive::open_or_create(&Place::Folder(site.path("north")), roster.clone(), 512).await;
        let mut copier = Copier::resume(archive.expect("an archive")).await.expect("it is empty");
        let reader = Reader::new(Http::new(roster.clone()), Arc::new(SealCache::new(roster)), NodeId(0));
        while !copier.copy_towards(&reader, size).await.expect("the nodes answer") {}
    });
}

#[test]
fn a_restore_keeps_the_readings_of_a_round_that_its_archive_has_in_part() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    enact(site, "revoke gauge-7");
    load(site, 600);
    let flood = site.submit(1, "level=9.9");
    copy_up_to(site, flood["index"].as_u64().expect("an index") + 1);
    let held = site.run("archive export --format csv north", "");
    assert!(held.contains(",9.9,"));
    site.nodes.fill_with(|| None);

    guided.restore();
    let site = &guided.site;
    assert_eq!(site.run("tail --from 0 --once --format csv", ""), held);
    site.submit(1, "level=0.1");
    let history = site.run("history 1 --format csv", "");
    assert!(history.contains(",9.9,") && history.contains(",0.1,"), "{history}");
    site.run("archive copy --once north", "");
    site.run("audit north --node 0,3", "");
    assert!(!site.path("north/lost").exists());
}

#[test]
fn a_restore_stops_for_a_node_with_more_whoever_may_ask_it() {
    let mut site = pilot();
    let calm = site.submit(1, "level=1");
    let flood = site.submit(1, "level=9.9");
    // All that the archive lacks may be this reading and its mark.
    copy_up_to(&site, flood["index"].as_u64().expect("an index"));
    site.wait_for_logs(&[calm, flood]);
    site.node(3).stop();
    site.nodes.fill_with(|| None);
    fs::remove_dir_all(site.path("node-0/data")).expect("it is there");
    site.shell("umask 077; openssl rand -hex 16 > token");
    let (config, operators) = (site.read("node-3/node.toml"), free_addresses(1).expect("a free port")[0]);
    site.write(
        "node-3/node.toml",
        &format!("tokens = \"../token\"\n{config}\n[operators]\nhttp = \"{operators}\"\n"),
    );
    site.start_node(3);
    let status =
        || ureq::get(format!("http://{operators}/v1/roster")).call().ok()?.into_body().read_to_string().ok();
    eventually(|| "node 3".into(), || status()?.parse::<Value>().ok());

    assert!(site.fail("restore propose north", "").contains("node 3 runs, and says"));

    // Something in front of it refuses all questions.
    site.nodes[3] = None;
    let runtime = tokio::runtime::Runtime::new().expect("a runtime");
    let listener = runtime.block_on(tokio::net::TcpListener::bind(site.address(3))).expect("a free port");
    let refuser = axum::Router::new().fallback(async || axum::http::StatusCode::FORBIDDEN);
    runtime.spawn(axum::serve(listener, refuser).into_future());
    assert!(site.fail("restore propose north", "").contains("node 3 runs, and may hold more"));
    site.run("restore propose north --ignore-node 3", "");
}

/// Leaves the nodes waiting for the operator. Returns the receipt of a reading that only the archive `north` has.
fn keep_only_a_stale_disk(site: &mut Site) -> Value {
    let calm = site.submit(1, "level=1");
    site.wait_for_logs(&[calm]);
    site.node(3).stop();
    let flood = site.submit(1, "level=9.9");
    site.run("archive copy --once north", "");
    site.nodes.fill_with(|| None);
    (0..3).for_each(|node| fs::remove_dir_all(site.path(&format!("node-{node}/data"))).expect("it is there"));
    (0..4).for_each(|node| site.start_node(node));
    (0..4).for_each(|node| _ = site.wait_for_status(node, |it| it.condition == Condition::JournalsLost));
    flood
}

pub(crate) fn trust_two(site: &mut Site) {
    for node in 0..2 {
        let config = format!("node-{node}/node.toml");
        site.nodes[node] = None;
        site.write(&config, &format!("trust_lost_journal = true\n{}", site.read(&config)));
        site.start_node(node as u16);
    }
}

#[test]
fn trusted_nodes_do_not_go_on_from_a_disk_that_holds_less_than_an_archive() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    let flood = keep_only_a_stale_disk(site);
    let mut copier = site.spawn("archive copy north");
    copier.wait_for("STUCK");

    trust_two(site);
    let has_stopped = || {
        assert_eq!(site.get(3, "/v1/roster")["serving"], false);
        (0..2).any(|node| site.node(node).has_said("no peer serves")).then_some(())
    };
    eventually(|| "a trusted node to stop".into(), has_stopped);
    assert!(copier.has_said("no node has more than"), "{:#?}", copier.lines());

    copier.stop();
    site.nodes.fill_with(|| None);
    site.shell("sed -i /^trust_lost_journal/d node-?/node.toml");
    guided.restore();
    assert_eq!(guided.site.get(3, &format!("/v1/receipts/{}", flood["index"]))["entry"], flood["entry"]);
}

#[test]
fn a_folder_from_another_try_at_a_restore_is_not_blamed_on_the_disk() {
    let mut guided = Guided::new(pilot());
    for name in ["south", "north"] {
        guided.site.submit(1, "level=1");
        guided.site.run(&format!("archive copy --once {name}"), "");
    }
    let site = &mut guided.site;
    site.nodes.fill_with(|| None);
    site.shell("mv node-3/data lost");
    site.run("restore propose south", "");
    site.run("roster sign --key holder-0.key --yes", "");
    site.run("restore node --config node-3/node.toml south", "");
    site.shell("mv node-3/data first-try; mv lost node-3/data; rm change.toml");

    guided.restore();
    let site = &mut guided.site;
    site.nodes[3] = None;
    site.shell("rm -r node-3/data; mv first-try node-3/data");
    site.start_node(3);
    let said = site.node(3).wait_for("the node has stopped");
    assert!(said.contains("forked") && !said.contains("disk"), "{said}");
}

/// Has the roster name the archives `north` and `south`, and returns the command that serves the first.
pub(crate) fn name_archives(site: &Site) -> String {
    let addresses = free_addresses(2).expect("free ports");
    for (name, address) in ["north", "south"].iter().zip(&addresses) {
        let keygen = format!("keygen archive --key {name}.key --name {name} --http http://{address}");
        site.write(&format!("{name}.toml"), &site.run(&keygen, ""));
    }
    enact(site, "set-retention --keep-days 7 north.toml south.toml");
    format!("archive copy north --key north.key --http {}", addresses[0])
}

pub(crate) fn wait_for_objection(site: &Site, words: &str) {
    site.wait_for_status(0, |status| {
        assert!(!status.status.serving, "the valley went on");
        status.uptime_ms > 8000 && status.summary.contains(words)
    });
}

fn give_up_south(site: &mut Site) {
    site.shell("sed -i 's/^trust_lost_journal.*/lost_archives = [\"south\"]/' node-?/node.toml");
    trust_two(site);
}

#[test]
fn trusted_nodes_do_not_go_on_without_what_a_stopped_archive_of_the_roster_holds() {
    let mut site = pilot();
    let serve = name_archives(&site);
    keep_only_a_stale_disk(&mut site);
    trust_two(&mut site);
    wait_for_objection(&site, "not trusted yet, since archive \"north\" cannot be read");
    give_up_south(&mut site);

    let _north = site.spawn(&serve);
    let has_stopped = || {
        assert_eq!(site.get(3, "/v1/roster")["serving"], false);
        (0..2).any(|node| site.node(node).has_said("no peer serves")).then_some(())
    };
    eventually(|| "a trusted node to stop".into(), has_stopped);
}

#[test]
fn trusted_nodes_go_on_once_each_archive_holds_no_more_or_is_given_up() {
    let mut site = pilot();
    let serve = name_archives(&site);
    let flood = site.submit(1, "level=9.9");
    site.run("archive copy --once north", "");
    let receipts = [flood, site.submit(1, "level=1")];
    site.wait_for_logs(&receipts);
    (0..4).for_each(|node| site.node(node).stop());
    site.shell("rm -r node-[012]/data");
    (0..4).for_each(|node| site.start_node(node));
    let _north = site.spawn(&serve);
    trust_two(&mut site);
    wait_for_objection(&site, "not trusted yet, since archive \"south\" cannot be read");
    give_up_south(&mut site);
    site.wait_for_logs(&receipts);
}

#[test]
fn trusted_nodes_wait_for_an_archive_that_is_empty_until_it_is_given_up() {
    let mut site = pilot();
    let serve = name_archives(&site);
    keep_only_a_stale_disk(&mut site);
    site.shell("mv north unmounted");
    let _north = site.spawn(&serve);
    trust_two(&mut site);
    give_up_south(&mut site);
    wait_for_objection(&site, "not trusted yet, since archive \"north\" holds nothing");

    site.shell("sed -i '/^trust_lost_journal/d; s/\"south\"/\"north\", &/' node-?/node.toml");
    trust_two(&mut site);
    site.wait_for_status(3, |it| it.status.serving);
}

/// To the nodes and the copier, that is an archive which lags.
#[test]
#[should_panic(expected = "went on without")]
fn known_issue_trusted_nodes_do_not_take_a_shorter_archive_for_the_one_whose_place_it_has() {
    let mut site = pilot();
    let serve = name_archives(&site);
    site.run("archive copy --once shorter", "");
    let flood = keep_only_a_stale_disk(&mut site);
    site.shell("mv north unmounted; mv shorter north");
    let _north = site.spawn(&serve);
    trust_two(&mut site);
    give_up_south(&mut site);
    site.wait_for_status(3, |it| it.status.serving);
    let last = site.get(3, "/v1/sensors/1");
    assert_eq!(last["receipt"]["entry"], flood["entry"], "the valley went on without it");
}

/// The roster does not name this one, so the nodes see just what they would with no archive.
#[test]
#[should_panic(expected = "went on without")]
fn known_issue_trusted_nodes_do_not_go_on_without_what_a_stopped_archive_holds() {
    let mut site = pilot();
    let flood = keep_only_a_stale_disk(&mut site);
    trust_two(&mut site);
    site.wait_for_status(3, |it| it.status.serving);
    assert_eq!(
        site.get(3, "/v1/sensors/1")["receipt"]["entry"],
        flood["entry"],
        "the valley went on without it"
    );
}

#[test]
fn a_restore_counts_what_a_survivor_has_only_in_its_journal() {
    let (mut site, keeps_seals) = (pilot(), Arc::<AtomicBool>::default());
    site.node(0).stop();
    let hoarder = start_hoarder(&site, keeps_seals.clone(), Duration::from_hours(24));
    site.wait_until_serving();
    site.nodes[3] = None;
    site.submit(2, "level=1");
    site.run("archive copy --once north", "");

    // Node 1 votes for the flood, and never sees its seal.
    keeps_seals.store(true, SeqCst);
    let measurements = vec!["level=9.9".parse().unwrap()];
    let reading = Payload::Reading(Reading { sensor: SensorId(1), number: 1, time_ms: 1, measurements });
    let entry = site.valley.sensors[1].sign(&site.valley.roster.params().network, &reading).unwrap();
    let receipt = site.run(&format!("submit --node 0 --entry {}", hex::encode(entry.bytes())), "");
    let flood: Receipt = serde_json::from_str(&receipt).unwrap();
    site.nodes.fill_with(|| None);
    hoarder.stop();
    site.start_node(1);
    assert!(site.wait_for_status(1, |_| true).status.log_size <= flood.index);

    let said = site.fail("restore propose north --ignore-node 0", "");
    let held = said.split("that it has ").nth(1).and_then(|it| it.split(' ').next()?.parse().ok());
    assert!(held > Some(flood.index), "{said}");
}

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

    site.lose_disks(1..3);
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

#[test]
fn a_restore_goes_on_from_an_archive_that_holds_more_than_the_last_disk() {
    let mut site = pilot();
    let flood = keep_only_a_stale_disk(&mut site);
    site.spawn("archive copy north").wait_for("STUCK");
    site.restore(&["north"]);
    site.run("verify", &flood.to_string());
    assert_eq!(site.get(3, &format!("/v1/receipts/{}", flood["index"]))["entry"], flood["entry"]);
}

/// The archive is stopped and forgotten, or a shorter one has taken its place. Either way no two receipts hold for one number.
#[test]
fn what_only_an_archive_holds_that_was_left_out_is_a_declared_loss() {
    for given in [&[][..], &["shorter"]] {
        let mut site = pilot();
        site.run("archive copy --once shorter", "");
        let flood = keep_only_a_stale_disk(&mut site).to_string();
        assert!(site.restore(given).contains("MISSING"));
        site.run("verify", &site.submit(1, "level=0.1").to_string());
        assert!(site.fail("verify --offline", &flood).contains("a restore"));
        site.run("archive copy --once north", "");
        site.run("audit north --node 0", "");
        assert!(site.path("north/lost").exists());
    }
}

#[test]
fn a_restore_keeps_a_change_that_the_last_disk_has_logged_and_not_saved() {
    let mut site = pilot();
    let saved = site.submit(1, "level=9.9");
    site.wait_for_logs(std::slice::from_ref(&saved));
    site.shell("mkdir node-3/data/change.00000001");
    site.run("roster revoke gauge-7", "");
    site.run("roster sign --key holder-0.key --yes", "");
    site.shell("cp roster.toml office.toml; mv change.toml revoke.toml");
    let _apply = site.spawn("roster apply revoke.toml --roster office.toml");
    assert_eq!(site.node(3).exit_code(), Some(1));
    site.shell("rmdir node-3/data/change.00000001");
    site.lose_disks(0..3);
    site.restore(&[]);
    assert!(site.read("roster.toml").contains("revoked"));
    site.run("verify", &saved.to_string());
}

#[test]
fn an_offer_lapses_once_its_node_has_run_again() {
    let mut site = pilot();
    site.submit(1, "level=1");
    site.nodes.fill_with(|| None);
    site.run("restore propose", "");
    site.run("roster sign --key holder-0.key --yes", "");
    site.start_all();
    site.submit(1, "level=9.9");
    site.nodes.fill_with(|| None);
    assert!(site.fail("restore node -c node-0/node.toml", "").contains("present offer"));
}

#[test]
fn each_step_that_lacks_something_names_the_cure_and_leaves_the_last_disk_fit_for_another_try() {
    let mut site = pilot();
    site.submit(1, "level=1");
    let saved = site.submit(1, "level=9.9");
    site.wait_for_status(3, |it| Some(it.status.log_size) > saved["index"].as_u64());
    site.node(3).stop();
    site.lose_disks(0..3);
    let each = |site: &Site, step, nodes: std::ops::Range<usize>| {
        for node in nodes {
            site.write(
                &format!("{step}-{node}.txt"),
                &site.run(&format!("restore {step} -c node-{node}/node.toml"), ""),
            );
        }
    };
    each(&site, "offer", 0..4);
    assert!(
        site.fail("restore propose offer-0.txt offer-1.txt offer-2.txt", "").contains("Give those that have")
    );
    assert!(
        site.fail("restore propose offer-3.txt offer-3.txt offer-1.txt", "").contains("none from node 0, 2")
    );
    site.write("cut", &site.read("offer-3.txt")[..300]);
    assert!(site.fail("restore propose offer-0.txt offer-1.txt cut", "").contains("not the whole"));
    site.run("restore propose offer-0.txt offer-1.txt offer-2.txt offer-3.txt", "");
    assert!(site.fail("restore node -c node-0/node.toml", "").contains("roster sign"));
    site.run("roster sign --key holder-0.key --yes", "");
    each(&site, "node", 0..4);
    assert_eq!(site.run("restore node -c node-3/node.toml", ""), site.read("node-3.txt"));
    site.write("spare.toml", &site.read("roster.toml"));
    site.run("restore seal --roster spare.toml node-0.txt node-1.txt node-2.txt", "");

    fs::remove_file(site.path("change.toml")).expect("it is there");
    site.restore(&[]);
    site.run("verify", &saved.to_string());
    assert_eq!(site.get(0, &format!("/v1/receipts/{}", saved["index"]))["entry"], saved["entry"]);
}

#[test]
fn a_folder_from_another_try_at_a_restore_is_not_blamed_on_the_disk() {
    let mut guided = Guided::new(pilot());
    for name in ["south", "north"] {
        guided.site.submit(1, "level=1");
        guided.site.run(&format!("archive copy --once {name}"), "");
    }
    let site = &mut guided.site;
    site.lose_disks(0..4);
    site.run("restore propose south", "");
    site.run("roster sign --key holder-0.key --yes", "");
    for node in 0..4 {
        site.write(
            &format!("vote-{node}"),
            &site.run(&format!("restore node -c node-{node}/node.toml south"), ""),
        );
    }
    site.run("restore seal --roster nodes.toml vote-0 vote-1 vote-2", "");
    site.start_node(3);
    site.node(3).wait_for("has started");
    site.node(3).stop();
    site.shell("mv node-3/data first-try; mkdir node-3/data; rm change.toml; cp roster.toml nodes.toml");

    guided.restore();
    let site = &mut guided.site;
    site.nodes[3] = None;
    site.shell("rm -r node-3/data; mv first-try node-3/data");
    site.start_node(3);
    let said = site.node(3).wait_for("forked");
    assert!(!said.contains("disk"), "{said}");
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

    site.shell("mkdir elsewhere; cp roster.toml elsewhere");
    let said = site.fail("restore propose north --roster elsewhere/roster.toml --ignore-node 0", "");
    let held = said.split("that it has ").nth(1).and_then(|it| it.split(' ').next()?.parse().ok());
    assert!(held > Some(flood.index), "{said}");

    site.lose_disks([0, 2, 3]);
    site.restore(&["north"]);
    site.run("verify", &receipt);
    assert_eq!(
        site.get(3, &format!("/v1/receipts/{}", flood.index))["entry"],
        serde_json::json!(flood.entry)
    );
}

#[test]
fn an_empty_node_can_vote_after_a_power_cut_in_its_vote_unless_a_disk_has_turned_up() {
    let mut site = pilot();
    site.submit(1, "level=1");
    site.nodes.fill_with(|| None);
    site.shell("rm -r node-0/data node-1/data; mv node-2/data found");
    site.run("restore propose", "");
    site.run("roster sign --key holder-0.key --yes", "");
    site.shell("mkdir node-0/data node-1/data; touch node-1/data/restore.part; mv found node-2/data");
    (0..2).for_each(|node| _ = site.run(&format!("restore node -c node-{node}/node.toml"), ""));
    assert!(site.fail("restore node -c node-2/node.toml", "").contains("present offer"));
}

#[test]
fn a_sealed_restore_outlives_the_only_disk_that_had_its_log() {
    let mut site = pilot();
    crate::archives::load(&site, 1500);
    let saved = site.submit(1, "level=1");
    site.wait_for_status(3, |it| Some(it.status.log_size) > saved["index"].as_u64());
    site.lose_disks(0..3);
    site.restore_stopped(&[]);
    site.lose_disks([3]);
    site.shell("rm offer-?.txt change.toml");
    site.start_all();
    site.submit(1, "level=2");
    site.run("verify", &saved.to_string());
    for node in 0..3 {
        assert_eq!(site.get(node, &format!("/v1/receipts/{}", saved["index"]))["entry"], saved["entry"]);
    }
}

#[test]
fn no_node_votes_for_a_log_that_it_lacks_and_the_refusals_cure_works() {
    // It is longer than an offer holds.
    let (mut guided, ..) = Guided::with_history(|log| log.grow_to(200_000, 1..7));
    let site = &mut guided.site;
    let saved = site.submit(1, "level=1");
    site.wait_for_status(0, |it| Some(it.status.log_size) > saved["index"].as_u64());
    site.nodes.fill_with(|| None);
    site.shell("rm -rf node-[1-3]/data north south");
    site.run("restore propose", "");
    site.run("roster sign --key holder-0.key --yes", "");
    site.run("restore node -c node-0/node.toml", "");
    let refusal = site.fail("restore node -c node-1/node.toml", "");
    assert!(
        refusal.contains("lacks the entries from index 0") && refusal.contains("--from-node"),
        "{refusal}"
    );

    site.run("archive copy --once --from-node node-0/node.toml spare", "");
    for node in 1..4 {
        site.write(
            &format!("vote-{node}"),
            &site.run(&format!("restore node -c node-{node}/node.toml spare"), ""),
        );
    }
    site.run("restore seal vote-1 vote-2 vote-3", "");
    site.shell("rm -r node-0/data spare; cp roster.toml nodes.toml");
    (1..4).for_each(|node| site.start_node(node));
    site.submit(1, "level=2");
    site.get(1, "/v1/receipts/1");
    assert_eq!(site.get(1, &format!("/v1/receipts/{}", saved["index"]))["entry"], saved["entry"]);
}

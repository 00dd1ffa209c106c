//! Archives that begin after the log does.

use serde_json::Value;
use tidewatch_node::{Condition, free_addresses};

use crate::changes::enact;
use crate::drops::floor;
use crate::harness::{Program, Site, eventually};
use crate::retention::{Guided, status_of};

fn start_of(site: &Site, name: &str) -> u64 {
    let shown: Value = site.run(&format!("archive show --json {name}"), "").parse().expect("JSON");
    shown["start"].as_u64().expect("an index")
}

/// Serves two archives, and has the roster name only those.
pub(crate) fn go_by(site: &Site, names: [&str; 2], keep_days: u32) -> Vec<Program> {
    let serve = |(name, address)| {
        let keygen = format!("keygen archive --key {name}.key --name {name} --http http://{address}");
        site.write(&format!("{name}.toml"), &site.run(&keygen, ""));
        site.spawn(&format!("archive copy {name} --key {name}.key --http {address} --every 200ms"))
    };
    let copiers = names.iter().zip(free_addresses(2).expect("ports")).map(serve).collect();
    enact(site, &format!("set-retention --keep-days {keep_days} {}.toml {}.toml", names[0], names[1]));
    copiers
}

/// The nodes have dropped the entries of ten days ago, and keep those of three days ago.
pub(crate) fn half_dropped() -> Guided {
    let (mut guided, _, ()) = Guided::with_history(|log| {
        log.grow_to(6000, 1..8);
        log.seconds += 7 * 86_400;
        log.grow_to(14_000, 1..7);
    });
    guided.follow("Bounding the nodes' disks");
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
    guided.wait_for_floors(0..4, 5500);
    guided
}

#[test]
fn a_new_archive_can_be_begun_though_a_dropped_segment_is_lost_everywhere_and_drops_go_on() {
    let mut guided = half_dropped();
    let site = &mut guided.site;
    let kept = site.run("archive export north --from 1536", "");
    site.shell("rm north/segments/000000/00000000[02].seg south/segments/000000/00000000[12].seg");
    site.wait_for_status(0, |it| it.retention.iter().flat_map(|it| &it.archives).all(|it| it.size < 1024));
    for name in ["east", "west"] {
        site.run(&format!("archive copy --once {name}"), "");
        assert_eq!(start_of(site, name), 1536);
    }
    assert!(site.run("audit east west node-0/data", "").contains("east: sound from index 1536"));
    let exported = site.output("archive export east", "");
    assert!(String::from_utf8_lossy(&exported.stdout).starts_with(&kept));
    assert!(String::from_utf8_lossy(&exported.stderr).contains("it begins at index 1536"));
    let own = Vec::from_iter(kept.lines().filter(|line| line.contains("gauge-7")));
    assert!(!own.is_empty() && site.run("archive export east --sensor 7", "").lines().eq(own));

    let _copiers = go_by(site, ["east", "west"], 1);
    (0..2).for_each(|archive| guided.stop_archive(archive));
    guided.wait_for_floors(0..4, 13_000);
    let site = &mut guided.site;
    site.nodes[3] = None;
    site.shell("rm -r node-3/data");
    site.start_node(3);
    let is_sound = |it: &tidewatch_node::RetentionStatus| it.sound() == 2;
    site.wait_for_status(3, |it| {
        it.condition == Condition::Healthy && it.retention.as_ref().is_some_and(is_sound)
    });
    assert_eq!([1100, 1536].map(|index| status_of(site, 3, &format!("/v1/receipts/{index}"))), [503, 200]);
    assert!(!site.path("east/damaged").exists());
}

#[test]
fn a_new_archive_gives_up_nothing_that_a_silent_archive_may_have_unless_it_is_told_to() {
    let mut guided = half_dropped();
    guided.site.shell("rm south/segments/000000/000000000.seg");
    guided
        .site
        .wait_for_status(0, |it| it.retention.iter().flat_map(|it| &it.archives).any(|it| it.size == 0));
    guided.stop_archive(0);
    let site = &guided.site;
    assert!(
        site.fail("archive copy --once east", "").contains("begin a new archive after them, with --from")
    );
    assert!(site.fail("archive copy --once --from 3000 north", "").contains("it begins at index 0 already"));
    site.run("archive copy --once --from 3000 east", "");
    site.run("archive copy --once --from 3000 east", "");
    assert_eq!(start_of(site, "east"), 2560);

    guided.restart(0, str::to_owned);
    guided.site.wait_for_status(0, |it| it.retention.as_ref().is_some_and(|it| it.sound() == 1));
    guided.site.run("archive copy --once whole", "");
    assert_eq!(start_of(&guided.site, "whole"), 0);
}

#[test]
fn nothing_is_dropped_by_archives_that_begin_after_a_nodes_first_entry() {
    let mut guided = half_dropped();
    let site = &mut guided.site;
    let floors = [0, 1, 2, 3].map(|node| floor(site, node));
    site.run("archive copy --once --from 8192 east", "");
    site.run("archive copy --once west", "");
    let _copiers = go_by(site, ["east", "west"], 1);
    for node in 0..4 {
        site.wait_for_status(node, |it| {
            it.summary.contains("begins at index 8192, and lacks this node's entries")
        });
    }
    assert_eq!(guided.floors_after_a_checkpoint(), floors);
}

#[test]
fn a_valley_is_restored_from_an_archive_that_begins_later() {
    let mut guided = half_dropped();
    let kept = guided.site.submit(1, "level=9.9");
    guided.site.run("archive copy --once --from 8192 east", "");
    (0..2).for_each(|archive| guided.stop_archive(archive));
    guided.site.nodes.fill_with(|| None);
    guided.site.shell("rm -r node-?/data north south; mv east north");
    guided.follow("Every disk is lost");
    let site = &mut guided.site;
    site.write("nodes.toml", &site.read("roster.toml"));
    (0..3).for_each(|node| site.start_node(node));
    site.submit(1, "level=1");
    assert_eq!(floor(site, 0), 8704);
    assert_eq!(site.get(0, &format!("/v1/receipts/{}", kept["index"]))["entry"], kept["entry"]);
}

#[test]
fn a_late_archive_places_the_first_mark_only_where_nothing_that_is_left_can_show_it() {
    let mut guided = half_dropped();
    guided.site.run("archive copy --once --from 8192 east", "");
    let dating = |site: &Site| site.get(0, "/v1/receipts/9000/time")["mark"]["entry"].clone();
    let before = dating(&guided.site);
    assert!(before.is_string(), "{before}");
    (0..2).for_each(|archive| guided.stop_archive(archive));
    let site = &mut guided.site;
    site.nodes.fill_with(|| None);
    site.shell("cp roster.toml before.toml; rm south/segments/000000/000000003.seg");
    let path = site.path("east/segments/000000/000000016.seg");
    let mut segment = std::fs::read(&path).unwrap();
    // The snapshot ends with that index. The signatures follow, and then the one compressed block.
    let end = segment.windows(4).rposition(|it| it == b"\x28\xb5\x2f\xfd").unwrap() - 512 * 64;
    for (word, others, taken) in [(8400, "", 0), (3000, " south", 0), (3000, "", 3000)] {
        segment[end - 8..end].copy_from_slice(&u64::to_le_bytes(word));
        std::fs::write(&path, &segment).unwrap();
        site.shell("rm -rf node-?/data change.toml; cp before.toml roster.toml");
        site.run(&format!("restore propose east{others}"), "");
        site.run("roster sign --key holder-0.key --yes", "");
        for node in 0..3 {
            let vote = site.run(&format!("restore node -c node-{node}/node.toml east"), "");
            site.write(&format!("vote-{node}"), &vote);
        }
        site.run("restore seal vote-0 vote-1 vote-2", "");
        site.write("nodes.toml", &site.read("roster.toml"));
        (0..3).for_each(|node| site.start_node(node));
        site.submit(2, "level=1");
        assert_eq!(site.get(0, "/v1/roster")["first_mark"], taken, "{word} beside {others:?}");
        assert_eq!(dating(site), before);
        site.nodes.fill_with(|| None);
    }
}

#[test]
fn a_new_archive_takes_the_end_of_a_lost_segment_that_the_nodes_still_hold() {
    let (guided, _) = Guided::old();
    let _archives = crate::drops::Archives::honest(&guided.site);
    guided.wait_for_floors(0..4, 11_000);
    let site = &guided.site;
    crate::archives::load(site, 3000);
    site.wait_for_status(0, |it| it.retention.iter().flat_map(|it| &it.archives).all(|it| it.size >= 16_384));
    site.shell("rm north/segments/000000/00000002[23].seg south/segments/000000/000000002.seg");
    site.wait_for_status(0, |it| it.retention.iter().flat_map(|it| &it.archives).all(|it| it.size <= 11_264));
    site.run("archive copy --once --from 11776 east", "");
    assert!(start_of(site, "east") <= floor(site, 0), "no archive takes what the nodes hold");

    // One that is given no index finds the same place, and the nodes drop again.
    let floor = floor(site, 0);
    site.run("archive copy --once west", "");
    assert_eq!(start_of(site, "west"), floor);
    let _copiers = go_by(site, ["east", "west"], 1);
    guided.wait_for_floors(0..4, floor);
}

#[test]
fn a_new_archive_shows_the_others_the_token_that_it_takes_and_not_its_readers() {
    let mut guided = half_dropped();
    guided.site.shell("umask 077; openssl rand -hex 16 > nodes.token; openssl rand -hex 16 > reader.token");
    (0..2).for_each(|archive| guided.restart(archive, |line| format!("{line} --tokens nodes.token")));
    let (site, address) = (&mut guided.site, free_addresses(1).unwrap()[0]);
    for node in 0..4 {
        site.node(node).stop();
        site.nodes[node] =
            Some(site.spawn(&format!("node --config node-{node}/node.toml --token-file nodes.token")));
    }
    site.wait_until_serving();
    let copy = "archive copy east --from 3000 --token-file reader.token";
    let is_refused = || site.fail(&format!("{copy} --once"), "").matches("HTTP 401").count() == 2;
    eventually(|| "both archives to refuse the reader".into(), || is_refused().then_some(()));

    site.run(&format!("keygen archive --key east.key --name east --http http://{address}"), "");
    let mut copier = site.spawn(&format!("{copy} --key east.key --http {address} --tokens nodes.token"));
    copier.wait_for("it begins at index 2560");
}

//! Disks whose logs a restore has given up, and that are started all the same.

use std::fs;

use serde_json::Value;
use tidewatch_archive::MadeUpLog;
use tidewatch_node::{Condition, Node};
use tidewatch_proof::{Change, Entry, SensorId};
use tidewatch_protocol::Log;
use tidewatch_store::{Owner, Store};

use crate::changes::{check_everywhere, pilot};
use crate::harness::Site;
use crate::retention::Guided;

/// A valley that is restored without so many readings, and stopped. Each node's old folder is `found-ID`. Returns the last receipt.
fn restored_without(readings: usize, is_stopped_cleanly: bool) -> (Site, Value) {
    let mut site = pilot();
    site.submit(1, "level=1");
    site.run("archive copy --once north", "");
    let lost = (0..readings).map(|_| site.submit(1, "level=9.9")).next_back().expect("there is one");
    for node in 0..4 {
        site.wait_for_status(node, |it| Some(it.status.log_size) > lost["index"].as_u64());
    }
    (0..4).filter(|_| is_stopped_cleanly).for_each(|node| site.node(node).stop());
    site.nodes.fill_with(|| None);
    site.shell("cp roster.toml before.toml; for id in 0 1 2 3; do mv node-$id/data found-$id; done");
    site.restore_stopped(&["north"]);
    (site, lost)
}

fn put_back(site: &Site, node: u16) {
    site.shell(&format!("rm -r node-{node}/data; mv found-{node} node-{node}/data"));
}

fn expect_fork(site: &mut Site, node: u16) {
    site.node(node.into()).wait_for("the log has forked");
    assert_eq!(site.node(node.into()).exit_code(), Some(1));
    assert!(site.node(node.into()).has_said("A disk turns up"));
    assert!(!site.path(&format!("node-{node}/data/change.00000001")).exists());
}

/// One lost reading and its mark are just as long as the restore's order and mark. After a kill they are only in the journal.
#[test]
fn a_quorum_of_found_disks_stops_by_itself_and_saves_no_change() {
    for (readings, is_stopped_cleanly) in [(1, true), (3, true), (3, false)] {
        let (mut site, _) = restored_without(readings, is_stopped_cleanly);
        for node in 0..3 {
            put_back(&site, node);
            site.start_node(node);
        }
        (0..3).for_each(|node| expect_fork(&mut site, node));
    }
}

#[test]
fn a_found_disk_that_learns_of_the_restore_from_its_peers_stops_and_serves_a_second_try() {
    let (mut site, lost) = restored_without(3, true);
    (0..3).for_each(|node| site.start_node(node));
    site.wait_until_serving();
    put_back(&site, 3);
    site.shell("cp before.toml nodes.toml");
    site.start_node(3);
    expect_fork(&mut site, 3);

    // Earlier releases had saved the restore there by then.
    site.shell("cp node-0/data/change.00000001 node-3/data");
    site.lose_disks(0..3);
    site.shell("cp before.toml roster.toml; rm change.toml");
    site.run("archive copy --once --from-node node-3/node.toml east", "");
    site.restore(&[]);
    check_everywhere(&site, &[lost]);
}

/// A node's vote for one reading takes the seal of the one before to its disk.
#[test]
fn the_lost_readings_are_copied_from_a_found_disk_that_has_them_only_in_its_journal() {
    let (site, _) = restored_without(4, false);
    site.run("archive copy --roster before.toml --once --from-node found-3 east", "");
    assert!(site.run("archive export --roster before.toml east", "").contains("level=9.9"));
}

/// Gives node 3 a folder with this log.
fn write_folder(site: &Site, log: &MadeUpLog) {
    fs::remove_dir_all(site.path("node-3/data")).expect("it is there");
    let node = Node::load(&site.path("node-3/node.toml")).expect("a sound config");
    let owner = Owner::with_keys(&node.roster, &node.secret.public());
    let mut store = Store::begin(node.disk().expect("a folder"), owner).expect("it is new");
    store
        .append(&log.entries, &Vec::from_iter(log.entries.iter().map(Entry::leaf)))
        .expect("room on the disk");
    store.publish(log.receipt(0).seal).and_then(|()| store.begin_checkpoint()).expect("room on the disk");
}

/// Earlier releases let found disks seal such a log. All its marks and seals are of the restored roster.
#[test]
fn a_log_that_has_gone_on_without_its_rosters_closing_fails_the_audit_and_stops_its_node() {
    let (mut site, restored, mut forked) = Guided::archived(|log| {
        log.grow_to(600, 1..7);
        let mut forked = log.clone();
        log.enact(&Change::to(&log.valley.roster));
        forked.grow_to(700, 1..7);
        forked.valley.roster = log.valley.roster.clone();
        forked
    });
    forked.grow_to(1500, 1..7);
    site.write("roster.toml", &restored.valley.roster.to_toml());
    write_folder(&site, &forked);
    let audit = site.output("audit node-3/data", "");
    let said = String::from_utf8_lossy(&audit.stdout);
    assert!(!audit.status.success() && said.contains("the closing of roster 1"), "{said}");
    site.start_node(3);
    expect_fork(&mut site, 3);
}

#[test]
fn a_node_that_skips_ahead_keeps_an_old_log_that_the_archives_have_only_the_indices_of() {
    let (mut guided, _, stray) = Guided::with_history(|log| {
        log.grow_to(900, 1..7);
        let mut stray = log.clone();
        stray.log(&[(SensorId(7), 1, 9900)]);
        log.grow_to(6000, 1..7);
        log.seconds += 9 * 86_400;
        log.grow_to(8000, 1..7);
        stray
    });
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..4, 5000);
    let site = &mut guided.site;
    site.nodes[3] = None;
    write_folder(site, &stray);
    site.write("nodes.toml", &site.read("roster.toml"));
    site.start_node(3);
    site.wait_for_status(3, |it| it.summary.contains("has FORKED") && it.condition == Condition::Healthy);
    site.write("kept.json", &serde_json::to_string(&stray.receipt(stray.size() - 2)).unwrap());
    let folder = format!("node-3/data/aside-0-{}", stray.size());
    site.run(&format!("audit --roster first.toml --receipt kept.json {folder}"), "");
    assert!(
        String::from_utf8_lossy(&site.output(&format!("status {}", site.address(3)), "").stderr)
            .contains("has FORKED")
    );
    site.run(&format!("archive copy --roster first.toml --once --from-node {folder} east"), "");
    assert!(site.run("archive export --roster first.toml east", "").contains("level=9.9"));
}

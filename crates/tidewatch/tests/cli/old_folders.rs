//! Data folders that are put back, in each way that an operator might, and folders that are honestly moved.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use tidewatch_node::Condition;

use crate::harness::{Site, eventually};
use crate::starts::start_in_boot;

/// Leaves the folder's own stamps to tell.
const NO_OUTER_STAMP: &str = "rm -rf node.key.stamp ../machine";

fn shell(site: &Site, node: u16, script: &str) {
    let status =
        Command::new("sh").args(["-ec", script]).current_dir(site.path(&format!("node-{node}"))).status();
    assert!(status.is_ok_and(|it| it.success()), "{script}");
}

fn start(site: &mut Site, nodes: &[u16]) {
    nodes.iter().for_each(|&node| site.start_node(node));
}

fn assert_waits_for_an_operator(site: &Site, node: usize) {
    let ends = [Condition::JournalsLost, Condition::Healthy];
    let status = site.wait_for_status(node, |it| ends.contains(&it.condition));
    assert!(
        status.condition == Condition::JournalsLost,
        "node {node} serves a log that lacks a saved reading"
    );
}

/// Nodes 0 and 1 forget a reading that they saved with node 2, and meet node 3, which never saw it. Returns the receipts.
fn put_back(site: &mut Site, back_up: &str, restore: &str) -> Vec<Value> {
    let mut saved = vec![site.submit(0, "level=1")];
    site.nodes.fill_with(|| None);
    (0..2).for_each(|node| shell(site, node, back_up));
    start(site, &[0, 1, 2]);
    saved.push(site.submit(0, "level=4"));
    site.nodes.fill_with(|| None);
    (0..2).for_each(|node| shell(site, node, restore));
    start(site, &[0, 1, 3]);
    [0, 1, 3].into_iter().for_each(|node| assert_waits_for_an_operator(site, node));
    saved
}

#[test]
fn two_old_copies_of_four_fork_nothing_and_a_restore_loses_nothing() {
    let mut site = Site::start();
    let mut saved = put_back(&mut site, "cp -a data old", "rm -r data; cp -a old data");
    // Their stamps are in order by now, and the loss must outlast that.
    site.nodes.fill_with(|| None);
    start(&mut site, &[0, 1, 3]);
    assert_waits_for_an_operator(&site, 3);

    site.restore(&[]);
    saved.push(site.submit(1, "level=2"));
    site.wait_for_logs(&saved);
}

#[test]
fn an_old_copy_that_is_renamed_is_known_with_no_outer_stamp() {
    put_back(&mut Site::start(), "cp -a data old", &format!("rm -r data; mv old data; {NO_OUTER_STAMP}"));
}

#[test]
fn a_folder_that_is_written_over_in_place_is_known_with_no_outer_stamp() {
    put_back(&mut Site::start(), "cp -a data old", &format!("cp -a old/. data; {NO_OUTER_STAMP}"));
}

/// Its files are the very ones that the node left, as they are in a snapshot of the volume.
#[test]
fn an_original_that_was_set_aside_is_known_by_any_one_outer_stamp() {
    let moved = format!("mv data old; cp -a old data; '{}' accept-move", env!("CARGO_BIN_EXE_tidewatch"));
    for gone in ["../machine", "node.key.stamp ../machine/run", "node.key.stamp ../machine/cache"] {
        put_back(&mut Site::start(), &moved, &format!("rm -rf data {gone}; mv old data"));
    }
}

#[test]
fn a_copy_from_before_there_were_stamps_is_known_by_an_outer_stamp() {
    put_back(&mut Site::start(), "cp -a data old; rm old/stamp.*", "rm -r data; mv old data");
}

/// The volumes hold the keys and their stamps, and the containers' own files are gone.
#[test]
fn snapshots_of_volumes_that_are_put_back_in_new_containers_are_known() {
    put_back(
        &mut Site::start(),
        &image(),
        "rm -rf data ../machine; mv old data; mv old.stamp node.key.stamp",
    );
}

/// Leaves in `old` the very files that the node has left, and has it go on with a copy.
fn image() -> String {
    format!(
        "cp node.key.stamp old.stamp; cp -aT ../machine ../old-machine; mv data old; cp -a old data; '{}' accept-move",
        env!("CARGO_BIN_EXE_tidewatch")
    )
}

/// Until node 2 is back, this looks just like a blackout that it does not return from.
#[test]
fn two_whole_machines_of_four_that_are_put_back_fork_nothing_if_a_node_that_knows_is_back_within_a_minute() {
    let mut site = Site::start();
    site.submit(0, "level=1");
    site.nodes.fill_with(|| None);
    (0..2).for_each(|node| shell(&site, node, &image()));
    start(&mut site, &[0, 1, 2]);
    site.submit(0, "level=4");
    site.nodes.fill_with(|| None);
    for node in 0..2 {
        shell(
            &site,
            node,
            "rm -r data; mv old data; mv old.stamp node.key.stamp; cp -aT ../old-machine ../machine",
        );
    }
    (0..2).for_each(|node| start_in_boot(&mut site, node, "second-boot"));
    site.start_node(3);
    let waited = site.wait_for_status(0, |it| it.uptime_ms > 20_000).protocol;
    assert!(!waited.journal_lost && waited.reboot_wait_ms > 0, "{waited:?}");
    site.start_node(2);
    (0..2).for_each(|node| assert_waits_for_an_operator(&site, node));
}

#[test]
fn a_copy_of_a_running_node_that_is_written_back_in_place_is_known_with_no_outer_stamp() {
    let mut site = Site::start();
    site.node(0).signal(Signal::STOP);
    // The signal may take a moment, in which a stamp is replaced.
    shell(&site, 0, "until cp -a data old; do rm -r old; done");
    site.node(0).signal(Signal::CONT);
    let read = |folder, stamp| fs::read(site.path(&format!("node-0/{folder}/{stamp}"))).unwrap_or_default();
    let are_renewed = || {
        site.submit(0, "level=1");
        ["stamp.a", "stamp.b"].into_iter().all(|it| read("data", it) != read("old", it)).then_some(())
    };
    eventually(|| "new stamps".into(), are_renewed);
    site.nodes.fill_with(|| None);
    shell(&site, 0, &format!("cp -a old/. data; {NO_OUTER_STAMP}"));
    site.start_node(0);
    assert!(site.wait_for_status(0, |_| true).protocol.journal_lost);
}

#[test]
fn a_bare_quorum_goes_on_after_a_blackout_on_folders_that_were_moved_renamed_or_given_new_modes() {
    let mut site = Site::start();
    let mut saved = vec![site.submit(0, "level=1")];
    site.nodes.fill_with(|| None);
    shell(&site, 0, "cp -r data new; rm -r data; mv new data");
    site.run("accept-move --config node-0/node.toml", "");
    shell(&site, 1, "mv data elsewhere; sed -i 's/\"data\"/\"elsewhere\"/' node.toml");
    shell(&site, 2, "chmod -R go-rwx data; touch data/*; cp -al data links; rm -r ../machine/run");
    start(&mut site, &[0, 1, 2]);
    saved.push(site.submit(0, "level=2"));
    site.start_node(3);
    site.wait_for_logs(&saved);
}

#[test]
fn a_backup_is_not_accepted_as_a_move() {
    let mut site = Site::start();
    site.nodes[0] = None;
    shell(&site, 0, "cp -a data old");
    site.start_node(0);
    site.nodes[3] = None;
    site.submit(0, "level=1");
    site.node(0).stop();
    shell(&site, 0, "rm data/*");
    assert!(site.fail("accept-move --config node-0/node.toml", "").contains("is empty"));
    shell(&site, 0, "cp -a old/. data");
    assert!(site.fail("accept-move --config node-0/node.toml", "").contains("is older than"));
}

/// A valley that has stopped, in which node 0 has voted since this script ran there.
fn voted_after(script: &str) -> Site {
    let mut site = Site::start();
    site.nodes.fill_with(|| None);
    shell(&site, 0, script);
    start(&mut site, &[0, 1, 2]);
    site.submit(0, "level=1");
    site.node(0).stop();
    site.nodes.fill_with(|| None);
    site
}

/// Starts node 0 alone after this script, and stops it again.
fn is_lost_after(site: &mut Site, script: &str) -> bool {
    shell(site, 0, script);
    site.start_node(0);
    let is_lost = site.wait_for_status(0, |_| true).protocol.journal_lost;
    site.node(0).stop();
    is_lost
}

#[test]
fn a_start_before_the_disk_is_mounted_costs_nothing() {
    let mut site = voted_after("true");
    assert!(is_lost_after(&mut site, "mv data true"));
    assert!(!is_lost_after(&mut site, "rm -r data; mv true data"));
}

#[test]
fn a_backup_does_not_pass_under_the_stamps_of_a_blank_start() {
    let mut site = voted_after("cp -a data old; rm old/stamp.*");
    assert!(is_lost_after(&mut site, "rm -r data"));
    assert!(is_lost_after(&mut site, "cp -a old/. data"));
}

#[test]
fn the_original_of_a_node_that_moved_with_its_key_is_known() {
    let program = env!("CARGO_BIN_EXE_tidewatch");
    let mut site = voted_after(&format!(
        r#"mkdir new; cp -a data node.key new; cp node.toml old.toml
        sed -i 's,"data","new/data",; s,"node.key","new/node.key",' node.toml; '{program}' accept-move"#
    ));
    assert!(is_lost_after(&mut site, "test -e new/node.key.stamp; mv old.toml node.toml"));
}

#[test]
fn a_move_that_is_accepted_too_late_is_refused_and_can_be_made_again() {
    let mut site = voted_after("true");
    assert!(is_lost_after(&mut site, "mv data old; cp -a old data"));
    assert!(site.fail("accept-move --config node-0/node.toml", "").contains("journal is lost"));
    shell(&site, 0, "rm -r data; cp -a old data");
    site.run("accept-move --config node-0/node.toml", "");
    assert!(!is_lost_after(&mut site, "true"));
}

/// To open a pipe that nobody reads takes for ever.
#[test]
fn a_cache_that_is_cleaned_is_written_again_and_one_that_hangs_stops_no_vote() {
    let mut site = Site::laid_out();
    start(&mut site, &[0, 1, 2]);
    site.submit(0, "level=1");
    let cache = site.path("machine/cache/stamps");
    eventually(|| "stamps".into(), || fs::rename(&cache, site.path("cleaned")).ok());
    shell(&site, 0, "mkfifo pipe; mv pipe node.key.stamp");
    (0..2).for_each(|_| _ = site.submit(0, "level=2"));
    eventually(|| "new stamps".into(), || cache.exists().then_some(()));
}

/// The package keeps the key's stamp on the data's disk, and a shell does not see the service's cache.
#[test]
fn a_first_journal_counts_as_lost_if_the_node_has_voted_before() {
    begin_again_by(&["init"]);
    begin_again_by(&["init", "accept-move"]);
}

fn begin_again_by(commands: &[&str]) {
    let mut site = Site::laid_out();
    start(&mut site, &[0, 1, 2]);
    site.submit(0, "level=1");
    site.node(0).stop();
    site.nodes.fill_with(|| None);
    shell(&site, 0, "rm -r data node.key.stamp; touch node.key.stamp");
    let elsewhere = site.machine().map(|(name, _)| (name, site.path("shell")));
    for command in commands {
        let mut command = site.command(&format!("{command} --config node-0/node.toml"));
        assert!(command.envs(elsewhere.clone()).status().is_ok_and(|it| it.success()));
    }
    site.start_node(0);
    assert!(site.wait_for_status(0, |_| true).protocol.journal_lost);
}

#[test]
fn a_copy_whose_log_is_cut_short_or_missing_is_not_accepted() {
    let mut site = Site::start();
    crate::archives::load(&site, 600);
    site.wait_for_status(0, |it| it.status.log_size > 600);
    site.node(0).stop();
    shell(&site, 0, "mv data old");
    for flaw in ["truncate -s 9000 data/log-*.entries", "rm data/log-*", "rm data/checkpoint.*"] {
        shell(&site, 0, &format!("rm -rf data; cp -a old data; {flaw}"));
        assert!(
            site.fail("accept-move --config node-0/node.toml", "").contains("Keep the old folder"),
            "{flaw}"
        );
    }
    shell(&site, 0, "rm -r data; cp -a old data");
    site.run("accept-move --config node-0/node.toml", "");
}

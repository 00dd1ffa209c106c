//! Stopping a valley, and starting it with a newer program. `fixtures/record-valley` made the old one.

use std::fs;
use std::net::UdpSocket;
use std::process::Command;

use serde_json::Value;
use tidewatch_node::Condition;
use tidewatch_proof::Receipt;
use tidewatch_proof::Roster;

use crate::gauges::{counted, logged};
use crate::harness::{Site, eventually};

const OLD_VALLEY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/valley-01c2cc0.tar.gz");

/// The files that `01c2cc0` left at a clean stop, with this site's addresses.
fn old_site() -> Site {
    unpack(OLD_VALLEY)
}

/// A recorded valley, with a new site's addresses.
pub(crate) fn unpack(archive: &str) -> Site {
    let site = Site::laid_out();
    (0..4).for_each(|node| fs::remove_dir_all(site.path(&format!("node-{node}"))).expect("it is there"));
    let unpacked = Command::new("tar").args(["-xf", archive]).current_dir(site.path("")).status();
    assert!(unpacked.is_ok_and(|status| status.success()));
    let roster = Roster::load(&site.path("roster.toml")).expect("a sound roster");
    let recorded = Vec::from_iter(roster.nodes().iter().map(|node| node.udp));
    for name in (0..4).map(|node| format!("node-{node}/node.toml")).chain(["roster.toml".into()]) {
        let readdress = |text: String, node: usize| {
            text.replace(&format!("{}\"", recorded[node]), &format!("{} \"", site.address(node)))
        };
        // The space keeps a new address from being taken for an old one.
        site.write(&name, &(0..4).fold(site.read(&name), readdress).replace(" \"\n", "\"\n"));
    }
    site
}

fn assert_each_log_holds(site: &Site, entries: usize) {
    for node in 0..4 {
        let verdict = site.run(&format!("audit node-{node}/data"), "");
        assert!(verdict.contains(&format!(", {entries} readings")), "{verdict}");
    }
}

#[test]
fn a_clean_stop_leaves_no_saved_reading_in_the_journal_alone() {
    let mut site = Site::start();
    site.wait_for_logs(&[site.submit(0, "level=1"), site.submit(0, "level=2")]);
    (0..4).for_each(|node| site.node(node).stop());
    assert_each_log_holds(&site, 2);
}

#[test]
fn the_folders_of_01c2cc0_open_with_the_readings_that_only_their_journals_hold() {
    let mut site = old_site();
    assert_each_log_holds(&site, 10);
    site.start_all();
    let receipts = site.read("receipts");
    assert_eq!(receipts.lines().count(), 5);
    for node in 0..4 {
        site.wait_for_status(node, |node| node.condition == Condition::Healthy && node.status.log_size >= 15);
        assert!(!site.node(node).has_said("lost"), "{:#?}", site.node(node).lines());
        for receipt in receipts.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()) {
            assert_eq!(
                site.get(node, &format!("/v1/receipts/{}", receipt["index"]))["entry"],
                receipt["entry"]
            );
        }
    }
    assert_eq!(site.submit(0, "level=6")["index"], site.index(15));
}

#[test]
fn a_valley_of_d59622b_that_was_killed_under_load_opens_whole_and_goes_on() {
    go_on_after_a_kill("d59622b");
}

#[test]
fn a_valley_of_21dd1e9_that_was_killed_under_load_opens_whole_and_goes_on() {
    go_on_after_a_kill("21dd1e9");
}

#[test]
fn a_valley_of_01c2cc0_that_was_killed_under_load_opens_whole_and_goes_on() {
    go_on_after_a_kill("01c2cc0");
}

#[test]
fn a_valley_of_c020446c_that_was_killed_under_load_opens_whole_and_goes_on() {
    go_on_after_a_kill("c020446c");
}

#[test]
fn a_valley_of_a5c118f0_that_was_killed_under_load_opens_whole_and_goes_on() {
    go_on_after_a_kill("a5c118f0");
}

#[test]
fn a_valley_of_8bd0aed1_that_was_killed_under_load_opens_whole_and_goes_on() {
    go_on_after_a_kill("8bd0aed1");
}

#[test]
fn a_valley_of_48088cfe_that_was_killed_under_load_opens_whole_and_goes_on() {
    go_on_after_a_kill("48088cfe");
}

/// Node 3 has the longest log, and stays away until the others have gone on.
fn go_on_after_a_kill(release: &str) {
    assert_goes_on_whole(killed(release), 3);
}

/// `fixtures/record-kill` made these.
#[cfg(test)]
pub(crate) fn killed(release: &str) -> Site {
    let site = unpack(&format!("{}/tests/fixtures/killed-{release}.tar.xz", env!("CARGO_MANIFEST_DIR")));
    if release == "d59622b" {
        for config in (0..4).map(|node| format!("node-{node}/node.toml")) {
            site.write(&config, site.read(&config).split("[limits]").next().unwrap());
        }
    }
    if ["8bd0aed1", "48088cfe"].contains(&release) {
        // Its folders have stamps, by which they would be known for copies.
        (0..4).for_each(|node| _ = site.run(&format!("accept-move --config node-{node}/node.toml"), ""));
    }
    site
}

/// Starts so many nodes of a [`killed`] valley, and the rest once those have saved its gauge's spool.
#[cfg(test)]
pub(crate) fn assert_goes_on_whole(mut site: Site, first: u16) {
    if first == 4 {
        site.start_all();
    } else {
        (0..first).for_each(|node| site.start_node(node));
    }
    site.run("gauge --key sensors/0.key --spool spool", "0.5\n");
    (first..4).for_each(|node| site.start_node(node));
    let last: Value = site.run("tail --once -n 1 --json", "").parse().unwrap();
    let (number, index) = (last["number"].as_u64().unwrap() as usize, last["index"].as_u64().unwrap());
    let values = [counted(520), counted(number - 1), vec!["0.5".into()]].concat();
    assert_eq!(logged(&site, values.len()), values);

    let (receipts, readings) = (site.read("receipts"), site.readings(values.len()));
    assert!(site.run("verify receipts", "").lines().count() > 600);
    for receipt in receipts.lines().map(|line| serde_json::from_str::<Receipt>(line).unwrap()) {
        let place = readings.partition_point(|(index, _)| *index < receipt.index);
        assert_eq!(readings[place], (receipt.index, receipt.entry));
    }
    for node in 0..4 {
        let status = site.wait_for_status(node, |it| it.status.serving && it.status.log_size > index);
        assert!(status.protocol.banned.is_empty() && !status.protocol.journal_lost, "{status:?}");
        assert_eq!(site.get(node, "/v1/sensors/1/state")["state"]["last"], 520);
    }

    // Their journals now hold the records of both programs.
    site.nodes.fill_with(|| None);
    site.start_all();
    site.wait_for_status(0, |it| it.status.log_size > index);
    (0..4).for_each(|node| site.node(node).stop());
    assert_each_log_holds(&site, values.len());
}

/// The datagram is one that node 1 sent while it ran `01c2cc0`.
#[test]
fn a_peer_that_runs_01c2cc0_is_named_and_a_replay_cannot_blame_one_that_is_heard() {
    let mut site = old_site();
    let (socket, datagram) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), fs::read(site.path("datagram")).unwrap());
    site.start_node(0);
    let (address, words) = (site.address(0), "Datagrams from node 1 are from an older version");
    let replay = || socket.send_to(&datagram, address).unwrap();
    let is_named = || {
        replay();
        site.node(0).has_said(words).then_some(())
    };
    eventually(|| "the old peer to be named".into(), is_named);
    let status = site.wait_for_status(0, |status| replay() > 0 && status.summary.contains(words));
    assert!(status.protocol.live.len() == 1 && !status.summary.contains("another roster"), "{status:?}");

    site.start_node(1);
    let status = site.wait_for_status(0, |status| replay() > 0 && status.protocol.live.len() == 2);
    assert!(!status.summary.contains("version") && status.protocol.banned.is_empty(), "{status:?}");
}

/// `fixtures/record-restore` made these, on another machine.
#[test]
fn a_restore_that_an_earlier_release_has_sealed_starts_with_sound_journals() {
    for release in ["8bd0aed1", "48088cfe"] {
        let mut site =
            unpack(&format!("{}/tests/fixtures/restored-{release}.tar.xz", env!("CARGO_MANIFEST_DIR")));
        (0..4).for_each(|node| _ = site.run(&format!("accept-move --config node-{node}/node.toml"), ""));
        site.start_all();
        let saved = [site.read("receipts").parse().expect("JSON"), site.submit(0, "level=2")];
        for (node, receipt) in (0..4).zip(saved.iter().cycle()) {
            site.wait_for_status(node, |it| Some(it.status.log_size) > receipt["index"].as_u64());
            assert_eq!(
                site.get(node, &format!("/v1/receipts/{}", receipt["index"]))["entry"],
                receipt["entry"]
            );
        }
    }
}

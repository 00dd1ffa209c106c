//! Rosters that look alike and cannot work together.

use std::fs;
use std::process::Output;

use tidewatch_node::{Condition, Layout};
use tidewatch_proof::{Gap, NodeId, Payload, Roster, RosterFile, SensorId};

use crate::harness::{Site, eventually};

/// Writes `other.toml`, which has the same keys and addresses and another pace.
fn other_roster(site: &Site) -> Roster {
    let file = site.valley.roster.file().clone();
    let other = Roster::new(RosterFile { pace_ms: file.pace_ms + 1, ..file }).expect("a sound roster");
    site.write("other.toml", &other.to_toml());
    other
}

#[test]
fn a_roster_of_another_epoch_never_prints_the_name_of_the_first() {
    let site = Site::laid_out();
    site.run("roster check --remember", "");
    site.write("roster.toml", &site.read("roster.toml").replace("epoch = 1", "epoch = 2"));
    for command in ["roster check", "node --config node-0/node.toml", "verify", "tail --once"] {
        assert!(site.fail(command, "").contains("its epoch is 2"), "{command}");
    }
}

#[test]
fn a_node_with_another_roster_is_named_by_its_peers_and_told_what_to_compare() {
    let mut site = Site::laid_out();
    let other = other_roster(&site);
    fs::remove_dir_all(site.path("node-3")).unwrap();
    Layout::new(site.path(""))
        .write_node(&other, NodeId(3), &site.valley.nodes[3], site.address(3), None)
        .unwrap();
    site.write("node-3/node.toml", &site.read("node-3/node.toml").replace("roster.toml", "other.toml"));
    (0..4).for_each(|node| site.start_node(node));

    let warning = site.node(0).wait_for("another roster");
    assert!(warning.contains("WARN") && warning.contains("node 3 "), "{warning}");
    site.wait_for_status(0, |status| status.summary.contains("another roster"));
    let network = hex::encode(other.params().network);
    site.wait_for_status(3, |status| {
        status.summary.contains("roster check") && status.summary.contains(&network)
    });

    let table = site.output("status --roster roster.toml", "");
    assert!(String::from_utf8_lossy(&table.stdout).lines().last().unwrap().contains("another roster"));
}

#[test]
fn a_client_with_another_roster_says_so() {
    let site = Site::start();
    let receipt = site.submit(0, "level=1").to_string();
    let other = other_roster(&site);
    let gap = Gap { sensor: SensorId(1), from: 1, to: 1 };
    let entry = site.valley.sensors[1].sign(&other.params().network, &Payload::Gap(gap));
    let resend = format!("submit --timeout 5s --entry {}", hex::encode(entry.unwrap().bytes()));

    for command in ["tail --once", "submit --timeout 1s --key sensors/1.key level=1", &resend] {
        let complaint = site.fail(&format!("{command} --roster other.toml"), "");
        assert!(complaint.contains("another roster"), "{command}: {complaint}");
    }
    assert!(site.fail("verify --roster other.toml", &receipt).contains("another roster"));
    site.spawn("follow --roster other.toml --stale-after 1s")
        .wait_for("STALE: the nodes hold another roster");
}

/// Makes the parts of four nodes at these addresses and of a holder, and returns the command that assembles the nodes.
fn make_parts(site: &Site, addresses: [&str; 4]) -> &'static str {
    for (id, address) in addresses.iter().enumerate() {
        let keygen = format!("keygen node --key {id}.key --km {id} --udp {address}:7700");
        site.write(&format!("{id}.toml"), &site.run(&keygen, ""));
    }
    site.write("office.toml", &site.run("keygen holder --name office", ""));
    "roster assemble 0.toml 1.toml 2.toml 3.toml"
}

fn network(site: &Site, roster: &str) -> [u8; 32] {
    Roster::load(&site.path(roster)).expect("a sound roster").params().network
}

const IPV4: [&str; 4] = ["127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4"];

#[test]
fn a_valley_that_is_assembled_again_is_another_network() {
    let site = Site::laid_out();
    let assemble = make_parts(&site, IPV4);
    let [trial, real] = ["trial.toml", "real.toml"].map(|out| {
        site.run(&format!("{assemble} office.toml --out {out}"), "");
        network(&site, out)
    });
    assert_ne!(trial, real);
}

#[test]
fn no_valley_is_assembled_without_an_authority() {
    let site = Site::laid_out();
    let assemble = make_parts(&site, IPV4);
    assert!(site.fail(&format!("{assemble} --out new.toml"), "").contains("keygen holder"));
    assert!(!site.path("new.toml").exists());
}

#[test]
fn a_first_roster_that_mixes_ipv4_and_ipv6_is_refused() {
    let site = Site::laid_out();
    let assemble = make_parts(&site, ["127.0.0.1", "127.0.0.2", "[::1]", "127.0.0.4"]);
    assert!(site.fail(&format!("{assemble} office.toml --out new.toml"), "").contains("node 2 an IPv6"));
    site.write(
        "new.toml",
        &site.read("roster.toml").replace(&format!("\"{}\"", site.address(3)), "'[::1]:7700'"),
    );
    assert!(site.fail("roster check new.toml", "").contains("node 3 an IPv6"));
}

#[test]
fn new_rosters_that_differ_in_what_nodes_act_on_are_never_one_network() {
    let site = Site::laid_out();
    site.run("init new --holders 3", "");
    let (text, made) = (site.read("new/roster.toml"), network(&site, "new/roster.toml"));
    for (old, new, is_same) in [
        ("threshold = 2", "threshold = 1", false),
        ("protocol = 3", "protocol = 1", false),
        ("[[sensor]]", "[[sensor]]\nallowance = 60", false),
        ("[[sensor]]", "[[sensor]]\nstatus = 'revoked'", false),
        ("gauge-0", "weir", true),
        ("127.0.0.1", "127.0.0.9", true),
    ] {
        site.write("edited.toml", &text.replacen(old, new, 1));
        assert_eq!(network(&site, "edited.toml") == made, is_same, "{new}");
    }
    site.write("edited.toml", &format!("{text}\n[retention]\nkeep_days = 1\ncopies = 2"));
    assert!(site.fail("roster check edited.toml", "").contains("set-retention"));
}

#[test]
fn a_node_whose_roster_has_no_salt_and_other_allowances_says_so() {
    let mut site = Site::start();
    site.nodes[3] = None;
    site.write(
        "edited.toml",
        &site.read("roster.toml").replacen("[[sensor]]", "[[sensor]]\nallowance = 60", 1),
    );
    site.write("node-3/node.toml", &site.read("node-3/node.toml").replace("roster.toml", "edited.toml"));
    site.start_node(3);
    site.wait_for_status(3, |it| it.summary.contains("other allowances than at node"));
    // Node 0 may have made its own comparison by now, and can then name only node 3.
    let lines = site.node(0).lines();
    let mut alarms = lines.iter().filter(|line| line.contains("other allowances"));
    assert!(alarms.all(|line| line.contains("than at node 3:")), "{lines:#?}");
}

#[test]
fn a_peer_whose_roster_differs_is_not_forgotten_while_it_is_silent() {
    let mut site = Site::start();
    site.nodes[3] = None;
    site.write(
        "edited.toml",
        &site.read("roster.toml").replacen("[[sensor]]", "[[sensor]]\nallowance = 60", 1),
    );
    site.write("node-3/node.toml", &site.read("node-3/node.toml").replace("roster.toml", "edited.toml"));
    site.start_node(3);
    let names_it = |summary: &str| summary.contains("other allowances than at node 0");
    site.wait_for_status(3, |it| names_it(&it.summary));
    site.nodes[0] = None;
    let since_ms = site.wait_for_status(3, |_| true).uptime_ms;
    let summary = site.wait_for_status(3, |it| it.uptime_ms > since_ms + 15_000).summary;
    assert!(names_it(&summary), "{summary}");

    site.write("node-0/node.toml", &site.read("node-0/node.toml").replace("roster.toml", "edited.toml"));
    site.start_node(0);
    site.wait_for_status(3, |it| !names_it(&it.summary));
}

/// Such a valley must keep its id, so the two files are one network.
#[test]
fn the_status_fails_while_rosters_with_no_salt_differ_in_their_allowances() {
    let mut site = Site::start();
    site.write(
        "edited.toml",
        &site.read("roster.toml").replacen("[[sensor]]", "[[sensor]]\nallowance = 60", 1),
    );
    for (old, new, is_sound) in [("roster.toml", "edited.toml", false), ("edited.toml", "roster.toml", true)]
    {
        site.nodes[3] = None;
        site.write("node-3/node.toml", &site.read("node-3/node.toml").replace(old, new));
        site.start_node(3);
        let is_right = |it: Output| match is_sound {
            true => it.status.success(),
            false => !it.status.success() && String::from_utf8_lossy(&it.stderr).contains("other allowances"),
        };
        eventually(|| format!("the verdict on {new}"), || is_right(site.output("status", "")).then_some(()));
    }
}

#[test]
fn the_status_fails_until_a_valley_has_left_protocol_1() {
    let mut site = Site::laid_out();
    site.write("roster.toml", &site.read("roster.toml").replace("protocol = 3", "protocol = 1"));
    crate::changes::follow_guide(&mut site, "A valley that has no authority", 0);
    site.start_all();
    (0..4).for_each(|node| _ = site.wait_for_status(node, |it| it.condition == Condition::Healthy));
    let output = site.output("status", "");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("A new protocol"));
    crate::changes::enact(&site, "set-protocol 2");
    eventually(|| "a sound status".into(), || site.output("status", "").status.success().then_some(()));
}

#[test]
fn a_node_that_has_voted_begins_no_second_log_under_the_same_roster() {
    let mut site = Site::laid_out();
    (0..3).for_each(|node| site.start_node(node));
    let receipt = site.submit(0, "level=9.9");
    site.node(0).stop();
    fs::remove_dir_all(site.path("node-0/data")).unwrap();
    assert!(site.fail("init --config node-0/node.toml", "").contains("roster assemble"));
    [0, 3].into_iter().for_each(|node| site.start_node(node));
    site.wait_for_logs(&[receipt]);
}

/// Here the machines are wiped too, and get their keys back from a safe. The trial's receipts would verify in a new log.
#[test]
fn a_valley_whose_machines_are_wiped_cannot_begin_anew_on_the_same_roster() {
    let mut site = Site::start();
    site.submit(0, "level=9.9");
    site.nodes.fill_with(|| None);
    site.shell("rm -r machine node-?/node.key.stamp");
    for node in 0..4 {
        fs::remove_dir_all(site.path(&format!("node-{node}/data"))).unwrap();
        site.run(&format!("keygen node --key node-{node}/node.key --udp 127.0.0.1:1"), "");
        assert!(site.fail(&format!("init --config node-{node}/node.toml"), "").contains("roster assemble"));
        site.start_node(node);
    }
    site.wait_for_status(0, |it| it.condition == Condition::JournalsLost);
    site.node(0).stop();
    fs::remove_dir_all(site.path("node-0/data")).unwrap();
    assert!(site.fail("init --config node-0/node.toml", "").contains("is missing"));
}

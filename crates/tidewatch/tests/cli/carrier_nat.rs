//! Nodes that cannot be reached at their addresses in the roster, as behind a carrier's NAT.

use tidewatch_node::{Config, free_addresses};

use crate::changes::{check_everywhere, pilot, prepare_newcomer};
use crate::harness::Site;

/// The fourth node is down, so each of the two needs the other's answer to start.
#[test]
fn two_nodes_behind_carrier_nat_reach_each_other() {
    let mut site = Site::laid_out();
    for (node, address) in free_addresses(2).unwrap().into_iter().enumerate() {
        let path = site.path(&format!("node-{node}/node.toml"));
        Config { udp: Some(address), ..Config::load(&path).unwrap() }.save(&path).unwrap();
    }
    (0..3).for_each(|node| site.start_node(node));
    site.wait_until_serving();
    site.submit(0, "level=1.5");
    (0..2).for_each(|node| _ = site.wait_for_status(node, |it| it.counts.relayed_peers == 1));
    assert!(site.wait_for_status(2, |_| true).counts.forwarded_bytes > 0);
}

/// The two newcomers reach each other only through relays, which also hold a change that the newcomers have never seen.
#[test]
fn newcomers_behind_carrier_nat_join_after_a_change_that_was_given_up() {
    let mut site = pilot();
    let absent = prepare_newcomer(&mut site);
    site.run(&format!("roster add node-{absent}.toml"), "");
    site.run("roster sign --key holder-0.key --yes", "");
    site.fail("roster apply --timeout 3s", "");
    std::fs::remove_file(site.path("change.toml")).unwrap();

    let mut parts = String::new();
    for _ in 0..2 {
        let id = prepare_newcomer(&mut site);
        site.start_node(id);
        site.node(id.into()).wait_for("has started");
        let outside = free_addresses(1).unwrap()[0];
        parts += &site.read(&format!("node-{id}.toml")).replace("udp = ", &format!("udp = '{outside}' #"));
    }
    site.write("parts.toml", &parts);
    site.run("roster add parts.toml", "");
    site.run("roster sign --key holder-0.key --yes", "");
    site.run("roster apply --spare 2", "");
    check_everywhere(&site, &[site.submit(0, "level=1")]);
}

/// A valley in which all four vote, and two take no connections at their URLs.
fn half_out_of_reach() -> Site {
    let mut site = pilot();
    for (node, http) in free_addresses(2).expect("free ports").into_iter().enumerate() {
        site.nodes[node] = None;
        let path = site.path(&format!("node-{node}/node.toml"));
        Config { http, ..Config::load(&path).expect("a sound config") }
            .save(&path)
            .expect("room on the disk");
        site.start_node(node as u16);
    }
    site.wait_for_status(2, |it| it.protocol.voters.len() == 4);
    site
}

#[test]
fn a_gauge_is_revoked_though_half_the_nodes_take_no_connections() {
    let site = half_out_of_reach();
    site.run("roster revoke gauge-7", "");
    site.run("roster sign --key holder-0.key --yes", "");
    site.run("roster apply", "");
    site.wait_for_status(2, |it| it.epoch == 2 && it.protocol.voters.len() == 4);
}

#[test]
#[should_panic(expected = "the node cannot be added")]
fn known_issue_a_node_is_added_though_half_the_nodes_take_no_connections() {
    let mut site = half_out_of_reach();
    let id = prepare_newcomer(&mut site);
    site.start_node(id);
    site.run(&format!("roster add node-{id}.toml"), "");
    site.run("roster sign --key holder-0.key --yes", "");
    let output = site.output("roster apply --spare 0 --timeout 10s", "");
    assert!(output.status.success(), "the node cannot be added: {}", String::from_utf8_lossy(&output.stderr));
}

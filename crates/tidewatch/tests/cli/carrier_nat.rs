//! Nodes that cannot be reached at their addresses in the roster, as behind a carrier's NAT.

use std::thread::sleep;
use std::time::Duration;

use tidewatch_node::{Config, free_addresses};
use tidewatch_proof::NodeId;
use tidewatch_protocol::Phase;

use crate::harness::Site;

/// The fourth node is down, so each of the two needs the other's answer to start.
#[test]
#[should_panic(expected = "they do not hear each other")]
fn known_issue_two_nodes_behind_carrier_nat_reach_each_other() {
    let mut site = Site::laid_out();
    for (node, address) in free_addresses(2).unwrap().into_iter().enumerate() {
        let path = site.path(&format!("node-{node}/node.toml"));
        Config { udp: Some(address), ..Config::load(&path).unwrap() }.save(&path).unwrap();
    }
    (0..3).for_each(|node| site.start_node(node));
    (0..2).for_each(|node| _ = site.wait_for_status(node, |it| it.protocol.live.contains(&NodeId(2))));
    let is_heard = |_| {
        sleep(Duration::from_millis(500));
        site.wait_for_status(0, |_| true).protocol.phase != Phase::Asking
    };
    assert!((0..10).any(is_heard), "they do not hear each other");
}

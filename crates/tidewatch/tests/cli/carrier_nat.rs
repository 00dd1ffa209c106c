//! Nodes that cannot be reached at their addresses in the roster, as behind a carrier's NAT.

use tidewatch_node::{Config, free_addresses};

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

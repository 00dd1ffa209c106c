//! Elections in which every candidate is running late.

use tidewatch_puppet::{PARAMS, Puppet};

use crate::{FAILED, JOINED, dismiss_all, wait_until};

fn lanes_held(node: &Puppet) -> usize {
    node.status().authors.iter().filter(|&&author| author == Some(node.me)).count()
}

/// It took them all in one step, and then had the whole valley's offers to itself.
#[test]
fn a_node_that_finds_all_turns_past_takes_further_lanes_only_if_nobody_else_does() {
    let mut node = Puppet::serving(JOINED);
    dismiss_all(&mut node, FAILED);
    node.pause_ms(1000);
    wait_until(&mut node, |node| lanes_held(node) > 0);
    node.wait_ms(node.status().round_trip_ms as u64);
    assert_eq!(lanes_held(&node), 1);
    let took_ms = wait_until(&mut node, |node| lanes_held(node) == usize::from(PARAMS.lanes));
    assert!(took_ms < 600, "{took_ms} ms");
}

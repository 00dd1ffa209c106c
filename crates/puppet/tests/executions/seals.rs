//! Votes for a seal that stand in for readies.

use tidewatch_protocol::message::{Message, Want};
use tidewatch_protocol::vote::{Stage, Statement};
use tidewatch_puppet::{PARAMS, Puppet, head, marked, reading, shards, slot};

use crate::{JOINED, NEXT, dismiss_all, wait_until};

/// The next round's authors are dismissed, and the node goes so far as to ready nil.
fn give_up(node: &mut Puppet) {
    dismiss_all(node, NEXT);
    wait_until(node, |node| node.vote(Stage::Ready, slot(NEXT, 0)) == Some(None));
}

/// Its nil may help to pass the slot, which an anchor may then skip, against the seal.
#[test]
fn a_node_that_readied_nil_does_not_vote_for_a_seal_that_keeps_the_slot() {
    for is_in_time in [true, false] {
        let mut node = Puppet::serving(JOINED);
        node.wait_ms(PARAMS.pace_ms.into());
        if !is_in_time {
            give_up(&mut node);
        }
        let (log, place) = (marked(NEXT, &[reading(0, 1)]), (slot(NEXT, 0), 0));
        let (digest, _) = shards(place, Puppet::body(NEXT, &log));
        node.certify_slot(Stage::Echo, slot(NEXT, 0), Some(digest));
        node.propose(place, Puppet::body(NEXT, &log));
        node.certify_slot(Stage::Echo, slot(NEXT, 1), None);
        assert_eq!(node.has_signed(&Statement::Seal(head(NEXT, &log))), is_in_time);
    }
}

/// A node that foresaw wrongly would otherwise log what the valley skipped, or never vote again.
#[test]
fn a_seal_is_followed_over_the_nodes_own_guess() {
    let mut node = Puppet::serving(JOINED);
    node.wait_ms(PARAMS.pace_ms.into());
    let digest = node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &marked(NEXT, &[reading(0, 1)])));
    node.certify_slot(Stage::Echo, slot(NEXT, 0), Some(digest));
    node.certify_slot(Stage::Echo, slot(NEXT, 1), None);
    node.certify(Statement::Seal(head(NEXT, &[])));
    node.wait_ms(2 * node.status().patience.stuck_ms);

    let log = marked(NEXT + 1, &[reading(1, 1)]);
    node.commit_round(NEXT + 1, &log);
    assert_eq!(node.status().log_size, 0);
    assert!(node.has_signed(&Statement::Seal(head(NEXT + 1, &log))));
}

/// A vertex that comes after the node's echoes and readies is synced for the head's sake alone.
#[test]
fn a_vertex_that_came_last_is_synced_before_the_vote_for_its_seal() {
    let mut node = Puppet::serving(JOINED);
    give_up(&mut node);
    let (log, place) = (marked(NEXT, &[reading(0, 1)]), (slot(NEXT, 0), 0));
    let (digest, _) = shards(place, Puppet::body(NEXT, &log));
    node.certify_slot(Stage::Ready, slot(NEXT, 0), Some(digest));
    node.certify_slot(Stage::Echo, slot(NEXT, 1), None);
    node.propose(place, Puppet::body(NEXT, &log));
    let seal = Statement::Seal(head(NEXT, &log));
    assert!(node.has_signed(&seal));

    node.power_cut();
    node.certify(seal);
    assert_eq!(node.status().log_size, log.len() as u64);
}

/// Each old seal would pass for progress, and the node would be `healthy` with a log that is a minute old.
#[test]
fn seals_that_are_handed_out_late_do_not_hide_how_long_rounds_wait() {
    let mut node = Puppet::serving(JOINED);
    (NEXT..NEXT + 10).for_each(|round| node.commit_round(round, &[]));
    for round in NEXT..NEXT + 3 {
        node.wait_ms(2000);
        node.certify(Statement::Seal(head(round, &[])));
    }
    assert_eq!((node.status().stall_ms, node.status().unsealed_ms / 1000), (0, 6));
}

/// A small valley seals dozens of rounds in a far peer's round trip.
#[test]
fn a_vertex_of_many_seals_ago_is_served_if_those_came_quickly() {
    let is_served = [0, 100].map(|pause_ms| {
        let (mut node, log) = (Puppet::serving(JOINED), [reading(0, 1)]);
        node.seal_round(NEXT, &[], &log);
        for round in NEXT + 1..=NEXT + 24 {
            node.wait_ms(pause_ms);
            node.seal_round(round, &log, &[]);
        }
        node.said.clear();
        let want = Want { slot: slot(NEXT, 0), digest: None, count: 1, first: 0, held: Vec::new() };
        node.hear(node.peers()[0], &Message::Want(want)).unwrap();
        node.wait_ms(500);
        node.said.iter().any(|(_, said)| said.shard_slot() == Some(slot(NEXT, 0)))
    });
    assert_eq!(is_served, [true, false]);
}

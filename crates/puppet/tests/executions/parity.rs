//! Pushed shards: their yield, by which authors set their parity, and those that come without their proof.

use tidewatch_proof::Entry;
use tidewatch_protocol::Rejected;
use tidewatch_protocol::message::{Hop, Message};
use tidewatch_protocol::vertex::{Seat, Vertex};
use tidewatch_protocol::vote::{Digest, Stage, Statement};
use tidewatch_puppet::{Credulous, PARAMS, Puppet, author, head, reading, shards, slot};

use crate::{NEXT, entered};

const LARGE: u64 = 250;
const SMALL: u64 = 60;

/// What a node makes of rounds in which only every other shard of a vertex of so many entries comes in time.
fn measured_yield(entries: u64, is_short_of_time: bool) -> f64 {
    let (mut node, mut log) = (Puppet::serving(3), Vec::<Entry>::new());
    for round in 4..54 {
        if is_short_of_time {
            node.pause_ms(400);
        }
        node.wait_ms(PARAMS.pace_ms.into());
        let new = Vec::from_iter((1..=entries).map(|number| reading(0, log.len() as u64 + number)));
        let seat = Seat { slot: slot(round, 0), term: 0, author: author(slot(round, 0), 0) };
        let (vertex, coded) = Vertex::build(seat, Puppet::body(round, &new), 0.5, &PARAMS, &Credulous);
        for shard in (0..).step_by(2).map_while(|index| coded.shard(index)) {
            let message = Message::Shard(Hop::Push, vertex.signed.clone(), shard);
            // It counts only from its own relay.
            node.peers().into_iter().for_each(|peer| _ = node.hear(peer, &message));
        }
        node.certify_slot(Stage::Ready, seat.slot, Some(vertex.header().digest()));
        for slot in (1..PARAMS.lanes).map(|lane| slot(round, lane)) {
            let digest = node.propose((slot, 0), Puppet::body(round, &[]));
            node.certify_slot(Stage::Ready, slot, Some(digest));
        }
        log.extend(new);
        node.certify(Statement::Seal(head(round, &log)));
    }
    assert_eq!(node.status().log_size, log.len() as u64);
    node.status().shard_yield
}

/// Relays in a flood are late and not lost, and more parity made them later still.
#[test]
fn large_vertices_raise_no_parity_at_a_node_that_is_short_of_time() {
    let [busy, idle] = [true, false].map(|is_short_of_time| measured_yield(LARGE, is_short_of_time));
    assert!(
        busy >= Puppet::serving(3).status().shard_yield && idle < 0.5,
        "{busy} when busy, and {idle} when idle"
    );
}

#[test]
fn small_vertices_still_show_such_a_node_what_is_lost() {
    let measured = measured_yield(SMALL, true);
    assert!(measured < 0.5, "{measured}");
}

/// A vertex of several shards, which bring its header and no path.
fn pathless(hop: Hop) -> (Digest, Vec<Message>) {
    let entries = Vec::from_iter((1..=SMALL).map(|number| reading(0, number)));
    let (digest, mut messages) = shards((slot(NEXT, 0), 0), Puppet::body(NEXT, &entries));
    for message in &mut messages {
        let Message::Shard(its_hop, _, shard) = message else { panic!("it is no shard") };
        *its_hop = hop;
        shard.path.clear();
    }
    (digest, messages)
}

#[test]
fn only_the_last_hop_may_leave_out_the_path() {
    let (mut node, (digest, pushed)) = (entered(), pathless(Hop::Push));
    pushed.iter().for_each(|shard| node.hear(node.peers()[0], shard).unwrap());
    (1..PARAMS.lanes).for_each(|lane| _ = node.propose((slot(NEXT, lane), 0), Puppet::body(NEXT, &[])));
    assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), Some(Some(digest)));
    for hop in [Hop::FirstRelay, Hop::GroupRelay, Hop::Repair] {
        let mut node = entered();
        assert_eq!(node.hear(node.peers()[0], &pathless(hop).1[0]), Err(Rejected::Forged));
    }
}

#[test]
fn a_false_shard_without_its_path_costs_the_author_nothing_and_relays_are_warned() {
    let (mut node, (digest, mut pushed)) = (entered(), pathless(Hop::Push));
    let Message::Shard(_, _, shard) = &mut pushed[0] else { panic!("it is no shard") };
    shard.data[0] ^= 1;
    let relay = node.peers()[0];
    pushed.iter().chain(&pushed[1..2]).for_each(|shard| node.hear(relay, shard).unwrap());
    assert!(node.said.iter().any(|(to, said)| *to == relay && matches!(said, Message::Warning(_))));
    let entries = Vec::from_iter((1..=SMALL).map(|number| reading(0, number)));
    node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &entries));
    (1..PARAMS.lanes).for_each(|lane| _ = node.propose((slot(NEXT, lane), 0), Puppet::body(NEXT, &[])));
    assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), Some(Some(digest)));
}

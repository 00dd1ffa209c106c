//! The yield of shards, by which authors set their parity.

use tidewatch_proof::Entry;
use tidewatch_protocol::message::{Hop, Message};
use tidewatch_protocol::vertex::{Seat, Vertex};
use tidewatch_protocol::vote::{Stage, Statement};
use tidewatch_puppet::{Credulous, PARAMS, Puppet, author, head, reading, slot};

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

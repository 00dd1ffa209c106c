//! Large vertices: those of authors whose rosters state greater allowances, and those that make a round busy.

use tidewatch_proof::{Entry, Kind, Measurement, Payload, Round};
use tidewatch_protocol::Rejected;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vertex::body_bytes_max;
use tidewatch_protocol::vote::Stage;
use tidewatch_puppet::{PARAMS, Puppet, author, reading, shards, slot};

use crate::{JOINED, NEXT, is_blamed_after};

/// Entries of all four sensors, which are so many for each more than the node's own roster allows a vertex.
fn outsized(surplus: u64) -> Vec<Entry> {
    let long = |sensor, number| {
        let mut reading = reading(sensor, number).readings().next().expect("it has one");
        let first = reading.measurements[0];
        reading.measurements = (1..=8).map(|kind| Measurement { kind: Kind(kind), ..first }).collect();
        Entry::new(&Payload::Reading(reading), [0; 64]).expect("it is well formed")
    };
    let each = (body_bytes_max(&PARAMS) / long(0, 1).bytes().len() / 4) as u64 + surplus;
    (0..4).flat_map(|sensor| (1..=each).map(move |number| long(sensor, number))).collect()
}

fn is_echoed(node: &mut Puppet, round: Round, entries: &[Entry]) -> bool {
    node.wait_ms(PARAMS.pace_ms.into());
    let digest = node.propose((slot(round, 0), 0), Puppet::body(round, entries));
    node.propose((slot(round, 1), 0), Puppet::body(round, &[]));
    node.wait_ms(PARAMS.pace_ms.into());
    node.vote(Stage::Echo, slot(round, 0)) == Some(Some(digest))
}

/// The network's id does not cover the allowances, so this node's file may state less than its peers' do.
#[test]
fn a_certified_vertex_is_ordered_though_it_is_larger_than_this_nodes_roster_allows() {
    let (mut node, entries) = (Puppet::serving(JOINED), outsized(1));
    assert_eq!(node.status().outsized_author, None);
    let digest = node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &entries));
    node.certify_slot(Stage::Ready, slot(NEXT, 0), Some(digest));
    node.seal_round(NEXT, &[], &entries);
    assert_eq!(node.status().log_size, entries.len() as u64);
    assert_eq!(node.status().outsized_author, Some(author(slot(NEXT, 0), 0)));
}

/// Otherwise a liar in office could fill the links and the memory of any valley with the largest vertices.
#[test]
fn a_node_echoes_more_than_its_roster_allows_only_as_far_as_a_quorum_has() {
    let is_echoed_after = |certified: &[Entry], surplus| {
        let mut node = Puppet::serving(JOINED);
        let (digest, _) = shards((slot(NEXT, 0), 0), Puppet::body(NEXT, certified));
        node.certify_slot(Stage::Ready, slot(NEXT, 0), Some(digest));
        node.seal_round(NEXT, &[], certified);
        is_echoed(&mut node, NEXT + 1, &outsized(surplus))
    };
    assert_eq!([0, 1].map(|surplus| is_echoed_after(&[], surplus)), [true, false]);
    assert_eq!([5, 6].map(|surplus| is_echoed_after(&outsized(5), surplus)), [true, false]);
}

#[test]
fn no_author_is_named_for_a_large_vertex_that_it_has_not_signed() {
    let mut node = Puppet::serving(JOINED);
    let (_, shards) = shards((slot(NEXT, 0), 0), Puppet::body(NEXT, &outsized(1)));
    let Message::Shard(_, mut signed, _) = shards[0].clone() else { panic!("it is a shard") };
    signed.signature.0[0] = 1;
    assert_eq!(node.hear(node.peers()[0], &Message::Header(signed)), Err(Rejected::Forged));
    assert_eq!(node.status().outsized_author, None);
}

/// Near a thin link's limit one lane is often full while another has room, which is no sign of a censor.
/// Gauges are told how long their turn takes, or they would send copies. But no load excuses the authors for ever.
#[test]
fn busy_rounds_excuse_a_reading_that_is_left_out_for_a_while_though_one_lane_is_empty() {
    let until_blamed = |logged_a_round: u64| {
        let (mut node, mut log) = (Puppet::serving(JOINED), Vec::new());
        node.submit(reading(0, 1)).unwrap();
        let rounds = (NEXT..NEXT + 60).position(|round| {
            let numbers = (1..=logged_a_round).map(|number| log.len() as u64 + number);
            let entries = Vec::from_iter(numbers.map(|number| reading(1, number)));
            node.seal_round(round, &log, &entries);
            log.extend(entries);
            is_blamed_after(&node, round)
        });
        (rounds.expect("the authors are blamed in the end"), node.view().lag.as_millis())
    };
    let [(few_rounds, short_lag_ms), (rounds, lag_ms)] = [250, 450].map(until_blamed);
    assert!(few_rounds < 30 && rounds >= 39, "{few_rounds} and {rounds} rounds");
    assert!(short_lag_ms < 1000 && lag_ms > 3000, "{short_lag_ms} and {lag_ms} ms");
}

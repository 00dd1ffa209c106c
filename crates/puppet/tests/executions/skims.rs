//! A node that is stepped only when it asks for that.

use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Stage, Statement};
use tidewatch_protocol::{Input, Time};
use tidewatch_puppet::{PARAMS, Puppet, author, certificate, probe, reading, shards, slot};

use crate::{NEXT, certify_round, entered};

/// The shards of a vertex that needs several.
fn large_vertex(round: u64, lane: u8) -> Vec<Message> {
    let entries = Vec::from_iter((1..=100).map(|number| reading(lane.into(), number)));
    let (_, shards) = shards((slot(round, lane), 0), Puppet::body(round, &entries));
    assert!(shards.len() > 2);
    shards
}

#[test]
fn its_echo_leaves_with_a_rounds_last_shard_and_only_a_whole_vertex_costs_a_step() {
    let mut node = entered();
    for lane in 0..PARAMS.lanes {
        let (from, mut shards) = (author(slot(NEXT, lane), 0), large_vertex(NEXT, lane));
        let last = shards.pop().unwrap();
        assert!(shards.iter().all(|shard| node.skim(from, shard)));
        assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), None);
        node.skim(from, &last);
    }
    assert!(node.vote(Stage::Echo, slot(NEXT, 0)).is_some());
}

#[test]
fn only_the_first_copy_of_a_certificate_costs_a_step() {
    let mut node = entered();
    let (peers, choices) = (node.peers(), vec![(0, None)]);
    let empty = Statement::Slots { stage: Stage::Echo, round: NEXT, choices };
    let message = certificate(empty, &peers[..PARAMS.quorum()]);
    assert_eq!([0, 1, 2].map(|at| node.skim(peers[at], &message)), [false, true, true]);
}

#[test]
fn it_answers_a_probe_without_a_step() {
    let mut node = entered();
    node.said.clear();
    assert!(node.skim(node.peers()[0], &probe(7, NEXT - 1, NEXT..NEXT)));
    assert!(node.said.iter().any(|(_, said)| matches!(said, Message::Probed { nonce: 7, .. })));
}

/// The first shard starts the wait for the rest, and no step has seen it.
#[test]
fn it_asks_for_missing_shards_as_soon_as_if_it_had_been_stepped() {
    let asked_at = |give: fn(&mut Puppet, &Message)| {
        let mut node = entered();
        give(&mut node, &large_vertex(NEXT, 0)[0]);
        let is_asked = |said: &Message| matches!(said, Message::Want(want) if want.slot == slot(NEXT, 0));
        let mut deadlines =
            (0..1000).map(|_| (node.wait_for_deadline(), node.said.iter().any(|(_, said)| is_asked(said))));
        deadlines.find(|&(_, has_asked)| has_asked).unwrap().0
    };
    assert_eq!(
        asked_at(|node, shard| assert!(node.skim(author(slot(NEXT, 0), 0), shard))),
        asked_at(|node, shard| _ = node.hear(author(slot(NEXT, 0), 0), shard))
    );
}

/// Its own vertex would otherwise come late.
#[test]
fn a_round_that_it_has_put_off_begins_with_anothers_first_shard() {
    let mut node = entered();
    certify_round(&mut node, NEXT);
    node.handle(Input::PutOffRounds(Time::from_secs(2)));
    node.wait_ms(2 * u64::from(PARAMS.pace_ms));
    assert_eq!(node.status().round, NEXT);
    node.skim(author(slot(NEXT + 1, 0), 0), &large_vertex(NEXT + 1, 0)[0]);
    assert_eq!(node.status().round, NEXT + 1);
}

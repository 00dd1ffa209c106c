//! False readings, edges, certificates and history.

use tidewatch_proof::Entry;
use tidewatch_protocol::message::{Fragment, Message};
use tidewatch_protocol::order::{Edges, OVERLAP};
use tidewatch_protocol::vertex::Body;
use tidewatch_protocol::vote::{Stage, Statement};
use tidewatch_protocol::{Refusal, Rejected};
use tidewatch_puppet::{
    PARAMS, Puppet, author, certificate, encode_piece, head, piece, reading, shards, slot, timeout_vote,
};

use crate::{JOINED, NEXT, dismiss_all};

#[test]
fn a_vertex_with_one_forged_reading_is_echoed_nil() {
    let mut node = Puppet::serving(JOINED);
    let forged = Entry::new(&reading(1, 1).payloads().next().unwrap(), [1; 64]).unwrap();
    assert_eq!(echo_of(&mut node, Puppet::body(NEXT, &[reading(0, 1), forged, reading(2, 1)])), Some(None));
}

#[test]
fn a_forgery_in_a_batch_of_two_vertices_costs_only_its_own_lane() {
    let mut node = Puppet::serving(JOINED);
    let forged = Entry::new(&reading(1, 1).payloads().next().unwrap(), [1; 64]).unwrap();
    let (_, bad) = shards((slot(NEXT, 0), 0), Puppet::body(NEXT, &[forged]));
    let (digest, good) = shards((slot(NEXT, 1), 0), Puppet::body(NEXT, &[reading(0, 1)]));
    node.wait_ms(PARAMS.pace_ms.into());
    let payload: Vec<_> = bad.iter().chain(&good).flat_map(Message::encode).collect();
    node.receive(author(slot(NEXT, 0), 0), &payload).unwrap();
    node.wait_ms(node.status().patience.stuck_ms);
    assert_eq!([0, 1].map(|lane| node.has_signed(&timeout_vote(slot(NEXT, lane), 0))), [true, false]);
    node.dismiss(slot(NEXT, 0));
    assert_eq!([0, 1].map(|lane| node.vote(Stage::Echo, slot(NEXT, lane))), [Some(None), Some(Some(digest))]);
}

/// A request's signatures are checked together, and the true ones must not vouch for the rest.
#[test]
fn a_forgery_among_a_clients_entries_is_refused_alone() {
    let mut node = Puppet::serving(JOINED);
    let forged = Entry::new(&reading(0, 2).payloads().next().unwrap(), [1; 64]).unwrap();
    let outcomes = node.submit_all(vec![reading(0, 1), forged, reading(1, 1)]);
    assert_eq!(outcomes, [Ok(()), Err(Refusal::BadSignature), Ok(())]);
}

/// A node remembers the entries that it has verified. Neither the true reading nor a first try may vouch for a forgery.
#[test]
fn a_forgery_is_echoed_nil_whatever_an_earlier_vertex_held() {
    let forged = Entry::new(&reading(1, 1).payloads().next().unwrap(), [1; 64]).unwrap();
    for earlier in [reading(1, 1), forged.clone()] {
        let mut node = Puppet::serving(JOINED);
        node.wait_ms(PARAMS.pace_ms.into());
        node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[earlier]));
        assert_eq!(echo_of(&mut node, Puppet::body(NEXT, std::slice::from_ref(&forged))), Some(None));
    }
}

/// A node that is one seal behind finds the forgery, and drops the vertex for good. If others echoed it, liars could
/// have it certified, and no seal could then be made without them.
#[test]
fn a_forged_copy_of_a_sealed_reading_is_echoed_nil() {
    let mut node = Puppet::serving(JOINED - 1);
    node.seal_round(JOINED, &[], &[reading(1, 1)]);
    assert_eq!(node.status().log_size, 1);
    let forged = Entry::new(&reading(1, 1).payloads().next().unwrap(), [1; 64]).unwrap();
    assert_eq!(echo_of(&mut node, Puppet::body(NEXT, &[forged])), Some(None));
}

/// A node that is not sealed as far would take this vertex as an anchor, and skip a committed slot.
#[test]
fn a_false_omission_is_echoed_nil_though_the_checker_has_sealed_the_round() {
    let with_links = |links| {
        let body = Body { edges: Edges { base: NEXT - OVERLAP - 1, links }, ..Puppet::body(NEXT, &[]) };
        echo_of(&mut Puppet::serving(JOINED), body).unwrap()
    };
    assert!(with_links(Some((NEXT - OVERLAP, 0b11))).is_some());
    assert!(with_links(None).is_none());
}

#[test]
fn true_votes_one_short_of_a_quorum_are_no_certificate() {
    let mut node = Puppet::serving(JOINED);
    let peers = node.peers();
    let short = certificate(Statement::Seal(head(NEXT, &[])), &peers[..4]);
    assert_eq!(node.hear(peers[0], &short), Err(Rejected::Forged));
    assert_eq!(node.status().sealed_round, JOINED);
}

#[test]
fn false_history_is_refused_and_the_true_one_fetched_elsewhere() {
    let mut node = Puppet::serving(JOINED);
    let (log, lie) = ([reading(0, 1), reading(1, 1)], [reading(0, 1), reading(2, 1)]);
    node.certify(Statement::Seal(head(1000, &log)));
    for (served, outcome, size) in [(lie, Err(Rejected::Forged), 0), (log, Ok(()), 2)] {
        node.said.clear();
        node.wait_ms(1000);
        let asked = node.said.iter().rev().find_map(|(peer, message)| match message {
            Message::Fetch(span, _) => Some((*peer, *span)),
            _ => None,
        });
        let (peer, span) = asked.unwrap();
        let bytes = encode_piece(piece(&served, span.start..span.end, span.size).unwrap());
        assert_eq!(
            node.hear(peer, &Message::Fragment(Fragment { span, index: 0, count: 1, bytes })),
            outcome
        );
        assert_eq!(node.status().log_size, size);
    }
}

/// The node's echo for a vertex in the next round, once it has had time to make up its mind, and the round has been ended.
fn echo_of(node: &mut Puppet, body: Body) -> Option<Option<[u8; 32]>> {
    node.wait_ms(PARAMS.pace_ms.into());
    node.propose((slot(NEXT, 0), 0), body);
    node.wait_ms(node.status().patience.stuck_ms);
    dismiss_all(node, NEXT);
    node.vote(Stage::Echo, slot(NEXT, 0))
}

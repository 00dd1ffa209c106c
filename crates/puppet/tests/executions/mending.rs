//! Damaged pieces that peers cannot serve, or cannot prove.

use tidewatch_proof::{Entry, Hash, NodeId};
use tidewatch_protocol::PIECE_ENTRIES;
use tidewatch_protocol::message::{Fragment, Message, Span};
use tidewatch_protocol::vote::Statement;
use tidewatch_puppet::{PARAMS, Puppet, head, piece, reading};

use crate::{JOINED, NEXT};

type Reply = Option<(Vec<Entry>, Vec<Hash>)>;

fn log() -> Vec<Entry> {
    Vec::from_iter((1..=2 * PIECE_ENTRIES + 1).map(|number| reading(0, number)))
}

fn proved(log: &[Entry], span: Span) -> Reply {
    piece(log, span.start..span.end, span.size)
}

/// A node that holds the log, and has found these pieces damaged.
fn damaged(log: &[Entry], pieces: &[u64]) -> Puppet {
    let mut node = Puppet::serving(JOINED);
    node.certify(Statement::Seal(head(NEXT, log)));
    serve(&mut node, |_, span, _| proved(log, span));
    assert_eq!(node.status().log_size, log.len() as u64);
    node.disk().damaged.extend(pieces);
    node
}

/// Answers the node's requests for a minute. `reply` is also told whether the node would do without a proof.
fn serve(node: &mut Puppet, mut reply: impl FnMut(NodeId, Span, bool) -> Reply) {
    for _ in 0..600 {
        node.wait_ms(100);
        for (peer, message) in std::mem::take(&mut node.said) {
            let (Message::Fetch(span, _) | Message::Mend(span, _)) = message else { continue };
            let reply = reply(peer, span, matches!(message, Message::Mend(..)));
            let bytes =
                reply.map_or(Vec::new(), |reply| borsh::to_vec(&reply).expect("a vector takes any write"));
            let count = bytes.len().div_ceil(1000) as u8;
            for index in 0..count.max(1) {
                let bytes = bytes.chunks(1000).nth(index.into()).unwrap_or_default().to_vec();
                assert_eq!(
                    node.hear(peer, &Message::Fragment(Fragment { span, index, count, bytes })),
                    Ok(())
                );
            }
        }
    }
}

#[test]
fn a_piece_that_no_peer_can_serve_holds_up_no_other_and_is_not_forgotten() {
    let log = log();
    let mut node = damaged(&log, &[0, 1]);
    serve(&mut node, |_, span, _| proved(&log, span).filter(|_| span.start > 0));
    assert_eq!(node.disk().damaged, [0].into());
    serve(&mut node, |_, span, _| proved(&log, span));
    assert_eq!(node.disk().damaged, [].into());
}

/// Peers on thin links send what their allowance leaves room for, and decline the rest.
#[test]
fn a_piece_that_comes_bit_by_bit_between_refusals_is_mended() {
    let log = log();
    let (mut node, mut requests) = (damaged(&log, &[0]), 0);
    for _ in 0..6000 {
        node.wait_ms(100);
        for (peer, message) in std::mem::take(&mut node.said) {
            let (Message::Fetch(span, wanted) | Message::Mend(span, wanted)) = message else { continue };
            let bytes = borsh::to_vec(&proved(&log, span).unwrap()).unwrap();
            let count = bytes.len().div_ceil(1000) as u8;
            let parts = (0..).zip(bytes.chunks(1000)).filter(|(index, _)| wanted >> index & 1 == 1);
            let parts = parts.map(|(index, bytes)| Fragment { span, index, count, bytes: bytes.to_vec() });
            requests += 1;
            let refusal = Fragment { span, index: 0, count: 0, bytes: Vec::new() };
            for fragment in parts.take(if requests % 3 == 0 { 5 } else { 0 }).chain([refusal]) {
                assert_eq!(node.hear(peer, &Message::Fragment(fragment)), Ok(()));
            }
        }
    }
    assert_eq!(node.disk().damaged, [].into());
}

/// The liars agree on true entries in a false order. The disk panics if it is given those.
#[test]
fn a_piece_without_a_proof_is_taken_from_more_than_f_peers_and_no_fewer() {
    let (log, f) = (log(), PARAMS.faults());
    let mut node = damaged(&log, &[0]);
    let (peers, truth) = (node.peers(), log[..PIECE_ENTRIES as usize].to_vec());
    let lie = Vec::from_iter(truth.iter().rev().cloned());
    for (holders, left) in [(f, 1), (f + 1, 0)] {
        serve(&mut node, |peer, _, takes_unproved| match peers.iter().position(|&other| other == peer)? {
            place if place < f => Some((lie.clone(), Vec::new())),
            place => (place < f + holders && takes_unproved).then(|| (truth.clone(), Vec::new())),
        });
        assert_eq!(node.disk().damaged.len(), left);
    }
}

/// Its one copy would do if the node checked it against its other pieces and the seal.
#[test]
#[should_panic(expected = "the last copy was not taken")]
fn known_issue_a_piece_is_mended_from_its_last_copy_though_nobody_can_prove_it() {
    let log = log();
    let mut node = damaged(&log, &[0]);
    let (holder, truth) = (node.peers()[0], log[..PIECE_ENTRIES as usize].to_vec());
    serve(&mut node, |peer, _, takes_unproved| {
        (peer == holder && takes_unproved).then(|| (truth.clone(), Vec::new()))
    });
    assert!(node.disk().damaged.is_empty(), "the last copy was not taken");
}

//! Damaged pieces that peers cannot serve, or cannot prove.

use tidewatch_proof::{Entry, Hash, NodeId};
use tidewatch_protocol::PIECE_ENTRIES;
use tidewatch_protocol::message::{Fragment, Message, Span};
use tidewatch_protocol::vote::Statement;
use tidewatch_puppet::{PARAMS, Puppet, encode_piece, head, piece, reading};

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
            let bytes = reply.map_or(Vec::new(), encode_piece);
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
            let bytes = encode_piece(proved(&log, span).unwrap());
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

/// That is beyond the bound, but a node that takes nothing without a proof would withstand it.
#[test]
fn a_node_that_has_its_index_takes_no_false_piece_from_any_number_of_peers() {
    let log = log();
    let mut node = damaged(&log, &[0]);
    node.disk().has_index = true;
    let lie = Vec::from_iter(log[..PIECE_ENTRIES as usize].iter().rev().cloned());
    serve(&mut node, |_, _, _| Some((lie.clone(), Vec::new())));
    assert_eq!(node.disk().damaged, [0].into());
    serve(&mut node, |_, span, _| proved(&log, span));
    assert_eq!(node.disk().damaged, [].into());
}

/// The node checks that one copy against its other pieces.
#[test]
fn a_piece_is_mended_from_its_last_copy_though_nobody_can_prove_it() {
    let log = log();
    let mut node = damaged(&log, &[0]);
    node.disk().can_prove = true;
    let (holder, truth) = (node.peers()[0], log[..PIECE_ENTRIES as usize].to_vec());
    serve(&mut node, |peer, _, takes_unproved| {
        (peer == holder && takes_unproved).then(|| (truth.clone(), Vec::new()))
    });
    assert!(node.disk().damaged.is_empty(), "the last copy was not taken");
}

/// In a valley of nine, its one holder could otherwise be asked for a proof at every turn, and never for a copy.
#[test]
fn a_piece_that_was_given_up_is_asked_for_without_its_proof_from_then_on() {
    let mut node = damaged(&log(), &[0]);
    serve(&mut node, |_, _, _| None);
    let mut requests = Vec::new();
    serve(&mut node, |_, _, takes_unproved| {
        requests.push(takes_unproved);
        None
    });
    assert!(requests.len() > 8 && !requests.contains(&false), "{requests:?}");
}

#[test]
fn false_copies_do_not_keep_the_last_true_one_from_being_tried() {
    let log = log();
    for holder in 0..PARAMS.nodes - 1 {
        let mut node = damaged(&log, &[0]);
        node.disk().can_prove = true;
        let (mut peers, truth) = (node.peers(), log[..PIECE_ENTRIES as usize].to_vec());
        let (holder, mut lie) = (peers.remove(holder), truth.clone());
        serve(&mut node, |peer, _, takes_unproved| {
            lie[1..].rotate_left(1);
            lie[0] = lie[1].clone();
            let is_liar = peers[..PARAMS.faults()].contains(&peer);
            (is_liar || peer == holder && takes_unproved)
                .then(|| (if is_liar { lie.clone() } else { truth.clone() }, Vec::new()))
        });
        assert_eq!(node.disk().damaged, [].into());
    }
}

/// Each peer loses a part of its copy on the way, and at first declines to send that. Parts from several are no copy.
#[test]
fn a_piece_without_a_proof_is_mended_though_each_copy_is_broken_off() {
    let log = log();
    let mut node = damaged(&log, &[0]);
    let bytes = encode_piece((log[..PIECE_ENTRIES as usize].to_vec(), Vec::new()));
    let count = bytes.len().div_ceil(1000) as u8;
    for _ in 0..6000 {
        node.wait_ms(100);
        for (peer, message) in std::mem::take(&mut node.said) {
            let (Message::Fetch(span, wanted) | Message::Mend(span, wanted)) = message else { continue };
            let parts = (0..).zip(bytes.chunks(1000)).filter(|(index, _)| wanted >> index & 1 == 1);
            let parts = parts.map(|(index, bytes)| Fragment { span, index, count, bytes: bytes.to_vec() });
            let allowed = if matches!(message, Message::Mend(..)) { 20 } else { 0 };
            let refusal = Fragment { span, index: 0, count: 0, bytes: Vec::new() };
            for fragment in parts.take(allowed).chain([refusal]) {
                assert_eq!(node.hear(peer, &Message::Fragment(fragment)), Ok(()));
            }
        }
    }
    assert!(node.disk().damaged.is_empty(), "the copies never came whole");
}

/// Each liar draws its tricks at random: a false copy, a part of one, a true part, a refusal, or silence. The disk
/// panics if it is given false entries, and the node must blame no correct peer.
#[test]
fn liars_neither_spoil_nor_stop_the_mending_of_a_piece() {
    let (log, f) = (log(), PARAMS.faults());
    let truth = log[..PIECE_ENTRIES as usize].to_vec();
    let lie = Vec::from_iter(truth.iter().rev().cloned());
    let [truth, lie] = [truth, lie].map(|entries| encode_piece((entries, Vec::new())));
    let count = truth.len().div_ceil(1000) as u8;
    for seed in 0..60u64 {
        let (mut node, mut dice) = (damaged(&log, &[0]), seed);
        let peers = node.peers();
        for _ in 0..6000 {
            node.wait_ms(100);
            for (peer, message) in std::mem::take(&mut node.said) {
                let (Message::Fetch(span, wanted) | Message::Mend(span, wanted)) = message else { continue };
                dice = dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                let is_liar =
                    (peers.iter().position(|&other| other == peer).unwrap() + seed as usize) % 6 < f;
                let (bytes, parts, refuses) =
                    match (is_liar, if seed < 30 { seed / 6 } else { (dice >> 40) % 5 }) {
                        (false, _) if matches!(message, Message::Mend(..)) => (&truth, 128, false),
                        (true, 0) => (&lie, 128, false),
                        (true, 1) => (&lie, 1, true),
                        (true, 2) => (&truth, 1, false),
                        (true, 3) => (&lie, 0, false),
                        _ => (&truth, 0, true),
                    };
                let asked = (0..).zip(bytes.chunks(1000)).filter(|(index, _)| wanted >> index & 1 == 1);
                let asked =
                    asked.map(|(index, bytes)| Fragment { span, index, count, bytes: bytes.to_vec() });
                let refusal = refuses.then(|| Fragment { span, index: 0, count: 0, bytes: Vec::new() });
                for fragment in asked.take(parts).chain(refusal) {
                    assert!(node.hear(peer, &Message::Fragment(fragment)).is_ok() || is_liar, "seed {seed}");
                }
            }
            if node.disk().damaged.is_empty() {
                break;
            }
        }
        assert_eq!(node.disk().damaged, [].into(), "seed {seed}");
    }
}

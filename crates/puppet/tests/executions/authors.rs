//! Terms, timeout certificates, and vertices from those who are not in office.

use tidewatch_proof::{Entry, Round, VoteSignature};
use tidewatch_protocol::Rejected;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::order::OVERLAP;
use tidewatch_protocol::vote::{Stage, Statement, Term};
use tidewatch_puppet::{PARAMS, Puppet, author, certificate, head, reading, shards, slot, timeout_vote};

use crate::{JOINED, NEXT, elected, entered, has_voted_timeout, wait_until, written};

/// The term in which a lane's first author has it again.
const FULL_CIRCLE: Term = PARAMS.nodes as Term - 1;

/// A long bad night makes every node fail once. With grudges, nobody could write after it.
#[test]
fn an_author_that_once_failed_is_echoed_in_its_next_term() {
    assert_echoed_after_a_full_circle(Puppet::serving(JOINED), NEXT);
}

/// The same when the node has been in office itself meanwhile, and has written a slot.
#[test]
fn an_author_that_once_failed_is_echoed_after_the_nodes_own_term() {
    let mut node = elected();
    wait_until(&mut node, |node| written(node, NEXT).is_some());
    (NEXT..NEXT + 5).for_each(|round| node.seal_round(round, &[], &[]));
    assert_echoed_after_a_full_circle(node, NEXT + 8);
}

fn assert_echoed_after_a_full_circle(mut node: Puppet, round: Round) {
    (node.status().terms[0]..FULL_CIRCLE).for_each(|_| node.dismiss(slot(round - OVERLAP, 0)));
    node.elect(0);
    assert_eq!(node.status().authors[0], Some(author(slot(1, 0), 0)));
    (node.status().sealed_round + 1..round).for_each(|round| node.seal_round(round, &[], &[]));
    node.wait_ms(2 * u64::from(PARAMS.pace_ms));
    let digest = node.propose((slot(round, 0), FULL_CIRCLE), Puppet::body(round, &[]));
    node.propose((slot(round, 1), 0), Puppet::body(round, &[]));
    assert_eq!(node.vote(Stage::Echo, slot(round, 0)), Some(Some(digest)));
}

/// With three strikes, each liar that wins a term would hold up three rounds in place of one.
#[test]
fn one_failed_slot_is_enough_for_a_dismissal() {
    let mut node = entered();
    node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
    node.wait_ms(node.status().patience.silent_ms + 1);
    assert!(node.has_signed(&timeout_vote(slot(NEXT, 0), 0)));
    assert!(!has_voted_timeout(&node, 1));
}

/// Nodes that missed a timeout certificate echo another author and dismiss another term. If the rest had
/// pruned that certificate, the two camps would never agree on the lane again.
#[test]
fn a_peer_in_an_old_term_is_shown_the_newest_dismissal_even_after_pruning_and_a_power_cut() {
    let mut node = Puppet::serving(JOINED);
    let newest = timeout_vote(slot(NEXT, 0), 1);
    node.certify(newest.clone());
    (NEXT..NEXT + 100).for_each(|round| node.seal_round(round, &[], &[]));
    node.power_cut();

    let peers = node.peers();
    node.hear(peers[1], &Message::Vote(timeout_vote(slot(NEXT + 100, 0), 0), VoteSignature([0; 48])))
        .unwrap();
    assert!(node.said.contains(&(peers[1], certificate(newest, &peers[..PARAMS.quorum()]))));
}

/// The term is checked only for an echo. A node that refused what a quorum certified would stop there.
#[test]
fn a_vertex_that_was_certified_in_a_term_unknown_here_is_logged() {
    let mut node = Puppet::serving(JOINED);
    let (log, place) = ([reading(0, 1)], (slot(NEXT, 0), 4));
    let (digest, _) = shards(place, Puppet::body(NEXT, &log));
    node.certify_slot(Stage::Ready, slot(NEXT, 0), Some(digest));
    node.certify_slot(Stage::Echo, slot(NEXT, 1), None);
    node.propose(place, Puppet::body(NEXT, &log));
    assert!(node.has_signed(&Statement::Seal(head(NEXT, &log))));
}

/// The next term's author could otherwise keep a reading out for good, by seeming to carry it each round.
#[test]
fn a_reading_in_a_decoy_is_still_offered_to_an_author() {
    let mut node = Puppet::serving(JOINED);
    let entry = reading(0, 1);
    node.propose((slot(NEXT + 1, 0), 1), Puppet::body(NEXT, std::slice::from_ref(&entry)));
    node.submit(entry.clone()).unwrap();
    node.wait_ms(PARAMS.pace_ms.into());
    assert!(node.said.iter().any(|(_, message)| *message == Message::Offer(vec![entry.clone()])));
}

/// On a lossy network the real author would miss its quorum, and be dismissed in the decoy's favour.
#[test]
fn a_decoy_does_not_stop_the_repair_of_the_real_vertex() {
    let mut node = Puppet::serving(JOINED);
    node.wait_ms(PARAMS.pace_ms.into());
    let entries = Vec::from_iter((1..40).map(|number| reading(0, number)));
    let (digest, real) = shards((slot(NEXT, 0), 0), Puppet::body(NEXT, &entries));
    node.hear(author(slot(NEXT, 0), 0), &real[0]).unwrap();
    node.propose((slot(NEXT, 0), 1), Puppet::body(NEXT, &[]));
    node.wait_ms(node.status().patience.silent_ms);
    assert!(
        node.said
            .iter()
            .any(|(_, message)| matches!(message, Message::Want(want) if want.digest == Some(digest)))
    );
}

/// The reply to an offer is charged to no share, so it must be shorter than the offer.
#[test]
fn an_empty_offer_gets_no_reply() {
    let mut node = elected();
    for (entries, outcome) in [(vec![reading(0, 1)], Ok(())), (Vec::new(), Err(Rejected::Malformed))] {
        node.said.clear();
        assert_eq!(node.hear(node.peers()[0], &Message::Offer(entries)), outcome);
        assert_eq!(node.said.iter().any(|(_, said)| matches!(said, Message::Taken(..))), outcome.is_ok());
    }
}

/// An entry that was taken for a vertex and is left out makes its author look like a censor.
#[test]
fn offers_whose_check_is_late_are_in_the_vertex_all_the_same_and_a_forgery_among_them_is_not() {
    let mut node = elected();
    let (honest, liar) = (node.peers()[0], node.peers()[1]);
    node.hear(liar, &Message::Offer(vec![Entry::new(&reading(1, 1), [1; 64]).unwrap()])).unwrap();
    // Those of the last sensor only fill the batch, since its first is missing.
    let entries = (1..=100).map(|number| reading(0, number)).chain((2..200).map(|number| reading(2, number)));
    for entries in Vec::from_iter(entries).chunks(10) {
        node.hear(honest, &Message::Offer(entries.into())).unwrap();
    }
    wait_until(&mut node, |node| written(node, NEXT).is_some());
    assert_eq!(written(&node, NEXT), Some(100 * reading(0, 1).bytes().len() as u32));
}

/// Authors that lie and hold sensor keys could otherwise fill the disks as fast as rounds can go.
#[test]
fn the_round_that_builds_on_a_full_one_waits_for_as_long_as_its_entries_are_worth() {
    let mut node = crate::entered();
    let mut bytes = 0;
    for (lane, first) in [(0, 1), (1, 401)] {
        let run = |sensor| (first..first + 400).map(move |number| reading(sensor, number));
        let entries = Vec::from_iter((0..4).flat_map(run));
        bytes += entries.iter().map(|entry| entry.bytes().len() as u64).sum::<u64>();
        let digest = node.propose((slot(NEXT, lane), 0), Puppet::body(NEXT, &entries));
        node.certify_slot(Stage::Echo, slot(NEXT, lane), Some(digest));
    }
    wait_until(&mut node, |node| node.status().round == NEXT + 2);
    let waited_ms = wait_until(&mut node, |node| node.status().round == NEXT + 3);
    assert!(waited_ms.abs_diff(bytes / 1500) < 3, "{waited_ms} ms for {bytes} bytes");
}

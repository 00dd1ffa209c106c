//! Terms, dismissals, and vertices from those who are not in office.

use tidewatch_proof::VoteSignature;
use tidewatch_protocol::Rejected;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Stage, Statement, Term};
use tidewatch_puppet::{CHARTER, Puppet, author, certificate, head, reading, shards, slot};

use crate::{JOINED, NEXT};

/// A long bad night makes every node fail once. With grudges, nobody could write after it.
#[test]
fn an_author_that_once_failed_is_echoed_in_its_next_term() {
    let mut node = Puppet::serving(JOINED);
    let full_circle = CHARTER.nodes as Term;
    // The node never learns that its own turn has come, or it would write the slot itself.
    let me = node.me;
    let terms = (0..full_circle).filter(|term| author(slot(NEXT, 0), term + 1) != me);
    terms.for_each(|term| node.certify(Statement::Dismiss { lane: 0, term }));
    assert_eq!(author(slot(NEXT, 0), full_circle), author(slot(NEXT, 0), 0));
    node.wait_ms(CHARTER.pace_ms.into());
    let digest = node.propose((slot(NEXT, 0), full_circle), Puppet::body(NEXT, &[]));
    node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
    assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), Some(Some(digest)));
}

/// The same with no dismissal left out, so the node has been in office itself, and has written a slot.
#[test]
fn an_author_that_once_failed_is_echoed_after_the_nodes_own_term() {
    let mut node = Puppet::serving(JOINED);
    let full_circle = CHARTER.nodes as Term;
    (0..full_circle).for_each(|term| node.certify(Statement::Dismiss { lane: 0, term }));
    node.wait_ms(50);
    assert!(node.said.iter().any(|(_, message)| matches!(message, Message::Shard(..))));
    node.seal_round(NEXT, &[], &[]);
    let round = NEXT + 1;
    node.wait_ms(CHARTER.pace_ms.into());
    let digest = node.propose((slot(round, 0), full_circle), Puppet::body(round, &[]));
    node.propose((slot(round, 1), 0), Puppet::body(round, &[]));
    assert_eq!(node.vote(Stage::Echo, slot(round, 0)), Some(Some(digest)));
}

/// With three strikes, each liar on the rota would hold up three rounds in place of one.
#[test]
fn one_failed_slot_is_enough_for_a_dismissal() {
    let mut node = Puppet::serving(JOINED);
    node.certify_slot(Stage::Echo, slot(NEXT, 0), None);
    assert!(node.has_signed(&Statement::Dismiss { lane: 0, term: 0 }));
    assert!(!node.has_signed(&Statement::Dismiss { lane: 1, term: 0 }));
}

/// Nodes that missed a dismissal echo another author and dismiss another term. If the rest had
/// pruned that certificate, the two camps would never agree on the lane again.
#[test]
fn a_peer_in_an_old_term_is_shown_the_newest_dismissal_even_after_pruning_and_a_power_cut() {
    let mut node = Puppet::serving(JOINED);
    let newest = Statement::Dismiss { lane: 0, term: 1 };
    node.certify(newest.clone());
    (NEXT..NEXT + 100).for_each(|round| node.seal_round(round, &[], &[]));
    node.power_cut();

    let peers = node.peers();
    node.hear(peers[1], &Message::Vote(Statement::Dismiss { lane: 0, term: 0 }, VoteSignature([0; 48])))
        .unwrap();
    assert!(node.said.contains(&(peers[1], certificate(newest, &peers[..CHARTER.quorum()]))));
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
    node.wait_ms(CHARTER.pace_ms.into());
    assert!(node.said.iter().any(|(_, message)| *message == Message::Offer(vec![entry.clone()])));
}

/// On a lossy network the real author would miss its quorum, and be dismissed in the decoy's favour.
#[test]
fn a_decoy_does_not_stop_the_repair_of_the_real_vertex() {
    let mut node = Puppet::serving(JOINED);
    node.wait_ms(CHARTER.pace_ms.into());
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
    let mut node = Puppet::serving(JOINED);
    let term = (0..).find(|&term| author(slot(NEXT, 0), term) == node.me).unwrap();
    (0..term).for_each(|term| node.certify(Statement::Dismiss { lane: 0, term }));
    for (entries, outcome) in [(vec![reading(0, 1)], Ok(())), (Vec::new(), Err(Rejected::Malformed))] {
        node.said.clear();
        assert_eq!(node.hear(node.peers()[0], &Message::Offer(entries)), outcome);
        assert_eq!(node.said.iter().any(|(_, said)| matches!(said, Message::Taken(..))), outcome.is_ok());
    }
}

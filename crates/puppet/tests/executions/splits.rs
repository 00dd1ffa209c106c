//! Echoes that are split between two authors. Where every node that is up is needed, one stray echo sinks a round.

use tidewatch_proof::VoteSignature;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::order::OVERLAP;
use tidewatch_protocol::vote::{Stage, Statement};
use tidewatch_puppet::{PARAMS, Puppet, slot, timeout_vote};

use crate::{FAILED, JOINED, NEXT, certify_round, elected, entered, has_voted_timeout, wait_until, written};

/// A slow round's certificate and its authors' dismissal both wait for the same last voter, and so come together.
#[test]
fn an_author_is_not_echoed_while_its_dismissal_may_be_on_its_way() {
    for is_dismissed in [false, true] {
        let (mut node, first) = (entered(), slot(NEXT + OVERLAP, 0));
        wait_until(&mut node, |node| has_voted_timeout(node, 0));
        (0..PARAMS.lanes).for_each(|lane| node.certify_slot(Stage::Echo, slot(NEXT, lane), None));
        wait_until(&mut node, |node| node.status().round >= first.round);
        let body = Puppet::body(NEXT, &[]);
        node.propose((slot(first.round, 1), 0), body.clone());
        let mut digest = node.propose((first, 0), body.clone());
        node.wait_ms(node.status().round_trip_ms as u64 / 2);
        if is_dismissed {
            node.dismiss(slot(NEXT, 0));
            node.elect(0);
            digest = node.propose((first, 1), body);
        }
        let waited = wait_until(&mut node, |node| node.vote(Stage::Echo, first).is_some());
        assert_eq!(node.vote(Stage::Echo, first), Some(Some(digest)));
        assert!(waited < 2 * node.status().round_trip_ms as u64, "{waited} ms");
    }
}

#[test]
fn a_node_that_has_echoed_the_last_terms_author_does_not_wait_long_for_the_certificate() {
    let mut node = entered();
    (0..PARAMS.lanes).for_each(|lane| _ = node.propose((slot(NEXT, lane), 0), Puppet::body(NEXT, &[])));
    node.dismiss(slot(FAILED, 0));
    node.elect(0);
    node.wait_ms(2 * node.status().patience.together_ms);
    assert!(node.has_signed(&timeout_vote(slot(NEXT, 0), 1)));
}

/// Nobody would echo its vertex of the old term, and it wrote no other.
#[test]
fn an_author_that_succeeds_itself_writes_its_slot_again() {
    let (mut node, first) = (elected(), NEXT + OVERLAP);
    wait_until(&mut node, |node| has_voted_timeout(node, 1));
    (0..PARAMS.lanes).for_each(|lane| node.certify_slot(Stage::Echo, slot(NEXT, lane), None));
    wait_until(&mut node, |node| written(node, first).is_some());
    node.dismiss(slot(NEXT, 0));
    let is_new = |(_, said): &(_, Message)| matches!(said, Message::Shard(_, it, _) if (it.header.slot.round, it.header.term) == (first, 2));
    wait_until(&mut node, |node| node.said.iter().any(is_new));
}

/// Only the node with the stray echo knew, and the rest sat out their whole wait. But liars must not end that wait by
/// stray echoes of their own while a quorum of others is up.
#[test]
fn a_slot_is_given_up_soon_only_if_stray_echoes_leave_it_no_quorum() {
    for (up, strays, is_given_up) in [(5, 2, true), (5, 1, false), (6, 2, false)] {
        let (mut node, round) = (Puppet::serving(JOINED), NEXT + 40);
        let peers = node.peers();
        for earlier in NEXT..round {
            wait_until(&mut node, |node| node.status().round >= earlier);
            peers[..up].iter().for_each(|&peer| _ = node.hear(peer, &Message::Taken(earlier, Vec::new())));
            certify_round(&mut node, earlier);
            node.seal_round(earlier, &[], &[]);
        }
        wait_until(&mut node, |node| node.status().round >= round);
        let digests = [0, 1].map(|lane| node.propose((slot(round, lane), 0), Puppet::body(round, &[])));
        for (place, &peer) in peers[..strays + 2].iter().enumerate() {
            let choices = vec![(0, (place >= strays).then_some(digests[0])), (1, Some(digests[1]))];
            let echo = Statement::Slots { stage: Stage::Echo, round, choices };
            node.hear(peer, &Message::Vote(echo, VoteSignature([0; 48]))).unwrap();
        }
        node.wait_ms(node.status().patience.late_ms);
        let has_failed = [0, 1].map(|lane| node.has_signed(&timeout_vote(slot(round, lane), 0)));
        assert_eq!(has_failed, [is_given_up, false], "{up} peers are up");
    }
}

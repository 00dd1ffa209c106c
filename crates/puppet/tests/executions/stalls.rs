//! A bare quorum, in which every timer that must run out is time without service.

use tidewatch_proof::VoteSignature;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Choice, Stage, Statement};
use tidewatch_puppet::{CHARTER, Puppet, author, certificate, reading, slot};

use crate::{NEXT, entered};

fn in_first_lane(stage: Stage, choice: Choice) -> Statement {
    Statement::Slots { stage, round: NEXT, choices: vec![(0, choice)] }
}

/// The peers vote in turn, in the next round's first lane.
fn hear_votes(node: &mut Puppet, stage: Stage, choices: &[Choice]) {
    for (peer, &choice) in node.peers().into_iter().zip(choices) {
        assert_eq!(
            node.hear(peer, &Message::Vote(in_first_lane(stage, choice), VoteSignature([0; 48]))),
            Ok(())
        );
    }
}

/// A node that has restarted would make the rest wait for all its timers, in slots that they gave up long ago.
#[test]
fn a_node_joins_more_than_f_peers_that_have_given_up_but_not_f() {
    for stage in [Stage::Echo, Stage::Ready] {
        let mut node = entered();
        let has_joined = |node: &Puppet| node.has_signed(&Statement::Dismiss { lane: 0, term: 0 });
        hear_votes(&mut node, stage, &vec![None; CHARTER.faults()]);
        assert!(!has_joined(&node));
        hear_votes(&mut node, stage, &vec![None; CHARTER.faults() + 1]);
        assert!(has_joined(&node));
    }
}

/// The long timer is for votes that are on their way. Once a quorum's are in, there may be no others.
#[test]
fn split_echoes_are_given_up_soon_after_the_last_is_due() {
    for (peers, gives_up) in [(3, false), (5, true)] {
        let mut node = entered();
        let digest = Some(node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &[])));
        hear_votes(&mut node, Stage::Echo, &[None, None, digest, digest, digest][..peers]);
        let patience = node.status().patience;
        node.wait_ms(patience.late_ms);
        assert_eq!(node.vote(Stage::Ready, slot(NEXT, 0)), None);
        node.wait_ms((patience.lapsed_ms - patience.late_ms) / 2);
        assert_eq!(node.vote(Stage::Ready, slot(NEXT, 0)), gives_up.then_some(None));
    }
}

/// Several dead nodes in a row on the rota would cost a timer each.
#[test]
fn in_a_stall_an_absent_successor_is_dismissed_at_once() {
    let mut node = entered();
    let dead = author(slot(NEXT, 0), 1);
    let live = Vec::from_iter(node.peers().into_iter().filter(|&peer| peer != dead));
    for term in 0..10 {
        node.wait_ms(100);
        node.hear(live[0], &certificate(Statement::Dismiss { lane: 1, term }, &live)).unwrap();
    }
    node.hear(live[0], &certificate(Statement::Dismiss { lane: 0, term: 0 }, &live)).unwrap();
    assert!(node.has_signed(&Statement::Dismiss { lane: 0, term: 1 }));
}

/// A good lane whose echoes wait for a bad one may be given up by others before it is certified.
#[test]
fn in_a_stall_a_good_lane_does_not_wait_for_a_silent_one() {
    let mut node = entered();
    node.wait_ms(1000);
    let round = NEXT + 3;
    (0..CHARTER.lanes).for_each(|lane| node.certify_slot(Stage::Echo, slot(NEXT, lane), None));
    let digest = node.propose((slot(round, 0), 0), Puppet::body(NEXT, &[]));
    node.wait_ms(node.status().patience.silent_ms / 2);
    assert_eq!(node.vote(Stage::Echo, slot(round, 0)), Some(Some(digest)));
}

/// The node's next probe is answered, so many milliseconds after it was sent.
fn answer_probe(node: &mut Puppet, after_ms: u64) {
    node.said.clear();
    let (peer, nonce) = loop {
        node.wait_ms(1);
        if let Some((peer, Message::Probe(probe))) =
            node.said.iter().find(|(_, said)| matches!(said, Message::Probe(_)))
        {
            break (*peer, probe.nonce);
        }
    };
    node.wait_ms(after_ms);
    assert_eq!(node.hear(peer, &Message::Probed { nonce, clock_us: 0 }), Ok(()));
}

/// No seal comes while a node that the quorum needs lacks a kept vertex, and it might not ask again for a minute.
#[test]
fn a_wait_that_began_under_a_long_round_trip_shrinks_with_it() {
    let mut node = entered();
    node.wait_ms(3000);
    answer_probe(&mut node, 5000);
    assert_eq!(node.status().round_trip_ms, 5000.0);
    node.certify_slot(Stage::Ready, slot(NEXT, 0), Some([7; 32]));
    while node.status().round_trip_ms > 100.0 {
        answer_probe(&mut node, 10);
    }
    node.said.clear();
    node.wait_ms(500);
    assert!(node.said.iter().any(|(_, said)| matches!(said, Message::Want(want) if want.digest.is_some())));
}

/// The same when the last request itself left under the long round trip.
#[test]
fn a_request_made_under_a_long_round_trip_is_repeated_once_it_is_short() {
    let has_asked = |node: &Puppet| {
        node.said.iter().any(|(_, said)| matches!(said, Message::Want(want) if want.digest.is_some()))
    };
    let mut node = entered();
    node.wait_ms(3000);
    answer_probe(&mut node, 5000);
    node.certify_slot(Stage::Ready, slot(NEXT, 0), Some([7; 32]));
    let asks_within_a_minute = (0..600).any(|_| {
        node.wait_ms(100);
        has_asked(&node)
    });
    assert!(asks_within_a_minute && node.status().round_trip_ms == 5000.0);
    while node.status().round_trip_ms > 100.0 {
        answer_probe(&mut node, 10);
    }
    node.said.clear();
    node.wait_ms(500);
    assert!(has_asked(&node));
}

/// The same for a reading whose offer was lost.
#[test]
fn an_offer_made_under_a_long_round_trip_is_repeated_once_it_is_short() {
    let mut node = entered();
    node.wait_ms(3000);
    answer_probe(&mut node, 5000);
    node.submit(reading(0, 1)).unwrap();
    while node.status().round_trip_ms > 100.0 {
        answer_probe(&mut node, 10);
    }
    node.said.clear();
    (NEXT..NEXT + 4).for_each(|round| node.seal_round(round, &[], &[]));
    assert!(node.said.iter().any(|(_, said)| matches!(said, Message::Offer(_))));
}

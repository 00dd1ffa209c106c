//! A bare quorum, in which every timer that must run out is time without service.

use tidewatch_proof::VoteSignature;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Choice, Stage, Statement};
use tidewatch_puppet::{CHARTER, Puppet, author, certificate, slot};

use crate::{JOINED, NEXT};

/// A node that has just entered the next round.
fn entered() -> Puppet {
    let mut node = Puppet::serving(JOINED);
    while node.status().round < NEXT {
        node.wait_ms(1);
    }
    node
}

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

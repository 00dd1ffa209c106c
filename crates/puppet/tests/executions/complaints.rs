//! Timers that cast only timeout votes, and the timeout certificates and proofs that make a node give up.

use tidewatch_proof::{NodeId, VoteSignature};
use tidewatch_protocol::message::{Bare, Message};
use tidewatch_protocol::order::OVERLAP;
use tidewatch_protocol::vertex::SignedHeader;
use tidewatch_protocol::vote::{Digest, Stage, Statement, Term};
use tidewatch_puppet::{PARAMS, Puppet, author, certificate, head, reading, shards, slot, timeout_vote};

use crate::{FAILED, JOINED, NEXT, certify_round, elected, entered, has_voted_timeout, wait_until, written};

const DISMISSAL: Statement = Statement::Timeout { lane: 0, term: 0, round: NEXT };

/// One of the vertices that a term's author could sign for the next round's first lane.
fn version(term: Term, sensor: u32) -> (Digest, SignedHeader) {
    let (digest, shards) = shards((slot(NEXT, 0), term), Puppet::body(NEXT, &[reading(sensor, 1)]));
    let Message::Shard(_, signed, _) = &shards[0] else { panic!("not a shard") };
    (digest, signed.clone())
}

fn told_of_headers(node: &Puppet) -> Vec<NodeId> {
    node.said.iter().filter(|(_, said)| matches!(said, Message::Header(_))).map(|&(peer, _)| peer).collect()
}

/// Among 1,000 nodes, dozens miss a header in every round. They asked 170 ms late, and a bare quorum waited for them.
#[test]
fn a_node_that_gets_only_bare_shards_asks_for_their_header_long_before_the_vertex_is_overdue() {
    let [unseen, bare] = [false, true].map(|has_shard| {
        let (mut node, slot) = (entered(), slot(NEXT, 0));
        if has_shard {
            let shard = Bare { slot, tag: [0; 4], index: 2, data: vec![0; 100] };
            node.hear(node.peers()[0], &Message::Bare(shard)).unwrap();
        }
        let is_request = |said: &Message| matches!(said, Message::Want(want) if want.slot == slot);
        wait_until(&mut node, |node| node.said.iter().any(|(_, said)| is_request(said)))
    });
    assert!(0 < bare && 4 * bare < unseen, "after {bare} and {unseen} ms");
}

/// Where every correct node is needed, one nil would sink the slot, and get a correct author dismissed.
#[test]
fn a_node_that_has_complained_still_echoes_the_vertex() {
    let mut node = entered();
    node.wait_ms(node.status().patience.late_ms + 1);
    assert!(node.has_signed(&DISMISSAL));
    let digest = node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &[]));
    node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
    assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), Some(Some(digest)));
}

/// Whatever it has seen of the authors, and however long it has waited. Only a timeout certificate makes all nodes give up at once.
#[test]
fn no_vote_is_nil_without_a_dismissal() {
    for (headers, versions) in [(0, 0), (0, 1), (0, 2), (2, 0), (2, 1)] {
        let mut node = entered();
        node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
        for sensor in 0..headers {
            node.hear(node.peers()[0], &Message::Header(version(0, sensor).1)).unwrap();
        }
        for sensor in 0..versions {
            node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &[reading(sensor, 1)]));
        }
        node.wait_ms(30_000);
        assert!(node.has_signed(&DISMISSAL), "{headers} headers, {versions} versions");
        for (stage, lane) in [(Stage::Echo, 0), (Stage::Echo, 1), (Stage::Ready, 0), (Stage::Ready, 1)] {
            assert_ne!(
                node.vote(stage, slot(NEXT, lane)),
                Some(None),
                "{headers} headers, {versions} versions"
            );
        }
    }
}

/// A vertex that only some nodes hold would otherwise stall its round for good. The votes may be merely slow, though.
#[test]
fn a_node_that_holds_every_vertex_complains_only_after_a_long_wait_for_their_certificate() {
    let mut node = entered();
    (0..PARAMS.lanes).for_each(|lane| _ = node.propose((slot(NEXT, lane), 0), Puppet::body(NEXT, &[])));
    let stuck_ms = node.status().patience.stuck_ms;
    let waited_ms = wait_until(&mut node, |node| node.has_signed(&DISMISSAL));
    assert_eq!(waited_ms / 10, stuck_ms / 10);
    assert!(waited_ms < 2000, "the promise of 3 s must leave time for the dismissal");
}

#[test]
fn a_silent_authors_slot_is_given_up_as_soon_as_it_is_dismissed() {
    let mut node = entered();
    node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
    node.wait_ms(node.status().patience.silent_ms + 1);
    assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), None);
    node.certify(DISMISSAL);
    assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), Some(None));
}

/// Other nodes may have echoed the vertex before the timeout certificate. Such a split must not cost a second timeout, nor
/// take the other lane down with it.
#[test]
fn split_echoes_of_an_orphan_cost_one_short_wait_and_no_other_lane() {
    for is_in_time in [true, false] {
        let mut node = entered();
        let other = node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
        let (digest, body) = (version(0, 0).0, Puppet::body(NEXT, &[reading(0, 1)]));
        if is_in_time {
            node.propose((slot(NEXT, 0), 0), body.clone());
        }
        node.certify(DISMISSAL);
        node.propose((slot(NEXT, 0), 0), body);
        assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), Some(is_in_time.then_some(digest)));

        let apart = Statement::Slots { stage: Stage::Echo, round: NEXT, choices: vec![(1, Some(other))] };
        node.wait_ms(node.status().patience.together_ms - 1);
        assert_eq!((node.vote(Stage::Ready, slot(NEXT, 0)), node.has_signed(&apart)), (None, false));
        node.wait_ms(2);
        assert_eq!((node.vote(Stage::Ready, slot(NEXT, 0)), node.has_signed(&apart)), (Some(None), true));
        assert_eq!(node.vote(Stage::Ready, slot(NEXT, 1)), None);
    }
}

/// After a third of 1,000 nodes had died, the rest signed three statements in each such round, and passed its slot.
#[test]
fn the_nil_echoes_for_a_dead_author_get_longer_to_find_their_quorum() {
    let mut node = entered();
    node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
    node.wait_ms(node.status().patience.silent_ms + 1);
    let living = Vec::from_iter(node.peers().into_iter().filter(|&peer| peer != author(slot(NEXT, 0), 0)));
    node.hear(living[0], &certificate(DISMISSAL, &living)).unwrap();
    let patience = node.status().patience;
    let waited_ms = wait_until(&mut node, |node| node.vote(Stage::Ready, slot(NEXT, 0)).is_some());
    assert!(2 * patience.together_ms < waited_ms && waited_ms < 1000, "{waited_ms} ms");
    // The living author is not dismissed before the votes apart have had their time.
    let waited_ms = wait_until(&mut node, |node| node.has_signed(&timeout_vote(slot(NEXT, 1), 0)));
    assert!(waited_ms + patience.together_ms + 1 >= patience.stuck_ms, "{waited_ms} ms");
}

/// Some nodes have probably echoed that vertex, so the wait for a certificate of nils would be in vain.
#[test]
fn an_orphan_whose_vertex_has_begun_to_arrive_is_given_up_at_once() {
    let mut node = entered();
    node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
    node.hear(node.peers()[0], &Message::Header(version(0, 0).1)).unwrap();
    node.certify(DISMISSAL);
    assert_eq!(node.vote(Stage::Ready, slot(NEXT, 0)), Some(None));
}

/// The node has echoed one version, so only its longest timer would make it complain.
#[test]
fn a_second_header_ends_the_term_with_no_wait_and_then_the_slot() {
    let mut node = entered();
    node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &[]));
    let other = node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
    node.hear(node.peers()[0], &Message::Header(version(0, 0).1)).unwrap();
    assert!(node.has_signed(&DISMISSAL) && !told_of_headers(&node).is_empty());
    node.certify_slot(Stage::Echo, slot(NEXT, 1), Some(other));
    node.certify(DISMISSAL);
    node.wait_ms(node.status().patience.together_ms + 1);
    assert_eq!(node.vote(Stage::Ready, slot(NEXT, 0)), Some(None));
}

/// Two liars in a row once had nodes tell each other of their headers in turn, without end.
#[test]
fn each_terms_two_headers_are_passed_on_only_once() {
    let mut node = entered();
    let headers = [(0, 0), (0, 1), (1, 0), (1, 1)].map(|(term, sensor)| version(term, sensor).1);
    for (term, is_news) in [(0, true), (0, false), (1, true), (1, false)] {
        if node.status().terms[0] < term {
            node.dismiss(slot(FAILED, 0));
            node.elect(0);
        }
        node.said.clear();
        for signed in &headers {
            node.hear(node.peers()[0], &Message::Header(signed.clone())).unwrap();
        }
        assert_eq!(told_of_headers(&node).is_empty(), !is_news);
    }
}

/// Liars can hand each node its version directly, so that none ever sees both.
#[test]
fn a_voter_for_another_vertex_is_shown_the_aggregators_header() {
    let mut node = entered();
    let own = node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &[]));
    let peers = node.peers();
    for (peer, choice) in [(peers[0], Some(own)), (peers[1], None), (peers[2], Some(version(0, 0).0))] {
        let statement = Statement::Slots { stage: Stage::Echo, round: NEXT, choices: vec![(0, choice)] };
        node.hear(peer, &Message::Vote(statement, VoteSignature([0; 48]))).unwrap();
    }
    assert_eq!(told_of_headers(&node), [peers[2]]);
}

/// If it held back its next vertex, it would turn one slow round into a timeout certificate.
#[test]
fn an_author_goes_on_writing_after_a_round_that_was_stuck() {
    let mut node = elected();
    node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
    node.wait_ms(4 * node.status().patience.stuck_ms);
    node.seal_round(NEXT, &[], &[]);
    assert!(written(&node, NEXT + OVERLAP).is_some());
}

/// Timeout votes add up only if they name one round. Nodes that missed the lie, or have restarted since, name the open one.
#[test]
fn a_lie_in_a_closed_slot_does_not_keep_a_node_from_complaining_of_an_open_one() {
    let mut node = entered();
    let digest = node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &[]));
    node.hear(node.peers()[0], &Message::Header(version(0, 0).1)).unwrap();
    node.certify_slot(Stage::Echo, slot(NEXT, 0), Some(digest));
    assert!(has_voted_timeout(&node, 0));
    node.wait_ms(node.status().patience.stuck_ms);
    assert!(node.has_signed(&timeout_vote(slot(NEXT + 1, 0), 0)));
}

/// Probes come back quickly from a valley whose slowest third is overworked. One slow seal may be an outage.
#[test]
fn the_waits_grow_while_seals_are_slow_and_only_then() {
    let mut node = Puppet::serving(JOINED);
    let before = node.status().patience.late_ms;
    for (round, (seal_ms, is_longer)) in (NEXT..).zip([(600, false), (600, true), (1, false)]) {
        node.commit_round(round, &[]);
        node.wait_ms(seal_ms);
        node.certify(Statement::Seal(head(round, &[])));
        assert_eq!(node.status().patience.late_ms > before, is_longer, "round {round}");
    }
}

/// Nodes that began the round a moment sooner have given the slot up, and its new author has written nothing.
#[test]
fn a_dismissed_authors_vertex_is_not_echoed_in_a_round_that_began_after_the_dismissal() {
    for versions in [1, 2] {
        let (mut node, round) = (entered(), NEXT + 1);
        for sensor in 0..versions {
            node.propose((slot(round, 0), 0), Puppet::body(NEXT, &[reading(sensor, 1)]));
        }
        assert_eq!(node.status().round, NEXT);
        node.certify(DISMISSAL);
        node.propose((slot(round, 1), 0), Puppet::body(NEXT, &[]));
        node.wait_ms(PARAMS.pace_ms.into());
        assert_eq!(node.vote(Stage::Echo, slot(round, 0)), Some(None));
        assert!(!has_voted_timeout(&node, 0));
    }
}

/// Peers drop headers that are too far ahead. A node that spoke then, and never again, would be alone in its nil.
#[test]
fn two_headers_are_passed_on_only_once_their_round_and_their_term_have_begun() {
    for (round, term) in [(NEXT + 1, 0), (NEXT, 1)] {
        let mut node = entered();
        let show_both = |node: &mut Puppet| {
            for sensor in 0..2 {
                let (_, shards) = shards((slot(round, 0), term), Puppet::body(round, &[reading(sensor, 1)]));
                node.hear(node.peers()[0], &shards[0]).unwrap();
            }
        };
        show_both(&mut node);
        assert_eq!(told_of_headers(&node), [], "round {round}, term {term}");
        // It keeps no header from out of office, so those must come again.
        if term > 0 {
            node.dismiss(slot(FAILED, 0));
            node.elect(0);
            show_both(&mut node);
        }
        while node.status().round < round {
            node.wait_ms(1);
        }
        assert_ne!(told_of_headers(&node), [], "round {round}, term {term}");
    }
}

/// A stall brings no quick seal that would shorten them, and a node that restarts meanwhile has short ones.
#[test]
fn the_waits_shrink_again_when_seals_stop() {
    let mut node = Puppet::serving(JOINED);
    let before = node.status().patience;
    for round in [NEXT, NEXT + 1] {
        node.commit_round(round, &[]);
        node.wait_ms(600);
        node.certify(Statement::Seal(head(round, &[])));
    }
    assert_ne!(node.status().patience, before);
    node.wait_ms(5000);
    assert_eq!(node.status().patience, before);
}

/// Its votes may be merely slow. A node that readied nil there would leave a good slot to an anchor.
#[test]
fn a_slot_before_the_one_that_timed_out_is_still_echoed_and_is_not_given_up() {
    let mut node = entered();
    node.dismiss(slot(NEXT + 1, 0));
    let digests = [0, 1].map(|lane| node.propose((slot(NEXT, lane), 0), Puppet::body(NEXT, &[])));
    node.wait_ms(30_000);
    assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), Some(Some(digests[0])));
    assert_eq!(node.vote(Stage::Ready, slot(NEXT, 0)), None);
}

/// An author could otherwise withhold one vertex, get itself dismissed for the next, and so stop the log for good.
#[test]
fn a_slot_before_the_one_that_timed_out_can_time_out_too() {
    let mut node = entered();
    node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
    node.dismiss(slot(NEXT + 1, 0));
    wait_until(&mut node, |node| node.has_signed(&DISMISSAL));
    assert_eq!(node.vote(Stage::Echo, slot(NEXT, 0)), None);
    node.certify(DISMISSAL);
    assert_eq!((node.vote(Stage::Echo, slot(NEXT, 0)), node.status().terms[0]), (Some(None), 1));

    // This node votes for that timeout no more, so a peer that missed its certificate needs it from here.
    node.wait_ms(1000);
    node.said.clear();
    node.hear(node.peers()[0], &Message::Vote(DISMISSAL, VoteSignature([0; 48]))).unwrap();
    assert!(
        node.said
            .iter()
            .any(|(_, said)| matches!(said, Message::Certificate(it) if it.statement == DISMISSAL))
    );
}

/// The others' echoes have had their time already, and the dismissal changes none of this node's.
#[test]
fn a_split_that_has_lasted_until_a_dismissal_is_not_waited_for_again() {
    let mut node = entered();
    (0..PARAMS.lanes).for_each(|lane| _ = node.propose((slot(NEXT, lane), 0), Puppet::body(NEXT, &[])));
    wait_until(&mut node, |node| node.has_signed(&DISMISSAL));
    node.certify(DISMISSAL);
    assert_eq!(node.vote(Stage::Ready, slot(NEXT, 0)), Some(None));
}

/// Others may hold a timeout certificate for that slot which this node has missed, and have readied nil there. Only an
/// anchor can then decide it, and a bare quorum needs this node's readies for that.
#[test]
fn the_anchor_of_any_slot_of_a_dismissed_author_is_readied() {
    let mut node = entered();
    certify_round(&mut node, NEXT);
    node.dismiss(slot(NEXT + 1, 0));
    (0..PARAMS.lanes).for_each(|lane| node.certify_slot(Stage::Ready, slot(NEXT + 1, lane), None));
    certify_round(&mut node, NEXT + OVERLAP);
    wait_until(&mut node, |node| node.vote(Stage::Ready, slot(NEXT + OVERLAP, 1)).is_some());
}

/// On quick links each round is sealed long before the next begins, and that is when nodes find a censor out.
#[test]
fn votes_against_a_censor_count_while_no_round_is_open() {
    let mut node = Puppet::serving(JOINED);
    let (before, complaint) = (node.status(), timeout_vote(slot(NEXT + OVERLAP, 0), 0));
    assert!(before.round <= JOINED && before.terms[0] == 0);
    for peer in node.peers() {
        node.hear(peer, &Message::Vote(complaint.clone(), VoteSignature([0; 48]))).unwrap();
    }
    wait_until(&mut node, |node| {
        node.said
            .iter()
            .any(|(_, said)| matches!(said, Message::Certificate(it) if it.statement == complaint))
            || node.has_signed(&complaint)
    });
}

//! Waits that cost whole round trips, and nodes that are far from the rest.

use std::collections::BTreeSet;

use tidewatch_proof::{NodeId, Round};
use tidewatch_protocol::message::{Message, Span};
use tidewatch_protocol::order::OVERLAP;
use tidewatch_protocol::vote::{Stage, Statement};
use tidewatch_puppet::{PARAMS, Puppet, author, head, reading, shards, slot, ticket, timeout_vote};

use crate::{JOINED, NEXT, certify_round, entered, has_voted_timeout, wait_until};

const FAR_MS: u64 = 600;
const LATER: Round = NEXT + 8;

/// Answers each probe that the node sends in this time, a far node's round trip later. The peers claim this round trip.
fn answer_from_afar(node: &mut Puppet, ms: u64, round_trip_ms: u16) {
    let mut held = Vec::new();
    node.said.clear();
    for now in (0..ms).step_by(10) {
        node.wait_ms(10);
        for (peer, message) in std::mem::take(&mut node.said) {
            if let Message::Probe(probe) = message {
                held.push((now + FAR_MS, peer, probe.nonce));
            }
        }
        for &(_, peer, nonce) in held.iter().filter(|(due, ..)| *due == now) {
            _ = node.hear(peer, &Message::Probed { nonce, clock_us: now * 1000, round_trip_ms });
        }
    }
}

/// A node on such a path, just before it enters round `LATER`.
fn afar(mut node: Puppet, ms: u64, peers_trip_ms: u16) -> Puppet {
    answer_from_afar(&mut node, ms, peers_trip_ms);
    (NEXT..LATER).for_each(|round| node.seal_round(round, &[], &[]));
    node.said.clear();
    node
}

fn offered_to(node: &Puppet) -> Vec<NodeId> {
    node.said.iter().filter(|(_, said)| matches!(said, Message::Offer(_))).map(|&(to, _)| to).collect()
}

/// Each of several authors that failed in turn cost it a timeout.
#[test]
fn a_reading_that_has_outwaited_a_timeout_is_offered_to_every_author() {
    let mut node = entered();
    for lane in 0..PARAMS.lanes {
        let Message::Shard(_, signed, _) = shards((slot(NEXT, lane), 0), Puppet::body(NEXT, &[])).1.remove(0)
        else {
            unreachable!()
        };
        node.hear(signed.header.author, &Message::Header(signed)).unwrap();
    }
    node.submit(reading(0, 1)).unwrap();
    let authors = |node: &Puppet| BTreeSet::from_iter(offered_to(node)).len();
    node.wait_ms(node.status().patience.silent_ms);
    assert_eq!(authors(&node), 1);
    node.wait_ms(node.status().patience.late_ms);
    assert_eq!(authors(&node), 2);
}

/// For its first 4 s it kept a bare quorum waiting for so long that the near nodes dismissed the other authors too.
#[test]
fn a_node_that_has_just_turned_far_sets_orphans_apart_as_soon_as_its_peers_do() {
    let together_ms =
        |peers_trip_ms| afar(Puppet::serving(JOINED), 2500, peers_trip_ms).status().patience.together_ms;
    assert!(together_ms(20) < 100 && together_ms(FAR_MS as u16) > 2 * FAR_MS);
}

/// Its peers had given up on that round, so it alone echoed the dismissed authors in the next ones, and split a bare quorum.
#[test]
fn a_far_node_that_was_late_echoes_no_new_round_until_it_could_have_heard_of_a_dismissal() {
    let waited = |late_ms| {
        let (mut node, next) = (afar(Puppet::serving(JOINED), 3000, 10), LATER + OVERLAP);
        wait_until(&mut node, |node| node.status().round >= LATER);
        node.wait_ms(late_ms);
        certify_round(&mut node, LATER);
        wait_until(&mut node, |node| node.status().round >= next);
        node.certify(Statement::Seal(head(next - 1, &[])));
        (0..PARAMS.lanes).for_each(|lane| _ = node.propose((slot(next, lane), 0), Puppet::body(next, &[])));
        wait_until(&mut node, |node| node.vote(Stage::Echo, slot(next, 0)).is_some())
    };
    let [in_time, late] = [FAR_MS, 2 * FAR_MS].map(waited);
    assert!(in_time < FAR_MS / 10 && (FAR_MS / 2..FAR_MS * 3 / 2).contains(&late), "{in_time} and {late} ms");
}

/// It stayed with a dead author until the dismissal, by when the other lanes had written their last vertices.
#[test]
fn a_reading_leaves_an_author_that_has_timed_out_unseen() {
    let mut node = Puppet::serving(JOINED);
    node.submit(reading(0, 1)).unwrap();
    wait_until(&mut node, |node| !offered_to(node).is_empty());
    let dead = offered_to(&node)[0];
    let lane = (0..PARAMS.lanes).find(|&lane| author(slot(NEXT, lane), 0) == dead).unwrap();
    for round in NEXT..NEXT + OVERLAP {
        wait_until(&mut node, |node| node.status().round >= round);
        let digest = node.propose((slot(round, 1 - lane), 0), Puppet::body(NEXT, &[]));
        node.certify_slot(Stage::Echo, slot(round, 1 - lane), Some(digest));
    }
    wait_until(&mut node, |node| has_voted_timeout(node, lane));
    assert!(offered_to(&node).iter().all(|&to| to == dead));
    let waited = wait_until(&mut node, |node| offered_to(node).iter().any(|&to| to != dead));
    assert!(waited < 2 * node.status().round_trip_ms as u64, "{waited} ms");
}

/// A lost vote was repeated only after two and a half round trips.
#[test]
fn a_vote_is_repeated_before_its_certificate_could_come() {
    let mut node = afar(Puppet::serving(JOINED), 3000, FAR_MS as u16);
    let seal = Statement::Seal(head(LATER, &[]));
    let has_voted =
        |node: &Puppet| node.said.iter().any(|(_, said)| matches!(said, Message::Vote(it, _) if *it == seal));
    node.commit_round(LATER, &[]);
    wait_until(&mut node, has_voted);
    node.wait_ms(FAR_MS / 6);
    node.said.clear();
    let waited = wait_until(&mut node, has_voted);
    assert!(waited < FAR_MS / 2, "{waited} ms");
}

/// A distant peer that holds the votes makes the certificate a hop before an aggregator's could reach it.
#[test]
fn a_vote_goes_straight_to_a_quorum_only_on_a_long_path() {
    let told = |mut node: Puppet, round| {
        let seal = Statement::Seal(head(round, &[]));
        node.commit_round(round, &[]);
        wait_until(&mut node, |node| node.has_signed(&seal));
        let votes = node.said.iter().filter(|(_, said)| matches!(said, Message::Vote(it, _) if *it == seal));
        BTreeSet::from_iter(votes.map(|&(to, _)| to)).len()
    };
    assert!(told(Puppet::serving(JOINED), NEXT) < PARAMS.quorum());
    assert!(told(afar(Puppet::serving(JOINED), 3000, FAR_MS as u16), LATER) >= PARAMS.quorum());
}

/// The ways of a vertex's shards differ by less than a hop, but the rest were awaited for over a round trip.
#[test]
fn the_rest_of_a_vertex_is_asked_for_within_a_round_trip() {
    let (mut node, slot) = (afar(Puppet::serving(JOINED), 3000, FAR_MS as u16), slot(LATER, 0));
    wait_until(&mut node, |node| node.status().round >= LATER);
    let entries = Vec::from_iter((1..=40).map(|number| reading(0, number)));
    let (_, shards) = shards((slot, 0), Puppet::body(LATER, &entries));
    node.hear(author(slot, 0), &shards[0]).unwrap();
    let is_request = |said: &_| matches!(said, Message::Want(want) if want.slot == slot);
    let waited = wait_until(&mut node, |node| node.said.iter().any(|(_, said)| is_request(said)));
    assert!(waited < FAR_MS, "{waited} ms");
}

/// It takes seconds to be sure. Meanwhile its better ticket came too late for the others, and split their echoes.
#[test]
fn a_node_that_has_just_turned_far_leaves_a_lane_to_any_rival() {
    let unseats = |peers_trip_ms| {
        let mut node = afar(Puppet::serving(JOINED), 3000, peers_trip_ms);
        node.dismiss(slot(LATER - OVERLAP, 0));
        let rival = ticket(0, 1, node.peers()[0], 6.9..7.0);
        node.hear(rival.holder, &Message::Ticket(rival)).unwrap();
        node.wait_ms(3 * FAR_MS);
        node.status().authors[0] == Some(node.me)
    };
    assert_eq!([FAR_MS as u16, 10].map(unseats), [true, false]);
}

/// It had made the certificate, so it began the term half a round trip before any candidate.
#[test]
fn a_far_node_that_the_quorum_needs_waits_a_round_trip_for_a_ticket() {
    let mut node = entered();
    let digests = (0..PARAMS.lanes).map(|lane| node.propose((slot(NEXT, lane), 0), Puppet::body(NEXT, &[])));
    let choices = (0..).zip(digests.map(Some)).collect();
    node.wait_ms(FAR_MS);
    node.certify(Statement::Slots { stage: Stage::Echo, round: NEXT, choices });
    let mut node = afar(node, 10_000, 10);
    node.dismiss(slot(LATER - OVERLAP, 0));
    node.wait_ms(FAR_MS);
    let is_against_the_term = |said: &_| matches!(said, Message::Vote(Statement::Timeout { term: 1, .. }, _));
    assert!(!node.said.iter().any(|(_, said)| is_against_the_term(said)));
}

/// It showed its better ticket once it had caught up, when it and others had echoed the rival's vertex.
#[test]
fn a_node_that_ran_late_at_its_turn_shows_no_ticket_afterwards() {
    let mut node = Puppet::serving(JOINED);
    node.dismiss(slot(NEXT - OVERLAP, 0));
    let rival = ticket(0, 1, node.peers()[0], 6.9..7.0);
    node.hear(rival.holder, &Message::Ticket(rival)).unwrap();
    node.pause_ms(1000);
    node.wait_ms(10_000);
    assert_ne!(node.status().authors[0], Some(node.me));
}

/// No message asks for that, so no replay can keep a node out of the rounds.
#[test]
fn a_peer_that_only_fetches_is_passed_over_unless_it_signs() {
    let mut node = Puppet::serving(JOINED);
    let (signer, laggard) = (node.peers()[3], node.peers()[PARAMS.quorum()]);
    let mut served = Vec::new();
    for round in NEXT..NEXT + 20 {
        for peer in [signer, laggard] {
            _ = node.hear(peer, &tidewatch_puppet::probe(round, round - 1, 0..0));
            _ = node.hear(peer, &Message::Fetch(Span { start: 0, end: 1, size: 1 }, 1));
        }
        node.said.clear();
        node.seal_round(round, &[], &[]);
        node.wait_ms(100);
        let is_served =
            |peer| node.said.iter().any(|(to, said)| *to == peer && matches!(said, Message::Certificate(_)));
        served.push([signer, laggard].map(is_served));
    }
    assert!(served[10..].iter().any(|&[signer, _]| signer), "{served:?}");
    assert!(served[10..].iter().all(|&[_, laggard]| !laggard), "{served:?}");
}

/// Its votes come too late for every certificate, and someone replays all that it sent while it only fetched.
#[test]
fn replays_keep_no_node_out_of_the_rounds() {
    let mut node = Puppet::serving(JOINED);
    let peer = node.peers()[PARAMS.quorum()];
    let is_served = |&round: &Round| {
        _ = node.hear(peer, &tidewatch_puppet::probe(round, round - 1, round..round + 1));
        _ = node.hear(peer, &tidewatch_puppet::probe(1, 1, 0..0));
        _ = node.hear(peer, &Message::Fetch(Span { start: 0, end: 1, size: 1 }, 1));
        node.said.clear();
        node.seal_round(round, &[], &[]);
        node.said.iter().any(|(to, said)| *to == peer && matches!(said, Message::Certificate(_)))
    };
    let served = Vec::from_iter((NEXT..NEXT + 40).filter(is_served));
    assert!(served.iter().filter(|&&round| round >= NEXT + 20).count() >= 10, "{served:?}");
}

/// It gave the certificate the time of its peers' round trip, and helped to dismiss the authors that had not failed.
#[test]
fn a_far_node_waits_its_own_round_trip_for_a_certificate() {
    let mut node = afar(Puppet::serving(JOINED), 10_000, 2);
    wait_until(&mut node, |node| node.status().round >= LATER);
    (0..PARAMS.lanes).for_each(|lane| _ = node.propose((slot(LATER, lane), 0), Puppet::body(LATER, &[])));
    node.wait_ms(FAR_MS * 3 / 2);
    assert!(!node.has_signed(&timeout_vote(slot(LATER, 0), 0)));
}

/// It kept a period of its own, and a quorum that needed it waited for that.
#[test]
fn a_far_node_enters_a_round_once_its_authors_have_written() {
    let mut node = afar(Puppet::serving(JOINED), 10_000, 2);
    wait_until(&mut node, |node| node.status().round >= LATER);
    let next = node.status().round + 1;
    node.propose((slot(next, 0), 0), Puppet::body(LATER, &[]));
    assert!(node.status().round < next, "one author sets the pace");
    node.propose((slot(next, 1), 0), Puppet::body(LATER, &[]));
    assert_eq!(node.status().round, next);
}

/// It was asked for two round trips after its round began, though the author's next vertex had long since come.
#[test]
fn a_vertex_that_its_successor_has_overtaken_is_asked_for() {
    let (mut node, lost) = (afar(Puppet::serving(JOINED), 3000, FAR_MS as u16), slot(LATER, 0));
    wait_until(&mut node, |node| node.status().round >= LATER);
    node.propose((slot(LATER + 1, 0), 0), Puppet::body(LATER, &[]));
    let is_request = |said: &_| matches!(said, Message::Want(want) if want.slot == lost);
    let waited = wait_until(&mut node, |node| node.said.iter().any(|(_, said)| is_request(said)));
    assert!(waited < FAR_MS, "{waited} ms");
}

/// On cellular links rounds take 300 ms, and censors kept their lanes for over 3 s.
#[test]
fn censors_get_three_rounds_on_a_long_path() {
    let mut node = afar(Puppet::serving(JOINED), 2500, FAR_MS as u16);
    node.submit(reading(0, 1)).unwrap();
    let is_blamed = |round| {
        node.seal_round(round, &[], &[]);
        let is_blamed = crate::is_blamed_after(&node, round);
        node.pause_ms(600);
        is_blamed
    };
    assert_eq!((LATER..LATER + 10).position(is_blamed), Some(3));
}

/// Beside crowded vertices there is no room for copies, so the reading must move.
#[test]
fn a_reading_leaves_an_unseen_author_though_the_other_lane_is_crowded() {
    let mut node = Puppet::serving(JOINED);
    node.submit(reading(0, 1)).unwrap();
    wait_until(&mut node, |node| !offered_to(node).is_empty());
    let (dead, crowd) = (offered_to(&node)[0], Vec::from_iter((1..250).map(|number| reading(1, number))));
    let lane = (0..PARAMS.lanes).find(|&lane| author(slot(NEXT, lane), 0) == dead).unwrap();
    for round in NEXT..NEXT + OVERLAP {
        wait_until(&mut node, |node| node.status().round >= round);
        let digest = node.propose((slot(round, 1 - lane), 0), Puppet::body(NEXT, &crowd));
        node.certify_slot(Stage::Echo, slot(round, 1 - lane), Some(digest));
    }
    wait_until(&mut node, |node| has_voted_timeout(node, lane));
    let waited = wait_until(&mut node, |node| offered_to(node).iter().any(|&to| to != dead));
    assert!(waited < 2 * node.status().round_trip_ms as u64, "{waited} ms");
}

/// A better ticket shortens the wait to two of the peers' round trips.
#[test]
fn a_far_node_waits_as_long_for_the_certificate_of_a_contested_slot() {
    let mut node = afar(Puppet::serving(JOINED), 10_000, 2);
    node.certify(timeout_vote(slot(LATER - OVERLAP, 0), 0));
    let show = |node: &mut Puppet, term, ranks| {
        let holder = author(slot(LATER, 0), term);
        node.hear(holder, &Message::Ticket(ticket(0, 1, holder, ranks))).unwrap();
    };
    show(&mut node, 1, 0.1..0.2);
    wait_until(&mut node, |node| node.status().round >= LATER);
    node.propose((slot(LATER, 0), 1), Puppet::body(LATER, &[]));
    node.propose((slot(LATER, 1), 0), Puppet::body(LATER, &[]));
    wait_until(&mut node, |node| node.vote(Stage::Echo, slot(LATER, 0)).is_some());
    show(&mut node, 2, 0.0..0.1);
    let waited = wait_until(&mut node, |node| node.has_signed(&timeout_vote(slot(LATER, 0), 1)));
    assert!((2 * FAR_MS..4 * FAR_MS).contains(&waited), "{waited} ms");
}

/// Until a reply shows that the links are as quick as they were, a late vertex may be no fault of its author's.
#[test]
fn a_node_whose_quick_peers_all_fall_silent_is_slower_to_blame_an_author() {
    let answer = |node: &mut Puppet| {
        for (peer, message) in std::mem::take(&mut node.said) {
            if let Message::Probe(probe) = message {
                _ = node.hear(peer, &Message::Probed { nonce: probe.nonce, clock_us: 0, round_trip_ms: 2 });
            }
        }
    };
    let [answered, unanswered] = [true, false].map(|is_answered| {
        let mut node = Puppet::serving(JOINED);
        for round in NEXT..NEXT + 30 {
            for _ in 0..PARAMS.pace_ms {
                node.wait_ms(1);
                answer(&mut node);
            }
            for slot in (0..PARAMS.lanes).map(|lane| slot(round, lane)) {
                let digest = node.propose((slot, 0), Puppet::body(round, &[]));
                node.certify_slot(Stage::Ready, slot, Some(digest));
            }
            node.certify(Statement::Seal(head(round, &[])));
        }
        let has_blamed = |_| {
            if is_answered {
                answer(&mut node);
            }
            node.wait_ms(1);
            has_voted_timeout(&node, 0)
        };
        (0..5_000).position(has_blamed).unwrap()
    });
    assert!(answered + 500 < unanswered, "{answered} ms with replies, and {unanswered} ms without");
}

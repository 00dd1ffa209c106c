//! Keeping a reading out of the log, and making correct authors seem to do so.

use tidewatch_proof::{Entry, Gap, Payload, SensorId};
use tidewatch_protocol::Refusal;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::order::OVERLAP;
use tidewatch_protocol::vote::{Stage, Statement};
use tidewatch_puppet::{CHARTER, Puppet, author, head, reading, shards, slot};

use crate::{JOINED, NEXT};

/// An author can show a few nodes a vertex with the reading, and the rest one without. Too few see
/// the lie to dismiss it, and it can tell it again every round.
#[test]
fn a_reading_is_offered_though_a_two_faced_author_keeps_seeming_to_carry_it() {
    let (mut node, entry) = (Puppet::serving(JOINED), [reading(0, 1)]);
    node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &entry));
    node.submit(entry[0].clone()).unwrap();
    for round in NEXT..NEXT + OVERLAP {
        node.propose((slot(round + 1, 0), 0), Puppet::body(round + 1, &entry));
        let (digest, _) = shards((slot(round, 0), 0), Puppet::body(round, &[]));
        node.certify_slot(Stage::Ready, slot(round, 0), Some(digest));
        node.commit_round(round, &[]);
        node.certify(Statement::Seal(head(round, &[])));
    }
    assert!(node.said.iter().any(|(_, message)| *message == Message::Offer(entry.to_vec())));
}

/// With one sensor's key, a liar could plant the first gap at each author and plead the second to
/// everyone. No author would ever carry it, and all would be dismissed.
#[test]
fn a_gap_that_must_wait_does_not_keep_out_one_that_need_not() {
    let mut node = Puppet::serving(JOINED);
    node.submit(gap(10, 20)).unwrap();
    node.submit(gap(1, 20)).unwrap();
    node.wait_ms(CHARTER.pace_ms.into());
    assert!(node.said.iter().any(|(_, message)| *message == Message::Offer(vec![gap(1, 20)])));
}

/// A sensor can plead a long gap, and fill its share of every vertex with the readings before its end.
#[test]
fn no_author_is_blamed_over_a_sensor_whose_entries_are_being_logged() {
    let dismisses = |logged_a_round: usize| {
        let mut node = Puppet::serving(JOINED);
        node.hear(node.peers()[0], &Message::Plea(gap(1, 1000))).unwrap();
        let log = Vec::from_iter((1..=40).map(|number| reading(0, number)));
        for (round, at) in (NEXT..).zip(0..log.len()) {
            let (logged, rest) = log.split_at(at * logged_a_round);
            node.seal_round(round, logged, &rest[..logged_a_round]);
        }
        node.has_signed(&Statement::Dismiss { lane: 0, term: 0 })
    };
    assert!(dismisses(0));
    assert!(!dismisses(1));
}

/// Each decoy is logged at once, so the node never sees a wrong, and has no turn left for the victim's plea.
#[test]
fn pleas_that_keep_coming_cost_an_author_its_lane() {
    let dismisses = |pleas: usize| {
        let mut node = Puppet::serving(JOINED);
        let log = Vec::from_iter((1..=80).map(|number| reading(0, number)));
        for (round, at) in (NEXT..).zip(0..log.len()) {
            if at < pleas {
                node.hear(node.peers()[0], &Message::Plea(log[at].clone())).unwrap();
            }
            node.seal_round(round, &log[..at], &log[at..=at]);
        }
        node.has_signed(&Statement::Dismiss { lane: 0, term: 0 })
    };
    assert_eq!((dismisses(20), dismisses(80)), (false, true));
}

#[test]
fn a_trickle_of_a_sensors_backlog_does_not_keep_it_from_being_pleaded() {
    let mut node = Puppet::serving(JOINED);
    let log = Vec::from_iter((1..=60).map(|number| reading(0, number)));
    log.iter().for_each(|entry| node.submit(entry.clone()).unwrap());
    for (round, at) in (NEXT..).zip(0..40) {
        node.seal_round(round, &log[..at / 4], &log[at / 4..(at + 1) / 4]);
    }
    assert!(node.said.iter().any(|(_, message)| matches!(message, Message::Plea(_))));
}

/// Entries that are in the log already cost an author nothing to carry again, and serve nobody.
#[test]
fn an_author_that_carries_only_a_sensors_old_readings_is_passed_over() {
    let mut node = Puppet::serving(JOINED);
    let (log, next) = (Vec::from_iter((1..=32).map(|number| reading(0, number))), reading(0, 33));
    node.seal_round(NEXT, &[], &log);
    node.submit(next.clone()).unwrap();
    node.hear(author(slot(NEXT + 1, 0), 0), &Message::Taken(NEXT + 1, vec![(SensorId(0), 33)])).unwrap();
    for round in NEXT + 1..NEXT + 4 {
        node.commit_round(round, &log);
        node.certify(Statement::Seal(head(round, &log)));
    }
    assert!(node.said.contains(&(author(slot(NEXT + 1, 1), 0), Message::Offer(vec![next]))));
}

/// Once the slot is given up, three more rounds have begun, and the reading would wait for a fourth.
#[test]
fn a_reading_leaves_a_lane_that_lags_behind_the_other() {
    for other_has_shown in [false, true] {
        let (mut node, entry) = (crate::entered(), reading(0, 1));
        node.submit(entry.clone()).unwrap();
        node.hear(author(slot(NEXT, 0), 0), &Message::Taken(NEXT, vec![(SensorId(0), 1)])).unwrap();
        if other_has_shown {
            node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
        }
        while node.status().round <= NEXT + 1 {
            node.wait_ms(1);
            if node.said.contains(&(author(slot(NEXT, 1), 0), Message::Offer(vec![entry.clone()]))) {
                break;
            }
        }
        assert_eq!(node.status().round == NEXT + 1, other_has_shown);
    }
}

/// A node with no room refuses an entry before it checks it. Its peers do check, and would ban it.
#[test]
fn a_forged_plea_is_not_passed_on_by_a_node_that_has_no_room_for_it() {
    let mut node = Puppet::serving(JOINED);
    let refusal = (1..).find_map(|number| node.submit(reading(0, number)).err());
    assert_eq!(refusal, Some(Refusal::Overloaded));
    let forged = Entry::new(&Payload::Gap(Gap { sensor: SensorId(0), from: 1, to: 1 }), [1; 64]).unwrap();
    _ = node.hear(node.peers()[0], &Message::Plea(forged));
    assert!(!node.said.iter().any(|(_, message)| matches!(message, Message::Plea(_))));
}

fn gap(from: u64, to: u64) -> Entry {
    Entry::new(&Payload::Gap(Gap { sensor: SensorId(0), from, to }), [0; 64]).expect("numbers start at 1")
}

//! A valley with nothing to order rests. Whatever wakes it must be worth a round, and nothing may keep it asleep.

use tidewatch_proof::{Entry, NodeId, Round};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::order::OVERLAP;
use tidewatch_protocol::vote::{Stage, Statement, Tick};
use tidewatch_protocol::{Input, Phase, Rejected, Time, TimeOfDay};
use tidewatch_puppet::{Disk, PARAMS, Puppet, certificate, head, reading, slot};

use crate::{JOINED, NEXT, has_voted_timeout, wait_until};

/// A node whose newest seal has just come. It holds the first reading of sensor 0.
fn resting() -> Puppet {
    let mut node = Puppet::start_busy_until(JOINED, Disk::default());
    node.welcome(0);
    (1..JOINED).for_each(|round| node.seal_round(round, &[], &[]));
    node.seal_round(JOINED, &[], &[reading(0, 1)]);
    node.said.clear();
    node
}

/// Gives the node a time server, and returns the tick that it then votes for.
fn set_clock(node: &mut Puppet) -> Statement {
    let since_1970 = Time::from_secs(1_800_000_000);
    node.handle(Input::Clock(TimeOfDay { since_1970, is_synchronised: true }));
    Statement::Tick(Tick::at(JOINED, since_1970.as_secs()))
}

fn call(node: &mut Puppet, round: Round, entry: Option<Entry>) -> Result<(), Rejected> {
    node.hear(node.peers()[0], &Message::Call(round, entry))
}

/// The peers to which the node has sent this call.
fn told(node: &Puppet, round: Round, entry: Option<Entry>) -> Vec<NodeId> {
    let call = Message::Call(round, entry);
    node.said.iter().filter(|(_, said)| *said == call).map(|&(to, _)| to).collect()
}

fn ms_until_round(node: &mut Puppet, round: Round) -> u64 {
    wait_until(node, |node| node.status().round >= round)
}

#[test]
fn a_resting_node_only_probes_until_the_heartbeat_and_is_not_stalled() {
    let mut node = resting();
    let tick = set_clock(&mut node);
    node.certify(tick);
    node.said.clear();
    node.wait_ms(19_000);
    assert!(node.said.len() <= 20 && node.said.iter().all(|(_, said)| matches!(said, Message::Probe(_))));
    assert_eq!((node.status().round, node.status().stall_ms), (JOINED, 0));
    node.wait_ms(6_000);
    assert!(!told(&node, NEXT, None).is_empty());
    assert_eq!((node.status().round, node.status().stall_ms), (NEXT, 5_000));
}

#[test]
fn a_tick_that_finds_no_majority_is_soon_given_up() {
    let mut node = resting();
    let tick = set_clock(&mut node);
    node.wait_ms(3_000);
    assert!(node.has_signed(&tick));
    node.said.clear();
    node.wait_ms(16_000);
    assert!(node.said.iter().all(|(_, said)| matches!(said, Message::Probe(_))));
}

#[test]
fn a_reading_calls_one_round_at_once() {
    let mut node = resting();
    node.wait_ms(10_000);
    node.submit(reading(1, 1)).unwrap();
    assert_eq!(node.status().round, NEXT);
    assert!(told(&node, NEXT, Some(reading(1, 1))).len() >= 4);
    node.seal_round(NEXT, &[reading(0, 1)], &[reading(1, 1)]);
    node.wait_ms(10_000);
    assert_eq!(node.status().round, NEXT);
}

/// Too few would vote against a dead author if only the reading's own node ran its timers.
#[test]
fn a_call_is_passed_on_and_starts_the_timers() {
    let mut node = resting();
    call(&mut node, NEXT, Some(reading(1, 1))).unwrap();
    assert!(told(&node, NEXT, Some(reading(1, 1))).len() >= 3);
    node.wait_ms(u64::from(PARAMS.pace_ms) + node.status().patience.late_ms);
    assert!(has_voted_timeout(&node, 0));
}

/// A liar called three rounds ahead with an entry that was then logged. The next reading could call no round, so only its
/// own node ran its timers.
#[test]
fn a_reading_starts_the_timers_everywhere_though_its_round_has_been_called() {
    for is_home in [true, false] {
        let mut node = resting();
        call(&mut node, NEXT + OVERLAP, Some(reading(1, 1))).unwrap();
        node.seal_round(NEXT, &[reading(0, 1)], &[reading(1, 1)]);
        node.said.clear();
        let next = node.status().round + 1;
        match is_home {
            true => node.submit(reading(2, 1)).unwrap(),
            false => (0..2).for_each(|_| call(&mut node, next, Some(reading(2, 1))).unwrap()),
        }
        let told = told(&node, next, Some(reading(2, 1)));
        assert!((3..PARAMS.nodes).contains(&told.len()), "{told:?}");
        node.wait_ms(u64::from(PARAMS.pace_ms) + node.status().patience.late_ms);
        assert!(has_voted_timeout(&node, 0));
    }
}

#[test]
fn a_vertex_with_a_new_entry_stands_in_for_a_lost_call() {
    let mut node = resting();
    node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &[reading(1, 1)]));
    assert!(ms_until_round(&mut node, NEXT) <= PARAMS.pace_ms.into());
}

#[test]
fn a_vertex_with_several_new_entries_calls_the_next_round_too() {
    let mut node = resting();
    node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &[reading(1, 1), reading(2, 1)]));
    assert!(ms_until_round(&mut node, NEXT + 1) <= 2 * u64::from(PARAMS.pace_ms));
}

/// A lying author can write three rounds ahead, and lead with an entry that the log cannot take, so that its vertex is
/// no call. A reading that it had got hold of would seem to be on its way, and wait for three heartbeats.
#[test]
fn a_reading_in_a_vertex_of_a_round_that_has_not_begun_still_calls() {
    let (mut node, round) = (resting(), JOINED + OVERLAP);
    node.propose((slot(round, 0), 0), Puppet::body(round, &[reading(0, 3), reading(1, 1)]));
    node.submit(reading(1, 1)).unwrap();
    assert!(!told(&node, NEXT, Some(reading(1, 1))).is_empty());
    assert!(ms_until_round(&mut node, round) < 1_000);
}

/// Where every correct node is needed, one that was cut off during the call would hold up the round until its heartbeat.
#[test]
fn the_call_for_a_slow_round_is_repeated() {
    let mut node = resting();
    call(&mut node, NEXT, Some(reading(1, 1))).unwrap();
    node.said.clear();
    node.wait_ms(1_000);
    assert!(told(&node, NEXT, Some(reading(1, 1))).len() >= 2);
}

#[test]
fn an_entry_that_the_log_cannot_take_calls_no_round() {
    let mut node = resting();
    for entry in [reading(0, 1), reading(0, 3)] {
        call(&mut node, NEXT, Some(entry)).unwrap();
    }
    let forged = Entry::new(&reading(1, 1).payloads().next().unwrap(), [1; 64]).unwrap();
    assert_eq!(call(&mut node, NEXT, Some(forged)), Err(Rejected::Forged));
    node.wait_ms(10_000);
    assert_eq!(node.status().round, JOINED);
}

#[test]
fn calls_with_no_entry_and_empty_vertices_get_a_round_only_after_a_rest() {
    let mut node = resting();
    for round in NEXT..NEXT + 3 {
        call(&mut node, round + OVERLAP, None).unwrap();
        node.propose((slot(round, 0), 0), Puppet::body(round, &[]));
        assert_eq!(ms_until_round(&mut node, round), 1_500);
        node.seal_round(round, &[reading(0, 1)], &[]);
    }
}

#[test]
fn a_follower_gets_a_new_seal_after_a_rest() {
    let mut node = resting();
    node.want_seal();
    assert!(!told(&node, NEXT, None).is_empty());
    assert_eq!(ms_until_round(&mut node, NEXT), 1_500);
}

#[test]
fn a_seal_asks_for_a_round_for_each_of_its_entries_but_the_first() {
    let (mut node, log) = (resting(), Vec::from_iter((1..=3).map(|number| reading(0, number))));
    node.seal_round(NEXT, &log[..1], &log[1..]);
    node.wait_ms(1_000);
    assert_eq!(node.status().round, NEXT + 1);
}

/// Liars in every lane could otherwise leave one entry out, and call round after round with it for ever.
#[test]
fn authors_that_leave_out_the_entry_of_repeated_calls_are_dismissed() {
    let mut node = resting();
    for round in NEXT..NEXT + 40 {
        call(&mut node, round, Some(reading(1, 1))).unwrap();
        node.seal_round(round, &[reading(0, 1)], &[]);
    }
    assert!(has_voted_timeout(&node, 0));
}

/// The call leaves the entry at every node. That must not make them deaf to the plea of its own node.
#[test]
fn an_entry_that_has_called_a_round_can_still_be_pleaded() {
    let mut node = resting();
    call(&mut node, NEXT, Some(reading(1, 1))).unwrap();
    node.hear(node.peers()[0], &Message::Plea(reading(1, 1))).unwrap();
    assert!(node.said.iter().any(|(_, said)| matches!(said, Message::Plea(_))));
}

/// A liar can call with an entry just as it is sealed. The nodes that have the seal ignore that, and may be the authors.
#[test]
fn authors_are_not_blamed_for_resting_through_a_call_whose_entry_has_been_logged() {
    let (mut node, entry) = (resting(), [reading(1, 1)]);
    node.commit_round(NEXT, &entry);
    call(&mut node, NEXT + 1, Some(entry[0].clone())).unwrap();
    node.certify(Statement::Seal(head(NEXT, &[reading(0, 1), reading(1, 1)])));
    node.wait_ms(1_000);
    node.submit(reading(2, 1)).unwrap();
    node.wait_ms(node.status().patience.silent_ms - 1);
    assert!(node.status().round > NEXT && !has_voted_timeout(&node, 0));
    assert!(!told(&node, NEXT + 1, None).is_empty(), "the authors must come to hear of the round");
    node.wait_ms(node.status().patience.late_ms);
    assert!(has_voted_timeout(&node, 0));
}

/// It counts as a faulty node until a seal reaches its fence, and the valley would take a minute to get there.
#[test]
fn a_node_with_a_lost_journal_calls_the_rounds_up_to_its_fence() {
    let mut node = Puppet::start_busy_until(0, Disk::lost());
    node.certify(Statement::Seal(head(1, &[])));
    node.welcome(1);
    wait_until(&mut node, |node| node.status().phase == Phase::Serving);
    for round in 2..=1 + OVERLAP {
        assert!(ms_until_round(&mut node, round) <= 1_500 && !told(&node, round, None).is_empty());
        node.seal_round(round, &[], &[]);
    }
    node.wait_ms(10_000);
    assert_eq!((node.status().journal_lost, node.status().round), (false, 1 + OVERLAP));
}

/// Its disk may be old. A rest and a slow round together are as long as the stall that lifts a fence.
#[test]
fn a_rest_does_not_lift_the_fence_of_a_node_that_trusts_its_journal() {
    let mut node = Puppet::start_busy_until(0, Disk::default());
    node.welcome(0);
    node.seal_round(1, &[], &[]);
    ms_until_round(&mut node, 2);
    node.wait_ms(1_900);
    assert_eq!(node.status().fence, Some(OVERLAP));
    node.wait_ms(200);
    assert_eq!(node.status().fence, None);
}

#[test]
fn voters_count_through_a_rest_but_not_through_a_stall() {
    let mut node = resting();
    let peers = node.peers();
    let echo = Statement::Slots { stage: Stage::Echo, round: NEXT, choices: vec![(0, Some([1; 32]))] };
    for statement in [echo, Statement::Seal(head(NEXT, &[reading(0, 1)]))] {
        node.hear(peers[0], &certificate(statement, &peers[..5])).unwrap();
    }
    node.wait_ms(15_000);
    assert_eq!(node.status().voters, peers[..5]);
    node.want_seal();
    node.wait_ms(3_000);
    assert_eq!((node.status().voters, node.status().live), (vec![], vec![node.me]));
}

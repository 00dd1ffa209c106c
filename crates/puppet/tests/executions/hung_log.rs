//! Reads and writes of the log that take their time, while the node goes on.

use tidewatch_proof::{Entry, NodeId};
use tidewatch_protocol::Rejected;
use tidewatch_protocol::message::{Message, Span};
use tidewatch_protocol::vote::Statement;
use tidewatch_puppet::{PARAMS, Puppet, certificate, head, reading};

use crate::fetches::serve_piece;
use crate::{JOINED, NEXT, wait_until};

const SIZE: u64 = 20;

fn readings(sensor: u32, count: u64) -> Vec<Entry> {
    (1..=count).map(|number| reading(sensor, number)).collect()
}

/// A node whose log is on its disk alone, where reads hang.
fn cold() -> Puppet {
    let mut node = Puppet::serving(JOINED);
    node.seal_round(NEXT, &[], &[]);
    node.seal_round(NEXT + 1, &[], &readings(0, SIZE));
    node.disk().reads_left = Some(0);
    node
}

fn fetch(start: u64) -> Message {
    Message::Fetch(Span { start, end: start + 1, size: SIZE }, u128::MAX)
}

/// The starts of the spans that a peer has been sent, or else declined.
fn answers(node: &Puppet, peer: NodeId, is_declined: bool) -> Vec<u64> {
    let start = |(to, said): &(NodeId, Message)| match said {
        Message::Fragment(it) if *to == peer && (it.count == 0) == is_declined => Some(it.span.start),
        _ => None,
    };
    node.said.iter().filter_map(start).collect()
}

#[test]
fn a_node_goes_on_behind_a_hung_read_and_no_peer_fills_the_queue_for_it() {
    let mut node = cold();
    let [greedy, modest] = [0, 1].map(|at| node.peers()[at]);
    for start in (0..10).chain(0..3) {
        let expected = if start < 8 { Ok(()) } else { Err(Rejected::OverBudget) };
        assert_eq!(node.hear(greedy, &fetch(start)), expected);
    }
    assert_eq!(node.hear(modest, &fetch(0)), Ok(()));
    node.seal_round(NEXT + 2, &readings(0, SIZE), &[reading(1, 1)]);
    assert_eq!(node.status().log_size, SIZE + 1);
    assert_eq!([true, false].map(|is_declined| answers(&node, greedy, is_declined)), [vec![8, 9], vec![]]);

    node.disk().reads_left = Some(9);
    node.wait_ms(1000);
    assert_eq!([greedy, modest].map(|peer| answers(&node, peer, false).len()), [8, 1]);
}

/// A peer waits less than a second for a piece, so behind all that liars can ask of a slow disk it would get none.
#[test]
fn a_peer_that_has_had_no_read_lately_goes_ahead_of_those_that_fill_the_queue() {
    let mut node = cold();
    let [greedy, modest] = [0, 1].map(|at| node.peers()[at]);
    (0..8).for_each(|start| node.hear(greedy, &fetch(start)).unwrap());
    (0..8).for_each(|start| node.hear(modest, &fetch(start)).unwrap());
    for (reads, expected) in [(2, [1, 1]), (4, [3, 3])] {
        node.disk().reads_left = Some(reads);
        node.wait_ms(1000);
        assert_eq!([greedy, modest].map(|peer| answers(&node, peer, false).len()), expected);
    }
}

#[test]
fn a_shorter_log_is_judged_once_the_read_has_ended() {
    for (sensor, signers, is_fork) in [(1, PARAMS.quorum(), true), (0, PARAMS.quorum(), false), (1, 2, false)]
    {
        let (mut node, rival) = (cold(), head(NEXT, &readings(sensor, 2)));
        let peers = node.peers();
        let _ = node.hear(peers[0], &certificate(Statement::Seal(rival), &peers[..signers]));
        node.wait_ms(1000);
        assert!(node.is_running());
        node.disk().reads_left = Some(1);
        node.wait_ms(1000);
        assert_eq!(node.fork.map(|fork| fork.rival.head), is_fork.then_some(rival));
    }
}

/// All that it appended meanwhile would stay in memory, whether it came from the DAG or from a fetch.
#[test]
fn a_log_that_is_backed_up_takes_no_entries_until_its_writes_go_on() {
    for is_fetched in [false, true] {
        let (mut node, log) = (Puppet::serving(JOINED), readings(0, 2));
        node.disk().writes_hang = true;
        if is_fetched {
            node.certify(Statement::Seal(head(NEXT, &log)));
            wait_until(&mut node, |node| {
                node.said.iter().any(|(_, said)| matches!(said, Message::Fetch(..)))
            });
            serve_piece(&mut node, &log, 0);
        } else {
            node.seal_round(NEXT, &[], &log);
        }
        node.wait_ms(1000);
        assert_eq!(node.status().log_size, 0);
        node.disk().writes_hang = false;
        node.wait_ms(1);
        assert_eq!(node.status().log_size, 2);
    }
}

/// After a blackout the journals have the only copies, and a node forgets old rounds in its first step.
#[test]
fn a_replay_reaches_the_last_seal_though_it_backs_the_log_up() {
    let (mut node, log) = (Puppet::serving(JOINED), readings(0, 60));
    node.disk().checkpoints_left = Some(0);
    for (round, at) in (NEXT..).zip(0..log.len()) {
        node.seal_round(round, &log[..at], &log[at..=at]);
    }
    node.wait_ms(5000);
    node.disk().backed_up_past = Some(1);
    assert!(node.disk().log().is_empty());
    node.power_cut();
    node.wait_ms(1);
    assert_eq!(node.status().log_size, 60);
}

#[test]
fn a_node_reports_and_then_gives_up_a_read_or_a_write_that_hangs() {
    for is_write in [false, true] {
        let mut node = cold();
        match is_write {
            true => node.disk().writes_hang = true,
            false => node.hear(node.peers()[0], &fetch(0)).unwrap(),
        }
        node.wait_ms(290_000);
        assert!(node.status().disk_wait_ms > 280_000);
        node.wait_ms(20_000);
        assert!(!node.is_running());
    }
}

//! Seals that contradict each other, which takes more than f liars or old disks.

use tidewatch_proof::{Entry, Head, Round};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::Statement;
use tidewatch_protocol::{Input, PIECE_ENTRIES, Rejected};
use tidewatch_puppet::{Disk, PARAMS, Puppet, certificate, head, marked, reading};

use crate::fetches::serve_piece;
use crate::{JOINED, NEXT, wait_until};

/// The round of the node's own seal.
const OWN: Round = NEXT + 1;

fn readings(sensor: u32, count: u64) -> Vec<Entry> {
    (1..=count).map(|number| reading(sensor, number)).collect()
}

/// A node that has logged three readings of the first sensor, in a valley that rests after that round.
fn holding(busy_until: Round) -> Puppet {
    let mut node = Puppet::start_busy_until(busy_until, Disk::default());
    node.welcome(0);
    (1..=JOINED).for_each(|round| node.seal_round(round, &[], &[]));
    node.commit_round(NEXT, &readings(0, 2));
    node.seal_round(OWN, &readings(0, 2), &[reading(0, 3)]);
    assert_eq!(node.status().log_size, 3);
    node
}

/// It has stopped with both seals and its own log, says nothing more, and does the same after a restart.
fn assert_stops_at(node: &mut Puppet, rival: Head) {
    for _ in 0..2 {
        node.wait_ms(10);
        let heads = node.fork.as_ref().map(|fork| (fork.own.head, fork.rival.head));
        assert_eq!(heads, Some((head(OWN, &readings(0, 3)), rival)), "it has not stopped at the fork");
        assert_eq!(node.disk().log(), readings(0, 3));
        node.power_cut();
        assert_eq!(node.said, []);
    }
}

#[test]
fn a_node_stops_at_a_seal_of_another_log_that_is_no_longer_than_its_own() {
    let rivals = [
        head(OWN, &readings(1, 3)),
        head(OWN, &readings(0, 4)),
        head(OWN + 5, &readings(1, 3)),
        head(OWN + 5, &readings(0, 2)),
        head(NEXT, &readings(0, 4)),
        head(NEXT, &readings(1, 2)),
    ];
    for rival in rivals {
        let mut node = holding(OWN);
        node.certify(Statement::Seal(rival));
        assert_stops_at(&mut node, rival);
    }
}

/// Each piece of it is true to its seal, so the node would join the rest of one log to the beginning of the other.
#[test]
fn a_node_stops_at_a_longer_log_that_does_not_begin_with_its_own() {
    let (mut node, other) = (holding(OWN), readings(1, PIECE_ENTRIES + 1));
    node.certify(Statement::Seal(head(OWN + 5, &other)));
    wait_until(&mut node, |node| node.said.iter().any(|(_, said)| matches!(said, Message::Fetch(..))));
    serve_piece(&mut node, &other, 3);
    assert_stops_at(&mut node, head(OWN + 5, &other));
}

/// No vote need follow a seal, and a node that had forgotten its own would follow the rival.
#[test]
fn the_seal_of_a_saved_reading_outlives_a_power_cut() {
    for (busy_until, wait_ms) in [(OWN, 0), (Round::MAX, 5 * PARAMS.pace_ms)] {
        let mut node = Puppet::start_busy_until(busy_until, Disk::default());
        node.welcome(0);
        (1..OWN).for_each(|round| node.seal_round(round, &[], &[]));
        node.seal_round(OWN, &[], &readings(0, 1));
        node.wait_ms(wait_ms.into());
        node.power_cut();
        assert_eq!(node.status().log_size, 1);
    }
}

/// It would forget the fork in a power cut, or leave its own readings where no audit finds them.
#[test]
fn a_node_that_has_met_a_fork_is_silent_while_its_disk_is_slow() {
    let (mut node, rival) = (holding(OWN), head(OWN, &readings(1, 3)));
    node.disk().syncs_left = Some(0);
    node.certify(Statement::Seal(rival));
    node.said.clear();
    node.wait_ms(5000);
    assert!(node.is_running() && node.said.is_empty() && node.submit(reading(0, 4)).is_err());
    node.disk().syncs_left = None;
    for _ in 0..2 {
        node.wait_ms(1);
    }
    assert_stops_at(&mut node, rival);
}

/// All that liars within the bound can show are true seals, in any order, and false ones.
#[test]
fn no_seal_that_a_liar_can_show_stops_a_node() {
    let (mut node, peers) = (holding(OWN), holding(OWN).peers());
    for (round, size) in [(NEXT, 2), (1, 0), (OWN, 3), (OWN + 2, 3), (OWN + 1, 3), (OWN + 9, 7), (OWN + 8, 5)]
    {
        node.certify(Statement::Seal(head(round, &readings(0, size))));
    }
    let rival = |round| Statement::Seal(head(round, &readings(1, 2)));
    for (&liar, round) in peers[1..].iter().zip([NEXT, OWN, OWN + 20]) {
        let too_few = certificate(rival(round), &peers[..PARAMS.quorum() - 1]);
        assert_eq!(node.hear(liar, &too_few), Err(Rejected::Forged));
    }
    node.wait_ms(1000);
    assert!(node.is_running());
}

/// Whatever sync the power fails at. The node's own vote proves nothing, since it may be a wrong guess.
#[test]
fn a_node_that_could_give_a_receipt_stops_at_a_rival_after_a_power_cut() {
    let could_give = |syncs_left| {
        let (mut node, rival) = (Puppet::serving(JOINED), head(OWN, &readings(1, 3)));
        node.commit_round(NEXT, &readings(0, 2));
        node.commit_round(OWN, &[reading(0, 3)]);
        node.disk().syncs_left = Some(syncs_left);
        node.certify(Statement::Seal(head(OWN, &readings(0, 3))));
        assert_eq!(node.status().log_size, 3);
        node.handle(Input::Keep(3));
        node.wait_ms(1);
        let could_give = node.view().kept_size == 3;
        node.power_cut();
        if could_give {
            node.disk().syncs_left = None;
            node.certify(Statement::Seal(rival));
            assert_stops_at(&mut node, rival);
        }
        could_give
    };
    assert_eq!([0, 1, 2].map(could_give), [false, true, true]);
}

/// Only the echoes of the third round after it show that a quorum has synced a seal.
#[test]
fn a_node_whose_syncs_hang_gives_a_receipt_once_a_quorum_has_synced_the_seal() {
    let (mut node, log) = (Puppet::serving(JOINED), marked(NEXT, &[reading(0, 1)]));
    node.disk().syncs_left = Some(0);
    node.seal_round(NEXT, &[], &log);
    let kept = [1, 2, 3].map(|later| {
        node.seal_round(NEXT + later, &log, &[]);
        node.view().kept_size
    });
    assert_eq!(kept, [0, 0, log.len() as u64]);
}

/// The order to stop may come at any step on the way to the halt.
#[test]
fn a_clean_stop_neither_forgets_a_fork_nor_hides_it() {
    for (syncs_left, checkpoints_left) in [(Some(0), None), (None, Some(0))] {
        let (mut node, rival) = (holding(OWN), head(OWN, &readings(1, 3)));
        let allow = |node: &Puppet, syncs, checkpoints| {
            let mut disk = node.disk();
            (disk.syncs_left, disk.checkpoints_left) = (syncs, checkpoints);
        };
        allow(&node, syncs_left, checkpoints_left);
        node.certify(Statement::Seal(rival));
        assert!(!node.close() && node.is_running());
        allow(&node, None, None);
        assert!(!node.close(), "it stopped as if nothing were wrong");
        assert_stops_at(&mut node, rival);
    }
}

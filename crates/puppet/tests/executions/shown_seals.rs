//! Seals that clients show to a node that has just started. Each may be of a log that a restore gave up.

use tidewatch_proof::{Head, NodeId, Seal};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::Statement;
use tidewatch_protocol::{Input, Phase};
use tidewatch_puppet::{Disk, PARAMS, Puppet, certificate, head, reading};

use crate::JOINED;

/// A seal of a reading that the valley does not have.
fn show(node: &mut Puppet, round: u64, signers: &[NodeId]) {
    let head: Head = head(round, &[reading(0, 1)]);
    let Message::Certificate(votes) = certificate(Statement::Seal(head), signers) else { panic!() };
    node.handle(Input::Seal(Box::new(Seal { head, signers: votes.signers, signature: votes.signature })));
}

fn restarted(is_wiped: bool) -> Puppet {
    let mut node = Puppet::serving(JOINED);
    if is_wiped {
        *node.disk() = Disk::lost();
    }
    node.power_cut();
    node
}

/// A wiped node knows of no seal at first, so any is news to it.
#[test]
fn a_seal_of_another_log_keeps_no_node_from_rejoining_a_sound_quorum() {
    for round in [JOINED - 1, JOINED + 50] {
        for (is_wiped, is_shown_first) in [(true, true), (true, false), (false, true), (false, false)] {
            let mut node = restarted(is_wiped);
            let signers = &node.peers()[..PARAMS.quorum()];
            if is_shown_first {
                show(&mut node, round, signers);
            }
            node.certify(Statement::Seal(head(JOINED, &[])));
            node.welcome(JOINED);
            show(&mut node, round, signers);
            node.certify(Statement::Seal(head(JOINED + 10, &[])));
            node.wait_ms(5_000);
            let status = node.status();
            assert_eq!(
                (status.phase, status.sealed_round, status.sealed_size),
                (Phase::Serving, JOINED + 10, 0),
                "round {round}, wiped: {is_wiped}, shown first: {is_shown_first}"
            );
        }
    }
}

/// Its reading may have been saved, and only a restore may give that up.
#[test]
fn no_node_goes_on_past_a_seal_that_only_lost_or_silent_nodes_signed() {
    for is_wiped in [true, false] {
        let mut node = restarted(is_wiped);
        let peers = node.peers();
        node.certify(Statement::Seal(head(JOINED, &[])));
        node.answer(&peers[1..PARAMS.quorum()], 0, false);
        node.answer(&peers[..1], JOINED, true);
        show(&mut node, JOINED + 50, &peers[1..]);
        node.wait_ms(120_000);
        assert_eq!(node.status().phase, Phase::Asking, "wiped: {is_wiped}");
    }
}

//! Seals that clients show in the way out of lost journals. Each may be of a log that an earlier way out gave up.

use tidewatch_proof::{Head, NodeId, Seal};
use tidewatch_protocol::message::{Hello, Message};
use tidewatch_protocol::vote::Statement;
use tidewatch_protocol::{Input, Phase};
use tidewatch_puppet::{Disk, PARAMS, Puppet, certificate, head, reading};

use crate::JOINED;

const TRUST_MS: u64 = 5_000;

fn later(rounds: u64) -> Head {
    head(JOINED + rounds, &[reading(0, 1)])
}

fn show(node: &mut Puppet, head: Head, signers: &[NodeId]) {
    let Message::Certificate(votes) = certificate(Statement::Seal(head), signers) else { panic!() };
    node.handle(Input::Seal(Box::new(Seal { head, signers: votes.signers, signature: votes.signature })));
}

/// A wiped node that may trust its journal, and its peers.
fn trusted() -> (Puppet, Vec<NodeId>) {
    let mut node = Puppet::serving(JOINED);
    node.trusts_lost_journal = true;
    *node.disk() = Disk::lost();
    node.power_cut();
    let peers = node.peers();
    (node, peers)
}

#[test]
fn a_seal_stops_no_way_out_if_a_signer_has_its_journal_and_never_came_so_far() {
    for is_shown_first in [true, false] {
        let (mut node, peers) = trusted();
        let signers = &peers[..PARAMS.quorum()];
        if is_shown_first {
            show(&mut node, later(50), signers);
        }
        node.certify(Statement::Seal(head(JOINED, &[])));
        node.answer(&peers[..PARAMS.quorum() - 1], JOINED, true);
        show(&mut node, later(50), signers);
        node.wait_ms(TRUST_MS);
        assert_eq!((node.status().phase, node.status().sealed_round), (Phase::Serving, JOINED));
    }
}

/// A wiped node knows of no seal at first, so any is news to it.
#[test]
fn a_seal_that_the_valley_has_long_passed_is_not_taken_for_a_fork() {
    let (mut node, peers) = trusted();
    show(&mut node, head(JOINED - 1, &[reading(0, 1)]), &peers[..PARAMS.quorum()]);
    node.certify(Statement::Seal(head(JOINED, &[])));
    node.answer(&peers[..PARAMS.quorum() - 1], JOINED, true);
    node.wait_ms(TRUST_MS);
    assert_eq!(node.status().phase, Phase::Serving);
}

#[test]
fn a_node_that_has_its_journal_waits_for_the_signers_before_it_takes_a_seal() {
    for is_last_sound in [true, false] {
        let mut node = Puppet::serving(JOINED);
        node.power_cut();
        let signers = &node.peers()[..PARAMS.quorum()];
        node.answer(&signers[1..], 0, false);
        show(&mut node, later(50), signers);
        node.wait_ms(60_000);
        node.answer(&signers[..1], JOINED, is_last_sound);
        assert_eq!(node.status().sealed_round == JOINED + 50, !is_last_sound);
    }
}

/// The other trusted nodes call themselves sound in the end, and know nothing of the seals that they have signed.
#[test]
fn a_seal_that_only_lost_or_silent_nodes_signed_stops_the_way_out_though_a_later_one_was_given_up() {
    for is_trusted in [true, false] {
        let mut node = if is_trusted { trusted().0 } else { Puppet::serving(JOINED) };
        node.power_cut();
        let peers = node.peers();
        let (sound, lost) = (&peers[..1], &peers[1..PARAMS.quorum() - 1]);
        node.certify(Statement::Seal(head(JOINED, &[])));
        node.answer(lost, 0, false);
        show(&mut node, later(90), &peers[..PARAMS.quorum()]);
        node.answer(sound, JOINED, true);
        show(&mut node, later(50), &peers[1..]);
        node.answer(lost, JOINED, true);
        node.wait_ms(TRUST_MS);
        assert_eq!((node.status().phase, node.status().sealed_round), (Phase::CatchingUp, JOINED + 50));
    }
}

/// A node that has been trusted, and still waits for a second one.
fn trusted_first() -> (Puppet, Vec<NodeId>) {
    let (mut node, peers) = trusted();
    node.certify(Statement::Seal(head(JOINED, &[])));
    node.answer(&peers[..PARAMS.quorum() - 1], 0, false);
    node.wait_ms(TRUST_MS);
    assert_eq!((node.status().phase, node.status().journal_lost), (Phase::Asking, false));
    (node, peers)
}

/// The round that a second trusted node takes as sealed, if it greets `first`, and is shown a seal which that one has signed.
fn sealed_round_of_a_node_that_starts_after(mut first: Puppet) -> u64 {
    let (mut second, peers) = trusted();
    let greeting =
        |(_, message): &(NodeId, Message)| if let Message::Hello(it) = message { Some(*it) } else { None };
    let hello: Hello = second.said.iter().rev().find_map(greeting).expect("it has greeted its peers");
    first.said.clear();
    first.hear(peers[0], &Message::Hello(hello)).expect("it is true");
    first.wait_ms(100);
    for (_, message) in &first.said {
        if let Message::Answer(_) | Message::Certificate(_) = message {
            second.hear(peers[0], message).expect("it is true");
        }
    }
    second.answer(&peers[1..PARAMS.quorum() - 1], 0, false);
    show(&mut second, later(50), &peers[..PARAMS.quorum()]);
    second.wait_ms(TRUST_MS);
    second.status().sealed_round
}

#[test]
fn a_trusted_signer_denies_no_seal_to_a_node_that_starts_after_it() {
    assert_eq!(sealed_round_of_a_node_that_starts_after(trusted_first().0), JOINED + 50);
}

/// A stall lifts its fence, and only a new seal ends the way out.
#[test]
fn a_trusted_signer_that_serves_denies_no_seal_until_the_valley_has_a_new_one() {
    for (newest, taken) in [(JOINED, JOINED + 50), (JOINED + 1, JOINED + 1)] {
        let (mut first, peers) = trusted_first();
        first.answer(&peers[..PARAMS.quorum() - 1], JOINED, true);
        first.wait_ms(10_000);
        assert_eq!(first.status().phase, Phase::Serving);
        first.certify(Statement::Seal(head(newest, &[])));
        assert_eq!(sealed_round_of_a_node_that_starts_after(first), taken);
    }
}

#[test]
fn a_trusted_signer_denies_no_seal_after_its_own_restart() {
    let (mut node, peers) = trusted_first();
    node.power_cut();
    let signers = [&[node.me], &peers[..PARAMS.quorum() - 1]].concat();
    node.answer(&signers[1..], 0, false);
    show(&mut node, later(50), &signers);
    node.answer(&signers[1..], JOINED, true);
    node.wait_ms(TRUST_MS);
    assert_eq!(node.status().sealed_round, JOINED + 50);
}

/// An earlier way out gave the seal up, and all its signers have lost their disks again. A true seal looks just the same.
#[test]
#[should_panic(expected = "it waits for a log that was given up")]
fn known_issue_a_seal_that_was_given_up_stops_no_way_out_though_all_its_signers_are_lost_again() {
    let (mut node, peers) = trusted();
    node.certify(Statement::Seal(head(JOINED, &[])));
    node.answer(&peers[1..], 0, false);
    show(&mut node, later(50), &peers[1..]);
    node.welcome(JOINED);
    node.wait_ms(TRUST_MS);
    assert_eq!(node.status().phase, Phase::Serving, "it waits for a log that was given up");
}

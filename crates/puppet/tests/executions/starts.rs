//! Starts after a reboot, and starts behind dead links.

use tidewatch_proof::{LogState, Mark, NodeId, NonceTree, VoteSignature};
use tidewatch_protocol::message::{Message, Path};
use tidewatch_protocol::vertex::{Body, Extras};
use tidewatch_protocol::vote::{Stage, Statement};
use tidewatch_protocol::{Input, Phase};
use tidewatch_puppet::{Disk, PARAMS, Puppet, author, certificate, head, reading, slot, timeout_vote};

use crate::{JOINED, NEXT, dismiss_all, wait_until};

/// A node that has been rebooted on this disk. So many of its peers answer, and the first round waits for its vote.
fn rebooted(disk: Disk, answers: usize) -> Puppet {
    let mut node = Puppet::start(disk);
    node.handle(Input::Rebooted);
    node.answer(&node.peers()[..answers], 0, true);
    dismiss_all(&mut node, 1);
    node
}

fn has_voted(node: &Puppet) -> bool {
    node.vote(Stage::Echo, slot(1, 0)).is_some()
}

#[test]
fn after_a_reboot_a_node_waits_a_minute_for_a_peer_that_has_not_answered() {
    let mut node = rebooted(Disk::default(), PARAMS.nodes - 2);
    node.wait_ms(59_999);
    assert!(!has_voted(&node) && !node.view().has_passed_fence);
    assert_eq!(node.status().reboot_wait_ms, 1);
    assert!(wait_until(&mut node, has_voted) < 1_000 && node.view().has_passed_fence);
}

#[test]
fn the_minute_counts_from_when_a_quorum_has_answered() {
    let mut node = rebooted(Disk::default(), 1);
    node.wait_ms(100_000);
    node.answer(&node.peers()[..PARAMS.quorum()], 0, true);
    node.wait_ms(59_999);
    assert!(!has_voted(&node));
    wait_until(&mut node, has_voted);
}

#[test]
fn after_a_reboot_a_node_waits_no_longer_than_a_restarted_one_once_all_have_answered() {
    assert_eq!(wait_until(&mut rebooted(Disk::default(), PARAMS.nodes - 1), has_voted), 2_000);
    let mut node = rebooted(Disk::default(), PARAMS.nodes - 2);
    node.wait_ms(20_000);
    node.answer(&node.peers()[PARAMS.nodes - 2..], 0, false);
    assert_eq!(wait_until(&mut node, has_voted), 0);
}

#[test]
fn a_running_quorum_carries_a_rebooted_node_past_its_fence_at_once() {
    let mut node = Puppet::start(Disk::default());
    node.handle(Input::Rebooted);
    node.answer(&node.peers()[..PARAMS.quorum()], 0, true);
    (1..=NEXT).for_each(|round| node.seal_round(round, &[], &[]));
    assert!(node.vote(Stage::Echo, slot(NEXT, 0)).is_some() && node.view().has_passed_fence);
    assert_eq!(node.status().reboot_wait_ms, 0);
}

/// The authors write the next round, with this sensor's first reading in the vertex whose digest is returned.
fn write_next(node: &mut Puppet, sensor: u32) -> [u8; 32] {
    node.wait_ms(PARAMS.pace_ms.into());
    node.propose((slot(NEXT, 1), 0), Puppet::body(NEXT, &[]));
    node.propose((slot(NEXT, 0), 0), Puppet::body(NEXT, &[reading(sensor, 1)]))
}

/// The machine is put back to before an echo, and the one peer that holds its certificate takes 50 s longer to boot.
#[test]
fn a_machine_that_is_put_back_does_not_vote_twice_if_a_peer_that_knows_is_back_within_a_minute() {
    let mut node = Puppet::serving(JOINED);
    let (image, peers) = (node.disk().clone(), node.peers());
    let first = write_next(&mut node, 0);
    *node.disk() = image;
    node.power_cut();
    node.handle(Input::Rebooted);
    node.certify(Statement::Seal(head(JOINED, &[])));
    node.answer(&peers[1..], JOINED, true);
    write_next(&mut node, 1);
    node.wait_ms(50_000);

    let echo = Statement::Slots { stage: Stage::Echo, round: NEXT, choices: vec![(0, Some(first))] };
    let signers = [&peers[..PARAMS.quorum() - 1], &[node.me]].concat();
    assert_eq!(node.hear(peers[0], &certificate(echo, &signers)), Ok(()));
    node.wait_ms(100_000);
    assert!(node.status().journal_lost && node.vote(Stage::Echo, slot(NEXT, 0)) == Some(Some(first)));
}

/// Its first echo is in no certificate, so all that it sees is just what it would see after a blackout.
#[test]
fn a_machine_that_is_put_back_unseen_signs_no_slot_for_a_minute() {
    let mut node = rebooted(Disk::default(), PARAMS.nodes - 2);
    node.propose((slot(2, 0), 0), Puppet::body(2, &[reading(0, 1)]));
    node.wait_ms(59_000);
    let binds = |it: &Message| matches!(it, Message::Vote(Statement::Slots { .. } | Statement::Seal(_), _));
    assert!(!node.said.iter().any(|(_, said)| binds(said)));
}

/// The same, and nobody who knows of that echo comes back. More than f such machines can fork the log.
#[test]
#[should_panic(expected = "two Echo votes in round")]
fn known_issue_a_machine_that_is_put_back_unseen_never_votes_twice() {
    let mut node = Puppet::serving(JOINED);
    let (image, peers) = (node.disk().clone(), node.peers());
    write_next(&mut node, 0);
    *node.disk() = image;
    node.power_cut();
    node.handle(Input::Rebooted);
    node.certify(Statement::Seal(head(JOINED, &[])));
    node.answer(&peers[1..], JOINED, true);
    write_next(&mut node, 1);
    node.wait_ms(100_000);
}

fn vote_from(node: &mut Puppet, peer: NodeId) {
    _ = node.hear(peer, &Message::Vote(timeout_vote(slot(1, 0), 0), VoteSignature([0; 48])));
}

#[test]
fn a_whole_journal_and_one_voting_peer_are_enough_to_vote_in_a_stall_and_not_to_serve() {
    let mut node = Puppet::start(Disk::default());
    let peer = node.peers()[0];
    node.answer(&[peer], 0, true);
    dismiss_all(&mut node, 1);
    node.wait_ms(30_000);
    assert!(!has_voted(&node), "that peer may be as much in the dark");
    vote_from(&mut node, peer);
    assert!(wait_until(&mut node, has_voted) < 1_000);
    assert_eq!(node.status().phase, Phase::Asking);
}

#[test]
fn a_voting_peer_is_not_enough_if_either_journal_is_lost_or_it_has_come_further() {
    for (disk, height, is_sound) in
        [(Disk::lost(), 0, true), (Disk::default(), 0, false), (Disk::default(), 100, true)]
    {
        let mut node = Puppet::start(disk);
        let peer = node.peers()[0];
        node.answer(&[peer], height, is_sound);
        dismiss_all(&mut node, 1);
        vote_from(&mut node, peer);
        node.wait_ms(100_000);
        assert!(!has_voted(&node) && node.status().phase == Phase::Asking);
    }
}

/// Liars may have kept any seal from before the start, but none that holds the node's nonce.
#[test]
fn a_node_that_no_quorum_can_answer_serves_once_its_nonce_is_sealed_and_no_sooner() {
    let mut node = Puppet::start(Disk::default());
    let peer = node.peers()[0];
    node.answer(&[peer], 0, true);
    vote_from(&mut node, peer);
    (1..=JOINED).for_each(|round| node.seal_round(round, &[], &[]));
    let offer = |node: &Puppet| {
        node.said
            .iter()
            .find_map(|(_, said)| if let Message::Nonces(root) = said { Some(*root) } else { None })
    };
    wait_until(&mut node, |node| offer(node).is_some());
    let root = offer(&node).unwrap();

    let (tree, mut log) = (NonceTree::new(vec![root; PARAMS.lanes.into()]).unwrap(), Vec::new());
    let mark = Mark { round: NEXT, roster: PARAMS.network, nonces: tree.root(), ..Mark::default() };
    LogState::default().end_round(0, &mut log, mark, &PARAMS.network);
    for lane in 0..PARAMS.lanes {
        let extras = Some(Extras { nonces: Some(root), ..Extras::default() });
        let digest = node.propose((slot(NEXT, lane), 0), Body { extras, ..Puppet::body(NEXT, &[]) });
        node.certify_slot(Stage::Ready, slot(NEXT, lane), Some(digest));
    }
    node.certify(Statement::Seal(head(NEXT, &log)));
    assert_eq!(node.status().phase, Phase::Asking);
    let path = Path { root, mark: log.len() as u64 - 1, steps: tree.steps(0).collect() };
    assert_eq!(node.hear(author(slot(NEXT, 0), 0), &Message::Path(path)), Ok(()));
    node.wait_ms(1);
    assert_eq!(node.status().phase, Phase::Serving);
}

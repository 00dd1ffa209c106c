//! Whose votes count. An operator who is told of one voter too many stops a node, and the log with it.

use tidewatch_proof::{NodeId, Round};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Choice, Stage, Statement};
use tidewatch_puppet::{Puppet, certificate, head};

use crate::{NEXT, entered};

fn echo(round: Round, choice: Choice) -> Statement {
    Statement::Slots { stage: Stage::Echo, round, choices: vec![(0, choice)] }
}

fn show(node: &mut Puppet, statement: Statement, signers: &[NodeId]) {
    assert_eq!(node.hear(signers[0], &certificate(statement, signers)), Ok(()));
}

#[test]
fn a_peer_that_signs_seals_and_echoes_no_vertex_is_not_a_voter() {
    let mut node = entered();
    let peers = node.peers();
    show(&mut node, echo(NEXT, Some([1; 32])), &peers[..5]);
    show(&mut node, echo(NEXT + 1, None), &peers);
    show(&mut node, Statement::Seal(head(NEXT, &[])), &peers);
    assert_eq!(node.status().voters, peers[..5]);
}

#[test]
fn a_peer_that_echoes_and_signs_no_seal_is_not_a_voter() {
    let mut node = entered();
    let peers = node.peers();
    show(&mut node, echo(NEXT, Some([1; 32])), &peers);
    show(&mut node, Statement::Seal(head(NEXT, &[])), &peers[..5]);
    assert_eq!(node.status().voters, peers[..5]);
}

#[test]
fn a_slow_peer_counts_by_its_own_votes_and_a_deaf_one_cannot_by_repeating_them() {
    let mut node = entered();
    let peers = node.peers();
    let (slow, statements) = (peers[5], [echo(NEXT, Some([1; 32])), Statement::Seal(head(NEXT, &[]))]);
    let vote = |node: &mut Puppet| {
        for statement in statements.clone() {
            let Message::Certificate(sum) = certificate(statement, &[slow]) else { unreachable!() };
            _ = node.hear(slow, &Message::Vote(sum.statement, sum.signature));
            node.wait_ms(200);
        }
    };
    statements.iter().for_each(|statement| show(&mut node, statement.clone(), &peers[..5]));
    vote(&mut node);
    assert_eq!(node.status().voters, peers);

    (0..10).for_each(|_| vote(&mut node));
    assert_eq!((node.status().voters, node.status().live.contains(&slow)), (vec![], true));
}

//! Whom an attacker would strike. This is all that the plan knows of the protocol's roles.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewatch_proof::{Charter, Head, NodeId, Round};
use tidewatch_protocol::Status;
use tidewatch_protocol::schedule::Schedule;
use tidewatch_protocol::vote::{Statement, Term};

use crate::scenario::Choice;

/// The rounds whose aggregators a strike is aimed at: the present one and the next.
const ROUNDS_AHEAD: Round = 2;

/// What any node tells anyone of where the valley stands. The newer of two is the greater.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicState {
    round: Round,
    terms: Vec<Term>,
    authors: Vec<NodeId>,
}

impl From<Status> for PublicState {
    fn from(Status { round, terms, authors, .. }: Status) -> Self {
        Self { round, terms, authors }
    }
}

impl PublicState {
    /// Ranks the nodes for an event, given the bytes that each sent in the last second.
    pub fn ranking(&self, choice: Choice, charter: Charter, sent_bytes: &[u64]) -> Vec<NodeId> {
        match choice {
            Choice::Next(_) => next_nodes(charter, self.round..self.round + ROUNDS_AHEAD, &self.terms),
            _ => key_nodes(&self.authors, sent_bytes),
        }
    }
}

/// Ranks the nodes for liars, from the roster alone. They lie for many rounds, so only lasting roles count.
pub(super) fn first_ranking(choice: Choice, charter: Charter) -> Vec<NodeId> {
    let mut ranking = next_nodes(charter, 1..1, &vec![0; charter.lanes.into()]);
    if matches!(choice, Choice::Key(_)) {
        ranking.truncate(charter.lanes.into());
    }
    ranking
}

/// Ranks nodes by how much their loss would hurt: the authors, then the rest by the bytes that each sent.
pub(super) fn key_nodes(authors: &[NodeId], sent_bytes: &[u64]) -> Vec<NodeId> {
    let mut busiest: Vec<_> = (0..sent_bytes.len() as u16).map(NodeId).collect();
    busiest.sort_by_key(|node| Reverse(sent_bytes[node.index()]));
    busiest.retain(|node| !authors.contains(node));
    [authors, &busiest].concat()
}

/// Nobody can foresee a winner, so this is only the aggregators of the coming rounds.
fn next_nodes(charter: Charter, rounds: Range<Round>, _: &[Term]) -> Vec<NodeId> {
    let mut schedule = Schedule::new(charter);
    let mut successions: Vec<Vec<NodeId>> = Vec::new();
    for round in rounds {
        for statement in
            [Statement::Echo(round, [0; 32]), Statement::Seal(Head { round, size: 0, root: [0; 32] })]
        {
            let route = schedule.route(&statement);
            let voters = (0..charter.nodes as u16).map(NodeId);
            let one_of_each_group =
                BTreeMap::from_iter(voters.map(|voter| (route.group_number(voter), voter)));
            successions.push(
                one_of_each_group.into_values().flat_map(|voter| route.aggregators(voter, 0)).collect(),
            );
        }
    }
    let at_place = |place| successions.iter().filter_map(move |nodes: &Vec<_>| nodes.get(place).copied());
    (0..charter.nodes).flat_map(at_place).collect()
}

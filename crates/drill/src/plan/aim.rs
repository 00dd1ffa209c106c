//! Whom an attacker would strike. This is all that the plan knows of the protocol's roles.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_proof::{Charter, Head, NodeId, Round};
use tidewatch_protocol::Status;
use tidewatch_protocol::schedule::{Schedule, first_authors};
use tidewatch_protocol::vote::{Stage, Statement, Term};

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
        Self { round, terms, authors: authors.into_iter().flatten().collect() }
    }
}

impl PublicState {
    /// Ranks the nodes for an event, given the bytes that each sent in the last second.
    pub fn ranking(&self, choice: Choice, charter: Charter, sent_bytes: &[u64]) -> Vec<NodeId> {
        match choice {
            Choice::Next(_) => self.next_nodes(charter),
            _ => key_nodes(&self.authors, sent_bytes),
        }
    }

    /// Ranks nodes by how soon they will matter: the authors, then in turn the collectors of a complaint and the
    /// aggregators of each round's echoes and seal. The collectors of a vote are unknown until its statement is, which
    /// for a complaint is at once. One lane is enough to hold up the log. A node may be named more than once.
    fn next_nodes(&self, charter: Charter) -> Vec<NodeId> {
        let mut schedule = Schedule::new(charter);
        let mut successions: Vec<Vec<NodeId>> = Vec::new();
        for round in self.round..self.round + ROUNDS_AHEAD {
            let term = self.terms.first().copied().unwrap_or(0);
            let route = schedule.route(&Statement::Dismiss { lane: 0, term, round });
            let mut tried = match route.groups() {
                1 => Vec::from_iter(
                    (0..charter.nodes).flat_map(|attempt| route.aggregators(NodeId(0), attempt)),
                ),
                _ => Vec::from_iter(route.collectors(0..charter.nodes)),
            };
            let mut seen = BTreeSet::new();
            tried.retain(|&node| seen.insert(node));
            successions.push(tried);

            let echo = Statement::Slots { stage: Stage::Echo, round, choices: Vec::new() };
            for statement in [echo, Statement::Seal(Head { round, size: 0, root: [0; 32] })] {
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
        self.authors.iter().copied().chain((0..charter.nodes).flat_map(at_place)).collect()
    }
}

/// Ranks the nodes for liars, from the roster alone. Only the first authors can be known from that.
pub(super) fn first_ranking(charter: Charter) -> Vec<NodeId> {
    first_authors(&charter)
}

/// Ranks nodes by how much their loss would hurt: the authors, then the rest by the bytes that each sent.
pub(super) fn key_nodes(authors: &[NodeId], sent_bytes: &[u64]) -> Vec<NodeId> {
    let mut busiest: Vec<_> = (0..sent_bytes.len() as u16).map(NodeId).collect();
    busiest.sort_by_key(|node| Reverse(sent_bytes[node.index()]));
    busiest.retain(|node| !authors.contains(node));
    [authors, &busiest].concat()
}

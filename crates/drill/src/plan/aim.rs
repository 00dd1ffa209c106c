//! Whom an attacker would strike. This is all that the plan knows of the protocol's roles.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewatch_proof::{NodeId, Params, Roster, Round};
use tidewatch_protocol::schedule::{Schedule, first_authors};
use tidewatch_protocol::vote::{Lane, Statement, Term};
use tidewatch_protocol::{SlotState, Status};

use super::Seating;
use crate::scenario::Choice;

/// What any node tells anyone of where the valley stands. The newer of two is the greater.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicState {
    round: Round,
    terms: Vec<Term>,
    /// The oldest open slot of a lane that has an author, or failing that, a slot of the next round.
    awaited: (Round, Lane),
    authors: Vec<NodeId>,
}

impl From<Status> for PublicState {
    fn from(Status { round, sealed_round, terms, authors, dag, .. }: Status) -> Self {
        let awaited = dag.iter().filter(|shown| shown.round > sealed_round).find_map(|shown| {
            let is_awaited =
                |&lane: &usize| shown.slots[lane].state == SlotState::Open && authors[lane].is_some();
            Some((shown.round, (0..authors.len()).find(is_awaited)? as Lane))
        });
        let awaited = awaited.unwrap_or((round + 1, 0));
        Self { round, terms, awaited, authors: authors.into_iter().flatten().collect() }
    }
}

impl PublicState {
    /// Ranks the sites for an event, given the bytes that each sent in the last second.
    pub fn ranked_sites(&self, choice: Choice, roster: &Roster, sent_bytes: &[u64]) -> Vec<NodeId> {
        let seating = Seating::new(roster, sent_bytes.len());
        let seats = self.ranking(choice, roster.params(), &seating.by_seat(sent_bytes));
        seats.into_iter().filter_map(|seat| seating.site(seat)).collect()
    }

    /// The same by the roster's ids.
    pub fn ranking(&self, choice: Choice, params: Params, sent_bytes: &[u64]) -> Vec<NodeId> {
        match choice {
            Choice::Next(_) => self.next_nodes(params),
            _ => key_nodes(&self.authors, sent_bytes),
        }
    }

    /// Ranks the authors first, and then the nodes that could certify the complaints against one of them.
    ///
    /// Successors are secret, but the log waits for every lane's dismissal, and anyone can work out the way of a
    /// complaint. So the whole strike goes to one complaint, and holds it up for as many attempts as it can.
    fn next_nodes(&self, params: Params) -> Vec<NodeId> {
        let (round, lane) = self.awaited;
        let term = self.terms.get(usize::from(lane)).copied().unwrap_or(0);
        let route = Schedule::new(params).route(&Statement::Timeout { lane, term, round });
        let mut ranking = self.authors.clone();
        match route.is_one_group() {
            true => {
                ranking.extend((0..params.nodes).flat_map(|attempt| route.aggregators(NodeId(0), attempt)))
            }
            false => ranking.extend(
                route
                    .roots(0..2)
                    .chain((2..).flat_map(|attempt| route.further_roots(attempt)).take(params.nodes)),
            ),
        }
        let mut seen = BTreeSet::new();
        ranking.retain(|&node| seen.insert(node));
        ranking
    }
}

/// Ranks the nodes for liars, from the roster alone. Only the first authors can be known from that.
pub(super) fn first_ranking(params: Params) -> Vec<NodeId> {
    first_authors(&params)
}

/// Ranks nodes by how much their loss would hurt: the authors, then the rest by the bytes that each sent.
pub(super) fn key_nodes(authors: &[NodeId], sent_bytes: &[u64]) -> Vec<NodeId> {
    let mut busiest: Vec<_> = (0..sent_bytes.len() as u16).map(NodeId).collect();
    busiest.sort_by_key(|node| Reverse(sent_bytes[node.index()]));
    busiest.retain(|node| !authors.contains(node));
    [authors, &busiest].concat()
}

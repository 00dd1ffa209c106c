//! Whom an attacker would strike. This is all that the plan knows of the protocol's roles.

use std::cmp::Reverse;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewatch_proof::{Charter, NodeId, Round};
use tidewatch_protocol::Status;
use tidewatch_protocol::schedule::Schedule;
use tidewatch_protocol::vote::{Slot, Stage, Term, Topic};

use crate::scenario::Choice;

/// The rounds whose collectors a strike is aimed at: the present one and the next.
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

/// Ranks nodes by how soon they will matter: each lane's author and the first collector of each vote in
/// `rounds`, then those who take over if they fail, and so on. A node may be named more than once.
fn next_nodes(charter: Charter, rounds: Range<Round>, terms: &[Term]) -> Vec<NodeId> {
    let mut schedule = Schedule::new(charter);
    let mut successions: Vec<Vec<NodeId>> = Vec::new();
    for (lane, &term) in (0..).zip(terms) {
        let slot = Slot { round: rounds.start, lane };
        successions.push((term..).take(charter.nodes).map(|term| schedule.author(slot, term)).collect());
    }
    for topic in rounds.flat_map(|round| [Topic::Slots(Stage::Echo, round), Topic::Seal(round)]) {
        let route = schedule.route(topic);
        let is_one_level = route.groups() == 1;
        successions.push(if is_one_level {
            route.gatherers(0).collect()
        } else {
            route.collectors().collect()
        });
    }
    let at_place = |place| successions.iter().filter_map(move |nodes: &Vec<_>| nodes.get(place).copied());
    (0..charter.nodes).flat_map(at_place).collect()
}

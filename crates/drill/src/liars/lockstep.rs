//! Keeps the two sides of a valley in step, for twins that are too many to be done without.
//!
//! A side that held a certificate first would forward it to the other, and there would be no fork. So the twins make
//! all certificates themselves. They tell each other every vote that they hear, which makes it irrelevant who the
//! aggregators are, and they sign whatever a correct node has signed. A topic's certificates are released together,
//! once every correct node has voted. A node that has seen both headers in time never votes, so after a while the
//! twins let that round go to the other side, and try again in the next.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::{NodeId, Signers, VoteSignature};
use tidewatch_protocol::vote::{Aggregate, Lanes, Statement, Topic};
use tidewatch_protocol::{Setup, Time};

const TOPICS_MAX: usize = 256;

/// How long a certificate waits for the other side.
const HOLD_MAX: Time = Time::from_millis(400);

pub(super) struct Lockstep {
    setup: Setup,
    correct: Vec<NodeId>,
    twins: Vec<NodeId>,
    topics: VecDeque<(Topic, Tallies)>,
}

type Tallies = BTreeMap<Statement, Tally>;

#[derive(Default)]
struct Tally {
    votes: BTreeMap<NodeId, VoteSignature>,
    first_at: Option<Time>,
    is_released: bool,
}

impl Lockstep {
    pub(super) fn new(setup: Setup, correct: Vec<NodeId>, twins: Vec<NodeId>) -> Self {
        Self { setup, correct, twins, topics: VecDeque::new() }
    }

    /// Counts a vote, and returns the certificates that may now be shown to their signers.
    pub(super) fn count(
        &mut self,
        now: Time,
        voter: NodeId,
        statement: &Statement,
        signature: VoteSignature,
    ) -> Vec<Aggregate> {
        let topic = statement.topic();
        let at = self.topics.iter().position(|&(held, _)| held == topic).unwrap_or_else(|| {
            self.topics.truncate(TOPICS_MAX - 1);
            self.topics.push_front((topic, Tallies::new()));
            0
        });
        let tally = self.topics[at].1.entry(statement.clone()).or_default();
        tally.votes.insert(voter, signature);
        if now < *tally.first_at.get_or_insert(now) + HOLD_MAX && !self.is_level(&self.topics[at].1) {
            return Vec::new();
        }
        let Setup { params, keys, .. } = &self.setup;
        let due = self.topics[at]
            .1
            .iter_mut()
            .filter(|(_, it)| !it.is_released && it.votes.len() >= params.quorum());
        due.filter_map(|(statement, Tally { votes, is_released, .. })| {
            *is_released = true;
            let signers = Signers::of(params.nodes, votes.keys().copied());
            let signature = keys.sum_votes(&Vec::from_iter(votes.values().copied()))?;
            Some(Aggregate { statement: statement.clone(), signers, signature })
        })
        .collect()
    }

    /// Whether all correct nodes have voted in the same lanes, and every twin has signed every version.
    fn is_level(&self, tallies: &Tallies) -> bool {
        let voted_in = |node| {
            let signed = tallies.iter().filter(|(_, tally)| tally.votes.contains_key(node));
            signed.fold(0, |all, (statement, _)| all | lanes(statement))
        };
        self.correct.windows(2).all(|pair| voted_in(&pair[0]) == voted_in(&pair[1]))
            && tallies.values().all(|tally| self.twins.iter().all(|twin| tally.votes.contains_key(twin)))
    }
}

/// The lanes that a statement speaks for. A seal speaks for all.
fn lanes(statement: &Statement) -> Lanes {
    let Statement::Slots { choices, .. } = statement else { return Lanes::MAX };
    choices.iter().fold(0, |all, (lane, _)| all | 1 << lane)
}

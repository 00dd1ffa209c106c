//! The odds that one attempt fails on Tidewatch's own overlay, when f liars look alive and pass nothing on.
//!
//! They are calculated where a formula exists. They are also counted on the protocol's real schedule, with a model
//! of who sends to whom that has no time in it, and so no retries and no probes.

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::{NodeId, Params, Round};
use tidewatch_protocol::schedule::{Layout, Route, Schedule, sample_size};
use tidewatch_protocol::vote::{Stage, Statement};

use crate::odds::Sample;

/// The random nodes to which a certificate's maker sends it, as in the protocol's `aggregation::forward`.
const SEEDS: usize = 128;

/// A valley whose first f nodes are liars. The shuffles make that as good as a random choice.
pub(crate) struct Valley {
    params: Params,
    schedule: Schedule,
    loss: f64,
    rng: ChaCha8Rng,
}

/// How often each thing went wrong, as a share of the times that it could have.
#[derive(Default)]
pub(crate) struct Failures {
    /// A correct node's first attempt reached no correct aggregator.
    pub(crate) vote: f64,
    /// None of those who could first make the certificate was correct.
    pub(crate) collectors: f64,
    /// Forwarding missed a correct node, when one correct node made the certificate.
    pub(crate) spread: f64,
    /// The same, when a liar made it and showed it to one correct node.
    pub(crate) unseeded_spread: f64,
}

impl Valley {
    pub(crate) fn new(nodes: usize, loss: f64) -> Self {
        let params = Params {
            network: [0; 32],
            epoch: 1,
            seated_in: 0,
            restored_at: 0,
            protocol: Params::PROTOCOL,
            nodes,
            sensors: 1,
            lanes: 1,
            pace_ms: 200,
            allowance: 0,
        };
        Self { params, schedule: Schedule::new(params), loss, rng: ChaCha8Rng::seed_from_u64(1) }
    }

    /// The odds that a vote's first attempt reaches no correct aggregator. A voter that is one reaches itself.
    pub(crate) fn vote_odds(&mut self) -> f64 {
        let (nodes, route) = (self.params.nodes, self.route(1));
        let peers = Sample { nodes: nodes - 1, size: sample_size(nodes).min(nodes - 1) };
        let groups = if route.is_one_group() { 1 } else { self.schedule.layout(1).groups().len() };
        let aggregators = (sample_size(nodes) * groups).min(nodes);
        (1.0 - aggregators as f64 / nodes as f64)
            * peers.is_unreached(self.params.faults(), self.vote_loss(&route))
    }

    /// The odds that all the first collectors are liars.
    pub(crate) fn collector_odds(&mut self) -> f64 {
        let sample = Sample { nodes: self.params.nodes, size: collectors(&self.route(1)).len() };
        sample.is_unreached(self.params.faults(), 0.0)
    }

    /// Plays one statement in each of so many rounds.
    pub(crate) fn count(&mut self, rounds: Round) -> Failures {
        let correct = Vec::from_iter((self.params.faults()..self.params.nodes).map(|id| NodeId(id as u16)));
        let mut sum = Failures::default();
        for round in 1..=rounds {
            let (route, layout) = (self.route(round), self.schedule.layout(round));
            sum.vote += correct.iter().filter(|&&voter| self.is_vote_lost(&route, voter)).count() as f64;
            sum.collectors += f64::from(!collectors(&route).into_iter().any(|node| self.is_correct(node)));
            sum.spread += self.missed(&layout, correct[0], SEEDS) as f64;
            sum.unseeded_spread += self.missed(&layout, correct[0], 0) as f64;
        }
        let (rounds, voters) = (rounds as f64, correct.len() as f64);
        Failures {
            vote: sum.vote / rounds / voters,
            collectors: sum.collectors / rounds,
            spread: sum.spread / rounds / (voters - 1.0),
            unseeded_spread: sum.unseeded_spread / rounds / (voters - 1.0),
        }
    }

    fn is_vote_lost(&mut self, route: &Route, voter: NodeId) -> bool {
        let loss = self.vote_loss(route);
        !route
            .aggregators(voter, 0)
            .any(|to| to == voter || self.is_correct(to) && !self.rng.random_bool(loss))
    }

    /// The correct nodes that never get a certificate which `first` holds, and also sends to `seeds` random nodes.
    fn missed(&mut self, layout: &Layout, first: NodeId, seeds: usize) -> usize {
        let mut has_it = vec![false; self.params.nodes];
        has_it[first.index()] = true;
        let mut sent_to = (0..self.params.nodes as u16).map(NodeId).choose_multiple(&mut self.rng, seeds);
        sent_to.extend(layout.neighbours(first));
        sent_to.sort_unstable();
        sent_to.dedup();
        while let Some(node) = sent_to.pop() {
            if self.is_correct(node) && !has_it[node.index()] && !self.rng.random_bool(self.loss) {
                has_it[node.index()] = true;
                sent_to.extend(layout.neighbours(node));
            }
        }
        has_it[self.params.faults()..].iter().filter(|&&has_it| !has_it).count()
    }

    /// In a valley of one level, votes go twice on lossy links.
    fn vote_loss(&self, route: &Route) -> f64 {
        if route.is_one_group() { self.loss * self.loss } else { self.loss }
    }

    fn route(&mut self, round: Round) -> Route {
        self.schedule.route(&Statement::Slots { stage: Stage::Echo, round, choices: vec![(0, None)] })
    }

    fn is_correct(&self, node: NodeId) -> bool {
        node.index() >= self.params.faults()
    }
}

/// In a valley of one level, the aggregators make the certificate themselves.
fn collectors(route: &Route) -> Vec<NodeId> {
    if route.is_one_group() { route.aggregators(NodeId(0), 0).collect() } else { route.roots(0..1).collect() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The loss is heavy so that a few rounds see many failures.
    #[test]
    fn the_odds_of_a_lost_vote_match_a_count_on_the_real_schedule() {
        for nodes in [40, 200] {
            let mut valley = Valley::new(nodes, 0.7);
            let (counted, calculated) = (valley.count(2000).vote, valley.vote_odds());
            assert!(
                (counted / calculated - 1.0).abs() < 0.1,
                "{nodes} nodes: {counted} against {calculated}"
            );
        }
    }
}

//! What a site may send to other sites beyond the rounds' first attempts.
//!
//! When the links between sites turn slow or full, all nodes of a site miss the same things at the same moment. If each of them
//! then goes abroad, those links carry a hundred times what one node needs. So each kind of *errand* has a budget for the whole
//! site, which does not grow with the site. Nodes cannot tell each other what they spend, since liars would claim it all. Each
//! keeps its own account of the site's budget, and books its own spending as if every carrier of the site had spent as much.
//!
//! Liars who own a site can leave its few correct nodes to do everything abroad. While the quorum needs those, they are the
//! site's only [carriers](crate::peers::Peers::is_carrier), and have the whole budget. Otherwise they earn it, since an errand
//! that brings a vertex is repaid. Nothing that a peer asks for is booked here, so liars cannot spend a node's budget.

use rand::Rng;

use crate::Time;
use crate::tuning::{BUDGET_MEMORY, ERRAND_BYTES_PER_S};

/// Why a node goes abroad. Each kind has its own account, so that none starves another.
#[derive(Clone, Copy)]
pub(crate) enum Errand {
    /// A vote or a sum that takes more ways than a first attempt does.
    Votes,
    /// A request for shards.
    Repair,
    /// Probes beyond the routine.
    Inquiry,
    /// The same for a timeout vote or a tick, and what every node passes on to random peers.
    Gossip,
}

#[derive(Default)]
pub(crate) struct Budget {
    /// The bytes that the site has left for each kind. Savings and debts both fade, so neither needs a limit.
    balances: [f64; 4],
    at: Time,
}

impl Budget {
    /// Brings the accounts up to date. What crosses the busiest link between s sites grows as √s when all is well, and so
    /// does what these budgets add to it.
    pub(crate) fn accrue(&mut self, sites: usize, now: Time) {
        let kept = (-now.saturating_sub(self.at).div_duration_f64(BUDGET_MEMORY)).exp();
        for (balance, rate) in self.balances.iter_mut().zip(ERRAND_BYTES_PER_S) {
            let full = rate * BUDGET_MEMORY.as_secs_f64() / (sites as f64).sqrt();
            *balance = full + (*balance - full) * kept;
        }
        self.at = self.at.max(now);
    }

    /// Whether to run an errand of so many bytes, as one of `crowd` nodes that are as much called to it, among the site's
    /// `carriers`. If the site cannot pay for them all, the node stakes its balance at fair odds. So the right share of the
    /// crowd goes, with no word between them, and no errand is too dear ever to be run.
    pub(crate) fn admits(
        &mut self,
        errand: Errand,
        bytes: usize,
        crowd: usize,
        carriers: usize,
        rng: &mut impl Rng,
    ) -> bool {
        let (balance, price) = (&mut self.balances[errand as usize], (bytes * crowd.min(carriers)) as f64);
        let is_admitted = *balance >= price || *balance > price * rng.random::<f64>();
        *balance = if is_admitted { *balance - (bytes * carriers) as f64 } else { balance.min(0.0) };
        is_admitted
    }

    /// Adds to what the site may spend.
    pub(crate) fn credit(&mut self, errand: Errand, bytes: usize) {
        self.balances[errand as usize] += bytes as f64;
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The errands that each node of a site runs in 20 s, if all of them want one every 20 ms.
    fn errands(nodes: usize, bytes: usize) -> Vec<usize> {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let run = |_| {
            let mut budget = Budget::default();
            let is_run = |&turn: &u64| {
                budget.accrue(1, Time::from_millis(5000 + 20 * turn));
                budget.admits(Errand::Votes, bytes, usize::MAX, nodes, &mut rng)
            };
            (0..1000).filter(is_run).count()
        };
        (0..nodes).map(run).collect()
    }

    #[test]
    fn a_site_spends_about_its_budget_whatever_its_size_and_its_errands() {
        for (nodes, bytes) in
            [(1, 10_000), (10, 1000), (100, 200), (100, 20_000), (1000, 200), (1000, 20_000)]
        {
            let spent = (errands(nodes, bytes).iter().sum::<usize>() * bytes) as f64 / 20.0;
            let share = spent / ERRAND_BYTES_PER_S[Errand::Votes as usize];
            assert!((0.5..1.3).contains(&share), "{nodes} nodes, {bytes} bytes: {share}");
        }
    }

    #[test]
    fn every_node_of_a_large_site_has_its_turns() {
        assert!(errands(100, 1000).into_iter().all(|count| count >= 10));
    }

    #[test]
    fn the_few_that_are_called_first_go_while_the_crowd_waits_and_other_kinds_keep_their_budget() {
        let (mut budget, mut rng) = (Budget::default(), ChaCha8Rng::seed_from_u64(1));
        budget.accrue(10, Time::from_secs(10));
        let mut admits = |errand, crowd| budget.admits(errand, 5000, crowd, 100, &mut rng);
        let asked = [(Errand::Repair, 2), (Errand::Repair, 2), (Errand::Votes, 2)];
        assert_eq!(asked.map(|(errand, crowd)| admits(errand, crowd)), [true, false, true]);
    }
}

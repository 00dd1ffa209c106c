//! How many nodes a valley can lose, whichever they are, while its links still join a quorum of voters.
//!
//! A *backbone* is a connected set of nodes that has so many voters in it or beside it that a quorum is left after any losses
//! elsewhere. So the losses must take a node from every backbone. They cannot if there are more backbones than losses, and
//! no two share a node. Otherwise each node of one backbone is taken out in turn.
//!
//! The problem is NP-hard, so the work is limited. A search that runs out gives what it has proved, which is never too much.

use fixedbitset::FixedBitSet;

use crate::tuning::SPARE_SEARCH_STEPS;

struct Search {
    /// For each node, itself and those to which it has a link.
    reach: Vec<FixedBitSet>,
    voters: FixedBitSet,
    quorum: usize,
    steps_left: usize,
}

/// The most nodes that can be lost. It is zero too if no quorum is joined even now.
pub(super) fn count(votes: &[bool], quorum: usize, is_linked: impl Fn(usize, usize) -> bool) -> usize {
    let set = |has: &dyn Fn(usize) -> bool| {
        let mut set = FixedBitSet::with_capacity(votes.len());
        set.extend((0..votes.len()).filter(|&node| has(node)));
        set
    };
    let reach = (0..votes.len()).map(|a| set(&|b| a == b || is_linked(a, b))).collect();
    let (voters, all) = (set(&|node| votes[node]), set(&|_| true));
    let most = voters.count_ones(..).saturating_sub(quorum);
    let mut search = Search { reach, voters, quorum, steps_left: SPARE_SEARCH_STEPS };
    // Backbones that share no node are quick to find, and in a dense valley they settle it.
    let sure = search.backbones(&all, most).len().saturating_sub(1);
    (sure + 1..=most).take_while(|&losses| search.survives(&all, losses)).last().unwrap_or(sure)
}

impl Search {
    fn survives(&mut self, left: &FixedBitSet, losses: usize) -> bool {
        let backbones = self.backbones(left, losses);
        let is_spared = |node| {
            let mut left = left.clone();
            left.remove(node);
            self.survives(&left, losses - 1)
        };
        backbones.len() > losses
            || backbones.into_iter().min_by_key(Vec::len).is_some_and(|it| it.into_iter().all(is_spared))
    }

    /// Backbones that share no node, up to one more than the losses.
    fn backbones(&mut self, left: &FixedBitSet, losses: usize) -> Vec<Vec<usize>> {
        let (mut free, mut found) = (left.clone(), Vec::new());
        while found.len() <= losses && !free.is_clear() && self.steps_left > 0 {
            match self.grow(left, &mut free, self.quorum + losses) {
                Some(backbone) => found.push(backbone),
                // It began in a part of the valley that is cut off from the rest.
                None if found.is_empty() => {}
                None => break,
            }
        }
        found
    }

    /// Takes connected nodes out of the `free` ones until they reach so many voters, each time the one that reaches most that is new.
    fn grow(&mut self, left: &FixedBitSet, free: &mut FixedBitSet, voters: usize) -> Option<Vec<usize>> {
        let (mut backbone, mut unreached) = (Vec::new(), left.clone());
        while self.voters.intersection_count(left) - self.voters.intersection_count(&unreached) < voters {
            self.steps_left = self.steps_left.saturating_sub(self.reach.len());
            let joined = free.ones().filter(|&node| backbone.is_empty() || !unreached[node]);
            let gains = joined.map(|node| (self.reach[node].intersection_count(&unreached), node));
            let Some((1.., node)) = gains.max() else {
                free.intersect_with(&unreached);
                return None;
            };
            free.remove(node);
            unreached.difference_with(&self.reach[node]);
            backbone.push(node);
        }
        Some(backbone)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_search_agrees_with_trying_every_set_of_losses() {
        for seed in 0..300 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (nodes, density) = (rng.random_range(4..11), rng.random_range(0.2..0.9));
            let votes = Vec::from_iter((0..nodes).map(|_| rng.random_bool(0.9)));
            let links = Vec::from_iter((0..nodes * nodes).map(|_| rng.random_bool(density)));
            let (quorum, is_linked) =
                (nodes / 2 + 1, |a: usize, b: usize| links[a.min(b) * nodes + a.max(b)]);
            let voters_with = |first: usize, lost: u32| {
                let mut joined = vec![first];
                while let Some(next) = (0..nodes).find(|&b| {
                    lost >> b & 1 == 0 && !joined.contains(&b) && joined.iter().any(|&a| is_linked(a, b))
                }) {
                    joined.push(next);
                }
                joined.into_iter().filter(|&node| votes[node]).count()
            };
            let stops =
                |&lost: &u32| (0..nodes).all(|it| lost >> it & 1 == 1 || voters_with(it, lost) < quorum);
            let fewest = (0..1 << nodes).filter(stops).map(u32::count_ones).min().unwrap();
            assert_eq!(count(&votes, quorum, is_linked), fewest.saturating_sub(1) as usize, "seed {seed}");
        }
    }

    #[test]
    fn rings_lines_and_large_valleys_have_their_true_margins() {
        let spare = |nodes: usize, is_linked: &dyn Fn(usize, usize) -> bool| {
            count(&vec![true; nodes], nodes - (nodes - 1) / 3, is_linked)
        };
        assert_eq!(spare(7, &|a, b| [1, 6].contains(&a.abs_diff(b))), 1);
        assert_eq!(spare(31, &|a, b| a.abs_diff(b) <= 4), 3);
        assert_eq!(spare(100, &|a, b| a.abs_diff(b) <= 10), 9);
        // Ten sites, whose gateways all hear each other.
        assert_eq!(spare(100, &|a, b| a / 10 == b / 10 || a % 10 == 0 && b % 10 == 0), 3);
        assert_eq!(spare(1000, &|a, b| a + b != 999), 333);
    }
}

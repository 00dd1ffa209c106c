//! The chance that is drawn from a trial's seed.

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::scenario::Choice;

pub(super) struct Dice {
    pub(super) rng: ChaCha8Rng,
    /// The founders, among whom liars and lost disks are drawn. No later roster is smaller.
    pub(super) nodes: usize,
    /// Those, and the sites that begin vacant.
    pub(super) sites: usize,
    pub(super) storm_s: f64,
}

impl Dice {
    pub(super) fn only(&self, node: usize) -> Choice {
        self.stretch(node, node + 1)
    }

    pub(super) fn stretch(&self, from: usize, to: usize) -> Choice {
        let share = |index: usize| (index * 1000 / self.sites) as f64 / 1000.0;
        Choice::Reach(share(from), share(to))
    }

    pub(super) fn time(&mut self, before: f64) -> f64 {
        round(self.rng.random_range(0.0..before))
    }

    pub(super) fn pick<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.rng.random_range(0..N)]
    }
}

/// Readings that are signed alone are the harder load, so most seeds have those.
pub(super) fn has_packs(seed: u64) -> bool {
    seed % 7 > 3
}

pub(super) fn round(seconds: f64) -> f64 {
    (seconds * 1e3).round() / 1e3
}

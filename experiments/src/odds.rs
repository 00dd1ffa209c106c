//! Odds of drawing a bad sample: hypergeometric tails, with no approximation but floating point.
//!
//! The draw is fair and the liars were chosen before it, which is the best case for sampling.

/// A sample of `size` distinct nodes out of `nodes`.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub(crate) nodes: usize,
    pub(crate) size: usize,
}

impl Sample {
    /// The votes that decide: more than two thirds of the sample.
    pub(crate) fn threshold(self) -> usize {
        self.size * 2 / 3 + 1
    }

    /// The odds that too few members are left to reach the threshold.
    pub(crate) fn stalls(self, gone: usize) -> f64 {
        self.holds_at_least(self.size - self.threshold() + 1, gone)
    }

    /// The odds that two thresholds can overlap in liars alone, so that two versions can pass.
    pub(crate) fn forks(self, liars: usize) -> f64 {
        self.holds_at_least(2 * self.threshold() - self.size, liars)
    }

    /// The odds that a message to the whole sample reaches no correct member, if each copy is lost with odds `loss`.
    pub(crate) fn is_unreached(self, liars: usize, loss: f64) -> f64 {
        let holds = |held| self.holds_at_least(held, liars) - self.holds_at_least(held + 1, liars);
        (0..=self.size).map(|held| holds(held) * loss.powi((self.size - held) as i32)).sum()
    }

    /// The odds that the sample holds `count` or more of `marked` particular nodes.
    pub(crate) fn holds_at_least(self, count: usize, marked: usize) -> f64 {
        let unmarked = self.nodes - marked;
        let possible = count.max(self.size.saturating_sub(unmarked))..=self.size.min(marked);
        let all = ln_choose(self.nodes, self.size);
        possible
            .map(|held| (ln_choose(marked, held) + ln_choose(unmarked, self.size - held) - all).exp())
            .fold(0.0, |sum, term| sum + term)
    }
}

/// The least size from which every larger sample has `odds` of at most `limit`. Rounding the
/// threshold makes the odds jump up and down with the size, so the first that fits would mislead.
pub(crate) fn size_needed(nodes: usize, limit: f64, odds: impl Fn(Sample) -> f64) -> usize {
    (1..=nodes).rev().find(|&size| odds(Sample { nodes, size }) > limit).map_or(1, |size| size + 1)
}

fn ln_choose(n: usize, k: usize) -> f64 {
    (1..=k).map(|i| ((n - k + i) as f64 / i as f64).ln()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tails_match_a_count_of_every_possible_sample() {
        let (nodes, marked) = (12, 5);
        for size in 1..=nodes {
            let samples: Vec<u32> =
                (0..1 << nodes).filter(|s: &u32| s.count_ones() as usize == size).collect();
            for count in 0..=size {
                let held = |s: &&u32| (*s & ((1 << marked) - 1)).count_ones() as usize >= count;
                let counted = samples.iter().filter(held).count() as f64 / samples.len() as f64;
                assert!((Sample { nodes, size }.holds_at_least(count, marked) - counted).abs() < 1e-12);
            }
        }
    }

    #[test]
    fn it_takes_nearly_the_whole_valley_to_withstand_a_third_of_it() {
        let whole = Sample { nodes: 100, size: 100 };
        assert_eq!((whole.forks(33), whole.stalls(33)), (0.0, 0.0));
        assert!(whole.forks(34) > 0.999 && whole.stalls(34) > 0.999);
        // Two thresholds overlap in 33 members of a sample of 97, and in 34 or more from 98 up.
        assert_eq!(size_needed(100, 1e-9, |sample| sample.forks(33)), 98);
    }
}

//! The plain design among absent and lying nodes, on a perfect network: every message arrives, and
//! every live node is handed the reading. What fails here, no retry can mend.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Audiences, Phase, Tally, Version};
use crate::odds::Sample;

/// Shares, over all the readings tried, of what was never delivered.
pub(crate) struct Stalls {
    /// Of all pairs of a reading and a live node.
    pub(crate) deliveries: f64,
    /// Of readings, counting those that at least one live node lacks.
    pub(crate) readings: f64,
}

/// Broadcasts `readings` honest readings, each over fresh samples, with `gone` nodes silent.
pub(crate) fn stalls(sample: Sample, gone: usize, readings: u64) -> Stalls {
    let missed: Vec<usize> = (0..readings)
        .map(|seed| broadcast(sample, gone, Faulty::Gone, seed).iter().filter(|got| got.is_none()).count())
        .collect();
    Stalls {
        deliveries: missed.iter().sum::<usize>() as f64 / (missed.len() * (sample.nodes - gone)) as f64,
        readings: missed.iter().filter(|&&nodes| nodes > 0).count() as f64 / missed.len() as f64,
    }
}

/// In how many of `attempts` two correct nodes delivered different versions.
pub(crate) fn forks(sample: Sample, liars: usize, attempts: u64) -> usize {
    (0..attempts)
        .map(|seed| broadcast(sample, liars, Faulty::Lying, seed))
        .filter(|got| got.contains(&Some(Version::First)) && got.contains(&Some(Version::Second)))
        .count()
}

#[derive(Clone, Copy, PartialEq)]
enum Faulty {
    Gone,
    /// The sensor shows each half of the valley its own version, and the liars vote to each node
    /// for the version that it was shown. They use no knowledge of the samples, and no timing
    /// beyond voting first, so a cleverer attack does better.
    Lying,
}

/// Runs one broadcast until nothing moves, votes arriving in random order, and gives what each
/// correct node delivered. The samples are random, so the faulty may as well be the first nodes.
fn broadcast(sample: Sample, faulty: usize, how: Faulty, seed: u64) -> Vec<Option<Version>> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let audiences = Audiences::draw(sample, &mut random);
    let shown =
        |node: usize| if how == Faulty::Lying && node % 2 == 1 { Version::Second } else { Version::First };
    let mut tallies = vec![Tally { echoed: true, ..Tally::default() }; sample.nodes];
    let mut hear = |node: usize, phase, version, flying: &mut Vec<_>| {
        if node >= faulty {
            for vote in tallies[node].hear(sample, phase, version) {
                flying.extend(audiences.of(vote, node).map(|to| (to, vote, version)));
            }
        }
    };

    let mut flying = Vec::new();
    for node in 0..sample.nodes {
        if node >= faulty {
            flying.extend(audiences.of(Phase::Echo, node).map(|to| (to, Phase::Echo, shown(node))));
        } else if how == Faulty::Lying {
            for phase in [Phase::Echo, Phase::Ready] {
                audiences.of(phase, node).for_each(|to| hear(to, phase, shown(to), &mut flying));
            }
        }
    }
    while !flying.is_empty() {
        let (to, phase, version) = flying.swap_remove(random.random_range(0..flying.len()));
        hear(to, phase, version, &mut flying);
    }
    tallies[faulty..].iter().map(|tally| tally.delivered).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_of_everyone_is_brachas_broadcast_and_fails_only_past_f() {
        let everyone = Sample { nodes: 31, size: 31 };
        assert_eq!(stalls(everyone, 10, 20).deliveries, 0.0);
        assert_eq!(stalls(everyone, 11, 20).deliveries, 1.0);
        assert_eq!(forks(everyone, 10, 20), 0);
        assert_eq!(forks(everyone, 11, 20), 20);
    }

    #[test]
    fn simulated_stalls_match_the_exact_odds() {
        let sample = Sample { nodes: 1000, size: 6 };
        assert!((stalls(sample, 250, 100).deliveries - sample.stalls(250)).abs() < 0.03);
    }
}

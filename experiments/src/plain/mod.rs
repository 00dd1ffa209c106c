//! The plain design: one double echo for each reading, decided by thresholds on samples.
//!
//! Each node listens to two random samples, one for echoes and one for readies. It echoes the
//! first version that it meets. It readies a version once more than two thirds of its echo sample
//! echoed it, or a third of its ready sample readied it. It delivers once more than two thirds of
//! its ready sample readied it. An echo carries the reading, so no other gossip is needed.

pub(crate) mod faults;
pub(crate) mod storm;

use rand::seq::index;
use rand_chacha::ChaCha8Rng;

use crate::odds::Sample;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Echo,
    Ready,
}

/// Which of two payloads, signed under one number, a vote is for.
#[derive(Clone, Copy, PartialEq)]
enum Version {
    First,
    Second,
}

/// Who listens to whom: for each phase and node, the nodes that drew it into their sample.
struct Audiences([Vec<Vec<u16>>; 2]);

impl Audiences {
    fn draw(sample: Sample, random: &mut ChaCha8Rng) -> Self {
        Self([Phase::Echo, Phase::Ready].map(|_| {
            let mut audiences = vec![Vec::new(); sample.nodes];
            for listener in 0..sample.nodes {
                for speaker in index::sample(random, sample.nodes, sample.size) {
                    audiences[speaker].push(listener as u16);
                }
            }
            audiences
        }))
    }

    fn of(&self, phase: Phase, speaker: usize) -> impl Iterator<Item = usize> {
        self.0[phase as usize][speaker].iter().map(|&listener| listener.into())
    }
}

/// One node's part in the broadcast of one reading.
#[derive(Clone, Default)]
struct Tally {
    votes: [[u16; 2]; 2],
    echoed: bool,
    readied: bool,
    delivered: Option<Version>,
}

impl Tally {
    /// Counts a vote, which must not be a repeat, and gives the phases in which this node now votes
    /// for the same version.
    fn hear(
        &mut self,
        sample: Sample,
        phase: Phase,
        version: Version,
    ) -> impl Iterator<Item = Phase> + use<> {
        self.votes[version as usize][phase as usize] += 1;
        let [echoes, readies] = self.votes[version as usize].map(usize::from);
        let threshold = sample.threshold();
        let echo = phase == Phase::Echo && !self.echoed;
        let ready = !self.readied && (echoes >= threshold || readies > sample.size - threshold);
        self.echoed |= echo;
        self.readied |= ready;
        if readies >= threshold {
            self.delivered.get_or_insert(version);
        }
        echo.then_some(Phase::Echo).into_iter().chain(ready.then_some(Phase::Ready))
    }
}

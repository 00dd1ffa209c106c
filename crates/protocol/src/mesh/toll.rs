//! What a node lets through for each source: every frame once, and no more bytes than a correct node needs.

use crate::Time;
use crate::tuning::{CARRIED_MIN, CARRIED_SPAN, CARRIED_TIMES_OWN};

/// How far a frame may fall behind later ones that took other routes.
const WINDOW: u64 = 1024;

/// A source takes this node's counter again if it is further ahead than this, where the low bits would no longer tell.
const LEAD_MAX: u64 = 1 << 14;

/// The counters that have been taken from one source. They begin at random, and the source learns where from a pong.
/// So nothing that was recorded before either end's restart passes after it.
pub(super) struct Counters {
    highest: u64,
    taken: [u64; WINDOW as usize / 64],
}

impl Counters {
    pub(super) fn new(random: u64) -> Self {
        Self { highest: random / 2 + (1 << 16), taken: [u64::MAX; _] }
    }

    pub(super) fn highest(&self) -> u64 {
        self.highest
    }

    /// Takes the nearest counter that has these low bits, if it is new and `is_true` of it.
    pub(super) fn take(&mut self, low: u16, is_true: impl FnOnce(u64) -> bool) -> bool {
        let ahead = low.wrapping_sub(self.highest as u16) as i16;
        let counter = self.highest.wrapping_add_signed(ahead.into());
        let place = |counter: u64| ((counter % WINDOW / 64) as usize, 1 << (counter % 64));
        let (word, bit) = place(counter);
        let is_new = ahead > 0 || counter + WINDOW > self.highest && self.taken[word] & bit == 0;
        if !is_new || !is_true(counter) {
            return false;
        }
        for (word, bit) in (self.highest + 1..counter).take(WINDOW as usize).map(place) {
            self.taken[word] &= !bit;
        }
        self.taken[word] |= bit;
        self.highest = self.highest.max(counter);
        true
    }
}

/// The last counter that a source has used, once its peer has said which is the `highest` that it has taken.
pub(super) fn resynchronised(used: Option<u64>, highest: u64) -> u64 {
    used.filter(|used| used.wrapping_sub(highest) < LEAD_MAX).unwrap_or(highest)
}

/// Bytes a second, which fade over [`CARRIED_SPAN`].
#[derive(Clone, Copy, Default)]
pub(super) struct Rate {
    per_s: f64,
    at: Time,
}

impl Rate {
    fn at(&self, now: Time) -> f64 {
        self.per_s * (-now.saturating_sub(self.at).div_duration_f64(CARRIED_SPAN)).exp()
    }

    pub(super) fn add(&mut self, bytes: usize, now: Time) {
        let per_s = if now == self.at { self.per_s } else { self.at(now) };
        *self = Self { per_s: per_s + bytes as f64 / CARRIED_SPAN.as_secs_f64(), at: now };
    }

    /// Adds a source's frame, unless that source has had its share of a relay whose own rate is `own`.
    pub(super) fn admit(&mut self, bytes: usize, own: &Self, now: Time) -> bool {
        let has_room = self.at(now) < CARRIED_MIN.max(CARRIED_TIMES_OWN * own.at(now));
        if has_room {
            self.add(bytes, now);
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn each_counter_passes_once_through_loss_disorder_and_replays() {
        for seed in 0..20 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (mut counters, mut taken) = (Counters::new(rng.random()), BTreeSet::new());
            let (first, mut sent) = (counters.highest(), counters.highest());
            for _ in 0..20_000 {
                sent += if rng.random_bool(0.01) { rng.random_range(1..3000) } else { 1 };
                let back = [0, rng.random_range(0..1200), 1 << 16][rng.random_range(0..3)];
                let counter = sent - back;
                let is_due =
                    counter > first && counter + WINDOW > counters.highest() && taken.insert(counter);
                assert_eq!(counters.take(counter as u16, |guess| guess == counter), is_due, "seed {seed}");
            }
        }
    }

    #[test]
    fn a_source_keeps_its_count_unless_one_end_has_restarted() {
        assert_eq!(resynchronised(Some(1050), 1000), 1050);
        assert_eq!([None, Some(7), Some(90_000)].map(|used| resynchronised(used, 1000)), [1000; 3]);
    }
}

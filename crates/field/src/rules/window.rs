//! One gauge's recent values, in a fixed number of buckets however fast it reports.

use std::collections::VecDeque;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Measurement;

use super::{Moment, Take};

/// A window is cut into this many buckets, and so reaches back by up to a sixtieth more than its length.
const BUCKETS: u64 = 60;

/// A quantity in millionths of its unit. Integers add up the same on every machine.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Millionths(pub i64);

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Window {
    /// Oldest first.
    buckets: VecDeque<Bucket>,
    latest: Sample,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Bucket {
    /// The gauge's time, divided by the buckets' width.
    tick: u64,
    sum: i64,
    least: Sample,
    most: Sample,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Sample {
    value: i64,
    index: u64,
}

impl Millionths {
    /// Finer digits are dropped, and what is too large becomes the largest that fits.
    pub(super) fn of(measured: &Measurement) -> Self {
        let power = i32::from(measured.exponent) + 6;
        let (value, scale) = (i64::from(measured.value), 10i64.saturating_pow(power.unsigned_abs()));
        Self(if power < 0 { value / scale } else { value.saturating_mul(scale) })
    }
}

/// As a decimal, with no trailing zeros.
impl fmt::Display for Millionths {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, size) = (if self.0 < 0 { "-" } else { "" }, self.0.unsigned_abs());
        let digits = format!("{sign}{}.{:06}", size / 1_000_000, size % 1_000_000);
        f.pad(digits.trim_end_matches('0').trim_end_matches('.'))
    }
}

impl Window {
    /// A time a little before the newest counts as the newest. A jump by more than the window, either
    /// way, starts it afresh, so that one wild timestamp cannot freeze it.
    pub(super) fn push(&mut self, window_ms: u64, at: Moment, value: Millionths) {
        let sample = Sample { value: value.0, index: at.index };
        self.latest = sample;
        let Some(tick) = at.time_ms.checked_div(window_ms.div_ceil(BUCKETS)) else { return };
        if self.buckets.back().is_some_and(|newest| newest.tick.saturating_sub(tick) > BUCKETS) {
            self.buckets.clear();
        }
        self.buckets.retain(|bucket| tick.saturating_sub(bucket.tick) <= BUCKETS);
        match self.buckets.back_mut().filter(|newest| newest.tick >= tick) {
            Some(newest) => {
                newest.sum = newest.sum.saturating_add(sample.value);
                (newest.least, newest.most) = (newest.least.min(sample), newest.most.max(sample));
            }
            None => self.buckets.push_back(Bucket { tick, sum: sample.value, least: sample, most: sample }),
        }
    }

    pub(super) fn figure(&self, take: Take) -> Millionths {
        Millionths(match take {
            Take::Latest => self.latest.value,
            Take::Rise => self.latest.value.saturating_sub(self.least().value),
            Take::Sum => self.buckets.iter().map(|bucket| bucket.sum).fold(0, i64::saturating_add),
        })
    }

    /// The latest reading, then for a rise the one that it is measured from, and for a sum the largest of
    /// each bucket.
    pub(super) fn evidence(&self, take: Take) -> Vec<u64> {
        let earlier: Vec<_> = match take {
            Take::Latest => Vec::new(),
            Take::Rise => vec![self.least()],
            Take::Sum => {
                self.buckets.iter().map(|bucket| bucket.most).filter(|most| most.value != 0).collect()
            }
        };
        let earlier = earlier.into_iter().filter(|sample| *sample != self.latest);
        [self.latest].into_iter().chain(earlier).map(|sample| sample.index).collect()
    }

    fn least(&self) -> Sample {
        self.buckets.iter().map(|bucket| bucket.least).min().unwrap_or(self.latest)
    }
}

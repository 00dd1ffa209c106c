//! How long an answer usually takes, and when to stop expecting it.

use std::time::Duration;

/// A running mean and deviation, as TCP keeps for its round trip (RFC 6298).
pub(super) struct Estimate {
    mean: Duration,
    deviation: Duration,
    floor: Duration,
    cap: Duration,
}

impl Estimate {
    /// From a request to its first answer.
    pub(super) fn round_trip() -> Self {
        let ms = Duration::from_millis;
        Self { mean: ms(40), deviation: ms(10), floor: ms(70), cap: ms(1_000) }
    }

    /// From a request to its receipt. The cap leaves time for another node within the 3 s promise.
    pub(super) fn latency(pace: Duration) -> Self {
        let ms = Duration::from_millis;
        let mean = ms(250) + pace * 3 / 2;
        Self { mean, deviation: mean / 8, floor: ms(400), cap: ms(1_800) }
    }

    pub(super) fn learn(&mut self, sample: Duration) {
        // One outage must not colour the next minute.
        let sample = sample.min(self.limit() * 3 / 2);
        self.deviation = (self.deviation * 3 + self.mean.abs_diff(sample)) / 4;
        self.mean = (self.mean * 3 + sample) / 4;
    }

    pub(super) fn typical(&self) -> Duration {
        self.mean
    }

    /// How long to wait before taking the answer as lost.
    pub(super) fn limit(&self) -> Duration {
        (self.mean + (self.deviation * 4).max(self.mean / 2)).clamp(self.floor, self.cap)
    }
}

//! How far apart a gateway's requests to one node leave.
//!
//! A request costs a node many times what a reading does. So the longer a node takes over its first answers, the more
//! readings gather for the next request. A process that speaks for one sensor never waits here.

use std::time::Duration;

use tidewatch_proof::SensorId;
use tokio::time::Instant;

use crate::api::BATCH_ENTRIES_MAX;

/// After a request for so many sensors, the next waits at least this long. That takes a thousand readings a second for one node.
const CROWD_SENSORS_MIN: usize = 8;
const GATHERING: Duration = Duration::from_millis(8);
/// The gap is so many times the node's delay, within a limit.
const GAP_DELAYS: u32 = 4;
const GAP_MAX: Duration = Duration::from_millis(250);
/// The requests that may leave with no gap after a lull.
const BURST: u32 = 4;

#[derive(Default)]
pub(super) struct Spacing {
    /// The quickest first answer, which is taken for the round trip, and how much longer they have lately taken.
    quickest: Option<Duration>,
    delay: Duration,
    /// When the requests so far would all have left, each after a gap.
    paid_at: Option<Instant>,
    last_sensor: Option<SensorId>,
    /// When the next may leave.
    pub(super) next_at: Option<Instant>,
}

impl Spacing {
    /// Notes a request for so many sensors and entries. One that is half full would gain little by more.
    pub(super) fn sent(&mut self, first: SensorId, sensors: usize, entries: usize, now: Instant) {
        let is_shared = self.last_sensor.replace(first).is_some_and(|last| last != first) || sensors > 1;
        self.next_at = (is_shared && entries < BATCH_ENTRIES_MAX / 2).then(|| {
            let gap = (self.delay * GAP_DELAYS).min(GAP_MAX);
            let owed = self.paid_at.map_or(Duration::ZERO, |at| at - now).min(gap * BURST) + gap;
            self.paid_at = Some(now + owed);
            now + owed.saturating_sub(gap * BURST).max(GATHERING * u32::from(sensors >= CROWD_SENSORS_MIN))
        });
    }

    /// Notes how long a request's first answer took.
    pub(super) fn answered(&mut self, took: Duration) {
        // It creeps up, so that a path that has turned longer does not pass for a busy node for ever.
        let quickest = self.quickest.map_or(took, |it| took.min(it + took.saturating_sub(it) / 256));
        (self.quickest, self.delay) = (Some(quickest), (self.delay * 3 + (took - quickest).min(GAP_MAX)) / 4);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds between the last two of many requests, each of which leaves as soon as it may.
    fn gap_ms(spacing: &mut Spacing, took_ms: u64, sensors: u32, entries: usize) -> u128 {
        let (mut now, mut gap) = (spacing.next_at.unwrap_or_else(Instant::now), Duration::ZERO);
        for turn in 0..40 {
            spacing.sent(SensorId(turn % sensors), 1, entries, now);
            spacing.answered(Duration::from_millis(took_ms));
            gap = spacing.next_at.map_or(Duration::ZERO, |at| at - now);
            now += gap;
        }
        gap.as_millis()
    }

    #[test]
    fn a_gateway_spares_a_node_while_it_is_busy_and_not_because_it_is_far() {
        let mut spacing = Spacing::default();
        assert_eq!([600, 800, 600].map(|took_ms| gap_ms(&mut spacing, took_ms, 100, 1)), [0, 250, 0]);
    }

    #[test]
    fn neither_one_gauge_nor_a_backlog_waits() {
        let mut spacing = Spacing::default();
        spacing.answered(Duration::ZERO);
        assert_eq!([gap_ms(&mut spacing, 200, 1, 1), gap_ms(&mut spacing, 200, 100, 256)], [0, 0]);
    }
}

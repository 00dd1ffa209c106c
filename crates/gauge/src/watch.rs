//! When a row without a time came.
//!
//! While the gauge watches its input, that is when the row is read. Otherwise it may be any time since the gauge last
//! looked, and the row gets the earliest: an old level that passed for the present one could open a gate.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::now_ms;

/// How often a running gauge looks at an input that is silent.
pub(crate) const LOOK_PERIOD: Duration = Duration::from_secs(5);
/// How long a row may have waited and still count as new: at a start, and in a running gauge.
const MARGINS_MS: (i64, i64) = (2_000, 10_000);

/// The time for rows that have none.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Arrival {
    pub(crate) time_ms: u64,
    /// Whether they may have come at any later time too.
    pub(crate) is_earliest: bool,
}

/// When an input was last seen to hold nothing, if that is known.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Watch {
    /// By a clock that nobody sets, and that goes on while the machine sleeps.
    seen: Option<i64>,
    is_running: bool,
}

impl Arrival {
    pub(crate) fn now() -> Self {
        Self { time_ms: now_ms(), is_earliest: false }
    }

    /// Moves on to the next of the rows that have waited. Equal ones of one time would pass for copies.
    pub(crate) fn next(&mut self) -> Self {
        self.time_ms += 1;
        *self
    }
}

impl Watch {
    pub(crate) fn now() -> Self {
        Self { seen: Some(read(ClockId::Boottime)), is_running: true }
    }

    /// From the [`Self::time_ms`] of an earlier gauge.
    pub(crate) fn resume(time_ms: Option<u64>) -> Self {
        Self::aged(time_ms.map(|time_ms| now_ms().wrapping_sub(time_ms).cast_signed()))
    }

    /// From a file's time, in seconds and nanoseconds.
    pub(crate) fn of_file((seconds, nanoseconds): (i64, i64)) -> Self {
        // The clocks are read in this order so that a pause between them errs towards the past. Rounding each of them,
        // and the step to the first row, can add 3 ms.
        let since_boot = read(ClockId::Boottime);
        let age_ms = read(ClockId::Realtime).saturating_sub(millis(seconds, nanoseconds)).max(0);
        Self { seen: Some(since_boot - age_ms.saturating_add(3)), is_running: false }
    }

    fn aged(age_ms: Option<i64>) -> Self {
        Self { seen: age_ms.map(|age_ms| read(ClockId::Boottime) - age_ms.max(0)), is_running: false }
    }

    pub(crate) fn time_ms(self) -> Option<u64> {
        Some(now_ms().saturating_add_signed(self.seen? - read(ClockId::Boottime)))
    }

    /// The arrival of what the input holds now, if that may have waited.
    pub(crate) fn lapse(self) -> Option<Arrival> {
        let margin_ms = if self.is_running { MARGINS_MS.1 } else { MARGINS_MS.0 };
        let arrival = Arrival { time_ms: self.time_ms()?, is_earliest: true };
        (read(ClockId::Boottime) - self.seen? > margin_ms).then_some(arrival)
    }

    /// The same for an input whose last row was `written` no sooner than this, and just then if that `is_exact`.
    pub(crate) fn lapse_of(self, written: Self, is_exact: bool) -> Option<Arrival> {
        // Rows of that very write may have been read already. A time long before the last look is wrong.
        let is_exact = is_exact && written.seen.is_some_and(|it| Some(it + MARGINS_MS.0) >= self.seen);
        let later = if written.seen > self.seen { written } else { self };
        later.lapse().map(|arrival| Arrival { is_earliest: !is_exact, ..arrival })
    }

    /// Whether a running gauge has looked lately.
    pub(crate) fn is_kept(self) -> bool {
        self.is_running && self.lapse().is_none()
    }
}

fn read(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    millis(time.tv_sec, time.tv_nsec)
}

fn millis(seconds: i64, nanoseconds: i64) -> i64 {
    seconds.saturating_mul(1_000).saturating_add(nanoseconds / 1_000_000)
}

//! When a row without a time came.
//!
//! **It gets the earliest time at which it can have reached the input,** since an old level that passed for the present one
//! could open a gate. While the gauge watches, that is when the row is read. Otherwise it is the gauge's last look, or the
//! input's making if it has never looked. The time of an input's last write speaks only for its very last line, and
//! for rows just before that which it outdates.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::time::{ClockId, clock_gettime};

use crate::now_ms;

/// How often a running gauge looks at an input that is silent.
pub(crate) const LOOK_PERIOD: Duration = Duration::from_secs(5);
/// A running gauge keeps watch as long as its looks are no further apart than this.
const MARGIN_MS: i64 = 10_000;
/// A file's time may be so far behind its write, as on FAT.
const TIME_STEP_MS: i64 = 2_000;
/// A date is near if its row cannot have come more than this after it, by its input's last write.
pub(crate) const NEAR_MS: u64 = 10_000;
/// The same for an input that shows no such time, where the gauge's own start and delays count too.
const NEAR_BY_CLOCK_MS: u64 = 60_000;

/// The time for rows that have none.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Arrival {
    pub(crate) time_ms: u64,
    pub(crate) fit: Fit,
    /// How much later the last of their bytes was written, if that is known.
    pub(crate) last_after_ms: Option<u32>,
}

/// How a date stands to the time at which its row came.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Fit {
    Exact,
    /// The row may have come a little later.
    Near,
    /// It may have come much later.
    Early,
    /// It may have come at any earlier time.
    Unknown,
}

/// When an input was last seen to hold nothing, if that is known.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Watch {
    /// By a clock that nobody sets, and that goes on while the machine sleeps.
    seen: Option<i64>,
    is_running: bool,
}

impl Arrival {
    pub(crate) fn now() -> Self {
        Self::at(now_ms())
    }

    pub(crate) fn at(time_ms: u64) -> Self {
        Self { time_ms, fit: Fit::Exact, last_after_ms: None }
    }

    /// That of the last byte.
    pub(crate) fn last(self) -> Self {
        self.last_after_ms.map_or(self, |after_ms| Self::at(self.time_ms + u64::from(after_ms)))
    }

    /// That of the next of the bytes that have waited, and whether those reach their end. Each part gets a millisecond of
    /// its own, since equal rows of one time would pass for copies.
    pub(crate) fn next(&mut self, is_last: bool) -> Self {
        self.time_ms += 1;
        self.last_after_ms = self.last_after_ms.map(|after_ms| after_ms.saturating_sub(1));
        let is_far = match self.last_after_ms {
            Some(after_ms) => u64::from(after_ms) > NEAR_MS,
            None => now_ms() > self.time_ms + NEAR_BY_CLOCK_MS,
        };
        if self.fit == Fit::Near && is_far {
            self.fit = Fit::Early;
        }
        Self { last_after_ms: self.last_after_ms.filter(|_| is_last), ..*self }
    }
}

impl Watch {
    pub(crate) fn now() -> Self {
        Self { seen: Some(read(ClockId::Boottime)), is_running: true }
    }

    /// From the [`Self::time_ms`] of an earlier gauge.
    pub(crate) fn resume(time_ms: Option<u64>) -> Self {
        let since_boot = read(ClockId::Boottime);
        let age_ms = time_ms.map(|time_ms| now_ms().wrapping_sub(time_ms).cast_signed());
        Self { seen: age_ms.map(|age_ms| since_boot - age_ms.max(0)), is_running: false }
    }

    /// From a file's time, in seconds and nanoseconds.
    pub(crate) fn of_file((seconds, nanoseconds): (i64, i64)) -> Self {
        // The clocks are read in this order so that a pause between them errs towards the past. Rounding each of them,
        // and the step to the first row, can add 3 ms.
        let since_boot = read(ClockId::Boottime);
        let age_ms = read(ClockId::Realtime).saturating_sub(millis(seconds, nanoseconds)).max(0);
        Self { seen: Some(since_boot - age_ms.saturating_add(3)), is_running: false }
    }

    /// When this process was made, which was before a shell opened its standard input for it.
    pub(crate) fn of_process() -> Option<Self> {
        let fields = std::fs::read_to_string("/proc/self/stat").ok()?;
        let ticks: u64 = fields.rsplit(") ").next()?.split(' ').nth(19)?.parse().ok()?;
        let seen = (ticks * 1_000).checked_div(rustix::param::clock_ticks_per_second())?.cast_signed();
        Some(Self { seen: Some(seen), is_running: false })
    }

    pub(crate) fn time_ms(self) -> Option<u64> {
        Some(now_ms().saturating_add_signed(self.seen? - read(ClockId::Boottime)))
    }

    /// How long after an `earlier` one this is.
    pub(crate) fn since(self, earlier: Self) -> Duration {
        let span_ms = self.seen.zip(earlier.seen).map_or(0, |(later, earlier)| later.saturating_sub(earlier));
        Duration::from_millis(span_ms.try_into().unwrap_or(0))
    }

    /// This one if it is known.
    pub(crate) fn or(self, other: Self) -> Self {
        if self.seen.is_some() { self } else { other }
    }

    /// The arrival of what the input holds now, if that may have waited.
    pub(crate) fn lapse(self) -> Option<Arrival> {
        self.time_ms().filter(|_| !self.is_kept()).map(|it| Arrival { fit: Fit::Near, ..Arrival::at(it) })
    }

    /// The arrival of what has waited in an input that was last `written` to then.
    pub(crate) fn lapse_until(self, written: Self) -> Option<Arrival> {
        let Some(seen) = self.seen else {
            return Some(Arrival { time_ms: written.time_ms()?, fit: Fit::Unknown, last_after_ms: Some(0) });
        };
        // A time long before the last look is wrong. No rule looks back as far as the longest span.
        let is_right = written.seen >= Some(seen - TIME_STEP_MS);
        let span_ms = written.since(self).as_millis() as u64;
        let after_ms = u32::try_from(span_ms).unwrap_or(u32::MAX);
        let time_ms = self.time_ms()? + span_ms - u64::from(after_ms);
        Some(Arrival { time_ms, fit: Fit::Near, last_after_ms: is_right.then_some(after_ms) })
    }

    /// Whether a running gauge has looked lately.
    pub(crate) fn is_kept(self) -> bool {
        self.is_running && self.seen >= Some(read(ClockId::Boottime) - MARGIN_MS)
    }
}

fn read(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    millis(time.tv_sec, time.tv_nsec)
}

fn millis(seconds: i64, nanoseconds: i64) -> i64 {
    seconds.saturating_mul(1_000).saturating_add(nanoseconds / 1_000_000)
}

//! What is stated of one gauge's timing, by the roster and by the rule. Nothing is learned from its readings.

use tidewatch_proof::SensorRecord;

use crate::order::Row;
use crate::{Limits, Rule, SLACK_MS, Take};

/// What a gauge may take beyond its periods, for its reading to be logged and for the time to be proved.
const GRACE_MS: i64 = 30_000;
/// The longest to wait for a reading unless more is stated. It is enough for a gauge that reports every 15 minutes.
pub(crate) const PATIENCE_MS: i64 = 20 * 60_000;
const DEFAULT_PERIOD_MS: i64 = SensorRecord::DEFAULT_PERIOD.as_millis() as i64;

/// A rule, with the thresholds and the period of one of its gauges at some index.
#[derive(Clone, Copy)]
pub(crate) struct Terms<'a> {
    pub(crate) rule: &'a Rule,
    pub(crate) limits: Limits,
    /// As the roster states it.
    pub(crate) period_ms: Option<i64>,
}

impl Terms<'_> {
    /// Whether the roster gives a period, or the rule a `silent_after`.
    pub(crate) fn are_stated(self) -> bool {
        self.period_ms.or(self.rule.silent_after_ms).is_some()
    }

    /// How long after a reading the next is missing.
    pub(crate) fn limit_ms(self) -> i64 {
        let longest = PATIENCE_MS.max(self.period_ms.map_or(0, |ms| ms + ms / 3));
        self.rule.silent_after_ms.unwrap_or(self.time_to_miss_ms(2).min(longest))
    }

    /// The limit, where a short one is not the safe side.
    pub(crate) fn patience_ms(self) -> i64 {
        if self.are_stated() { self.limit_ms() } else { PATIENCE_MS }
    }

    /// How long it takes until so many readings are missing, by its period.
    pub(crate) fn time_to_miss_ms(self, readings: i64) -> i64 {
        readings * self.period_ms.unwrap_or(DEFAULT_PERIOD_MS) + GRACE_MS
    }

    /// The longest step between dates that has no room for a further row. A `silent_after` alone leaves that open.
    pub(crate) fn on_time_ms(self) -> Option<i64> {
        let default = self.rule.silent_after_ms.is_none().then_some(DEFAULT_PERIOD_MS);
        self.period_ms.or(default).map(|ms| ms + ms / 2)
    }

    /// Whether a step of log time is that from one row to the next. Log time is too coarse to show so for a fast gauge.
    pub(crate) fn is_one_period(self, elapsed_ms: i64) -> bool {
        self.period_ms.is_some_and(|ms| (elapsed_ms - ms).abs() <= SLACK_MS.min(ms / 4))
    }

    /// Whether rain under the date of the row just before is more rain. If the gauge keeps to a period, another value is a correction.
    pub(crate) fn is_tip(self, it: &Row) -> bool {
        it.is_copy || self.on_time_ms().is_none()
    }

    /// The longest step between dates that is no hole. A level is only a sample, but every row of a sum counts.
    pub(crate) fn step_ms_max(self) -> i64 {
        self.on_time_ms().filter(|_| self.rule.take == Take::Sum).unwrap_or(self.limit_ms())
    }
}

//! Whether a gauge has fallen silent, by log time.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{LogTime, SensorId, Update};

use crate::enrolled::NEWEST;
use crate::gauge::{date, millis};
use crate::pace::Pace;
use crate::{Moment, Rule};

/// A gauge's last valid reading, until its silence has been told.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Heard {
    pub(crate) at: Moment,
    /// The log time since which the log has been open to it.
    since: LogTime,
    pace: Pace,
}

impl Heard {
    pub(crate) fn new(at: Moment, logged: LogTime, before: Option<&Self>) -> Self {
        let mut pace = before.map(|it| it.pace).unwrap_or_default();
        pace.take(date(at.time_ms), millis(logged).unwrap_or(date(at.time_ms)));
        Self { at, since: logged, pace }
    }

    /// Whether it is not overdue, even by the pace that it has shown. That pace raises no alert.
    pub(crate) fn is_alive(&self, rule: &Rule, sensor: SensorId, now: LogTime) -> bool {
        let missed = (rule.above.0 + 999_999) / 1_000_000;
        let due = rule.paced_ms(sensor, NEWEST, &self.pace, missed).zip(millis(self.since));
        !self.is_overdue(rule, sensor, now)
            && millis(now).is_some_and(|now| due.is_none_or(|(ms, since)| now - since <= ms))
    }

    /// Takes a step of log time. If that was a leap, the valley was down or had no time, which is no gauge's fault.
    pub(crate) fn pass(&mut self, from: LogTime, to: LogTime) {
        if !Update::is_step(from, to) {
            self.since = to;
        }
    }

    pub(crate) fn is_overdue(&self, rule: &Rule, sensor: SensorId, now: LogTime) -> bool {
        self.due(rule, sensor).is_some_and(|due| millis(now) > Some(due))
    }

    /// The log time after which it counts as silent.
    pub(crate) fn due(&self, rule: &Rule, sensor: SensorId) -> Option<i64> {
        Some(millis(self.since)?.saturating_add(rule.silence_ms(sensor, self.at.index)))
    }
}

//! Whether a gauge has fallen silent, by log time.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{LogTime, SensorId, Update};

use crate::gauge::millis;
use crate::{Moment, Rule};

/// A gauge's last valid reading, until its silence has been told.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Heard {
    pub(crate) at: Moment,
    /// The log time since which the log has been open to it.
    pub(crate) since: LogTime,
}

impl Heard {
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

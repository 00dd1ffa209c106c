//! Whether a gauge has fallen silent, by log time.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{LogTime, SensorId};

use crate::gauge::millis;
use crate::{Moment, Rule, SLACK_MS};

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
        let step = millis(from).zip(millis(to)).map(|(from, to)| to - from);
        if from.era() != to.era() || step.is_none_or(|ms| ms > SLACK_MS) {
            self.since = to;
        }
    }

    pub(crate) fn is_overdue(&self, rule: &Rule, sensor: SensorId, now: LogTime) -> bool {
        let silence = millis(self.since).zip(millis(now)).map(|(since, now)| now - since);
        silence > Some(rule.silence_ms(sensor, self.at.index))
    }
}

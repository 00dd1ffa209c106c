//! Whether a gauge has fallen silent, by log time.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{LogTime, SensorId, Steps};

use crate::rule::NEWEST;
use crate::time::millis;
use crate::{Moment, Rule};

/// The longest that a gauge gets to find the valley again after a short outage.
const RETURN_MS_MAX: i64 = 60_000;
/// The longest that short outages put an alert off. Log time moves just so in a valley that rests.
const DELAY_MS_MAX: i64 = 180_000;

/// A gauge's last valid reading, until its silence has been told.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Heard {
    pub(crate) at: Moment,
    /// The log time since which the log has been open to it.
    since: LogTime,
    /// Until when it has to find the valley again, after short outages.
    back_by: i64,
    /// Whether it is a sign of life. One that is hidden, in doubt or older than a suspension only puts the alert off.
    pub(crate) is_sure: bool,
    /// Whether it may follow a gap that is before the start. That bears on no document.
    may_follow_gap: bool,
}

impl Heard {
    pub(crate) fn new(at: Moment, logged: LogTime, is_sure: bool, may_follow_gap: bool) -> Self {
        Self { at, since: logged, back_by: 0, is_sure, may_follow_gap }
    }

    /// Whether it is on time, by the default period if it has none, and with no allowance for short outages.
    pub(crate) fn is_alive(&self, rule: &Rule, sensor: SensorId, now: LogTime) -> bool {
        let (terms, missed) = (rule.terms(sensor, NEWEST), (rule.periods() + 999_999) / 1_000_000);
        let by_default = if terms.are_stated() { i64::MAX } else { terms.time_to_miss_ms(missed) };
        let most = by_default.min(rule.silence_ms(sensor, self.at.index));
        self.is_sure
            && !self.may_follow_gap
            && millis(now).is_some_and(|now| millis(self.since).is_none_or(|since| now - since <= most))
    }

    /// Takes a step of log time. If that was a leap, the valley was down or had no time, which is no gauge's fault.
    pub(crate) fn pass(&mut self, rule: &Rule, sensor: SensorId, from: LogTime, to: LogTime) {
        if !Steps::Coarse.spans(from, to) {
            self.since = to;
        } else if !Steps::Fine.spans(from, to)
            && let [Some(since), Some(from), Some(to)] = [self.since, from, to].map(millis)
        {
            let (limit, skipped) =
                (rule.silence_ms(sensor, self.at.index), to - from - LogTime::PERIOD.as_millis() as i64);
            // It has its time again only once. Further outages merely do not count.
            let has_had_it = self.back_by > since.saturating_add(limit);
            self.back_by = if has_had_it { self.back_by + skipped } else { to + limit.min(RETURN_MS_MAX) };
        }
    }

    pub(crate) fn is_overdue(&self, rule: &Rule, sensor: SensorId, now: LogTime) -> bool {
        self.due(rule, sensor).is_some_and(|due| millis(now) > Some(due))
    }

    /// The log time after which it counts as silent.
    pub(crate) fn due(&self, rule: &Rule, sensor: SensorId) -> Option<i64> {
        let limit = rule.silence_ms(sensor, self.at.index);
        let due = millis(self.since)?.saturating_add(limit);
        let due = self.back_by.clamp(due, due.saturating_add(DELAY_MS_MAX));
        Some(rule.revoked_after(sensor, self.at.index).fold(due, |due, revoked| {
            if revoked.start <= due { due.max(revoked.end.saturating_add(limit)) } else { due }
        }))
    }
}

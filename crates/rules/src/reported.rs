//! The dates that a gauge has reported already, which tell a clock that was set back from a backlog.
//!
//! A backlog fills dates for which the log has no readings, or only a few of them. A clock that was set back goes over
//! the same dates again, at the same pace and with other readings.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Rule;

/// The newest sound readings that have no silence between them.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reported {
    first: i64,
    last: i64,
    steps: i64,
}

impl Reported {
    /// Takes a sound reading's date.
    pub(crate) fn take(&mut self, rule: &Rule, date: i64) {
        *self = if date - self.last <= rule.silent_after_ms {
            Self { last: date, steps: self.steps + 1, ..*self }
        } else {
            Self { first: date, last: date, steps: 0 }
        };
    }

    /// Whether new readings with these dates, each a `step` after the last, cannot have been made among them.
    pub(crate) fn has_no_room_for(&self, rule: &Rule, dates: Range<i64>, step: i64) -> bool {
        let overlap = dates.end.min(self.last) - dates.start.max(self.first);
        overlap > rule.silent_after_ms && step > (self.last - self.first) / self.steps * 2 / 3
    }
}

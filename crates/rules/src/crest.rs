//! The newest word stands: no reading shows a gauge low while a later one is high, lost or hidden.
//!
//! A date that is ahead of its log time proves no wrong clock, since the first rounds after an outage carry a log time from
//! before or within it. So a date is believed unless log time has since moved on, and still falls short of it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::order::Row;
use crate::rule::Terms;
use crate::{SLACK_MS, WRONG_MS_MAX};

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Crest {
    /// The latest date of such a reading, and the log time of the last.
    date: i64,
    logged: i64,
    /// The log time of the last reading that was dated over a minute from it, and the first log time after that.
    untimely: i64,
    timely_since: Option<i64>,
}

impl Crest {
    /// Takes the times of a reading that is high, or may be.
    pub(crate) fn raise(&mut self, date: i64, logged: i64) {
        (self.date, self.logged) = (self.date.max(date), logged);
        if date > logged + SLACK_MS {
            (self.untimely, self.timely_since) = (logged, None);
        }
    }

    pub(crate) fn date(&self) -> Option<i64> {
        (self.date > 0).then_some(self.date)
    }

    /// Takes word that the gauge is low.
    pub(crate) fn end(&mut self) {
        self.date = 0;
    }

    /// Takes any new reading. A clock that was ahead may have dated a backlog too, so it must be seen to be right again.
    pub(crate) fn take(&mut self, terms: Terms<'_>, it: &Row) {
        if !it.is_timely() {
            (self.untimely, self.timely_since) = (it.logged, None);
        } else if it.logged > self.untimely
            && it.logged > *self.timely_since.get_or_insert(it.logged)
            && it.logged - self.untimely > terms.limit_ms() + SLACK_MS
            && self.date > it.logged + SLACK_MS
        {
            self.end();
        }
    }

    /// Whether a reading was made after it. A date that is out by over a day says nothing, and its log time stands in.
    pub(crate) fn is_before(&self, terms: Terms<'_>, it: &Row) -> bool {
        let is_wild = it.logged > self.logged + SLACK_MS && self.date > it.logged + WRONG_MS_MAX;
        it.date() > if is_wild { self.logged + terms.limit_ms() + SLACK_MS } else { self.date }
    }

    pub(crate) fn is_between(&self, before: &Row, it: &Row) -> bool {
        before.date() < self.date && self.date < it.date()
    }
}

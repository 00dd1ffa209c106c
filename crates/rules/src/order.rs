//! Where a reading stands among its gauge's earlier ones.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::SLACK_MS;
use crate::window::{Sample, grow};

/// A reading with both its times, and what is doubtful about it. With none of these doubts it is *in order*.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Row {
    pub(crate) sample: Sample,
    /// Its log time. If it has none, the latest date so far stands in.
    pub(crate) logged: i64,
    pub(crate) has_log_time: bool,
    /// The value of the last reading before it that had its date.
    pub(crate) earlier: Option<i64>,
    /// An earlier reading has its date and value.
    pub(crate) is_copy: bool,
    /// It is dated after its log time.
    pub(crate) is_ahead: bool,
    /// It is dated before a reading that was in order, or has the newest one's date and does not follow that.
    pub(crate) is_late: bool,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Order {
    /// The dates and values of the last readings but for copies, in the log's order, and the latest date of any.
    recent: Arc<VecDeque<(i64, i64)>>,
    latest: i64,
    /// Readings up to this date may be copies of those that are no longer among them.
    pub(crate) forgotten_until: Option<i64>,
    /// The date of the newest reading in order.
    pub(crate) present: i64,
}

impl Row {
    pub(crate) fn date(&self) -> i64 {
        self.sample.at
    }

    pub(crate) fn is_in_order(&self) -> bool {
        !(self.is_copy || self.is_ahead || self.is_late)
    }

    /// How long after its date it was logged, if it has a log time.
    pub(crate) fn delay_ms(&self) -> Option<i64> {
        self.has_log_time.then(|| self.logged - self.date())
    }

    /// Whether it is dated at about its log time.
    pub(crate) fn is_timely(&self) -> bool {
        (self.date() - self.logged).abs() <= SLACK_MS
    }

    /// Whether the gauge's clock and log time have both moved on since another, and by as much.
    pub(crate) fn keeps_pace_with(&self, before: &Self) -> bool {
        let (step, elapsed) = (self.date() - before.date(), self.logged - before.logged);
        step > 0 && elapsed > 0 && (step - elapsed).abs() <= SLACK_MS
    }
}

impl Order {
    /// The values that it remembers under this date, newest first.
    pub(crate) fn values_at(&self, date: i64) -> impl Iterator<Item = i64> {
        let count = if date <= self.latest { self.recent.len() } else { 0 };
        self.recent.range(..count).rev().filter(move |it| it.0 == date).map(|it| it.1)
    }

    /// Whether it remembers no reading between two dates, either by date or as they came.
    pub(crate) fn are_neighbours(&self, first: i64, next: i64) -> bool {
        let dates = || self.recent.iter().map(|it| it.0);
        !dates().any(|it| first.min(next) < it && it < first.max(next))
            || dates().zip(dates().skip(1)).any(|pair| pair == (first, next))
    }

    /// Takes the next reading, and remembers `room` of them.
    pub(crate) fn take(&mut self, sample: Sample, logged: Option<i64>, room: usize) -> Row {
        let has_log_time = logged.is_some();
        let (date, logged) = (sample.at, logged.unwrap_or(sample.at.max(self.present)));
        let earlier = self.values_at(date).next();
        let is_copy = self.values_at(date).any(|value| value == sample.value);
        let follows_others = self.recent.back().is_some_and(|last| last.0 != date);
        let is_late = date < self.present || date == self.present && follows_others;
        let row = Row {
            sample,
            logged,
            has_log_time,
            earlier,
            is_copy,
            is_ahead: date > logged + SLACK_MS,
            is_late,
        };
        if row.is_in_order() {
            self.present = date;
        }
        if !is_copy {
            let recent = Arc::make_mut(&mut self.recent);
            if recent.len() >= room {
                self.forgotten_until = self.forgotten_until.max(recent.pop_front().map(|it| it.0.min(date)));
            }
            grow(recent).push_back((date, sample.value));
            self.latest = self.latest.max(date);
        }
        row
    }
}

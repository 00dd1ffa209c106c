//! Where a reading stands among its gauge's earlier ones.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::recent::Recent;
use crate::window::Sample;
use crate::{SLACK_MS, Take};

/// The bytes in which a gauge's levels are remembered. Rain has no such limit, since a copy or a correction changes a sum.
pub(crate) const LEVEL_BYTES: usize = 2_048;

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
    /// The last readings but for copies.
    recent: Recent,
    /// Readings up to this date may be copies of those that are no longer among them.
    pub(crate) forgotten_until: Option<i64>,
    /// The date of the newest reading in order.
    pub(crate) present: i64,
    ahead: Option<Ahead>,
}

/// The latest date that is ahead of its log time. If that was one from before an outage, the next two will bear it out.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Ahead {
    date: i64,
    logged: i64,
    has_moved_on: bool,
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
    /// The values that it remembers under this date.
    pub(crate) fn values_at(&self, date: i64) -> impl Iterator<Item = i64> {
        self.recent.values_at(date)
    }

    /// Whether it remembers no reading between two dates, either by date or as they came.
    pub(crate) fn are_neighbours(&self, first: i64, next: i64) -> bool {
        let dates = || self.recent.dates();
        !dates().any(|it| first.min(next) < it && it < first.max(next))
            || dates().zip(dates().skip(1)).any(|pair| pair == (first, next))
    }

    /// Takes the next reading.
    pub(crate) fn take(&mut self, sample: Sample, logged: Option<i64>, take: Take) -> Row {
        let has_log_time = logged.is_some();
        let (date, logged) = (sample.at, logged.unwrap_or(sample.at.max(self.present)));
        self.catch_up(logged);
        let (earlier, is_copy) = self
            .values_at(date)
            .fold((None, false), |(_, is_copy), value| (Some(value), is_copy || value == sample.value));
        let follows_others = self.recent.last_date().is_some_and(|last| last != date);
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
        } else if row.is_ahead && self.ahead.is_none_or(|it| it.date < date) {
            self.ahead = Some(Ahead { date, logged, has_moved_on: false });
        }
        if !is_copy {
            let forgotten = self.recent.push(
                date,
                sample.value,
                if take == Take::Sum { usize::MAX } else { LEVEL_BYTES },
            );
            // A wild date must not make every late reading a possible copy.
            self.forgotten_until =
                self.forgotten_until.max(forgotten.map(|it| it.min(date.max(self.present))));
        }
        row
    }

    /// The dates at which its gauge may have arrived.
    pub(crate) fn fronts(&self) -> [i64; 2] {
        [self.present, self.ahead.map_or(self.present, |it| it.date)]
    }

    fn catch_up(&mut self, logged: i64) {
        let Some(ahead) = self.ahead.take_if(|it| it.logged != logged) else { return };
        if ahead.date <= logged + SLACK_MS {
            self.present = self.present.max(ahead.date);
        } else if !ahead.has_moved_on {
            self.ahead = Some(Ahead { logged, has_moved_on: true, ..ahead });
        }
    }
}

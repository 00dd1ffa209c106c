//! What a gauge has said before, and so the class of its next reading.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::window::Sample;
use crate::{LAG_MS, SLACK_MS};

/// The crate's table defines these.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Class {
    /// It `continues` a run if the last reading, a moment ago, repeated the one before its own original.
    Repeat {
        continues: bool,
    },
    Misdated,
    Stray,
    Sound,
}

/// A reading, and what its gauge's history makes of it.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Judged {
    pub(crate) sample: Sample,
    pub(crate) class: Class,
    /// Its log time. If it has none, the latest date so far stands in.
    pub(crate) logged: i64,
    /// Whether it is dated among readings that are forgotten, and so may be a repeat after all.
    pub(crate) may_repeat: bool,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct History {
    /// The dates and values of the newest readings but for repeats, in the log's order.
    recent: VecDeque<(i64, i64)>,
    latest_date: i64,
    forgotten_until: Option<i64>,
    pub(crate) sound_until: i64,
    /// If the last reading was a repeat: its original's place in `recent`, and its own log time.
    repeated: Option<(usize, i64)>,
}

impl Judged {
    /// Whether it is dated at about its log time.
    pub(crate) fn is_timely(&self) -> bool {
        (self.sample.at - self.logged).abs() <= SLACK_MS
    }
}

impl History {
    /// Notes that the log may hold readings up to this date which it has not seen.
    pub(crate) fn begin_at(&mut self, date: i64) {
        self.forgotten_until = Some(date - 1);
    }

    /// Takes the next reading, and remembers `room` of them.
    pub(crate) fn judge(&mut self, sample: Sample, logged: Option<i64>, room: usize) -> Judged {
        let (date, print) = (sample.at, (sample.at, sample.value));
        let logged = logged.unwrap_or(date.max(self.sound_until));
        let next = self.repeated.filter(|(_, then)| logged - then <= LAG_MS).map(|(place, _)| place + 1);
        let next = next.filter(|place| self.recent.get(*place) == Some(&print));
        let original = match next {
            None if date <= self.latest_date => self.recent.iter().rposition(|it| *it == print),
            next => next,
        };
        self.repeated = original.map(|place| (place, logged));
        let class = match original {
            Some(_) => Class::Repeat { continues: next.is_some() },
            None if date > logged + SLACK_MS => Class::Misdated,
            None if date < self.sound_until => Class::Stray,
            None => Class::Sound,
        };
        let may_repeat = Some(date) <= self.forgotten_until;
        if class == Class::Sound {
            self.sound_until = date;
        }
        if original.is_none() {
            if self.recent.len() >= room {
                let forgotten = self.recent.pop_front().map(|(old, _)| old.min(date));
                self.forgotten_until = self.forgotten_until.max(forgotten);
            }
            self.recent.push_back(print);
            self.latest_date = self.latest_date.max(date);
        }
        Judged { sample, class, logged, may_repeat }
    }
}

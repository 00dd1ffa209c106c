//! What a gauge has said before, and so the class of its next reading.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::window::{Sample, grow};
use crate::{LAG_MS, SLACK_MS};

/// A print has the date above so many bits of a hash. Dates fit until the year 2527.
const HASH_BITS: u32 = 20;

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
    /// Whether an earlier reading has its very date and another value, which this one may correct.
    pub(crate) may_correct: bool,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct History {
    /// The prints of the newest readings but for repeats, in the log's order.
    recent: Arc<VecDeque<u64>>,
    latest_date: i64,
    forgotten_until: Option<i64>,
    pub(crate) sound_until: i64,
    /// If the last reading was a repeat: its original's place in `recent`, and its own log time.
    repeated: Option<(usize, i64)>,
}

impl Judged {
    pub(crate) fn is_repeat(&self) -> bool {
        matches!(self.class, Class::Repeat { .. })
    }

    /// How far its date and its log time are from those of another.
    pub(crate) fn since(&self, before: &Self) -> (i64, i64) {
        (self.sample.at - before.sample.at, self.logged - before.logged)
    }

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

    /// Whether it remembers a reading of this date and value.
    pub(crate) fn has(&self, sample: Sample) -> bool {
        sample.at <= self.latest_date && self.recent.contains(&print(sample))
    }

    /// Takes the next reading, and remembers `room` of them.
    pub(crate) fn judge(&mut self, sample: Sample, logged: Option<i64>, room: usize) -> Judged {
        let (date, print) = (sample.at, print(sample));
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
        let has_its_date = |old: &u64| old >> HASH_BITS == print >> HASH_BITS;
        let may_correct =
            original.is_none() && date <= self.latest_date && self.recent.iter().rev().any(has_its_date);
        if class == Class::Sound {
            self.sound_until = date;
        }
        if original.is_none() {
            let recent = Arc::make_mut(&mut self.recent);
            if recent.len() >= room {
                let forgotten = recent.pop_front().map(|old| date.min((old >> HASH_BITS) as i64));
                self.forgotten_until = self.forgotten_until.max(forgotten);
            }
            grow(recent).push_back(print);
            self.latest_date = self.latest_date.max(date);
        }
        Judged { sample, class, logged, may_repeat, may_correct }
    }
}

/// One in a million pairs of values under one date have the same. The second is then a repeat, and so casts doubt.
fn print(Sample { at, value, .. }: Sample) -> u64 {
    let hash = (value ^ at).cast_unsigned().wrapping_mul(0x9e37_79b9_7f4a_7c15);
    at.cast_unsigned() << HASH_BITS | hash >> (64 - HASH_BITS)
}

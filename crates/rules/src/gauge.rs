//! One gauge under one rule: what each of its records shows, and whether it is alive.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Kind, LogTime, Payload, Reading};

use crate::doubt::Doubt;
use crate::high::High;
use crate::low::Low;
use crate::order::{Order, Row};
use crate::rule::Terms;
use crate::time::{date, millis};
use crate::window::{Sample, Window};
use crate::{Record, Rule, SLACK_MS, Vote};

/// A rule remembers this many readings, in equal shares for its gauges, but within [`SHARE`] of each.
const READINGS: usize = 1 << 18;
const SHARE: (usize, usize) = (1 << 6, 1 << 13);

pub(crate) enum Shown {
    High(Vote),
    Fallen,
    Low(Vote),
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gauge {
    order: Order,
    high: High,
    pub(crate) low: Low,
    /// Whether the log may hold records before its first.
    is_joined_late: bool,
    /// Whether it has signed a gap since its last new reading.
    has_signed_gap: bool,
    /// The log time of its last record.
    logged: LogTime,
    life: Life,
    /// By when its last reading in order was logged, and when it last came back from a silence, until it reports again.
    heard: Option<i64>,
    back: Option<i64>,
    /// The limit at that reading.
    limit_ms: i64,
    company: Company,
}

/// The other kinds in its last reading of the rule's kind, and whether each was in the one before that too.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Company(Vec<(u8, bool)>);

/// What its newest reading in order shows of when it was last alive.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
enum Life {
    #[default]
    Unheard,
    /// That reading is dated after its log time, or has none. It is not yet known by when it was logged.
    Unproved {
        index: u64,
        date: i64,
    },
    Misdated,
    /// It was made `at` its date, or when it was logged if that may be earlier.
    Heard {
        index: u64,
        date: i64,
        era: u16,
        at: i64,
    },
}

impl Gauge {
    pub(crate) fn new(is_joined_late: bool) -> Self {
        Self { is_joined_late, ..Self::default() }
    }

    pub(crate) fn take(
        &mut self,
        terms: Terms<'_>,
        Record { index, logged, payload }: Record<'_>,
    ) -> Option<Shown> {
        let rule = terms.rule;
        self.enter(logged);
        let Payload::Reading(reading) = payload else {
            self.gap();
            self.has_signed_gap = true;
            return None;
        };
        if self.company.misses(rule.kind, reading) {
            self.gap();
        }
        let measured = rule.measured(reading)?;
        let sample = Sample { value: rule.figure(measured).0, index, at: date(reading.time_ms) };
        if std::mem::take(&mut self.is_joined_late) {
            self.gap();
        }
        let it = self.order.take(sample, millis(logged), rule.share(READINGS, index).clamp(SHARE.0, SHARE.1));
        if !rule.is_valid(measured) {
            // A failure code that is sent again loses no further reading.
            if !it.is_copy || !it.is_late {
                self.gap();
            }
            return None;
        }
        if !self.high.admits(&it, &self.order) {
            self.low.take_copy(terms, &it, &self.high, &self.order);
            return None;
        }
        if !it.is_copy && !it.is_late {
            self.hear(terms, &it, logged);
        }
        let high = self.high.take(terms, &it, self.order.present);
        let follows_gap = std::mem::take(&mut self.has_signed_gap);
        let is_low = self.low.take(terms, &it, high.is_some(), follows_gap, &self.high);
        match high {
            Some(vote) => Some(Shown::High(vote)),
            None if is_low => self.window(terms).map(|it| Shown::Low(it.vote())),
            None => self.low.has_fallen().then_some(Shown::Fallen),
        }
    }

    /// Takes word that what it has read up to this log time is not to be trusted.
    pub(crate) fn suspend(&mut self, logged: LogTime) {
        self.low.hole(millis(logged).unwrap_or(0));
        self.high.follows_gap = true;
    }

    pub(crate) fn logged_by(&mut self, end: u64, time: LogTime) {
        if let (Life::Unproved { index, date }, Some(latest)) = (self.life, millis(time))
            && index < end
        {
            let heard = Life::Heard { index, date, era: time.era(), at: date.min(latest) };
            self.life = if date <= latest + SLACK_MS { heard } else { Life::Misdated };
            self.note_silence(latest);
        }
    }

    pub(crate) fn logged_after(&mut self, first: u64, time_ms: u64) {
        if let Life::Heard { index, date: dated, at, .. } = &mut self.life
            && *index >= first
        {
            *at = date(time_ms).clamp(*at, *dated);
        }
    }

    /// That of its last new reading.
    fn window<'a>(&'a self, terms: Terms<'a>) -> Option<Window<'a>> {
        Some(self.high.as_they_came.window(terms, self.high.placed(self.low.newest()?.sample)))
    }

    /// The date of its newest reading in order.
    pub(crate) fn present(&self) -> i64 {
        self.order.present
    }

    /// Whether it remembers taking this reading.
    pub(crate) fn has_taken(&self, rule: &Rule, reading: &Reading) -> bool {
        let value = rule.measured(reading).map(|it| rule.figure(it).0);
        self.order.values_at(date(reading.time_ms)).any(|it| Some(it) == value)
    }

    /// Whether it is low, by a reading in order that is dated within the limit of this time or later.
    pub(crate) fn is_low_at(&self, terms: Terms<'_>, time_ms: u64) -> bool {
        let is_recent = |it: Row| it.is_in_order() && date(time_ms) - it.date() <= terms.limit_ms();
        self.low.is_low() && self.low.newest().is_some_and(is_recent)
    }

    /// Whether the log has had nothing from it for too long, which no gauge's clock can hide.
    pub(crate) fn is_lost_at(&self, terms: Terms<'_>, now: LogTime) -> bool {
        let slack_ms = if terms.rule.silent_after_ms.is_some() { SLACK_MS } else { 0 };
        millis(self.logged)
            .zip(millis(now))
            .is_some_and(|(then, now)| now - then > terms.limit_ms() + slack_ms)
    }

    /// Why it may be high, if it may.
    pub(crate) fn doubt(&self, terms: Terms<'_>, now: LogTime) -> Option<Doubt> {
        let is_fresh = |era, at: i64| era == now.era() && millis(now) <= Some(at + terms.limit_ms());
        match self.life {
            _ if now == LogTime::NONE => Some(Doubt::NoTime),
            Life::Unproved { .. } | Life::Misdated => Some(Doubt::Ahead),
            Life::Heard { era, at, .. } if is_fresh(era, at) => {
                let is_low = self.low.is_low() && self.low.newest().is_some_and(|it| !it.is_late);
                if is_low { self.back.map(|_| Doubt::Back) } else { Some(Doubt::NotLow) }
            }
            Life::Heard { era, .. } if is_fresh(era, self.heard.unwrap_or(0)) => Some(Doubt::Behind),
            Life::Heard { .. } | Life::Unheard => Some(Doubt::Overdue),
        }
    }

    /// What ends a silence can have been made as that began, by a clock that was ahead, and then held back until its date.
    /// So the gate waits for a further upload, which is dated after the silence too. That bears on no document.
    fn hear(&mut self, terms: Terms<'_>, it: &Row, logged: LogTime) {
        (self.life, self.limit_ms) =
            (Life::Unproved { index: it.sample.index, date: it.date() }, terms.limit_ms());
        self.back.take_if(|then| it.logged.min(it.date()) > *then);
        self.note_silence(it.logged);
        if !it.is_ahead {
            self.logged_by(u64::MAX, logged);
        }
    }

    fn note_silence(&mut self, logged: i64) {
        if self.heard.replace(logged).is_some_and(|then| logged - then > self.limit_ms + SLACK_MS) {
            self.back = Some(logged);
        }
    }

    /// When log time is set back, or begins before the dates that stood in for it, nothing earlier can be timed.
    fn enter(&mut self, logged: LogTime) {
        let is_before = millis(logged).is_some_and(|now| now + SLACK_MS < self.order.present);
        if logged.era() != self.logged.era() || is_before {
            (self.low, self.order.present, self.back) = (Low::default(), 0, self.back.min(millis(logged)));
            self.low.hole(millis(logged).unwrap_or(0));
        }
        self.logged = logged;
    }

    /// A reading is lost, and may have been made just now.
    fn gap(&mut self) {
        self.suspend(self.logged);
    }
}

impl Company {
    /// Takes a reading, and returns whether it is the rest of a row whose value of this kind has failed. A kind that
    /// has a schedule of its own never shares two readings running with one that then comes alone.
    fn misses(&mut self, kind: Kind, reading: &Reading) -> bool {
        let kinds = || reading.measurements.iter().map(|it| it.kind.0);
        if kinds().any(|it| it == kind.0) {
            let was_there = |other| self.0.iter().any(|(it, _)| *it == other);
            self.0 = kinds().filter(|it| *it != kind.0).map(|it| (it, was_there(it))).collect();
            return false;
        }
        let alone = self.0.extract_if(.., |(other, _)| kinds().any(|it| it == *other));
        alone.filter(|(_, is_usual)| *is_usual).count() > 0
    }
}

//! One gauge under one rule: what each of its records shows, and whether it is alive.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Kind, LogTime, Payload, Reading};

use crate::doubt::Doubt;
use crate::high::High;
use crate::lead::Lead;
use crate::low::Low;
use crate::order::{Order, Row};
use crate::rule::Terms;
use crate::time::{date, millis};
use crate::window::{Sample, Window};
use crate::{Record, Rule, SLACK_MS, Take, Vote};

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
    /// Whether its only reading may follow a gap that is before the start. That bears on no document.
    may_follow_gap: bool,
    /// The log time of its last record.
    logged: LogTime,
    life: Life,
    /// By when its last reading in order was logged, and when it last came back from a silence, until it reports again.
    heard: Option<i64>,
    back: Option<i64>,
    /// The limit at that reading.
    limit_ms: i64,
    company: Company,
    pub(crate) lead: Lead,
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
            self.lose(logged, reading);
        }
        let measured = rule.measured(reading)?;
        let sample = Sample { value: rule.figure(measured).0, index, at: date(reading.time_ms) };
        self.may_follow_gap = self.is_joined_late && reading.number > 1;
        if std::mem::take(&mut self.is_joined_late) {
            self.gap();
        }
        let it = self.order.take(sample, millis(logged), rule.take);
        if !rule.is_valid(measured) {
            // A failure code that is sent again loses no further reading.
            if !it.is_copy || !it.is_late {
                self.lose(logged, reading);
            }
            return None;
        }
        if !self.high.admits(terms, &it, &self.order) {
            self.low.take_copy(terms, &it, &self.high, &self.order);
            return None;
        }
        if !it.is_copy && !it.is_late {
            self.hear(terms, &it, logged);
        }
        let high = self.high.take(terms, &it, self.order.fronts());
        let follows_gap = std::mem::take(&mut self.has_signed_gap);
        let is_low = self.low.take(terms, &it, high.as_ref().map(|it| it.1), follows_gap, &self.high);
        match high {
            Some((vote, _)) => Some(Shown::High(vote)),
            None if is_low => self.window(terms).map(|it| Shown::Low(it.vote())),
            None => self.low.has_fallen().then_some(Shown::Fallen),
        }
    }

    /// Takes word that what it has read up to this log time is not to be trusted.
    pub(crate) fn suspend(&mut self, logged: LogTime) {
        self.low.hole(millis(logged).unwrap_or(0));
        self.high.follows_gap = true;
    }

    /// Takes a reading that is invalid or hidden. The hole reaches its date, however old its log time is.
    pub(crate) fn lose(&mut self, logged: LogTime, reading: &Reading) {
        self.suspend(logged);
        if let Some(logged) = millis(logged) {
            self.low.lose(date(reading.time_ms), logged);
        }
    }

    /// The date up to which a high gauge has not come down. It may be high by another rule's word, with no crest of its own.
    pub(crate) fn crest(&self) -> Option<(i64, LogTime)> {
        Some((self.low.crest().unwrap_or(0).max(self.present()), self.logged)).filter(|(date, _)| *date > 0)
    }

    /// Takes over another watch's [crest](Self::crest), unless it has read as far itself.
    pub(crate) fn inherit(&mut self, (date, logged): (i64, LogTime)) {
        if self.logged == LogTime::NONE {
            self.logged = logged;
        }
        let is_unread = self.front() < date && self.low.crest() < Some(date);
        if is_unread && self.logged.era() == logged.era() {
            self.low.hole(0);
            self.low.lose(date, millis(logged).unwrap_or(0));
        }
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

    /// The same, or a later date that log time has yet to bear out.
    pub(crate) fn front(&self) -> i64 {
        self.order.fronts().into_iter().fold(0, i64::max)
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
                let has_no_period = terms.on_time_ms().is_none() && terms.rule.take == Take::Sum;
                let doubts = [
                    (!is_low || self.may_follow_gap, Doubt::NotLow),
                    (self.back.is_some(), Doubt::Back),
                    (has_no_period, Doubt::NoPeriod),
                    (self.low.rests_on_copies(), Doubt::Copies),
                ];
                doubts.into_iter().find_map(|(applies, doubt)| applies.then_some(doubt))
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

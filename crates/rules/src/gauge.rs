//! One gauge under one rule: what each of its records shows, and whether it is alive.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Kind, LogTime, Payload, Reading, SensorId};

use crate::absence::Absence;
use crate::calm::Calm;
use crate::ebb::Ebb;
use crate::enrolled::NEWEST;
use crate::flood::Detector;
use crate::history::{Class, History, Judged};
use crate::pace::{Habit, Pace, Sampling};
use crate::window::{BUCKETS, Sample};
use crate::{Millionths, Record, Rule, SLACK_MS, Vote};

/// A rule remembers this many readings, in equal shares for its gauges, but within [`SHARE`] of each.
const READINGS: usize = 1 << 20;
const SHARE: (usize, usize) = (1 << 10, 1 << 14);
/// Later dates are taken for this one, so that no sum of times overflows.
const DATE_MAX: u64 = 1 << 60;

pub(crate) enum Shown {
    High(Vote),
    Ebbed,
    Low(Vote),
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gauge {
    history: History,
    detector: Detector,
    pub(crate) ebb: Ebb,
    pub(crate) calm: Calm,
    /// Whether the log may hold records before its first.
    is_late: bool,
    /// The log time of its last record.
    logged: LogTime,
    life: Life,
    pace: Pace,
    sampling: Sampling,
    absence: Absence,
    company: Company,
    resent: Resent,
    /// The log time of its last high reading.
    high_at: i64,
}

/// Until when floods that were sent again would last, if they were new ones after all. It bears on no document.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Resent {
    /// For earlier runs of repeats, and for the last.
    earlier: i64,
    last: i64,
    /// Whether the last began in a flood.
    began_high: bool,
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
    pub(crate) fn new(is_late: bool) -> Self {
        Self { is_late, ..Self::default() }
    }

    /// `alarm` is the log time since which this gauge, or those that it may agree with, have given no cause to be wary.
    pub(crate) fn take(
        &mut self,
        rule: &Rule,
        Record { index, logged, payload }: Record<'_>,
        alarm: &mut Option<i64>,
    ) -> Option<Shown> {
        self.enter(logged);
        let Payload::Reading(reading) = payload else {
            self.gap(rule);
            return None;
        };
        if self.company.misses(rule.kind, reading) {
            self.gap(rule);
        }
        let measured = reading.measurements.iter().find(|it| it.kind == rule.kind)?;
        let sample = Sample { value: Millionths::of(measured).0, index, at: date(reading.time_ms) };
        if std::mem::take(&mut self.is_late) {
            self.history.begin_at(millis(logged).unwrap_or(sample.at));
            self.calm.lose_until(millis(logged).unwrap_or(0));
            self.gap(rule);
        }
        let room = rule.share(READINGS, index).clamp(SHARE.0, SHARE.1) * rule.buckets() / BUCKETS;
        let judged = self.history.judge(sample, millis(logged), room);
        if !rule.is_valid(measured) {
            if judged.class != (Class::Repeat { continues: true }) {
                self.gap(rule);
            }
            return None;
        }
        if matches!(judged.class, Class::Sound | Class::Misdated) {
            self.life = Life::Unproved { index, date: sample.at };
            self.keep_pace(rule, reading.sensor, &judged);
        }
        if judged.class == Class::Sound {
            self.logged_by(u64::MAX, logged);
        }
        self.ebb.note_clock(rule, sample.at, judged.logged);
        let is_wary = alarm.is_some_and(|then| (judged.logged - then).abs() < rule.reach_ms());
        let period = rule.period(reading.sensor, index, &self.sampling);
        let high = self.detector.take(rule, &judged, self.history.sound_until, period, is_wary);
        if high.is_some() || is_wary && judged.class != Class::Sound {
            *alarm = Some(judged.logged);
        }
        let step_max = rule.step_ms_max(period);
        let low = self.calm.take(rule, &judged, high.is_some(), self.ebb.likely_crest, step_max);
        match judged.class {
            Class::Repeat { continues } => {
                self.weigh_repeat(sample.at, continues, judged.logged + rule.window_ms + rule.hold_ms);
                if self.detector.has_counted(sample) && self.detector.most(rule, sample) > rule.clear() {
                    self.ebb.rise(sample.at);
                }
            }
            class if class == Class::Stray || judged.may_repeat => self.ebb.break_off(),
            _ => {
                // A gauge that is always too slow to be surely low must still tell one flood from the next.
                let usual_max = step_max.max(rule.on_time_ms(Some(self.sampling.usual_ms())));
                self.ebb.take(rule, sample.at, self.detector.most(rule, sample), usual_max);
            }
        }
        if high.is_some() {
            self.ebb.rise(sample.at);
            self.high_at = judged.logged;
        } else if let Some(Shown::Low(_)) = low {
            self.ebb.settle();
        }
        let has_ebbed = self.ebb.is_held(rule);
        high.map(Shown::High).or(low).or(has_ebbed.then_some(Shown::Ebbed))
    }

    pub(crate) fn logged_by(&mut self, end: u64, time: LogTime) {
        if let (Life::Unproved { index, date }, Some(latest)) = (self.life, millis(time))
            && index < end
        {
            let heard = Life::Heard { index, date, era: time.era(), at: date.min(latest) };
            self.life = if date <= latest + SLACK_MS { heard } else { Life::Misdated };
            self.absence.logged_by(latest);
        }
    }

    pub(crate) fn logged_after(&mut self, first: u64, time_ms: u64) {
        if let Life::Heard { index, date: dated, at, .. } = &mut self.life
            && *index >= first
        {
            *at = date(time_ms).clamp(*at, *dated);
        }
    }

    /// Whether it has ebbed, and nothing lately suggests that its clock is wrong.
    pub(crate) fn seems_down(&self, rule: &Rule) -> bool {
        self.ebb.is_held(rule) && self.calm.is_orderly(rule, millis(self.logged).unwrap_or(self.present()))
    }

    /// The date of its newest sound reading.
    pub(crate) fn present(&self) -> i64 {
        self.history.sound_until
    }

    /// Whether it remembers taking this reading.
    pub(crate) fn has_taken(&self, rule: &Rule, reading: &Reading) -> bool {
        let value =
            reading.measurements.iter().find(|it| it.kind == rule.kind).map(|it| Millionths::of(it).0);
        value.is_some_and(|value| self.history.has(Sample { value, index: 0, at: date(reading.time_ms) }))
    }

    pub(crate) fn is_low_at(&self, rule: &Rule, time_ms: u64) -> bool {
        self.calm.is_low_at(rule, date(time_ms)) && self.calm.newest_date() <= Some(self.history.sound_until)
    }

    /// Whether the log has had nothing from it for too long, which no gauge's clock can hide.
    pub(crate) fn is_lost_at(&self, rule: &Rule, sensor: SensorId, index: u64, now: LogTime) -> bool {
        let Some((then, now)) = millis(self.logged).zip(millis(now)) else { return false };
        let paced = rule.paced_ms(sensor, index, &self.pace, 2).filter(|_| rule.version >= 4);
        now - then > rule.silent_after_ms + SLACK_MS
            || paced.is_some_and(|ms| now - self.pace.heard_at() > ms)
    }

    /// Why it may be high, if it may.
    pub(crate) fn doubt(&self, rule: &Rule, sensor: SensorId, now: LogTime) -> Option<&'static str> {
        match (self.life, millis(now)) {
            (_, None) => {
                Some("is not known to be alive until the log proves the time, which needs the nodes' clocks")
            }
            (Life::Unproved { .. } | Life::Misdated, _) => Some("dates its readings ahead of the log's time"),
            (Life::Heard { era, at, .. }, Some(ms))
                if era == now.era() && ms - at <= rule.life_ms(sensor, NEWEST, &self.pace) =>
            {
                let may_have_hole =
                    rule.window_ms > 0 && rule.is_hole(sensor, NEWEST, &self.sampling, 0).is_none();
                (!self.calm.is_low_at(rule, at) || may_have_hole || ms < self.resent.until())
                    .then_some("has too few readings in order to show that it is low")
                    .or(self
                        .absence
                        .casts_doubt()
                        .then_some("is back from a silence, and must report again within `silent_after`"))
            }
            (Life::Heard { era, at, .. }, Some(ms))
                if era == now.era() && ms - at <= rule.silent_after_ms =>
            {
                Some(
                    "has no recent reading for the pace that it has shown, and the rule has no `silent_after`",
                )
            }
            _ => Some("has no recent reading"),
        }
    }

    /// Takes a new reading. If its gauge's period shows that others are missing before it, windows and holds begin anew.
    fn keep_pace(&mut self, rule: &Rule, sensor: SensorId, it: &Judged) {
        let (heard, sampled) = (self.pace, self.sampling);
        self.pace.take(rule, it.sample.at, it.logged);
        if it.class == Class::Sound {
            self.sampling.take(it.sample.at);
        }
        let (before, after): (&dyn Habit, &dyn Habit) = if it.class == Class::Sound && rule.version >= 6 {
            (&sampled, &self.sampling)
        } else {
            (&heard, &self.pace)
        };
        // A logger can upload less often than its period, which is then no silence.
        let habit_ms = self.pace.pause_ms().unwrap_or(0).min(rule.silent_after_ms);
        self.absence.take(
            it.sample.at,
            it.logged,
            rule.due_ms(sensor, it.sample.index, &self.pace).max(habit_ms),
        );
        let step = self.calm.newest_date().map_or(0, |last| it.sample.at - last);
        // No pause may vouch for itself. The first two are judged at the third reading, by the shorter.
        let is_hole = rule
            .is_hole(sensor, it.sample.index, before, step)
            .or_else(|| rule.is_hole(sensor, it.sample.index, after, step.max(heard.last_pause_ms())));
        if is_hole == Some(true)
            && !rule.is_rest(sensor, it.sample.index, &heard, step, it.logged)
            && rule.version >= 5
        {
            self.calm.skip(rule, it.logged);
            self.ebb.break_off();
        }
    }

    /// A flood among repeats is excused only if its logger always sends its whole history, and has done so again.
    fn weigh_repeat(&mut self, date: i64, continues: bool, until: i64) {
        // Old floods are remembered as one, which can span the present if some were dated ahead.
        let is_of_flood = date <= self.high_at + SLACK_MS && self.detector.peak_at(date).is_some();
        if !continues {
            self.resent = Resent { earlier: self.resent.until(), last: 0, began_high: is_of_flood };
        } else if self.calm.is_habit && date >= self.present() {
            self.resent.last = 0;
        } else if is_of_flood || self.calm.is_habit && self.resent.began_high {
            self.resent.last = until;
        }
    }

    /// When log time is set back, or begins before the dates that stood in for it, nothing earlier can be timed.
    fn enter(&mut self, logged: LogTime) {
        let is_before = millis(logged).is_some_and(|now| now + SLACK_MS < self.history.sound_until);
        if logged.era() != self.logged.era() || is_before {
            self.calm = Calm::default();
            self.calm.lose_until(millis(logged).unwrap_or(0));
            self.history.sound_until = 0;
            self.resent = Resent::default();
        }
        self.logged = logged;
    }

    fn gap(&mut self, rule: &Rule) {
        self.calm.gap(rule, millis(self.logged).unwrap_or(self.history.sound_until));
        self.detector.follows_gap = true;
        self.ebb.break_off();
    }
}

impl Resent {
    fn until(&self) -> i64 {
        self.earlier.max(self.last)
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

pub(crate) fn date(time_ms: u64) -> i64 {
    time_ms.min(DATE_MAX) as i64
}

pub(crate) fn millis(time: LogTime) -> Option<i64> {
    time.unix_ms().map(date)
}

//! How often a gauge reports, for when neither the rule nor the roster says.
//!
//! A logger may read every second and upload every quarter of an hour, so an *arrival* is all that it logs at one log time.
//! An outage must not pass for its habit: floods break links, and the gauge may drown just afterwards.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::LogTime;

use crate::{Rule, SLACK_MS};

/// So many hold two uploads that each take 40 s.
const ARRIVALS: usize = 16;
/// Two readings may be a fitter's trial.
const READINGS_MIN: u8 = 3;

/// What a gauge's recent pauses show.
pub(crate) trait Habit {
    /// The longest that it has made twice.
    fn pause_ms(&self) -> Option<i64>;

    /// The middle one by dates, or 0 until it has shown its pace.
    fn usual_ms(&self) -> i64;
}

/// How often a gauge takes a reading, however it uploads them.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sampling {
    last_date: Option<i64>,
    /// Newest first. Of those that end in one period of log time only the longest is kept, so that no burst pushes the others out.
    steps_ms: [u32; ARRIVALS],
    count: u8,
}

/// How often it is heard from.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pace {
    readings: u8,
    /// The last one's date and log time.
    last: (i64, i64),
    /// Newest first. Only `count` of them are in use.
    arrivals: [Arrival; ARRIVALS],
    count: u8,
    /// Whether its first upload is over.
    has_waited: bool,
}

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Arrival {
    /// The time between readings, by their dates and by their log times.
    pauses_ms: [u32; 2],
    /// How old the newest reading is as it is logged.
    lag_ms: u32,
}

impl Pace {
    /// Takes a new reading's date and log time.
    pub(crate) fn take(&mut self, rule: &Rule, date: i64, logged: i64) {
        // A step to or from a wrong date is no pause.
        let date = match date > logged + SLACK_MS {
            _ if rule.version < 5 => date,
            true if self.readings == 0 => logged,
            true => self.last.0,
            false => date.max(self.last.0.min(logged + SLACK_MS)),
        };
        let (last_date, last_logged) = std::mem::replace(&mut self.last, (date, logged));
        self.readings = self.readings.saturating_add(1);
        if self.readings == 1 {
            return;
        }
        // Each step of the first upload counts apart, or its longest would pass for a habit.
        self.has_waited |= logged != last_logged;
        let is_first = !self.has_waited && (self.count == 0 || rule.version >= 5);
        if logged != last_logged || is_first {
            self.arrivals.rotate_right(1);
            self.arrivals[0] = Arrival::default();
            self.count = (self.count + 1).min(ARRIVALS as u8);
        }
        let waited = logged - last_logged - LogTime::PERIOD.as_millis() as i64;
        let pauses = [date - last_date, if is_first { date - last_date } else { waited }];
        let pauses_ms = [0, 1].map(|which| bounded(pauses[which]).max(self.arrivals[0].pauses_ms[which]));
        self.arrivals[0] = Arrival { pauses_ms, lag_ms: bounded(logged - date) };
    }

    /// The last reading's log time.
    pub(crate) fn heard_at(&self) -> i64 {
        self.last.1
    }

    /// The longest pause between dates that so many of its arrivals have had, or 0.
    pub(crate) fn rest_ms(&self, arrivals: usize) -> i64 {
        let mut pauses = self.arrivals.map(|it| it.pauses_ms[0]);
        pauses.sort_unstable();
        pauses[ARRIVALS - arrivals].into()
    }

    /// The longest between the dates of its last arrival.
    pub(crate) fn last_pause_ms(&self) -> i64 {
        self.arrivals[0].pauses_ms[0].into()
    }

    /// The least that its readings have lately lagged.
    pub(crate) fn lag_ms(&self) -> i64 {
        let least = self.arrivals[..self.count.into()].iter().map(|it| it.lag_ms).min();
        least.map_or((self.last.1 - self.last.0).max(0), i64::from)
    }
}

impl Habit for Pace {
    /// One outage can show in both of its times, so each is counted apart.
    fn pause_ms(&self) -> Option<i64> {
        let by = |which: usize| {
            second_longest(&mut self.arrivals.map(|it| it.pauses_ms[which])[..self.count.into()])
        };
        (self.readings >= READINGS_MIN).then(|| by(0).max(by(1)))
    }

    fn usual_ms(&self) -> i64 {
        let pauses = &mut self.arrivals.map(|it| it.pauses_ms[0])[..self.count.into()];
        if self.readings >= READINGS_MIN { middle(pauses) } else { 0 }
    }
}

impl Sampling {
    /// Takes a sound reading's date.
    pub(crate) fn take(&mut self, date: i64) {
        let Some(last) = self.last_date.replace(date) else { return };
        let period = LogTime::PERIOD.as_millis() as i64;
        if date / period != last / period || !self.is_shown() {
            self.steps_ms.rotate_right(1);
            self.steps_ms[0] = 0;
            self.count = (self.count + 1).min(ARRIVALS as u8);
        }
        self.steps_ms[0] = self.steps_ms[0].max(bounded(date - last));
    }

    pub(crate) fn shortest_ms(&self) -> Option<i64> {
        self.steps_ms[..self.count.into()].iter().min().filter(|_| self.is_shown()).map(|ms| i64::from(*ms))
    }

    fn is_shown(&self) -> bool {
        self.count + 1 >= READINGS_MIN
    }
}

impl Habit for Sampling {
    fn pause_ms(&self) -> Option<i64> {
        self.is_shown().then(|| second_longest(&mut { self.steps_ms }[..self.count.into()]))
    }

    fn usual_ms(&self) -> i64 {
        if self.is_shown() { middle(&mut { self.steps_ms }[..self.count.into()]) } else { 0 }
    }
}

fn bounded(ms: i64) -> u32 {
    ms.clamp(0, u32::MAX.into()) as u32
}

fn second_longest(pauses: &mut [u32]) -> i64 {
    pauses.sort_unstable();
    pauses[pauses.len().saturating_sub(2)].into()
}

fn middle(pauses: &mut [u32]) -> i64 {
    pauses.sort_unstable();
    pauses[(pauses.len() - 1) / 2].into()
}

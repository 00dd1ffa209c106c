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
        let bounded = |ms: i64| ms.clamp(0, u32::MAX.into()) as u32;
        let waited = logged - last_logged - LogTime::PERIOD.as_millis() as i64;
        let pauses = [date - last_date, if is_first { date - last_date } else { waited }];
        let pauses_ms = [0, 1].map(|which| bounded(pauses[which]).max(self.arrivals[0].pauses_ms[which]));
        self.arrivals[0] = Arrival { pauses_ms, lag_ms: bounded(logged - date) };
    }

    /// The last reading's log time.
    pub(crate) fn heard_at(&self) -> i64 {
        self.last.1
    }

    /// The longest pause that it has lately made twice. One outage can show in both of its times, so each is counted apart.
    pub(crate) fn pause_ms(&self) -> Option<i64> {
        let second_longest = |which: usize| {
            let pauses = &mut self.arrivals.map(|it| it.pauses_ms[which])[..self.count.into()];
            pauses.sort_unstable();
            pauses[pauses.len().saturating_sub(2)]
        };
        (self.readings >= READINGS_MIN).then(|| second_longest(0).max(second_longest(1)).into())
    }

    /// The middle one of its pauses by dates, or 0 until it has shown its pace.
    pub(crate) fn usual_ms(&self) -> i64 {
        let pauses = &mut self.arrivals.map(|it| it.pauses_ms[0])[..self.count.into()];
        pauses.sort_unstable();
        if self.readings >= READINGS_MIN { pauses[(pauses.len() - 1) / 2].into() } else { 0 }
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

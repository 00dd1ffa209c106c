//! How often a gauge reports, for when neither the rule nor the roster says.
//!
//! A logger may read every second and upload every quarter of an hour, so an *arrival* is all that it logs at one log time.
//! An outage must not pass for its habit: floods break links, and the gauge may drown just afterwards.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::LogTime;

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
    arrivals: [Habit; ARRIVALS],
    count: u8,
}

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Habit {
    /// The time between readings, by their dates or by their log times.
    pub(crate) pause_ms: u32,
    /// How old the newest reading is as it is logged.
    pub(crate) lag_ms: u32,
}

impl Pace {
    /// Takes a new reading's date and log time.
    pub(crate) fn take(&mut self, date: i64, logged: i64) {
        let (last_date, last_logged) = std::mem::replace(&mut self.last, (date, logged));
        self.readings = self.readings.saturating_add(1);
        if self.readings == 1 {
            return;
        }
        if logged != last_logged || self.count == 0 {
            self.arrivals.rotate_right(1);
            self.arrivals[0] = Habit::default();
            self.count = (self.count + 1).min(ARRIVALS as u8);
        }
        let bounded = |ms: i64| ms.clamp(0, u32::MAX.into()) as u32;
        let pause = (date - last_date).max(logged - last_logged - LogTime::PERIOD.as_millis() as i64);
        let pause_ms = bounded(pause).max(self.arrivals[0].pause_ms);
        self.arrivals[0] = Habit { pause_ms, lag_ms: bounded(logged - date) };
    }

    /// The last reading's log time.
    pub(crate) fn heard_at(&self) -> i64 {
        self.last.1
    }

    /// The longest pause that it has lately made twice, and its least lag.
    pub(crate) fn habit(&self) -> Option<Habit> {
        let mut arrivals = self.arrivals;
        let arrivals = arrivals.get_mut(..self.count.into()).filter(|_| self.readings >= READINGS_MIN)?;
        arrivals.sort_unstable_by_key(|it| it.pause_ms);
        let lag_ms = arrivals.iter().map(|it| it.lag_ms).min()?;
        Some(Habit { pause_ms: arrivals[arrivals.len().saturating_sub(2)].pause_ms, lag_ms })
    }
}

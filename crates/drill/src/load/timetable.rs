//! A load that does not depend on how late it is polled.

use std::time::Duration;

use super::{Load, Submission};
use crate::plan::Forecast;

/// A [`Load`] that takes each surge and hold at its planned time, and never signs past one that is not
/// known yet. So it hands in exactly what the simulator's does, whose clock is never late.
pub struct Timetable {
    load: Load,
    turns_taken: usize,
}

/// What a [`Timetable`] waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Next {
    /// This time.
    At(Duration),
    /// A choice of key nodes.
    Forecast,
    /// Nothing: all is handed in.
    End,
}

impl Timetable {
    /// For a load that has not begun.
    pub fn new(load: Load) -> Self {
        Self { load, turns_taken: 0 }
    }

    /// The load, for the authority's changes.
    pub fn load(&mut self) -> &mut Load {
        &mut self.load
    }

    /// When to poll next.
    pub fn next(&self, forecast: &Forecast) -> Next {
        match (self.load.deadline(), forecast.turn(self.turns_taken)) {
            (Some(due), turn) if turn.is_none_or(|turn| due < turn.at) => Next::At(due),
            (_, Some(turn)) => turn.faults.map_or(Next::Forecast, |_| Next::At(turn.at)),
            (_, None) => Next::End,
        }
    }

    /// The next thing that is due by `now`.
    pub fn poll(&mut self, now: Duration, forecast: &Forecast) -> Option<Submission> {
        while let Some(turn) = forecast.turn(self.turns_taken).filter(|turn| turn.at <= now) {
            let just_before = turn.at.checked_sub(Duration::from_nanos(1));
            if let Some(submission) = just_before.and_then(|then| self.load.poll(then)) {
                return Some(submission);
            }
            self.load.set_faults(turn.at, turn.faults?);
            self.turns_taken += 1;
        }
        self.load.poll(now)
    }
}

//! The time of day in a simulation.

use std::time::Duration;

use tidewatch_proof::Entry;
use tidewatch_protocol::TimeOfDay;

use crate::check::Checker;
use crate::scenario::{Effect, Scenario};

/// The wall time at which the load starts: 2030-01-01.
pub(super) const EPOCH_MS: u64 = 1_893_456_000_000;

/// What a wall clock shows so many seconds after the load's start. No machine has a time server, which is the harder case.
pub(super) fn time_of_day(seconds: f64) -> TimeOfDay {
    let since_1970 = Duration::from_millis(EPOCH_MS.saturating_add_signed((seconds * 1e3) as i64));
    TimeOfDay { since_1970, is_synchronised: false }
}

/// Fails a run in which all clocks are right, and a mark is served before the time that it bears.
pub(super) fn check_marks(scenario: &Scenario, at: Duration, served: &[Entry], checker: &mut Checker) {
    let now_ms = EPOCH_MS + at.as_millis() as u64;
    if let Some(mark) = served.iter().filter_map(Entry::mark).find(|mark| mark.time.unix_ms() > Some(now_ms))
        && !scenario.events.iter().any(|event| matches!(event.effect, Effect::Clock { .. }))
    {
        checker.failure(format!("the log time of round {} is in the future", mark.round));
    }
}

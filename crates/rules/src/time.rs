//! Dates and log times as the rules reckon with them.

use tidewatch_proof::LogTime;

/// Later dates are taken for this one, so that no sum of times overflows.
const DATE_MAX: u64 = 1 << 58;

pub(crate) fn date(time_ms: u64) -> i64 {
    time_ms.min(DATE_MAX) as i64
}

pub(crate) fn millis(time: LogTime) -> Option<i64> {
    time.unix_ms().map(date)
}

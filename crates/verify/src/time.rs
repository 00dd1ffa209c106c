//! What can be said of a reading's own time, which no seal vouches for.

use std::time::Duration;

use humantime::format_duration;
use serde_json::{Value, json};
use tidewatch_follower::export::timestamp;
use tidewatch_proof::LogTime;

/// A reading that is dated within this of its logging is called neither late nor early.
const LEEWAY_MS: u64 = 120_000;

/// What is proved of when an entry was logged, in milliseconds since 1970. A bare receipt proves neither bound.
#[derive(Debug, Clone, Copy, Default)]
pub struct Bounds {
    after_ms: Option<u64>,
    before_ms: Option<u64>,
}

impl Bounds {
    pub(crate) fn new(after: LogTime, before: LogTime) -> Self {
        // The nodes' clocks were set back in between, so the earlier time was wrong.
        let is_withdrawn = before.era() > after.era();
        Self { after_ms: after.unix_ms().filter(|_| !is_withdrawn), before_ms: before.unix_ms() }
    }

    /// What follows the entry on its line.
    pub fn text(self, index: u64, time_ms: Option<u64>) -> String {
        let logged = match (self.after_ms.map(timestamp), self.before_ms.map(timestamp)) {
            (Some(after), Some(before)) => format!(", logged between {after} and {before}"),
            (Some(after), None) => format!(", logged after {after}"),
            (None, Some(before)) => format!(", logged before {before}"),
            (None, None) => String::new(),
        };
        logged + &self.caveat(index, time_ms).map(|caveat| format!(". BUT {caveat}")).unwrap_or_default()
    }

    /// Adds the same to the entry's JSON object.
    pub fn json(self, index: u64, time_ms: Option<u64>, mut object: Value) -> Value {
        object["logged_after"] = json!(self.after_ms.map(timestamp));
        object["logged_before"] = json!(self.before_ms.map(timestamp));
        object["caveat"] = json!(self.caveat(index, time_ms));
        object
    }

    /// `None` for a gap, and for a reading that is proved to be dated about when it was logged.
    fn caveat(self, index: u64, time_ms: Option<u64>) -> Option<String> {
        let time_ms = time_ms?;
        let beyond_leeway = |from: Option<u64>, to: Option<u64>| {
            let ms = to?.checked_sub(from?).filter(|&ms| ms > LEEWAY_MS)?;
            Some(format_duration(Duration::from_secs(ms / 1000)))
        };
        if let Some(span) = beyond_leeway(Some(time_ms), self.after_ms) {
            Some(format!("it is dated at least {span} before it was logged: it was delayed, or backdated"))
        } else if let Some(span) = beyond_leeway(self.before_ms, Some(time_ms)) {
            Some(format!("it is dated at least {span} after it was logged, so its time is wrong"))
        } else if let Some(span) = beyond_leeway(Some(time_ms), self.before_ms) {
            Some(format!("it may have been logged up to {span} after its own time"))
        } else if self.before_ms.is_none() {
            Some(format!(
                "its time is only the gauge's word: `tidewatch receipt {index}` proves when it was logged"
            ))
        } else if self.after_ms.is_none() || beyond_leeway(self.after_ms, Some(time_ms)).is_some() {
            Some("it may have been logged well before its own time".into())
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_goes_without_a_caveat_only_if_both_bounds_are_near_its_time() {
        let time = |(era, seconds)| LogTime::new(era, seconds).unwrap_or_default();
        let caveat = |after, before| Bounds::new(time(after), time(before)).caveat(0, Some(10_000_000));
        assert_eq!(caveat((0, 9_950), (0, 10_060)), None);
        for (after, before, words) in [
            ((0, 13_600), (0, 0), "at least 1h before"),
            ((0, 6_000), (0, 6_400), "at least 1h after"),
            ((0, 10_000), (0, 13_600), "up to 1h after"),
            ((0, 10_000), (0, 0), "only the gauge's word"),
            ((0, 0), (0, 0), "only the gauge's word"),
            ((0, 6_000), (0, 10_000), "well before"),
            ((0, 99_000), (1, 10_000), "well before"),
        ] {
            let caveat = caveat(after, before).unwrap();
            assert!(caveat.contains(words), "{after:?} to {before:?}: {caveat}");
        }
    }
}

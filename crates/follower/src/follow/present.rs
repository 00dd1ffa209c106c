//! How late it is, for the age of readings.
//!
//! Log time and the follower's steady clock prove an interval of about ten seconds. If the follower's wall clock lies in
//! it, that gives the time. Otherwise its end does, so a wrong clock makes no reading look younger than the proof allows.

use std::time::Duration;

use tidewatch_proof::{LogTime, Round};

use crate::dating::Stretch;
use crate::state::Clocks;

/// How far the follower's clock may be behind the nodes'.
const SKEW_MS: u64 = 1_000;
/// A new follower takes up to so long to prove the interval's end. Log time is no further behind in a watched valley.
const PROVING_MS: u64 = 15_000;
/// Meanwhile it is enough that its clock and the log's agree. That does not hold just after a boot, since a blackout
/// both stops log time and sets clocks back to when it began.
const BOOTING_MS: u64 = 300_000;

/// A log time whose period had not ended at a moment: the boot's id, and the milliseconds since it.
pub(super) type Bound = (LogTime, String, u64);

/// Its moments are milliseconds since the boot.
#[derive(Default)]
pub(super) struct Present {
    /// The newest mark's time, and the round that this time follows.
    newest: (LogTime, Round),
    /// A log time, and a moment by which it had begun.
    begun: (LogTime, u64),
    /// It outlasts a restart of the follower, which would otherwise need some seconds to prove one.
    pub(super) bound: Option<Bound>,
    started: Option<u64>,
    /// An index, and a moment at which no entry from there on was saved.
    unsaved: Option<(u64, u64)>,
}

#[derive(Default)]
pub(super) struct Now {
    pub(super) latest: LogTime,
    /// An index, and a time after which the entries from there on were logged.
    pub(super) logged_after: Option<(u64, u64)>,
}

impl Present {
    pub(super) fn new(bound: Option<Bound>) -> Self {
        Self { bound, ..Self::default() }
    }

    pub(super) fn take(&mut self, stretch: &Stretch) {
        self.newest = (stretch.time, stretch.dated.0);
    }

    /// Notes that the entries before `index` are all that was saved `age` ago.
    pub(super) fn note_view(&mut self, index: u64, clocks: &Clocks, age: Duration) {
        self.unsaved =
            clocks.boot.as_ref().map(|(_, now)| (index, now.saturating_sub(age.as_millis() as u64)));
    }

    /// For a follower that can prove no time: its own clock, unless the log has been past that.
    pub(super) fn guess(&self, clocks: &Clocks) -> LogTime {
        let known = self.newest.0.max(self.bound.as_ref().map(|(time, ..)| *time).unwrap_or_default());
        LogTime::new(known.era(), clocks.time_ms / 1_000).unwrap_or_default().max(known)
    }

    /// `drawn_before` gives the age of a nonce that a round had sealed. A time that follows the round follows the nonce.
    pub(super) fn now(&mut self, clocks: &Clocks, drawn_before: impl Fn(Round) -> Option<Duration>) -> Now {
        let (Some((boot, moment)), (newest, dated)) = (&clocks.boot, self.newest) else {
            return Now::default();
        };
        let started = *self.started.get_or_insert(*moment);
        if self.begun.0 != newest {
            self.begun = (newest, *moment);
        }
        // A bound is noted once, since a nonce's age leaves out the time that the machine sleeps.
        if self.bound.as_ref().is_none_or(|(time, ..)| *time != newest)
            && let Some(age) = drawn_before(dated)
        {
            self.bound = Some((newest, boot.clone(), moment.saturating_sub(age.as_millis() as u64)));
        }

        let since = |then: u64| moment.saturating_sub(then);
        let end = match &self.bound {
            Some((time, its_boot, then)) if its_boot == boot && time.era() == newest.era() => {
                time.unix_ms().map(|ms| ms + LogTime::PERIOD.as_millis() as u64 + since(*then))
            }
            _ => None,
        };
        let is_proving = since(started) < PROVING_MS && started > BOOTING_MS;
        let likely_end = newest.unix_ms().filter(|_| is_proving).map(|ms| ms + PROVING_MS);
        let start = newest.unix_ms().map(|ms| ms + since(self.begun.1));
        let is_right = start
            .zip(end.or(likely_end))
            .is_some_and(|(start, end)| (start.saturating_sub(SKEW_MS)..=end).contains(&clocks.time_ms));

        let latest = if is_right { Some(clocks.time_ms) } else { end.and(end.max(start)) };
        let unsaved = self.unsaved.filter(|_| is_right);
        Now {
            latest: latest.and_then(|ms| LogTime::new(newest.era(), ms.div_ceil(1_000))).unwrap_or_default(),
            logged_after: unsaved.map(|(index, then)| (index, clocks.time_ms.saturating_sub(since(then)))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_a_mark() -> Present {
        Present { newest: (LogTime::from_bits(1_000), 7), ..Present::default() }
    }

    /// All in seconds.
    fn latest(
        present: &mut Present,
        (boot, up): (&str, u64),
        wall: u64,
        nonce_age: Option<u64>,
    ) -> Option<u64> {
        let clocks = Clocks { time_ms: 1_000 * wall, boot: Some((boot.into(), 1_000 * up)) };
        present.now(&clocks, |_| nonce_age.map(Duration::from_secs)).latest.seconds()
    }

    #[test]
    fn time_runs_on_while_the_logs_stands_still_and_through_a_restart_but_not_through_a_reboot() {
        let present = &mut after_a_mark();
        assert_eq!(latest(present, ("a", 50), 0, None), None, "the mark may be of any age");
        assert_eq!(latest(present, ("a", 50), 0, Some(2)), Some(1_007));
        let restarted = &mut Present::new(present.bound.clone());
        assert_eq!(latest(restarted, ("a", 650), 0, None), Some(1_607));
        assert_eq!(latest(restarted, ("b", 650), 0, None), None);
    }

    #[test]
    fn the_wall_clock_counts_only_while_it_is_in_the_proved_interval() {
        let present = &mut after_a_mark();
        let found = [998, 1_001, 1_008].map(|wall| latest(present, ("a", 50), wall, Some(2)));
        assert_eq!(found, [1_007, 1_001, 1_007].map(Some));
        assert_eq!(latest(present, ("a", 150), 1_001, Some(102)), Some(1_107), "both clocks stand still");
    }

    #[test]
    fn a_new_follower_goes_by_two_clocks_that_agree_but_not_for_long_and_not_after_a_blackout() {
        assert_eq!(latest(&mut after_a_mark(), ("a", 40), 1_003, None), None);
        assert_eq!(latest(&mut after_a_mark(), ("a", 900), 1_100, None), None);
        let present = &mut after_a_mark();
        assert_eq!(latest(present, ("a", 900), 1_000, None), Some(1_000));
        assert_eq!(latest(present, ("a", 915), 1_015, None), None);
    }
}

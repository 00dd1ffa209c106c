//! How late it can be, by the log's time and the follower's steady clock. No wall clock has a part in it.

use std::time::Duration;

use tidewatch_proof::{LogTime, Round};

use crate::dating::{Stretch, later};
use crate::state::Clocks;

/// A log time whose period had not ended at a moment: the boot's id, and the milliseconds since it.
pub(super) type Bound = (LogTime, String, u64);

pub(super) struct Present {
    /// The newest mark's time, and the round that this time follows.
    newest: (LogTime, Round),
    /// It outlasts a restart of the follower, which would otherwise need some seconds to prove one.
    pub(super) bound: Option<Bound>,
}

impl Present {
    pub(super) fn new(bound: Option<Bound>) -> Self {
        Self { newest: (LogTime::NONE, 0), bound }
    }

    pub(super) fn take(&mut self, stretch: &Stretch) {
        self.newest = (stretch.time, stretch.dated.0);
    }

    /// `drawn_before` gives the age of a nonce that a round had sealed. A time that follows the round follows the nonce.
    pub(super) fn latest(
        &mut self,
        now: &Clocks,
        drawn_before: impl Fn(Round) -> Option<Duration>,
    ) -> LogTime {
        let (Some((boot, now_ms)), (newest, dated)) = (&now.boot, self.newest) else { return LogTime::NONE };
        // A bound is noted once, since a nonce's age leaves out the time that the machine sleeps.
        if self.bound.as_ref().is_none_or(|(time, ..)| *time != newest)
            && let Some(age) = drawn_before(dated)
        {
            self.bound = Some((newest, boot.clone(), now_ms.saturating_sub(age.as_millis() as u64)));
        }
        match &self.bound {
            Some((time, then, then_ms)) if then == boot && time.era() == newest.era() => {
                let since = now_ms.saturating_sub(*then_ms).div_ceil(1_000);
                later(*time, LogTime::PERIOD.as_secs() + since).max(newest)
            }
            _ => LogTime::NONE,
        }
    }
}

#[test]
fn time_runs_on_while_the_logs_stands_still_and_through_a_restart_but_not_through_a_reboot() {
    let clocks = |boot: &str, seconds: u64| Clocks { time_ms: 0, boot: Some((boot.into(), 1_000 * seconds)) };
    let mut present = Present { newest: (LogTime::from_bits(1_000), 7), bound: None };
    assert_eq!(present.latest(&clocks("a", 50), |_| None), LogTime::NONE, "the mark may be of any age");
    assert_eq!(present.latest(&clocks("a", 50), |_| Some(Duration::from_secs(2))).seconds(), Some(1_007));
    let mut restarted = Present::new(present.bound);
    assert_eq!(restarted.latest(&clocks("a", 650), |_| None).seconds(), Some(1_607));
    assert_eq!(restarted.latest(&clocks("b", 650), |_| None), LogTime::NONE);
}

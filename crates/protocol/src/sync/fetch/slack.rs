//! Time for the peers' disks, which the link's round trip says nothing of.
//!
//! It grows only while answers come too late and none comes in time, so liars cannot raise it while a correct peer serves.

use crate::Time;
use crate::tuning::READ_SLACK;

#[derive(Default)]
pub(super) struct Slack {
    time: Time,
    /// The first timeout since an answer came in time, or the slack grew.
    starved_since: Option<Time>,
}

impl Slack {
    pub(super) fn time(&self) -> Time {
        self.time
    }

    pub(super) fn note_timeout(&mut self, now: Time) {
        self.starved_since.get_or_insert(now);
    }

    pub(super) fn note_answer(&mut self) {
        self.starved_since = None;
    }

    /// A peer has sent a piece that is still missing, after it had been given up on.
    pub(super) fn note_late_answer(&mut self, now: Time) {
        if self.starved_since.take_if(|since| now >= *since + *READ_SLACK.start()).is_some() {
            self.time = (self.time * 2).clamp(*READ_SLACK.start(), *READ_SLACK.end());
        }
    }

    /// It shrinks slowly, since a quick piece may have come from a peer's memory.
    pub(super) fn note_served(&mut self, took: Time) {
        self.time = (took * 2).clamp(self.time * 7 / 8, self.time);
    }
}

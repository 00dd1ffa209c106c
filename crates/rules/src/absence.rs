//! Whether a gauge that is back from a long silence has shown that it is alive. It bears on no document.
//!
//! What ends a silence can have been made as that began, by a clock that was ahead, and then held back until its date.
//! So it takes a further upload, which is dated after the silence too.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::SLACK_MS;

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Absence {
    /// The log time of its last new reading.
    heard: Option<i64>,
    /// That at which a long silence ended, until the further upload has come.
    ended: Option<i64>,
    /// How long after a reading the next is missing.
    due_ms: i64,
}

impl Absence {
    /// Takes a new reading's date and log time.
    pub(crate) fn take(&mut self, date: i64, logged: i64, due_ms: i64) {
        self.due_ms = due_ms;
        // Log time may have been set back since.
        self.ended = self.ended.min(Some(logged));
        self.ended.take_if(|then| logged.min(date) > *then);
        self.logged_by(logged);
    }

    /// Takes a later time for the last one, since log time lags after an outage.
    pub(crate) fn logged_by(&mut self, logged: i64) {
        if self.heard.replace(logged).is_some_and(|then| logged - then > self.due_ms + SLACK_MS) {
            self.ended = Some(logged);
        }
    }

    pub(crate) fn casts_doubt(&self) -> bool {
        self.ended.is_some()
    }
}

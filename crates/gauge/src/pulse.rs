//! The gauge's last look at a silent input, kept for a gauge that follows a kill. To store it would wear the flash, so it
//! is the time of an empty file in shared memory.

use std::time::{Duration, UNIX_EPOCH};

use crate::annex::Annex;
use crate::watch::{LOOK_PERIOD, Watch};

pub(crate) struct Pulse {
    annex: Annex,
    noted_ms: u64,
}

impl Pulse {
    pub(crate) fn of(spool: u64, input: u64) -> Self {
        Self { annex: annex(spool, input), noted_ms: crate::now_ms() }
    }

    /// What a gauge that was killed has left.
    pub(crate) fn last_ms(spool: u64, input: u64) -> Option<u64> {
        Some(annex(spool, input).modified().ok()?.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
    }

    /// Only while all that the input has given is stored.
    pub(crate) fn note(&mut self, watch: Watch) {
        let is_due =
            |time_ms: &u64| Duration::from_millis(time_ms.abs_diff(self.noted_ms)) >= LOOK_PERIOD / 2;
        if let Some(time_ms) = watch.time_ms().filter(|_| watch.is_kept()).filter(is_due) {
            self.noted_ms = time_ms;
            self.annex
                .create()
                .and_then(|file| file.set_modified(UNIX_EPOCH + Duration::from_millis(time_ms)))
                .ok();
        }
    }
}

/// A gauge that stops puts the time in its spool.
impl Drop for Pulse {
    fn drop(&mut self) {
        self.annex.remove().ok();
    }
}

fn annex(spool: u64, input: u64) -> Annex {
    Annex::of(spool, &format!("pulse-{input:x}"))
}

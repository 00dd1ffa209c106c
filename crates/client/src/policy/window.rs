//! How much of a backlog is on its way at once. It drains by one window for each wait for a receipt.

use crate::api::RUN_ENTRIES_MAX;

const ENTRIES_MIN: usize = 4 * RUN_ENTRIES_MAX;
/// Half of what a node holds for one sensor.
const ENTRIES_MAX: usize = 32 * RUN_ENTRIES_MAX;

/// It doubles with each window that is saved in time, and halves at each sign of trouble, as TCP's does.
/// So only a sensor that is being served fast asks much, and a busy valley sees small windows.
pub(super) struct Window(usize);

impl Window {
    pub(super) fn new() -> Self {
        Self(ENTRIES_MIN)
    }

    /// How many entries may be in flight at a node that has taken so many. Only a quarter of the window may
    /// be unanswered, so that no request overtakes another by more than a node allows.
    pub(super) fn room(&self, taken: usize) -> usize {
        (taken + self.0 / 4).min(self.0)
    }

    /// Notes that an entry was saved in time. A window that is not in use shows nothing, and does not grow.
    pub(super) fn grow(&mut self, unsaved: usize) {
        self.0 = (self.0 + 1).min(unsaved).clamp(ENTRIES_MIN, ENTRIES_MAX);
    }

    pub(super) fn shrink(&mut self) {
        self.0 = (self.0 / 2).max(ENTRIES_MIN);
    }
}

//! How much of a backlog is on its way at once. It drains by one window for each wait for a receipt.

use crate::api::RUN_ENTRIES_MAX;

const ENTRIES_MIN: usize = 4 * RUN_ENTRIES_MAX;
/// Half of what a node holds for one sensor.
const ENTRIES_MAX: usize = 32 * RUN_ENTRIES_MAX;

/// The setbacks after which a backlog is taken to be starved.
const SETBACKS_MAX: u32 = 3;

/// It doubles with each window that is saved in time, and halves at each sign of trouble, as TCP's does.
/// So only a sensor that is being served fast asks much, and a busy valley sees small windows.
pub(super) struct Window {
    entries: usize,
    /// Overdue receipts in a row that found the window narrow under a long backlog.
    setbacks: u32,
}

impl Window {
    pub(super) fn new() -> Self {
        Self { entries: ENTRIES_MIN, setbacks: 0 }
    }

    /// How many entries may be in flight at a node that has taken so many. Only a quarter of the window may
    /// be unanswered, so that no request overtakes another by more than a node allows.
    pub(super) fn room(&self, taken: usize) -> usize {
        (taken + self.entries / 4).min(self.entries)
    }

    /// Notes that an entry was saved in time. A window that is not in use shows nothing, and does not grow.
    pub(super) fn grow(&mut self, unsaved: usize) {
        self.entries = (self.entries + 1).min(unsaved).clamp(ENTRIES_MIN, ENTRIES_MAX);
    }

    /// Notes that a receipt has become overdue. Returns whether that keeps a long backlog's window from opening.
    pub(super) fn is_starved(&mut self, unsaved: usize) -> bool {
        let is_narrow = self.entries < ENTRIES_MAX / 2 && unsaved > ENTRIES_MAX;
        self.setbacks = if is_narrow { self.setbacks % SETBACKS_MAX + 1 } else { 0 };
        self.setbacks == SETBACKS_MAX
    }

    pub(super) fn shrink(&mut self) {
        self.entries = (self.entries / 2).max(ENTRIES_MIN);
    }
}

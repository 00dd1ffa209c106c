//! Sizing requests to a follower's own link.

use std::time::Duration;

use crate::api::PAGE_ENTRIES_MAX;

/// The entries that are asked for in a page: at first, and at the least.
pub(super) const PAGE_ENTRIES_FIRST: u32 = 128;
const PAGE_ENTRIES_MIN: u32 = 8;
/// When this many whole pages have come slowly, several nodes have had a turn, and the link is to blame.
const SLOW_PAGES: u32 = 6;

/// What is known of our own link.
pub(super) struct Paging {
    /// The entries to ask for.
    pub(super) limit: u32,
    /// The least time that a page has taken.
    pub(super) round_trip: Option<Duration>,
    /// Whole pages that came slowly, since the link last kept up.
    pub(super) slow: u32,
}

impl Default for Paging {
    fn default() -> Self {
        Self { limit: PAGE_ENTRIES_FIRST, round_trip: None, slow: 0 }
    }
}

impl Paging {
    pub(super) fn is_slow(&self) -> bool {
        self.slow >= SLOW_PAGES
    }

    /// Takes the time of a page, and returns the round trip.
    pub(super) fn time(&mut self, took: Duration) -> Duration {
        *self.round_trip.insert(self.round_trip.map_or(took, |least| least.min(took)))
    }

    /// Sizes the next page by the time that the last one took.
    pub(super) fn resize(&mut self, took: Duration, period: Duration, was_whole: bool) {
        let on_the_wire = took - self.time(took);
        let is_slow = on_the_wire > period / 4;
        let keeps_up = !was_whole || !is_slow && self.limit == PAGE_ENTRIES_MAX;
        self.slow = if keeps_up { 0 } else { self.slow.saturating_add(is_slow.into()) };
        if on_the_wire > period * 2 / 3 {
            self.limit = (self.limit / 2).max(PAGE_ENTRIES_MIN);
        } else if on_the_wire < period / 3 && was_whole {
            self.limit = (self.limit * 2).min(PAGE_ENTRIES_MAX);
        }
    }

    /// A node has lagged, or seems to have.
    pub(super) fn shrink(&mut self) {
        self.limit = (self.limit / 2).clamp(PAGE_ENTRIES_MIN, PAGE_ENTRIES_FIRST);
    }
}

/// How long to wait when so many nodes in a row have failed.
pub(super) fn pause_after(failures: u32) -> Duration {
    Duration::from_millis(100) * failures.saturating_sub(3).min(10)
}

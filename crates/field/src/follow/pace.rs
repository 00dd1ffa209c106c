//! How fast an export reads entries again, so that it leaves a thin link to the log and the witnesses.
//!
//! A page that is late is asked of more nodes, and all of their answers would crowd the link. So pages are sized by
//! the time that they take beyond the round trip.

use std::time::Duration;

use tidewatch_client::api::PAGE_ENTRIES_MAX;

const PAGE_ENTRIES_MIN: u64 = 32;
/// Pages grow while they take less than this. After a slower one the export rests for twice the excess.
const PAGE_QUICK: Duration = Duration::from_millis(100);
const REST_MAX: Duration = Duration::from_secs(4);

pub(super) struct Pace {
    entries: u64,
    round_trip: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self { entries: PAGE_ENTRIES_MIN, round_trip: Duration::MAX }
    }
}

impl Pace {
    /// The entries to ask for next.
    pub(super) fn entries(&self) -> u64 {
        self.entries
    }

    /// Takes the time of a page, and gives the time to rest before the next.
    pub(super) fn rest_after(&mut self, took: Duration) -> Duration {
        let on_the_wire = took.saturating_sub(self.round_trip);
        // The smallest page takes little but the round trip, which may have grown.
        self.round_trip = if self.entries == PAGE_ENTRIES_MIN { took } else { self.round_trip.min(took) };
        let entries = if on_the_wire < PAGE_QUICK { 2 * self.entries } else { self.entries * 3 / 4 };
        self.entries = entries.clamp(PAGE_ENTRIES_MIN, PAGE_ENTRIES_MAX.into());
        (2 * on_the_wire.saturating_sub(PAGE_QUICK)).min(REST_MAX)
    }
}

#[test]
fn pages_stay_small_on_a_thin_link_and_grow_again_on_one_whose_round_trip_has_grown() {
    let largest = |took_ms: fn(u64) -> u64| {
        let mut pace = Pace::default();
        pace.rest_after(Duration::from_millis(20));
        let sizes = (0..100).map(|_| {
            pace.rest_after(Duration::from_millis(took_ms(pace.entries())));
            pace.entries()
        });
        sizes.max()
    };
    // An entry takes about 6 ms at 256 kbit/s.
    assert!(largest(|entries| 20 + 6 * entries) <= Some(128));
    assert_eq!(largest(|entries| 400 + entries / 50), Some(2_048));
}

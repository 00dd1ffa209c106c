//! Reading a long stretch of the log at a pace that a thin link can bear, and that leaves room for a follower.
//!
//! A page that is late is asked of more nodes, and all of their answers would crowd the link. So pages are sized by
//! the time that they take beyond the round trip.

use std::ops::Range;
use std::time::Duration;

use tidewatch_client::api::PAGE_ENTRIES_MAX;
use tidewatch_client::{ReadError, Reader};
use tidewatch_proof::{Entry, Head};
use tokio::time::{Instant, sleep, timeout};

const PAGE_ENTRIES_MIN: u64 = 32;
/// When so many small pages have been slow, the node may be to blame, or the round trip may have grown. The reader
/// then starts afresh at the next node. To do so often would crowd a thin link.
const SLOW_PAGES_MAX: u32 = 64;
/// It also does so once one node's pages and rests have taken this long, since a liar can answer each just in time.
const TURN_MAX: Duration = Duration::from_secs(60);
const PAGE_ENTRIES_FEW: u64 = 128;
/// Pages grow while they take less than this. After a slower one the reader rests for twice the excess.
const PAGE_QUICK: Duration = Duration::from_millis(100);
/// For this long a page is asked of one node alone. A lost packet or two must not bring copies from the others.
const ONE_NODE_FOR: Duration = Duration::from_secs(3);
const REST_MAX: Duration = Duration::from_secs(4);

/// A reader of page after page.
pub struct Pages {
    reader: Reader,
    pace: Pace,
    /// What is owed to the link before the next page.
    rest: Duration,
}

struct Pace {
    entries: u64,
    /// The least time that a page has taken.
    round_trip: Duration,
    slow_pages: u32,
    /// What its pages and rests have taken.
    spent: Duration,
}

impl Pages {
    /// Starts with small pages, from the reader's home node.
    pub fn new(reader: Reader) -> Self {
        Self { reader, pace: Pace::default(), rest: Duration::ZERO }
    }

    /// The most entries that the next page will hold.
    pub fn size(&self) -> u64 {
        self.pace.entries
    }

    /// Whether pages have had to stay small, as they do on a thin link.
    pub(crate) fn is_slow(&self) -> bool {
        self.pace.is_slow()
    }

    /// The first of these entries: all of them, or a whole page.
    pub async fn read(&mut self, indices: Range<u64>) -> Result<Vec<Entry>, ReadError> {
        let end = indices.end.min(indices.start.saturating_add(self.size()));
        let mut entries = self.read_some(indices.start..end).await?;
        while indices.start + (entries.len() as u64) < end {
            entries.extend(self.read_some(indices.start + entries.len() as u64..end).await?);
        }
        Ok(entries)
    }

    /// The same from the log that has this head. An earlier head is kept while it reaches, since each costs a request.
    pub(crate) async fn read_under(
        &mut self,
        head: Option<Head>,
        indices: Range<u64>,
    ) -> Result<Vec<Entry>, ReadError> {
        let reach = |reader: &Reader| reader.anchor().map(|it| it.size).filter(|size| *size > indices.start);
        if let Some(head) = head.filter(|_| reach(&self.reader).is_none()) {
            self.reader = self.reader.tied_to(head);
        }
        self.read(indices.start..indices.end.min(reach(&self.reader).unwrap_or(u64::MAX))).await
    }

    /// One page of these entries, which is a smaller one after a failure.
    async fn read_some(&mut self, indices: Range<u64>) -> Result<Vec<Entry>, ReadError> {
        sleep(self.rest).await;
        let page = |size| indices.start..indices.end.min(indices.start.saturating_add(size));
        let asked = Instant::now();
        let alone = timeout(ONE_NODE_FOR, self.reader.asking_only_one().entries(page(self.size()))).await;
        let Ok(Ok(entries)) = alone else {
            // The node has failed, or the link has become too thin for such a page. Several nodes may now send one.
            (self.reader, self.pace) = (self.reader.clone().asking_the_next(), Pace::default());
            return self.reader.entries(page(self.size())).await;
        };
        self.rest = self.pace.rest_after(asked.elapsed());
        if self.pace.is_new() {
            self.reader = self.reader.clone().asking_the_next();
        }
        Ok(entries)
    }
}

impl Default for Pace {
    fn default() -> Self {
        Self { entries: PAGE_ENTRIES_MIN, round_trip: Duration::MAX, slow_pages: 0, spent: Duration::ZERO }
    }
}

impl Pace {
    fn is_new(&self) -> bool {
        self.round_trip == Duration::MAX
    }

    fn is_slow(&self) -> bool {
        self.slow_pages > 0 && self.entries <= PAGE_ENTRIES_FEW
    }

    /// Takes the time of a page, and gives the time to rest before the next.
    fn rest_after(&mut self, took: Duration) -> Duration {
        self.round_trip = self.round_trip.min(took);
        let on_the_wire = took - self.round_trip;
        self.slow_pages += u32::from(on_the_wire >= PAGE_QUICK && self.entries <= PAGE_ENTRIES_FEW);
        // On a thin link most of what passes for the round trip is the smallest page's own time on the wire. So the
        // reader then rests for a little longer than the whole page took.
        let rest_min = if self.is_slow() { took * 9 / 8 } else { Duration::ZERO };
        let entries = if on_the_wire < PAGE_QUICK { 2 * self.entries } else { self.entries * 3 / 4 };
        self.entries = entries.clamp(PAGE_ENTRIES_MIN, PAGE_ENTRIES_MAX.into());
        let rest = (2 * on_the_wire.saturating_sub(PAGE_QUICK)).max(rest_min).min(REST_MAX);
        self.spent += took + rest;
        if self.slow_pages == SLOW_PAGES_MAX || self.spent >= TURN_MAX {
            *self = Self::default();
        }
        rest
    }
}

#[test]
fn pages_stay_small_on_a_thin_link_and_grow_again_on_one_whose_round_trip_has_grown() {
    let largest = |took_ms: fn(u64) -> u64| {
        let mut pace = Pace::default();
        pace.rest_after(Duration::from_millis(20));
        let sizes = (0..100).map(|_| {
            pace.rest_after(Duration::from_millis(took_ms(pace.entries)));
            pace.entries
        });
        sizes.max()
    };
    // An entry takes about 6 ms at 256 kbit/s.
    assert!(largest(|entries| 20 + 6 * entries) <= Some(128));
    assert_eq!(largest(|entries| 400 + entries / 50), Some(2_048));
}

#[test]
fn a_node_that_answers_just_in_time_holds_a_reader_for_little_over_a_minute() {
    let (quick, late) = (Duration::from_millis(1), ONE_NODE_FOR - PAGE_QUICK);
    // It is always late, or late from the second page on, or quick just often enough that pages never get small.
    let liars: [fn(&Pace) -> bool; 3] = [|_| true, |pace| !pace.is_new(), |pace| pace.entries > 200];
    for is_late in liars {
        let (mut pace, mut held) = (Pace::default(), Duration::ZERO);
        while held.is_zero() || !pace.is_new() {
            let took = if is_late(&pace) { late } else { quick };
            held += took + pace.rest_after(took);
            assert!(held < Duration::from_secs(70), "it is never left");
        }
    }
}

/// The log and the proofs take about half of 256 kbit/s at 20 readings a second.
#[test]
fn pages_leave_half_of_a_thin_link_to_the_log() {
    let (mut pace, mut busy, mut idle) = (Pace::default(), Duration::ZERO, Duration::ZERO);
    for _ in 0..100 {
        let on_the_wire = Duration::from_millis(6 * pace.entries);
        (busy, idle) = (busy + on_the_wire, idle + pace.rest_after(on_the_wire));
    }
    assert!(busy <= idle, "pages take over half of the link");
}

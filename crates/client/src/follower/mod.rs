//! Holding the log without voting, and without trusting the node that it comes from.
//!
//! Proofs show that entries are right, but not that they are all there is: a liar can feed true seals
//! of an hour ago at the usual pace. So the follower also has nonces sealed. Once it has read as far as a nonce's
//! mark, its view is complete **as of the moment at which it drew that nonce**. Only its own clocks are involved.
//!
//! A node streams pages of any size, and as fast as it likes, which can choke a thin link. So a follower that is
//! behind, or that has lately seen a node lag, asks for one page at a time, of a size that arrives in a moment.

mod prover;

use std::time::{Duration, SystemTime};

use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryFutureExt};
use tidewatch_proof::{Entry, Head, NodeId, Round, Seal};
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep_until};

use self::prover::Report;
use crate::api::{PAGE_ENTRIES_MAX, Page};
use crate::freshness::PERIODS;
use crate::{HttpError, Reader};

/// A node's time to deliver doubles when this many in a row have lagged, in case our own link is slow.
const LAGS_PER_DOUBLING: u32 = 8;

/// The entries that are asked for in a page: at first, and at the least.
const PAGE_ENTRIES_FIRST: u32 = 128;
const PAGE_ENTRIES_MIN: u32 = 8;
/// For how long after a lag the follower goes on asking page by page, and how often it asks while it is level.
const PAGING_SPELL: Duration = Duration::from_secs(600);
const POLL_EVERY: Duration = Duration::from_millis(200);
/// When this many whole pages have come slowly, several nodes have had a turn, and the link is to blame.
const SLOW_PAGES: u32 = 6;

/// A stream may repeat an empty page under no newer seal this often: at once, and then in each second.
const IDLE_PAGES_MAX: u64 = 32;

/// Where to start, and how much doubt to bear.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FollowOptions {
    /// The first index wanted, or `None` for the log's present end.
    pub from: Option<u64>,
    /// How old the view may be before it is called stale.
    pub stale_after: Duration,
}

/// What a follower reports. Its view counts as stale until the first [`Event::Fresh`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// The next entries, verified. None is ever skipped or repeated.
    Entries {
        /// The index of the first.
        from: u64,
        /// At least one entry.
        entries: Vec<Entry>,
        /// A valid seal that covers them.
        seal: Seal,
    },
    /// All that was saved a moment ago has been reported.
    Fresh,
    /// There may be readings that the follower has not seen.
    Stale(Stale),
    /// The follower has given up on a node.
    Left {
        /// Which.
        node: NodeId,
        /// Why, for people.
        why: String,
    },
}

/// Why a view is stale.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Stale {
    /// Most of the nodes that were asked give no answer that verifies.
    #[error("too few nodes answer to tell how far the log has come")]
    Unreachable,
    /// Most of them say that they are in another network.
    #[error("the nodes hold another roster: compare what `tidewatch roster check` prints there and here")]
    OtherRoster,
    /// TLS fails with most of them, in this way.
    #[error("TLS fails with node after node: {0}")]
    Tls(crate::TlsFault),
    /// Most of them want credentials that this client lacks.
    #[error("the nodes do not let this client read: check its --token-file or --cert")]
    Denied,
    /// Most of them do not know the question.
    #[error("the nodes run an older version of Tidewatch: upgrade them before their followers")]
    OlderVersion,
    /// It waits for an index that the log has not reached, and passes on nothing until then.
    #[error("the start, index {0}, is past the log's end")]
    PastEnd(u64),
    /// The valley has no quorum, or not one that this follower can see.
    #[error("no new seal can be proved, so the valley may have lost its quorum")]
    Halted,
    /// It is catching up, or its node is holding entries back.
    #[error("the log holds entries that have not arrived here")]
    Behind,
    /// Every node answers, and slowly.
    #[error("this follower's own link is slow: entries or answers are arriving, but too late")]
    SlowLink,
    /// Two seals contradict each other, which takes more faults than the valley can bear. Nothing more is passed on.
    #[error("the log has forked: its first {0} entries are not those that this follower saw sealed")]
    Forked(u64),
}

/// Follows the log from any index, changing node by itself.
pub struct Follower {
    reader: Reader,
    stale_after: Duration,
    next: Option<u64>,
    source: Source,
    /// Nodes in a row that failed, and that lagged.
    failures: u32,
    lags: u32,
    paging: Paging,
    reports: watch::Receiver<Report>,
    /// The newest head in any proof, and when the newest nonce that has a proof was drawn.
    newest: Option<Head>,
    proved_at: Option<Instant>,
    /// The largest size under any seal seen.
    sealed_size: u64,
    /// See [`Self::held`], and whether the log has contradicted it.
    held: Option<Head>,
    is_forked: bool,
    /// A moment by the wall clock and the monotonic one, and when they were last seen to have parted.
    clocks: (SystemTime, Instant),
    woke: Option<Instant>,
    ticks: Interval,
    started: Instant,
    told: Option<Result<(), Stale>>,
}

/// What is known of our own link.
struct Paging {
    /// The entries to ask for.
    limit: u32,
    /// The least time that a page has taken.
    round_trip: Option<Duration>,
    /// Whole pages that came slowly, since the link last kept up.
    slow: u32,
    lagged_at: Option<Instant>,
}

/// The node being read.
struct Source {
    turn: usize,
    since: Instant,
    request: Request,
    asked_at: Instant,
    pages: BoxStream<'static, Result<Page, HttpError>>,
    /// The newest round that it has shown.
    round: Round,
    /// The pages that it has streamed with no entry and no newer seal.
    idle_pages: u64,
    /// What it must have shown by when.
    owes: Option<(Head, Instant)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Request {
    /// None yet, since no proof has shown where the log ends.
    None,
    Stream,
    Page(u32),
}

impl Default for FollowOptions {
    fn default() -> Self {
        Self { from: None, stale_after: Duration::from_secs(5) }
    }
}

impl Follower {
    /// Starts at the reader's home node. It must be called on a Tokio runtime.
    pub fn new(reader: Reader, options: FollowOptions) -> Self {
        let started = Instant::now();
        let reports = prover::spawn(reader.clone(), started, options.stale_after);
        let mut ticks = interval(options.stale_after / PERIODS / 10);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            source: Source::new(0),
            reader,
            stale_after: options.stale_after,
            next: options.from,
            failures: 0,
            lags: 0,
            paging: Paging { limit: PAGE_ENTRIES_FIRST, round_trip: None, slow: 0, lagged_at: None },
            reports,
            newest: None,
            proved_at: None,
            sealed_size: 0,
            held: None,
            is_forked: false,
            clocks: (SystemTime::now(), Instant::now()),
            woke: None,
            ticks,
            started,
            told: None,
        }
    }

    /// Goes on from what an earlier follower [held](Self::held).
    #[must_use]
    pub fn holding(self, held: Option<Head>) -> Self {
        Self { held, ..self }
    }

    /// A sealed head that covers all entries so far, and that the log must pass through.
    ///
    /// After a fork every node may have forgotten the first log. Then only its readers can tell.
    pub fn held(&self) -> Option<Head> {
        self.held
    }

    /// The node being read.
    pub fn node(&self) -> NodeId {
        let order = self.reader.order();
        order[self.source.turn % order.len()]
    }

    /// The index of the next entry that will be reported, once that is known.
    pub fn position(&self) -> Option<u64> {
        self.next
    }

    /// For how much longer the entries reported so far may be taken for the whole log, or why they may not.
    pub fn fresh_for(&mut self) -> Result<Duration, Stale> {
        // The monotonic clock stands still while the machine is suspended, and the wall clock does not.
        let (wall, monotonic) = std::mem::replace(&mut self.clocks, (SystemTime::now(), Instant::now()));
        if self.clocks.0 > wall + (self.clocks.1 - monotonic) + self.period() {
            self.woke = Some(self.clocks.1);
        }
        if let Some(held) = self.held.filter(|_| self.is_forked) {
            return Err(Stale::Forked(held.size));
        }
        let next = self.next.unwrap_or(0);
        let or_link = |why| if self.paging.slow >= SLOW_PAGES { Stale::SlowLink } else { why };
        let report = self.reports.borrow();
        if !self.is_recent(self.proved_at) {
            return Err(or_link(report.trouble(self.reader.roster().params().nodes)));
        }
        if next > self.sealed_size {
            return Err(Stale::PastEnd(next));
        }
        let complete = report.freshness.complete_at(next).map(|at| self.started + at);
        let complete = complete.filter(|at| Some(*at) > self.woke);
        complete.and_then(|at| self.stale_after.checked_sub(at.elapsed())).ok_or(or_link(Stale::Behind))
    }

    /// The latest moment at which this round is proved not to have been sealed.
    ///
    /// A mark's `dated` round was sealed within 5 s of its `time`. So the nodes' clocks now show no more than that and what
    /// has elapsed since this moment.
    pub fn drawn_before(&self, round: Round) -> Option<Instant> {
        self.reports.borrow().freshness.drawn_before(round).map(|at| self.started + at)
    }

    /// Waits for the next event. Nothing is lost if the wait is cancelled.
    pub async fn next(&mut self) -> Event {
        loop {
            if let Some(event) = self.news_of_freshness() {
                return event;
            }
            if self.is_forked {
                std::future::pending::<()>().await;
            }
            let event = tokio::select! {
                page = self.source.pages.next() => match page {
                    Some(Ok(page)) => self.take_page(page),
                    Some(Err(error)) => Some(self.leave(error.to_string())),
                    None => Some(self.leave("it ended the stream".into())),
                },
                Ok(()) = self.reports.changed() => {
                    self.take_report();
                    None
                }
                _ = self.ticks.tick() => self.judge_source(),
            };
            if let Some(event) = event {
                return event;
            }
            // A liar can have an empty page ready at all times, and the caller has other things to do.
            tokio::task::yield_now().await;
        }
    }

    fn take_page(&mut self, page: Page) -> Option<Event> {
        let in_place = self.next == Some(page.from);
        let Some(seal) = in_place.then(|| page.verify(&*self.reader.seals)).flatten() else {
            return Some(self.leave("it sent entries that do not verify".into()));
        };
        if !self.hold(&page) {
            self.is_forked = true;
            self.source.pages = stream::pending().boxed();
            return None;
        }
        let is_idle = page.entries.is_empty() && seal.head.round <= self.source.round;
        self.source.idle_pages += u64::from(is_idle && self.source.request == Request::Stream);
        if self.source.idle_pages > IDLE_PAGES_MAX * (1 + self.source.since.elapsed().as_secs()) {
            return Some(self.leave("it fills the link with empty pages".into()));
        }
        self.next = Some(page.from + page.entries.len() as u64);
        self.source.round = self.source.round.max(seal.head.round);
        self.sealed_size = self.sealed_size.max(seal.head.size);
        let took = self.source.asked_at.elapsed();
        self.paging.round_trip = Some(self.paging.round_trip.map_or(took, |least| least.min(took)));
        if let Request::Page(limit) = self.source.request {
            self.ask_for_more(page.entries.len() >= limit as usize);
        }
        if page.entries.is_empty() {
            return None;
        }
        self.failures = 0;
        Some(Event::Entries { from: page.from, entries: page.entries, seal })
    }

    /// Returns whether a verified page agrees with the head that is held. Once the log has passed that, the page's is held.
    fn hold(&mut self, page: &Page) -> bool {
        let end = page.from + page.entries.len() as u64;
        if page.entries.is_empty() || self.held.is_some_and(|held| end < held.size) {
            return true;
        }
        let agrees =
            self.held.is_none_or(|held| page.root_at(held.size).is_none_or(|root| root == held.root));
        if agrees {
            self.held = Some(page.seal.head);
        }
        agrees
    }

    /// Sizes the next page by the time that the last one took, and asks for it.
    fn ask_for_more(&mut self, was_whole: bool) {
        let (took, period) = (self.source.asked_at.elapsed(), self.period());
        let Paging { limit, round_trip, slow, .. } = &mut self.paging;
        let on_the_wire = took.saturating_sub(round_trip.unwrap_or_default());
        let is_slow = on_the_wire > period / 4;
        let keeps_up = !was_whole || !is_slow && *limit == PAGE_ENTRIES_MAX;
        *slow = if keeps_up { 0 } else { slow.saturating_add(is_slow.into()) };
        if on_the_wire > period * 2 / 3 {
            *limit = (*limit / 2).max(PAGE_ENTRIES_MIN);
        } else if on_the_wire < period / 3 && was_whole {
            *limit = (*limit * 2).min(PAGE_ENTRIES_MAX);
        }
        if was_whole || self.source.owes.is_none_or(|(owed, _)| self.has_shown(owed)) {
            (self.source.owes, self.failures, self.lags) = (None, 0, 0);
        }
        // A node that sends whole pages is not at fault, but the next takes over all the same: a liar could send them
        // just too slowly to ever arrive. It does so between two pages, so that none is thrown away half read.
        if was_whole && self.source.since.elapsed() >= period {
            self.read_next_node(Duration::ZERO);
        } else {
            self.ask(if was_whole { Duration::ZERO } else { POLL_EVERY.min(period / 5) });
        }
    }

    fn take_report(&mut self) {
        let report = self.reports.borrow_and_update();
        let (Some(newest), Some(proved_at)) = (report.newest, report.freshness.proved_at()) else { return };
        drop(report);
        self.newest = Some(newest);
        self.sealed_size = self.sealed_size.max(newest.size);
        let earlier = self.proved_at.replace(self.started + proved_at);
        // What nodes did while nothing could be proved says nothing of our own link.
        if self.proved_at > earlier && !self.is_recent(earlier) {
            (self.failures, self.lags) = (0, 0);
            self.source.owes =
                self.source.owes.map(|(owed, by)| (owed, by.min(Instant::now() + self.grace())));
        }
        // Left to choose where the log ends, a liar would pass old readings off as new.
        self.next = self.next.or(Some(newest.size));
        if self.source.request == Request::None {
            self.ask(Duration::ZERO);
        }
    }

    /// A node owes what a proof showed a while ago.
    fn judge_source(&mut self) -> Option<Event> {
        let (owed, _) = self.source.owes.filter(|(_, by)| Instant::now() >= *by)?;
        if self.has_shown(owed) {
            (self.failures, self.lags) = (0, 0);
            self.source.owes = Some((self.newest?, Instant::now() + self.grace()));
            return None;
        }
        let node = self.node();
        (self.lags, self.paging.lagged_at) = (self.lags.saturating_add(1), Some(Instant::now()));
        self.paging.limit = (self.paging.limit / 2).clamp(PAGE_ENTRIES_MIN, PAGE_ENTRIES_FIRST);
        self.read_next_node(Duration::ZERO);
        Some(Event::Left { node, why: "it lags behind what other nodes have sealed".into() })
    }

    fn has_shown(&self, head: Head) -> bool {
        self.source.round >= head.round && self.next >= Some(head.size)
    }

    fn period(&self) -> Duration {
        self.stale_after / PERIODS
    }

    /// A node's time to deliver. It is longer on a long link.
    fn grace(&self) -> Duration {
        let round_trip = self.paging.round_trip.unwrap_or_default().min(self.stale_after);
        self.period() * (1 << (self.lags / LAGS_PER_DOUBLING).min(4)) + round_trip
    }

    fn leave(&mut self, why: String) -> Event {
        let node = self.node();
        self.failures = self.failures.saturating_add(1);
        self.read_next_node(Duration::from_millis(100) * self.failures.saturating_sub(3).min(10));
        Event::Left { node, why }
    }

    fn read_next_node(&mut self, pause: Duration) {
        self.source = Source::new((self.source.turn + 1) % self.reader.order().len());
        self.ask(pause);
    }

    /// Asks the source for a stream if we are nearly level and the link has lately kept up, and otherwise for a page.
    fn ask(&mut self, pause: Duration) {
        let (Some(from), Some(newest)) = (self.next, self.newest) else { return };
        let (http, node, asked_at) = (self.reader.http.clone(), self.node(), Instant::now() + pause);
        let is_level = self.sealed_size.saturating_sub(from) <= self.paging.limit.into();
        let can_stream = is_level && self.paging.lagged_at.is_none_or(|at| at.elapsed() > PAGING_SPELL);
        let request = if can_stream { Request::Stream } else { Request::Page(self.paging.limit) };
        let pages = async move {
            sleep_until(asked_at).await;
            let Request::Page(limit) = request else { return Ok(http.follow(node, Some(from))) };
            Ok(stream::iter([http.page(node, from, limit).await]).boxed())
        };
        let owes = self.source.owes.or(Some((newest, asked_at + self.grace())));
        self.source =
            Source { request, asked_at, pages: pages.try_flatten_stream().boxed(), owes, ..self.source };
        if can_stream {
            self.paging.slow = 0;
        }
    }

    fn is_recent(&self, at: Option<Instant>) -> bool {
        at.is_some_and(|at| at.elapsed() < self.stale_after)
    }

    fn news_of_freshness(&mut self) -> Option<Event> {
        let view = self.fresh_for().map(|_| ());
        let starting =
            self.told.is_none() && view.is_err() && !self.is_forked && self.is_recent(Some(self.started));
        if starting || self.told.replace(view) == Some(view) {
            return None;
        }
        Some(view.map_or_else(Event::Stale, |()| Event::Fresh))
    }
}

impl Source {
    fn new(turn: usize) -> Self {
        let (now, pages) = (Instant::now(), stream::pending().boxed());
        Self {
            turn,
            since: now,
            request: Request::None,
            asked_at: now,
            pages,
            round: 0,
            idle_pages: 0,
            owes: None,
        }
    }
}

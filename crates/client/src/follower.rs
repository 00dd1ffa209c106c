//! Holding the log without voting, and without trusting the node that it comes from.
//!
//! Proofs show that entries are right, but not that they are all there is: a liar can feed true seals
//! of an hour ago at the usual pace. So the follower also challenges witnesses for their newest seal.
//! Once it has all that they showed, its view is complete **as of the moment that they vouch for**. Only
//! its own monotonic clock is involved.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryFutureExt};
use tidewatch_proof::{Entry, Head, NodeId, Round, Seal};
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep_until};

use crate::api::{PAGE_ENTRIES_MAX, Page};
use crate::witnesses::{self, Report};
use crate::{HttpError, Reader};

/// Witnesses are challenged this many times in the span after which a view is stale.
const CHALLENGES: u32 = 5;

/// A node's time to deliver doubles when this many in a row have lagged, in case our own link is slow.
const LAGS_PER_DOUBLING: u32 = 8;

/// Where to start, and how much doubt to bear.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FollowOptions {
    /// The first index wanted, or `None` for the log's present end, as the witnesses know it.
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
    /// The log is moving, and all that witnesses held a moment ago has been reported.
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
    /// Nobody can vouch for it.
    #[error("too few nodes answer to tell how far the log has come")]
    Unwitnessed,
    /// Too few nodes answer, and more than could be liars say that they are in another network.
    #[error("the nodes hold another roster: compare what `tidewatch roster check` prints there and here")]
    OtherRoster,
    /// It waits for an index that the log has not reached, and passes on nothing until then.
    #[error("the start, index {0}, is past the log's end")]
    PastEnd(u64),
    /// The valley has no quorum, or not one that this follower can see.
    #[error("no new seal has reached enough nodes, so the valley may have lost its quorum")]
    Halted,
    /// It is catching up, or its node is holding entries back.
    #[error("witnesses hold entries that have not arrived here")]
    Behind,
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
    reports: watch::Receiver<Report>,
    report: Report,
    /// The largest size under any seal seen.
    sealed_size: u64,
    /// Sizes that witnesses showed and that are not reached yet, with the moments that they vouch for.
    targets: VecDeque<(u64, Instant)>,
    /// The moment of the last one that was reached.
    complete: Option<Instant>,
    ticks: Interval,
    started: Instant,
    told: Option<Result<(), Stale>>,
}

/// The node being read.
struct Source {
    turn: usize,
    opens_at: Instant,
    pages: BoxStream<'static, Result<Page, HttpError>>,
    /// The newest round that it has shown, and the entries that it has sent since it was last judged.
    round: Round,
    entries: usize,
    /// What it must have shown by when.
    owes: Option<(Head, Instant)>,
}

impl Default for FollowOptions {
    fn default() -> Self {
        Self { from: None, stale_after: Duration::from_secs(5) }
    }
}

impl Follower {
    /// Starts at the reader's home node. It must be called on a Tokio runtime.
    pub fn new(reader: Reader, options: FollowOptions) -> Self {
        let (sender, reports) = watch::channel(Report::default());
        let (challenger, period) = (reader.clone(), options.stale_after / CHALLENGES);
        tokio::spawn(async move {
            tokio::select! { () = witnesses::challenge(challenger, period, &sender) => {}, () = sender.closed() => {} }
        });
        let mut ticks = interval(period / 10);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            source: Source::open(&reader, 0, options.from, Duration::ZERO),
            reader,
            stale_after: options.stale_after,
            next: options.from,
            failures: 0,
            lags: 0,
            reports,
            report: Report::default(),
            sealed_size: 0,
            targets: VecDeque::new(),
            complete: None,
            ticks,
            started: Instant::now(),
            told: None,
        }
    }

    /// The node being read.
    pub fn node(&self) -> NodeId {
        self.reader.order[self.source.turn]
    }

    /// The index of the next entry that will be reported, once that is known.
    pub fn position(&self) -> Option<u64> {
        self.next
    }

    /// Waits for the next event. Nothing is lost if the wait is cancelled.
    pub async fn next(&mut self) -> Event {
        loop {
            if let Some(event) = self.news_of_freshness() {
                return event;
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
        }
    }

    fn take_page(&mut self, page: Page) -> Option<Event> {
        let in_place = self.next == Some(page.from);
        let Some(seal) = in_place.then(|| page.verify(&*self.reader.seals)).flatten() else {
            return Some(self.leave("it sent entries that do not verify".into()));
        };
        self.next = Some(page.from + page.entries.len() as u64);
        self.source.round = self.source.round.max(seal.head.round);
        self.sealed_size = self.sealed_size.max(seal.head.size);
        self.source.entries += page.entries.len();
        if page.entries.is_empty() {
            return None;
        }
        self.failures = 0;
        Some(Event::Entries { from: page.from, entries: page.entries, seal })
    }

    fn take_report(&mut self) {
        let earlier = std::mem::replace(&mut self.report, *self.reports.borrow_and_update());
        let Report { newest: Some(newest), answered, moved } = self.report else { return };
        self.sealed_size = self.sealed_size.max(newest.size);
        if let Some(moved) = moved.filter(|_| moved > earlier.moved) {
            // What nodes did while nobody could vouch for the log says nothing of our own link.
            if !self.is_recent(earlier.moved) {
                (self.failures, self.lags) = (0, 0);
                self.source.owes =
                    self.source.owes.map(|(owed, by)| (owed, by.min(Instant::now() + self.grace())));
            }
            self.targets.retain(|(_, at)| at.elapsed() < self.stale_after);
            self.targets.push_back((newest.size, moved));
        }
        if self.next.is_none() && answered.is_some() {
            self.next = Some(newest.size);
            self.source = Source::open(&self.reader, self.source.turn, self.next, Duration::ZERO);
        }
    }

    /// A node owes what witnesses showed a while ago. One that is sending whole pages to get there is not at
    /// fault, but the next node takes over all the same: a liar could send them just too slowly to ever arrive.
    fn judge_source(&mut self) -> Option<Event> {
        let (now, next, newest) = (Instant::now(), self.next?, self.report.newest?);
        match self.source.owes {
            Some((_, by)) if now < by => return None,
            Some((owed, _)) if self.source.round < owed.round || next < owed.size => {
                let (node, is_at_fault) = (self.node(), self.source.entries < PAGE_ENTRIES_MAX as usize);
                self.lags = self.lags.saturating_add(is_at_fault.into());
                self.read_next_node(Duration::ZERO);
                let why = "it lags behind what other nodes have sealed".into();
                return is_at_fault.then_some(Event::Left { node, why });
            }
            Some(_) => (self.failures, self.lags) = (0, 0),
            None => {}
        }
        self.source.owes = Some((newest, now.max(self.source.opens_at) + self.grace()));
        self.source.entries = 0;
        None
    }

    fn grace(&self) -> Duration {
        self.stale_after / CHALLENGES * (1 << (self.lags / LAGS_PER_DOUBLING).min(4))
    }

    fn leave(&mut self, why: String) -> Event {
        let node = self.node();
        self.failures = self.failures.saturating_add(1);
        self.read_next_node(Duration::from_millis(100) * self.failures.saturating_sub(3).min(10));
        Event::Left { node, why }
    }

    fn read_next_node(&mut self, pause: Duration) {
        let turn = (self.source.turn + 1) % self.reader.order.len();
        self.source = Source::open(&self.reader, turn, self.next, pause);
    }

    fn is_recent(&self, at: Option<Instant>) -> bool {
        at.is_some_and(|at| at.elapsed() < self.stale_after)
    }

    fn news_of_freshness(&mut self) -> Option<Event> {
        while let Some((_, at)) = self.targets.pop_front_if(|(size, _)| self.next >= Some(*size)) {
            self.complete = Some(at);
        }
        let next = self.next.unwrap_or(0);
        let is_foreign = self.reader.http.foreign().len() > self.reader.roster().charter().faults();
        let unanswered = if is_foreign { Stale::OtherRoster } else { Stale::Unwitnessed };
        let needs = [
            (self.is_recent(self.report.answered), unanswered),
            (next <= self.sealed_size, Stale::PastEnd(next)),
            (self.is_recent(self.report.moved), Stale::Halted),
            (self.is_recent(self.complete), Stale::Behind),
        ];
        let view = needs.into_iter().try_for_each(|(is_met, why)| is_met.then_some(()).ok_or(why));
        let starting = self.told.is_none() && view.is_err() && self.is_recent(Some(self.started));
        if starting || self.told.replace(view) == Some(view) {
            return None;
        }
        Some(view.map_or_else(Event::Stale, |()| Event::Fresh))
    }
}

impl Source {
    /// With no index yet it yields nothing. Left to choose one, a liar would pass old readings off as new.
    fn open(reader: &Reader, turn: usize, from: Option<u64>, pause: Duration) -> Self {
        let pages = match from {
            Some(_) => reader.http.follow(reader.order[turn], from),
            None => stream::pending().boxed(),
        };
        let opens_at = Instant::now() + pause;
        let pages = async move {
            sleep_until(opens_at).await;
            Ok(pages)
        };
        Self { turn, opens_at, pages: pages.try_flatten_stream().boxed(), round: 0, entries: 0, owes: None }
    }
}

//! Holding the log without voting, and without trusting the node that it comes from.
//!
//! Proofs show that entries are right, but not that they are all there is: a liar can feed true seals
//! of an hour ago at the usual pace. So the follower also challenges witnesses for their newest seal.
//! Once it has all that they showed, its view is complete **as of the moment that it asked**. Only its
//! own monotonic clock is involved.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryFutureExt};
use rand::seq::SliceRandom;
use tidewatch_proof::{Entry, Head, NodeId, Round, Seal};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::api::{PAGE_ENTRIES_MAX, Page};
use crate::{HttpError, Reader};

/// Witnesses are challenged this many times in the span after which a view is stale.
const CHALLENGES: u32 = 5;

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
    /// The valley has no quorum, or not one that this follower can see.
    #[error("no new seal has appeared, so the valley may have lost its quorum")]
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
    /// Nodes given up on since entries last came.
    failures: u32,
    reports: watch::Receiver<Option<Report>>,
    /// Sizes that witnesses showed and that are not reached yet, with when they were asked.
    targets: VecDeque<(u64, Instant)>,
    /// When witnesses last answered in full; when they were asked for the last size that was reached;
    /// and when a newer round was last seen.
    witnessed: Option<Instant>,
    complete: Option<Instant>,
    moved: Option<Instant>,
    round: Option<Round>,
    started: Instant,
    told: Option<Result<(), Stale>>,
}

/// The node being read.
struct Source {
    turn: usize,
    pages: BoxStream<'static, Result<Page, HttpError>>,
    /// The newest round that it has shown, and the entries that it has sent since it was last judged.
    round: Round,
    entries: usize,
    /// What it must have shown by when.
    owes: Option<(Head, Instant)>,
}

/// What one challenge brought.
#[derive(Clone, Copy)]
struct Report {
    asked: Instant,
    newest: Head,
    enough: bool,
}

impl Default for FollowOptions {
    fn default() -> Self {
        Self { from: None, stale_after: Duration::from_secs(5) }
    }
}

impl Follower {
    /// Starts at the reader's home node. It must be called on a Tokio runtime.
    pub fn new(reader: Reader, options: FollowOptions) -> Self {
        let (report, reports) = watch::channel(None);
        let challenges = challenge(reader.clone(), options.stale_after, report.clone());
        tokio::spawn(async move {
            tokio::select! { () = challenges => {}, () = report.closed() => {} }
        });
        Self {
            source: Source::open(&reader, 0, options.from, Duration::ZERO),
            reader,
            stale_after: options.stale_after,
            next: options.from,
            failures: 0,
            reports,
            targets: VecDeque::new(),
            witnessed: None,
            complete: None,
            moved: None,
            round: None,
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
                Ok(()) = self.reports.changed() => self.take_report(),
                () = sleep(self.stale_after / (4 * CHALLENGES)) => None,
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
        self.source.entries += page.entries.len();
        if page.entries.is_empty() {
            return None;
        }
        self.failures = 0;
        Some(Event::Entries { from: page.from, entries: page.entries, seal })
    }

    fn take_report(&mut self) -> Option<Event> {
        let Report { asked, newest, enough } = (*self.reports.borrow_and_update())?;
        // The first seal seen may be of any age: only a second one shows that the log is moving.
        if self.round.is_some_and(|round| round < newest.round) {
            self.moved = Some(asked);
        }
        self.round = self.round.max(Some(newest.round));
        if enough {
            self.witnessed = Some(asked);
            self.targets.retain(|(_, asked)| asked.elapsed() < self.stale_after);
            self.targets.push_back((newest.size, asked));
        }
        if self.next.is_some() {
            return self.judge_source(newest);
        }
        self.next = enough.then_some(newest.size);
        self.source = Source::open(&self.reader, self.source.turn, self.next, Duration::ZERO);
        None
    }

    /// A node owes what witnesses showed a while ago, unless it is sending whole pages to get there.
    /// The while grows as nodes fail in a row, in case it is our own link that is slow.
    fn judge_source(&mut self, newest: Head) -> Option<Event> {
        let now = Instant::now();
        if let Some((owed, by)) = self.source.owes {
            if now < by {
                return None;
            }
            let level = self.source.round >= owed.round && self.next >= Some(owed.size);
            if level {
                self.failures = 0;
            } else if self.source.entries < PAGE_ENTRIES_MAX as usize {
                return Some(self.leave("it lags behind what other nodes have sealed".into()));
            }
        }
        let grace = self.stale_after / (2 * CHALLENGES) * (1 << (self.failures / 2).min(5));
        (self.source.owes, self.source.entries) = (Some((newest, now + grace)), 0);
        None
    }

    fn leave(&mut self, why: String) -> Event {
        let node = self.node();
        self.failures = self.failures.saturating_add(1);
        let pause = Duration::from_millis(100) * self.failures.saturating_sub(3).min(10);
        let turn = (self.source.turn + 1) % self.reader.order.len();
        self.source = Source::open(&self.reader, turn, self.next, pause);
        Event::Left { node, why }
    }

    fn news_of_freshness(&mut self) -> Option<Event> {
        while let Some((_, asked)) = self.targets.pop_front_if(|(size, _)| self.next >= Some(*size)) {
            self.complete = Some(asked);
        }
        let recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < self.stale_after);
        let needs = [
            (self.witnessed, Stale::Unwitnessed),
            (self.moved, Stale::Halted),
            (self.complete, Stale::Behind),
        ];
        let view = needs.into_iter().try_for_each(|(at, why)| recent(at).then_some(()).ok_or(why));
        let starting = self.told.is_none() && view.is_err() && recent(Some(self.started));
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
        let pages = async move {
            sleep(pause).await;
            Ok(pages)
        };
        Self { turn, pages: pages.try_flatten_stream().boxed(), round: 0, entries: 0, owes: None }
    }
}

/// Challenges the witnesses again and again. Those that answer are kept, so that their connections are too.
async fn challenge(mut reader: Reader, stale_after: Duration, report: watch::Sender<Option<Report>>) {
    loop {
        let asked = Instant::now();
        let survey = reader.challenge().await;
        if let Some(newest) = survey.answers.iter().map(|(_, head)| *head).max() {
            report.send_replace(Some(Report { asked, newest, enough: survey.shortfall.is_none() }));
        }
        if survey.shortfall.is_some() {
            reader.order.shuffle(&mut rand::rng());
        }
        reader.order.sort_by_key(|node| !survey.answers.iter().any(|(witness, _)| witness == node));
        sleep_until(asked + stale_after / CHALLENGES).await;
    }
}

//! Reading the whole log from one node after another.
//!
//! A node streams pages of any size, and as fast as it likes, which can choke a thin link. So a follower that is
//! behind, or that has lately seen a node lag, asks for one page at a time, of a size that arrives in a moment.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt};
use tidewatch_proof::{Head, NodeId, Roster, Round, epoch_of};
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval, sleep_until};

use super::held::Held;
use super::paging::{Paging, pause_after};
use super::prover::{self, Report};
use super::view::Standing;
use super::{Event, FollowOptions};
use crate::api::Page;
use crate::freshness::{HURRIED, PERIODS};
use crate::{HttpError, Reader};

/// A node's time to deliver doubles when this many in a row have lagged, in case our own link is slow.
const LAGS_PER_DOUBLING: u32 = 8;

/// For how long after a lag the follower goes on asking page by page, and how often it asks while it is level.
const PAGING_SPELL: Duration = Duration::from_secs(600);
const POLL_EVERY: Duration = Duration::from_millis(200);

/// A stream may repeat an empty page under no newer seal this often: at once, and then in each second.
const IDLE_PAGES_MAX: u64 = 32;

const LAGS: &str = "it lags behind what other nodes have sealed";
const DOES_NOT_VERIFY: &str = "it sent entries that do not verify";

pub(super) struct Whole {
    reader: Reader,
    stale_after: Duration,
    next: Option<u64>,
    source: Source,
    /// Nodes in a row that failed, and that lagged.
    failures: u32,
    lags: u32,
    paging: Paging,
    /// Whether its next page may be a whole one.
    is_catching_up: bool,
    /// Whether somebody waits for the next proof's entries.
    is_hurried: bool,
    reports: watch::Receiver<Report>,
    /// The newest head in any proof, and when the newest nonce that has a proof was drawn.
    newest: Option<Head>,
    proved_at: Option<Instant>,
    /// The largest size under any seal seen.
    sealed_size: u64,
    /// It covers all entries so far.
    pub(super) held: Held,
    lagged_at: Option<Instant>,
    ticks: Interval,
    started: Instant,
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
    /// A page that waits for the held head's last entry, which comes next, and since when.
    waiting: Option<(Page, Instant)>,
    /// Whether it has been given more time for such an entry. A liar could earn that again and again.
    has_had_respite: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Request {
    /// None yet, since no proof has shown where the log ends.
    None,
    Stream,
    Page(u32),
}

impl Whole {
    pub(super) fn new(reader: Reader, options: FollowOptions, started: Instant) -> Self {
        let reports = prover::spawn(reader.clone(), started, options.stale_after);
        let mut ticks = interval(HURRIED.min(options.stale_after / PERIODS) / 10);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            source: Source::new(0),
            reader,
            stale_after: options.stale_after,
            next: options.from,
            failures: 0,
            lags: 0,
            paging: Paging::default(),
            is_catching_up: true,
            is_hurried: false,
            reports,
            newest: None,
            proved_at: None,
            sealed_size: 0,
            held: Held::default(),
            lagged_at: None,
            ticks,
            started,
        }
    }

    pub(super) fn know_size(&mut self, size: u64) {
        self.newest = self.newest.max(Some(Head { round: 0, size, root: [0; _] }));
        self.sealed_size = self.sealed_size.max(size);
        self.next = self.next.or(Some(size));
        if self.source.request == Request::None {
            self.ask(Duration::ZERO);
        }
    }

    pub(super) fn hurry(&mut self) {
        if self.period() > HURRIED {
            self.reports.borrow().hurry.notify_one();
        }
        self.is_hurried = true;
        self.press_source();
    }

    /// Unless it is catching up, its node gets little time for the newest proof's entries. That doubles with each that lags.
    fn press_source(&mut self) {
        if let Some(((owed, by), newest)) = self.source.owes.zip(self.newest)
            && let Some(round_trip) = self.paging.round_trip.filter(|_| !self.is_catching_up)
        {
            let grace = HURRIED * (1 << self.lags.min(16)) + round_trip;
            let soon = Instant::now().max(self.source.asked_at) + grace.min(self.grace());
            self.source.owes = Some(if self.has_shown(owed) { (newest, soon) } else { (owed, by.min(soon)) });
        }
    }

    pub(super) fn look<T>(&self, look: impl FnOnce(&Standing) -> T) -> T {
        let (report, &Self { next, sealed_size, ref held, .. }) = (self.reports.borrow(), self);
        let (proofs, failures, is_slow) = (&report.freshness.proofs, &report.failures, self.paging.is_slow());
        // A proof may have come since the last step.
        let sealed_size = report.newest.map_or(0, |head| head.size).max(sealed_size);
        let complete_at = proofs.complete_at(next.unwrap_or(0));
        look(&Standing { next, complete_at, sealed_size, held, is_slow, proofs, failures })
    }

    /// Waits for anything to happen. Nothing is lost if the wait is cancelled.
    pub(super) async fn step(&mut self) -> Option<Event> {
        tokio::select! {
            page = self.source.pages.next() => match page {
                Some(Ok(page)) => match self.source.waiting.take() {
                    Some((waiting, since)) => self.take_last_held(&page, waiting, since),
                    None => self.take_page(page),
                },
                Some(Err(error)) => Some(self.leave(error.to_string())),
                None => Some(self.leave("it ended the stream".into())),
            },
            Ok(()) = self.reports.changed() => {
                self.take_report();
                None
            }
            _ = self.ticks.tick() => self.judge_source(),
        }
    }

    pub(super) fn node(&self) -> NodeId {
        let order = self.reader.order();
        order[self.source.turn % order.len()]
    }

    fn take_page(&mut self, page: Page) -> Option<Event> {
        let in_place = self.next == Some(page.from);
        let Some(seal) = in_place.then(|| page.verify(&*self.reader.seals)).flatten() else {
            return Some(self.leave(DOES_NOT_VERIFY.into()));
        };
        if self.held.cannot_judge(&page) {
            return self.ask_for_last_held(page);
        }
        if !self.hold(&page) {
            self.source.pages = stream::pending().boxed();
            return None;
        }
        let is_idle = page.entries.is_empty() && seal.head.round <= self.source.round;
        self.source.idle_pages += u64::from(is_idle && self.source.request == Request::Stream);
        if self.source.idle_pages > IDLE_PAGES_MAX * (1 + self.source.since.elapsed().as_secs()) {
            return Some(self.leave("it fills the link with empty pages".into()));
        }
        self.held.pass(self.started.elapsed(), (page.from..).zip(&page.entries));
        self.next = Some(page.from + page.entries.len() as u64);
        self.source.round = self.source.round.max(seal.head.round);
        self.sealed_size = self.sealed_size.max(seal.head.size);
        self.paging.time(self.source.asked_at.elapsed());
        if let Request::Page(limit) = self.source.request {
            self.ask_for_more(page.entries.len() >= limit as usize);
        }
        if page.entries.is_empty() {
            return None;
        }
        self.failures = 0;
        Some(Event::Entries { from: page.from, entries: page.entries, seal })
    }

    /// The proof of the held head's last entry shows its tree, by which all pages under it can be judged. A node that does
    /// not have that entry yet gets a moment to catch up.
    fn ask_for_last_held(&mut self, page: Page) -> Option<Event> {
        let (http, node, size) = (self.reader.http.clone(), self.node(), self.held.head()?.size);
        if page.seal.head.size < size {
            if self.source.since.elapsed() >= HURRIED {
                return Some(self.leave(LAGS.into()));
            }
            self.ask(self.poll_pause());
            return None;
        }
        let source = &mut self.source;
        if !std::mem::replace(&mut source.has_had_respite, true) {
            source.owes = source.owes.map(|(owed, by)| (owed, by + source.asked_at.elapsed()));
        }
        let rest = std::mem::replace(&mut source.pages, stream::pending().boxed());
        source.pages = stream::once(async move { http.page(node, size - 1, 1).await }).chain(rest).boxed();
        source.waiting = Some((page, Instant::now()));
        None
    }

    fn take_last_held(&mut self, last: &Page, waiting: Page, since: Instant) -> Option<Event> {
        if last.verify(&*self.reader.seals).is_none()
            || self.held.compare(last) && self.held.cannot_judge(&waiting)
        {
            return Some(self.leave(DOES_NOT_VERIFY.into()));
        }
        // Pages are sized by the time that they take themselves.
        self.source.asked_at += since.elapsed();
        self.take_page(waiting)
    }

    /// Returns whether a verified page agrees with the head that is held. Once the log has passed that, the page's is held.
    fn hold(&mut self, page: &Page) -> bool {
        if self.held.is_cut_off(&self.reader.roster()) {
            return false;
        }
        if page.entries.is_empty() {
            return true;
        }
        let agrees = self.held.compare(page);
        if agrees && !self.held.lies_beyond(page) {
            self.held.advance(self.started.elapsed(), page.seal.head);
        }
        agrees
    }

    /// Sizes the next page by the time that the last one took, and asks for it.
    fn ask_for_more(&mut self, was_whole: bool) {
        let period = self.period();
        self.is_catching_up = was_whole;
        self.paging.resize(self.source.asked_at.elapsed(), period, was_whole);
        if was_whole || self.source.owes.is_none_or(|(owed, _)| self.has_shown(owed)) {
            (self.source.owes, self.failures, self.lags) = (None, 0, 0);
        }
        // A node that sends whole pages is not at fault, but the next takes over all the same: a liar could send them
        // just too slowly to ever arrive. It does so between two pages, so that none is thrown away half read.
        if was_whole && self.source.since.elapsed() >= period {
            self.read_next_node(Duration::ZERO);
        } else {
            self.ask(if was_whole { Duration::ZERO } else { self.poll_pause() });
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
        if self.proved_at > earlier && std::mem::take(&mut self.is_hurried) {
            self.press_source();
        }
        // Left to choose where the log ends, a liar would pass old readings off as new.
        self.next = self.next.or(Some(newest.size));
        self.held.begin(self.started.elapsed(), newest);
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
        (self.lags, self.lagged_at) = (self.lags.saturating_add(1), Some(Instant::now()));
        self.paging.shrink();
        self.read_next_node(Duration::ZERO);
        Some(Event::Left { node, why: LAGS.into() })
    }

    fn has_shown(&self, head: Head) -> bool {
        self.source.round >= head.round && self.next >= Some(head.size)
    }

    fn period(&self) -> Duration {
        self.stale_after / PERIODS
    }

    fn poll_pause(&self) -> Duration {
        POLL_EVERY.min(self.period() / 5)
    }

    /// A node's time to deliver. It is longer on a long link.
    fn grace(&self) -> Duration {
        let round_trip = self.paging.round_trip.unwrap_or_default().min(self.stale_after);
        self.period() * (1 << (self.lags / LAGS_PER_DOUBLING).min(4)) + round_trip
    }

    fn leave(&mut self, why: String) -> Event {
        let node = self.node();
        self.failures = self.failures.saturating_add(1);
        self.read_next_node(pause_after(self.failures));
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
        let can_stream = is_level && self.lagged_at.is_none_or(|at| at.elapsed() > PAGING_SPELL);
        let request = if can_stream { Request::Stream } else { Request::Page(self.paging.limit) };
        let pages = async move {
            sleep_until(asked_at).await;
            let Request::Page(limit) = request else { return Ok(http.follow(node, Some(from))) };
            Ok(stream::iter([http.page(node, from, limit).await]).boxed())
        };
        let owes = self.source.owes.or(Some((newest, asked_at + self.grace())));
        let rosters = self.reader.seals.rosters();
        let pages = pages.try_flatten_stream().and_then(move |it| with_roster(it, rosters.clone())).boxed();
        self.source = Source { request, asked_at, pages, owes, waiting: None, ..self.source };
        if can_stream {
            (self.paging.slow, self.is_catching_up) = (0, false);
        }
    }

    fn is_recent(&self, at: Option<Instant>) -> bool {
        at.is_some_and(|at| at.elapsed() < self.stale_after)
    }
}

/// Holds a page back until the roster of its seal's epoch has come. A node that keeps that back is left as one that lags.
async fn with_roster(page: Page, mut rosters: watch::Receiver<Arc<Roster>>) -> Result<Page, HttpError> {
    _ = rosters.wait_for(|roster| roster.params().epoch >= epoch_of(page.seal.head.round)).await;
    Ok(page)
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
            waiting: None,
            has_had_respite: false,
        }
    }
}

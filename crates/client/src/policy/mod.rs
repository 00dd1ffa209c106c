//! When a sensor sends what, and to whom: a pure state machine, with time in and requests out.
//!
//! An entry leaves at once, without waiting for earlier receipts, and is kept until a receipt for that
//! very payload verifies. Nothing else that a node says is final. Three signs bring in another node:
//!
//! - the node **fails**: a request ends with no answer, it is not ready, or it says what is provably false;
//! - it is **silent**: three requests in a row get no answer, each within its round trip;
//! - a receipt is **overdue**, by what this sensor has come to expect.
//!
//! A node that fails is dropped. In the other two cases it may only be slow, so it keeps its place
//! beside the new one until a receipt shows which of them works.
//!
//! The new node also says how slow the log is. If that explains the wait, the old node is **excused**, and
//! further nodes get only the oldest entry, so that a slow log does not multiply its own work. If not,
//! the receipt will show whether the sensor should move: see `credit`.

mod action;
mod choice;
mod credit;
mod estimate;
mod judge;
mod patience;
mod route;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewatch_proof::{Charter, Entry, NodeId, Receipt};

pub use self::action::{Action, Full, Refused, Request, RequestId, Trouble};
use self::choice::Choice;
use self::credit::Trial;
use self::estimate::Estimate;
use self::judge::Verdict;
use self::patience::Patience;
use self::route::{Route, TRIAL_ENTRIES_MAX};
use self::window::Window;
use crate::Verifier;
use crate::api::{Outcome, RUN_ENTRIES_MAX, Reason, Submitted};

/// The most entries that a submitter holds. More are refused with [`Full`].
pub const UNSAVED_MAX: usize = 65_536;
/// The most nodes in use at once. A further one replaces the oldest but the sensor's own.
const ROUTES_MAX: usize = 4;
/// Steps taken for an overdue receipt before the sensor supposes that there is no quorum, and slows down.
const EVEN_STEPS: u32 = 2;
/// Silent nodes in a row before the sensor supposes that its own link is down, and slows down.
const SILENCES_EAGER: u32 = 5;
/// A usual round trip above this means that machines or links are full.
const ROUND_TRIP_SLOW: Duration = Duration::from_millis(300);
/// The most requests left open. A further one cancels the oldest.
const OPEN_MAX: usize = 2 * RUN_ENTRIES_MAX;
/// How long a node is asked to wait for the seal.
const WAIT: Duration = Duration::from_secs(10);
/// How long a request stays open once it is needless. Most end by themselves, which is cheaper than
/// cancelling, and a late receipt still shows that its node is well.
const LINGER: Duration = Duration::from_secs(1);

/// Gets one sensor's entries saved.
///
/// After every input, and at [`Submitter::deadline`], call [`Submitter::poll`] until it returns `None`.
pub struct Submitter {
    /// Unsettled entries by order of arrival. Only the first few runs of them are in flight.
    unsaved: BTreeMap<Place, Entry>,
    pushed: u64,
    routes: Vec<Route>,
    open: BTreeMap<RequestId, Open>,
    requests: u64,
    choice: Choice,
    window: Window,
    round_trip: Estimate,
    patience: Patience,
    search: Search,
    /// The entries before this place went to other nodes in an earlier search.
    shared_until: Place,
    /// The trial that the last overdue receipt left undecided.
    trial: Option<Trial>,
    /// Nodes that have gone silent since any node last gave a sign of life, even a refused connection.
    silences: u32,
    trouble: Option<Trouble>,
    actions: VecDeque<Action>,
}

/// An entry's place in the order of arrival.
type Place = u64;

/// The adding of nodes for an overdue receipt.
#[derive(Default, Clone, Copy)]
struct Search {
    /// When it took its last step, or ended. No wait is counted from before that.
    since: Duration,
    /// The steps that it has taken, or 0 if no receipt is overdue.
    steps: u32,
}

impl Search {
    fn is_on(self) -> bool {
        self.steps > 0
    }
}

/// A request that may still be answered.
struct Open {
    to: NodeId,
    entries: Vec<(Place, Entry)>,
    sent: Duration,
    expires: Duration,
    /// Whether its last answer left something waiting; `None` before the first.
    waiting: Option<bool>,
}

impl Submitter {
    /// A submitter that prefers `home`. Give each sensor its own `seed`, so that they spread out.
    pub fn new(charter: &Charter, home: NodeId, seed: u64) -> Self {
        Self {
            unsaved: BTreeMap::new(),
            pushed: 0,
            routes: Vec::new(),
            open: BTreeMap::new(),
            requests: 0,
            choice: Choice::new(charter.nodes, home, seed),
            window: Window::new(),
            round_trip: Estimate::round_trip(),
            patience: Patience::new(Duration::from_millis(charter.pace_ms.into())),
            search: Search::default(),
            shared_until: 0,
            trial: None,
            silences: 0,
            trouble: None,
            actions: VecDeque::new(),
        }
    }

    /// Takes the sensor's next entry. It is settled exactly once.
    pub fn push(&mut self, entry: Entry) -> Result<(), Full> {
        if self.unsaved.len() >= UNSAVED_MAX {
            return Err(Full);
        }
        self.pushed += 1;
        self.unsaved.insert(self.pushed, entry);
        Ok(())
    }

    /// The next thing to do, if anything is due.
    pub fn poll(&mut self, now: Duration) -> Option<Action> {
        if self.actions.is_empty() {
            self.expire(now);
            if !self.unsaved.is_empty() {
                self.choose_nodes(now);
                self.send(now);
            }
        }
        self.actions.pop_front()
    }

    /// When to poll next if there is no input.
    pub fn deadline(&self) -> Option<Duration> {
        let expiries = self.open.values().map(|open| open.expires);
        let repeats = self.routes.iter().filter_map(Route::deadline);
        let vacancy = self.choice.vacant_until().filter(|_| !self.unsaved.is_empty());
        expiries.chain(repeats).chain(vacancy).chain(self.overdue_at()).min()
    }

    /// Takes one answer to a request.
    pub fn answered(&mut self, now: Duration, id: RequestId, answer: Submitted, verifier: &dyn Verifier) {
        let Some(open) = self.open.get_mut(&id) else { return };
        // If the first line was lost, the next comes with a seal and no lag, and says nothing of the round trip.
        let saved = answer.outcomes.iter().any(|outcome| matches!(outcome, Outcome::Saved(_)));
        if open.waiting.replace(answer.is_waiting()).is_none() && (answer.lag_ms.is_some() || !saved) {
            self.round_trip.learn(now.saturating_sub(open.sent));
        }
        let (node, sent, entries) = (open.to, open.sent, open.entries.clone());
        if answer.outcomes.len() != entries.len() {
            return self.fail(now, node, Trouble::Lied(node));
        }
        self.silences = 0;
        if let Some(route) = self.route(node) {
            route.heard(now);
            // Where even a first line is slow, so is everything, whatever the log does.
            let lag = answer.lag_ms.map(|ms| Duration::from_millis(ms.into()).max(now.saturating_sub(sent)));
            route.lag = lag.or(route.lag);
        }
        for ((place, entry), outcome) in entries.into_iter().zip(answer.outcomes) {
            // A receipt for what is settled is worth checking only if it would bring the sensor home.
            if !self.unsaved.contains_key(&place) && !self.choice.would_return_to(now, node) {
                if matches!(outcome, Outcome::Saved(_)) {
                    self.choice.came_second(node);
                }
                continue;
            }
            match judge::outcome(&entry, outcome, answer.seal.as_ref(), verifier) {
                Verdict::Settled(result) => self.settle(now, node, place, result),
                Verdict::Waiting => self.await_receipt(now, node, sent, place),
                Verdict::Deferred(reason @ Reason::NotReady) => {
                    return self.fail(now, node, Trouble::Deferred(node, reason));
                }
                Verdict::Deferred(reason) => {
                    if reason == Reason::Overloaded {
                        self.window.shrink();
                    }
                    self.trouble = Some(Trouble::Deferred(node, reason));
                    let again = now + self.choice.jitter(route::retry_after(answer.retry_after_ms));
                    self.route(node).into_iter().for_each(|route| route.defer(place, again));
                }
                Verdict::False => return self.fail(now, node, Trouble::Lied(node)),
            }
        }
    }

    /// Notes that a request will get no more answers, for whatever reason.
    pub fn ended(&mut self, now: Duration, id: RequestId) {
        let Some(open) = self.open.remove(&id) else { return };
        if open.waiting == Some(false) || now >= open.sent + WAIT / 2 {
            return;
        }
        match open.waiting.and(open.entries.last()) {
            // The node has answered, so it may be only this request that broke. The next one will show.
            Some(&(last, _)) => {
                let soon = now + self.round_trip.limit();
                self.route(open.to).into_iter().for_each(|route| route.hasten(last + 1, soon));
            }
            None => self.fail(now, open.to, Trouble::Unreachable(open.to)),
        }
    }

    /// How many entries are not settled.
    pub fn unsaved(&self) -> usize {
        self.unsaved.len()
    }

    /// The node that the sensor relies on at present.
    pub fn node(&self) -> NodeId {
        self.choice.current()
    }

    /// What last held the sensor up, unless an entry has been saved since.
    pub fn trouble(&self) -> Option<Trouble> {
        self.trouble
    }

    fn has_backlog(&self) -> bool {
        self.unsaved.len() > 2 * TRIAL_ENTRIES_MAX
    }

    fn route(&mut self, node: NodeId) -> Option<&mut Route> {
        self.routes.iter_mut().find(|route| route.node == node)
    }

    fn expire(&mut self, now: Duration) {
        let expired = self.open.extract_if(.., |_, open| open.expires <= now);
        self.actions.extend(expired.map(|(id, _)| Action::Cancel(id)));
    }

    /// Opens the routes that the situation calls for.
    fn choose_nodes(&mut self, now: Duration) {
        if self.routes.is_empty() && self.choice.vacant_until().is_none() {
            self.routes.push(Route::new(self.choice.current(), now));
        }
        if self.choice.vacant_until().is_some_and(|until| until <= now) {
            self.add_node(now);
        }
        let is_overdue = self.overdue_at().is_some_and(|overdue| overdue <= now);
        if is_overdue && !self.follow_trial(now) && !self.leave_if_starved(now) {
            self.window.shrink();
            self.trouble.get_or_insert(Trouble::Overdue(self.choice.current()));
            self.search.since = now + self.choice.jitter(self.patience.limit()) / 8;
            self.search.steps += 1;
            (0..self.step_width()).for_each(|_| self.add_node(now));
        }
        let calm = self.trouble.is_none() && self.routes.len() == 1;
        if calm && self.route(self.choice.home()).is_none() && self.choice.take_probe(now) {
            self.routes.push(Route::probe(self.choice.home(), now));
        }
    }

    /// How many nodes to add for an overdue receipt. One is a liar with odds of a third, and three all are
    /// once in 27. But a slow valley needs no more copies, and that is the likelier cause when a node that
    /// has served well is late for the first time, when entries pile up, and when the even steps are over.
    fn step_width(&self) -> usize {
        let steps = self.search.steps;
        let slow_valley = (steps == 1 && self.choice.is_trusted())
            || self.unsaved.len() > TRIAL_ENTRIES_MAX
            || self.is_current_excused()
            || steps > EVEN_STEPS;
        if slow_valley { 1 } else { ROUTES_MAX - 1 }
    }

    fn add_node(&mut self, now: Duration) {
        if self.routes.len() >= ROUTES_MAX {
            let oldest = usize::from(self.routes[0].node == self.choice.current());
            self.routes.remove(oldest);
        }
        let node = self.choice.pick(|node| self.routes.iter().any(|route| route.node == node));
        self.routes.push(Route::new(node, now));
    }

    /// When the oldest entry's receipt is overdue. The first steps come at an even beat, since a third of
    /// the nodes may lie. Then they slow down, since it is likelier that there is no quorum.
    fn overdue_at(&self) -> Option<Duration> {
        let oldest = *self.unsaved.keys().next()?;
        let relied_on = self.routes.iter().filter(|route| !route.is_probe());
        let sent = relied_on.filter_map(|route| route.first_sent(oldest)).max()?;
        let Search { since, steps } = self.search;
        if steps == 0 && !self.choice.is_trusted() {
            // What a doubtful node sat on during the last search gets no whole new wait.
            return Some((sent + self.patience.limit()).max(since + self.patience.strict_limit()));
        }
        Some(sent.max(since) + self.patience.limit() * (1 << steps.saturating_sub(EVEN_STEPS).min(3)))
    }

    fn send(&mut self, now: Duration) {
        let patience =
            if self.silences > SILENCES_EAGER { route::REPEAT_MAX } else { self.round_trip.limit() };
        // A receipt is also overdue when all hand in a backlog, or the log is slow. Copies would only make that worse.
        let trial_entries = if self.may_be_excused() || self.round_trip.typical() > ROUND_TRIP_SLOW {
            Some(1)
        } else {
            self.has_backlog().then_some(TRIAL_ENTRIES_MAX)
        };
        for route in &mut self.routes {
            // A backlog goes in large runs, not in a trickle as each receipt makes room.
            let room = self.window.room(route.taken_count()).max(route.in_flight());
            let trial = trial_entries.filter(|_| route.node != self.choice.current());
            let room = trial.map_or(room, |entries| entries.max(route.in_flight()));
            let is_busy = self.unsaved.len() > room || self.open.len() >= OPEN_MAX / 2;
            let trickle = trial.is_none()
                && is_busy
                && route.in_flight() + RUN_ENTRIES_MAX / 2 > room.min(self.unsaved.len());
            let window = self.unsaved.keys().take(if trickle { route.in_flight() } else { room });
            let places = route.take_due(now, window.copied(), patience);
            if places.is_empty() {
                continue;
            }
            if route.has_just_gone_silent() {
                self.silences = self.silences.saturating_add(1);
                self.trouble = Some(Trouble::Silent(route.node));
                self.choice.failed(now, route.node);
            }
            for places in places.chunks(RUN_ENTRIES_MAX) {
                let entries: Vec<_> =
                    places.iter().map(|place| (*place, self.unsaved[place].clone())).collect();
                self.requests += 1;
                let id = RequestId(self.requests);
                let run = entries.iter().map(|(_, entry)| entry.clone()).collect();
                self.actions.push_back(Action::Send(Request {
                    id,
                    to: route.node,
                    entries: run,
                    wait: WAIT,
                }));
                let expires = now + WAIT + LINGER;
                self.open.insert(id, Open { to: route.node, entries, sent: now, expires, waiting: None });
            }
        }
        while self.open.len() > OPEN_MAX {
            self.actions.extend(self.open.pop_first().map(|(id, _)| Action::Cancel(id)));
        }
    }

    /// The node has taken the entry. On the way from any node but home a receipt may be lost without a
    /// sign, so the sensor asks again about when it expects one.
    fn await_receipt(&mut self, now: Duration, node: NodeId, sent: Duration, place: Place) {
        let is_spare = node != self.choice.current() && self.is_current_excused();
        let eager = node != self.choice.home() && self.search.steps <= EVEN_STEPS && !is_spare;
        let (typical, round_trip) = (self.patience.typical(), self.round_trip.limit());
        let Some(route) = self.route(node) else { return };
        let Some(first_sent) = route.first_sent(place) else { return };
        let age = now.saturating_sub(first_sent);
        let again = if eager && age < typical * 4 {
            let lag = route.lag.filter(|&lag| lag > typical).map_or(Duration::ZERO, |lag| lag.min(age));
            (first_sent + typical).max(now + round_trip.max(age / 8).max(lag / 2))
        } else {
            sent + WAIT
        };
        route.taken(place, again);
    }

    fn settle(&mut self, now: Duration, node: NodeId, place: Place, result: Result<Receipt, Refused>) {
        let oldest = self.unsaved.keys().next() == Some(&place);
        let proven = result != Err(Refused::Invalid);
        if let Some(entry) = self.unsaved.remove(&place) {
            self.actions.push_back(Action::Settled { entry, result });
            if !self.search.is_on() {
                self.window.grow(self.unsaved.len());
            }
            // Only the oldest entry counts as progress, or a liar could hold a sensor with the others.
            if oldest && proven {
                self.credit(now, node, place);
            } else if proven {
                // The log keeps a sensor's order, so the earlier receipts exist, and may have been lost.
                let soon = now + self.round_trip.limit();
                self.routes.iter_mut().for_each(|route| route.hasten(place, soon));
            }
        }
        if proven && self.choice.would_return_to(now, node) {
            self.choice.return_home();
            self.keep_only_current();
        }
        self.routes.iter_mut().for_each(|route| route.forget(place));
        let asks_for_it = |open: &&mut Open| open.entries.binary_search_by_key(&place, |(at, _)| *at).is_ok();
        for open in self.open.values_mut().filter(asks_for_it) {
            if !open.entries.iter().rev().any(|(place, _)| self.unsaved.contains_key(place)) {
                open.expires = open.expires.min(now + LINGER);
            }
        }
    }

    fn keep_only_current(&mut self) {
        self.routes.retain(|route| route.node == self.choice.current());
        self.routes.iter_mut().for_each(Route::rely_on);
    }

    fn fail(&mut self, now: Duration, node: NodeId, trouble: Trouble) {
        let dropped = self.open.extract_if(.., |_, open| open.to == node);
        self.actions.extend(dropped.map(|(id, _)| Action::Cancel(id)));
        let Some(index) = self.routes.iter().position(|route| route.node == node) else { return };
        let route = self.routes.remove(index);
        self.silences = 0;
        if self.routes.is_empty() {
            // No node holds the entries now, so the next to take them deserves a fresh start.
            self.search.steps = 0;
        }
        if !route.is_probe() || self.routes.is_empty() {
            self.trouble = Some(trouble);
            self.choice.failed(now, node);
        }
    }
}

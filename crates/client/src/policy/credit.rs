//! What a receipt says of the nodes, and so which one the sensor stays with.
//!
//! Being first with a receipt does not show who got the entry saved: a censor drops it, sees it come into the
//! log by way of another node, and hands over a true receipt. Two things give it away:
//!
//! - a **cure**: the receipt came about a round after another node got the entry;
//! - a **trial**: another node got the first few entries of a backlog, and the log stops just where they did.
//!
//! A stall that ends looks like a cure too. So nothing is held against a node if the others say that the log was slow
//! enough to explain its whole wait.
//!
//! A **trusted** node is spared copies when it is next late. A receipt alone does not earn that: the node must also have got
//! the entry saved with no help, or have every witness explain its wait.

use std::time::Duration;

use tidewatch_proof::NodeId;

use super::choice::Finding;
use super::route::Route;
use super::{Place, Search, Submitter};

/// A node that got only part of what the current one has taken.
pub(super) struct Trial {
    node: NodeId,
    /// The first entry that it was not sent.
    end: Place,
    /// A slow log may stop anywhere, so a trial that was held in one only costs the current node its excuse.
    in_slow_log: bool,
}

impl Submitter {
    /// Learns from the oldest entry's receipt, which `first` was the first to bring.
    pub(super) fn credit(&mut self, now: Duration, first: NodeId, place: Place) {
        if self.came_with_a_late_entry(place) {
            return;
        }
        let is_blameless = self.is_blameless(now, first, place);
        let is_explained = self.is_explained(now, place, self.lag());
        let cure = self.cure(now, place).filter(|_| !is_blameless && !is_explained);
        self.trial =
            self.open_trial(place, cure).filter(|_| !self.is_current_excused() || self.has_backlog());
        if let Some(age) = self.route(cure.unwrap_or(first)).and_then(|route| route.age(now, place)) {
            // If others were asked and had not even answered long after, they are slow too.
            let silence = (self.search.is_on() && age > self.patience.limit() * 3 / 2).then_some(age);
            self.patience.learn(now, age, self.lag().or(silence));
        }
        let finding = match cure {
            _ if is_blameless && !self.search.is_on() && first == self.choice.current() => Finding::Timely,
            _ if is_blameless => Finding::Blameless,
            // What the log does after a trial tells more than this receipt.
            _ if self.trial.is_some() => Finding::Unclear,
            Some(cure) => Finding::CuredBy(cure),
            None if self.is_trusted_and_answering() => Finding::Unclear,
            None if self.current_route().is_none() => Finding::Gone,
            None => Finding::Late,
        };
        self.shared_until = self.added().map(Route::end).fold(self.shared_until, Place::max);
        self.choice.served(now, self.winner(first), finding);
        self.keep_only_current();
        // What was sent during the trouble is old through no fault of the node that now has it.
        if self.search.is_on() {
            self.search = Search { since: now, steps: 0 };
        }
        self.trouble = None;
    }

    /// Moves to the node of the last trial, if the log has stopped just where the trial did.
    pub(super) fn follow_trial(&mut self, now: Duration) -> bool {
        let oldest = self.unsaved.keys().next();
        let Some(trial) = self.trial.take().filter(|trial| Some(&trial.end) == oldest) else { return false };
        if trial.in_slow_log {
            self.choice.distrust();
            return false;
        }
        self.choice.desert(now, trial.node);
        self.routes = vec![Route::new(trial.node, now)];
        true
    }

    /// Whether a receipt is overdue only because the log is slow, by the word of other nodes.
    pub(super) fn is_current_excused(&self) -> bool {
        self.may_be_excused() && self.lag().is_some()
    }

    /// Whether the late node has served well and has taken the entry, and others have not denied that the log's lag
    /// alone is longer than a whole receipt should take.
    pub(super) fn may_be_excused(&self) -> bool {
        self.search.is_on()
            && self.is_trusted_and_answering()
            && self.lag().is_none_or(|lag| lag > self.patience.typical())
    }

    fn is_trusted_and_answering(&self) -> bool {
        self.choice.is_trusted() && self.current_route().is_some_and(Route::is_answering)
    }

    /// How slow the log is, by the middle word of the witnesses that were added last. A stall outgrows an older word,
    /// and if the search has ended a censor's delay, it is the liars that came before. Of two it takes the slower, since
    /// excusing a liar costs one late reading, and blaming a correct node may cost the way home.
    fn lag(&self) -> Option<Duration> {
        let witnesses = || self.others().filter_map(|route| Some((route.added, route.lag?)));
        let (newest, _) = witnesses().max()?;
        let mut words =
            Vec::from_iter(witnesses().filter_map(|(added, lag)| (added == newest).then_some(lag)));
        words.sort_unstable();
        words.get(words.len() / 2).copied()
    }

    /// Whether the current node keeps the sensor's trust, or earns it. Under a backlog only a trial can take it away.
    fn is_blameless(&self, now: Duration, first: NodeId, place: Place) -> bool {
        let lag = match self.choice.is_trusted() {
            true => self.lag(),
            false if first == self.choice.current() => self.others().filter_map(|route| route.lag).min(),
            false => return false,
        };
        self.served_alone(now, first, place)
            || self.is_explained(now, place, lag)
            || self.has_backlog() && self.is_current_excused()
    }

    /// Whether the current node took the entry, and no other took it in time to get it saved.
    fn served_alone(&self, now: Duration, first: NodeId, place: Place) -> bool {
        let could_help =
            |route: &Route| route.has_taken(place) && route.age(now, place) >= Some(self.patience.soonest());
        (first == self.choice.current() || self.current_route().is_some_and(|route| route.has_taken(place)))
            && place >= self.shared_until
            && !self.added().any(could_help)
    }

    /// Whether a correct node might have taken as long as the current one has, with rounds that take `lag`.
    fn is_explained(&self, now: Duration, place: Place, lag: Option<Duration>) -> bool {
        let answering = self.current_route().filter(|route| route.is_answering());
        let waited = answering.and_then(|route| route.age(now, place));
        waited.zip(lag).is_some_and(|(waited, lag)| waited <= self.patience.explained_by(lag))
    }

    /// What was in flight when a late entry was saved came with that one, and says nothing more.
    fn came_with_a_late_entry(&self, place: Place) -> bool {
        let sent = self.current_route().and_then(|route| route.first_sent(place));
        !self.search.is_on() && sent.is_some_and(|sent| sent < self.search.since || place < self.shared_until)
    }

    /// The nodes that took an entry after the current one had sat on it, the newest first.
    fn helpers(&self, place: Place) -> impl Iterator<Item = &Route> {
        let sat_on_it =
            self.search.is_on() && self.current_route().is_some_and(|route| route.has_taken(place));
        self.added().rev().filter(move |route| sat_on_it && route.has_taken(place))
    }

    /// The helper that got the entry about one round ago by its own word, or one usual wait ago if it gave none.
    fn cure(&self, now: Duration, place: Place) -> Option<NodeId> {
        let usual = self.patience.soonest()..=self.patience.typical() * 3;
        let fits = |route: &&Route| {
            route.age(now, place).is_some_and(|age| match route.lag {
                Some(lag) => (lag / 2..=self.patience.explained_by(lag)).contains(&age),
                None => usual.contains(&age),
            })
        };
        self.helpers(place).find(fits).map(|route| route.node)
    }

    /// The likeliest helper, if the current node has taken more than that one was sent.
    fn open_trial(&self, place: Place, cure: Option<NodeId>) -> Option<Trial> {
        let helper = self.helpers(place).find(|route| cure.is_none_or(|cure| route.node == cure))?;
        let trial = Trial { node: helper.node, end: helper.end(), in_slow_log: self.is_current_excused() };
        self.current_route()?.has_taken(trial.end).then_some(trial)
    }

    /// The first with a receipt wins the sensor. But under a backlog a node that was left holds many old
    /// requests, and may not win it back with one of those.
    fn winner(&self, first: NodeId) -> NodeId {
        let was_left = self.current_route().is_some() && self.routes.iter().all(|route| route.node != first);
        if was_left && self.has_backlog() { self.choice.current() } else { first }
    }

    /// The nodes that were brought in because of trouble, the oldest first.
    fn added(&self) -> impl DoubleEndedIterator<Item = &Route> {
        self.others().filter(|route| !route.is_probe())
    }

    fn others(&self) -> impl DoubleEndedIterator<Item = &Route> {
        self.routes.iter().filter(|route| route.node != self.choice.current())
    }

    fn current_route(&self) -> Option<&Route> {
        self.routes.iter().find(|route| route.node == self.choice.current())
    }
}

//! What a receipt says of the nodes, and so which one the sensor stays with.
//!
//! Being first with a receipt does not show who got the entry saved: a censor drops it, sees it come into the
//! log by way of another node, and hands over a true receipt. Two things give it away:
//!
//! - a **cure**: the receipt came one usual wait after another node got the entry;
//! - a **trial**: another node got the first few entries of a backlog, and the log stops just where they did.
//!
//! A stall that ends looks like a cure too. So nothing is held against a node if the others say that the log was slow.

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
        let is_excused = self.is_current_excused();
        let is_explained = self.is_explained(now, place);
        let cure = self.cure(now, place).filter(|_| (!is_excused || knob!("MOVE", 0) == 1) && !is_explained);
        let is_alone = self.served_alone(now, first, place);
        self.trial = self.open_trial(place, cure).filter(|_| !is_excused || self.has_backlog());
        if let Some(age) = self.route(cure.unwrap_or(first)).and_then(|route| route.age(now, place)) {
            // If others were asked and had not even answered long after, they are slow too.
            let silence = (self.search.is_on() && age > self.patience.limit() * 3 / 2).then_some(age);
            self.patience.learn(now, age, self.lag().or(silence));
        }
        let finding = match cure {
            // What the log does after a trial tells more than this receipt.
            _ if is_alone && !self.search.is_on() => Finding::Timely,
            _ if is_alone || is_explained && (knob!("GAIN", 1) == 1 || self.choice.is_trusted()) && self.current_route().is_some_and(Route::is_answering) => Finding::Blameless,
            _ if is_excused && cure.is_none() || self.trial.is_some() => Finding::Unclear,
            Some(cure) => Finding::CuredBy(cure),
            None => Finding::Late,
        };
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
        self.routes = vec![Route::new(trial.node)];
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
            && self.choice.is_trusted()
            && self.current_route().is_some_and(Route::is_answering)
            && self.lag().is_none_or(|lag| lag > self.patience.typical())
    }

    /// How slow the log is, by the middle word of the other nodes in use. Of two it takes the slower, since
    /// excusing a liar costs one late reading, and blaming a correct node may cost the way home.
    fn lag(&self) -> Option<Duration> {
        let others = self.routes.iter().filter(|route| route.node != self.choice.current());
        let mut words = Vec::from_iter(others.filter_map(|route| route.lag));
        words.sort_unstable();
        words.get(words.len() / 2).copied()
    }

    /// Whether a correct node might have taken as long as the current one has, by the others' word.
    fn is_explained(&self, now: Duration, place: Place) -> bool {
        let waited = self.current_route().and_then(|route| route.age(now, place));
        let others = || self.routes.iter().filter(|route| route.node != self.choice.current() && route.lag.is_some());
        let newest = others().filter_map(|route| route.first_sent(place)).max();
        let mut words = Vec::from_iter(others().filter(|route| route.first_sent(place) == newest).filter_map(|route| route.lag));
        words.sort_unstable();
        let lag = match knob!("WORD", 1) { 0 => self.lag(), 1 => words.get(words.len() / 2).copied(), _ => words.first().copied() };
        waited.zip(lag).is_some_and(|(waited, lag)| waited <= self.patience.explained_by(lag))
    }

    fn served_alone(&self, now: Duration, first: NodeId, place: Place) -> bool {
        let current = self.choice.current();
        let could_help = |route: &Route| route.node != current && !route.is_probe() && route.age(now, place).is_some_and(|age| age >= self.patience.soonest());
        (first == current || self.current_route().is_some_and(|route| route.has_taken(place))) && !self.routes.iter().any(could_help)
    }

    /// What was in flight when a late entry was saved came with that one, and says nothing more.
    fn came_with_a_late_entry(&self, place: Place) -> bool {
        let sent = self.current_route().and_then(|route| route.first_sent(place));
        !self.search.is_on() && sent.is_some_and(|sent| sent < self.search.since)
    }

    /// The nodes that took an entry after the current one had sat on it, the newest first.
    fn helpers(&self, place: Place) -> impl Iterator<Item = &Route> {
        let sat_on_it =
            self.search.is_on() && self.current_route().is_some_and(|route| route.has_taken(place));
        let is_added = |route: &Route| route.node != self.choice.current() && !route.is_probe();
        self.routes.iter().rev().filter(move |route| sat_on_it && is_added(route) && route.has_taken(place))
    }

    /// The helper that got the entry about one usual wait ago.
    fn cure(&self, now: Duration, place: Place) -> Option<NodeId> {
        let usual = self.patience.soonest()..=self.patience.typical() * 3;
        let fits = |route: &&Route| route.age(now, place).is_some_and(|age| usual.contains(&age));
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

    fn current_route(&self) -> Option<&Route> {
        self.routes.iter().find(|route| route.node == self.choice.current())
    }
}

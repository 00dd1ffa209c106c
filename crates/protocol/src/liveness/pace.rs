//! When to enter the next round.
//!
//! Nodes share no clock, yet a round is only as quick as its last author. So a part of each period is
//! the time that the last round took to close here. All nodes see a round close at about one moment:
//! one that entered early waits longer next time, one that entered late less, and they fall into step.

use tidewatch_proof::Round;

use crate::Time;
use crate::context::Context;
use crate::liveness::demand::Demand;
use crate::safety::dag::Dag;
use crate::safety::order::OVERLAP;
use crate::tuning::{HEARTBEAT, REST_MIN, SLOWED_PACE_MAX, unsealed_rounds_max};

pub(crate) struct Pace {
    entered: Round,
    entered_at: Time,
    /// When the newest seal became known.
    sealed_at: Time,
    /// When the node last entered a round with all earlier ones sealed.
    woken_at: Time,
    /// The newest round that has closed, and how long it took.
    closed: Round,
    closing_took: Time,
}

impl Pace {
    pub(crate) fn new(entered: Round, now: Time) -> Self {
        Self { entered, entered_at: now, sealed_at: now, woken_at: now, closed: 0, closing_took: Time::ZERO }
    }

    /// The highest round entered.
    pub(crate) fn entered(&self) -> Round {
        self.entered
    }

    pub(crate) fn sealed_at(&self) -> Time {
        self.sealed_at
    }

    /// When the node last entered a round or learned of a seal.
    pub(crate) fn active_at(&self) -> Time {
        self.entered_at.max(self.sealed_at)
    }

    /// How long the node has been waiting for a new seal. A rest does not count, unless it has outlasted the heartbeat.
    pub(crate) fn stall(&self, dag: &Dag, now: Time) -> Time {
        let woken_at = if self.entered > dag.sealed() { self.woken_at } else { Time::MAX };
        now.saturating_sub(woken_at.clamp(self.sealed_at, self.sealed_at + HEARTBEAT))
    }

    /// Notes that a newer seal has come.
    pub(crate) fn sealed(&mut self, now: Time) {
        self.sealed_at = now;
    }

    /// Notes that a round closed, this long after it was entered.
    pub(crate) fn closed(&mut self, round: Round, took: Time) {
        if round > self.closed {
            (self.closed, self.closing_took) = (round, took);
        }
    }

    /// Enters the next round if the one that it builds on is closed, and it is wanted and due, or others are ahead.
    pub(crate) fn enter(&mut self, cx: &mut Context, dag: &Dag, demand: &Demand) -> Option<Round> {
        if dag.sealed() > self.entered {
            (self.entered, self.entered_at) = (dag.sealed(), cx.now);
        }
        let next = self.entered + 1;
        let earlier = next.saturating_sub(OVERLAP);
        // The log waits for an anchor, and a dismissed author's entries wait for the next term.
        let is_anchor = dag.known_in(earlier).passed != 0 && dag.may_need_anchor(earlier);
        let is_vacant = dag.elections().iter().any(|it| it.office().start >= next);
        let needs_anchor = || (dag.sealed() + 1..next).any(|round| dag.may_need_anchor(round));
        let due_at = match demand.is_urgent(next) || needs_anchor() {
            true => Some(self.entered_at + self.period(cx, dag)),
            // All nodes learn of a seal at about one moment, so this keeps them in step too.
            false => demand.is_called(next).then(|| self.active_at() + REST_MIN),
        };
        let may_enter = dag.is_closed(earlier)
            && (dag.top() >= next || is_anchor || is_vacant || due_at.is_some_and(|at| cx.is_due(at)));
        may_enter.then(|| {
            if self.entered == dag.sealed() {
                self.woken_at = cx.now;
            }
            (self.entered, self.entered_at) = (next, cx.now);
            next
        })
    }

    /// Far past the seal rounds go on, as decisions may need them, but ever more slowly, as each takes memory.
    pub(crate) fn period(&self, cx: &Context, dag: &Dag) -> Time {
        // Seals take as long as the quorum's links and processors make them, so an overworked valley runs fewer rounds.
        let pace = (cx.timers.sealing() * 3 / 2).min(SLOWED_PACE_MAX).max(cx.timers.pace());
        // A round that took longer was ended by timers. Those differ, and would pull the nodes out of step.
        let period = pace * 4 / 5 + self.closing_took.min(cx.timers.author_timeout() * 2) / 4;
        let excess = self.entered.saturating_sub(dag.sealed() + unsealed_rounds_max(&cx.params));
        period.mul_f64(1.0 + excess as f64 / 16.0)
    }
}

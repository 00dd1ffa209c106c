//! Which node a sensor relies on, which it tries next, and when it goes home.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tidewatch_proof::NodeId;

use super::hedge::Finding;

/// Failed nodes that are replaced without a pause. With a third gone, five in a row fail once in 243.
const FAILURES_FREE: u32 = 5;
/// A node with this score is trusted, and one with its negative is left.
const SCORE_MAX: i32 = 2;
/// A censor gives true receipts, so a home that was left for its score cannot win the sensor back for about this long.
const BAR: Duration = Duration::from_secs(240);

pub(super) struct Choice {
    pub(super) home: NodeId,
    pub(super) current: NodeId,
    score: i32,
    /// All nodes in the order in which they are tried. It is random, since a flood or a cut takes neighbours together.
    order: Vec<NodeId>,
    /// Failures since the last receipt, and when the last failed node is to be replaced.
    failures: u32,
    pub(super) replace_at: Option<Duration>,
    /// From when a receipt of home's brings the sensor back, and when home next gets a copy.
    return_from: Duration,
    probe_at: Duration,
    random: SmallRng,
}

impl Choice {
    pub(super) fn new(nodes: usize, home: NodeId, seed: u64) -> Self {
        let (mut random, never) = (SmallRng::seed_from_u64(seed), Duration::ZERO);
        let mut order = Vec::from_iter((0..nodes as u16).map(NodeId));
        order.shuffle(&mut random);
        let (return_from, probe_at) = (never, never);
        Self {
            home,
            current: home,
            score: 0,
            order,
            failures: 0,
            replace_at: None,
            return_from,
            probe_at,
            random,
        }
    }

    pub(super) fn is_trusted(&self) -> bool {
        self.score == SCORE_MAX
    }

    /// Between three and five quarters of `span`, so that sensors do not move in step.
    pub(super) fn jitter(&mut self, span: Duration) -> Duration {
        span * self.random.random_range(768..1280) / 1024
    }

    /// Calls for another node: at once at first, and about twice a second when all seem to be down.
    pub(super) fn failed(&mut self, now: Duration) {
        self.failures = self.failures.saturating_add(1);
        let pause_ms = self.failures.checked_sub(FAILURES_FREE + 1).map_or(0, |more| 60 << more.min(3));
        let pause = self.jitter(Duration::from_millis(pause_ms));
        self.replace_at.get_or_insert(now + pause);
    }

    pub(super) fn pick(&mut self, is_in_use: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        self.replace_at = None;
        let next = self.order.iter().position(|&node| !is_in_use(node))?;
        self.order.rotate_left(next + 1);
        self.order.last().copied()
    }

    /// Makes `node` the next to be picked.
    pub(super) fn prefer(&mut self, node: NodeId) {
        let at = self.order.iter().rposition(|&other| other == node).unwrap_or(0);
        self.order[..=at].rotate_right(1);
    }

    /// Scores the current node, and returns whether to leave it. It may not have been the first with the receipt.
    pub(super) fn score(&mut self, now: Duration, finding: Option<Finding>, is_first: bool) -> bool {
        (self.failures, self.replace_at) = (0, None);
        self.score = match finding {
            _ if !is_first && self.is_trusted() => 0,
            Some(Finding::Timely) => SCORE_MAX.min(self.score + 1),
            Some(Finding::SlowLog) | None => self.score,
            Some(Finding::Disputed) => self.score.min(1) - 1,
            Some(Finding::Late) => self.score - SCORE_MAX,
        };
        if self.score <= -SCORE_MAX && self.current == self.home {
            self.return_from = now + self.jitter(BAR);
        }
        self.score <= -SCORE_MAX || finding == Some(Finding::Late) && !is_first
    }

    pub(super) fn move_to(&mut self, now: Duration, next: NodeId) {
        if self.current == self.home {
            (self.return_from, self.probe_at) = (self.return_from.max(now), now + Duration::from_secs(2));
        }
        (self.current, self.score) = (next, 0);
    }

    /// Whether a receipt from `node` would bring the sensor home.
    pub(super) fn would_return_to(&self, now: Duration, node: NodeId) -> bool {
        node == self.home && self.current != self.home && now >= self.return_from
    }

    /// Whether it is time to send home a copy, to see if it is well. The pause grows with the time away.
    pub(super) fn take_probe(&mut self, now: Duration) -> bool {
        let is_due = now >= self.probe_at && self.would_return_to(now, self.home);
        if is_due {
            self.probe_at = now + self.jitter((now - self.return_from).min(Duration::from_secs(16)));
        }
        is_due
    }
}

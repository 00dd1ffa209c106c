//! Which node a sensor relies on, which it tries next, and when it goes home.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewatch_proof::NodeId;

/// Failed nodes that are replaced without a pause. With a third gone, five in a row fail once in 243.
const FAILURES_FREE: u32 = 5;
/// Nodes lately tried, which are not drawn again while there are others.
const TRIED_MAX: usize = 8;
/// The readings that a node must get saved by itself, and in time, to have a clean record: when it is new to the
/// sensor, and after a cure.
const DOUBT_NEW: u32 = 2;
const DOUBT_CURED: u32 = 32;

/// What a receipt shows of the current node.
#[derive(Clone, Copy)]
pub(super) enum Finding {
    /// It got the entry saved in time.
    Timely,
    /// It was late, but needed no help, or no more time than the log explains.
    Blameless,
    /// Another node may have done its work. It keeps the sensor, but not its trust.
    Unclear,
    /// It was late or beaten, for no known reason.
    Late,
    /// It has failed, so that even a home under suspicion is better.
    Gone,
    /// It sat on the entry until this node got it saved.
    CuredBy(NodeId),
}

pub(super) struct Choice {
    nodes: usize,
    home: NodeId,
    current: NodeId,
    tried: VecDeque<NodeId>,
    /// Failures since the last receipt.
    failures: u32,
    /// When a failed node is to be replaced.
    vacant_until: Option<Duration>,
    /// The timely readings that home still owes. It keeps its record, since the sensor may soon be back there.
    home_doubt: u32,
    /// The same for the current node, if that is another.
    away_doubt: u32,
    /// The node that was relied on, if the last receipt held nothing against it.
    cleared: Option<NodeId>,
    /// That node, once it has given the receipt itself.
    proven: Option<NodeId>,
    probe_at: Duration,
    probes: u32,
    /// The home node seemed to censor, so its receipts do not win the sensor back before this.
    barred_until: Duration,
    bars: u32,
    random: SmallRng,
}

impl Choice {
    pub(super) fn new(nodes: usize, home: NodeId, seed: u64) -> Self {
        Self {
            nodes,
            home,
            current: home,
            tried: VecDeque::new(),
            failures: 0,
            vacant_until: None,
            home_doubt: DOUBT_NEW,
            away_doubt: DOUBT_NEW,
            cleared: None,
            proven: None,
            probe_at: Duration::ZERO,
            probes: 0,
            barred_until: Duration::ZERO,
            bars: 0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub(super) fn home(&self) -> NodeId {
        self.home
    }

    pub(super) fn current(&self) -> NodeId {
        self.current
    }

    /// Whether the current node got the last entry saved by itself, as far as the sensor can tell.
    pub(super) fn is_trusted(&self) -> bool {
        self.proven == Some(self.current)
    }

    pub(super) fn vacant_until(&self) -> Option<Duration> {
        self.vacant_until
    }

    /// Between three and five quarters of `span`, so that sensors do not move in step.
    pub(super) fn jitter(&mut self, span: Duration) -> Duration {
        span * self.random.random_range(768..1280) / 1024
    }

    /// Calls for another node: at once at first, and about twice a second when all seem to be down.
    pub(super) fn failed(&mut self, now: Duration, node: NodeId) {
        self.remember(node);
        self.failures = self.failures.saturating_add(1);
        let pause = match self.failures.checked_sub(FAILURES_FREE + 1) {
            None => Duration::ZERO,
            Some(doublings) => self.jitter(Duration::from_millis(60) * (1 << doublings.min(3))),
        };
        self.vacant_until.get_or_insert(now + pause);
    }

    /// Another node, from anywhere in the valley, since a flood or a cut takes neighbours together.
    pub(super) fn pick(&mut self, in_use: impl Fn(NodeId) -> bool) -> NodeId {
        self.vacant_until = None;
        let start = self.random.random_range(0..self.nodes);
        let free = || (start..self.nodes).chain(0..start).map(|n| NodeId(n as u16)).filter(|n| !in_use(*n));
        let untried = free().find(|node| !self.tried.contains(node));
        let node = untried.or_else(|| self.tried.iter().copied().find(|node| !in_use(*node)));
        let node = node.unwrap_or(self.home);
        self.remember(node);
        node
    }

    /// Takes what a receipt has shown, and who was `first` with it. A node with a clean record is forgiven one cure.
    pub(super) fn served(&mut self, now: Duration, first: NodeId, finding: Finding) {
        (self.failures, self.vacant_until) = (0, None);
        self.tried.clear();
        self.cleared = matches!(finding, Finding::Timely | Finding::Blameless).then_some(self.current);
        self.proven = self.cleared.filter(|&cleared| cleared == first);
        match finding {
            Finding::Timely => *self.doubt() = self.doubt().saturating_sub(1),
            Finding::Blameless | Finding::Unclear => {}
            Finding::Late => self.follow(now, first),
            Finding::Gone => self.move_to(now, first),
            Finding::CuredBy(cure) if *self.doubt() > 0 => self.desert(now, cure),
            Finding::CuredBy(_) => {
                *self.doubt() = DOUBT_CURED;
                self.follow(now, first);
            }
        }
    }

    /// Notes that a node had a receipt too. When the log is slow, who comes first is chance.
    pub(super) fn came_second(&mut self, node: NodeId) {
        if self.cleared == Some(node) {
            self.proven = Some(node);
        }
    }

    pub(super) fn distrust(&mut self) {
        (self.proven, self.cleared) = (None, None);
    }

    /// Leaves the current node, which has been found to drop entries.
    pub(super) fn desert(&mut self, now: Duration, next: NodeId) {
        if self.current == self.home {
            self.barred_until = now + Duration::from_secs(240) * (1 << self.bars.min(4));
            self.bars += 1;
        }
        *self.doubt() = DOUBT_CURED;
        self.move_to(now, next);
    }

    /// Whether it is time to send the home node a copy, to see if it is well.
    pub(super) fn take_probe(&mut self, now: Duration) -> bool {
        if self.current == self.home || now < self.probe_at.max(self.barred_until) {
            return false;
        }
        self.probe_at = now + self.jitter(Duration::from_secs(2) * (1 << self.probes.min(3)));
        self.probes = self.probes.saturating_add(1);
        true
    }

    /// Whether a receipt from `node` would bring the sensor home.
    pub(super) fn would_return_to(&self, now: Duration, node: NodeId) -> bool {
        node == self.home && self.current != self.home && now >= self.barred_until
    }

    pub(super) fn return_home(&mut self) {
        self.current = self.home;
    }

    fn doubt(&mut self) -> &mut u32 {
        if self.current == self.home { &mut self.home_doubt } else { &mut self.away_doubt }
    }

    fn follow(&mut self, now: Duration, first: NodeId) {
        if first != self.home || now >= self.barred_until {
            self.move_to(now, first);
        }
    }

    fn move_to(&mut self, now: Duration, next: NodeId) {
        if self.current == self.home && next != self.home {
            (self.probes, self.probe_at) = (0, now);
        }
        if next != self.current {
            self.away_doubt = DOUBT_NEW;
        }
        self.current = next;
    }

    fn remember(&mut self, node: NodeId) {
        self.tried.retain(|tried| *tried != node);
        if self.tried.len() == TRIED_MAX {
            self.tried.pop_front();
        }
        self.tried.push_back(node);
    }
}

//! What a node keeps of each peer with which it has exchanged pings or frames.

use tidewatch_proof::NodeId;

use super::toll::{Counters, Rate};
use crate::Time;

/// Two stamps of one start of a node are nearer than this, which is 200 days.
const START_SPAN: u64 = 1 << 44;
/// So many starts of each peer are remembered.
const STARTS_MAX: usize = 32;

pub(super) struct Contact {
    /// The last counter that this node has used with it, once a pong has said where they begin.
    pub(super) used: Option<u64>,
    /// When it may next be asked that.
    pub(super) count_at: Time,
    pub(super) counters: Counters,
    pub(super) carried: Rate,
    /// The relays that its payloads go through, unless it is out of reach. After a miss they are untried.
    pub(super) route: Option<Vec<NodeId>>,
    /// When the last trial began that it has answered, and the relays of that.
    pub(super) served: Option<(Time, Vec<NodeId>)>,
    pub(super) trial: Option<Trial>,
    pub(super) misses: u32,
    /// When its route is next tried, and when a search may next ping it.
    pub(super) try_at: Time,
    pub(super) search_at: Time,
    pub(super) quickest: Option<Time>,
    /// When the newest pings were sent that it has answered, directly and through relays.
    pub(super) answered: [Option<Time>; 2],
    /// Its pings that have come directly, and through relays.
    pub(super) pings: [Stamps; 2],
    /// When it may next be sent this node's map, and a pong through relays, for each [`Novelty`] of ping.
    pub(super) map_at: [Time; 3],
    pub(super) pong_at: [Time; 3],
}

pub(super) struct Trial {
    pub(super) relays: Vec<NodeId>,
    pub(super) began: Time,
    pub(super) due: Time,
}

/// How sure a node is that a ping is no replay. Each kind has its own ration of answers, so replays crowd out no other.
#[derive(Clone, Copy)]
pub(super) enum Novelty {
    Old,
    Newest,
    /// Its frame has a new counter, which a node learns only from its first pong.
    Proved,
}

/// The newest stamp that has come from each of a peer's starts, with the one that has last risen at the end.
#[derive(Default)]
pub(super) struct Stamps(Vec<u64>);

impl Stamps {
    pub(super) fn take(&mut self, stamp: u64) -> Novelty {
        if self.0.iter().any(|newest| newest.wrapping_sub(stamp) < START_SPAN) {
            return Novelty::Old;
        }
        self.0.retain(|&newest| stamp.wrapping_sub(newest) >= START_SPAN);
        self.0.drain(..self.0.len().saturating_sub(STARTS_MAX - 1));
        self.0.push(stamp);
        Novelty::Newest
    }
}

impl Contact {
    pub(super) fn new(random: u64) -> Self {
        Self {
            used: None,
            count_at: Time::ZERO,
            counters: Counters::new(random),
            carried: Rate::default(),
            route: None,
            served: None,
            trial: None,
            misses: 0,
            try_at: Time::ZERO,
            search_at: Time::ZERO,
            quickest: None,
            answered: [None; 2],
            pings: Default::default(),
            map_at: [Time::ZERO; 3],
            pong_at: [Time::ZERO; 3],
        }
    }
}

/// Whether that time has come. If so, it moves a pause ahead.
pub(super) fn is_due(at: &mut Time, now: Time, pause: Time) -> bool {
    let is_due = *at <= now;
    if is_due {
        *at = now + pause;
    }
    is_due
}

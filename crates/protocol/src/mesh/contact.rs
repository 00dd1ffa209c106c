//! What a node keeps of each peer with which it has exchanged pings or frames.

use tidewatch_proof::NodeId;

use super::toll::{Counters, Rate};
use crate::Time;

pub(super) struct Contact {
    /// The last counter that this node has used with it, once a pong has said where they begin.
    pub(super) used: Option<u64>,
    pub(super) counters: Counters,
    pub(super) carried: Rate,
    /// The relays that have last answered for it, unless it has since been out of reach.
    pub(super) route: Option<Vec<NodeId>>,
    pub(super) trial: Option<Trial>,
    pub(super) misses: u32,
    /// When its route is next tried, and when a search may next ping it.
    pub(super) try_at: Time,
    pub(super) search_at: Time,
    pub(super) quickest: Option<Time>,
    /// When the newest pings were sent that it has answered, directly and through relays.
    pub(super) answered: [Option<Time>; 2],
    /// When it may next be sent this node's map, and a pong through relays: for a ping that may be a replay, and for a new one.
    pub(super) map_at: Time,
    pub(super) pong_at: [Time; 2],
}

pub(super) struct Trial {
    pub(super) relays: Vec<NodeId>,
    pub(super) began: Time,
    pub(super) due: Time,
}

impl Contact {
    pub(super) fn new(random: u64) -> Self {
        Self {
            used: None,
            counters: Counters::new(random),
            carried: Rate::default(),
            route: None,
            trial: None,
            misses: 0,
            try_at: Time::ZERO,
            search_at: Time::ZERO,
            quickest: None,
            answered: [None; 2],
            map_at: Time::ZERO,
            pong_at: [Time::ZERO; 2],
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

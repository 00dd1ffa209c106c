//! Which peers this node hears directly.
//!
//! Silence proves nothing in a valley at rest. So a peer is doubted only while it is being sent things and sends nothing back,
//! and a valley in which everyone hears everyone costs no datagram.

use tidewatch_proof::NodeId;

use crate::Time;
use crate::tuning::{PING_TICKS_MAX, UNANSWERED_TO_MISS, UNANSWERED_TO_PING};

#[derive(Default)]
pub(super) struct Neighbours(Vec<Link>);

#[derive(Clone, Copy, Default)]
struct Link {
    was_heard: bool,
    /// The ticks in which the peer was sent something, since it was last heard.
    unanswered: u8,
    /// When the next such tick may begin, in milliseconds.
    count_at_ms: u64,
}

impl Neighbours {
    /// Keeps what is known of the first `kept` peers.
    pub(super) fn resize(&mut self, kept: usize, peers: usize) {
        self.0.truncate(kept);
        self.0.resize(peers, Link::default());
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn heard(&mut self, peer: NodeId) {
        self.0[peer.index()] = Link { was_heard: true, ..Link::default() };
    }

    /// Notes that the peer is being sent something. Returns whether to ping it directly as well.
    pub(super) fn sent(&mut self, peer: NodeId, now: Time, tick: Time) -> bool {
        let link = &mut self.0[peer.index()];
        if (now.as_millis() as u64) < link.count_at_ms {
            return false;
        }
        let is_first = link.unanswered == 0;
        // A peer that has never been heard has no benefit of the doubt, or a sparse mesh would take seconds to start.
        link.unanswered = if is_first && !link.was_heard {
            UNANSWERED_TO_MISS - 1
        } else {
            link.unanswered.saturating_add(1)
        };
        let ticks = 2_u32.saturating_pow(link.unanswered.saturating_sub(UNANSWERED_TO_MISS).into());
        link.count_at_ms = (now + tick * ticks.min(PING_TICKS_MAX)).as_millis() as u64;
        !is_first && link.unanswered >= UNANSWERED_TO_PING
    }

    /// Takes the peer's word that it does not hear this node.
    pub(super) fn miss(&mut self, peer: NodeId) {
        let link = &mut self.0[peer.index()];
        link.unanswered = link.unanswered.max(UNANSWERED_TO_MISS);
    }

    /// Has a missing peer pinged again within a tick.
    pub(super) fn hasten(&mut self, peer: NodeId, now: Time, tick: Time) {
        let link = &mut self.0[peer.index()];
        link.count_at_ms = link.count_at_ms.min((now + tick).as_millis() as u64);
    }

    pub(super) fn is_missing(&self, peer: NodeId) -> bool {
        self.0[peer.index()].unanswered >= UNANSWERED_TO_MISS
    }

    /// Whether the peer has been heard, and is not missing. It may be any number.
    pub(super) fn has(&self, peer: NodeId) -> bool {
        self.0.get(peer.index()).is_some_and(|link| link.was_heard && link.unanswered < UNANSWERED_TO_MISS)
    }
}

//! Which peers this node hears directly.
//!
//! Silence proves nothing in a valley at rest. So a peer is doubted only while it is being sent things and sends nothing back,
//! and a valley in which everyone hears everyone costs no datagram.

use tidewatch_proof::NodeId;

use crate::Time;
use crate::tuning::{DENSE_PEERS_MIN, PING_TICKS_MAX, UNANSWERED_TO_MISS, UNANSWERED_TO_PING};

#[derive(Default)]
pub(super) struct Neighbours {
    links: Vec<Link>,
    /// How many peers have ever been heard, and how many others have been sent something.
    heard: usize,
    strangers: usize,
}

#[derive(Clone, Copy, Default)]
struct Link {
    was_heard: bool,
    /// The ticks in which the peer was sent something, since it was last heard.
    unanswered: u8,
    /// When the next such tick may begin, in milliseconds.
    count_at_ms: u64,
}

impl Link {
    fn is_stranger(&self) -> bool {
        !self.was_heard && self.unanswered > 0
    }
}

impl Neighbours {
    /// Keeps what is known of the first `kept` peers.
    pub(super) fn resize(&mut self, kept: usize, peers: usize) {
        self.links.truncate(kept);
        self.links.resize(peers, Link::default());
        self.heard = self.links.iter().filter(|link| link.was_heard).count();
        self.strangers = self.links.iter().filter(|link| link.is_stranger()).count();
    }

    pub(super) fn len(&self) -> usize {
        self.links.len()
    }

    pub(super) fn heard(&mut self, peer: NodeId) {
        let old =
            std::mem::replace(&mut self.links[peer.index()], Link { was_heard: true, ..Link::default() });
        self.heard += usize::from(!old.was_heard);
        self.strangers -= usize::from(old.is_stranger());
    }

    /// Notes that the peer is being sent something. Returns whether to ping it directly as well.
    pub(super) fn sent(&mut self, peer: NodeId, now: Time, tick: Time) -> bool {
        let is_dense = self.is_dense();
        let link = &mut self.links[peer.index()];
        if (now.as_millis() as u64) < link.count_at_ms {
            return false;
        }
        let is_first = link.unanswered == 0;
        self.strangers += usize::from(is_first && !link.was_heard);
        link.unanswered = link.unanswered.saturating_add(1);
        // In a sparse mesh a stranger has no benefit of the doubt, or the mesh would take seconds to start.
        if !is_first && !link.was_heard && !is_dense {
            link.unanswered = link.unanswered.max(UNANSWERED_TO_MISS);
        }
        let ticks = 2_u32.saturating_pow(link.unanswered.saturating_sub(UNANSWERED_TO_MISS).into());
        link.count_at_ms = (now + tick * ticks.min(PING_TICKS_MAX)).as_millis() as u64;
        link.unanswered >= UNANSWERED_TO_PING
    }

    /// Whether it has heard many peers, and two thirds of those that it has tried. The rest have then probably had nothing to say.
    pub(super) fn is_dense(&self) -> bool {
        self.heard > DENSE_PEERS_MIN.max(2 * self.strangers)
    }

    /// Takes the peer's word that it does not hear this node.
    pub(super) fn miss(&mut self, peer: NodeId) {
        let link = &mut self.links[peer.index()];
        self.strangers += usize::from(!link.was_heard && link.unanswered == 0);
        link.unanswered = link.unanswered.max(UNANSWERED_TO_MISS);
    }

    /// Has a missing peer pinged again within a tick.
    pub(super) fn hasten(&mut self, peer: NodeId, now: Time, tick: Time) {
        let link = &mut self.links[peer.index()];
        link.count_at_ms = link.count_at_ms.min((now + tick).as_millis() as u64);
    }

    pub(super) fn is_missing(&self, peer: NodeId) -> bool {
        self.links[peer.index()].unanswered >= UNANSWERED_TO_MISS
    }

    /// Whether the peer has been heard, and is not missing. It may be any number.
    pub(super) fn has(&self, peer: NodeId) -> bool {
        self.links
            .get(peer.index())
            .is_some_and(|link| link.was_heard && link.unanswered < UNANSWERED_TO_MISS)
    }
}

//! What a node has seen of its peers. It steers whom to send to, and never what to believe.

use rand::Rng;
use tidewatch_proof::{NodeId, Signers};

use crate::Time;

/// A peer counts as live for this long after a datagram or a vote of its own.
const LIVE_FOR: Time = Time::from_secs(3);

/// Links are authenticated and correct nodes check before they send, so only a liar sends a forgery.
const BANNED_FOR: Time = Time::from_secs(600);

/// Draws in search of a live peer. The last one is taken anyway, so that no peer is shut out.
const DRAWS_MAX: usize = 4;

pub(crate) struct Peers {
    me: NodeId,
    live_until: Vec<Time>,
    banned_until: Vec<Time>,
    /// When the last certificate came, and how many nodes were live then.
    certified_at: Time,
    live_count: usize,
}

impl Peers {
    pub(crate) fn new(nodes: usize, me: NodeId) -> Self {
        Self {
            me,
            live_until: vec![Time::ZERO; nodes],
            banned_until: vec![Time::ZERO; nodes],
            certified_at: Time::ZERO,
            live_count: nodes,
        }
    }

    pub(crate) fn heard(&mut self, peer: NodeId, now: Time) {
        self.live_until[peer.index()] = now + LIVE_FOR;
    }

    pub(crate) fn signed(&mut self, signers: &Signers, now: Time) {
        signers.iter().for_each(|peer| self.heard(peer, now));
        self.certified_at = now;
        self.live_count = self.all().filter(|&peer| self.is_live(peer, now)).count();
    }

    pub(crate) fn live_count(&self) -> usize {
        self.live_count
    }

    /// Whether peers may soon take this node for dead, as no recent certificate bears its vote.
    pub(crate) fn is_fading(&self, now: Time) -> bool {
        self.live_until[self.me.index()] < now + LIVE_FOR / 2
    }

    pub(crate) fn ban(&mut self, peer: NodeId, now: Time) {
        self.banned_until[peer.index()] = now + BANNED_FOR;
    }

    pub(crate) fn is_banned(&self, peer: NodeId, now: Time) -> bool {
        now < self.banned_until[peer.index()]
    }

    /// Whether to route through a peer. Silence counts only while certificates come, since without
    /// them nearly everyone is silent, and nodes would stop agreeing on whom to send to.
    pub(crate) fn is_in_play(&self, peer: NodeId, now: Time) -> bool {
        peer == self.me || self.certified_at <= self.live_until[peer.index()] && !self.is_banned(peer, now)
    }

    pub(crate) fn is_live(&self, peer: NodeId, now: Time) -> bool {
        peer == self.me || now < self.live_until[peer.index()] && !self.is_banned(peer, now)
    }

    /// Every node, this one included.
    pub(crate) fn all(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.live_until.len() as u16).map(NodeId)
    }

    /// A random peer, most likely a live one.
    pub(crate) fn pick(&self, now: Time, rng: &mut impl Rng) -> NodeId {
        let nodes = self.live_until.len() as u16;
        let mut draw = || NodeId((self.me.0 + rng.random_range(1..nodes)) % nodes);
        let live = (1..DRAWS_MAX).map(|_| draw()).find(|&peer| self.is_live(peer, now));
        live.unwrap_or_else(draw)
    }
}

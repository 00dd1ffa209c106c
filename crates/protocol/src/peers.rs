//! What a node has seen of its peers. It steers whom to send to, and never what to believe.
//!
//! Any sign of life puts a peer *in play*, and it is then sent what everyone gets. Others depend on a relay, a
//! gatherer or a collector, so those must be *voting*: a recent certificate bears their vote. Liars who leave
//! the correct nodes to make the quorum alone thus lose their place on every route.

use std::collections::VecDeque;

use rand::Rng;
use tidewatch_proof::{NodeId, Signers};

use crate::Time;

/// A peer counts as live for this long after a datagram or a vote of its own.
const LIVE_FOR: Time = Time::from_secs(3);

/// Traffic is routed around a peer that has been silent for this many certificates, and this long.
const SILENT_CERTIFICATES: usize = 8;
const SILENT_FOR: Time = Time::from_millis(600);

/// Links are authenticated and correct nodes check before they send, so only a liar sends a forgery.
const BANNED_FOR: Time = Time::from_secs(600);

/// Draws in search of a fit peer. The last one is taken anyway, so that no peer is shut out.
const DRAWS_MAX: usize = 4;

pub(crate) struct Peers {
    me: NodeId,
    heard_at: Vec<Option<Time>>,
    voted_at: Vec<Option<Time>>,
    banned_until: Vec<Time>,
    /// When the latest certificates came, newest first.
    certified_at: VecDeque<Time>,
    /// What a peer did before this no longer counts.
    stale_before: Option<Time>,
    voting: usize,
}

impl Peers {
    pub(crate) fn new(nodes: usize, me: NodeId) -> Self {
        Self {
            me,
            heard_at: vec![None; nodes],
            voted_at: vec![None; nodes],
            banned_until: vec![Time::ZERO; nodes],
            certified_at: VecDeque::new(),
            stale_before: None,
            voting: nodes,
        }
    }

    pub(crate) fn heard(&mut self, peer: NodeId, now: Time) {
        self.heard_at[peer.index()] = Some(now);
    }

    pub(crate) fn signed(&mut self, signers: &Signers, now: Time) {
        static SPLIT: std::sync::LazyLock<u16> = std::sync::LazyLock::new(|| std::env::var("SPLIT").map_or(0, |v| v.parse().unwrap()));
        let me = self.me.0;
        let shown: Vec<_> = if *SPLIT > 0 && me >= *SPLIT && now > Time::from_secs(7) { self.all().filter(|p| p.0 < *SPLIT || p.0 % 2 != me % 2).collect() } else { signers.iter().collect() };
        for peer in shown {
            self.heard(peer, now);
            self.voted_at[peer.index()] = Some(now);
        }
        self.certified_at.truncate(SILENT_CERTIFICATES - 1);
        self.certified_at.push_front(now);
        self.stale_before = self.cutoff(SILENT_CERTIFICATES, SILENT_FOR);
        self.voting = self.all().filter(|&peer| self.is_voting(peer, now)).count();
        if self.me.0 % 50 == 7 && std::env::var("VT").is_ok() { eprintln!("VT {} {} {}", now.as_millis(), self.voting, signers.count()); }
    }

    /// How many nodes were voting at the last certificate.
    pub(crate) fn voting(&self) -> usize {
        self.voting
    }

    /// Whether peers may soon leave this node out, as no recent certificate bears its vote.
    pub(crate) fn is_fading(&self) -> bool {
        self.heard_at[self.me.index()] < self.cutoff(SILENT_CERTIFICATES / 2, SILENT_FOR / 2)
    }

    pub(crate) fn ban(&mut self, peer: NodeId, now: Time) {
        self.banned_until[peer.index()] = now + BANNED_FOR;
    }

    pub(crate) fn is_banned(&self, peer: NodeId, now: Time) -> bool {
        now < self.banned_until[peer.index()]
    }

    /// Whether to send a peer what everyone gets. Silence counts only while certificates come, since without
    /// them nearly everyone is silent, and nodes would stop agreeing on whom to send to.
    pub(crate) fn is_in_play(&self, peer: NodeId, now: Time) -> bool {
        peer == self.me || self.heard_at[peer.index()] >= self.stale_before && !self.is_banned(peer, now)
    }

    /// Whether to route through a node. This one is no exception, as it must send where the others do.
    pub(crate) fn is_voting(&self, node: NodeId, now: Time) -> bool {
        static OLD: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("OLD").is_ok());
        if *OLD { return self.is_in_play(node, now); }
        self.voted_at[node.index()] >= self.stale_before && !self.is_banned(node, now)
    }

    pub(crate) fn is_heard_since(&self, peer: NodeId, since: Time) -> bool {
        self.heard_at[peer.index()] >= Some(since)
    }

    pub(crate) fn is_live(&self, peer: NodeId, now: Time) -> bool {
        peer == self.me
            || self.heard_at[peer.index()].is_some_and(|at| now < at + LIVE_FOR) && !self.is_banned(peer, now)
    }

    /// Whether a peer has been silent for seconds, while the valley went on without it.
    pub(crate) fn is_gone(&self, peer: NodeId, now: Time) -> bool {
        !self.is_in_play(peer, now) && !self.is_live(peer, now)
    }

    /// Every node, this one included.
    pub(crate) fn all(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.heard_at.len() as u16).map(NodeId)
    }

    /// A random peer, most likely a voting one.
    pub(crate) fn pick(&self, now: Time, rng: &mut impl Rng) -> NodeId {
        let nodes = self.heard_at.len() as u16;
        let draw = || NodeId((self.me.0 + rng.random_range(1..nodes)) % nodes);
        choose(draw, |peer| self.is_voting(peer, now))
    }

    /// The moment that is both this many certificates back and this long before the newest, if there is one.
    fn cutoff(&self, certificates: usize, before: Time) -> Option<Time> {
        Some(self.certified_at.front()?.saturating_sub(before).min(*self.certified_at.get(certificates - 1)?))
    }
}

/// The first of a few draws that is fit.
pub(crate) fn choose(mut draw: impl FnMut() -> NodeId, is_fit: impl Fn(NodeId) -> bool) -> NodeId {
    (1..DRAWS_MAX).map(|_| draw()).find(|&peer| is_fit(peer)).unwrap_or_else(draw)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_talks_but_does_not_vote_is_sent_to_and_not_routed_through() {
        let (mut peers, idler) = (Peers::new(4, NodeId(0)), NodeId(3));
        let (mut signers, mut now) = (Signers::new(4), Time::ZERO);
        (0..3).for_each(|node| signers.insert(NodeId(node)));
        assert!(peers.is_voting(idler, now), "nothing is known against it yet");
        for _ in 0..SILENT_CERTIFICATES {
            now += SILENT_FOR / 4;
            peers.heard(idler, now);
            peers.signed(&signers, now);
        }
        assert!(peers.is_in_play(idler, now) && !peers.is_voting(idler, now));
        signers.insert(idler);
        peers.signed(&signers, now);
        assert!(peers.is_voting(idler, now));
    }
}

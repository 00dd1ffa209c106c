//! What a node has seen of its peers. It steers whom to send to, and never what to believe.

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

/// Draws in search of a live peer. The last one is taken anyway, so that no peer is shut out.
const DRAWS_MAX: usize = 4;

pub(crate) struct Peers {
    me: NodeId,
    heard_at: Vec<Option<Time>>,
    record: Vec<u16>,
    signed_at: Vec<Option<Time>>,
    banned_until: Vec<Time>,
    /// When the latest certificates came, newest first.
    certified_at: VecDeque<Time>,
    in_play: usize,
}

impl Peers {
    pub(crate) fn new(nodes: usize, me: NodeId) -> Self {
        let (heard_at, banned_until) = (vec![None; nodes], vec![Time::ZERO; nodes]);
        Self { me, record: vec![u16::MAX; nodes], signed_at: vec![None; nodes], heard_at, banned_until, certified_at: VecDeque::new(), in_play: nodes }
    }

    pub(crate) fn heard(&mut self, peer: NodeId, now: Time) {
        self.heard_at[peer.index()] = Some(now);
    }

    pub(crate) fn signed(&mut self, signers: &Signers, now: Time) {
        signers.iter().for_each(|peer| self.heard(peer, now));
        signers.iter().for_each(|peer| self.signed_at[peer.index()] = Some(now));
        for (node, record) in (0..).zip(&mut self.record) { *record = *record << 1 | u16::from(signers.contains(NodeId(node))); }
        self.certified_at.truncate(SILENT_CERTIFICATES - 1);
        self.certified_at.push_front(now);
        self.in_play = self.all().filter(|&peer| self.is_proven(peer, now)).count();
    }

    /// How many nodes were in play at the last certificate.
    pub(crate) fn in_play(&self) -> usize {
        self.in_play
    }

    /// Whether peers may soon route around this node, as no recent certificate bears its vote.
    pub(crate) fn is_fading(&self) -> bool {
        self.heard_at[self.me.index()] < self.cutoff(SILENT_CERTIFICATES / 2, SILENT_FOR / 2)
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
        peer == self.me
            || self.heard_at[peer.index()] >= self.cutoff(SILENT_CERTIFICATES, SILENT_FOR)
                && !self.is_banned(peer, now)
    }

    pub(crate) fn is_proven(&self, peer: NodeId, now: Time) -> bool {
        if knob!("OF8", 0) > 0 { return (self.record[peer.index()] as u8).count_ones() >= knob!("OF8", 0) && !self.is_banned(peer, now); }
        if knob!("PROVEN", 1) == 0 { return self.is_in_play(peer, now); }
        self.signed_at[peer.index()] >= self.cutoff(knob!("VC", 8) as usize, Time::from_millis(knob!("VT", 600).into())) && !self.is_banned(peer, now)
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

    /// A random peer, most likely a live one.
    pub(crate) fn pick(&self, now: Time, rng: &mut impl Rng) -> NodeId {
        let nodes = self.heard_at.len() as u16;
        let mut draw = || NodeId((self.me.0 + rng.random_range(1..nodes)) % nodes);
        let live = (1..DRAWS_MAX).map(|_| draw()).find(|&peer| self.is_proven(peer, now));
        live.unwrap_or_else(draw)
    }

    /// The moment that is both this many certificates back and this long before the newest, if there is one.
    fn cutoff(&self, certificates: usize, before: Time) -> Option<Time> {
        Some(self.certified_at.front()?.saturating_sub(before).min(*self.certified_at.get(certificates - 1)?))
    }
}

//! What a node knows of its peers and of its own link. It steers whom to send to, and never what to believe.
//!
//! Nothing here judges how well a peer behaves. Traffic passes over a peer only if it has taken no part
//! in the rounds at all, or has been caught forging. Liars can therefore gain nothing by behaving for a while.

pub(crate) mod absences;
pub(crate) mod bottleneck;
pub(crate) mod budget;
pub(crate) mod congestion;
pub(crate) mod inflow;
pub(crate) mod late_replies;
pub(crate) mod outbox;
pub mod schedule;
pub(crate) mod shares;
pub(crate) mod stamps;
pub(crate) mod throttle;
pub(crate) mod wariness;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use rand::Rng;
use tidewatch_proof::{NodeId, Signers, Sites};

use crate::Time;
use crate::tuning::{
    AGGREGATORS_OF_SITES, AUTHOR_TIMEOUT_MIN, BANNED_FOR, DRAWS_MAX, LIVE_FOR, SILENT_CERTIFICATES,
    SILENT_FOR, UNLUCKY_ONE_IN,
};
use crate::wire::message::{Hop, Message};

pub(crate) struct Peers {
    me: NodeId,
    pub(crate) sites: Arc<Sites>,
    heard_at: Vec<Option<Time>>,
    /// When each last sent a message itself. Its signature may arrive long after its death.
    spoke_at: Vec<Option<Time>>,
    /// Whether each was silent when it was dismissed as an author, and has been ever since.
    has_deserted: Vec<bool>,
    banned_until: Vec<Time>,
    /// When each last took part in the rounds.
    active_at: Vec<Option<Time>>,
    /// When the latest certificates came, newest first.
    certified_at: VecDeque<Time>,
    /// What a peer did before this no longer counts.
    stale_before: Option<Time>,
    active: usize,
    /// The signers of the last few certificates, and how many nodes they are in all.
    signers: VecDeque<Signers>,
    voting: usize,
    voting_sites: BTreeSet<usize>,
    /// When a shard or a certificate was last passed on to this node at home, and when a shard last came from another site.
    fed_at_home: Time,
    fed_from_abroad: Time,
}

impl Peers {
    pub(crate) fn new(nodes: usize, me: NodeId) -> Self {
        Self {
            me,
            sites: Arc::new(Sites::numbered(vec![0; nodes])),
            heard_at: vec![None; nodes],
            spoke_at: vec![None; nodes],
            has_deserted: vec![false; nodes],
            banned_until: vec![Time::ZERO; nodes],
            active_at: vec![None; nodes],
            certified_at: VecDeque::new(),
            stale_before: None,
            active: nodes,
            signers: VecDeque::new(),
            voting: nodes,
            voting_sites: BTreeSet::new(),
            fed_at_home: Time::ZERO,
            fed_from_abroad: Time::ZERO,
        }
    }

    /// Takes over what the last epoch knew. `seats` has each node's id there. A newcomer counts as just heard.
    pub(crate) fn inherit(&mut self, old: &Self, seats: &[Option<NodeId>], now: Time) {
        for (at, seat) in seats.iter().enumerate() {
            self.heard_at[at] = seat.map_or(Some(now), |id| old.heard_at[id.index()]);
            self.active_at[at] = seat.map_or(Some(now), |id| old.active_at[id.index()]);
            self.banned_until[at] = seat.map_or(Time::ZERO, |id| old.banned_until[id.index()]);
        }
        if let Some(since) = old.stale_before {
            self.pass_over_silent_since(since, now);
        }
    }

    pub(crate) fn heard(&mut self, peer: NodeId, now: Time) {
        (self.heard_at[peer.index()], self.has_deserted[peer.index()]) = (Some(now), false);
    }

    /// Notes a peer's message. One that only fetches the log still asks, answers and offers, which shows no part in the rounds.
    pub(crate) fn said(&mut self, peer: NodeId, message: &Message, now: Time) {
        self.spoke_at[peer.index()] = Some(now);
        let takes_part = match message {
            Message::Probe(probe) => !probe.known.is_empty(),
            Message::Shard(..) | Message::Bare(_) => true,
            Message::Certificate(_) | Message::Ticket(_) | Message::Taken(..) => true,
            // After a blackout, only these show who is up.
            Message::Hello(_) | Message::Answer(_) => true,
            _ => message.is_work(),
        };
        if takes_part {
            self.took_part(peer, now);
        }
        match (message, self.sites.of(peer) == self.sites.of(self.me)) {
            (Message::Shard(..) | Message::Bare(_), false) => self.fed_from_abroad = now,
            (Message::Shard(Hop::Repair, ..), true) => {}
            (Message::Shard(..) | Message::Bare(_) | Message::Certificate(_), true) => self.fed_at_home = now,
            _ => {}
        }
    }

    /// Whether the rest of this node's site passes nothing on to it, though rounds go on. [Certificates](Self::is_carrier)
    /// show that only some rounds after the liars' last votes, and those rounds may need this node. In a small site a
    /// node is often the first to be fed, and is its own aggregator anyway.
    pub(crate) fn is_shunned_at_home(&self) -> bool {
        self.fed_from_abroad > self.fed_at_home + AUTHOR_TIMEOUT_MIN
            && self.sites.members(self.sites.of(self.me)).len() > AGGREGATORS_OF_SITES
    }

    pub(crate) fn took_part(&mut self, peer: NodeId, now: Time) {
        self.heard(peer, now);
        self.active_at[peer.index()] = Some(now);
    }

    /// Notes that an author has been dismissed. A silent one is inactive at once: all nodes learn of that at about one
    /// moment, and the next vertices, which carry all that has waited, must not have it for a relay.
    pub(crate) fn dismissed(&mut self, author: NodeId, now: Time) {
        let is_silent = !self.is_heard_since(author, now.saturating_sub(AUTHOR_TIMEOUT_MIN));
        self.has_deserted[author.index()] |= is_silent;
    }

    /// Takes the signers of a new certificate as signs of life.
    pub(crate) fn signed(&mut self, signers: &Signers, now: Time) {
        signers.iter().for_each(|peer| self.took_part(peer, now));
        self.certified_at.truncate(SILENT_CERTIFICATES - 1);
        self.certified_at.push_front(now);
        if let Some(&at) = self.certified_at.get(SILENT_CERTIFICATES - 1) {
            self.pass_over_silent_since(at.min(now.saturating_sub(SILENT_FOR)), now);
        }
    }

    /// Makes the peers inactive that have shown no sign of life since then.
    pub(crate) fn pass_over_silent_since(&mut self, since: Time, now: Time) {
        self.stale_before = Some(since);
        self.active = self.all().filter(|&peer| self.is_active(peer, now)).count();
    }

    /// Counts the signers of a new certificate as voters.
    pub(crate) fn voted(&mut self, signers: &Signers) {
        self.signers.truncate(SILENT_CERTIFICATES / 2 - 1);
        self.signers.push_front(signers.clone());
        self.voting = self.all().filter(|&peer| self.is_voter(peer)).count();
        let has_voter = |&site: &usize| self.sites.members(site).iter().any(|&peer| self.is_voter(peer));
        self.voting_sites = (0..self.sites.count()).filter(has_voter).collect();
    }

    /// How many nodes have lately voted. Liars can be active and cast no votes.
    pub(crate) fn voting(&self) -> usize {
        self.voting
    }

    /// Whether to send through a peer. Liars who own most of a site can cut off the rest, which costs the valley nothing while
    /// the liars vote. So once the quorum needs everyone, a site's voters alone carry for it, and all see those in the
    /// certificates. A site with no voter may only be slow.
    pub(crate) fn is_carrier(&self, peer: NodeId, quorum: usize, now: Time) -> bool {
        let is_choosy = self.sites.count() > 1 && self.is_bare(quorum);
        let is_idler = || !self.is_voter(peer) && self.voting_sites.contains(&self.sites.of(peer));
        self.is_active(peer, now) && !(is_choosy && is_idler())
    }

    fn is_voter(&self, peer: NodeId) -> bool {
        self.signers.iter().any(|it| it.contains(peer))
    }

    /// Whether a quorum of those voters needs even the few that are unlucky in each round.
    pub(crate) fn is_bare(&self, quorum: usize) -> bool {
        self.voting.saturating_sub(quorum) < self.voting / UNLUCKY_ONE_IN
    }

    /// How many nodes were active at the last certificate, this one included.
    pub(crate) fn active(&self) -> usize {
        self.active
    }

    pub(crate) fn ban(&mut self, peer: NodeId, now: Time) {
        self.banned_until[peer.index()] = now + BANNED_FOR;
    }

    pub(crate) fn is_banned(&self, peer: NodeId, now: Time) -> bool {
        now < self.banned_until[peer.index()]
    }

    /// Whether to send to a peer, and through it. Silence counts only while certificates come, since without
    /// them nearly everyone is silent, and nodes would stop agreeing on whom to send to.
    pub(crate) fn is_active(&self, peer: NodeId, now: Time) -> bool {
        peer == self.me
            || self.active_at[peer.index()] >= self.stale_before
                && !self.has_deserted[peer.index()]
                && !self.is_banned(peer, now)
    }

    pub(crate) fn spoke_at(&self, peer: NodeId) -> Time {
        self.spoke_at[peer.index()].unwrap_or_default()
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
        !self.is_active(peer, now) && !self.is_live(peer, now)
    }

    /// Whether a peer is worth a request. In a stall most peers have nothing to say, so a sign of life counts until the
    /// valley goes on without them.
    pub(crate) fn seems_up(&self, peer: NodeId, now: Time) -> bool {
        self.heard_at[peer.index()].is_some() && !self.is_gone(peer, now) && !self.is_banned(peer, now)
    }

    /// Every node, this one included.
    pub(crate) fn all(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.heard_at.len() as u16).map(NodeId)
    }

    /// A random peer, most likely an active one.
    pub(crate) fn pick(&self, now: Time, rng: &mut impl Rng) -> NodeId {
        let nodes = self.heard_at.len() as u16;
        let mut draw = || NodeId((self.me.0 + rng.random_range(1..nodes)) % nodes);
        (1..DRAWS_MAX).map(|_| draw()).find(|&peer| self.is_active(peer, now)).unwrap_or_else(draw)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sites_voters_alone_carry_for_it_while_the_quorum_is_bare() {
        let (mut peers, now) = (Peers::new(25, NodeId(0)), Time::ZERO);
        peers.sites = Arc::new(Sites::numbered((0..25).map(|node| node / 10)));
        let carriers = |peers: &Peers| peers.all().filter(|&peer| peers.is_carrier(peer, 17, now)).count();
        peers.voted(&Signers::of(25, (0..17).map(NodeId)));
        assert_eq!(carriers(&peers), 17 + 5, "the last site has no voter, and may only be slow");
        peers.voted(&Signers::of(25, (2..19).map(NodeId)));
        assert_eq!(carriers(&peers), 25);
    }

    /// The next vertices went through the dead author, until eight certificates had come without it.
    #[test]
    fn a_dismissed_author_is_passed_over_while_it_is_silent() {
        let (mut peers, now) = (Peers::new(7, NodeId(0)), Time::from_secs(10));
        let authors = [NodeId(1), NodeId(2)];
        peers.heard(authors[0], now - SILENT_FOR);
        peers.heard(authors[1], now);
        authors.into_iter().for_each(|author| peers.dismissed(author, now));
        assert_eq!(authors.map(|author| peers.is_active(author, now)), [false, true]);
        peers.heard(authors[0], now);
        assert!(peers.is_active(authors[0], now));
    }
}

//! Finding routes, trying them, and keeping those that answer.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use rand::Rng;
use tidewatch_proof::NodeId;

use super::chart::Standing;
use super::contact::Trial;
use super::{Keyring, Mesh};
use crate::Time;
use crate::tuning::{DENSE_SEARCH_WIDTH, MISSES_MAX, PING_TICKS_MAX, SEARCH_WIDTH, TRIAL_SLACK, TRIAL_TICKS};

impl Mesh {
    /// Each peer that this node reaches only through relays, with those. Only routes that have lately answered count.
    pub fn routes(&self, now: Time) -> impl Iterator<Item = (NodeId, &[NodeId])> {
        self.contacts.iter().filter(|(_, it)| it.route.is_some()).filter_map(move |(&peer, contact)| {
            let (at, relays) = contact.served.as_ref()?;
            (now <= *at + self.tick * PING_TICKS_MAX).then_some((peer, &relays[..]))
        })
    }

    /// The peers whose [routes](Self::routes) would still work under a roster that has these nodes at these addresses.
    ///
    /// Every relay must stay. A new address may be false, and a node that has one is found only by those that it can
    /// reach. So a node that moves must not be next to another, or to a newcomer.
    pub fn relayed_under(&self, now: Time, nodes: &[(NodeId, SocketAddr)]) -> BTreeSet<NodeId> {
        let nodes = BTreeMap::from_iter(nodes.iter().copied());
        let is_new = |node: NodeId| self.directory.peers()[node.index()].seat.is_none();
        let moves =
            |node: NodeId| !is_new(node) && self.directory.peers()[node.index()].record.udp != nodes[&node];
        let would_work = |&(peer, relays): &(NodeId, &[NodeId])| {
            let way = Vec::from_iter(self.me.iter().chain(relays).chain([&peer]).copied());
            let is_doubtful = |a, b| moves(a) && (moves(b) || is_new(b));
            way.iter().all(|node| nodes.contains_key(node))
                && !way.windows(2).any(|link| is_doubtful(link[0], link[1]) || is_doubtful(link[1], link[0]))
        };
        self.routes(now).filter(would_work).map(|(peer, _)| peer).collect()
    }

    /// Draws the tree anew, and pings those in it that have been silent for longest, with the missing first.
    pub(super) fn search(&mut self, now: Time, keys: &dyn Keyring) {
        let Some(me) = self.me else { return };
        let standings = Vec::from_iter(self.directory.iter().map(|(peer, _)| self.standing(peer)));
        self.tree =
            self.chart.tree((me, standings.len()), |peer| standings[peer.index()], now, &mut self.rng);
        let mut due = Vec::from_iter(self.tree.nodes().filter_map(|peer| {
            let contact = self.contacts.get(&peer);
            let at =
                contact.map_or(Time::ZERO, |it| if it.trial.is_some() { Time::MAX } else { it.search_at });
            (at <= now).then(|| (standings[peer.index()].is_in_reach, at, self.rng.random::<u16>(), peer))
        }));
        due.sort_unstable();
        let is_dense = self.neighbours.is_dense();
        // A peer that it has only had no dealings with needs no route.
        due.retain(|&(is_in_reach, .., peer)| !is_dense || is_in_reach || self.neighbours.is_missing(peer));
        let all = due.len();
        if is_dense && self.refreshed_at.is_none_or(|at| now > at + self.tick * TRIAL_TICKS) {
            let mut neighbours = 0..DENSE_SEARCH_WIDTH;
            due.retain(|&(.., peer)| !self.neighbours.has(peer) || neighbours.next().is_some());
        }
        self.search.0 = all > due.len().min(SEARCH_WIDTH) && now < self.wanted_until;
        for (.., peer) in due.into_iter().take(SEARCH_WIDTH) {
            let relays = self.tree.relays(peer).unwrap_or_default();
            self.ask(now, peer, relays, keys);
        }
    }

    /// Pings a peer by these relays, or directly if there are none.
    fn ask(&mut self, now: Time, peer: NodeId, relays: Vec<NodeId>, keys: &dyn Keyring) {
        self.contact(peer).search_at = now + self.tick * 2;
        if relays.is_empty() {
            self.ping_directly(now, peer);
        } else {
            self.try_route(now, peer, relays, &[], keys);
        }
    }

    pub(super) fn try_route(
        &mut self,
        now: Time,
        peer: NodeId,
        relays: Vec<NodeId>,
        payload: &[u8],
        keys: &dyn Keyring,
    ) {
        let contact = self.contact(peer);
        let due = now + TRIAL_SLACK + 2 * contact.quickest.unwrap_or(TRIAL_SLACK);
        let began = Time::from_micros(now.as_micros() as u64);
        contact.trial = Some(Trial { relays: relays.clone(), began, due });
        self.trials.insert((due, peer));
        self.send_frame(now, peer, &relays, (&self.ping(now, peer), payload), keys);
    }

    /// A peer has answered, through relays, the ping that was `sent` then.
    pub(super) fn on_answer(&mut self, now: Time, peer: NodeId, sent: Time) {
        // Relays see the pongs, and must not be able to tell from those when the next trial comes.
        let pause = self.rng.random_range(Time::ZERO..self.tick * 2 * TRIAL_TICKS);
        let (is_missing, took) = (!self.neighbours.has(peer), now - sent);
        let cheapest = self.cheapest(peer);
        let contact = self.contact(peer);
        // A longer way must be learned too, but slowly, since a relay may be dragging its feet.
        contact.quickest =
            Some(contact.quickest.map_or(took, |it| took.min(it + took.saturating_sub(it) / 8)));
        let trial = contact.trial.take_if(|trial| trial.began == sent);
        if is_missing {
            contact.route = trial.as_ref().map(|it| it.relays.clone()).or(contact.route.take()).or(cheapest);
        }
        if let Some(trial) = trial {
            (contact.try_at, contact.served) = (now + pause, Some((sent, trial.relays.clone())));
            self.chart.learn(&trial.relays, peer, false, now);
        }
        if is_missing {
            self.neighbours.miss(peer);
        }
    }

    pub(super) fn on_miss(&mut self, now: Time, peer: NodeId, relays: &[NodeId]) {
        self.chart.learn(relays, peer, true, now);
        let (cheapest, tick) = (self.cheapest(peer), self.tick);
        let contact = self.contact(peer);
        contact.misses += 1;
        contact.route.take_if(|_| contact.misses >= MISSES_MAX);
        // A first route through lossy hops or past liars takes several tries, so the pauses grow only after those.
        let doublings = contact.misses.saturating_sub(MISSES_MAX / 2);
        contact.search_at = now + tick * (2_u32.saturating_pow(doublings).min(PING_TICKS_MAX) - 1);
        if let Some((route, cheapest)) = contact.route.as_mut().zip(cheapest) {
            *route = cheapest;
        }
        self.search.0 |= contact.route.is_some() || now < self.wanted_until;
    }

    /// The relays of the cheapest route to a peer that is no neighbour.
    pub(super) fn cheapest(&self, peer: NodeId) -> Option<Vec<NodeId>> {
        self.tree.relays(peer).filter(|relays| !relays.is_empty())
    }

    pub(super) fn standing(&self, peer: NodeId) -> Standing {
        let is_neighbour = self.neighbours.has(peer);
        let is_in_reach = is_neighbour || self.contacts.get(&peer).is_some_and(|it| it.route.is_some());
        Standing { is_neighbour, is_in_reach, is_leaving: self.is_leaving(peer) }
    }

    pub(super) fn is_leaving(&self, peer: NodeId) -> bool {
        !self.staying.contains(&peer)
    }
}

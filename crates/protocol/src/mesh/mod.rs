//! Forwarding through peers, for nodes that cannot reach each other. It lies between an [`Engine`](crate::Engine) and its
//! socket, so votes, shards, starts, catch-up and changes of the roster all use it alike. Nobody configures a route.
//!
//! 1. `neighbours`: a peer that is sent things and sends nothing back is pinged, and is then *missing*.
//! 2. `chart`: a pong carries its sender's *map* of the peers that it hears. While a peer is missing, the node pings ever
//!    further nodes through those that have answered, and finds the cheapest route in their maps.
//! 3. The node writes the whole route into each frame (`wire::frame`). The datagram inside stays encrypted from end to
//!    end, so a relay can only drop or delay it. Now and then one carries a ping, unseen by the relays, as a *trial*.
//!    A route that answers in time is kept, and one that misses makes way for the cheapest.
//! 4. `toll`: a relay passes on only what a node of the roster has made for it, once, and up to that node's share.
//!    It skips as much of the route as it can, so a liar cannot send a frame the long way round.
//!
//! Nothing here bears on safety. The design, and what was tried, are in `journal/forwarding.md`.

mod chart;
mod neighbours;
#[cfg(test)]
mod tests;
mod toll;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::BorshDeserialize;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::{Directory, NodeId, NodePublic};

use self::chart::{Chart, Standing, Tree};
use self::neighbours::Neighbours;
use self::toll::{Counters, Rate, resynchronised};
use crate::tuning::{
    MISSES_MAX, PING_LIFE, PING_TICKS_MAX, SEARCH_WIDTH, TICK_MIN, TICK_PER_NODE, TRIAL_SLACK, TRIAL_TICKS,
};
use crate::wire::frame::{DIRECT, Frame, Hop, Map, Note, RELAYED};
pub use crate::wire::frame::{FRAME_BYTES_MAX, frame_source, is_frame};
pub use crate::wire::link::Keyring;
use crate::wire::message::encode;
use crate::{Rejected, Time};

/// What the mesh has for a neighbour.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outgoing {
    /// A payload, which the host wraps as it does the engine's.
    Payload(Vec<u8>),
    /// A whole datagram.
    Frame(Vec<u8>),
}

/// One node's part in the mesh. Its host shows it all that comes and goes, and then sends what [`Mesh::step`] returns.
pub struct Mesh {
    key: [u8; 32],
    /// Its number in the directory. A node that has none yet can only speak directly.
    me: Option<NodeId>,
    directory: Arc<Directory>,
    has_staged: bool,
    tick: Time,
    neighbours: Neighbours,
    contacts: BTreeMap<NodeId, Contact>,
    chart: Chart,
    tree: Tree,
    /// This node's own map and its digest, and until when they serve.
    map: (Map, u32, Time),
    /// The trials that are under way, by when they will have missed.
    trials: BTreeSet<(Time, NodeId)>,
    /// Whether there is a reason to search, and when the next search may be.
    search: (bool, Time),
    /// Until when a peer that is out of reach counts as wanted.
    wanted_until: Time,
    /// What is added to the time in a ping's stamp, so that no pong from before the node's start fits.
    stamp_offset: u64,
    own_rate: Rate,
    outgoing: Vec<(NodeId, Outgoing)>,
    forwarded_bytes: u64,
    rng: ChaCha8Rng,
}

/// A peer with which pings or frames have been exchanged.
struct Contact {
    /// The last counter that this node has used with it, once a pong has said where they begin.
    used: Option<u64>,
    counters: Counters,
    carried: Rate,
    /// The relays that have last answered for it, unless it has since been out of reach.
    route: Option<Vec<NodeId>>,
    trial: Option<Trial>,
    misses: u32,
    /// When its route is next tried, and when a search may next ping it.
    try_at: Time,
    search_at: Time,
    quickest: Option<Time>,
    /// When the newest pings were sent that it has answered, directly and through relays.
    answered: [Option<Time>; 2],
    /// When it may next be sent this node's map, and a pong through relays: for a ping that may be a replay, and for a new one.
    map_at: Time,
    pong_at: [Time; 2],
}

struct Trial {
    relays: Vec<NodeId>,
    began: Time,
    due: Time,
}

impl Mesh {
    /// For the node with these keys. `entropy` is secret, and differs at every start.
    pub fn new(keys: &NodePublic, directory: Arc<Directory>, entropy: [u8; 32]) -> Self {
        let mut rng = ChaCha8Rng::from_seed(blake3::derive_key("tidewatch/4/mesh", &entropy));
        let mut mesh = Self {
            key: keys.key,
            me: None,
            directory: Arc::default(),
            has_staged: false,
            tick: TICK_MIN,
            neighbours: Neighbours::default(),
            contacts: BTreeMap::new(),
            chart: Chart::default(),
            tree: Tree::default(),
            map: Default::default(),
            trials: BTreeSet::new(),
            search: Default::default(),
            wanted_until: Time::ZERO,
            stamp_offset: rng.random(),
            own_rate: Rate::default(),
            outgoing: Vec::new(),
            forwarded_bytes: 0,
            rng,
        };
        mesh.set_directory(directory);
        mesh
    }

    /// Numbers peers as this directory does from now on.
    pub fn set_directory(&mut self, directory: Arc<Directory>) {
        let pairs = self.directory.peers().iter().zip(directory.peers());
        let kept = pairs.take_while(|(old, new)| old.record.keys.key == new.record.keys.key).count();
        if kept < self.directory.peers().len() {
            let first = NodeId(kept as u16);
            self.contacts.split_off(&first);
            for contact in self.contacts.values_mut() {
                contact.route.take_if(|relays| relays.iter().any(|&relay| relay >= first));
                contact.trial.take_if(|trial| trial.relays.iter().any(|&relay| relay >= first));
            }
            self.chart.forget_from(first);
            self.outgoing.retain(|&(to, _)| to < first);
            self.tree = Tree::default();
        }
        self.neighbours.resize(kept, directory.peers().len());
        self.me = directory.iter().find(|(_, peer)| peer.record.keys.key == self.key).map(|(me, _)| me);
        self.has_staged = directory.peers().iter().any(|peer| peer.is_awaited);
        self.tick = TICK_MIN.max(TICK_PER_NODE * directory.seated().len() as u32);
        self.directory = directory;
    }

    /// Takes a payload for a peer. Returns whether it goes through relays. If not, the host sends it directly.
    pub fn relay(&mut self, now: Time, to: NodeId, payload: &[u8], keys: &dyn Keyring) -> bool {
        self.own_rate.add(payload.len(), now);
        let is_pinged = self.note_sent(to, now);
        if !self.neighbours.is_missing(to) {
            return false;
        }
        let Some(Contact { route: Some(relays), trial, try_at, .. }) = self.contacts.get(&to) else {
            self.search.0 |= is_pinged;
            self.wanted_until = now + self.tick * TRIAL_TICKS;
            return false;
        };
        let relays = relays.clone();
        if trial.is_some() || now < *try_at {
            self.send_frame(now, to, &relays, (&Note::Nothing, payload), keys);
        } else if relays.iter().any(|&relay| self.is_leaving(relay)) {
            self.search.0 = true;
            self.try_route(now, to, self.cheapest(to).unwrap_or(relays), payload, keys);
        } else {
            self.try_route(now, to, relays, payload, keys);
        }
        true
    }

    /// Takes a payload that has come directly from a peer. Returns whether it is for the engine.
    pub fn receive(
        &mut self,
        now: Time,
        from: NodeId,
        payload: &[u8],
        keys: &dyn Keyring,
    ) -> Result<bool, Rejected> {
        match payload {
            [RELAYED, ..] => Err(Rejected::Unauthentic),
            [DIRECT, note @ ..] => {
                self.on_note(now, from, borsh::from_slice(note).map_err(|_| Rejected::Malformed)?, &[], keys);
                Ok(false)
            }
            // The link may work one way only, or this may be a replay. So it takes a pong to give up a route.
            _ if self.contacts.get(&from).is_some_and(|it| it.route.is_some()) => {
                self.neighbours.hasten(from, now, self.tick);
                Ok(true)
            }
            _ => {
                self.neighbours.heard(from);
                Ok(true)
            }
        }
    }

    /// Takes a [frame](is_frame) from anyone. Returns its source and its payload, if it has one for this node's engine.
    pub fn receive_frame<'a>(
        &mut self,
        now: Time,
        bytes: &[u8],
        keys: &dyn Keyring,
        opened: &'a mut Vec<u8>,
    ) -> Result<Option<(NodeId, &'a [u8])>, Rejected> {
        let frame = Frame::read(bytes)?;
        let (source, hop) = (frame.source, frame.hops[frame.next]);
        if Some(hop.node) != self.me || source.index() >= self.neighbours.len() {
            return Err(Rejected::Unauthentic);
        }
        let is_true = |counter| keys.inward_code(source, &frame.coded(counter)) == hop.code;
        let is_proved =
            self.contacts.get_mut(&source).is_some_and(|it| it.counters.take(hop.counter, is_true));
        if frame.next + 1 < frame.hops.len() {
            return if is_proved {
                self.pass_on(now, &frame, bytes).map(|()| None)
            } else {
                Err(Rejected::Unauthentic)
            };
        }
        let mut payload = match keys.open(frame.datagram, opened)? {
            (from, [RELAYED, rest @ ..]) if from == source => rest,
            _ => return Err(Rejected::Unauthentic),
        };
        let note = Note::deserialize(&mut payload).map_err(|_| Rejected::Malformed)?;
        // Pongs use up this node's share of the relays. Replays, which only a first ping looks like, must not crowd out the rest.
        let (is_ping, pause) = (matches!(note, Note::Ping { .. }), self.tick / 2);
        if !is_ping || is_due(&mut self.contact(source).pong_at[usize::from(is_proved)], now, pause) {
            if is_proved && is_ping && !payload.is_empty() {
                self.neighbours.miss(source);
            }
            self.on_note(now, source, note, &frame.way_back(), keys);
        }
        Ok(Some((source, payload)).filter(|_| !payload.is_empty()))
    }

    /// Does what is due, and returns all that is to be sent.
    pub fn step(&mut self, now: Time, keys: &dyn Keyring) -> Vec<(NodeId, Outgoing)> {
        while let Some(&(due, peer)) = self.trials.first().filter(|(due, _)| *due <= now) {
            self.trials.pop_first();
            if let Some(trial) =
                self.contacts.get_mut(&peer).and_then(|it| it.trial.take_if(|it| it.due == due))
            {
                self.on_miss(now, peer, &trial.relays);
            }
        }
        if self.search.0 && self.search.1 <= now {
            self.search = (false, now + self.tick / 2);
            self.search(now, keys);
        }
        std::mem::take(&mut self.outgoing)
    }

    /// When [`Mesh::step`] is next due, if nothing comes or goes.
    pub fn deadline(&self) -> Time {
        let (trial, (is_wanted, search_at)) = (self.trials.first().map(|&(due, _)| due), self.search);
        let unsent = self.outgoing.first().map(|_| Time::ZERO);
        [trial, is_wanted.then_some(search_at), unsent].into_iter().flatten().min().unwrap_or(Time::MAX)
    }

    /// Each peer that this node reaches only through relays, with those. Only routes that have lately answered count.
    pub fn routes(&self, now: Time) -> impl Iterator<Item = (NodeId, &[NodeId])> {
        let lately = self
            .contacts
            .iter()
            .filter(move |(_, it)| it.answered[1].is_some_and(|at| now <= at + self.tick * PING_TICKS_MAX));
        lately.filter_map(|(&peer, contact)| Some((peer, contact.route.as_deref()?)))
    }

    /// The bytes that it has passed on for others.
    pub fn forwarded_bytes(&self) -> u64 {
        self.forwarded_bytes
    }

    /// Returns whether that has led to a ping.
    fn note_sent(&mut self, to: NodeId, now: Time) -> bool {
        let is_pinged = self.neighbours.sent(to, now, self.tick) && self.me.is_some();
        if is_pinged {
            self.ping_directly(now, to);
        }
        is_pinged
    }

    fn pass_on(&mut self, now: Time, frame: &Frame, bytes: &[u8]) -> Result<(), Rejected> {
        let later = frame.next + 1..frame.hops.len();
        let Some(next) = later.rev().find(|&at| self.neighbours.has(frame.hops[at].node)) else {
            return Ok(());
        };
        let own_rate = self.own_rate;
        if !self.contact(frame.source).carried.admit(bytes.len(), &own_rate, now) {
            return Err(Rejected::OverBudget);
        }
        let to = frame.hops[next].node;
        self.note_sent(to, now);
        self.forwarded_bytes += bytes.len() as u64;
        self.outgoing.push((to, Outgoing::Frame(Frame::passed_on(bytes, next))));
        Ok(())
    }

    /// `relays` lead back to the note's sender.
    fn on_note(&mut self, now: Time, from: NodeId, note: Note, relays: &[NodeId], keys: &dyn Keyring) {
        match note {
            Note::Nothing => {}
            Note::Ping { stamp, map } => {
                if self.map.2 <= now {
                    let map = Map::new(self.neighbours.len(), |peer| self.neighbours.has(peer));
                    self.map = (map.clone(), map.digest(), now + self.tick / 2);
                }
                let (is_news, pause) = (map != self.map.1, self.tick);
                let contact = self.contact(from);
                let (counter, is_told) =
                    (contact.counters.highest(), is_news && is_due(&mut contact.map_at, now, pause));
                let pong = Note::Pong { stamp, counter, map: is_told.then(|| self.map.0.clone()) };
                match relays {
                    [] => self.outgoing.push((from, Outgoing::Payload(encode(&(DIRECT, pong))))),
                    _ => self.send_frame(now, from, relays, (&pong, &[]), keys),
                }
            }
            Note::Pong { stamp, counter, map } => {
                let sent = Time::from_micros(stamp.wrapping_sub(self.stamp_offset));
                let (stale, way) = (self.tick * 2 * TRIAL_TICKS, usize::from(!relays.is_empty()));
                let contact = self.contact(from);
                if sent > now || sent + PING_LIFE < now || Some(sent) <= contact.answered[way] {
                    return;
                }
                contact.answered[way] = Some(sent);
                (contact.used, contact.misses) = (Some(resynchronised(contact.used, counter)), 0);
                contact.search_at = now + stale;
                if relays.is_empty() {
                    (contact.route, contact.trial) = (None, None);
                    self.neighbours.heard(from);
                } else {
                    self.on_answer(now, from, sent);
                }
                if let Some(map) = map {
                    self.chart.set_map(from, map);
                    self.search.0 |= now < self.wanted_until;
                }
            }
        }
    }

    /// A peer has answered, through relays, the ping that was `sent` then.
    fn on_answer(&mut self, now: Time, peer: NodeId, sent: Time) {
        let (pause, is_missing, took) = (self.tick * TRIAL_TICKS, !self.neighbours.has(peer), now - sent);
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
            contact.try_at = now + pause;
            self.chart.learn(&trial.relays, peer, false, now);
        }
        if is_missing {
            self.neighbours.miss(peer);
        }
    }

    fn on_miss(&mut self, now: Time, peer: NodeId, relays: &[NodeId]) {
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

    /// Draws the tree anew, and pings those in it that have been silent for longest, with the missing first.
    fn search(&mut self, now: Time, keys: &dyn Keyring) {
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
        self.search.0 = due.len() > SEARCH_WIDTH && now < self.wanted_until;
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

    fn ping(&self, now: Time, peer: NodeId) -> Note {
        Note::Ping {
            stamp: self.stamp_offset.wrapping_add(now.as_micros() as u64),
            map: self.chart.digest(peer),
        }
    }

    fn ping_directly(&mut self, now: Time, peer: NodeId) {
        self.outgoing.push((peer, Outgoing::Payload(encode(&(DIRECT, self.ping(now, peer))))));
    }

    fn try_route(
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

    /// If a relay has yet to say where this node's counters begin, it is asked that instead.
    fn send_frame(
        &mut self,
        now: Time,
        to: NodeId,
        relays: &[NodeId],
        (note, payload): (&Note, &[u8]),
        keys: &dyn Keyring,
    ) {
        let Some(source) = self.me.filter(|_| relays.iter().all(|it| it.index() < self.neighbours.len()))
        else {
            return;
        };
        if let Some(at) =
            relays.iter().position(|relay| self.contacts.get(relay).is_none_or(|it| it.used.is_none()))
        {
            if self.contact(relays[at]).search_at <= now {
                self.ask(now, relays[at], relays[..at].to_vec(), keys);
            }
            return;
        }
        let mut datagram = Vec::new();
        keys.wrap(to, &[&encode(&(RELAYED, note)), payload].concat(), &mut datagram);
        let hops = relays.iter().chain([&to]).map(|&node| Hop { node, counter: 0, code: 0 }).collect();
        let mut frame = Frame { source, hops, next: 0, datagram: &datagram };
        for at in 0..frame.hops.len() {
            let node = frame.hops[at].node;
            if let Some(used) = &mut self.contact(node).used {
                *used = used.wrapping_add(1);
                frame.hops[at] =
                    Hop { node, counter: *used as u16, code: keys.outward_code(node, &frame.coded(*used)) };
            }
        }
        self.outgoing.push((relays[0], Outgoing::Frame(frame.write())));
    }

    /// The relays of the cheapest route to a peer that is no neighbour.
    fn cheapest(&self, peer: NodeId) -> Option<Vec<NodeId>> {
        self.tree.relays(peer).filter(|relays| !relays.is_empty())
    }

    fn standing(&self, peer: NodeId) -> Standing {
        let is_neighbour = self.neighbours.has(peer);
        let is_in_reach = is_neighbour || self.contacts.get(&peer).is_some_and(|it| it.route.is_some());
        Standing { is_neighbour, is_in_reach, is_leaving: self.is_leaving(peer) }
    }

    /// Whether a peer has left the roster, or has no seat in any of the changes that are staged.
    fn is_leaving(&self, peer: NodeId) -> bool {
        let peer = &self.directory.peers()[peer.index()];
        !peer.is_awaited && (self.has_staged || peer.seat.is_none())
    }

    fn contact(&mut self, peer: NodeId) -> &mut Contact {
        self.contacts.entry(peer).or_insert_with(|| Contact {
            used: None,
            counters: Counters::new(self.rng.random()),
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
        })
    }
}

/// Whether that time has come. If so, it moves a pause ahead.
fn is_due(at: &mut Time, now: Time, pause: Time) -> bool {
    let is_due = *at <= now;
    if is_due {
        *at = now + pause;
    }
    is_due
}

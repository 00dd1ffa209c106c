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
//! Nothing here bears on safety. The design, and what was tried, are in `journal/decisions/forwarding.md`.

mod chart;
mod contact;
mod cuts;
mod frames;
mod neighbours;
mod notes;
mod routes;
mod spare;
#[cfg(test)]
mod tests;
mod toll;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::{Directory, NodeId, NodePublic};

use self::chart::{Chart, Tree};
use self::contact::Contact;
pub use self::cuts::{Cut, Frailty};
use self::neighbours::Neighbours;
use self::toll::Rate;
use crate::tuning::{TICK_MIN, TICK_PER_NODE, TRIAL_TICKS};
use crate::wire::frame::{DIRECT, Map, Note, RELAYED};
pub use crate::wire::frame::{FRAME_BYTES_MAX, frame_source, is_frame};
pub use crate::wire::link::Keyring;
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
    /// The peers that have a seat in the newest change that is staged, or else in the roster.
    staying: BTreeSet<NodeId>,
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
    /// When it last passed a frame on, and when it last asked for all maps anew.
    forwarded_at: Option<Time>,
    refreshed_at: Option<Time>,
    rng: ChaCha8Rng,
}

impl Mesh {
    /// For the node with these keys. `entropy` is secret, and differs at every start.
    pub fn new(keys: &NodePublic, directory: Arc<Directory>, entropy: [u8; 32]) -> Self {
        let mut rng = ChaCha8Rng::from_seed(blake3::derive_key("tidewatch/4/mesh", &entropy));
        let mut mesh = Self {
            key: keys.key,
            me: None,
            directory: Arc::default(),
            staying: BTreeSet::new(),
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
            forwarded_at: None,
            refreshed_at: None,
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
                contact.served.take_if(|(_, relays)| relays.iter().any(|&relay| relay >= first));
                contact.trial.take_if(|trial| trial.relays.iter().any(|&relay| relay >= first));
            }
            self.chart.forget_from(first);
            self.outgoing.retain(|&(to, _)| to < first);
            self.tree = Tree::default();
        }
        self.neighbours.resize(kept, directory.peers().len());
        self.me = directory.iter().find(|(_, peer)| peer.record.keys.key == self.key).map(|(me, _)| me);
        self.staying = directory.next_seated().iter().copied().collect();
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
            self.send_frame(now, to, &relays, (&Note::NOTHING, payload), keys);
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
                self.on_note(
                    now,
                    from,
                    borsh::from_slice(note).map_err(|_| Rejected::Malformed)?,
                    (&[], false),
                    keys,
                );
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

    fn contact(&mut self, peer: NodeId) -> &mut Contact {
        self.contacts.entry(peer).or_insert_with(|| Contact::new(self.rng.random()))
    }
}

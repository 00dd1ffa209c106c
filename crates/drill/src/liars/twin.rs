//! `twin`: two unmodified nodes under one identity, each facing one side of the valley.
//!
//! Twins of different identities pair up by side, so each side sees a band of nodes that agree with it.
//! A datagram between twins names its side in the top bit of its first byte, which no message uses.

use std::io;
use std::sync::Arc;

use tidewatch_proof::{Entry, NodeId};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::{Engine, Machine, Phase, Recovered, Refusal, Rejected, Setup, Status, Time, Wire};
use tidewatch_store::{MemoryDisk, Store};

use super::band::Side;
use super::{Band, Cue};
use crate::scenario::Act;

const FAR_SIDE: u8 = 0x80;

pub(super) struct Twin {
    /// The copy on the node's own disk, and from the cue on, one on a disk in memory.
    copies: Vec<Box<dyn Engine>>,
    setup: Setup,
    band: Arc<Band>,
    cue: Cue,
}

impl Twin {
    pub(super) fn new(engine: Box<dyn Engine>, setup: &Setup, band: Arc<Band>, cue: Cue) -> Self {
        Self { copies: vec![engine], setup: setup.clone(), band, cue }
    }

    /// The second copy takes its empty journal as sound, or it would see its twin's votes and stand back.
    fn split(&mut self, now: Time) -> io::Result<()> {
        let entropy = blake3::derive_key("tidewatch twin", &self.setup.entropy);
        let setup = Setup { entropy, trust_lost_journal: true, ..self.setup.clone() };
        let store = Store::create(MemoryDisk::new(), &setup.charter, setup.me).map_err(io::Error::other)?;
        self.copies.push(Box::new(Machine::start(
            setup,
            Box::new(store),
            Recovered::Sound(Vec::new()),
            now,
        )?));
        Ok(())
    }

    /// Whether a copy talks to a peer. It needs a quorum's answers to start, so until then it talks to all.
    fn faces(&self, side: Side, peer: NodeId) -> bool {
        self.copies.len() == 1
            || self.copies[side].phase() == Phase::Asking
            || self.band.side(peer).is_none_or(|its_side| its_side == side)
    }

    fn is_twin(&self, peer: NodeId) -> bool {
        self.band.act(peer) == Some(Act::Twin)
    }
}

impl Engine for Twin {
    fn receive(&mut self, now: Time, from: NodeId, payload: &[u8]) -> Result<(), Rejected> {
        if self.is_twin(from)
            && let Some((&first, rest)) = payload.split_first()
        {
            let side = Side::from(first & FAR_SIDE != 0).min(self.copies.len() - 1);
            return self.copies[side].receive(now, from, &[&[first & !FAR_SIDE], rest].concat());
        }
        let mut outcome = Ok(());
        for side in 0..self.copies.len() {
            if self.faces(side, from) {
                outcome = self.copies[side].receive(now, from, payload);
            }
        }
        outcome
    }

    /// Sensors are dealt out between the copies, so that their vertices differ.
    fn submit(&mut self, now: Time, entry: Entry) -> Result<(), Refusal> {
        let side = entry.sensor().index() % self.copies.len();
        self.copies[side].submit(now, entry)
    }

    fn step(&mut self, now: Time, wire: &mut dyn Wire) -> io::Result<()> {
        if self.copies.len() == 1 && self.cue.has_begun() {
            self.split(now)?;
        }
        for side in 0..self.copies.len() {
            let mut payloads = Vec::new();
            self.copies[side].step(now, &mut payloads)?;
            for (to, mut payload) in payloads.into_iter().filter(|&(to, _)| self.faces(side, to)) {
                if side == 1 && has_vote(&payload) {
                    self.cue.count();
                }
                if side == 1 && self.is_twin(to) {
                    payload[0] |= FAR_SIDE;
                }
                wire.send(to, &payload);
            }
        }
        wire.flush();
        Ok(())
    }

    fn deadline(&self) -> Time {
        self.copies.iter().map(|copy| copy.deadline()).fold(Time::MAX, Time::min)
    }

    fn phase(&self) -> Phase {
        self.copies[0].phase()
    }

    fn status(&self, now: Time) -> Status {
        self.copies[0].status(now)
    }
}

fn has_vote(payload: &[u8]) -> bool {
    Message::decode_all(payload)
        .is_ok_and(|said| said.iter().any(|message| matches!(message, Message::Vote(..))))
}

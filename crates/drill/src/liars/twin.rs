//! `twin`: two unmodified nodes under one identity, each facing one side of the valley.
//!
//! Twins of different identities pair up by side, so each side sees a band of nodes that agree with it.
//! A datagram between twins names its side in the top bit of its first byte, which no message uses.

use std::io;
use std::sync::Arc;

use tidewatch_proof::{Entry, NodeId, Signers, VoteSignature};
use tidewatch_protocol::message::{Hop, Message};
use tidewatch_protocol::vertex::SignedHeader;
use tidewatch_protocol::vote::{Aggregate, Statement};
use tidewatch_protocol::{
    Engine, Input, Machine, Phase, Recovered, Refusal, Rejected, Setup, Status, Time, View, Wire,
};
use tidewatch_store::{MemoryDisk, Owner, Store};

use super::band::Side;
use super::lockstep::Lockstep;
use super::mask::DEADLOCK_MS;
use super::{Band, Cue};
use crate::scenario::Act;

const FAR_SIDE: u8 = 0x80;

pub(super) struct Twin {
    /// The copy on the node's own disk, and from the cue on, one on a disk in memory.
    copies: Vec<Box<dyn Engine>>,
    setup: Setup,
    band: Arc<Band>,
    cue: Cue,
    lockstep: Option<Lockstep>,
    /// In lockstep, what waits to be sent, so as to reach both sides at one moment.
    held: Vec<(Time, NodeId, Vec<u8>)>,
}

impl Twin {
    pub(super) fn new(engine: Box<dyn Engine>, setup: &Setup, band: Arc<Band>, cue: Cue) -> Self {
        Self { copies: vec![engine], setup: setup.clone(), band, cue, lockstep: None, held: Vec::new() }
    }

    /// The second copy takes no notice of its twin's votes, or it would stand back.
    fn split(&mut self, now: Time) -> io::Result<()> {
        let lockstep = Lockstep::new(self.setup.clone(), self.band.correct().to_vec(), self.twins());
        self.lockstep = self.band.has_sway(&self.setup.params).then_some(lockstep);
        let entropy = blake3::derive_key("tidewatch twin", &self.setup.entropy);
        let setup = Setup { entropy, ..self.setup.clone() };
        let store = Store::create(MemoryDisk::new(), Owner::numbered(&setup.params, setup.me))
            .map_err(io::Error::other)?;
        let mut copy = Machine::start(setup, Box::new(store), Recovered::Sound(Vec::new()), now)?;
        copy.handle(now, Input::Sites(self.band.sites(&self.setup.params)));
        copy.handle(now, Input::ActAsTwin);
        self.copies.push(Box::new(copy));
        Ok(())
    }

    /// Whether a copy talks to a peer. It needs a quorum's answers to start, so until then it talks to all.
    fn faces(&self, now: Time, side: Side, peer: NodeId) -> bool {
        self.copies.len() == 1
            || self.band.side(peer).is_none_or(|its_side| its_side == side)
            || self.copies[side].view(now).phase == Phase::Asking
    }

    fn deliver(&mut self, now: Time, from: NodeId, payload: &[u8]) -> Result<(), Rejected> {
        let mut outcome = Ok(());
        for side in 0..self.copies.len() {
            if self.faces(now, side, from) {
                outcome = self.copies[side].receive(now, from, payload);
            } else if let shards @ [_, ..] = only(payload, |message| self.is_common(message)).as_slice() {
                _ = self.copies[side].receive(now, from, shards);
            }
        }
        outcome
    }

    /// In lockstep, takes a vote from its voter or from a fellow twin. Complaints are dropped, so that twins stay
    /// authors, unless an attempt has split the echoes. Only a dismissal then brings the chance of another.
    fn on_vote(
        &mut self,
        now: Time,
        from: NodeId,
        voter: NodeId,
        statement: &Statement,
        vote: VoteSignature,
    ) {
        let Setup { params, me, .. } = self.setup;
        if matches!(statement, Statement::Timeout { .. }) && self.status(now).stall_ms <= DEADLOCK_MS {
            return;
        }
        let mut votes = vec![(voter, vote)];
        if !self.is_twin(voter) {
            votes.push((me, self.setup.keys.sign_vote(&statement.message(&params))));
        }
        for (signer, signature) in votes {
            if signer == me || !self.is_twin(from) {
                let signers = Signers::of(params.nodes, [signer]);
                let relayed =
                    Message::Aggregate(Aggregate { statement: statement.clone(), signers, signature })
                        .encode();
                let fellows = self.twins().into_iter().filter(|&twin| twin != me);
                self.held.extend(fellows.map(|twin| (now, twin, relayed.clone())));
            }
            let finished =
                self.lockstep.as_mut().map(|lockstep| lockstep.count(now, signer, statement, signature));
            finished.into_iter().flatten().for_each(|sum| self.reveal(now, sum));
        }
    }

    /// Shows a certificate to the correct nodes that signed it, and to the copies that face them.
    fn reveal(&mut self, now: Time, sum: Aggregate) {
        let signers = Vec::from_iter(sum.signers.iter().filter(|&signer| !self.is_twin(signer)));
        let payload = Message::Certificate(sum).encode();
        for signer in signers {
            _ = self.deliver(now, signer, &payload);
            self.held.push((now + self.band.head_start(self.setup.me, signer), signer, payload.clone()));
        }
    }

    /// Sends every shard of its own straight to all. A relay would hand it to the other side too, and a node that
    /// holds two headers when it enters the round echoes neither.
    fn without_relays(&self, payloads: Vec<(NodeId, Vec<u8>)>) -> Vec<(NodeId, Vec<u8>)> {
        let (me, mut direct) = (self.setup.me, Vec::new());
        for (to, payload) in payloads {
            let mut rest = Vec::new();
            for message in Message::decode_all(&payload).into_iter().flatten() {
                match message {
                    Message::Shard(hop, signed, shard)
                        if signed.header.author == me && hop != Hop::Repair =>
                    {
                        let pushed = Message::Shard(Hop::Push, signed, shard).encode();
                        let peers = (0..self.setup.params.nodes as u16).map(NodeId).filter(|&it| it != me);
                        direct.extend(peers.map(|peer| (peer, pushed.clone())));
                    }
                    other => rest.extend(other.encode()),
                }
            }
            direct.push((to, rest));
        }
        direct
    }

    /// Both copies hear the shards of authors that are not twins, or one would lag in every round.
    fn is_common(&self, message: &Message) -> bool {
        match message {
            Message::Shard(_, SignedHeader { header, .. }, _) => !self.is_twin(header.author),
            // It is of no use without its header.
            Message::Bare(_) => true,
            _ => false,
        }
    }

    fn twins(&self) -> Vec<NodeId> {
        self.band.liars().filter(|&liar| self.is_twin(liar)).collect()
    }

    fn is_twin(&self, peer: NodeId) -> bool {
        self.band.act(peer) == Some(Act::Twin)
    }
}

impl Engine for Twin {
    fn receive(&mut self, now: Time, from: NodeId, payload: &[u8]) -> Result<(), Rejected> {
        let (mut payload, mut side) = (payload.to_vec(), None);
        if let Some(first) = payload.first_mut().filter(|_| self.is_twin(from)) {
            side = Some(Side::from(*first & FAR_SIDE != 0).min(self.copies.len() - 1));
            *first &= !FAR_SIDE;
        }
        if self.lockstep.is_some() {
            for message in Message::decode_all(&payload)? {
                match message {
                    Message::Vote(statement, vote) if !self.band.is_liar(from) => {
                        self.on_vote(now, from, from, &statement, vote)
                    }
                    Message::Aggregate(Aggregate { statement, signers, signature })
                        if side.is_some() && signers.count() == 1 =>
                    {
                        signers.iter().for_each(|voter| self.on_vote(now, from, voter, &statement, signature))
                    }
                    _ => {}
                }
            }
            payload = only(&payload, |message| !is_vote(message));
        }
        match side {
            Some(side) => self.copies[side].receive(now, from, &payload),
            None => self.deliver(now, from, &payload),
        }
    }

    /// Sensors are dealt out between the copies, so that their vertices differ.
    fn submit(&mut self, now: Time, entries: Vec<Entry>) -> Vec<Result<(), Refusal>> {
        let deal = |entry: Entry| {
            let side = entry.sensor().index() % self.copies.len();
            self.copies[side].submit(now, vec![entry])
        };
        entries.into_iter().flat_map(deal).collect()
    }

    fn handle(&mut self, now: Time, input: Input) {
        self.copies.iter_mut().for_each(|copy| copy.handle(now, input.clone()));
    }

    fn step(&mut self, now: Time, wire: &mut dyn Wire) -> io::Result<()> {
        if !self.cue.has_begun() {
            return self.copies[0].step(now, wire);
        }
        if self.copies.len() == 1 {
            self.split(now)?;
        }
        for side in 0..self.copies.len() {
            let mut payloads = Vec::new();
            self.copies[side].step(now, &mut payloads)?;
            if self.lockstep.is_some() {
                payloads = self.without_relays(payloads);
            }
            payloads.retain(|&(to, _)| self.faces(now, side, to));
            for (to, mut payload) in payloads {
                if side == 1 && !only(&payload, is_vote).is_empty() {
                    self.cue.count();
                }
                if self.lockstep.is_some() {
                    // Without the twins' votes, nobody can finish a certificate out of step.
                    payload = only(&payload, |message| !is_vote(message));
                }
                let Some(first) = payload.first_mut() else { continue };
                if side == 1 && self.is_twin(to) {
                    *first |= FAR_SIDE;
                }
                if self.lockstep.is_some() && !self.band.is_liar(to) {
                    self.held.push((now + self.band.head_start(self.setup.me, to), to, payload));
                } else {
                    wire.send(to, &payload);
                }
            }
        }
        self.held.extract_if(.., |(at, ..)| now >= *at).for_each(|(_, to, payload)| wire.send(to, &payload));
        wire.flush();
        Ok(())
    }

    fn deadline(&self) -> Time {
        let held = self.held.iter().map(|&(at, ..)| at);
        self.copies.iter().map(|copy| copy.deadline()).chain(held).fold(Time::MAX, Time::min)
    }

    fn view(&self, now: Time) -> View {
        self.copies[0].view(now)
    }

    fn status(&self, now: Time) -> Status {
        self.copies[0].status(now)
    }
}

/// The part of a payload that holds the wanted messages.
fn only(payload: &[u8], is_wanted: impl Fn(&Message) -> bool) -> Vec<u8> {
    let messages = Message::decode_all(payload).into_iter().flatten();
    messages.filter(is_wanted).flat_map(|message| message.encode()).collect()
}

fn is_vote(message: &Message) -> bool {
    matches!(message, Message::Vote(..) | Message::Aggregate(_) | Message::UnverifiedAggregate(_))
}

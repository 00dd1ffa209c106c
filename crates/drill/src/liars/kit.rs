//! What a trick works with: the liar's keys, its picture of the valley, and its way out.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::{NodeId, Params, Round, VoteSignature};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::schedule::Schedule;
use tidewatch_protocol::vote::Statement;
use tidewatch_protocol::{Engine, Keys, PAYLOAD_BYTES_MAX, Setup, Status, Time, Wire};

use super::{Band, Cue};

/// Messages held for later. More are dropped, which a liar may do anyway.
const HELD_MAX: usize = 8192;

/// The rounds whose starts, and the statements whose signatures, are remembered.
const ROUNDS_MAX: usize = 64;
const SIGNATURES_MAX: usize = 64;

/// How often in a round the picture is renewed.
const LOOKS_PER_ROUND: u32 = 8;

pub(super) struct Kit {
    pub(super) params: Params,
    pub(super) me: NodeId,
    pub(super) keys: Arc<dyn Keys>,
    pub(super) band: Arc<Band>,
    pub(super) cue: Cue,
    pub(super) schedule: Schedule,
    pub(super) rng: ChaCha8Rng,
    pub(super) now: Time,
    /// The engine's picture of the valley, a moment ago.
    pub(super) status: Status,
    look_at: Time,
    began: BTreeMap<Round, Time>,
    signatures: Vec<(Statement, VoteSignature)>,
    held: BTreeMap<(Time, u64), (NodeId, Vec<u8>)>,
    serial: u64,
    leaving: Vec<(NodeId, Vec<u8>)>,
}

impl Kit {
    pub(super) fn new(setup: &Setup, band: Arc<Band>, cue: Cue, status: Status) -> Self {
        Self {
            params: setup.params,
            me: setup.me,
            keys: setup.keys.clone(),
            schedule: Schedule::with_sites(setup.params, band.sites(&setup.params)),
            band,
            cue,
            rng: ChaCha8Rng::from_seed(blake3::derive_key("tidewatch liar", &setup.entropy)),
            now: Time::ZERO,
            status,
            look_at: Time::ZERO,
            began: BTreeMap::new(),
            signatures: Vec::new(),
            held: BTreeMap::new(),
            serial: 0,
            leaving: Vec::new(),
        }
    }

    /// Counts an occasion on which the liar did what a correct node would not.
    pub(super) fn lied(&self) {
        self.cue.count();
    }

    pub(super) fn pace(&self) -> Time {
        Time::from_millis(self.params.pace_ms.into())
    }

    pub(super) fn round_trip(&self) -> Time {
        Time::from_secs_f64(self.status.round_trip_ms / 1e3)
    }

    /// Renews the picture, if it is old.
    pub(super) fn look(&mut self, engine: &dyn Engine) {
        if self.now >= self.look_at {
            self.look_at = self.now + self.pace() / LOOKS_PER_ROUND;
            self.status = engine.status(self.now);
            self.began(self.status.round);
        }
    }

    /// When the liar first saw a round, which is about when the others' timers for it started.
    pub(super) fn began(&mut self, round: Round) -> Time {
        if self.began.len() > ROUNDS_MAX {
            self.began.pop_first();
        }
        *self.began.entry(round).or_insert(self.now)
    }

    /// Signs anything. A vote goes to many peers many times, so the last few signatures are kept.
    pub(super) fn sign(&mut self, statement: &Statement) -> VoteSignature {
        if let Some((_, signature)) = self.signatures.iter().rfind(|(signed, _)| signed == statement) {
            return *signature;
        }
        if self.signatures.len() == SIGNATURES_MAX {
            self.signatures.remove(0);
        }
        let signature = self.keys.sign_vote(&statement.message(&self.params));
        self.signatures.push((statement.clone(), signature));
        signature
    }

    pub(super) fn vote(&mut self, statement: Statement) -> Message {
        let signature = self.sign(&statement);
        Message::Vote(statement, signature)
    }

    /// Where the liar's vote for a statement goes: the first two samples.
    pub(super) fn aggregators(&mut self, statement: &Statement) -> Vec<NodeId> {
        let route = self.schedule.route(statement);
        route.aggregators(self.me, 0).chain(route.aggregators(self.me, 2)).collect()
    }

    pub(super) fn send(&mut self, to: NodeId, message: &Message) {
        self.send_bytes(to, message.encode());
    }

    /// A liar that rewrites its vertex must hide the original's header, which would prove that it has signed two.
    pub(super) fn send_unless_own_header(&mut self, to: NodeId, message: &Message) {
        if !matches!(message, Message::Header(signed) if signed.header.author == self.me) {
            self.send(to, message);
        }
    }

    pub(super) fn send_at(&mut self, at: Time, to: NodeId, message: &Message) {
        if at <= self.now {
            self.send(to, message);
        } else if self.held.len() < HELD_MAX {
            self.serial += 1;
            self.held.insert((at, self.serial), (to, message.encode()));
        }
    }

    /// Queues bytes, in the last datagram if that goes to the same peer and has room.
    pub(super) fn send_bytes(&mut self, to: NodeId, bytes: Vec<u8>) {
        match self.leaving.last_mut() {
            Some((peer, payload)) if *peer == to && payload.len() + bytes.len() <= PAYLOAD_BYTES_MAX => {
                payload.extend(bytes);
            }
            _ if to == self.me => {}
            _ => self.leaving.push((to, bytes)),
        }
    }

    /// Sends all that is due. Returns when the next held message is.
    pub(super) fn release(&mut self, wire: &mut dyn Wire) -> Time {
        while let Some(first) = self.held.first_entry().filter(|first| first.key().0 <= self.now) {
            let (to, bytes) = first.remove();
            self.send_bytes(to, bytes);
        }
        self.leaving.drain(..).for_each(|(to, payload)| wire.send(to, &payload));
        wire.flush();
        self.held.first_key_value().map_or(Time::MAX, |(&(at, _), _)| at)
    }
}

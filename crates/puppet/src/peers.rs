//! What the puppet's peers can be made to do.

use tidewatch_proof::{Entry, Head, Kind, Measurement, NodeId, Payload, Reading, Round, SensorId, Signers};
use tidewatch_protocol::message::{Answer, Hop, Message};
use tidewatch_protocol::order::Edges;
use tidewatch_protocol::schedule::Schedule;
use tidewatch_protocol::vertex::{Body, Vertex};
use tidewatch_protocol::vote::{Choice, Digest, Lane, Slot, Stage, Statement, Sum, Term};

use crate::keys::{Credulous, VOTE};
use crate::{CHARTER, Disk, Puppet, disk};

impl Puppet {
    /// A node of a new valley that has joined it and sealed `rounds` empty rounds, enough to serve.
    pub fn serving(rounds: Round) -> Self {
        let mut puppet = Self::start(Disk::default());
        puppet.welcome(0);
        (1..=rounds).for_each(|round| puppet.seal_round(round, &[], &[]));
        puppet
    }

    /// Every other node.
    pub fn peers(&self) -> Vec<NodeId> {
        (0..CHARTER.nodes as u16).map(NodeId).filter(|&node| node != self.me).collect()
    }

    /// These peers answer the node's hello.
    pub fn answer(&mut self, peers: &[NodeId], height: Round, sound: bool) {
        let nonce = self.said.iter().rev().find_map(|(_, message)| match message {
            Message::Hello(hello) => Some(hello.nonce),
            _ => None,
        });
        let answer = Answer { nonce: nonce.unwrap_or_default(), sound, sealed: 0, height };
        peers.iter().for_each(|&peer| _ = self.hear(peer, &Message::Answer(answer)));
    }

    /// All peers answer that they are sound, and have come this far.
    pub fn welcome(&mut self, height: Round) {
        self.answer(&self.peers(), height, true);
    }

    /// A peer shows that a quorum of peers signed a statement.
    pub fn certify(&mut self, statement: Statement) {
        let peers = self.peers();
        _ = self.hear(peers[0], &certificate(statement, &peers[..CHARTER.quorum()]));
    }

    /// The same for one vote in one slot.
    pub fn certify_slot(&mut self, stage: Stage, Slot { round, lane }: Slot, choice: Choice) {
        self.certify(Statement::Slots { stage, round, choices: vec![(lane, choice)] });
    }

    /// A term's author sends a whole vertex.
    pub fn propose(&mut self, place: (Slot, Term), body: Body) -> Digest {
        let (digest, shards) = shards(place, body);
        shards.iter().for_each(|shard| _ = self.hear(author(place.0, place.1), shard));
        digest
    }

    /// A body that builds on the seal of the round before, and so needs no edges.
    pub fn body(round: Round, entries: &[Entry]) -> Body {
        let edges = Edges { base: round.saturating_sub(1), links: None };
        Body { edges, entries: entries.to_vec() }
    }

    /// A pace goes by, and the valley commits a vertex in every lane, the first with these entries.
    pub fn commit_round(&mut self, round: Round, entries: &[Entry]) {
        self.wait_ms(CHARTER.pace_ms.into());
        let terms = if self.is_running() { self.status().terms } else { Vec::new() };
        for (lane, term) in (0..).zip(terms) {
            let body = Self::body(round, if lane == 0 { entries } else { &[] });
            let digest = self.propose((slot(round, lane), term), body);
            self.certify_slot(Stage::Ready, slot(round, lane), Some(digest));
        }
    }

    /// The valley commits a round, and seals it with the entries after those that it had `logged`.
    pub fn seal_round(&mut self, round: Round, logged: &[Entry], entries: &[Entry]) {
        self.commit_round(round, entries);
        self.certify(Statement::Seal(head(round, &[logged, entries].concat())));
    }
}

/// A slot.
pub fn slot(round: Round, lane: Lane) -> Slot {
    Slot { round, lane }
}

/// Who writes it in a term.
pub fn author(slot: Slot, term: Term) -> NodeId {
    Schedule::new(CHARTER).author(slot, term)
}

/// The head of a log.
pub fn head(round: Round, log: &[Entry]) -> Head {
    Head { round, size: log.len() as u64, root: disk::root(log) }
}

/// A reading with a valid signature.
pub fn reading(sensor: u32, number: u64) -> Entry {
    let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value: 1 }];
    let reading = Reading { sensor: SensorId(sensor), number, time_ms: 0, measurements };
    Entry::new(&Payload::Reading(reading), [0; 64]).expect("numbers start at 1")
}

/// The true votes of these signers, however few, passed off as a certificate.
pub fn certificate(statement: Statement, signers: &[NodeId]) -> Message {
    let signers = Signers::of(CHARTER.nodes, signers.iter().copied());
    Message::Certificate(Sum { statement, signers, signature: VOTE })
}

/// A signed vertex: its digest, and just the shards that it takes.
pub fn shards(place: (Slot, Term), body: Body) -> (Digest, Vec<Message>) {
    let (vertex, coded) = Vertex::build(place, body, 1.0, &CHARTER, &Credulous);
    let shards = (0..vertex.header().shape.needed).filter_map(|index| coded.shard(index));
    let messages = shards.map(|shard| Message::Shard(Hop::Push, vertex.signed.clone(), shard)).collect();
    (vertex.header().digest(), messages)
}

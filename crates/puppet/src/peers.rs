//! What the puppet's peers can be made to do.

use std::ops::Range;

use tidewatch_proof::{
    Entry, Head, Kind, LogState, Mark, Measurement, NodeId, Payload, Reading, Round, SensorId, Signers,
};
use tidewatch_protocol::election::{Office, Ticket};
use tidewatch_protocol::message::{Answer, Hop, Message, Probe};
use tidewatch_protocol::order::{Edges, Known};
use tidewatch_protocol::schedule::first_authors;
use tidewatch_protocol::vertex::{Body, Seat, Vertex};
use tidewatch_protocol::vote::{Aggregate, Choice, Digest, Lane, Slot, Stage, Statement, Term};

use crate::keys::{Credulous, VOTE};
use crate::{Disk, PARAMS, Puppet, disk};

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
        (0..PARAMS.nodes as u16).map(NodeId).filter(|&node| node != self.me).collect()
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
        _ = self.hear(peers[0], &certificate(statement, &peers[..PARAMS.quorum()]));
    }

    /// The same for one vote in one slot.
    pub fn certify_slot(&mut self, stage: Stage, Slot { round, lane }: Slot, choice: Choice) {
        self.certify(Statement::Slots { stage, round, choices: vec![(lane, choice)] });
    }

    /// A peer shows the timeout certificate that ends a lane's present term, for a failure in this slot.
    pub fn dismiss(&mut self, slot: Slot) {
        self.certify(timeout_vote(slot, self.status().terms[usize::from(slot.lane)]));
    }

    /// The [`author`] of a lane's present term shows a ticket that is all but unbeatable.
    pub fn elect(&mut self, lane: Lane) {
        let term = self.status().terms[usize::from(lane)];
        let holder = author(slot(1, lane), term);
        _ = self.hear(holder, &Message::Ticket(ticket(lane, term, holder, 0.0..0.01)));
    }

    /// A term's author sends a whole vertex.
    pub fn propose(&mut self, place: (Slot, Term), body: Body) -> Digest {
        let (digest, shards) = shards(place, body);
        shards.iter().for_each(|shard| _ = self.hear(author(place.0, place.1), shard));
        digest
    }

    /// A body that builds on the seal of the round before, and so needs no edges.
    ///
    /// Entries that are [`marked`] give one whose round comes to those marks. Others give one as an earlier release wrote it,
    /// which leaves a log without marks so.
    pub fn body(round: Round, entries: &[Entry]) -> Body {
        let edges = Edges { base: round.saturating_sub(1), links: None };
        let body = Body::new(edges, entries.iter().filter(|it| !it.is_mark()).cloned().collect(), true);
        Body { extras: body.extras.filter(|_| entries.iter().any(Entry::is_mark)), ..body }
    }

    /// A pace goes by, and the valley commits a vertex in every lane, the first with these entries. In a lane that
    /// the node holds, the vertex bears its name, or the node would lose the lane to the vertex's author.
    pub fn commit_round(&mut self, round: Round, entries: &[Entry]) {
        self.wait_ms(PARAMS.pace_ms.into());
        let Some(status) = self.is_running().then(|| self.status()) else { return };
        for ((lane, term), holder) in (0..).zip(status.terms).zip(status.authors) {
            let (slot, peer) = (slot(round, lane), author(slot(round, lane), term));
            let seat = Seat { slot, term, author: holder.filter(|&it| it == self.me).unwrap_or(peer) };
            let (digest, shards) =
                shards_in(seat, Self::body(round, if lane == 0 { entries } else { &[] }), 1.0);
            shards.iter().for_each(|shard| _ = self.hear(peer, shard));
            self.certify_slot(Stage::Ready, slot, Some(digest));
            // From an author that is not in office, the node takes a vertex only once it is certified.
            if term > 0 {
                shards.iter().for_each(|shard| _ = self.hear(peer, shard));
            }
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

/// The node that the puppet plays. It is not among the first authors.
pub(crate) fn puppet() -> NodeId {
    let authors = first_authors(&PARAMS);
    (0..).map(NodeId).find(|node| !authors.contains(node)).expect("there are more nodes than lanes")
}

/// The peer that writes a slot in a term, once it has been [elected](Puppet::elect). The peers take turns.
pub fn author(slot: Slot, term: Term) -> NodeId {
    let (first, me) = (first_authors(&PARAMS)[usize::from(slot.lane)], puppet());
    let peers = (0..PARAMS.nodes as u16).map(NodeId).filter(|&node| node != me).cycle();
    peers.skip_while(|&peer| peer != first).nth(term as usize).expect("a cycle has no end")
}

/// A valid ticket whose rank is in this range. Real keys make one ticket for a term, and the script's any number.
pub fn ticket(lane: Lane, term: Term, holder: NodeId, ranks: Range<f64>) -> Ticket {
    let draw = |attempt: u32| {
        let mut signature = VOTE;
        signature.0[1..5].copy_from_slice(&attempt.to_le_bytes());
        Ticket { lane, term, holder, signature }
    };
    (0..).map(draw).find(|ticket| ranks.contains(&ticket.rank(&PARAMS))).expect("the range is not empty")
}

/// A timeout vote against the author of a slot.
pub fn timeout_vote(Slot { round, lane }: Slot, term: Term) -> Statement {
    Statement::Timeout { lane, term, round }
}

/// The probe of a peer that has seen no timeout certificate, and lacks every certificate of these rounds.
pub fn probe(nonce: u64, sealed: Round, rounds: Range<Round>) -> Message {
    let office = |author| Office { term: 0, start: 0, author: Some(author) };
    let offices = first_authors(&PARAMS).into_iter().map(office).collect();
    let (from, known) = (rounds.start, rounds.map(|_| Known::default()).collect());
    Message::Probe(Probe { nonce, sealed, offices, from, known })
}

/// The head of a log.
pub fn head(round: Round, log: &[Entry]) -> Head {
    Head { round, size: log.len() as u64, root: disk::root(log) }
}

/// The log whose first round brings these entries.
pub fn marked(round: Round, entries: &[Entry]) -> Vec<Entry> {
    let (mut log, mark) = (entries.to_vec(), Mark { round, roster: PARAMS.network, ..Mark::default() });
    LogState::default().end_round(0, &mut log, mark, &PARAMS.network);
    log
}

/// A reading with a valid signature.
pub fn reading(sensor: u32, number: u64) -> Entry {
    let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value: 1 }];
    let reading = Reading { sensor: SensorId(sensor), number, time_ms: 0, measurements };
    Entry::new(&Payload::Reading(reading), [0; 64]).expect("numbers start at 1")
}

/// The true votes of these signers, however few, passed off as a certificate.
pub fn certificate(statement: Statement, signers: &[NodeId]) -> Message {
    let signers = Signers::of(PARAMS.nodes, signers.iter().copied());
    Message::Certificate(Aggregate { statement, signers, signature: VOTE })
}

/// A signed vertex: its digest, and just the shards that it takes.
pub fn shards((slot, term): (Slot, Term), body: Body) -> (Digest, Vec<Message>) {
    shards_in(Seat { slot, term, author: author(slot, term) }, body, 1.0)
}

/// The same for any author, with the parity for links that deliver this share of the shards.
pub fn shards_in(seat: Seat, body: Body, shard_yield: f64) -> (Digest, Vec<Message>) {
    let (vertex, coded) = Vertex::build(seat, body, shard_yield, &PARAMS, &Credulous);
    let shards = (0..vertex.header().shape.needed).filter_map(|index| coded.shard(index));
    let messages = shards.map(|shard| Message::Shard(Hop::Push, vertex.signed.clone(), shard)).collect();
    (vertex.header().digest(), messages)
}

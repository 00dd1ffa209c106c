//! The only way out of a node. Messages wait here behind the records that they depend on, so a vote
//! cannot leave before it would survive a power cut.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Head, NodeId, Round};

use crate::message::{Message, encode};
use crate::rejoin::Memory;
use crate::vertex::Vertex;
use crate::vote::{Choice, Lanes, Slot, Stage, Sum};
use crate::{Journal, PAYLOAD_BYTES_MAX, Wire};

/// What the journal holds.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// A vote of this node's, which it must never contradict.
    Vote(Stage, Slot, Choice),
    /// A vertex that it has checked.
    Vertex(Vertex),
    /// A certificate that it has checked.
    Certificate(Sum),
    /// How much of its past this journal can speak for.
    Memory(Memory),
    /// The lanes that a sealed round kept. They may only have been foreseen, so the rule alone would not tell.
    Kept(Round, Lanes),
    /// The head that this node has voted to seal for a round.
    Head(Head),
}

/// Records and messages that have not left yet.
pub(crate) struct Outbox {
    me: NodeId,
    records: Vec<(Round, Vec<u8>)>,
    /// Whether the journal holds a vote, or a claim about its own past, that has not been synced.
    unsynced: bool,
    promised: bool,
    bytes: Vec<u8>,
    letters: Vec<Letter>,
}

struct Letter {
    to: NodeId,
    bytes: Range<usize>,
    class: Class,
}

/// Letters leave in this order, and only those of one class share a datagram.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Urgent,
    /// A second copy is no use in the datagram of the first.
    Copy,
    /// Shards and fragments. Each goes alone, since parity only helps against losses that are apart.
    Bulk,
}

impl Outbox {
    pub(crate) fn new(me: NodeId) -> Self {
        Self {
            me,
            records: Vec::new(),
            unsynced: false,
            promised: false,
            bytes: Vec::new(),
            letters: Vec::new(),
        }
    }

    /// Journals a record until `round` is pruned.
    pub(crate) fn record(&mut self, round: Round, record: &Record) {
        self.unsynced |= matches!(record, Record::Vote(..) | Record::Head(_) | Record::Memory(_));
        self.records.push((round, encode(record)));
    }

    /// Holds back every message until every vote so far is synced, with all that was recorded before it.
    pub(crate) fn promise(&mut self) {
        self.promised = true;
    }

    pub(crate) fn send(&mut self, to: NodeId, message: &Message) {
        self.send_all([to], message);
    }

    /// Sends to each of these nodes but this one.
    pub(crate) fn send_all(&mut self, to: impl IntoIterator<Item = NodeId>, message: &Message) {
        let is_bulk = matches!(message, Message::Shard(..) | Message::Fragment(_));
        self.post(to, message, if is_bulk { Class::Bulk } else { Class::Urgent });
    }

    /// Sends a message again, in another datagram.
    pub(crate) fn send_copy(&mut self, to: impl IntoIterator<Item = NodeId>, message: &Message) {
        self.post(to, message, Class::Copy);
    }

    /// Writes the records, syncs them if a promise rests on them, and only then sends the messages.
    /// Returns whether it synced.
    pub(crate) fn release(&mut self, journal: &mut dyn Journal, wire: &mut dyn Wire) -> io::Result<bool> {
        for (round, record) in self.records.drain(..) {
            journal.record(round, &record)?;
        }
        let must_sync = self.promised && self.unsynced;
        if must_sync {
            journal.sync()?;
            self.unsynced = false;
        }
        self.promised = false;
        if !self.letters.is_empty() {
            self.pack(wire);
            wire.flush();
        }
        self.bytes.clear();
        Ok(must_sync)
    }

    fn post(&mut self, to: impl IntoIterator<Item = NodeId>, message: &Message, class: Class) {
        let start = self.bytes.len();
        message.serialize(&mut self.bytes).expect("writing to memory cannot fail");
        let bytes = start..self.bytes.len();
        assert!(bytes.len() <= PAYLOAD_BYTES_MAX, "a message must fit a datagram");
        let peers = to.into_iter().filter(|&to| to != self.me);
        self.letters.extend(peers.map(|to| Letter { to, bytes: bytes.clone(), class }));
    }

    /// Puts each peer's messages in as few datagrams as their classes allow. Bulk keeps its order.
    fn pack(&mut self, wire: &mut dyn Wire) {
        self.letters.sort_by_key(|letter| (letter.class, (letter.class != Class::Bulk).then_some(letter.to)));
        let mut payload = Vec::with_capacity(PAYLOAD_BYTES_MAX);
        for run in self.letters.chunk_by(|a, b| (a.to, a.class) == (b.to, b.class) && a.class != Class::Bulk)
        {
            for letter in run {
                if payload.len() + letter.bytes.len() > PAYLOAD_BYTES_MAX {
                    wire.send(letter.to, &payload);
                    payload.clear();
                }
                payload.extend_from_slice(&self.bytes[letter.bytes.clone()]);
            }
            wire.send(run[0].to, &payload);
            payload.clear();
        }
        self.letters.clear();
    }
}

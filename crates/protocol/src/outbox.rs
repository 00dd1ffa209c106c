//! The only way out of a node: messages wait here, and leave packed into datagrams.

use std::ops::Range;

use borsh::BorshSerialize;
use tidewatch_proof::NodeId;

use crate::message::Message;
use crate::{PAYLOAD_BYTES_MAX, Wire};

/// Messages that have not left yet.
pub(crate) struct Outbox {
    me: NodeId,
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
        Self { me, bytes: Vec::new(), letters: Vec::new() }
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

    /// Sends the messages.
    pub(crate) fn release(&mut self, wire: &mut dyn Wire) {
        if !self.letters.is_empty() {
            self.pack(wire);
            wire.flush();
        }
        self.bytes.clear();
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

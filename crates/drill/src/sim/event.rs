//! What a trace records of the messages that correct nodes send and receive.

use tidewatch_proof::SensorId;
use tidewatch_protocol::message::{Hop, Message};
use tidewatch_protocol::vote::{Aggregate, Slot, Statement};

/// Something that happened at a correct node.
#[derive(Clone)]
pub(super) enum Event {
    /// It accepted a reading from a gauge.
    Accepted(SensorId, u64),
    /// It sent or received a shard of a vertex.
    Shard(Slot),
    /// It received a shard that it had asked for.
    Repaired(Slot),
    /// It sent its own vote.
    Voted(Statement),
    /// It sent or received a certificate.
    Certificate(Box<Aggregate>),
}

impl Event {
    pub(super) fn sent(message: Message) -> Option<Self> {
        match message {
            Message::Vote(statement, _) => Some(Self::Voted(statement)),
            Message::Certificate(sum) => Some(Self::Certificate(sum.into())),
            _ => message.shard_slot().map(Self::Shard),
        }
    }

    /// A liar's certificate may be forged, so it counts only once a correct node passes it on.
    pub(super) fn received(message: Message, is_from_liar: bool) -> Option<Self> {
        match message {
            Message::Certificate(sum) if !is_from_liar => Some(Self::Certificate(sum.into())),
            Message::Shard(Hop::Repair, signed, _) => Some(Self::Repaired(signed.header.slot)),
            _ => message.shard_slot().map(Self::Shard),
        }
    }
}

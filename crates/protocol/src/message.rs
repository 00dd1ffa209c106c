//! What nodes say to each other. A datagram's payload is one or more messages, end to end, in Borsh.
//!
//! Every message is idempotent, and none is queued for resending: nodes repeat their present state.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Entry, Round, VoteSignature};

use crate::coding::Shard;
use crate::lots::{Anchor, Cut};
use crate::vertex::SignedHeader;
use crate::vote::{Digest, Slot, Statement, Sum};
use crate::{PAYLOAD_BYTES_MAX, Rejected};

/// One message.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's own vote, for an aggregator.
    Vote(Statement, VoteSignature),
    /// A group's votes, verified by the aggregator that sends them.
    Sum(Sum),
    /// A quorum's votes.
    Certificate(Sum),
    /// A shard of a vertex.
    Shard(Hop, SignedHeader, Shard),
    /// A request for shards.
    Want(Want),
    /// Entries for the vertex of one of this round's winners.
    Offer(Round, Vec<Entry>),
    /// A winner's ticket and cut.
    Anchor(Anchor),
    /// A request for a cut and its certificate.
    WantCut(Round, Digest),
    /// A request for a vertex's certificate.
    WantHeld(crate::lots::Name),
    /// The reply.
    Cut(Cut),
    /// A request for certificates that the sender lacks.
    Probe(Probe),
    /// The reply to a probe, which times it.
    Probed {
        /// The probe's nonce.
        nonce: u64,
        /// When it arrived, in microseconds since any moment that the sender keeps to.
        clock_us: u64,
    },
    /// A request for the fragments of a piece whose bits are set.
    Fetch(Span, u128),
    /// Part of a piece of the log.
    Fragment(Fragment),
    /// A group's votes that their aggregator has not verified.
    Draft(Sum),
    /// The reply to a draft: votes are being forged, so check them for this many milliseconds.
    Warning(u32),
    /// A header that the receiver may know a rival of. Two for one slot show that their author lies.
    Header(SignedHeader),
}

impl Message {
    /// Reads all the messages of a payload.
    pub fn decode_all(mut payload: &[u8]) -> Result<Vec<Self>, Rejected> {
        if payload.len() > PAYLOAD_BYTES_MAX {
            return Err(Rejected::Malformed);
        }
        let mut messages = Vec::new();
        while !payload.is_empty() {
            messages.push(Self::deserialize(&mut payload).map_err(|_| Rejected::Malformed)?);
        }
        Ok(messages)
    }

    /// The message as a payload, or as part of one.
    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }
}

/// Where a shard is on its way from the author to everyone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Hop {
    /// From the author to a relay, which passes it to its group and to the relay of every other.
    Feed,
    /// From there to a relay, which passes it to its group.
    Port,
    /// To a member of the relay's group.
    Push,
    /// To a node that asked for it.
    Repair,
}

/// A request for shards.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Want {
    /// The slot.
    pub slot: Slot,
    /// The vertex.
    pub digest: Digest,
    /// How many shards to send.
    pub count: u16,
    /// A bitmap of the shards not to send.
    pub held: Vec<u8>,
}

/// What the sender knows, so that a peer can send it the rest.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    /// To be sent back.
    pub nonce: u64,
    /// The round of its newest seal.
    pub sealed: Round,
    /// The round of its newest certified cut.
    pub top: Round,
}

/// A range of the log within one piece, and the tree that it is to be proved in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    /// The first index.
    pub start: u64,
    /// The index after the last.
    pub end: u64,
    /// The size of the tree.
    pub size: u64,
}

/// Part of the Borsh encoding of a span's entries and their range proof, `(Vec<Entry>, Vec<Hash>)`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fragment {
    /// The span.
    pub span: Span,
    /// Which part this is.
    pub index: u8,
    /// How many parts there are.
    pub count: u8,
    /// The bytes.
    pub bytes: Vec<u8>,
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

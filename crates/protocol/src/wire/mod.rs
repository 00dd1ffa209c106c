//! What nodes send each other, and how it is encoded.

mod bits;
mod bytewise;
mod cipher;
pub mod coding;
mod delta;
pub mod envelope;
pub(crate) mod erasure;
pub(crate) mod fragments;
pub(crate) mod frame;
pub mod link;
pub mod message;
mod short_hash;
pub(crate) mod ticket;
pub mod vertex;
pub mod vote;

use borsh::BorshSerialize;
use tidewatch_proof::NodeId;

/// The most that a payload may hold, so that with its link header it fits 1,200 bytes.
pub const PAYLOAD_BYTES_MAX: usize = 1200 - link::OVERHEAD_BYTES;

/// Why a datagram was dropped. Hosts count these, and do not log them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
pub enum Rejected {
    /// It does not decode, or breaks a limit.
    #[error("malformed")]
    Malformed,
    /// Its link tag is wrong.
    #[error("unauthentic")]
    Unauthentic,
    /// This peer made it, in this other version of the wire.
    #[error("other_version")]
    OtherVersion(NodeId, u8),
    /// A signature or proof in it is false. Its sender is ignored for a while.
    #[error("forged")]
    Forged,
    /// Its sender was caught forging.
    #[error("banned")]
    Banned,
    /// It asks for more than its sender's share.
    #[error("over_budget")]
    OverBudget,
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

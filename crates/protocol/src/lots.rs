//! Tickets, cuts and anchors.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Charter, NodeId, NodeSignature, Round};

use crate::message::encode;
use crate::vote::{Digest, Slot};

/// The most vertices in a cut, so that an anchor fits a datagram.
pub const NAMES_MAX: usize = 44;

/// A cut names no vertex that is more rounds older than itself.
pub const NAME_ROUNDS: Round = 8;

/// A vertex: its round, its winner, and its digest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Name {
    pub slot: Slot,
    pub digest: Digest,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    pub round: Round,
    /// A certified cut of the round before.
    pub parent: Digest,
    #[borsh(serialize_with = "write_names", deserialize_with = "read_names")]
    pub vertices: Vec<Name>,
    /// [`FULL`] for the shortcut's cut. Otherwise zero, unless `MERGE=0` puts the winner here.
    pub salt: u16,
    pub seats: Seats,
}

/// The standing authors of the next round, and whether its fast path is open.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seats {
    pub authors: [u16; 3],
    pub is_open: bool,
    /// An author that this cut seated, and so has not written yet.
    pub new: Option<u16>,
}

pub const FULL: u16 = u16::MAX;

/// A name takes 22 bytes, as it would with a round's offset, a winner and a digest of 19.
fn write_names<W: std::io::Write>(names: &[Name], out: &mut W) -> std::io::Result<()> {
    let short = |name: &Name| (name.slot, *name.digest.first_chunk::<12>().expect("a digest is longer"));
    Vec::from_iter(names.iter().map(short)).serialize(out)
}

fn read_names<R: std::io::Read>(from: &mut R) -> std::io::Result<Vec<Name>> {
    let long = |(slot, short): (Slot, [u8; 12])| Name {
        slot,
        digest: std::array::from_fn(|at| short.get(at).copied().unwrap_or(0)),
    };
    Ok(Vec::deserialize_reader(from)?.into_iter().map(long).collect())
}

impl Cut {
    pub fn digest(&self) -> Digest {
        blake3::derive_key("tidewatch cut digest", &encode(self))
    }

    pub fn fits(&self) -> bool {
        let is_recent =
            |name: &Name| name.slot.round <= self.round && name.slot.round + NAME_ROUNDS >= self.round;
        self.vertices.len() <= NAMES_MAX && self.vertices.iter().all(is_recent)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    pub winner: NodeId,
    /// Room for an ECVRF proof.
    pub proof: [u8; 80],
    /// The winner's own unit.
    pub unit_ms: u16,
    pub signature: NodeSignature,
    pub cut: Cut,
}

/// A node's ticket, from 0 up to n; lower is better. A hash stands in for the VRF, so only the node itself may
/// call this before its anchor has left.
pub fn ticket(charter: &Charter, round: Round, node: NodeId) -> f64 {
    let hash = blake3::hash(&charter.message("ticket", &encode(&(round, node))));
    let word = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is long enough"));
    (word >> 11) as f64 / (1u64 << 53) as f64 * charter.nodes as f64
}

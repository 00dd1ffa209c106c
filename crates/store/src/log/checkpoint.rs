//! All that a restart needs to know of the log, so that it reads nothing else however long the log is.
//!
//! These types are the stored format. They hold only plain data and entries, so no change to another crate alters it.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Hash, Head, LogState, Seal, SensorId, SensorState, Signers, VoteSignature};
use tidewatch_protocol::PIECE_ENTRIES;

use super::Floor;
use crate::geometry::Geometry;
use crate::register::Value;

pub(crate) const CHECKPOINT: &str = "checkpoint";
/// An older checkpoint, from which the log is read again if both copies of the newest are lost.
pub(super) const SNAPSHOT: &str = "snapshot";

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    /// The folder's own [`Geometry::rows`] and [`Geometry::span_pieces`].
    pub(crate) rows: u32,
    pub(crate) span_pieces: u64,
    /// The piece at which each further table began.
    pub(crate) table_starts: Vec<u64>,
    pub(crate) size: u64,
    pub(crate) peaks: Vec<Hash>,
    pub(crate) seal: Option<StoredSeal>,
    pub(crate) first_mark: Option<u64>,
    pub(crate) state: StoredState,
    /// The state under the seal, if there are entries past it, as in catch-up.
    pub(crate) sealed_state: Option<StoredState>,
    /// The entries after the last whole piece. Keeping them here means that the volumes only ever
    /// gain whole pieces, and that the part which appending depends on has two copies.
    pub(crate) tail: Vec<Entry>,
    /// The end of the last whole piece's frame.
    pub(crate) frame_end: u64,
    /// So that a node which restarts often still scrubs all of its log.
    pub(crate) scrub_next: u64,
    pub(crate) floor: Floor,
    /// The room of the pieces before this has been freed.
    pub(crate) swept: u64,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredSeal {
    round: u64,
    size: u64,
    root: Hash,
    signers: Signers,
    signature: [u8; 48],
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredState {
    pub(crate) mark: Option<(u64, Entry)>,
    /// Those that have entries.
    pub(crate) sensors: Vec<StoredSensor>,
    pub(crate) undated: Vec<Entry>,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredSensor {
    pub(crate) id: u32,
    pub(crate) last: u64,
    pub(crate) index: u64,
    pub(crate) chain: Hash,
    pub(crate) payload_chain: Hash,
}

impl Checkpoint {
    pub(super) fn empty(geometry: Geometry) -> Self {
        Self { rows: geometry.rows as u32, span_pieces: geometry.span_pieces, ..Self::default() }
    }

    /// The geometry of the folder that it was found in.
    pub(super) fn geometry(&self, usual: Geometry) -> Geometry {
        Geometry { rows: self.rows as usize, span_pieces: self.span_pieces, ..usual }
    }

    pub(super) fn frontier(&self) -> Frontier {
        let mut peaks = self.peaks.iter().copied();
        Frontier::at(self.size, |_| peaks.next()).expect("a checkpoint that lacks a peak is not read")
    }

    pub(super) fn stored_pieces(&self) -> u64 {
        self.size / PIECE_ENTRIES
    }
}

impl Value for Checkpoint {
    fn is_sound(&self) -> bool {
        self.peaks.len() == self.size.count_ones() as usize
            && self.tail.len() as u64 == self.size % PIECE_ENTRIES
            && self.span_pieces > 0
            && self.floor.is_sound()
    }
}

impl From<&Seal> for StoredSeal {
    fn from(seal: &Seal) -> Self {
        let Head { round, size, root } = seal.head;
        Self { round, size, root, signers: seal.signers.clone(), signature: seal.signature.0 }
    }
}

impl From<StoredSeal> for Seal {
    fn from(StoredSeal { round, size, root, signers, signature }: StoredSeal) -> Self {
        Self { head: Head { round, size, root }, signers, signature: VoteSignature(signature) }
    }
}

impl From<&LogState> for StoredState {
    fn from(state: &LogState) -> Self {
        let sensor = |(SensorId(id), SensorState { last, index, chain, payload_chain })| StoredSensor {
            id,
            last,
            index,
            chain,
            payload_chain,
        };
        Self {
            mark: state.mark.as_ref().map(|(index, mark)| (*index, mark.to_entry())),
            sensors: state.sensors.to_vec().into_iter().map(sensor).collect(),
            undated: state.undated.clone(),
        }
    }
}

impl From<StoredState> for LogState {
    fn from(state: StoredState) -> Self {
        let sensor = |StoredSensor { id, last, index, chain, payload_chain }| {
            (SensorId(id), SensorState { last, index, chain, payload_chain })
        };
        Self {
            mark: state.mark.and_then(|(index, entry)| Some((index, entry.mark()?))),
            sensors: state.sensors.into_iter().map(sensor).collect(),
            undated: state.undated,
        }
    }
}

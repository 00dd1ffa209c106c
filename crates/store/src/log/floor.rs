//! Where a folder's log begins, once its history is left to the archives.
//!
//! The floor holds all that later entries need of earlier ones: the tree's peaks, and the sensors' numbers. It is part of the
//! checkpoint. Nothing below it is removed until all four copies, those of the snapshot too, durably have that floor.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Hash, SensorId};
use tidewatch_protocol::PIECE_ENTRIES;

use super::layout::Node;

/// The start of a piece, and what a log that begins there must remember.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    /// The first piece that is held.
    pub(super) piece: u64,
    pub(super) peaks: Vec<Hash>,
    /// Each sensor's last number before it, as far as any has one.
    pub(super) numbers: Vec<u64>,
    /// Where its frame starts.
    pub(super) frame_start: u64,
}

impl Floor {
    /// The tree of the entries below it.
    pub fn tree(&self) -> Frontier {
        let mut peaks = self.peaks.iter().copied();
        Frontier::at(self.piece * PIECE_ENTRIES, |_| peaks.next())
            .expect("a floor that lacks a peak is not read")
    }

    /// A sensor's last number below it.
    pub fn number(&self, sensor: SensorId) -> u64 {
        self.numbers.get(sensor.index()).copied().unwrap_or(0)
    }

    pub(super) fn is_sound(&self) -> bool {
        self.peaks.len() == self.piece.count_ones() as usize
    }

    pub(super) fn is_above(&self, node: Node) -> bool {
        node.entries().end <= self.piece * PIECE_ENTRIES
    }
}

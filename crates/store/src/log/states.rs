//! The sensors' states at some past marks, from which a proof of one sensor's history can begin and end.
//!
//! A chain cannot be run backwards, so without these every such proof would start at the sensor's first entry. Each
//! volume has a file of them, in which a cell with the mark's index and the states' length precedes each cell of states.
//! Nothing waits for that file or mends it: one that is lost only makes proofs longer.

use std::collections::VecDeque;
use std::io;

use parking_lot::Mutex;
use tidewatch_proof::{LogState, Receipt, SensorId, SensorState, StateProof, StateTree};
use tidewatch_protocol::PIECE_ENTRIES;

use super::layout::Cell;
use super::layout::Part;
use super::volumes::{ReadAhead, Volumes};
use super::{Anchor, Reader};
use crate::checksum::CHECKSUM_BYTES;
use crate::error::ReadError;
use crate::geometry::Geometry;

const HEADER_BYTES: u64 = (size_of::<u64>() + size_of::<u32>() + CHECKSUM_BYTES) as u64;
/// A smaller valley is spaced as one of this many sensors, so that a volume has at most 1,024 states.
const SENSORS_MIN: usize = 64;
/// A light follower holds 2^20 entries at most until states prove them, and a round may go on past the spacing.
const SPACING_MAX: u64 = (1 << 20) - (1 << 16);

/// States on their way to the files.
#[derive(Debug, Default)]
pub(super) struct UnwrittenStates {
    queue: Mutex<VecDeque<(u64, StateTree)>>,
    /// Held by the job that is writing.
    turn: Mutex<()>,
}

impl UnwrittenStates {
    /// Takes the states of `new`, if some have fallen due since `old`.
    pub(super) fn offer(&self, volumes: &Volumes, sensors: usize, old: &LogState, new: &LogState) {
        let spacing = spacing(volumes.geometry, sensors);
        if let (Some((before, _)), Some((index, _))) = (&old.mark, &new.mark)
            && before / spacing < index / spacing
        {
            self.queue.lock().push_back((*index, new.sensors.clone()));
        }
    }

    pub(super) fn write(&self, volumes: &Volumes) -> io::Result<()> {
        let (_turn, next) = (self.turn.lock(), || self.queue.lock().pop_front());
        while let Some((index, states)) = next() {
            let (volume, states) = (volumes.geometry.volume_of(index / PIECE_ENTRIES), states.to_vec());
            // After a crash the log passes marks again whose states the file has, and those keep their places.
            let earlier = listed(volumes, volume).into_iter().take_while(|(listed, _)| *listed < index);
            let end = earlier.last().map_or(0, |(_, cell)| cell.offset + cell.bytes);
            let bytes = (borsh::object_length(&states)? + CHECKSUM_BYTES) as u32;
            volumes.write_cells(cell(volume, end + HEADER_BYTES, bytes.into()), &[states])?;
            volumes.write_cells(cell(volume, end, HEADER_BYTES), &[(index, bytes)])?;
        }
        Ok(())
    }
}

/// The entries from one mark whose states are kept to the next.
fn spacing(geometry: Geometry, sensors: usize) -> u64 {
    (geometry.state_entries * sensors.max(SENSORS_MIN).next_power_of_two() as u64).min(SPACING_MAX)
}

impl Reader {
    /// A sensor's state at the last mark before an index whose states the folder has.
    pub fn state_before(&self, sensor: SensorId, index: u64) -> Result<Option<StateProof>, ReadError> {
        let indices = self.floor()..index.min(self.size());
        self.kept(indices).rev().find_map(|kept| self.prove_kept(sensor, kept)).transpose()
    }

    /// The same at the first such mark from an index on, or else at the newest.
    pub fn state_from(&self, sensor: SensorId, index: u64) -> Result<StateProof, ReadError> {
        let kept = self.kept(index.max(self.floor())..self.size()).find_map(|it| self.prove_kept(sensor, it));
        kept.unwrap_or_else(|| self.state_proof(sensor))
    }

    /// The states at the last such mark before an index, or at the newest.
    pub fn anchor_before(&self, index: u64) -> Option<Anchor> {
        let newest = self.newest_anchor().ok().filter(|(newest, _)| *newest < index);
        newest.or_else(|| {
            self.kept(self.floor()..index.min(self.size())).rev().find_map(|it| self.read_kept(it))
        })
    }

    /// The states at the first such mark from an index on, or else at the newest.
    pub fn anchor_from(&self, index: u64) -> Result<Anchor, ReadError> {
        let kept = self.kept(index.max(self.floor())..self.size()).find_map(|it| self.read_kept(it));
        kept.map_or_else(|| self.newest_anchor(), Ok)
    }

    fn read_kept(&self, (index, cell): (u64, Cell)) -> Option<Anchor> {
        let states: Vec<(SensorId, SensorState)> =
            self.shared.volumes.read_cell(&ReadAhead::default(), cell)?;
        Some((index, StateTree::from_iter(states)))
    }

    fn kept(&self, indices: std::ops::Range<u64>) -> impl DoubleEndedIterator<Item = (u64, Cell)> {
        let volumes = &self.shared.volumes;
        let volume_of = |index| volumes.geometry.volume_of(index / PIECE_ENTRIES);
        let all = (volume_of(indices.start)..=volume_of(indices.end)).flat_map(|it| listed(volumes, it));
        all.filter(move |(index, _)| indices.contains(index))
    }

    fn prove_kept(&self, sensor: SensorId, kept: (u64, Cell)) -> Option<Result<StateProof, ReadError>> {
        let (index, states) = self.read_kept(kept)?;
        let prove = |mark: Receipt| {
            let proof = StateProof { sensor, state: states.get(sensor), path: states.path(sensor), mark };
            proof.verify_past_paths().is_ok().then_some(proof)
        };
        self.receipt(index).map(prove).transpose()
    }
}

/// The index of each mark whose states a volume has, and their cell.
fn listed(volumes: &Volumes, volume: u64) -> Vec<(u64, Cell)> {
    let at = |offset| {
        let header =
            volumes.read_cell::<(u64, u32)>(&ReadAhead::default(), cell(volume, offset, HEADER_BYTES));
        header.map(|(index, bytes)| (index, cell(volume, offset + HEADER_BYTES, bytes.into())))
    };
    std::iter::successors(at(0), |(_, last)| at(last.offset + last.bytes)).collect()
}

fn cell(volume: u64, offset: u64, bytes: u64) -> Cell {
    Cell { part: Part::States, volume, offset, bytes }
}

//! All that a restart needs to know of the log, so that it reads nothing else however long the log is.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Seal, SensorId};
use tidewatch_protocol::PIECE_ENTRIES;

pub(crate) const CHECKPOINT: &str = "checkpoint";

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoint {
    pub(super) frontier: Frontier,
    pub(super) seal: Option<Seal>,
    /// Each sensor's last appended number.
    #[borsh(serialize_with = "write_numbers", deserialize_with = "read_numbers")]
    pub(super) numbers: Vec<u64>,
    /// The last sealed number of each sensor that has entries past the seal, as in catch-up.
    pub(super) sealed_numbers: Vec<(SensorId, u64)>,
    /// The entries after the last whole piece. Keeping them here means that the volumes only ever
    /// gain whole pieces, and that the part which appending depends on has two copies.
    pub(super) tail: Vec<Entry>,
    /// The end of the last whole piece's frame.
    pub(super) frame_end: u64,
    /// So that a node which restarts often still scrubs all of its log.
    pub(super) scrub_next: u64,
}

impl Checkpoint {
    /// A log of whole pieces, with no seal.
    pub(super) fn unsealed(frontier: Frontier, numbers: Vec<u64>, frame_end: u64) -> Self {
        let with_entries = (0..).zip(&numbers).filter(|(_, number)| **number > 0);
        let sealed_numbers = with_entries.map(|(sensor, _)| (SensorId(sensor), 0)).collect();
        Self { frontier, seal: None, numbers, sealed_numbers, tail: Vec::new(), frame_end, scrub_next: 0 }
    }

    pub(super) fn stored_pieces(&self) -> u64 {
        self.frontier.size() / PIECE_ENTRIES
    }
}

/// As LEB128, which takes four bytes or fewer for a gauge's first 17 years.
fn write_numbers(numbers: &[u64], writer: &mut impl io::Write) -> io::Result<()> {
    (numbers.len() as u32).serialize(writer)?;
    numbers.iter().try_for_each(|&number| leb128::write::unsigned(writer, number).map(drop))
}

fn read_numbers(reader: &mut impl io::Read) -> io::Result<Vec<u64>> {
    let count = u32::deserialize_reader(reader)?;
    (0..count).map(|_| leb128::read::unsigned(reader).map_err(io::Error::other)).collect()
}

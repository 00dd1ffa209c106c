//! All that reads the data of earlier releases. Nothing else in the store knows their formats.
//!
//! Formats 1 and 2 name a folder's node by its place, and have no marks. Format 3 has no floor. Their volumes are used as they are.

use std::io;

use borsh::BorshDeserialize;
use tidewatch_proof::{Entry, Hash, NodeId};

use crate::log::{Checkpoint, Floor, StoredSeal, StoredSensor, StoredState};
use crate::owner::Name;

/// The oldest format that is read.
pub(crate) const FORMAT_MIN: u16 = 1;

/// A stored value that earlier formats had too.
pub(crate) trait Migrate: BorshDeserialize {
    /// Reads it as an earlier format had it.
    fn migrate(_format: u16, old: &[u8]) -> Option<Self> {
        borsh::from_slice(old).ok()
    }
}

#[derive(BorshDeserialize)]
struct OldCheckpoint {
    size: u64,
    peaks: Vec<Hash>,
    seal: Option<StoredSeal>,
    /// The last appended number of each sensor in the roster.
    #[borsh(deserialize_with = "read_numbers")]
    numbers: Vec<u64>,
    /// The last sealed number of each sensor that has entries past the seal.
    sealed_numbers: Vec<(u32, u64)>,
    tail: Vec<Entry>,
    frame_end: u64,
    scrub_next: u64,
}

/// Reads the node's name from a register's header.
pub(crate) fn name(format: u16, header: &mut &[u8]) -> io::Result<Name> {
    if format >= 3 {
        return Name::deserialize(header);
    }
    u16::deserialize(header).map(|place| Name { key: None, first_place: Some(NodeId(place)) })
}

impl Migrate for Checkpoint {
    fn migrate(format: u16, bytes: &[u8]) -> Option<Self> {
        if format == 3 {
            return borsh::from_slice(&[bytes, &borsh::to_vec(&(Floor::default(), 0u64)).ok()?].concat())
                .ok();
        }
        let OldCheckpoint { size, peaks, seal, numbers, sealed_numbers, tail, frame_end, scrub_next } =
            borsh::from_slice(bytes).ok()?;
        let mut sealed = numbers.clone();
        for (sensor, number) in sealed_numbers {
            *sealed.get_mut(sensor as usize)? = number;
        }
        Some(Self {
            // The index was laid out for the roster's sensors.
            rows: numbers.len().div_ceil(64) as u32,
            span_pieces: (numbers.len() as u64).div_ceil(128).next_power_of_two().max(4),
            table_starts: Vec::new(),
            size,
            peaks,
            seal,
            first_mark: None,
            state: state(&numbers),
            sealed_state: Some(state(&sealed)),
            tail,
            frame_end,
            scrub_next,
            floor: Floor::default(),
            swept: 0,
        })
    }
}

fn state(numbers: &[u64]) -> StoredState {
    let sensors = (0..).zip(numbers).map(|(id, &last)| StoredSensor { id, last, ..StoredSensor::default() });
    StoredState { sensors: sensors.collect(), ..StoredState::default() }
}

fn read_numbers(reader: &mut impl io::Read) -> io::Result<Vec<u64>> {
    let count = u32::deserialize_reader(reader)?;
    (0..count).map(|_| leb128::read::unsigned(reader).map_err(io::Error::other)).collect()
}

//! One sensor's entries without their signatures.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Dated, Differ, Entry, LogTime};

/// A row is an entry's index, its log time and its payload.
const PLACE_BYTES: usize = 2 * size_of::<u64>();

/// Such rows, as a [`Differ`] writes them.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rows(Vec<u8>);

impl Rows {
    /// Encodes these entries.
    pub fn new(entries: &[Dated]) -> Self {
        let (mut bytes, mut differ) = (Vec::new(), Differ::default());
        for Dated { index, time, entry } in entries {
            let place = [*index, time.to_bits()].map(u64::to_le_bytes);
            differ.write(&[place.as_flattened(), entry.payload_bytes()].concat(), &mut bytes);
        }
        Self(bytes)
    }

    /// The entries, with zeros for their signatures, unless one is malformed.
    pub fn decode(&self) -> Option<Vec<Dated>> {
        let (mut rest, mut differ, mut entries) = (&self.0[..], Differ::default(), Vec::new());
        while !rest.is_empty() {
            let (place, payload) = differ.read(&mut rest)?.split_at_checked(PLACE_BYTES)?;
            let (index, time) = borsh::from_slice::<(u64, LogTime)>(place).ok()?;
            let entry = Entry::parse(&[payload, &[0; 64]].concat()).ok().filter(Entry::is_of_sensor)?;
            entries.push(Dated { index, time, entry });
        }
        Some(entries)
    }
}

//! One sensor's entries without their signatures, each written as the bytes in which it differs from the one before.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Dated, Entry, LogTime};

/// A row is an entry's index, its log time and its payload.
const PLACE_BYTES: usize = 2 * size_of::<u64>();

/// For each row: its length, a bit for each of its bytes that has changed, and those bytes.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rows(Vec<u8>);

impl Rows {
    /// Encodes these entries.
    pub fn new(entries: &[Dated]) -> Self {
        let (mut bytes, mut last) = (Vec::new(), [0; u8::MAX as usize]);
        for Dated { index, time, entry } in entries {
            let place = [*index, time.to_bits()].map(u64::to_le_bytes);
            let row = [place.as_flattened(), entry.payload_bytes()].concat();
            bytes.push(row.len() as u8);
            let bits = bytes.len();
            bytes.resize(bits + row.len().div_ceil(8), 0);
            for (at, &byte) in row.iter().enumerate() {
                if std::mem::replace(&mut last[at], byte) != byte {
                    bytes[bits + at / 8] |= 1 << (at % 8);
                    bytes.push(byte);
                }
            }
        }
        Self(bytes)
    }

    /// The entries, with zeros for their signatures, unless one is malformed.
    pub fn decode(&self) -> Option<Vec<Dated>> {
        let (mut rest, mut row, mut entries) = (&self.0[..], [0; u8::MAX as usize], Vec::new());
        while let Some(&length) = rest.split_off_first() {
            let row = &mut row[..length.into()];
            let bits = rest.split_off(..row.len().div_ceil(8))?;
            for at in (0..row.len()).filter(|at| bits[at / 8] >> (at % 8) & 1 == 1) {
                row[at] = *rest.split_off_first()?;
            }
            let (place, payload) = row.split_at_checked(PLACE_BYTES)?;
            let (index, time) = borsh::from_slice::<(u64, LogTime)>(place).ok()?;
            let entry = Entry::parse(&[payload, &[0; 64]].concat()).ok().filter(Entry::is_of_sensor)?;
            entries.push(Dated { index, time, entry });
        }
        Some(entries)
    }
}

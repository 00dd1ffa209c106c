//! What tells one reading from every other, in documents and in bookmarks.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// No log has so many entries, so a place keeps its row above these bits.
const INDEX_BITS: u32 = 56;

/// A reading's place in the log, and its date.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Moment {
    /// The index of its entry.
    pub index: u64,
    /// How many readings stand before it in that entry.
    pub row: u8,
    /// Milliseconds since 1970.
    pub time_ms: u64,
}

impl Moment {
    /// Its index and row, which sort as the log does.
    pub fn place(&self) -> (u64, u8) {
        (self.index, self.row)
    }

    /// The same in one word, which is the index alone for an entry's first reading.
    pub fn place_bits(&self) -> u64 {
        u64::from(self.row) << INDEX_BITS | self.index
    }

    /// The one with those bits.
    pub fn from_bits(place: u64, time_ms: u64) -> Self {
        Self { index: place % (1 << INDEX_BITS), row: (place >> INDEX_BITS) as u8, time_ms }
    }
}

impl BorshSerialize for Moment {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.place_bits(), self.time_ms).serialize(writer)
    }
}

impl BorshDeserialize for Moment {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (place, time_ms) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::from_bits(place, time_ms))
    }
}

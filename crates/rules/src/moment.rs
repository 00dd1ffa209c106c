//! What tells one reading from every other, in documents and in bookmarks.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// No log has so many entries, so a place keeps its turn and its row above these bits.
const INDEX_BITS: u32 = 48;

/// A reading's place in the log, and its date.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Moment {
    /// The index of its entry.
    pub index: u64,
    /// How many readings stand before it in that entry.
    pub row: u8,
    /// How many earlier documents of the rule it has tipped. Only an edit makes it tip a further one.
    pub turn: u8,
    /// Milliseconds since 1970.
    pub time_ms: u64,
}

impl Moment {
    /// Its index and row, which sort as the log does.
    pub fn place(&self) -> (u64, u8) {
        (self.index, self.row)
    }

    /// The same and its turn in one word, which is the index alone for an entry's first reading in its first turn.
    pub fn place_bits(&self) -> u64 {
        u64::from(u16::from_be_bytes([self.row, self.turn])) << INDEX_BITS | self.index
    }

    /// The one with those bits.
    pub fn from_bits(place: u64, time_ms: u64) -> Self {
        let [row, turn, ..] = place.to_be_bytes();
        Self { index: place % (1 << INDEX_BITS), row, turn, time_ms }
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

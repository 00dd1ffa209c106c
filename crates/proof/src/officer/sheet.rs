//! One entry's worth of a statement.

use crate::entry::{HEADER_BYTES, SHEET, SIGNATURE_BYTES, header};
use crate::{Entry, Error, Result, SensorId, Signable};

/// Its place and the count of all, before its bytes.
const PLACE_BYTES: usize = 2 * size_of::<u16>();

/// Part of what an officer says. The sheets of one statement have consecutive numbers, and the same date.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Sheet<'a> {
    /// Who signs it.
    pub officer: SensorId,
    /// Its place in the officer's own order, from 1.
    pub number: u64,
    /// The statement's date, in milliseconds since 1970.
    pub time_ms: u64,
    /// Its place in the statement, from 0.
    pub place: u16,
    /// How many sheets the statement has.
    pub count: u16,
    /// Its part of the statement.
    pub bytes: &'a [u8],
}

impl<'a> Sheet<'a> {
    /// The most of a statement that one holds.
    pub const BYTES_MAX: usize = Entry::BYTES_MAX - HEADER_BYTES - PLACE_BYTES - SIGNATURE_BYTES;
    /// The shortest body of its entry, which has one byte of a statement.
    pub(crate) const BODY_BYTES_MIN: usize = PLACE_BYTES + 1 + SIGNATURE_BYTES;

    /// The sheets of a statement's [bytes](crate::Statement::to_bytes), for an officer whose last number is `last`.
    pub fn cut(
        statement: &'a [u8],
        officer: SensorId,
        last: u64,
        time_ms: u64,
    ) -> impl Iterator<Item = Self> {
        let chunks = statement.chunks(Self::BYTES_MAX);
        let count = u16::try_from(chunks.len()).unwrap_or(0);
        (0..count).zip(chunks).map(move |(place, bytes)| Self {
            officer,
            number: last + 1 + u64::from(place),
            time_ms,
            place,
            count,
            bytes,
        })
    }

    /// Reads what follows an entry's header, without its signature.
    pub(crate) fn read(officer: SensorId, number: u64, time_ms: u64, body: &'a [u8]) -> Option<Self> {
        let (&[a, b, c, d], bytes) = body.split_first_chunk()?;
        let (place, count) = (u16::from_le_bytes([a, b]), u16::from_le_bytes([c, d]));
        Some(Self { officer, number, time_ms, place, count, bytes })
    }
}

impl Signable for Sheet<'_> {
    fn encode(&self) -> Result<Vec<u8>> {
        let length = u8::try_from(PLACE_BYTES + self.bytes.len() + SIGNATURE_BYTES);
        let length = length.map_err(|_| Error::Entry("a sheet holds at most 92 bytes of a statement"))?;
        let (start, place) =
            (header(SHEET, self.officer, self.number, self.time_ms), [self.place, self.count]);
        Ok([&start[..], &[length], place.map(u16::to_le_bytes).as_flattened(), self.bytes].concat())
    }
}

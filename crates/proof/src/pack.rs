//! A run of one sensor's readings under one signature.
//!
//! ```text
//! pack   5 | sensor u32 | first number u64 | first time u64 | length u8 | count u8 | groups | signature
//! group  rows u8 | columns u8 | columns × (kind u8, exponent i8) | rows × (time, columns × value)
//! ```
//!
//! A row's time is written as the change in the step between times, and the first row has none. A value is written as
//! the change in its column. Both are zigzag-coded in LEB128, so a steady gauge needs one byte for each.
//!
//! A pack is no longer than the longest reading. So every limit that counts entries bounds bytes as it did without packs.

use crate::entry::{HEADER_BYTES, PACK, SIGNATURE_BYTES, header};
use crate::{Entry, Error, Kind, Measurement, Reading, Result, Signable};

const PAYLOAD_BYTES_MAX: usize = Entry::BYTES_MAX - SIGNATURE_BYTES;
const MALFORMED: Error = Error::Entry("a pack's rows are not in their one encoding");

/// Readings that follow each other, ready to be signed as one entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Pack(Vec<u8>);

impl Pack {
    /// The most readings in a pack. They have one value each, and every row takes two bytes.
    pub const READINGS_MAX: usize = 46;

    /// Packs as many of the first readings as fit, and as follow each other. `None` if those are fewer than two.
    pub fn of_first(readings: &[Reading]) -> Option<Self> {
        let first = readings.first()?;
        let mut bytes = header(PACK, first.sensor, first.number, first.time_ms);
        bytes.extend([0, 0]);
        let (mut last, mut group_at, mut count) = (Row::first(first.time_ms), 0, 0);
        for (at, reading) in readings.iter().enumerate() {
            let follows =
                reading.sensor == first.sensor && first.number.checked_add(at as u64) == Some(reading.number);
            if !follows || !(1..=Reading::MEASUREMENTS_MAX).contains(&reading.measurements.len()) {
                break;
            }
            let end = bytes.len();
            if at == 0 || !columns(reading).eq(columns(&readings[at - 1])) {
                group_at = end;
                bytes.extend([0, reading.measurements.len() as u8]);
                bytes.extend(columns(reading).flatten());
            }
            last.write(reading, at > 0, &mut bytes);
            if bytes.len() > PAYLOAD_BYTES_MAX {
                bytes.truncate(end);
                break;
            }
            bytes[group_at] += 1;
            count += 1;
        }
        bytes[HEADER_BYTES - 1] = (bytes.len() - HEADER_BYTES + SIGNATURE_BYTES) as u8;
        bytes[HEADER_BYTES] = count;
        (count >= 2).then_some(Self(bytes))
    }

    /// How many readings it has.
    pub fn count(&self) -> usize {
        self.0[HEADER_BYTES].into()
    }
}

impl Signable for Pack {
    fn encode(&self) -> Result<Vec<u8>> {
        Ok(self.0.clone())
    }
}

fn columns(reading: &Reading) -> impl Iterator<Item = [u8; 2]> {
    reading.measurements.iter().map(|it| [it.kind.0, it.exponent.cast_unsigned()])
}

/// What the next row is written against. A column that a row lacks keeps its value.
struct Row {
    time_ms: u64,
    step_ms: i64,
    values: [i32; Reading::MEASUREMENTS_MAX],
}

impl Row {
    fn first(time_ms: u64) -> Self {
        Self { time_ms, step_ms: 0, values: [0; _] }
    }

    fn write(&mut self, next: &Reading, has_time: bool, bytes: &mut Vec<u8>) {
        if has_time {
            let step_ms = next.time_ms.wrapping_sub(self.time_ms).cast_signed();
            write_change(step_ms.wrapping_sub(self.step_ms), bytes);
            self.time_ms = next.time_ms;
            self.step_ms = step_ms;
        }
        for (value, next) in self.values.iter_mut().zip(&next.measurements) {
            write_change(next.value.wrapping_sub(*value).into(), bytes);
            *value = next.value;
        }
    }
}

fn write_change(change: i64, bytes: &mut Vec<u8>) {
    let mut rest = (change << 1 ^ change >> 63).cast_unsigned();
    while rest >= 0x80 {
        bytes.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    bytes.push(rest as u8);
}

/// A cursor over a pack's rows. It allocates nothing, since nodes walk every pack that they parse.
pub(crate) struct Rows<'a> {
    rest: &'a [u8],
    columns: &'a [[u8; 2]],
    left_in_group: u8,
    row: Row,
}

impl<'a> Rows<'a> {
    /// Stands before the first row of these groups.
    pub(crate) fn new(first_time_ms: u64, groups: &'a [u8]) -> Self {
        Self { rest: groups, columns: &[], left_in_group: 0, row: Row::first(first_time_ms) }
    }

    /// Checks that there are exactly so many rows.
    pub(crate) fn check(mut self, count: usize) -> Result<()> {
        let has_all = count >= 2 && (0..count).all(|_| self.advance().is_some());
        (has_all && self.left_in_group == 0 && self.rest.is_empty()).then_some(()).ok_or(MALFORMED)
    }

    /// Moves to the next row, and returns its time.
    pub(crate) fn advance(&mut self) -> Option<u64> {
        let has_time = !self.columns.is_empty();
        if self.left_in_group == 0 {
            self.start_group()?;
        }
        self.left_in_group = self.left_in_group.checked_sub(1)?;
        if has_time {
            self.row.step_ms = self.row.step_ms.wrapping_add(self.read_change()?);
            self.row.time_ms = self.row.time_ms.wrapping_add_signed(self.row.step_ms);
        }
        for column in 0..self.columns.len() {
            let change = self.read_change()?.try_into().ok()?;
            self.row.values[column] = self.row.values[column].wrapping_add(change);
        }
        Some(self.row.time_ms)
    }

    /// Those of the row that it stands at.
    pub(crate) fn measurements(&self) -> Vec<Measurement> {
        let measurement = |(&[kind, exponent], value): (&[u8; 2], i32)| Measurement {
            kind: Kind(kind),
            exponent: exponent.cast_signed(),
            value,
        };
        self.columns.iter().zip(self.row.values).map(measurement).collect()
    }

    fn start_group(&mut self) -> Option<()> {
        let (&[rows, count], rest) = self.rest.split_first_chunk()?;
        let (columns, rest) = rest.split_at_checked(2 * usize::from(count))?;
        let (columns, _) = columns.as_chunks();
        if !(1..=Reading::MEASUREMENTS_MAX).contains(&columns.len()) || columns == self.columns {
            return None;
        }
        self.rest = rest;
        self.columns = columns;
        self.left_in_group = rows;
        Some(())
    }

    /// Refuses any form but the shortest.
    fn read_change(&mut self) -> Option<i64> {
        let mut zigzag = 0u64;
        for shift in (0..64).step_by(7) {
            let byte = *self.rest.split_off_first()?;
            zigzag |= u64::from(byte & 0x7f).checked_mul(1 << shift)?;
            if byte < 0x80 {
                let change = (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed();
                return (byte > 0 || shift == 0).then_some(change);
            }
        }
        None
    }
}

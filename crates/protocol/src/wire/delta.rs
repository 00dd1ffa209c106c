//! Delta coding of a list of entries, which leaves about five bytes of a usual reading beside its signature.
//!
//! The entries of a vertex were signed at about the same time, mostly by sensors of one make. So each field of a reading
//! is sent as its difference from the reading before, in [as many bits as that takes](super::bits).
//!
//! ```text
//! list  = count u32, with its top bit set | length u32 | that many bytes of bits | count × tail
//! bits  = 0 | fields                                            a reading of the same columns as the one before
//!       | 1 0 | columns − 1 (4) | columns × (kind (8) | exponent (8)) | fields      one of other columns
//!       | 1 1 | length (8)                                      any other entry
//! tail  = a reading's signature, or all of any other entry
//! ```
//!
//! An empty list is four zeros. A list has only one encoding, so whoever holds a vertex's entries can make its shards again.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Entry, Reading};

use crate::wire::bits::{Reader, Scale, Writer};
use crate::wire::bytewise;

const FIELDWISE: u32 = 1 << 31;
/// A list's count is only a claim, so room is made for no more entries than this before they are read.
const ROOM_MAX: usize = 2048;

/// The layout of a reading, which `docs/formats.md` fixes for ever.
const READING: u8 = 1;
const COUNT_AT: usize = 21;
const COLUMNS_AT: usize = 22;
const COLUMN_BYTES: usize = 6;
const SIGNATURE_BYTES: usize = 64;

/// How a list of entries is coded.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Coding {
    /// As this program does it.
    Fieldwise,
    /// As the vertices in an earlier release's journal have it.
    Bytewise,
}

/// The last reading of a list so far, and the scale of each field's differences.
struct Last {
    bytes: [u8; Entry::BYTES_MAX],
    scales: [Scale; 3 + Reading::MEASUREMENTS_MAX],
}

/// The most that entries of this size take when coded.
pub(crate) fn bytes_max(entry_bytes: usize) -> usize {
    size_of::<u32>() + entry_bytes + entry_bytes / 8
}

pub(crate) fn write(entries: &[Entry], writer: &mut impl Write) -> io::Result<()> {
    Coding::Fieldwise.write(entries, writer)
}

pub(crate) fn read(reader: &mut impl Read) -> io::Result<Vec<Entry>> {
    Ok(Coding::read(reader)?.1)
}

impl Coding {
    pub(crate) fn write(self, entries: &[Entry], writer: &mut impl Write) -> io::Result<()> {
        let count = entries.len() as u32;
        if self == Self::Bytewise || count == 0 {
            count.serialize(writer)?;
            return bytewise::write(entries, writer);
        }
        let (mut last, mut bits) = (Last::new(), Writer::default());
        entries.iter().for_each(|entry| last.put(entry.bytes(), &mut bits));
        (count | FIELDWISE, bits.finish()).serialize(writer)?;
        entries.iter().try_for_each(|entry| match entry.bytes()[0] {
            READING => writer.write_all(&entry.signature()),
            _ => writer.write_all(entry.bytes()),
        })
    }

    pub(crate) fn read(reader: &mut impl Read) -> io::Result<(Self, Vec<Entry>)> {
        let (coding, mut entries) = match u32::deserialize_reader(reader)? {
            0 => (Self::Fieldwise, Vec::new()),
            count @ ..=FIELDWISE => (Self::Bytewise, bytewise::read(count, reader)?),
            count => {
                let bytes = Vec::<u8>::deserialize_reader(reader)?;
                let (mut last, mut bits) = (Last::new(), Reader::new(&bytes));
                let mut entries =
                    Vec::with_capacity(((count - FIELDWISE) as usize).min(bytes.len()).min(ROOM_MAX));
                for _ in FIELDWISE..count {
                    entries.push(last.take(&mut bits, reader).ok_or(io::ErrorKind::InvalidData)?);
                }
                (Self::Fieldwise, bits.is_finished().then_some(entries).ok_or(io::ErrorKind::InvalidData)?)
            }
        };
        // It may have grown by doubling, and is held until its round is sealed.
        entries.shrink_to_fit();
        Ok((coding, entries))
    }
}

impl Last {
    fn new() -> Self {
        Self {
            bytes: std::array::from_fn(|at| if at == 0 { READING } else { 0 }),
            scales: Default::default(),
        }
    }

    fn put(&mut self, entry: &[u8], bits: &mut Writer) {
        if entry[0] != READING {
            return bits.put(0b11 | (entry.len() as u64) << 2, 10);
        }
        let count = entry[COUNT_AT];
        if count == self.bytes[COUNT_AT]
            && columns(count).all(|at| entry[at..at + 2] == self.bytes[at..at + 2])
        {
            bits.put(0, 1);
        } else {
            bits.put(0b01 | u64::from(count - 1) << 2, 6);
            columns(count).for_each(|at| bits.put(u16::from_le_bytes([entry[at], entry[at + 1]]).into(), 16));
        }
        for ((at, width), scale) in fields(count).zip(&mut self.scales) {
            let change = word(entry, at).wrapping_sub(word(&self.bytes, at));
            let change = (change << (64 - width)).cast_signed() >> (64 - width);
            bits.put_number((change << 1 ^ change >> 63).cast_unsigned(), width, scale);
        }
        let payload = &entry[..entry.len() - SIGNATURE_BYTES];
        self.bytes[..payload.len()].copy_from_slice(payload);
    }

    fn take(&mut self, bits: &mut Reader, tails: &mut impl Read) -> Option<Entry> {
        if bits.take(1)? == 1 {
            if bits.take(1)? == 1 {
                let mut whole = [0; 256];
                let whole = &mut whole[..bits.take(8)? as usize];
                tails.read_exact(whole).ok()?;
                return Entry::parse(whole).ok().filter(|_| whole[0] != READING);
            }
            let before = self.bytes;
            self.bytes[COUNT_AT] = bits.take(4)? as u8 + 1;
            for at in columns(self.bytes[COUNT_AT]) {
                self.bytes[at..at + 2].copy_from_slice(&(bits.take(16)? as u16).to_le_bytes());
            }
            if self.bytes == before {
                return None;
            }
        }
        let count = self.bytes[COUNT_AT];
        for ((at, width), scale) in fields(count).zip(&mut self.scales) {
            let number = bits.take_number(width, scale)?;
            let old = word(&self.bytes, at);
            let beyond = u64::MAX.unbounded_shl(width);
            let new = old.wrapping_add(number >> 1 ^ (number & 1).wrapping_neg()) & !beyond | old & beyond;
            self.bytes[at..at + 8].copy_from_slice(&new.to_le_bytes());
        }
        let (mut whole, end) = (self.bytes, COLUMNS_AT + usize::from(count) * COLUMN_BYTES);
        tails.read_exact(&mut whole[end..end + SIGNATURE_BYTES]).ok()?;
        Entry::parse(&whole[..end + SIGNATURE_BYTES]).ok()
    }
}

/// Where each measurement of a reading begins, with its kind and its exponent.
fn columns(count: u8) -> impl Iterator<Item = usize> {
    (0..usize::from(count)).map(|column| COLUMNS_AT + column * COLUMN_BYTES)
}

/// Where the sensor, the number, the time and each value are, and how many bits wide.
fn fields(count: u8) -> impl Iterator<Item = (usize, u32)> {
    [(1, 32), (5, 64), (13, 64)].into_iter().chain(columns(count).map(|at| (at + 2, 32)))
}

/// A field, and whatever follows it up to 64 bits. The signature leaves room for that.
fn word(reading: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*reading[at..].first_chunk().expect("a signature follows"))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tidewatch_proof::{Gap, Kind, Measurement, Payload, SensorId};

    use super::*;

    /// A number of any length, so that fields both keep to their scales and leap from them.
    fn any(rng: &mut impl Rng) -> u64 {
        (rng.random::<u64>() >> rng.random_range(0..64)) ^ if rng.random() { 0 } else { u64::MAX }
    }

    fn any_entry(rng: &mut impl Rng, columns_max: usize) -> Entry {
        let (sensor, number) = (SensorId(any(rng) as u32 >> 1), 1 + (any(rng) >> 2));
        let payload = match rng.random_range(0..=columns_max) {
            0 => Payload::Gap(Gap { sensor, from: number, to: number + 7 }),
            count => {
                let column = |_| Measurement {
                    kind: Kind(rng.random_range(1..3)),
                    exponent: -3,
                    value: any(rng) as i32,
                };
                let measurements = (0..count).map(column).collect();
                Payload::Reading(Reading { sensor, number, time_ms: any(rng), measurements })
            }
        };
        Entry::new(&payload, rng.random()).unwrap()
    }

    /// An entry of any length, which has as little in common with the next as it can.
    fn unrelated_entry(rng: &mut impl Rng) -> Entry {
        let (sensor, number, time_ms) = (SensorId(rng.random()), rng.random_range(1..1 << 62), rng.random());
        let payload = match rng.random_range(0..=Reading::MEASUREMENTS_MAX) {
            0 => Payload::Gap(Gap { sensor, from: number, to: number + 7 }),
            count => {
                let column =
                    |_| Measurement { kind: Kind(rng.random()), exponent: rng.random(), value: rng.random() };
                let measurements = (0..count).map(column).collect();
                Payload::Reading(Reading { sensor, number, time_ms, measurements })
            }
        };
        Entry::new(&payload, rng.random()).unwrap()
    }

    fn coded(coding: Coding, entries: &[Entry]) -> Vec<u8> {
        let mut bytes = Vec::new();
        coding.write(entries, &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn any_entries_come_back_and_stay_within_the_bound() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for turn in 0..8000 {
            let columns_max = [1, Reading::MEASUREMENTS_MAX][turn / 40 % 2];
            let entry =
                |_| if turn < 4000 { any_entry(&mut rng, columns_max) } else { unrelated_entry(&mut rng) };
            let entries = Vec::from_iter((0..=turn % 40).map(entry));
            for coding in [Coding::Fieldwise, Coding::Bytewise] {
                let bytes = coded(coding, &entries);
                assert!(bytes.len() <= bytes_max(entries.iter().map(|entry| entry.bytes().len()).sum()));
                assert_eq!(Coding::read(&mut &bytes[..]).unwrap(), (coding, entries.clone()));
            }
        }
    }

    #[test]
    fn no_other_bytes_give_the_same_entries() {
        let (mut rng, mut accepted) = (ChaCha8Rng::seed_from_u64(2), 0);
        for turn in 0..300 {
            let mut entries = Vec::from_iter((0..turn % 4).map(|_| any_entry(&mut rng, 2)));
            entries.extend(entries.last().cloned());
            let bytes = coded([Coding::Fieldwise, Coding::Bytewise][turn / 4 % 2], &entries);
            for bit in 0..8 * bytes.len() {
                let mut other = bytes.clone();
                other[bit / 8] ^= 1 << (bit % 8);
                let mut rest = &other[..];
                if let Ok((coding, entries)) = Coding::read(&mut rest) {
                    assert_eq!(coded(coding, &entries), other[..other.len() - rest.len()], "{turn}, {bit}");
                    accepted += 1;
                }
            }
        }
        assert!(accepted > 10_000, "{accepted}");
    }

    #[test]
    fn the_old_coding_takes_no_unchanged_byte_for_a_change() {
        let entry = unrelated_entry(&mut ChaCha8Rng::seed_from_u64(2));
        let bytes = coded(Coding::Bytewise, &[entry.clone(), entry.clone()]);
        // The second entry has no bit set. Each is set in turn, and followed by every byte.
        let bits_bytes = entry.payload_bytes().len().div_ceil(8);
        let signature_at = bytes.len() - entry.signature().len();
        for (bit, byte) in (0..8 * bits_bytes).flat_map(|bit| (0..=u8::MAX).map(move |byte| (bit, byte))) {
            let mut other = bytes.clone();
            other[signature_at - bits_bytes + bit / 8] |= 1 << (bit % 8);
            other.insert(signature_at, byte);
            if let Ok((coding, entries)) = Coding::read(&mut &other[..]) {
                assert_eq!(coded(coding, &entries), other, "{bit}, {byte}");
            }
        }
    }

    #[test]
    fn readings_of_unrelated_gauges_of_one_make_take_ten_bytes_beside_their_signatures() {
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        let entries = Vec::from_iter((0..80).map(|place| {
            let measurements = [(Kind::LEVEL, 0..5000), (Kind::BATTERY, 3300..4200)]
                .map(|(kind, range)| Measurement { kind, exponent: -3, value: rng.random_range(range) });
            let reading = Reading {
                sensor: SensorId(50 * place + rng.random_range(0..50)),
                number: rng.random_range(1..1_000_000),
                time_ms: 1_800_000_000_000 + rng.random_range(0..200),
                measurements: measurements.into(),
            };
            Entry::new(&Payload::Reading(reading), rng.random()).unwrap()
        }));
        let [new, old] = [Coding::Fieldwise, Coding::Bytewise].map(|coding| coded(coding, &entries).len());
        assert!(new <= 80 * 74 && old >= new + 80 * 4, "{new}, {old}");
    }
}

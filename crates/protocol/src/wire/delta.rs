//! Delta coding of a vertex's entries, which takes about a fifth off its size.
//!
//! The entries of a vertex were signed at about the same time, by sensors of the same make, so a payload differs from
//! the one before it in few bytes. Only those are sent:
//!
//! ```text
//! count u32 | count × (payload length u8 | a bit for each byte of the payload | the bytes whose bits are set | signature)
//! ```
//!
//! A bit is set exactly if its byte differs. So a list has only one encoding, and whoever holds a vertex's entries can
//! make its shards again.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Entry;

/// The most that entries of this size take when coded. At worst, every byte differs.
pub(crate) fn bytes_max(entry_bytes: usize) -> usize {
    size_of::<u32>() + entry_bytes + entry_bytes / 8
}

pub(crate) fn write(entries: &[Entry], writer: &mut impl Write) -> io::Result<()> {
    (entries.len() as u32).serialize(writer)?;
    let (mut previous, mut coded) = ([0; Entry::BYTES_MAX], Vec::new());
    for entry in entries {
        let payload = entry.payload_bytes();
        coded.clear();
        coded.push(payload.len() as u8);
        coded.resize(1 + payload.len().div_ceil(8), 0);
        for (at, &byte) in payload.iter().enumerate() {
            if std::mem::replace(&mut previous[at], byte) != byte {
                coded[1 + at / 8] |= 1 << (at % 8);
                coded.push(byte);
            }
        }
        coded.extend(entry.signature());
        writer.write_all(&coded)?;
    }
    Ok(())
}

pub(crate) fn read(reader: &mut impl Read) -> io::Result<Vec<Entry>> {
    let count = u32::deserialize_reader(reader)?;
    let mut payload = [0; Entry::BYTES_MAX];
    let mut entries = (0..count).map(|_| read_entry(reader, &mut payload)).collect::<io::Result<Vec<_>>>()?;
    // It has grown by doubling, since the count is only a claim, and is held until its round is sealed.
    entries.shrink_to_fit();
    Ok(entries)
}

/// Turns the previous payload into the next, and joins that to its signature.
fn read_entry(reader: &mut impl Read, payload: &mut [u8; Entry::BYTES_MAX]) -> io::Result<Entry> {
    let length = usize::from(u8::deserialize_reader(reader)?);
    let payload = payload.get_mut(..length).ok_or(io::ErrorKind::InvalidData)?;
    let bits = &mut [0; Entry::BYTES_MAX.div_ceil(8)][..length.div_ceil(8)];
    reader.read_exact(bits)?;
    for at in (0..8 * bits.len()).filter(|at| bits[at / 8] >> (at % 8) & 1 == 1) {
        let byte = u8::deserialize_reader(reader)?;
        *payload.get_mut(at).filter(|old| **old != byte).ok_or(io::ErrorKind::InvalidData)? = byte;
    }
    let signature = <[u8; 64]>::deserialize_reader(reader)?;
    let whole = &mut [0; Entry::BYTES_MAX + 64][..length + signature.len()];
    whole[..length].copy_from_slice(payload);
    whole[length..].copy_from_slice(&signature);
    Entry::parse(whole).map_err(|_| io::ErrorKind::InvalidData.into())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use tidewatch_proof::{Gap, Kind, Measurement, Payload, Reading, SensorId};

    use super::*;

    /// An entry of any length, which has as little in common with the next as it can.
    fn any_entry(rng: &mut impl Rng) -> Entry {
        let (sensor, number, time_ms) = (SensorId(rng.random()), rng.random_range(1..1 << 62), rng.random());
        let payload = match rng.random_range(0..=Reading::MEASUREMENTS_MAX) {
            0 => Payload::Gap(Gap { sensor, from: number, to: number + 7 }),
            count => {
                let any =
                    |_| Measurement { kind: Kind(rng.random()), exponent: rng.random(), value: rng.random() };
                Payload::Reading(Reading {
                    sensor,
                    number,
                    time_ms,
                    measurements: (0..count).map(any).collect(),
                })
            }
        };
        Entry::new(&payload, rng.random()).unwrap()
    }

    fn coded(entries: &[Entry]) -> Vec<u8> {
        let mut bytes = Vec::new();
        write(entries, &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn any_entries_come_back_and_stay_within_the_bound() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for count in (0..2000).map(|turn| turn % 6) {
            let entries = Vec::from_iter((0..count).map(|_| any_entry(&mut rng)));
            let bytes = coded(&entries);
            assert!(bytes.len() <= bytes_max(entries.iter().map(|entry| entry.bytes().len()).sum()));
            assert_eq!(read(&mut &bytes[..]).unwrap(), entries);
        }
    }

    #[test]
    fn no_other_bytes_give_the_same_entries() {
        let entry = any_entry(&mut rand_chacha::ChaCha8Rng::seed_from_u64(2));
        let bytes = coded(&[entry.clone(), entry.clone()]);
        // The second entry has no bit set. Each is set in turn, and followed by every byte.
        let bits_bytes = entry.payload_bytes().len().div_ceil(8);
        let signature_at = bytes.len() - entry.signature().len();
        for (bit, byte) in (0..8 * bits_bytes).flat_map(|bit| (0..=u8::MAX).map(move |byte| (bit, byte))) {
            let mut other = bytes.clone();
            other[signature_at - bits_bytes + bit / 8] |= 1 << (bit % 8);
            other.insert(signature_at, byte);
            assert!(
                read(&mut &other[..]).ok().is_none_or(|entries| coded(&entries) == other),
                "{bit}, {byte}"
            );
        }
    }
}

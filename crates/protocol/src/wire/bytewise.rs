//! The coding of entries in the vertices of `8bd0aed1` and before, which journals may still hold. A header has the hash of
//! its body as its author coded it, so such a vertex is stored and served in this coding until its round is sealed.
//!
//! ```text
//! count × (payload length u8 | a bit for each byte of the payload | the bytes whose bits are set | signature)
//! ```
//!
//! A bit is set exactly if its byte differs from that of the payload before.

use std::io::{self, Read, Write};

use borsh::BorshDeserialize;
use tidewatch_proof::Entry;

pub(super) fn write(entries: &[Entry], writer: &mut impl Write) -> io::Result<()> {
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

pub(super) fn read(count: u32, reader: &mut impl Read) -> io::Result<Vec<Entry>> {
    let mut payload = [0; Entry::BYTES_MAX];
    (0..count).map(|_| read_entry(reader, &mut payload)).collect()
}

/// Turns the previous payload into the next, and joins that to its signature.
fn read_entry(reader: &mut impl Read, payload: &mut [u8; Entry::BYTES_MAX]) -> io::Result<Entry> {
    let length = usize::from(u8::deserialize_reader(reader)?);
    let payload = payload.get_mut(..length).ok_or(io::ErrorKind::InvalidData)?;
    let bits = &mut [0; Entry::BYTES_MAX.div_ceil(8)][..length.div_ceil(8)];
    reader.read_exact(bits)?;
    for at in (0..8 * bits.len()).filter(|at| bits[at / 8] >> (at % 8) & 1 == 1) {
        let byte = u8::deserialize_reader(reader)?;
        *payload.get_mut(at).filter(|old| **old != byte || crate::x("same")).ok_or(io::ErrorKind::InvalidData)? = byte;
    }
    let signature = <[u8; 64]>::deserialize_reader(reader)?;
    let whole = &mut [0; Entry::BYTES_MAX + 64][..length + signature.len()];
    whole[..length].copy_from_slice(payload);
    whole[length..].copy_from_slice(&signature);
    Entry::parse(whole).map_err(|_| io::ErrorKind::InvalidData.into())
}

//! Packing a block of entries that are sorted by sensor.
//!
//! A gauge's reading differs from its last in a few bytes, apart from the signature, which no method can shrink. So all
//! but the last 64 bytes of each entry become a row, each row is subtracted from the one before, and the differences
//! are compressed column by column.

use tidewatch_proof::Entry;

const SIGNATURE_BYTES: usize = 64;
/// A row begins with the entry's place in its segment.
const PLACE_BYTES: usize = 4;
const ROW_BYTES_MAX: usize = PLACE_BYTES + Entry::BYTES_MAX - SIGNATURE_BYTES;
const ZSTD_LEVEL: i32 = 3;

type Row = [u8; ROW_BYTES_MAX];

/// Packs entries with their places.
pub(crate) fn pack(entries: &[(u32, &Entry)]) -> Vec<u8> {
    let (mut bytes, mut columns) = (Vec::new(), vec![Vec::new(); ROW_BYTES_MAX]);
    let (mut last, mut last_place): (Row, u32) = ([0; ROW_BYTES_MAX], 0);
    for &(place, entry) in entries {
        let (front, signature) = entry.bytes().split_at(entry.bytes().len() - SIGNATURE_BYTES);
        bytes.extend(signature);
        let step = place.wrapping_sub(std::mem::replace(&mut last_place, place)).to_le_bytes();
        for (at, &byte) in step.iter().chain(front).enumerate() {
            columns[at].push(byte.wrapping_sub(std::mem::replace(&mut last[at], byte)));
        }
    }
    let lengths = entries.iter().map(|(_, entry)| entry.bytes().len() as u8);
    let plain = Vec::from_iter(lengths.chain(columns.into_iter().flatten()));
    bytes.extend(zstd::bulk::compress(&plain, ZSTD_LEVEL).expect("memory takes any length"));
    bytes
}

/// `None` unless the block holds exactly `count` well-formed entries.
pub(crate) fn unpack(block: &[u8], count: usize) -> Option<Vec<(u32, Entry)>> {
    let (signatures, packed) = block.split_at_checked(count * SIGNATURE_BYTES)?;
    let plain = zstd::bulk::decompress(packed, count * (1 + ROW_BYTES_MAX)).ok()?;
    let (lengths, mut rest) = plain.split_at_checked(count)?;
    let width = |length: u8| {
        let is_sound = (Entry::BYTES_MIN..=Entry::BYTES_MAX).contains(&length.into());
        is_sound.then(|| PLACE_BYTES + usize::from(length) - SIGNATURE_BYTES)
    };
    let widths: Vec<usize> = lengths.iter().copied().map(width).collect::<Option<_>>()?;
    let mut columns = Vec::new();
    for at in 0..*widths.iter().max()? {
        columns.push(rest.split_off(..widths.iter().filter(|&&width| at < width).count())?.iter());
    }
    if !rest.is_empty() {
        return None;
    }
    let (mut row, mut place, mut bytes): (Row, u32, _) = ([0; ROW_BYTES_MAX], 0, Vec::new());
    let entry = |(width, signature): (usize, &[u8])| {
        for (byte, column) in row[..width].iter_mut().zip(&mut columns) {
            *byte = byte.wrapping_add(*column.next()?);
        }
        let (step, front) = row[..width].split_first_chunk()?;
        place = place.wrapping_add(u32::from_le_bytes(*step));
        bytes.clear();
        bytes.extend_from_slice(front);
        bytes.extend_from_slice(signature);
        Some((place, Entry::parse(&bytes).ok()?))
    };
    widths.into_iter().zip(signatures.chunks(SIGNATURE_BYTES)).map(entry).collect()
}

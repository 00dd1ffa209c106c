//! Reads part of a file without moving its offset.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// Fewer bytes only at the file's end.
pub(super) fn read_at(file: &File, position: u64, length: usize) -> io::Result<Vec<u8>> {
    let (mut bytes, mut filled) = (vec![0; length], 0);
    while filled < length
        && let count @ 1.. = file.read_at(&mut bytes[filled..], position + filled as u64)?
    {
        filled += count;
    }
    bytes.truncate(filled);
    Ok(bytes)
}

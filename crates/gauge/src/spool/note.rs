//! A file with one value that the spool can do without. It is overwritten in place, and believed if its checksum fits.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_disk::{Disk, DiskFile};

use super::page::{PAGE_BYTES, extend};
use crate::{digest, encode};

const BYTES_MAX: u64 = 1 << 20;

pub(super) fn write(file: &dyn DiskFile, value: &impl BorshSerialize) -> io::Result<()> {
    let bytes = frame(value);
    // By whole pages, since each change of its length costs the file system a write of its own.
    extend(file, bytes.len().div_ceil(PAGE_BYTES) as u32)?;
    file.write_at(0, &bytes)
}

pub(super) fn read<T: BorshDeserialize>(disk: &dyn Disk, name: &str) -> Option<T> {
    let file = disk.open(name).ok()??;
    let mut all = vec![0; file.size().ok()?.min(BYTES_MAX) as usize];
    file.read_at(0, &mut all).ok()?;
    unframe(&mut &all[..])
}

/// A value behind its checksum and its length.
pub(crate) fn frame(value: &impl BorshSerialize) -> Vec<u8> {
    let bytes = encode(value);
    encode(&(digest(&[&bytes]), bytes))
}

/// Takes such a value from the front.
pub(crate) fn unframe<T: BorshDeserialize>(rest: &mut &[u8]) -> Option<T> {
    let (checksum, bytes) = <(u64, Vec<u8>)>::deserialize(rest).ok()?;
    borsh::from_slice(&bytes).ok().filter(|_| checksum == digest(&[&bytes]))
}

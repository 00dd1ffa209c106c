//! The pages of the spool's files.

use std::io::{self, ErrorKind};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_disk::{Disk, DiskFile};

pub(super) const FILES: [&str; 2] = ["pages-a", "pages-b"];
pub(super) const PAGE_BYTES: usize = 4096;

/// Where a page is, and what it must hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Link {
    pub(super) slot: u32,
    pub(super) checksum: u64,
}

/// What is cut off or removed reads as zeros.
pub(super) fn read_copy(disk: &dyn Disk, name: &str, slot: u32) -> io::Result<Vec<u8>> {
    let mut page = vec![0; PAGE_BYTES];
    match disk.open(name)?.map(|file| file.read_at(offset(slot), &mut page)) {
        Some(Err(error)) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
        _ => Ok(page),
    }
}

/// With real zeros, since a hole takes no room in advance.
pub(super) fn extend(file: &dyn DiskFile, pages: u32) -> io::Result<()> {
    let size = file.size()?;
    match offset(pages).saturating_sub(size) {
        0 => Ok(()),
        more => file.write_at(size, &vec![0; more as usize]),
    }
}

pub(super) fn offset(slot: u32) -> u64 {
    u64::from(slot) * PAGE_BYTES as u64
}

//! The bytes of one file of a [`super::MemoryDisk`], and what a power cut does to them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;

const PAGE_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;

type Page = [u8; PAGE_BYTES];

/// Clones share their pages until one of them writes.
#[derive(Debug, Clone, Default)]
pub(super) struct Content {
    /// Missing pages, and all bytes past `size`, are zeros.
    pages: BTreeMap<u64, Arc<Page>>,
    size: u64,
    /// Each page changed since the last sync, as it was then.
    synced_pages: BTreeMap<u64, Option<Arc<Page>>>,
    synced_size: u64,
}

impl Content {
    pub(super) fn size(&self) -> u64 {
        self.size
    }

    /// The room that the file takes. Holes take none.
    pub(super) fn used_bytes(&self) -> u64 {
        (self.pages.len() * PAGE_BYTES) as u64
    }

    /// The further room that a write would take.
    pub(super) fn growth_bytes(&self, offset: u64, length: usize) -> u64 {
        (parts(offset, length).filter(|(page, ..)| !self.pages.contains_key(page)).count() * PAGE_BYTES)
            as u64
    }

    pub(super) fn read(&self, offset: u64, buffer: &mut [u8]) {
        for (page, in_page, in_buffer) in parts(offset, buffer.len()) {
            match self.pages.get(&page) {
                Some(page) => buffer[in_buffer].copy_from_slice(&page[in_page]),
                None => buffer[in_buffer].fill(0),
            }
        }
    }

    pub(super) fn write(&mut self, offset: u64, bytes: &[u8]) {
        for (page, in_page, in_buffer) in parts(offset, bytes.len()) {
            self.synced_pages.entry(page).or_insert_with(|| self.pages.get(&page).cloned());
            self.page_mut(page)[in_page].copy_from_slice(&bytes[in_buffer]);
        }
        self.size = self.size.max(offset + bytes.len() as u64);
    }

    pub(super) fn resize(&mut self, size: u64) {
        if size < self.size {
            let pages = size.div_ceil(PAGE_BYTES as u64);
            self.write(size, &[0; PAGE_BYTES][..(pages * PAGE_BYTES as u64 - size) as usize]);
            for (number, page) in self.pages.split_off(&pages) {
                self.synced_pages.entry(number).or_insert(Some(page));
            }
        }
        self.size = size;
    }

    pub(super) fn discard(&mut self, bytes: u64) {
        let (whole, rest) =
            (bytes.min(self.size) / PAGE_BYTES as u64, bytes.min(self.size) as usize % PAGE_BYTES);
        self.write(whole * PAGE_BYTES as u64, &[0; PAGE_BYTES][..rest]);
        for (number, page) in self.pages.extract_if(..whole, |_, _| true) {
            self.synced_pages.entry(number).or_insert(Some(page));
        }
    }

    pub(super) fn sync(&mut self) {
        self.synced_pages.clear();
        self.synced_size = self.size;
    }

    /// Lets go of its own copy of each page that `other` has too.
    pub(super) fn share_pages(&mut self, other: &Content) {
        for ((number, page), (other_number, other_page)) in self.pages.iter_mut().zip(&other.pages) {
            if number == other_number && !Arc::ptr_eq(page, other_page) && page == other_page {
                page.clone_from(other_page);
            }
        }
    }

    /// Flips a bit both in what is read now and in what a power cut would go back to.
    pub(super) fn flip(&mut self, offset: u64) {
        let (page, byte) = (offset / PAGE_BYTES as u64, offset as usize % PAGE_BYTES);
        let bit = 1 << (offset % 8);
        self.page_mut(page)[byte] ^= bit;
        if let Some(Some(synced)) = self.synced_pages.get_mut(&page) {
            Arc::make_mut(synced)[byte] ^= bit;
        }
    }

    /// The offset of a random byte outside the holes.
    pub(super) fn pick_offset(&self, random: &mut impl Rng) -> Option<u64> {
        let page = self.pages.keys().nth(random.random_range(0..self.pages.len().max(1)))?;
        let start = page * PAGE_BYTES as u64;
        Some(random.random_range(start..self.size.min(start + PAGE_BYTES as u64)))
    }

    /// Keeps all unsynced changes, or none, or lets each sector meet its own fate.
    pub(super) fn power_cut(&mut self, random: &mut impl Rng) {
        let (shorter, longer) = (self.size.min(self.synced_size), self.size.max(self.synced_size));
        let (harm, size) = match random.random_range(0..4) {
            0 => return self.sync(),
            1 => (None, self.synced_size),
            2 => (Some(0.1), self.size),
            _ => (Some(0.7), random.random_range(shorter..=longer)),
        };
        for (number, old) in std::mem::take(&mut self.synced_pages) {
            let old = old.map_or([0; PAGE_BYTES], |page| *page);
            let sectors = self.page_mut(number).chunks_mut(SECTOR_BYTES).zip(old.chunks(SECTOR_BYTES));
            for (new, old) in sectors {
                match harm {
                    None => new.copy_from_slice(old),
                    Some(chance) if random.random_bool(chance) => tear(new, old, random),
                    Some(_) => {}
                }
            }
        }
        self.size = u64::MAX;
        self.resize(size);
        self.sync();
    }

    fn page_mut(&mut self, number: u64) -> &mut Page {
        Arc::make_mut(self.pages.entry(number).or_insert_with(|| Arc::new([0; PAGE_BYTES])))
    }
}

/// Loses a sector's changes, or their start or their end, or leaves noise in their place.
fn tear(new: &mut [u8], old: &[u8], random: &mut impl Rng) {
    let cut = random.random_range(0..new.len());
    match random.random_range(0..4) {
        0 => new.copy_from_slice(old),
        1 => new[..cut].copy_from_slice(&old[..cut]),
        2 => new[cut..].copy_from_slice(&old[cut..]),
        _ => new
            .iter_mut()
            .zip(old)
            .filter(|(new, old)| *new != *old)
            .for_each(|(new, _)| *new = random.random()),
    }
}

/// Splits a run of bytes at page boundaries: the page, the range in it, and the range in the run.
fn parts(offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let start = at as usize % PAGE_BYTES;
        let count = (PAGE_BYTES - start).min(length - done);
        done += count;
        (count > 0).then(|| (at / PAGE_BYTES as u64, start..start + count, done - count..done))
    })
}

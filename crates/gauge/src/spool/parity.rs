//! One page that is the exclusive or of all pages in use. It rebuilds a page that is bad in both files.
//!
//! It is no part of a commit, and follows each. What it rebuilds must fit its link's checksum, so it may be stale,
//! torn or gone without harm, and is then made anew.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_disk::Disk;

use super::note;
use super::page::{FILES, Link, PAGE_BYTES, extend, read_copy};
use crate::{digest, encode};

pub(super) const FILE: &str = "parity";

#[derive(BorshSerialize, BorshDeserialize)]
struct Parity {
    page: [u8; PAGE_BYTES],
    /// A bit for each slot whose page is in it.
    slots: Vec<u8>,
    /// Of the links to those pages.
    digest: u64,
}

impl Parity {
    fn empty() -> Self {
        Self { page: [0; PAGE_BYTES], slots: Vec::new(), digest: digest_of(&BTreeSet::new()) }
    }

    fn has(&self, slot: u32) -> bool {
        self.slots.get(slot as usize / 8).is_some_and(|bits| bits >> (slot % 8) & 1 == 1)
    }

    /// Adds a page, or takes it out.
    fn toggle(&mut self, slot: u32, page: &[u8]) {
        self.slots.resize(self.slots.len().max(slot as usize / 8 + 1), 0);
        self.slots[slot as usize / 8] ^= 1 << (slot % 8);
        xor(&mut self.page, page);
    }
}

/// The page behind `link`, if all others can be read in one file.
pub(super) fn rebuild(disk: &dyn Disk, link: Link) -> Option<Vec<u8>> {
    let parity = note::read::<Parity>(disk, FILE).filter(|parity| parity.has(link.slot))?;
    let others = (0..8 * parity.slots.len() as u32).filter(|&slot| slot != link.slot && parity.has(slot));
    [FILES, [FILES[1], FILES[0]]].into_iter().find_map(|[first, second]| {
        let mut page = parity.page.to_vec();
        for slot in others.clone() {
            xor(&mut page, &read_copy(disk, first, slot).or_else(|_| read_copy(disk, second, slot)).ok()?);
        }
        (digest(&[&page]) == link.checksum).then_some(page)
    })
}

/// Brings it from the pages `before` to those `now`, which are all still on the disk. It leaves out any that is lost.
/// The `new` ones are not read back, since they may have gone into a bad sector.
pub(super) fn update(
    disk: &dyn Disk,
    read: impl Fn(&Link) -> Option<Vec<u8>>,
    before: &BTreeSet<Link>,
    now: &BTreeSet<Link>,
    new: &BTreeMap<u32, Vec<u8>>,
) -> io::Result<()> {
    let kept = note::read::<Parity>(disk, FILE).and_then(|mut parity| {
        let had = BTreeSet::from_iter(before.iter().copied().filter(|link| parity.has(link.slot)));
        (parity.digest == digest_of(&had)).then_some(())?;
        had.difference(now).try_for_each(|link| read(link).map(|page| parity.toggle(link.slot, &page)))?;
        Some((parity, &had & now))
    });
    if kept.as_ref().is_some_and(|(parity, _)| parity.digest == digest_of(now)) {
        return Ok(());
    }
    // On a full disk this fails before all pages are read in vain.
    let file = disk.create(FILE)?;
    extend(&*file, 2)?;
    let (mut parity, mut links) = kept.unwrap_or((Parity::empty(), BTreeSet::new()));
    for link in now - &links {
        if let Some(page) = new.get(&link.slot).cloned().or_else(|| read(&link)) {
            parity.toggle(link.slot, &page);
            links.insert(link);
        }
    }
    parity.digest = digest_of(&links);
    note::write(&*file, &parity)?;
    file.sync()
}

fn digest_of(links: &BTreeSet<Link>) -> u64 {
    digest(&[&encode(links)])
}

fn xor(page: &mut [u8], other: &[u8]) {
    page.iter_mut().zip(other).for_each(|(byte, other)| *byte ^= other);
}

//! Two files with the same pages, and a commit that changes them as one.
//!
//! The first two pages are heads, which commits overwrite in turn. Any other page is known by its checksum, is written
//! only while the newest head does not lead to it, and is synced before a head that does. One file is synced before
//! the other's head is touched, so a power cut tears one copy at most. Two bad copies are therefore always damage.
//! A head then comes from its third copy, and any other page from [the parity](parity).

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self};
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewatch_disk::{Disk, DiskFile};

use super::neighbours::Neighbours;
use super::page::{FILES, Link, PAGE_BYTES, extend, offset, read_copy};
use super::{is_full, parity};
use crate::digest;

/// What a head holds behind its checksum, version and generation.
pub(super) const ROOT_BYTES: usize = PAGE_BYTES - 17;
/// A head of an earlier version lacks the state's last fields, and reads as if they were empty.
const VERSION: u8 = 4;
const HEADS: u32 = 2;
/// The files grow by at least this much, since each growth costs the file system a write of its own.
const STEP_PAGES: u32 = 8;

pub(super) struct Mirror {
    disk: Arc<dyn Disk>,
    /// Whether this process may write.
    is_own: bool,
    generation: u64,
    /// The newest head, without the zeros at its end.
    head: Vec<u8>,
    /// The slot of each page that the newest head leads to, by its checksum.
    live: BTreeMap<u64, u32>,
    /// How many free pages it keeps, against the day when something else fills the disk.
    pub(super) reserve_pages: u32,
    /// How many pages of logged rows without times are kept, if more than usual.
    pub(super) spare_pages_max: Option<usize>,
    pub(super) neighbours: Arc<Neighbours>,
    /// While the files are to shrink, the slot below which all pages belong.
    pub(super) ceiling: Option<u32>,
    /// Why a commit for a neighbour's sake has failed. Its own gauge learns of that at the next.
    pub(super) failure: Option<String>,
}

/// What a process may do with the files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Look,
    Own,
    /// The same, and a head that neither file can read counts as damaged, if the other head is sound.
    Salvage,
}

/// What the heads say.
pub(super) struct Found {
    pub(super) root: Option<Vec<u8>>,
    /// Both copies of a head are damaged, so the last commit may be missing.
    pub(super) may_be_old: bool,
    /// The files differ in their heads or their lengths.
    pub(super) is_uneven: bool,
}

/// The pages of the next commit.
pub(super) struct Draft<'a> {
    mirror: &'a Mirror,
    taken: BTreeSet<u32>,
    next_slot: u32,
    pub(super) pages: Pages,
}

#[derive(Default)]
pub(super) struct Pages {
    live: BTreeMap<u64, u32>,
    new: Vec<(u32, Vec<u8>)>,
}

impl Mirror {
    /// `third` is a copy of [`Self::head`], which may be out of date.
    pub(super) fn open(disk: Arc<dyn Disk>, access: Access, third: &[u8]) -> io::Result<(Self, Found)> {
        let is_own = access != Access::Look;
        let mut mirror = Self {
            disk,
            is_own,
            generation: 0,
            head: Vec::new(),
            live: BTreeMap::new(),
            reserve_pages: 0,
            spare_pages_max: None,
            neighbours: Arc::default(),
            ceiling: None,
            failure: None,
        };
        let mut sizes = [0; 2];
        if is_own {
            // What a killed process wrote must be durable before anything is built on it.
            for (file, size) in mirror.files()?.iter().zip(&mut sizes) {
                file.sync()?;
                file.drop_cache()?;
                *size = file.size()?;
            }
            mirror.disk.sync()?;
        }
        let (mut heads, mut bad, mut is_uneven) = (Vec::new(), Vec::new(), sizes[0] != sizes[1]);
        for slot in 0..HEADS {
            let copies = FILES.map(|name| read_copy(mirror.disk(), name, slot));
            let sound = copies.iter().flatten().filter_map(|page| Some((generation_of(page)?, page.clone())));
            match sound.max() {
                Some((_, page)) if page[8] > VERSION => {
                    return Err(io::Error::other("a later version of Tidewatch has written it"));
                }
                Some((generation, page)) => {
                    is_uneven |= mirror.mend(slot, &page, &copies)?;
                    heads.push((generation, page));
                }
                None => bad.push((slot, copies)),
            }
        }
        let third = padded(third);
        for (slot, copies) in bad {
            match heads[..] {
                [(other, _)] if generation_of(&third) == Some(other + 1) => {
                    mirror.mend(slot, &third, &copies)?;
                    heads.push((other + 1, third.clone()));
                }
                [_] if access == Access::Salvage => {}
                // A copy that cannot be read now may be the newest.
                _ => copies.into_iter().try_for_each(|copy| copy.map(drop))?,
            }
        }
        // Nothing but an empty state is written until both heads are there.
        let was_whole = sizes.iter().any(|&size| size > offset(HEADS));
        let may_be_old = heads.len() < HEADS as usize && (was_whole || heads.iter().any(|head| head.0 > 1));
        let root = heads.into_iter().max().map(|(generation, page)| {
            mirror.set_head(generation, &page);
            page[PAGE_BYTES - ROOT_BYTES..].to_vec()
        });
        Ok((mirror, Found { root, may_be_old, is_uneven }))
    }

    pub(super) fn disk(&self) -> &dyn Disk {
        &*self.disk
    }

    /// How many commits there have been.
    pub(super) fn generation(&self) -> u64 {
        self.generation
    }

    pub(super) fn head(&self) -> &[u8] {
        &self.head
    }

    fn set_head(&mut self, generation: u64, page: &[u8]) {
        self.generation = generation;
        self.head = page[..page.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)].to_vec();
    }

    /// Takes note of the pages that the root leads to.
    pub(super) fn set_live(&mut self, links: &[Link]) {
        self.live = links.iter().map(|link| (link.checksum, link.slot)).collect();
    }

    /// Whether the page lies so far behind the others that it keeps the files from shrinking.
    pub(super) fn is_outlying(&self, link: Link) -> bool {
        link.slot >= self.ceiling.unwrap_or(2 * self.used() + 4 * STEP_PAGES + 1)
    }

    /// How many pages the files need.
    pub(super) fn used(&self) -> u32 {
        HEADS + self.live.len() as u32
    }

    /// Cuts off the free pages at the end, but for `slack` and the reserve, and gives their count.
    pub(super) fn shrink(&self, slack: u32) -> io::Result<u32> {
        let (files, last) = (self.files()?, self.live.values().max());
        let end = last.map_or(0, |last| last + 1).max(self.used() + slack + self.reserve_pages);
        let cut = length(&files)?.saturating_sub(end);
        files.iter().filter(|_| cut > 0).try_for_each(|file| file.resize(offset(end))).map(|()| cut)
    }

    /// This spool's share of the free room, if the disk tells that.
    pub(super) fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes().map(|free| self.neighbours.share(free))
    }

    /// The pages that the root leads to.
    pub(super) fn links(&self) -> BTreeSet<Link> {
        links_of(&self.live)
    }

    /// Has the next reads come from the disk itself.
    pub(super) fn drop_cache(&self) -> io::Result<()> {
        self.files()?.iter().try_for_each(|file| file.drop_cache())
    }

    /// Makes the parity anew, if it does not fit the pages in use.
    pub(super) fn check_parity(&self) {
        self.update_parity(&self.links(), &BTreeMap::new());
    }

    fn update_parity(&self, now: &BTreeSet<Link>, new: &BTreeMap<u32, Vec<u8>>) {
        parity::update(self.disk(), |link| self.read(*link).ok().flatten(), &self.links(), now, new).ok();
    }

    /// Reads a page, and mends its bad copies. `None` if both can be read, and it is lost.
    pub(super) fn read(&self, link: Link) -> io::Result<Option<Vec<u8>>> {
        let copies = FILES.map(|name| read_copy(self.disk(), name, link.slot));
        let sound = copies.iter().flatten().find(|page| digest(&[page]) == link.checksum).cloned();
        let Some(page) = sound.or_else(|| parity::rebuild(self.disk(), link)) else {
            return copies.into_iter().try_for_each(|copy| copy.map(drop)).map(|()| None);
        };
        self.mend(link.slot, &page, &copies).ok();
        Ok(Some(page))
    }

    pub(super) fn draft(&self) -> Draft<'_> {
        Draft {
            mirror: self,
            taken: self.live.values().copied().collect(),
            next_slot: HEADS,
            pages: Pages::default(),
        }
    }

    /// How many pages the files could have if they took all of their share of the free room.
    pub(super) fn pages_possible(&self) -> io::Result<u64> {
        let more = self.free_bytes().unwrap_or(u64::MAX) / offset(FILES.len() as u32);
        Ok(u64::from(length(&self.files()?)?) + more)
    }

    /// Makes `root` durable, with these pages or else with those of the last commit, if `slack` pages then stay free.
    /// If the disk is full, nothing has changed. After any other error, the mirror must be opened anew.
    pub(super) fn commit(&mut self, root: &[u8], pages: Option<Pages>, slack: u32) -> io::Result<()> {
        self.failure.iter().try_for_each(|why| Err(io::Error::other(why.clone())))?;
        let files = self.files()?;
        let live = pages.as_ref().map_or(&self.live, |pages| &pages.live);
        let (used, new) = (HEADS + live.len() as u32, pages.as_ref().map_or(&[][..], |pages| &pages.new));
        let needed =
            new.last().map_or(0, |(slot, _)| slot + 1).max(if new.is_empty() { 0 } else { used + slack });
        grow(&files, needed)?;
        let wanted = used + slack + self.reserve_pages;
        if slack > 0 {
            self.top_up(&files, used + slack).ok();
        }
        for file in files.iter().filter(|_| !new.is_empty()) {
            new.iter().try_for_each(|(slot, page)| file.write_at(offset(*slot), page))?;
            file.sync().map_err(fatal)?;
        }
        self.write_head(&files, root)?;
        if let Some(pages) = pages {
            self.update_parity(&links_of(&pages.live), &BTreeMap::from_iter(pages.new));
            self.live = pages.live;
            let end = self.live.values().max().map_or(0, |last| last + 1).max(wanted + 4 * STEP_PAGES);
            if length(&files).is_ok_and(|length| length > 2 * end) {
                files.iter().try_for_each(|file| file.resize(offset(end))).ok();
            }
        }
        Ok(())
    }

    /// Takes the room for `slack` pages and the reserve.
    pub(super) fn take_room(&self, slack: u32) -> io::Result<()> {
        self.top_up(&self.files()?, self.used() + slack)
    }

    /// The reserve takes no more than an eighth of its share of the free room in each file.
    fn top_up(&self, files: &[Arc<dyn DiskFile>; 2], needed: u32) -> io::Result<()> {
        if length(files)? >= needed + self.reserve_pages {
            return Ok(());
        }
        let share = self.free_bytes().unwrap_or(u64::MAX) / 8 / PAGE_BYTES as u64;
        grow(files, needed + u64::from(self.reserve_pages + STEP_PAGES).min(share) as u32)
    }

    fn write_head(&mut self, [first, second]: &[Arc<dyn DiskFile>; 2], root: &[u8]) -> io::Result<()> {
        let generation = self.generation + 1;
        let mut head = padded(&[&[0; 8][..], &[VERSION], &generation.to_le_bytes(), root].concat());
        let checksum = digest(&[&head[8..]]);
        head[..8].copy_from_slice(&checksum.to_le_bytes());
        let at = offset((generation % u64::from(HEADS)) as u32);
        first.write_at(at, &head)?;
        first.sync().and_then(|()| second.write_at(at, &head)).and_then(|()| second.sync()).map_err(fatal)?;
        self.set_head(generation, &head);
        Ok(())
    }

    /// They are opened for each use, so that a thousand idle gauges hold no descriptors for them.
    fn files(&self) -> io::Result<[Arc<dyn DiskFile>; 2]> {
        Ok([self.disk.create(FILES[0])?, self.disk.create(FILES[1])?])
    }

    /// Overwrites each copy that is not `page`, and tells whether there was one.
    fn mend(&self, slot: u32, page: &[u8], copies: &[io::Result<Vec<u8>>; 2]) -> io::Result<bool> {
        let is_bad = copies.each_ref().map(|copy| !copy.as_ref().is_ok_and(|copy| copy == page));
        for (name, _) in FILES.iter().zip(is_bad).filter(|(_, is_bad)| *is_bad && self.is_own) {
            let file = self.disk.create(name)?;
            extend(&*file, slot)?;
            file.write_at(offset(slot), page)?;
            file.sync()?;
        }
        Ok(is_bad.contains(&true))
    }
}

impl Pages {
    pub(super) fn count(&self) -> usize {
        self.live.len()
    }
}

impl Draft<'_> {
    /// Adds a page. One that is on the disk already is not written again.
    pub(super) fn put(&mut self, bytes: &[u8]) -> Link {
        let page = padded(bytes);
        let checksum = digest(&[&page]);
        let old =
            self.mirror.live.get(&checksum).filter(|&&slot| self.mirror.ceiling.is_none_or(|it| slot < it));
        let known = self.pages.live.get(&checksum).or(old).copied();
        let slot = known.unwrap_or_else(|| self.write(page));
        self.keep(Link { slot, checksum })
    }

    /// Keeps a page of the last commit in the first free slot, if it can be read.
    pub(super) fn move_down(&mut self, link: Link) -> Link {
        let moved = self.pages.live.get(&link.checksum).copied();
        let slot = moved.or_else(|| self.mirror.read(link).ok().flatten().map(|page| self.write(page)));
        self.keep(Link { slot: slot.unwrap_or(link.slot), ..link })
    }

    fn write(&mut self, page: Vec<u8>) -> u32 {
        while !self.taken.insert(self.next_slot) {
            self.next_slot += 1;
        }
        self.pages.new.push((self.next_slot, page));
        self.next_slot
    }

    /// Keeps a page of the last commit.
    pub(super) fn keep(&mut self, link: Link) -> Link {
        self.pages.live.insert(link.checksum, link.slot);
        link
    }
}

fn links_of(live: &BTreeMap<u64, u32>) -> BTreeSet<Link> {
    live.iter().map(|(&checksum, &slot)| Link { slot, checksum }).collect()
}

fn generation_of(head: &[u8]) -> Option<u64> {
    let (checksum, _version, generation) = <(u64, u8, u64)>::deserialize(&mut &*head).ok()?;
    (checksum == digest(&[&head[8..]])).then_some(generation)
}

/// Page by page, so that one file does not take the room that the other needs.
fn grow(files: &[Arc<dyn DiskFile>; 2], pages: u32) -> io::Result<()> {
    (length(files)? + 1..=pages)
        .try_for_each(|pages| files.iter().try_for_each(|file| extend(&**file, pages)))
}

/// How many pages both files have.
fn length([first, second]: &[Arc<dyn DiskFile>; 2]) -> io::Result<u32> {
    Ok((first.size()?.min(second.size()?) / PAGE_BYTES as u64) as u32)
}

fn padded(bytes: &[u8]) -> Vec<u8> {
    assert!(bytes.len() <= PAGE_BYTES, "it fits a page");
    [bytes, &[0; PAGE_BYTES][bytes.len()..]].concat()
}

/// The commit may have been made, so it must not be tried again as one that merely found no room.
fn fatal(error: io::Error) -> io::Error {
    if is_full(&error) { io::Error::other(error) } else { error }
}

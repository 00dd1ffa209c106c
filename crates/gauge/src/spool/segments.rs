//! Entries on disk, each in a slot whose place gives its number.
//!
//! A segment is a file named after its first number, and holds slots of one size. So the highest number
//! ever written shows in a file's name and length, however damaged its contents are.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate};
use tidewatch_proof::Entry;

use super::records::{PAGE_BYTES, REREADS, insist};
use super::{is_full, is_unreadable};

/// A checksum, then the entry, then zeros.
pub(super) const SLOT_BYTES: usize = 192;
pub(super) const SEGMENT_SLOTS: u64 = 4096;
const CHECKSUM_BYTES: usize = 8;
const SUFFIX: &str = ".entries";
/// A copy of the slots that are being written, which is synced before them.
const DRAFT: &str = "slots.part";

const _: () = assert!(CHECKSUM_BYTES + Entry::BYTES_MAX <= SLOT_BYTES);

pub(super) struct Segments {
    folder: PathBuf,
    /// Each segment's first number, and the number after its last. A torn slot counts as used.
    spans: BTreeMap<u64, u64>,
}

impl Segments {
    pub(super) fn list(folder: &Path) -> io::Result<Self> {
        let mut spans = BTreeMap::new();
        for file in fs::read_dir(folder)? {
            let file = file?;
            let first = file.file_name().to_str().and_then(|name| name.strip_suffix(SUFFIX)?.parse().ok());
            if let Some(first @ 1..=Entry::NUMBER_MAX) = first {
                spans.insert(first, first + file.metadata()?.len().div_ceil(SLOT_BYTES as u64));
            }
        }
        Ok(Self { folder: folder.into(), spans })
    }

    /// Makes durable what a killed process wrote and never synced, before any of it can be sent. That can only be
    /// in the last segment, since each is synced before the next is begun.
    pub(super) fn sync(&self) -> io::Result<()> {
        if let Some(&last) = self.spans.keys().next_back() {
            File::open(self.path(last))?.sync_all()?;
        }
        File::open(&self.folder)?.sync_all()
    }

    pub(super) fn first(&self) -> Option<u64> {
        self.spans.keys().next().copied()
    }

    /// The number after the last that was ever written.
    pub(super) fn end(&self) -> Option<u64> {
        self.spans.values().next_back().copied()
    }

    /// Whether a later number has a slot, and this one has none.
    pub(super) fn skips(&self, number: u64) -> bool {
        self.above(number.saturating_sub(1)).next().is_some_and(|span| span.start > number)
    }

    /// The numbers above `number` that have a slot, lowest first.
    pub(super) fn above(&self, number: u64) -> impl Iterator<Item = std::ops::Range<u64>> {
        let spans = self.spans.iter().map(move |(&first, &end)| first.max(number.saturating_add(1))..end);
        spans.filter(|span| !span.is_empty())
    }

    /// Returns once these entries, whose numbers are consecutive and unused, would survive a power cut.
    /// If the disk is full, none of them is stored.
    pub(super) fn append(&mut self, entries: &[Entry]) -> io::Result<()> {
        match self.write_or_undo(entries, true) {
            // The last segment may end in a bad sector, which would stop the gauge at every start.
            Err(error) if is_unreadable(&error) => self.write_or_undo(entries, false),
            result => result,
        }
    }

    /// No node has seen what a failed write left behind, so its numbers can be used again once it is gone.
    fn write_or_undo(&mut self, entries: &[Entry], may_extend: bool) -> io::Result<()> {
        let before = self.spans.clone();
        let result = self.write(entries, may_extend);
        if let Err(error) = &result {
            let undone = self.undo(before);
            undone.map_err(|_| io::Error::other(format!("a write failed and cannot be undone: {error}")))?;
        }
        result
    }

    fn undo(&mut self, before: BTreeMap<u64, u64>) -> io::Result<()> {
        let last = before.keys().next_back().copied().unwrap_or(0);
        for (&first, _) in self.spans.range(last..).rev() {
            let path = self.path(first);
            match before.get(&first).map(|end| (end - first) * SLOT_BYTES as u64) {
                None => fs::remove_file(path)?,
                Some(length) if fs::metadata(&path)?.len() > length => {
                    let file = File::options().write(true).open(path)?;
                    file.set_len(length).and_then(|()| file.sync_all())?;
                }
                Some(_) => {}
            }
        }
        self.spans = before;
        File::open(&self.folder)?.sync_all()
    }

    fn write(&mut self, mut entries: &[Entry], may_extend: bool) -> io::Result<()> {
        while let Some(number) = entries.first().map(Entry::number) {
            assert!(self.end().is_none_or(|end| end <= number), "a number is written once");
            let last = self.spans.last_key_value().filter(|_| may_extend);
            let open = last.filter(|&(first, end)| *end == number && end - first < SEGMENT_SLOTS);
            let first = open.map_or(number, |(first, _)| *first);
            let (now, later) = entries.split_at(entries.len().min((first + SEGMENT_SLOTS - number) as usize));

            let file = File::options().write(true).create(true).truncate(false).open(self.path(first))?;
            self.spans.entry(first).or_insert(number);
            let slots: Vec<_> = now.iter().map(encode).collect();
            self.write_slots(&file, slots.as_flattened(), (number - first) * SLOT_BYTES as u64)?;
            if number == first {
                File::open(&self.folder)?.sync_all()?;
            }
            self.spans.insert(first, number + now.len() as u64);
            entries = later;
        }
        Ok(())
    }

    /// Writes and syncs slots. A kill or a power cut can tear them, so a draft lets the next start finish them.
    fn write_slots(&self, file: &File, slots: &[u8], at: u64) -> io::Result<()> {
        let write = |draft| file.write_all_at(slots, at).and_then(|()| file.sync_data()).map(|()| draft);
        let error = match self.write_draft(slots).and_then(write) {
            Ok(draft) => {
                // It keeps its name, so the next write need not sync the folder.
                draft.set_len(0).ok();
                return Ok(());
            }
            Err(error) => error,
        };
        // What was written goes before its draft, and that goes since its numbers are used again.
        if file.metadata().is_ok_and(|file| file.len() > at) {
            file.set_len(at).and_then(|()| file.sync_all()).ok();
        }
        fs::remove_file(self.folder.join(DRAFT)).ok();
        if !is_full(&error) || slots.len() <= PAGE_BYTES {
            return Err(error);
        }
        // The draft may have taken the room, and those of two halves take it in turn.
        let (early, late) = slots.split_at(slots.len() / SLOT_BYTES / 2 * SLOT_BYTES);
        self.write_slots(file, early, at)?;
        self.write_slots(file, late, at + early.len() as u64)
    }

    fn write_draft(&self, slots: &[u8]) -> io::Result<File> {
        let path = self.folder.join(DRAFT);
        let is_new = !path.exists();
        let mut draft = File::create(path)?;
        draft.write_all(slots).and_then(|()| draft.sync_data())?;
        if is_new {
            File::open(&self.folder)?.sync_all()?;
        }
        Ok(draft)
    }

    /// Finishes the slots of a write that was torn. Those up to `signed` were synced, and may have been blanked since.
    pub(super) fn finish_torn_slots(&self, signed: u64) -> io::Result<()> {
        let finish = |(&first, &end): (&u64, &u64)| {
            let draft = fs::read(self.folder.join(DRAFT))?;
            let file = File::options().write(true).open(self.path(first))?;
            for slot in draft.as_chunks::<SLOT_BYTES>().0 {
                let Some(entry) = decode(slot) else { continue };
                let number = entry.number();
                let is_unsynced = number > signed && (first..end).contains(&number);
                // One that can be read may still lack its padding.
                if is_unsynced && self.read(number)?.is_none_or(|held| held == entry) {
                    let write = || file.write_all_at(slot, (number - first) * SLOT_BYTES as u64);
                    match write() {
                        // It may have been torn because the draft took the last room.
                        Err(error) if is_full(&error) => {
                            File::create(self.folder.join(DRAFT)).and_then(|_| write())?;
                        }
                        result => result?,
                    }
                }
            }
            // After a kill, even slots that look whole need their draft until they are synced.
            file.sync_all()
        };
        let mut rereads = REREADS.0;
        let finished = insist(&mut rereads, || self.spans.last_key_value().map_or(Ok(()), finish));
        fs::remove_file(self.folder.join(DRAFT)).and(finished)
    }

    /// The last number, if its segment ends within its slot. More may have been cut off behind it.
    pub(super) fn cut_at(&self) -> Option<u64> {
        let (&first, &end) = self.spans.last_key_value()?;
        (fs::metadata(self.path(first)).ok()?.len() % SLOT_BYTES as u64 > 0).then_some(end - 1)
    }

    /// The entry with this number, unless it is missing or damaged.
    pub(super) fn read(&self, number: u64) -> io::Result<Option<Entry>> {
        let Some((&first, _)) = self.spans.range(..=number).next_back().filter(|(_, end)| number < **end)
        else {
            return Ok(None);
        };
        let (file, at) = (File::open(self.path(first))?, (number - first) * SLOT_BYTES as u64);
        let mut slot = [0; SLOT_BYTES];
        match file.read_exact_at(&mut slot, at) {
            // The next write pads a torn slot with zeros, and must not turn a lost entry into a stored one.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                let length = file.metadata()?.len().saturating_sub(at).min(SLOT_BYTES as u64) as usize;
                slot.fill(0);
                file.read_exact_at(&mut slot[..length], at)?;
            }
            result => result?,
        }
        Ok(decode(&slot).filter(|entry| entry.number() == number))
    }

    /// Makes an entry unreadable. Its number stays used, and a page with no other entry gives its room back.
    pub(super) fn blank(&self, number: u64) -> io::Result<()> {
        let Some((&first, _)) = self.spans.range(..=number).next_back() else { return Ok(()) };
        let file = File::options().read(true).write(true).open(self.path(first))?;
        let (at, mut page) = ((number - first) * SLOT_BYTES as u64, [0; PAGE_BYTES]);
        file.write_all_at(&[0; SLOT_BYTES], at)?;
        let start = at - at % PAGE_BYTES as u64;
        if file.read_exact_at(&mut page, start).is_ok() && page == [0; PAGE_BYTES] {
            fallocate(
                &file,
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                start,
                PAGE_BYTES as u64,
            )
            .ok();
        }
        file.sync_data()
    }

    /// Deletes the segments that hold nothing above `number`. The last stays, as a record of the count, and so
    /// does any with a part of the stretches in `kept`.
    pub(super) fn prune(&mut self, number: u64, kept: &BTreeSet<(u64, u64)>) -> io::Result<()> {
        let is_needless = |&(&first, &end): &(&u64, &u64)| {
            end - 1 <= number && kept.iter().all(|&(from, to)| to < first || end <= from)
        };
        let needless =
            Vec::from_iter(self.spans.iter().rev().skip(1).filter(is_needless).map(|(first, _)| *first));
        for first in needless.into_iter().rev() {
            fs::remove_file(self.path(first))?;
            self.spans.remove(&first);
        }
        Ok(())
    }

    pub(super) fn path(&self, first: u64) -> PathBuf {
        self.folder.join(format!("{first:020}{SUFFIX}"))
    }
}

fn encode(entry: &Entry) -> [u8; SLOT_BYTES] {
    let mut slot = [0; SLOT_BYTES];
    slot[..CHECKSUM_BYTES].copy_from_slice(&checksum(entry));
    slot[CHECKSUM_BYTES..][..entry.bytes().len()].copy_from_slice(entry.bytes());
    slot
}

fn decode(slot: &[u8; SLOT_BYTES]) -> Option<Entry> {
    let (entry, _) = Entry::parse_first(&slot[CHECKSUM_BYTES..]).ok()?;
    (slot[..CHECKSUM_BYTES] == checksum(&entry)).then_some(entry)
}

pub(super) fn checksum(entry: &Entry) -> [u8; CHECKSUM_BYTES] {
    let hash = entry.leaf();
    std::array::from_fn(|at| hash[at])
}

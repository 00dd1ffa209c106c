//! A fleet's folder. The letters that came together are one file, which gets its name only once it is durable, and is
//! removed once every gauge has stored its own.
//!
//! A file `RUN-NUMBER+LENGTH` has that many bytes of letters, each in a frame with its place, and then the same again. So
//! a bad byte costs nothing. A file `RUN-NUMBER` is an earlier release's, with one copy and no places.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::letter::Letter;
use crate::spool::{frame, is_full, is_unreadable, unframe};
use crate::{in_use, insist, now_ms};

/// Two copies, which are written in this order.
const STATES: [&str; 2] = ["session", "session.copy"];
const UNFINISHED: &str = "unfinished";
/// The messages that are for no gauge.
pub(super) const STRAYS: &str = "unknown";
const OLD_STRAYS: &str = "unknown.old";
/// The least and the most at which that file takes the place of its forerunner. Between them, the two have an eighth of the room.
const STRAYS_BYTES: (u64, u64) = (32 << 10, 16 << 20);
/// What a file takes at least.
const BLOCK_BYTES: u64 = 4096;
/// A frame's checksum and length.
const FRAME_HEAD_BYTES: usize = 12;

pub(super) struct Store {
    folder: PathBuf,
    /// The folder itself, locked.
    lock: File,
    state: State,
    written: u64,
    /// The size of the disk, where a test has a smaller one in mind.
    #[cfg(test)]
    pub(super) pretended_bytes: Option<u64>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct State {
    era: Era,
    /// What the broker's session holds.
    session: Vec<u8>,
}

/// Which folder, and which start on it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Era {
    /// It names the broker's session too.
    pub(super) id: u64,
    /// Higher at each start. It is at least the time, so that it rises even if the folder is put back to an old copy.
    pub(super) run: u64,
}

/// A letter's place in the order of all. It keeps that if it moves to another file.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Place {
    pub(super) run: u64,
    file: u64,
    offset: u64,
}

/// Where a letter lies. Its file stays until each of its slots is [released](Slot::release).
#[derive(Clone)]
pub(super) struct Slot {
    pub(super) place: Place,
    bytes: Range<usize>,
    bundle: Arc<Bundle>,
}

/// A file of letters.
struct Bundle {
    path: PathBuf,
    /// The place of a letter that was first written at its start.
    first: Place,
    /// That of one copy.
    length: usize,
    is_doubled: bool,
}

/// Of a disk, in bytes.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub(super) free: u64,
    pub(super) total: u64,
}

impl Store {
    pub(super) fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let lock = File::open(folder)?;
        lock.try_lock()
            .map_err(|it| if matches!(it, TryLockError::WouldBlock) { in_use() } else { it.into() })?;
        let mut kept = None;
        for name in STATES {
            kept = kept.or(unframe(&mut &read_unless_lost(&folder.join(name))?[..]));
        }
        if kept.is_none() {
            // The folder may be new, and so may the one that holds it.
            for above in fs::canonicalize(folder)?.ancestors().skip(1).take(2) {
                File::open(above).and_then(|it| it.sync_all()).ok();
            }
        }
        let mut this = Self {
            folder: folder.into(),
            lock,
            state: kept.unwrap_or(State { era: Era { id: rand::random(), run: 0 }, session: Vec::new() }),
            written: 0,
            #[cfg(test)]
            pretended_bytes: None,
        };
        let last_run = this.bundles()?.last().map_or(0, |it| it.first.run).max(this.state.era.run);
        this.state.era.run = now_ms().max(last_run.saturating_add(1));
        this.keep_session(this.session()).map(|()| this)
    }

    pub(super) fn era(&self) -> Era {
        self.state.era
    }

    pub(super) fn session(&self) -> Vec<u8> {
        self.state.session.clone()
    }

    /// It takes no room once the folder has been used, since only a running fleet can free any.
    pub(super) fn keep_session(&mut self, session: Vec<u8>) -> io::Result<()> {
        self.state.session = session;
        let bytes = frame(&self.state);
        for (nth, path) in STATES.map(|name| self.folder.join(name)).iter().enumerate() {
            match self.put(path, &bytes) {
                Err(error) if is_full(&error) && path.exists() => {
                    let mut file = File::options().write(true).open(path)?;
                    file.write_all(&bytes).and_then(|()| file.sync_data())?;
                }
                Err(error) if is_full(&error) && nth > 0 => {}
                put => put?,
            }
        }
        Ok(())
    }

    /// Makes these new letters durable.
    pub(super) fn append(&mut self, letters: &[Letter]) -> io::Result<Vec<Slot>> {
        self.write(letters.iter().map(|letter| (None, letter)))
    }

    /// Makes these letters durable in a file of their own, and in the places that they have.
    pub(super) fn rewrite(&mut self, letters: &[(Place, Letter)]) -> io::Result<Vec<Slot>> {
        self.write(letters.iter().map(|(place, letter)| (Some(*place), letter)))
    }

    fn write<'a>(&mut self, all: impl Iterator<Item = (Option<Place>, &'a Letter)>) -> io::Result<Vec<Slot>> {
        let (mut bytes, mut places) = (Vec::new(), Vec::new());
        for (place, letter) in all {
            let start = bytes.len();
            let place = place.unwrap_or(Place { offset: start as u64, ..self.next_place() });
            bytes.extend(frame(&(place, letter)));
            places.push((place, start..bytes.len()));
        }
        if places.is_empty() {
            return Ok(Vec::new());
        }
        let bundle = self.put_bundle(&bytes)?;
        Ok(places.into_iter().map(|(place, bytes)| Slot { place, bytes, bundle: bundle.clone() }).collect())
    }

    /// An empty file, which needs no room. Unless it is released, the next start tells every gauge that letters are missing.
    pub(super) fn mark_loss(&mut self) -> io::Result<Slot> {
        self.put_bundle(&[]).map(|bundle| Slot { place: bundle.first, bytes: 0..0, bundle })
    }

    fn next_place(&self) -> Place {
        Place { run: self.state.era.run, file: self.written, offset: 0 }
    }

    fn put_bundle(&mut self, bytes: &[u8]) -> io::Result<Arc<Bundle>> {
        let (first, length) = (self.next_place(), bytes.len());
        let path = self.folder.join(format!("{}-{}+{length}", first.run, first.file));
        self.put(&path, &bytes.repeat(2))?;
        self.written += 1;
        Ok(Arc::new(Bundle { path, first, length, is_doubled: true }))
    }

    /// Goes through the letters that earlier starts have left, file by file. What is lost in both copies is `None`.
    pub(super) fn recall(&self, mut take: impl FnMut(Option<Letter>, Slot)) -> io::Result<()> {
        for bundle in self.bundles()?.into_iter().map(Arc::new) {
            let bytes = read_unless_lost(&bundle.path)?;
            let letter_at = |at: usize| {
                let mut copies = bundle.copies().filter_map(|start| bytes.get(start + at..));
                copies.find_map(|rest| bundle.unframe(rest, at))
            };
            let mut at = 0;
            loop {
                let (place, letter, end) = match letter_at(at) {
                    Some((place, letter, length)) => (place, Some(letter), at + length),
                    None => {
                        let next =
                            (at + 1..bundle.length.min(bytes.len())).find(|&it| letter_at(it).is_some());
                        (Place { offset: at as u64, ..bundle.first }, None, next.unwrap_or(bundle.length))
                    }
                };
                let bytes = at..if letter.is_some() { end } else { at };
                take(letter, Slot { place, bytes, bundle: bundle.clone() });
                at = end;
                if at >= bundle.length {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Adds lines to the file of messages that are for no gauge.
    pub(super) fn keep_strays(&self, lines: &[u8]) -> io::Result<()> {
        let [path, old] = [STRAYS, OLD_STRAYS].map(|name| self.folder.join(name));
        let sizes = [&path, &old].map(|it| it.metadata().map_or(0, |it| it.len()));
        let limit =
            (self.room().free.saturating_add(sizes[0] + sizes[1]) / 16).clamp(STRAYS_BYTES.0, STRAYS_BYTES.1);
        if sizes[0] > 0 && sizes[0] + lines.len() as u64 > limit {
            fs::rename(&path, old)?;
        }
        let mut file = File::options().append(true).create(true).open(path)?;
        let size = file.metadata()?.len();
        // Half a message must not pass for a whole one.
        file.write_all(lines).inspect_err(|_| _ = file.set_len(size))?;
        file.sync_data().and_then(|()| self.lock.sync_all())
    }

    /// Removes the older file of those, unless it is small, and tells whether there was one.
    pub(super) fn drop_strays(&self) -> bool {
        let mut paths = [OLD_STRAYS, STRAYS].map(|name| self.folder.join(name)).into_iter();
        paths.any(|it| it.metadata().is_ok_and(|it| it.len() > STRAYS_BYTES.0) && fs::remove_file(it).is_ok())
    }

    /// A disk that does not tell its size is taken to be large.
    pub(super) fn room(&self) -> Room {
        #[cfg(test)]
        if let Some(total) = self.pretended_bytes {
            let sizes = fs::read_dir(&self.folder).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
            let used = sizes.map(|it| it.next_multiple_of(BLOCK_BYTES)).sum();
            return Room { free: total.saturating_sub(used), total };
        }
        let disk = rustix::fs::fstatvfs(&self.lock).ok().filter(|it| it.f_blocks > 0);
        let [free, total] = disk
            .map_or([u64::MAX; 2], |it| [it.f_bavail, it.f_blocks].map(|n| n.saturating_mul(it.f_frsize)));
        Room { free, total }
    }

    fn put(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let unfinished = self.folder.join(UNFINISHED);
        let mut file = File::create(&unfinished)?;
        // A part of it would keep the last room from the spools.
        file.write_all(bytes).and_then(|()| file.sync_data()).inspect_err(|_| _ = file.set_len(0))?;
        fs::rename(unfinished, path).and_then(|()| self.lock.sync_all())
    }

    /// Oldest first.
    fn bundles(&self) -> io::Result<Vec<Bundle>> {
        let bundle = |path: PathBuf| {
            let (run, rest) = path.file_name()?.to_str()?.split_once('-')?;
            let (file, length) = rest.split_once('+').map_or((rest, None), |it| (it.0, Some(it.1)));
            let first = Place { run: run.parse().ok()?, file: file.parse().ok()?, offset: 0 };
            let size = || path.metadata().map_or(0, |it| it.len() as usize);
            let (is_doubled, length) =
                (length.is_some(), length.map_or_else(|| Ok(size()), str::parse).ok()?);
            Some(Bundle { path, first, length, is_doubled })
        };
        let mut bundles = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            bundles.extend(bundle(entry?.path()));
        }
        bundles.sort_by_key(|it| it.first);
        Ok(bundles)
    }
}

impl Bundle {
    /// Where each begins.
    fn copies(&self) -> impl Iterator<Item = usize> {
        [0].into_iter().chain(self.is_doubled.then_some(self.length))
    }

    /// The letter at the front of `bytes`, which lie `at` this offset of a copy, and the length of its frame.
    fn unframe(&self, bytes: &[u8], at: usize) -> Option<(Place, Letter, usize)> {
        // A search through damage tries every offset, so a length that cannot be right must cost little.
        let stated = u32::from_le_bytes(*bytes.get(..FRAME_HEAD_BYTES)?.last_chunk()?);
        let length = FRAME_HEAD_BYTES.checked_add(stated as usize)?;
        let mut frame = bytes.get(..length)?;
        let (place, letter) = if self.is_doubled {
            unframe(&mut frame)?
        } else {
            (Place { offset: at as u64, ..self.first }, unframe(&mut frame)?)
        };
        Some((place, letter, length))
    }
}

impl Slot {
    /// `None` if it is damaged or gone.
    pub(super) fn read(&self) -> io::Result<Option<Letter>> {
        let (Bundle { path, .. }, mut bytes) = (&*self.bundle, vec![0; self.bytes.len()]);
        for start in self.bundle.copies() {
            match insist(|| File::open(path)?.read_exact_at(&mut bytes, (start + self.bytes.start) as u64)) {
                Err(error) if is_lost(&error) => continue,
                read => read?,
            }
            if let Some((_, letter, _)) = self.bundle.unframe(&bytes, self.bytes.start) {
                return Ok(Some(letter));
            }
        }
        Ok(None)
    }

    /// Whether its letter has left the file that it came in.
    pub(super) fn has_moved(&self) -> bool {
        Place { offset: 0, ..self.place } != self.bundle.first
    }

    /// Its part of the room that its file takes.
    pub(super) fn cost(&self) -> u64 {
        let size = (self.bundle.length * self.bundle.copies().count()) as u64;
        size.next_multiple_of(BLOCK_BYTES) / Arc::strong_count(&self.bundle) as u64
    }

    /// Its letter is stored elsewhere. A file that stays after all is passed over at the next start.
    pub(super) fn release(self) {
        if let Some(bundle) = Arc::into_inner(self.bundle) {
            fs::remove_file(bundle.path).ok();
        }
    }
}

fn is_lost(error: &io::Error) -> bool {
    [io::ErrorKind::NotFound, io::ErrorKind::UnexpectedEof].contains(&error.kind()) || is_unreadable(error)
}

fn read_unless_lost(path: &Path) -> io::Result<Vec<u8>> {
    insist(|| fs::read(path)).or_else(|it| if is_lost(&it) { Ok(Vec::new()) } else { Err(it) })
}

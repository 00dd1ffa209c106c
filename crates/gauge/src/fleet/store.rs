//! A fleet's folder. The letters that came together are one file, which gets its name only once it is durable, and is
//! removed once every gauge has stored its own. So a gauge that stores nothing costs only the files that have its letters.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::letter::Letter;
use crate::spool::{frame, is_unreadable, unframe};
use crate::{in_use, insist, now_ms};

const STATE: &str = "session";
const UNFINISHED: &str = "unfinished";
/// The messages that are for no gauge.
pub(super) const STRAYS: &str = "unknown";
/// At this size that file takes the place of its forerunner.
const STRAYS_BYTES_MAX: u64 = 32 << 20;

pub(super) struct Store {
    folder: PathBuf,
    /// The folder itself, locked.
    lock: File,
    state: State,
    written: u64,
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

/// A letter's place in the order of all.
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
    length: usize,
    path: Arc<PathBuf>,
}

impl Store {
    pub(super) fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let lock = File::open(folder)?;
        lock.try_lock()
            .map_err(|it| if matches!(it, TryLockError::WouldBlock) { in_use() } else { it.into() })?;
        let kept = match insist(|| fs::read(folder.join(STATE))) {
            Err(error) if error.kind() != io::ErrorKind::NotFound && !is_unreadable(&error) => {
                return Err(error);
            }
            read => read.ok().and_then(|bytes| unframe(&mut &bytes[..])),
        };
        if kept.is_none() {
            // The folder may be new, and so may the one that holds it.
            for above in fs::canonicalize(folder)?.ancestors().skip(1).take(2) {
                File::open(above).and_then(|it| it.sync_all()).ok();
            }
        }
        let state = kept.unwrap_or(State { era: Era { id: rand::random(), run: 0 }, session: Vec::new() });
        let mut this = Self { folder: folder.into(), lock, state, written: 0 };
        let last_run = this.files()?.last().map_or(0, |(place, _)| place.run).max(this.state.era.run);
        this.state.era.run = now_ms().max(last_run.saturating_add(1));
        this.keep_session(this.session()).map(|()| this)
    }

    pub(super) fn era(&self) -> Era {
        self.state.era
    }

    pub(super) fn session(&self) -> Vec<u8> {
        self.state.session.clone()
    }

    pub(super) fn keep_session(&mut self, session: Vec<u8>) -> io::Result<()> {
        self.state.session = session;
        self.put(&self.folder.join(STATE), &frame(&self.state))
    }

    /// Makes these letters durable.
    pub(super) fn append(&mut self, letters: &[Letter]) -> io::Result<Vec<Slot>> {
        if letters.is_empty() {
            return Ok(Vec::new());
        }
        let (first, frames) = (
            Place { run: self.state.era.run, file: self.written, offset: 0 },
            Vec::from_iter(letters.iter().map(frame)),
        );
        let (path, mut end) = (Arc::new(self.folder.join(format!("{}-{}", first.run, first.file))), 0);
        self.put(&path, &frames.concat())?;
        self.written += 1;
        let slot = |frame: &Vec<u8>| {
            end += frame.len();
            Slot::new(first, &path, end - frame.len()..end)
        };
        Ok(frames.iter().map(slot).collect())
    }

    /// Goes through the letters that earlier starts have left. The rest of a damaged file is `None`.
    pub(super) fn recall(&self, mut take: impl FnMut(Option<Letter>, Slot)) -> io::Result<()> {
        for (first, path) in self.files()? {
            let bytes = insist(|| fs::read(&path))
                .or_else(|it| if is_unreadable(&it) { Ok(Vec::new()) } else { Err(it) })?;
            let (path, mut rest) = (Arc::new(path), &bytes[..]);
            loop {
                let (start, letter) = (bytes.len() - rest.len(), unframe(&mut rest));
                let is_last = letter.is_none() || rest.is_empty();
                let end = if letter.is_some() { bytes.len() - rest.len() } else { start };
                take(letter, Slot::new(first, &path, start..end));
                if is_last {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Adds lines to the file of messages that are for no gauge.
    pub(super) fn keep_strays(&self, lines: &[u8]) -> io::Result<()> {
        let path = self.folder.join(STRAYS);
        if path.metadata().is_ok_and(|it| it.len() >= STRAYS_BYTES_MAX) {
            fs::rename(&path, path.with_extension("old"))?;
        }
        let mut file = File::options().append(true).create(true).open(path)?;
        file.write_all(lines).and_then(|()| file.sync_data()).and_then(|()| self.lock.sync_all())
    }

    fn put(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let unfinished = self.folder.join(UNFINISHED);
        let mut file = File::create(&unfinished)?;
        file.write_all(bytes).and_then(|()| file.sync_data())?;
        fs::rename(unfinished, path).and_then(|()| self.lock.sync_all())
    }

    /// Those of letters, oldest first, each with the place of its first.
    fn files(&self) -> io::Result<Vec<(Place, PathBuf)>> {
        let place = |name: &str| {
            let (run, file) = name.split_once('-')?;
            Some(Place { run: run.parse().ok()?, file: file.parse().ok()?, offset: 0 })
        };
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            files.extend(entry.file_name().to_str().and_then(place).map(|place| (place, entry.path())));
        }
        files.sort();
        Ok(files)
    }
}

impl Slot {
    fn new(first: Place, path: &Arc<PathBuf>, bytes: Range<usize>) -> Self {
        Self { place: Place { offset: bytes.start as u64, ..first }, length: bytes.len(), path: path.clone() }
    }

    /// `None` if it is damaged or gone.
    pub(super) fn read(&self) -> io::Result<Option<Letter>> {
        let mut bytes = vec![0; self.length];
        let is_lost =
            |it: &io::Error| [io::ErrorKind::NotFound, io::ErrorKind::UnexpectedEof].contains(&it.kind());
        match insist(|| File::open(&*self.path)?.read_exact_at(&mut bytes, self.place.offset)) {
            Ok(()) => Ok(unframe(&mut &bytes[..])),
            Err(error) if is_lost(&error) || is_unreadable(&error) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Its letter is stored elsewhere. A file that stays after all is passed over at the next start.
    pub(super) fn release(self) {
        if let Some(path) = Arc::into_inner(self.path) {
            fs::remove_file(path).ok();
        }
    }
}

//! The files of an earlier release's spool, and the records in them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use serde::de::DeserializeOwned;

use crate::annex::Annex;
use crate::insist;
use crate::spool::is_unreadable;

pub(super) const LOCK: &str = "lock";
pub(super) const OLD_LOCK: &str = "lock-old";
pub(super) const PAGE_BYTES: usize = 4096;
const CHECKSUM_DIGITS: usize = 16;
const NAMES: &str = "awaited input input-copy input-read input-received input-saved input-stored input-taken lock-old \
                     messages numbered progress reserve reserve-length skipped-overflow slots spare topic unnumbered";
const PREFIXES: [&str; 5] = ["annex-", "fetched-", "unlisted-", "unnumbered-", "unsynced-"];
const ANNEXED: [&str; 3] = ["reserve", "input", "skipped-overflow"];

pub(super) struct Files {
    folder: PathBuf,
    pub(super) names: BTreeSet<String>,
    /// Those with a bad sector.
    unread: RefCell<BTreeSet<String>>,
}

impl Files {
    pub(super) fn list(folder: &Path) -> io::Result<Self> {
        let is_old = |name: &String| {
            NAMES.split(' ').any(|old| old == name.trim_end_matches(".part"))
                || PREFIXES.iter().any(|prefix| name.starts_with(prefix))
                || first_number(name).is_some()
        };
        let all = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
        let names =
            BTreeSet::from_iter(all.iter().filter_map(|it| it.file_name().into_string().ok()).filter(is_old));
        // A file that this user may not read is not damaged.
        for name in &names {
            File::open(folder.join(name))
                .map(drop)
                .or_else(|error| if is_unreadable(&error) { Ok(()) } else { Err(error) })?;
        }
        Ok(Self { folder: folder.into(), names, unread: RefCell::default() })
    }

    /// Whether a gauge made them. A user's own file may be called `input` too.
    pub(super) fn are_a_spool(&self) -> bool {
        self.folder.join(LOCK).is_file()
            || self.names.iter().any(|name| name == OLD_LOCK || first_number(name).is_some())
            || ["progress", "unnumbered"].iter().any(|name| self.names.contains(*name))
    }

    /// The bytes of a file that need not exist, with zeros for its bad sectors.
    pub(super) fn read(&self, name: &str) -> Vec<u8> {
        let path = self.folder.join(name);
        let salvage = || {
            let file = File::open(&path)?;
            let mut bytes = vec![0; file.metadata()?.len() as usize];
            for (at, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
                file.read_exact_at(page, at).unwrap_or_else(|_| page.fill(0));
            }
            io::Result::Ok(bytes)
        };
        match insist(|| fs::read(&path)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                self.unread.borrow_mut().insert(name.into());
                salvage().unwrap_or_default()
            }
            bytes => bytes.unwrap_or_default(),
        }
    }

    /// What went on in shared memory when the disk had no room for this file.
    pub(super) fn annexed(&self, name: &str) -> Vec<u8> {
        self.annexes(name).iter().find_map(|annex| annex.read().ok()).unwrap_or_default()
    }

    /// They are named after the lock. An empty file names the last one, in case the spool has been moved since.
    fn annexes(&self, file: &str) -> Vec<Annex> {
        let Ok(lock) = self.folder.join(OLD_LOCK).metadata().or_else(|_| self.folder.join(LOCK).metadata())
        else {
            return Vec::new();
        };
        let born = lock.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        let own = born.map(|born| format!("{}-{}-{}", lock.dev(), lock.ino(), born.as_nanos()));
        let earlier = self.names.iter().filter_map(|name| name.strip_prefix("annex-")?.splitn(3, '-').nth(2));
        let names = own.as_deref().into_iter().chain(earlier);
        names.map(|name| Annex::named(&format!("{name}-{file}"), lock.uid())).collect()
    }

    /// Deletes them, but renames those that could not be read, and gives their new paths.
    pub(super) fn remove(self) -> io::Result<Vec<PathBuf>> {
        for annex in ANNEXED.iter().flat_map(|file| self.annexes(file)) {
            annex.remove().ok();
        }
        let mut kept = Vec::new();
        let (locks, others) = self.names.iter().partition::<Vec<_>, _>(|name| *name == OLD_LOCK);
        for name in others.into_iter().chain(locks) {
            let (path, aside) = (self.folder.join(name), self.folder.join(format!("unread-{name}")));
            if self.unread.borrow().contains(name) {
                fs::rename(path, &aside)?;
                kept.push(aside);
            } else {
                fs::remove_file(path)?;
            }
        }
        File::open(&self.folder)?.sync_all().map(|()| kept)
    }
}

/// A file of signed entries is named after its first number.
pub(super) fn first_number(name: &str) -> Option<u64> {
    name.strip_suffix(".entries")?.parse().ok().filter(|number| *number > 0)
}

/// Each line of a file of records, and where it ends. A sound one gives its JSON, and any other its bytes.
pub(super) fn lines(bytes: &[u8]) -> impl Iterator<Item = (Result<&[u8], &[u8]>, u64)> {
    let mut end = 0;
    bytes.split(|&byte| byte == b'\n').filter_map(move |line| {
        end += line.len() as u64 + 1;
        let is_sound = |(sum, json): &(&[u8], &[u8])| blake3::hash(json).to_hex().as_bytes().starts_with(sum);
        let json = line.split_at_checked(CHECKSUM_DIGITS).filter(is_sound).map(|(_, json)| json);
        (!line.is_empty()).then(|| (json.ok_or(line), end))
    })
}

pub(super) fn records<T: DeserializeOwned>(bytes: &[u8]) -> Vec<T> {
    lines(bytes).filter_map(|(json, _)| serde_json::from_slice(json.ok()?).ok()).collect()
}

//! Room for the webhook's unsaved alerts that is taken before the disk is full. No bookmark offers those again.
//!
//! The file is only ever written over. A record begins at a page, with a hash of what follows, so a torn one costs no other.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_disk::durable;

const PAGE_BYTES: usize = 4_096;
/// An alert of one gauge takes one page.
const PAGES: usize = 256;
/// The last of a disk is left for the state, the bookmark and the documents.
const FREE_BYTES_MIN: u64 = 2 << 20;

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Record {
    pub(super) number: u64,
    pub(super) identifier: String,
    pub(super) body: Vec<u8>,
}

pub(super) struct Reserve {
    path: PathBuf,
    /// Each record's pages, by its number.
    pages: BTreeMap<u64, Range<usize>>,
}

impl Reserve {
    /// With the records that an earlier run has left. On a disk that is nearly full already, a new one has no room.
    pub(super) fn open(path: PathBuf) -> (Self, Vec<Record>) {
        if !path.exists() {
            let disk = rustix::fs::statvfs(Path::new(".").join(&path).with_file_name(""));
            make(&path, disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize)));
        }
        let bytes = fs::read(&path).unwrap_or_default();
        let (mut pages, mut records) = (BTreeMap::new(), Vec::new());
        for first in 0..bytes.len() / PAGE_BYTES {
            if let Some((record, length)) = parse(&bytes[first * PAGE_BYTES..]) {
                pages.insert(record.number, first..first + length.div_ceil(PAGE_BYTES));
                records.push(record);
            }
        }
        (Self { path, pages }, records)
    }

    /// Returns the work of storing it, which fails if there is no room.
    pub(super) fn keep(&mut self, record: &Record) -> impl FnOnce() -> io::Result<()> + use<> {
        let encoded = borsh::to_vec(record).expect("memory takes all");
        let bytes = [&blake3::hash(&encoded).as_bytes()[..], &(encoded.len() as u32).to_le_bytes(), &encoded]
            .concat();
        let is_free = |new: &Range<usize>| {
            new.end <= PAGES && self.pages.values().all(|it| it.end <= new.start || new.end <= it.start)
        };
        let starts = [0].into_iter().chain(self.pages.values().map(|it| it.end));
        let room = starts.map(|first| first..first + bytes.len().div_ceil(PAGE_BYTES)).find(is_free);
        self.pages.extend(room.clone().map(|pages| (record.number, pages)));
        let path = self.path.clone();
        move || write(path, room.ok_or(io::ErrorKind::StorageFull)?.start, &bytes)
    }

    /// Returns the work of erasing a record, if there is one of this number.
    pub(super) fn erase(&mut self, number: u64) -> Option<impl FnOnce() -> io::Result<()> + use<>> {
        let (first, path) = (self.pages.remove(&number)?.start, self.path.clone());
        Some(move || write(path, first, &[0; blake3::OUT_LEN]))
    }
}

fn make(path: &Path, free_bytes: u64) {
    if free_bytes >= FREE_BYTES_MIN {
        // A file system may store zeros as a hole.
        let mut noise = vec![0; PAGES * PAGE_BYTES];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        // This way of writing leaves no draft if it fails.
        durable::replace_shared(path, &noise).ok();
    }
}

/// The record that these bytes begin with, and its length.
fn parse(bytes: &[u8]) -> Option<(Record, usize)> {
    let (hash, rest) = bytes.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (encoded, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let record = (blake3::hash(encoded).as_bytes() == hash).then(|| borsh::from_slice(encoded).ok())??;
    Some((record, bytes.len() - rest.len()))
}

fn write(path: PathBuf, page: usize, bytes: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    file.write_all_at(bytes, (page * PAGE_BYTES) as u64).and_then(|()| file.sync_data())
}

#[test]
fn it_holds_just_what_was_kept_and_not_erased_through_restarts_and_never_grows() {
    use rand::{Rng, SeedableRng};

    let (folder, rng) = (tempfile::tempdir().unwrap(), &mut rand::rngs::StdRng::seed_from_u64(1));
    let (path, mut model, mut refusals) = (folder.path().join("reserve"), Vec::<Record>::new(), 0);
    for run in 0..10 {
        let (mut reserve, mut found) = Reserve::open(path.clone());
        found.sort_by_key(|it| it.number);
        assert!(found == model, "run {run}");
        for number in 20 * run..20 * (run + 1) {
            let body = vec![number as u8; rng.random_range(0..20 * PAGE_BYTES)];
            let record = Record { number, identifier: number.to_string(), body };
            match reserve.keep(&record)() {
                Ok(()) => model.push(record),
                Err(_) => refusals += 1,
            }
            if !model.is_empty() && rng.random_bool(0.5) {
                reserve.erase(model.remove(rng.random_range(..model.len())).number).unwrap()().unwrap();
            }
        }
    }
    assert!(refusals > 0 && fs::metadata(path).unwrap().len() == (PAGES * PAGE_BYTES) as u64);
}

#[test]
fn it_takes_nothing_of_a_disk_that_is_nearly_full() {
    let files = |free_bytes| {
        let folder = tempfile::tempdir().unwrap();
        make(&folder.path().join("reserve"), free_bytes);
        fs::read_dir(folder.path()).unwrap().count()
    };
    assert_eq!([500_000, 1_100_000, 3_000_000].map(files), [0, 0, 1]);
}

//! The sensors' states at a log's floor, from which an archive can take all that the node holds.
//!
//! Their hash chains cannot be run backwards, so they are worked out before the entries below go. Each snapshot is a file
//! `floor-INDEX` that its mark proves. Without it, an archive begins at the first later mark whose states the store has kept.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

use tidewatch_proof::merkle::{Frontier, prefix_frontier};
use tidewatch_proof::{Snapshot, Tip};
use tidewatch_protocol::PIECE_ENTRIES;
use tidewatch_store::Reader;

use crate::Beginning;

pub(crate) const PREFIX: &str = "floor-";

fn path(folder: &Path, floor: u64) -> PathBuf {
    folder.join(format!("{PREFIX}{floor}"))
}

/// Keeps the snapshot at which a folder's log is about to begin.
pub fn keep_floor(folder: &Path, snapshot: &Snapshot) -> io::Result<()> {
    let floor = snapshot.before.size() + snapshot.entries.len() as u64;
    tidewatch_disk::durable::replace(&path(folder, floor), &borsh::to_vec(snapshot)?)
}

/// The bytes of the snapshot at a floor, unchecked.
pub(crate) fn read(folder: &Path, floor: u64) -> Option<Vec<u8>> {
    fs::read(path(folder, floor)).ok()
}

/// The segments of at most so many `entries` that have an index and lie within `held`, the longest first.
pub(crate) fn segments_at(index: u64, entries: u64, held: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let lengths =
        std::iter::successors(Some(entries), |it| Some(it / 2)).take_while(|&it| it >= PIECE_ENTRIES);
    let segments = lengths.map(move |it| index - index % it..(index - index % it).saturating_add(it));
    segments.filter(move |it| held.start <= it.start && it.end <= held.end)
}

/// Works out and keeps the snapshot of the log's next floor, and removes those of the floors before its present one.
pub(crate) fn prepare(folder: &Path, log: &Reader, next: u64) -> io::Result<()> {
    for file in fs::read_dir(folder)?.flatten() {
        let floor = file.file_name().to_str().and_then(|name| name.strip_prefix(PREFIX)?.parse::<u64>().ok());
        if floor.is_some_and(|it| it < log.floor()) {
            fs::remove_file(file.path())?;
        }
    }
    let snapshot = (!path(folder, next).exists()).then(|| snapshot_at(folder, log, next)).flatten();
    snapshot.map_or(Ok(()), |it| keep_floor(folder, &it))
}

impl Beginning {
    /// The earliest first segment of at most `entries` that a folder's log can supply, and that ends after `from`.
    pub fn in_folder(folder: &Path, log: &Reader, from: u64, entries: u64) -> Option<Self> {
        let known = match at_floor(folder, log) {
            Some(_) => log.floor(),
            None => log.anchor_from(log.floor()).ok()?.0,
        };
        segments_at(known.max(from), entries, log.floor()..log.size()).find_map(|it| {
            Some(Self { before: tree_before(log, it.start)?, snapshot: snapshot_at(folder, log, it.end)? })
        })
    }
}

/// The proved snapshot after so many of a log's entries.
fn snapshot_at(folder: &Path, log: &Reader, size: u64) -> Option<Snapshot> {
    let mut tip = at_anchor(log, size).or_else(|| at_floor(folder, log))?;
    while tip.tree.size() < size {
        tip.extend(&log.range(tip.tree.size()..size).ok()?.entries);
    }
    tip.is_proved().then(|| tip.snapshot())
}

fn at_floor(folder: &Path, log: &Reader) -> Option<Tip> {
    let tree = log.floor_tree();
    if tree.size() == 0 {
        return Some(Tip::default());
    }
    let snapshot: Snapshot = borsh::from_slice(&read(folder, tree.size())?).ok()?;
    proved(snapshot, &tree, log)
}

fn at_anchor(log: &Reader, size: u64) -> Option<Tip> {
    let (index, states) = log.anchor_before(size)?;
    let (before, entries) = (tree_before(log, index)?, log.range(index..index + 1).ok()?.entries);
    let mut tree = before.clone();
    tree.push(entries.first()?.leaf());
    proved(Snapshot { before, entries, sensors: states.to_vec(), first_mark: None }, &tree, log)
}

fn proved(snapshot: Snapshot, tree: &Frontier, log: &Reader) -> Option<Tip> {
    let snapshot = Snapshot { first_mark: Some(log.first_mark()), ..snapshot };
    snapshot.state_after(tree).is_ok().then(|| Tip::at(&snapshot, tree))
}

fn tree_before(log: &Reader, index: u64) -> Option<Frontier> {
    let receipt = log.receipt(index).ok()?;
    let head = receipt.seal.head;
    prefix_frontier(index, &[receipt.entry.leaf()], &receipt.path, head.size, &head.root)
}

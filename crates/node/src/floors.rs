//! The sensors' states at a log's floor, from which an archive can take all that the node holds.
//!
//! Their hash chains cannot be run backwards, so they are worked out before the entries below go. Each snapshot is a file
//! `floor-INDEX` that its mark proves. Without it, an archive begins at the first later mark whose states the store has kept.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tidewatch_proof::merkle::{Frontier, prefix_frontier};
use tidewatch_proof::{Point, Snapshot, Tip};
use tidewatch_store::{Anchor, Reader};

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

/// The first index from which on a folder's snapshots can be worked out.
pub(crate) fn first_known(folder: &Path, log: &Reader) -> Option<u64> {
    at_floor(folder, log).map(|_| log.floor()).or_else(|| Some(log.anchor_from(log.floor()).ok()?.0))
}

/// The proved snapshot after so many of a log's entries.
pub(crate) fn snapshot_at(folder: &Path, log: &Reader, size: u64) -> Option<Snapshot> {
    let mut tip = at_anchor(log, size).or_else(|| at_floor(folder, log))?;
    while tip.tree.size() < size {
        tip.extend(&log.range(tip.tree.size()..size).ok()?.entries);
    }
    tip.is_proved().then(|| tip.snapshot())
}

/// The states at the first mark above the floor, if that lies before an index.
pub(crate) fn first_anchor(folder: &Path, log: &Reader, before: u64) -> Option<Anchor> {
    let (index, _) = log.first_mark_after(Point::Round(0)).ok()?.filter(|(index, _)| *index < before)?;
    anchor_at(folder, log, index)
}

/// The states at the mark with this index, which must be above the floor.
pub(crate) fn anchor_at(folder: &Path, log: &Reader, index: u64) -> Option<Anchor> {
    Some((index, snapshot_at(folder, log, index + 1)?.sensors.into_iter().collect()))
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

/// The tree of a log's entries before this one.
pub(crate) fn tree_before(log: &Reader, index: u64) -> Option<Frontier> {
    let receipt = log.receipt(index).ok()?;
    let head = receipt.seal.head;
    prefix_frontier(index, &[receipt.entry.leaf()], &receipt.path, head.size, &head.root)
}

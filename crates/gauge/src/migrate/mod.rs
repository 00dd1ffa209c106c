//! Imports the spools of release 0.1.0 and earlier. Nothing else knows their formats.
//!
//! First the file `lock` gives way to a folder of that name, on which those programs fail to start. The old files are
//! then read as inputs are: each commit says how far it has come in them, so an import that is killed goes on. Only
//! what is committed is cut out of them, and only if the disk has no room for both.

mod bookmark;
mod files;
mod old;
mod origin;
mod resume;

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};
use tidewatch_proof::{Hash, SensorId};

use self::files::{LOCK, OLD_LOCK, PAGE_BYTES};
pub(crate) use self::old::Old;
use self::old::{DONE, Item};
use crate::decode::Declaration;
use crate::source::OldCursor;
use crate::spool::{Spool, is_full, of_another};
use crate::{Notice, in_use};

/// The most rows that share a commit. The room that the old spool kept spare is enough for that many.
const STEP_ROWS: (usize, usize) = (64, 16_384);

/// Keeps earlier programs from starting on `folder`, where they would use numbers again.
pub(crate) fn fence(folder: &Path, network: Hash, sensor: SensorId) -> io::Result<()> {
    let lock = folder.join(LOCK);
    if lock.is_dir() {
        return Ok(());
    }
    let held = File::open(&lock).ok();
    match held.as_ref().map(File::try_lock) {
        Some(Err(TryLockError::WouldBlock)) => return Err(in_use()),
        Some(Err(TryLockError::Error(error))) => return Err(error),
        Some(Ok(())) | None => {}
    }
    if Old::read(folder)?.and_then(|old| old.owner()).is_some_and(|owner| owner != (network, sensor)) {
        return Err(of_another());
    }
    // These only took room, and their program takes it again if it is started after all.
    fs::remove_file(folder.join("spare")).ok();
    if let Ok(reserve) = fs::read(folder.join("reserve")) {
        let used = reserve.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        File::options()
            .write(true)
            .open(folder.join("reserve"))
            .and_then(|file| file.set_len(used as u64))
            .ok();
    }
    if held.is_some() {
        // Its identity is the name of the files in shared memory.
        fs::rename(&lock, folder.join(OLD_LOCK))?;
        File::open(folder)?.sync_all()?;
    }
    fs::create_dir(&lock)?;
    File::open(folder)?.sync_all()
}

/// Moves all that an earlier release left in `folder` into `spool`, and deletes its files.
pub(crate) fn import(folder: &Path, spool: &mut Spool, declaration: &Declaration) -> io::Result<()> {
    if let Some(old) = Old::read(folder)? {
        if spool.imported().is_empty() && !spool.is_unused() {
            return Err(io::Error::other(
                "it holds the files of two spools: move those of the earlier release away",
            ));
        }
        let mut step_rows = STEP_ROWS.1;
        while let Err(error) = import_in_steps(folder, &old, spool, declaration, step_rows) {
            if !is_full(&error) {
                return Err(error);
            } else if step_rows == STEP_ROWS.0 {
                let advice =
                    "the disk is too full to import the earlier release's spool: make room, and start again";
                return Err(io::Error::new(error.kind(), advice));
            }
            step_rows = STEP_ROWS.0;
        }
        spool.notices.extend(old.remove()?.into_iter().map(Notice::Unread));
    }
    if !spool.imported().is_empty() {
        spool.import(Vec::new(), BTreeMap::new())?;
    }
    let cursors = spool.saved().cursors;
    spool.close_guesses(cursors.values().filter_map(|it| OldCursor::read(it)?.unremembered_ms()).max())
}

fn import_in_steps(
    folder: &Path,
    old: &Old,
    spool: &mut Spool,
    declaration: &Declaration,
    step_rows: usize,
) -> io::Result<()> {
    let mut done = spool.imported().clone();
    let last = (!done.contains_key(DONE)).then(|| old.last_items(resume::messages(old, declaration)));
    let mut items = old.items(done.clone()).peekable();
    loop {
        if step_rows == STEP_ROWS.0 {
            give_back(folder, old, &done)?;
        }
        let (mut step, mut rows) = (Vec::new(), 0);
        while let Some(Item { what, end, weight }) = items.next_if(|_| rows < step_rows) {
            rows += weight;
            done.extend(end);
            step.push(what);
        }
        if step.is_empty() {
            break;
        }
        // So that a spool with anything in it shows that an import has begun.
        done.insert(LOCK.into(), 0);
        spool.import(step, done.clone())?;
    }
    done.insert(DONE.into(), 0);
    last.map_or(Ok(()), |last| spool.import(last, done))
}

/// Frees the room of what is imported.
fn give_back(folder: &Path, old: &Old, done: &BTreeMap<String, u64>) -> io::Result<()> {
    for (name, bytes) in old.needless(done) {
        let file = File::options().write(true).open(folder.join(name))?;
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let blocks = || file.metadata().map(|it| std::os::unix::fs::MetadataExt::blocks(&it));
        let before = blocks()?;
        // Some file systems free the room only once that is synced.
        if before > 0
            && fallocate(&file, flags, 0, bytes - bytes % PAGE_BYTES as u64).is_ok()
            && blocks()? < before
        {
            file.sync_all()?;
        }
    }
    Ok(())
}

//! The logs that a node has skipped past, which it keeps until enough archives have served the very same entries.
//!
//! Each is in a folder `aside-FROM-TO` within the data folder, which `audit` and `archive copy` can read. It has no journal.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::ops::Range;
use std::path::{Path, PathBuf};

use tidewatch_proof::Params;
use tidewatch_proof::merkle::Frontier;
use tidewatch_store::{FolderDisk, Inspection};

use crate::floors;

const PREFIX: &str = "aside-";
/// A folder that is being made or removed.
const DRAFT: &str = "aside.part";

/// Where the log with these entries is kept.
pub(crate) fn path(data: &Path, indices: &Range<u64>) -> PathBuf {
    data.join(format!("{PREFIX}{}-{}", indices.start, indices.end))
}

/// The entries of each, oldest first.
pub(crate) fn list(data: &Path) -> io::Result<Vec<Range<u64>>> {
    clear_draft(data)?;
    let indices = |name: &String| {
        let (start, end) = name.strip_prefix(PREFIX)?.split_once('-')?;
        Some(start.parse().ok()?..end.parse().ok()?).filter(|it: &Range<u64>| !it.is_empty())
    };
    let mut all = Vec::from_iter(names(data)?.iter().filter_map(indices));
    all.sort_by_key(|it| it.start);
    Ok(all)
}

/// The tree that one ends with, if its checkpoint can be read.
pub(crate) fn tree(data: &Path, indices: &Range<u64>, params: &Params) -> Option<Frontier> {
    Some(Inspection::open(FolderDisk::read_only(&path(data, indices)).ok()?, params).ok()?.tree())
}

/// Durably keeps the folder's log, which has these entries, has just had a checkpoint, and is not being written.
pub(crate) fn keep(data: &Path, indices: &Range<u64>) -> io::Result<()> {
    let (kept, draft, names) = (path(data, indices), data.join(DRAFT), names(data)?);
    if indices.is_empty() || kept.exists() {
        return Ok(());
    }
    clear_draft(data)?;
    fs::create_dir(&draft)?;
    let volume = |name: &str| Some(name.strip_prefix("log-")?.split_once('.')?.0.to_owned());
    let last = names.iter().filter_map(|name| volume(name)).max();
    for name in names
        .iter()
        .filter(|name| ["log-", "checkpoint.", floors::PREFIX].iter().any(|it| name.starts_with(it)))
    {
        // The store only removes the earlier volumes, and may write to the last.
        let is_done_with = volume(name).is_some() && volume(name) < last;
        if !(is_done_with && fs::hard_link(data.join(name), draft.join(name)).is_ok()) {
            copy(&data.join(name), &draft.join(name))?;
        }
    }
    File::open(&draft)?.sync_all()?;
    fs::rename(draft, kept)?;
    File::open(data)?.sync_all()
}

/// **Deletes** one.
pub(crate) fn remove(data: &Path, indices: &Range<u64>) -> io::Result<()> {
    clear_draft(data)?;
    match fs::rename(path(data, indices), data.join(DRAFT)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        renamed => renamed.and_then(|()| clear_draft(data)),
    }
}

/// It leaves out the hole that dropped entries have made.
fn copy(from: &Path, to: &Path) -> io::Result<()> {
    let (mut from, mut to) = (File::open(from)?, File::create(to)?);
    let start = rustix::fs::seek(&from, rustix::fs::SeekFrom::Data(0)).unwrap_or(0);
    to.seek(io::SeekFrom::Start(start))?;
    io::copy(&mut from, &mut to)?;
    to.sync_all()
}

fn names(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect()
}

fn clear_draft(data: &Path) -> io::Result<()> {
    let draft = data.join(DRAFT);
    if draft.exists() { fs::remove_dir_all(draft) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_is_set_aside_outlasts_what_the_store_then_does_and_has_no_journal() {
        let (folder, indices) = (tempfile::tempdir().unwrap(), 512..4000);
        let (data, files) = (folder.path(), ["checkpoint.a", "log-000000.entries", "log-000001.entries"]);
        files.iter().chain(&["journal-1"]).for_each(|name| fs::write(data.join(name), name).unwrap());
        // A kill has left a draft.
        fs::create_dir(data.join(DRAFT))
            .and_then(|()| fs::write(data.join(DRAFT).join(files[1]), ""))
            .unwrap();
        keep(data, &indices).unwrap();
        fs::remove_file(data.join(files[1])).unwrap();
        [files[0], files[2]].iter().for_each(|name| fs::write(data.join(name), "later").unwrap());
        keep(data, &indices).unwrap();

        let kept = path(data, &indices);
        assert_eq!(files.map(|name| fs::read_to_string(kept.join(name)).unwrap()), files);
        assert_eq!((names(&kept).unwrap().len(), list(data).unwrap()), (3, vec![indices.clone()]));
        remove(data, &indices).unwrap();
        assert_eq!(names(data).unwrap().len(), 3);
    }
}

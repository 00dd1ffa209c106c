//! The history that a node has skipped, and has yet to have the archives serve it.
//!
//! That can take hours, and the quorum may need the node's votes meanwhile. It reaches from an index up to the node's floor,
//! since nothing is dropped until it is done. The index is kept in the data folder, as a skip takes a restart.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tokio::task::spawn_blocking;

const FILE: &str = "unchecked";

pub(super) struct Unchecked {
    path: PathBuf,
    from: Option<u64>,
}

/// For a stopped node that is about to be given a snapshot: notes that it has checked nothing before that.
pub fn owe_all_checks(folder: &Path) -> io::Result<()> {
    write(&folder.join(FILE), 0)
}

fn write(path: &Path, from: u64) -> io::Result<()> {
    tidewatch_disk::durable::replace(path, &borsh::to_vec(&(from, from))?)
}

impl Unchecked {
    /// If the file is damaged, all the log is unchecked.
    pub(super) async fn load(folder: &Path) -> Self {
        let path = folder.join(FILE);
        let own = path.clone();
        let read = move || match fs::read(own) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            bytes => Some(borsh::from_slice(&bytes.unwrap_or_default()).map_or(0, |(a, b)| u64::min(a, b))),
        };
        Self { path, from: spawn_blocking(read).await.unwrap_or(Some(0)) }
    }

    /// The first index that is unchecked.
    pub(super) fn start(&self) -> Option<u64> {
        self.from
    }

    /// Notes durably that these entries are unchecked, and no others.
    pub(super) async fn set(&mut self, from: u64, floor: u64) -> io::Result<()> {
        let (path, from) = (self.path.clone(), Some(from).filter(|&it| it < floor));
        if from != self.from {
            let note = move || match from {
                Some(from) => write(&path, from),
                None if !path.exists() => Ok(()),
                None => fs::remove_file(path),
            };
            spawn_blocking(note).await??;
        }
        self.from = from;
        Ok(())
    }
}

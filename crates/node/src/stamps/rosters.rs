//! The newest roster that a node has had, noted beside each of its [witnesses](super::witnesses).
//!
//! Its roster's file stays as it was installed, and the changes are in its data folder. So nothing else tells a node that
//! has lost that folder that the file's epoch is over.

use std::path::PathBuf;
use std::{fs, io};

use tidewatch_proof::{Hash, Params};

use crate::Node;

/// The date of the last restore, and the epoch. A restore may take the epoch back.
type Rank = (u32, u32);

#[derive(Clone)]
pub(crate) struct RosterNotes {
    owner: Hash,
    places: Vec<PathBuf>,
}

impl RosterNotes {
    pub(crate) fn of(node: &Node) -> Self {
        let owner = super::owner(node);
        let places = super::witnesses::places(&node.config, &owner, None).unwrap_or_default();
        Self { owner, places: places.iter().map(|path| path.with_extension("epoch")).collect() }
    }

    /// The epoch of a later roster than this one, and the note that tells of it.
    pub(crate) fn later_than(&self, params: &Params) -> Option<(u32, PathBuf)> {
        let later = |path: &PathBuf| Some((self.read(path).filter(|&it| it > rank(params))?.1, path.clone()));
        self.places.iter().find_map(later)
    }

    /// The date of the last restore that it has run under, or 0, and the note that tells of it.
    pub(crate) fn last_restore(&self) -> Option<(u32, PathBuf)> {
        self.places.iter().filter_map(|path| Some((self.read(path)?.0, path.clone()))).max()
    }

    /// A note that cannot be written is passed over, as a witness is.
    pub(crate) fn note(&self, params: &Params) {
        let write = |path: &PathBuf| -> io::Result<()> {
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
            tidewatch_disk::durable::replace(path, &borsh::to_vec(&(self.owner, rank(params)))?)
        };
        // The first roster needs no note.
        let is_behind = |path: &&PathBuf| self.read(path).unwrap_or((0, 1)) < rank(params);
        self.places.iter().filter(is_behind).for_each(|path| _ = write(path));
    }

    fn read(&self, path: &PathBuf) -> Option<Rank> {
        let (owner, rank): (Hash, Rank) = borsh::from_slice(&fs::read(path).ok()?).ok()?;
        (owner == self.owner).then_some(rank)
    }
}

fn rank(params: &Params) -> Rank {
    (params.restored_at, params.epoch)
}

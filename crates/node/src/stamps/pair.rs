//! The two stamps in a data folder. The older is replaced by a new file, so a power cut always leaves the newer.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use tidewatch_proof::Hash;

use super::stamp::{Stamp, birth};

pub(super) struct Pair {
    folder: PathBuf,
    /// The older is first.
    slots: [Slot; 2],
}

struct Slot {
    path: PathBuf,
    stamp: Option<Stamp>,
    /// The file's true birth time.
    birth: Option<u128>,
}

impl Pair {
    /// A stamp that cannot be read counts as none, and is the first to be replaced.
    pub(super) fn read(folder: &Path, owner: &Hash) -> Self {
        let mut slots = ["stamp.a", "stamp.b"].map(|name| {
            let path = folder.join(name);
            let read = File::open(&path).and_then(|file| Ok((Stamp::read(&file, owner)?, birth(&file)?)));
            let (stamp, birth) = read.unwrap_or_default();
            Slot { path, stamp, birth }
        });
        slots.sort_by_key(|slot| slot.stamp.map(|stamp| (stamp.progress, stamp.serial)));
        Self { folder: folder.to_owned(), slots }
    }

    pub(super) fn older(&self) -> Stamp {
        self.slots[0].stamp.unwrap_or_default()
    }

    /// A blank one if there is none, as in the folder of an earlier release.
    pub(super) fn newer(&self) -> Stamp {
        self.slots[1].stamp.unwrap_or_default()
    }

    /// Whether the newer is in another file than the one that it was written to.
    pub(super) fn is_copy(&self) -> bool {
        self.newer().birth.is_some_and(|birth| Some(birth) != self.slots[1].birth)
    }

    /// Has the next stamps count as the folder's first.
    pub(super) fn count_anew(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.stamp = None);
    }

    /// Replaces the older durably. A stamp that is not bound to its file holds in any copy too.
    pub(super) fn renew(&mut self, stamp: Stamp, is_bound: bool) -> io::Result<()> {
        let (serial, slot) = (self.newer().serial + 1, &mut self.slots[0]);
        slot.stamp = None;
        fs::remove_file(&slot.path)
            .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })?;
        let mut file = File::create_new(&slot.path)?;
        slot.birth = birth(&file)?;
        let stamp = Stamp { serial, birth: slot.birth.filter(|_| is_bound), ..stamp };
        file.write_all(&stamp.encode())?;
        file.sync_all()?;
        File::open(&self.folder)?.sync_all()?;
        slot.stamp = Some(stamp);
        self.slots.swap(0, 1);
        Ok(())
    }
}

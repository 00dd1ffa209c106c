//! The two stamps in a data folder. The older is replaced by a new file, so a power cut always leaves the newer.

use std::io;

use tidewatch_disk::Disk;

use super::host::Host;
use super::migrate;
use super::stamp::{Checked, Stamp, contents};

pub(super) struct Pair {
    disk: Box<dyn Disk>,
    /// The older is first.
    slots: [Slot; 2],
}

struct Slot {
    name: &'static str,
    stamp: Option<Stamp>,
    /// The file's true birth time.
    birth: Option<u128>,
}

impl Pair {
    /// A stamp that cannot be read counts as none, and is the first to be replaced.
    pub(super) fn read(host: &Host) -> io::Result<Self> {
        let disk = host.files.open(&host.data, true)?;
        let mut slots = ["stamp.a", "stamp.b"].map(|name| {
            let file = disk.open(name).ok().flatten();
            let bytes = file.as_deref().and_then(|file| contents(file).ok()).unwrap_or_default();
            let stamp = Stamp::decode(&bytes).or_else(|| migrate::stamp(&bytes, host.boot));
            let stamp = stamp.filter(|it| it.owner == host.owner);
            Slot { name, stamp, birth: file.and_then(|file| file.birth()) }
        });
        slots.sort_by_key(|slot| slot.stamp.as_ref().map(|stamp| (stamp.progress, stamp.serial)));
        // A kill may have come before its sync, and the other is about to go.
        if let Some(newer) = slots[1].stamp.as_ref().and_then(|_| disk.open(slots[1].name).ok()?) {
            newer.sync().and_then(|()| disk.sync())?;
        }
        Ok(Self { disk, slots })
    }

    pub(super) fn older(&self) -> Option<&Stamp> {
        self.slots[0].stamp.as_ref()
    }

    pub(super) fn newer(&self) -> Option<&Stamp> {
        self.slots[1].stamp.as_ref()
    }

    /// The true birth time of the newer's file.
    pub(super) fn birth(&self) -> Option<u128> {
        self.slots[1].birth
    }

    /// Replaces the older durably. That of an unused folder is not bound to its file, and so holds in a copy too.
    pub(super) fn renew(&mut self, stamp: &Stamp) -> io::Result<()> {
        let (serial, slot) = (self.newer().map_or(0, |it| it.serial) + 1, &mut self.slots[0]);
        slot.stamp = None;
        self.disk.remove(slot.name)?;
        let file = self.disk.create(slot.name)?;
        slot.birth = file.birth();
        let stamp = Stamp { serial, birth: slot.birth.filter(|_| !stamp.is_unused), ..stamp.clone() };
        file.write_at(0, &stamp.encode())?;
        file.sync().and_then(|()| self.disk.sync())?;
        slot.stamp = Some(stamp);
        self.slots.swap(0, 1);
        Ok(())
    }
}

//! The disks that fail on demand must do real harm, and only where a real one could.

use std::collections::BTreeSet;

use crate::{Disk, FolderDisk, MemoryDisk, TearableDisk};

const SYNCED: [u8; 3000] = [1; 3000];

/// Writes over the last third of a synced file, and as much again beyond its end.
fn write_unsynced(disk: &dyn Disk) {
    let file = disk.create("file").unwrap();
    file.write_at(0, &SYNCED).unwrap();
    file.sync().unwrap();
    disk.sync().unwrap();
    file.write_at(2000, &[2; 2000]).unwrap();
}

fn content(disk: &dyn Disk) -> Vec<u8> {
    let file = disk.open("file").unwrap().unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

fn check_power_cuts(cut: impl Fn(u64) -> Vec<u8>) {
    let outcomes: BTreeSet<_> = (0..40).map(&cut).collect();
    assert!(
        outcomes.iter().all(|bytes| bytes[..2000] == SYNCED[..2000] && (3000..=4000).contains(&bytes.len()))
    );
    assert!(outcomes.contains(SYNCED.as_slice()), "the write is never lost");
    assert!(outcomes.contains(&[[1; 2000], [2; 2000]].concat()), "the write is never kept");
    assert!(outcomes.iter().flatten().any(|&byte| byte > 2), "the write never leaves noise");
    assert_eq!(outcomes, (0..40).map(&cut).collect(), "the same seeds did other harm");
}

#[test]
fn a_power_cut_in_memory_harms_only_what_was_not_synced() {
    check_power_cuts(|seed| {
        let disk = MemoryDisk::new();
        write_unsynced(&disk);
        disk.power_cut(seed);
        content(&disk)
    });
}

#[test]
fn a_power_cut_in_a_folder_harms_only_what_was_not_synced() {
    check_power_cuts(|seed| {
        let parent = tempfile::tempdir().unwrap();
        let (folder, notes) = (parent.path().join("data"), parent.path().join("notes"));
        write_unsynced(&TearableDisk::open(&folder, &notes).unwrap());
        TearableDisk::power_cut(&folder, &notes, seed).unwrap();
        content(&FolderDisk::read_only(&folder).unwrap())
    });
}

#[test]
fn a_power_cut_may_undo_an_unsynced_create_or_remove() {
    let names = |seed| {
        let disk = MemoryDisk::new();
        write_unsynced(&disk);
        disk.remove("file").unwrap();
        let open = disk.create("new").unwrap();
        open.sync().unwrap();
        disk.power_cut(seed);
        assert!(open.write_at(0, b"ghost").is_err());
        disk.files().into_iter().map(|(name, _)| name).collect::<Vec<_>>()
    };
    assert_eq!((0..40).map(names).collect::<BTreeSet<_>>().len(), 4);
}

#[test]
fn a_snapshot_is_not_harmed_by_what_befalls_the_disk() {
    let disk = MemoryDisk::new();
    write_unsynced(&disk);
    let (before, snapshot) = (content(&disk), disk.snapshot());
    assert_eq!(disk.corrupt(1).as_deref(), Some("file"));
    assert_eq!(content(&disk).iter().zip(&before).filter(|(new, old)| new != old).count(), 1);
    assert_eq!(content(&snapshot), before);
}

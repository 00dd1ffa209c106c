//! Dropping history, skipping to a snapshot, and reading what is below the floor.

use std::io;
use std::os::unix::fs::MetadataExt;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{Entry, Head, LogState, Seal, SensorId, Snapshot};
use tidewatch_protocol::{Log, PIECE_ENTRIES, Recovered};

use super::model::{
    HISTORY, Model, OWNER, SENSORS, Step, append, create, open, publish, scrub_all, short_run,
};
use crate::newest::{Newest, Sought};
use crate::{FolderDisk, MemoryDisk, ReadError, Reader, Store, Want, Wanted};

/// A piece and its path, as a true archive gives them.
fn archived(tree: &Frontier, piece: u64) -> (Vec<Entry>, Vec<[u8; 32]>) {
    let (start, peak) = (piece * PIECE_ENTRIES, tree.peak_around(piece * PIECE_ENTRIES).unwrap());
    let leaves = &HISTORY.leaves[peak.start as usize..peak.end as usize];
    let subtree =
        |range: std::ops::Range<u64>| Some(merkle::root(&leaves[range.start as usize..range.end as usize]));
    let path = merkle::range_proof(
        start - peak.start..start - peak.start + PIECE_ENTRIES,
        leaves.len() as u64,
        subtree,
    );
    (HISTORY.entries[start as usize..][..PIECE_ENTRIES as usize].to_vec(), path.unwrap())
}

/// Reads as a node does, and lends whatever is wanted.
fn borrowing<T>(reader: &Reader, read: impl Fn() -> Result<T, ReadError>) -> T {
    let lend = |piece| {
        let (entries, path) = archived(&reader.floor_tree(), piece);
        assert!(reader.lend_piece(piece, entries, &path));
    };
    for _ in 0..20 {
        match read() {
            Err(ReadError::Archived(Want::Pieces { first, count })) => (first..first + count).for_each(lend),
            Err(ReadError::Archived(Want::Index(sensor, number))) => {
                let own = HISTORY.of_sensor(sensor, reader.floor());
                let (index, _) = own.iter().find(|(_, entry)| entry.number() >= number).unwrap();
                lend(index / PIECE_ENTRIES);
                assert!(reader.lend_index(sensor, number, *index));
            }
            outcome => return outcome.unwrap(),
        }
    }
    panic!("a read is never satisfied");
}

/// All from the floor on must be there with no loan, and no damage.
fn check_held(store: &Store) {
    let (reader, size) = (store.reader(), store.reader().size());
    let root = HISTORY.seal(size).head.root;
    assert_eq!(store.frontier().root(), HISTORY.seal(store.frontier().size()).head.root);
    for start in (reader.floor()..size).step_by(700) {
        let excerpt = reader.range(start..start + 700).unwrap();
        let leaves = &HISTORY.leaves[start as usize..][..excerpt.entries.len()];
        assert!(excerpt.entries.iter().map(Entry::leaf).eq(leaves.iter().copied()));
        assert!(merkle::verify_range(start, leaves, &excerpt.proof, size, &root));
        let (index, entry) = (start..).zip(&excerpt.entries).find(|(_, entry)| entry.is_of_sensor()).unwrap();
        assert_eq!(reader.find(entry.sensor(), entry.number()), Ok(Some(index)));
    }
    scrub_all(store);
    assert_eq!(store.damage(0), None);
}

/// Every kind of read must give what it would with no floor.
fn check_whole(store: &Store) {
    check_held(store);
    let (reader, size) = (&store.reader(), store.reader().size());
    let root = |size| HISTORY.seal(size).head.root;
    for start in (0..size).step_by(1400).chain([reader.floor(), reader.floor().saturating_sub(PIECE_ENTRIES)])
    {
        let excerpt = borrowing(reader, || reader.range(start..start + 1400));
        let leaves = Vec::from_iter(excerpt.entries.iter().map(Entry::leaf));
        assert!(merkle::verify_range(start, &leaves, &excerpt.proof, size, &root(size)));
        for end in [size, start.midpoint(size), reader.floor().max(start)] {
            let proof = borrowing(reader, || reader.consistency(start, end));
            assert!(merkle::verify_consistency(start, &root(start), &proof, end, &root(end)));
        }
        let mark = (start..size).find(|&index| HISTORY.entries[index as usize].is_mark());
        assert!(mark.is_none_or(|mark| borrowing(reader, || reader.mark_after(start)).index == mark));
    }
    for sensor in [0, 45, 55, 66, SENSORS - 1].map(SensorId) {
        let own = HISTORY.of_sensor(sensor, size);
        for (index, entry) in own.iter().step_by(own.len() / 4 + 1).chain(own.last()) {
            let wanted = [Wanted { sensor, number: entry.number(), size }];
            assert_eq!(borrowing(reader, || reader.scan(&wanted).remove(&0).unwrap()).index, *index);
        }
        let (mut before, mut paged) = (Some(u64::MAX).filter(|_| own.len() < 200), Vec::new());
        while let Some(number) = before {
            let page = borrowing(reader, || reader.recent(sensor, number, 9));
            paged.splice(..0, page.entries);
            before = page.next;
        }
        assert!(own.len() >= 200 || paged == own, "sensor {sensor}");
    }
    // With no loan, every sensor whose last entry is held is listed with that.
    let mut newest = Newest::new(reader);
    assert!(matches!(newest.search(Sought::ReadingOrGap, || true), Ok(true) | Err(ReadError::Archived(_))));
    for (sensor, gauge) in (0..).map(SensorId).zip(newest.gauges()) {
        let last = HISTORY.of_sensor(sensor, size).pop().map(|(index, _)| index);
        let listed = gauge.last_gap().map(|gap| gap.0).or(gauge.reading().map(|row| row.0));
        assert!(listed == last || listed.is_none() && last < Some(reader.floor()), "sensor {sensor}");
    }
}

fn grow(store: &mut Store, entries: u64) -> io::Result<()> {
    append(store, entries).and_then(|()| publish(store)).and_then(|()| store.begin_checkpoint())
}

fn propose(store: &Store, index: u64) {
    store.reader().drop_below(store.reader().floor_below(index).ok().flatten());
}

fn snapshot(pieces: u64) -> (Frontier, Snapshot) {
    let (entries, mut state) = (&HISTORY.entries[..(pieces * PIECE_ENTRIES) as usize], LogState::default());
    state.extend(0, entries);
    let tree = |size: usize| {
        let subtree = |range: std::ops::Range<u64>| {
            Some(merkle::root(&HISTORY.leaves[range.start as usize..range.end as usize]))
        };
        Frontier::at(size as u64, subtree).unwrap()
    };
    let (first_mark, mark) =
        (entries.iter().position(Entry::is_mark), entries.iter().rposition(Entry::is_mark).unwrap());
    let (sensors, first_mark) = (state.sensors.to_vec(), first_mark.map(|index| index as u64));
    (
        tree(entries.len()),
        Snapshot { before: tree(mark), entries: entries[mark..].to_vec(), sensors, first_mark },
    )
}

#[test]
fn every_read_is_right_at_every_floor_and_the_room_stays_flat() {
    let (disk, mut used) = (MemoryDisk::new(), Vec::new());
    let mut store = create(&disk).unwrap();
    for turn in 1..=42 {
        propose(&store, store.frontier().size().saturating_sub([6, 6, 0][turn % 3] * PIECE_ENTRIES));
        grow(&mut store, 777).unwrap();
        if turn % 4 == 0 {
            store = open(&disk).unwrap().0;
        }
        check_whole(&store);
        used.push(disk.used_bytes());
    }
    assert!(store.reader().floor() > 50 * PIECE_ENTRIES);
    let (early, late) = (used[6..18].iter().max().unwrap(), used[30..].iter().max().unwrap());
    assert!(*late < early + early / 20, "{used:?}");
}

/// The disk must open at the old floor or the new, hold all above that, and finish the drop by itself. That holds even if
/// any one copy of the checkpoint or the snapshot rots too, or both of the checkpoint.
fn cut_the_power_at_every_step(floors: [u64; 2], act: impl Fn(&mut Store, &mut Model) -> io::Result<()>) {
    let (start, mut model) = (MemoryDisk::new(), Model::default());
    let mut store = create(&start).unwrap();
    short_run().into_iter().for_each(|step| model.apply(&mut store, step).unwrap());
    propose(&store, floors[0]);
    model
        .apply(&mut store, Step::Append(2000))
        .and_then(|()| model.apply(&mut store, Step::Publish))
        .unwrap();
    model.apply(&mut store, Step::Checkpoint).unwrap();
    for operations in 0.. {
        let (disk, mut model) = (start.snapshot(), model.clone());
        let mut store = open(&disk).unwrap().0;
        disk.fail_after(Some(operations));
        let has_ended = act(&mut store, &mut model).is_ok();
        let rots: [&[&str]; 6] = [
            &[],
            &[],
            &["checkpoint.a"],
            &["checkpoint.b"],
            &["checkpoint.a", "checkpoint.b", "snapshot.a"],
            &["checkpoint.a", "checkpoint.b", "snapshot.b"],
        ];
        for (seed, rotten) in (100 * operations..).zip(rots.into_iter().cycle().take(12)) {
            let disk = disk.snapshot();
            disk.power_cut(seed);
            if seed % 12 >= 6 {
                disk.fail_after(Some(seed % 19));
                _ = open(&disk);
                disk.power_cut(seed);
            }
            rotten.iter().for_each(|name| disk.flip(name, 60));
            let (mut store, recovered) = open(&disk).unwrap();
            let floor = store.reader().floor();
            if rotten.is_empty() {
                model.check_journal(&recovered);
                assert!(floor == floors[1] || floor == floors[0] && !has_ended, "{floor} after {operations}");
            }
            grow(&mut store, 1500).unwrap();
            check_held(&store);
            let first = floor / PIECE_ENTRIES / 5;
            assert!(
                disk.files().iter().all(
                    |(name, _)| !name.starts_with("log-") || name[4..10].parse::<u64>().unwrap() >= first
                )
            );
        }
        if has_ended {
            return assert!(operations > 15, "the run is too short to mean much");
        }
    }
}

#[test]
fn a_power_cut_at_every_step_of_a_drop_loses_nothing_above_the_floor() {
    cut_the_power_at_every_step([2 * PIECE_ENTRIES, 11 * PIECE_ENTRIES], |store, model| {
        propose(store, 11 * PIECE_ENTRIES);
        [Step::Append(600), Step::Publish, Step::Checkpoint]
            .into_iter()
            .try_for_each(|step| model.apply(store, step))
    });
}

#[test]
fn a_power_cut_at_every_step_of_adopting_a_snapshot_leaves_the_old_log_or_the_new() {
    for pieces in [14, 23] {
        let (tree, snapshot) = snapshot(pieces);
        cut_the_power_at_every_step([2 * PIECE_ENTRIES, tree.size()], |store, _| {
            store.adopt(&tree, &snapshot)
        });
    }
}

#[test]
fn a_blank_store_goes_on_from_a_snapshot_and_mends_its_index_there() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for pieces in [3, 5, 8, 17, 32] {
        let (disk, (tree, snapshot)) = (MemoryDisk::new(), snapshot(pieces));
        create(&disk).unwrap().adopt(&tree, &snapshot).unwrap();
        let (mut store, recovered) = open(&disk).unwrap();
        assert_eq!((recovered, store.frontier()), (Recovered::Sound(Vec::new()), &tree));
        grow(&mut store, random.random_range(6000..9000)).unwrap();
        check_whole(&store);
        for (name, _) in
            disk.files().iter().filter(|(name, _)| name.starts_with("log-") && !name.ends_with("entries"))
        {
            disk.delete(name);
        }
        let mut store = open(&disk).unwrap().0;
        check_whole(&store);
        propose(&store, tree.size() + 3000);
        grow(&mut store, 10).unwrap();
        assert!(store.reader().floor() > tree.size());
        check_whole(&store);
    }
}

#[test]
fn nothing_false_is_adopted_or_borrowed() {
    let (disk, (tree, snapshot)) = (MemoryDisk::new(), snapshot(7));
    let mut false_state = snapshot.clone();
    false_state.sensors[3].1.last += 1;
    assert!(create(&MemoryDisk::new()).unwrap().adopt(&tree, &false_state).is_err());
    let mut store = create(&disk).unwrap();
    store.adopt(&tree, &snapshot).and_then(|()| grow(&mut store, 900)).unwrap();

    let (reader, (entries, path)) = (store.reader(), archived(&tree, 1));
    let mut swapped = entries.clone();
    swapped.swap(0, 1);
    assert!(!reader.lend_piece(1, swapped, &path) && !reader.lend_piece(0, entries.clone(), &path));
    assert!(
        !reader.lend_piece(1, entries.clone(), &path[..1])
            && !reader.lend_piece(1, entries[1..].to_vec(), &path)
    );
    assert!(matches!(reader.receipt(600), Err(ReadError::Archived(_))));
    assert!(reader.lend_piece(1, entries.clone(), &path));
    assert!(!reader.lend_index(entries[0].sensor(), entries[0].number() + 1, PIECE_ENTRIES));
    assert_eq!(reader.receipt(600).unwrap().verify_path().ok(), Some(()));
}

#[test]
fn one_scan_finds_every_reading_of_a_lent_piece_and_takes_no_gap_on_trust() {
    let (disk, (tree, snapshot)) = (MemoryDisk::new(), snapshot(7));
    let mut store = create(&disk).unwrap();
    store.adopt(&tree, &snapshot).and_then(|()| grow(&mut store, 900)).unwrap();
    let (reader, (entries, path)) = (store.reader(), archived(&tree, 1));
    assert!(reader.lend_piece(1, entries.clone(), &path));

    let lent = Vec::from_iter(entries.iter().filter(|entry| entry.is_of_sensor()));
    let want =
        |entry: &Entry| Wanted { sensor: entry.sensor(), number: entry.first_number(), size: reader.size() };
    let answers = reader.scan(&Vec::from_iter(lent.iter().map(|entry| want(entry))));
    let expected = lent.iter().map(|entry| {
        let Wanted { sensor, number, .. } = want(entry);
        let own = HISTORY.of_sensor(sensor, reader.floor());
        let (index, holder) = own.iter().find(|(_, it)| it.number() >= number).unwrap();
        let is_shown = index / PIECE_ENTRIES == 1 && holder.gap().is_none();
        if is_shown { Ok(*index) } else { Err(ReadError::Archived(Want::Index(sensor, number))) }
    });
    let found = answers.into_values().map(|answer| answer.map(|found| found.index));
    assert_eq!(Vec::from_iter(found), Vec::from_iter(expected));
    assert!(entries.iter().any(|entry| entry.gap().is_some()));
}

#[test]
fn a_real_folder_skips_ten_years_and_takes_no_room_for_them() {
    let (folder, (_, mut snapshot)) = (tempfile::TempDir::new().unwrap(), snapshot(7));
    let size = (600 << 30) + 12_345 * PIECE_ENTRIES;
    snapshot.before =
        Frontier::at(size - snapshot.entries.len() as u64, |range| Some([range.end as u8; 32])).unwrap();
    let mut tree = snapshot.before.clone();
    snapshot.entries.iter().for_each(|entry| tree.push(entry.leaf()));
    let disk = || FolderDisk::open(folder.path()).unwrap();
    let mut store = Store::create(disk(), OWNER).unwrap();
    store.adopt(&tree, &snapshot).unwrap();
    store.append(&HISTORY.entries[3584..], &HISTORY.leaves[3584..]).unwrap();
    let head = Head { round: 9, size: store.frontier().size(), root: store.frontier().root() };
    store.publish(Seal { head, ..HISTORY.seal(0) }).and_then(|()| store.begin_checkpoint()).unwrap();
    drop(store);

    let reader = Store::open(disk(), OWNER).unwrap().0.reader();
    let receipt = reader.receipt(size + 3).unwrap();
    assert!(receipt.verify_path().is_ok() && receipt.entry == HISTORY.entries[3587]);
    assert_eq!(reader.find(receipt.entry.sensor(), receipt.entry.number()), Ok(Some(size + 3)));
    let blocks = folder.path().read_dir().unwrap().map(|file| file.unwrap().metadata().unwrap().blocks());
    assert!(512 * blocks.sum::<u64>() < 10 << 20);
}

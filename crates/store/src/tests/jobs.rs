//! Syncs and checkpoints that run beside the store's caller, and beside each other.

use std::sync::mpsc::{Receiver, channel};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_protocol::{Basis, Journal, Log, PIECE_ENTRIES, Read, Recovered};

use super::model::{Model, Step, append, check_log, create, open, publish, short_run};
use crate::{Job, MemoryDisk, Store};

/// A runner that a test moves on, one sync at a time.
struct Crank {
    queue: Receiver<Job>,
    job: Option<Job>,
}

impl Crank {
    fn turn(&mut self) {
        self.job = match self.job.take() {
            Some(job) => job.sync(),
            None => self.queue.try_recv().ok().and_then(Job::write),
        };
    }
}

/// A new store, and the runners of its syncs, its checkpoints and its segments.
fn cranked(disk: &MemoryDisk) -> (Store, [Crank; 3]) {
    let [(syncs, first), (checkpoints, second), (segments, third)] = [(); 3].map(|()| channel());
    let store = create(disk).unwrap().with_runners(syncs, checkpoints, segments);
    (store, [first, second, third].map(|queue| Crank { queue, job: None }))
}

/// A store none of whose work is done unless a test turns it: its syncs, checkpoints, segments, writes, reads and mends.
fn wholly_cranked(store: Store) -> (Store, [Crank; 6]) {
    let ends = [(); 6].map(|()| channel());
    let runner = |at: usize| ends[at].0.clone();
    let store = store.with_runners(runner(0), runner(1), runner(2));
    let store = store.with_log_runners(runner(3), runner(4), runner(5));
    (store, ends.map(|(_, queue)| Crank { queue, job: None }))
}

/// In every other run the writes' own runner hangs, so that only checkpoints write pieces.
#[test]
fn pieces_that_wait_for_their_writes_are_served_and_no_checkpoint_overtakes_them() {
    for seed in 0..4 {
        let (disk, mut model) = (MemoryDisk::new(), Model::default());
        let (mut store, mut cranks) = wholly_cranked(create(&disk).unwrap());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..30 {
            let (before, [_, is_checkpointed]) = (disk.counts(), model.poll(&mut store).unwrap());
            model.apply(&mut store, Step::Append(random.random_range(0..600))).unwrap();
            model.apply(&mut store, Step::Publish).unwrap();
            if is_checkpointed && random.random_bool(0.3) {
                model.apply(&mut store, Step::Checkpoint).unwrap();
            }
            assert_eq!(disk.counts(), before, "the caller reached the disk");
            (0..random.random_range(0..4)).for_each(|_| cranks[1].turn());
            if seed % 2 == 0 && random.random_bool(0.2) {
                cranks[3].turn();
            }
            check_log(&store);
            let (disk, mut model) = (disk.snapshot(), model.clone());
            model.poll(&mut store).unwrap();
            disk.power_cut(random.random());
            let (store, recovered) = open(&disk).unwrap();
            model.restarted(&store, &recovered);
            check_log(&store);
        }
    }
}

#[test]
fn a_log_whose_writes_hang_is_soon_backed_up_and_one_that_fails_stops_the_store() {
    let disk = MemoryDisk::new();
    let (mut store, [_, mut checkpoints, _, mut writes, ..]) = wholly_cranked(create(&disk).unwrap());
    append(&mut store, 32 * PIECE_ENTRIES).unwrap();
    assert!(store.is_backed_up() && store.oldest_write() == Some(0));
    writes.turn();
    store.poll_sync().unwrap();
    assert!(!store.is_backed_up() && store.oldest_write().is_none());

    append(&mut store, PIECE_ENTRIES).and_then(|()| store.begin_checkpoint()).unwrap();
    disk.fail_after(Some(0));
    writes.turn();
    disk.fail_after(None);
    (0..5).for_each(|_| checkpoints.turn());
    assert!(store.poll_checkpoint().is_err(), "a checkpoint went on after a failed write");
}

#[test]
fn old_pieces_are_read_and_mended_by_jobs() {
    let (disk, size) = (MemoryDisk::new(), 3 * PIECE_ENTRIES + 1);
    let mut store = create(&disk).unwrap();
    append(&mut store, size)
        .and_then(|()| publish(&mut store))
        .and_then(|()| store.begin_checkpoint())
        .unwrap();
    let (entries, proof) = store.piece(0..PIECE_ENTRIES, size).unwrap();
    disk.flip("log-000000.entries", 100);
    let (mut store, [.., mut reads, mut mends]) = wholly_cranked(open(&disk).unwrap().0);
    assert!(store.is_at_hand(size - 1..size, size) && !store.is_at_hand(0..PIECE_ENTRIES, size));

    let mended = Read::Proved(entries.clone(), proof);
    for (entries, expected) in
        [(Vec::from_iter(entries.iter().rev().cloned()), Read::Missing), (entries, mended)]
    {
        let before = disk.counts();
        assert!(!store.poll_mend(0, &entries, Basis::Agreement).unwrap());
        assert_eq!(store.poll_read(0..PIECE_ENTRIES, size).unwrap(), None);
        assert_eq!(disk.counts(), before, "the caller reached the disk");
        mends.turn();
        reads.turn();
        assert!(store.poll_mend(0, &entries, Basis::Agreement).unwrap());
        assert_eq!(store.poll_read(0..PIECE_ENTRIES, size).unwrap(), Some(expected));
    }
}

#[test]
fn a_power_cut_amid_a_sync_a_checkpoint_and_new_writes_loses_nothing() {
    for seed in 0..12 {
        let (disk, mut model) = (MemoryDisk::new(), Model::default());
        let (mut store, mut cranks) = cranked(&disk);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut steps = short_run().into_iter().peekable();
        let mut is_prune_due = false;
        while let Some(&step) = steps.peek() {
            let [is_synced, is_checkpointed] = model.poll(&mut store).unwrap();
            // As in the protocol, pruning waits for the checkpoint, and nothing waits for pruning.
            if is_checkpointed && std::mem::take(&mut is_prune_due) {
                model.apply(&mut store, Step::Prune).unwrap();
            }
            let is_free = match step {
                Step::Sync => is_synced,
                Step::Checkpoint => is_checkpointed,
                _ => true,
            };
            if is_free && random.random_bool(0.7) {
                match step {
                    Step::Prune => is_prune_due = true,
                    _ => model.apply(&mut store, step).unwrap(),
                }
                steps.next();
                continue;
            }
            cranks[[0, 0, 0, 1, 2][random.random_range(0..5)]].turn();
            let (disk, mut model) = (disk.snapshot(), model.clone());
            model.poll(&mut store).unwrap();
            disk.power_cut(random.random());
            let (store, recovered) = open(&disk).unwrap();
            model.restarted(&store, &recovered);
            check_log(&store);
        }
    }
}

#[test]
fn a_job_that_fails_or_is_dropped_stops_the_store() {
    for is_dropped in [false, true] {
        let disk = MemoryDisk::new();
        let (mut store, [mut syncs, _checkpoints, _segments]) = cranked(&disk);
        store.record(1, b"vote").and_then(|()| store.begin_sync()).unwrap();
        syncs.turn();
        assert!(!store.poll_sync().unwrap());
        if is_dropped {
            syncs.job = None;
        } else {
            disk.fail_after(Some(0));
            syncs.turn();
            disk.fail_after(None);
        }
        assert!(store.poll_sync().is_err());
        assert!(store.poll_sync().is_err() && store.begin_checkpoint().is_err(), "a failed store went on");
    }
}

/// Every vote waits for a batch, so a batch must not wait for the syncs that a new segment takes.
#[test]
fn a_batch_takes_two_syncs_however_long_the_next_segment_takes() {
    let disk = MemoryDisk::new();
    let (mut store, [mut syncs, _checkpoints, mut segments]) = cranked(&disk);
    let mut records = Vec::new();
    for batch in 0..200 {
        records.push(vec![batch; 700]);
        store.record(1, &records[usize::from(batch)]).and_then(|()| store.begin_sync()).unwrap();
        let before = disk.counts().syncs;
        while !store.poll_sync().unwrap() {
            syncs.turn();
        }
        assert!(batch == 0 || disk.counts().syncs == before + 2, "batch {batch}");
        if batch % 7 == 0 {
            segments.turn();
        }
        let disk = disk.snapshot();
        disk.power_cut(batch.into());
        assert_eq!(open(&disk).unwrap().1, Recovered::Sound(records.clone()));
    }
}

#[test]
fn a_segment_that_cannot_be_made_stops_the_store_at_its_next_poll() {
    let disk = MemoryDisk::new();
    let (mut store, [mut syncs, _checkpoints, mut segments]) = cranked(&disk);
    for _ in 0..2 {
        store.record(1, &[0; 3000]).and_then(|()| store.begin_sync()).unwrap();
        while !store.poll_sync().unwrap() {
            syncs.turn();
        }
    }
    disk.fail_after(Some(0));
    segments.turn();
    assert!(store.poll_sync().is_err());
}

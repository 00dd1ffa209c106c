//! Power cuts, kills and full disks: none may lose what was synced, or be taken for damage.

use std::io::ErrorKind;

use proptest::prelude::*;
use tidewatch_protocol::{Journal, Log, Recovered};

use super::model::{Model, Step, check_log, create, open, short_run};
use crate::{MemoryDisk, Store};

/// Runs `steps` on a new store whose disk fails after `operations`. Says whether all succeeded.
fn run_until_failure(steps: &[Step], operations: u64) -> (MemoryDisk, Model, bool) {
    let (disk, mut model) = (MemoryDisk::new(), Model::default());
    let mut store = create(&disk).unwrap();
    disk.fail_after(Some(operations));
    let finished = steps.iter().all(|&step| model.apply(&mut store, step).is_ok());
    (disk, model, finished)
}

fn restart(disk: &MemoryDisk, model: &mut Model) -> Store {
    let (store, recovered) = open(disk).unwrap();
    model.restarted(&store, &recovered);
    store
}

#[test]
fn a_power_cut_at_every_write_and_sync_loses_nothing() {
    for operations in 0.. {
        let (disk, model, finished) = run_until_failure(&short_run(), operations);
        for seed in 0..6 {
            let (disk, mut model) = (disk.snapshot(), model.clone());
            disk.power_cut(operations * 100 + seed);
            let store = restart(&disk, &mut model);
            check_log(&store);
            assert_eq!(store.reader().health().rebuilt_cells, 0, "the checkpoint came before its index");
        }
        if finished {
            return assert!(operations > 150, "the run is too short to mean much");
        }
    }
}

#[test]
fn a_second_cut_at_every_step_of_recovery_loses_nothing() {
    for operations in 0.. {
        let (disk, model, finished) = run_until_failure(&short_run(), operations);
        disk.power_cut(operations);
        for recovery_operations in 0.. {
            let disk = disk.snapshot();
            disk.fail_after(Some(recovery_operations));
            let recovered = open(&disk).is_ok();
            disk.power_cut(operations * 100 + recovery_operations);
            restart(&disk, &mut model.clone());
            if recovered {
                break;
            }
        }
        if finished {
            return;
        }
    }
}

/// A killed process leaves unsynced bytes that its successor can read, and may then vote on.
#[test]
fn what_a_restart_found_after_a_kill_survives_a_power_cut() {
    for operations in 0.. {
        let (disk, mut model, finished) = run_until_failure(&short_run(), operations);
        disk.fail_after(None);
        restart(&disk, &mut model);
        for seed in 0..4 {
            let disk = disk.snapshot();
            disk.power_cut(operations * 100 + seed);
            restart(&disk, &mut model.clone());
        }
        if finished {
            return;
        }
    }
}

#[test]
fn halves_of_two_torn_batches_never_make_a_whole() {
    let fresh = MemoryDisk::new();
    let mut store = create(&fresh).unwrap();
    store.record(1, &[0; 600]).and_then(|()| store.begin_sync()).unwrap();
    for seed in 0..5000 {
        let disk = fresh.snapshot();
        for life in 1..=2 {
            let mut store = open(&disk).unwrap().0;
            disk.fail_after(Some(1));
            store.record(1, &[life; 600]).and_then(|()| store.begin_sync()).unwrap_err();
            disk.power_cut(2 * seed + u64::from(life));
        }
        let Recovered::Sound(records) = open(&disk).unwrap().1 else {
            panic!("seed {seed} lost the journal")
        };
        assert!(records.iter().all(|record| *record == [record[0]; 600]), "seed {seed} mixed two records");
    }
}

#[test]
fn a_loss_is_reported_until_a_new_record_is_synced() {
    let (worn, _, _) = run_until_failure(&short_run(), u64::MAX);
    worn.delete("journal-0");
    worn.delete("journal-1");
    for (disk, seed) in [MemoryDisk::new(), worn].iter().flat_map(|disk| (0..8).map(move |seed| (disk, seed)))
    {
        for operations in 0.. {
            let disk = disk.snapshot();
            disk.fail_after(Some(operations));
            let noted = open(&disk).is_ok_and(|(mut store, recovered)| {
                assert_eq!(recovered, Recovered::Lost);
                store.begin_sync().is_ok() && store.record(1, b"lost").is_ok() && store.begin_sync().is_ok()
            });
            disk.power_cut(operations * 100 + seed);
            match open(&disk).unwrap().1 {
                Recovered::Lost => assert!(!noted),
                Recovered::Sound(records) => assert_eq!(records, [b"lost"]),
            }
            if noted {
                break;
            }
        }
    }
}

#[test]
fn a_full_disk_stops_the_store_with_advice_and_loses_nothing() {
    for capacity_bytes in (0..400_000).step_by(16_384) {
        let (disk, mut model) = (MemoryDisk::new(), Model::default());
        let mut store = create(&disk).unwrap();
        disk.set_capacity(Some(capacity_bytes));
        let error = short_run().into_iter().find_map(|step| model.apply(&mut store, step).err()).unwrap();
        assert_eq!(error.kind(), ErrorKind::StorageFull);
        assert!(error.to_string().contains("make room"), "{error}");
        disk.set_capacity(None);
        assert!(store.begin_sync().is_err() && store.begin_checkpoint().is_err(), "a failed store went on");

        let mut store = restart(&disk, &mut model);
        short_run().into_iter().for_each(|step| model.apply(&mut store, step).unwrap());
        check_log(&store);
    }
}

fn step() -> impl Strategy<Value = Step> {
    let longer = prop_oneof![9 => Just(0), 1 => 0..40u64];
    prop_oneof![
        6 => (0..1500usize, longer).prop_map(|(bytes, longer)| Step::Record(bytes, longer)),
        1 => (0..12_000usize).prop_map(|bytes| Step::Record(bytes, 0)),
        5 => Just(Step::Sync),
        3 => (0..700u64).prop_map(Step::Append),
        2 => Just(Step::Publish),
        2 => Just(Step::Checkpoint),
        2 => Just(Step::Prune),
    ]
}

/// Steps, the operations until the disk fails (maybe during recovery), and a power cut or else a kill.
fn life() -> impl Strategy<Value = (Vec<Step>, u64, Option<u64>)> {
    (prop::collection::vec(step(), 0..40), 0..70u64, any::<Option<u64>>())
}

proptest! {
    #[test]
    fn many_lives_keep_every_promise(lives in prop::collection::vec(life(), 1..10)) {
        let (disk, mut model) = (MemoryDisk::new(), Model::default());
        create(&disk).unwrap();
        for (steps, operations, power_cut) in lives {
            disk.fail_after(Some(operations));
            if let Ok((mut store, recovered)) = open(&disk) {
                model.restarted(&store, &recovered);
                if steps.iter().all(|&step| model.apply(&mut store, step).is_ok()) {
                    check_log(&store);
                }
            }
            disk.fail_after(None);
            power_cut.inspect(|&seed| disk.power_cut(seed));
        }
        check_log(&restart(&disk, &mut model));
    }
}

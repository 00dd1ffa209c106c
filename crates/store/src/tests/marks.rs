//! What marks prove, and a log that outgrows the sensors that its index was laid out for.

use tidewatch_proof::{Entry, Gap, Head, LogTime, Mark, Payload, Seal, SensorId};
use tidewatch_protocol::Log;

use super::model::{HISTORY, SENSORS, append, create, open, publish, scrub_all};
use crate::{MemoryDisk, ReadError, Store};

fn next_mark(index: u64) -> u64 {
    (index..).find(|&index| HISTORY.entries[index as usize].is_mark()).unwrap()
}

#[test]
fn proofs_are_of_the_seal_even_after_a_restart_in_the_midst_of_a_catch_up() {
    let (disk, size) = (MemoryDisk::new(), next_mark(3000) + 1);
    let mut store = create(&disk).unwrap();
    append(&mut store, 1000).and_then(|()| publish(&mut store)).unwrap();
    append(&mut store, size - 1000).unwrap();
    assert_eq!(store.reader().time_proof(7), Err(ReadError::NotSealed));
    assert_eq!(store.reader().state_proof(SensorId(0)), Err(ReadError::NotSealed));
    publish(&mut store).and_then(|()| append(&mut store, 2000)).unwrap();
    store.begin_checkpoint().unwrap();

    let reader = open(&disk).unwrap().0.reader();
    for sensor in (0..=SENSORS).map(SensorId) {
        let proof = reader.state_proof(sensor).unwrap();
        assert!(proof.verify_paths().is_ok());
        assert_eq!(proof.state.last, HISTORY.of_sensor(sensor, size).last().map_or(0, |it| it.1.number()));
    }
    for index in (0..size).step_by(37).chain([size - 1]) {
        let time = HISTORY.entries[next_mark(index) as usize].mark().unwrap().time;
        assert_eq!(reader.time_proof(index).unwrap().verify_paths(), Ok(time));
        assert_eq!(time == LogTime::NONE, index <= next_mark(0));
    }
    assert_eq!(reader.time_proof(size), Err(ReadError::NotSealed));
}

#[test]
fn sensors_that_are_enrolled_late_are_found_after_a_power_cut_and_any_loss_of_derived_files() {
    let sensor_at = |index: u64| SensorId([3, 200, 1000, 5000][(index % (1 + index / 3000).min(4)) as usize]);
    let gap = |index| Payload::Gap(Gap { sensor: sensor_at(index), from: 1, to: index + 1 });
    let entries = Vec::from_iter((0..70_000).map(|index| Entry::new(&gap(index), [0; 64]).unwrap()));
    let seal = |store: &mut Store| {
        let head = Head { round: 1, size: store.frontier().size(), root: store.frontier().root() };
        store.publish(Seal { head, ..HISTORY.seal(0) }).unwrap();
    };
    let sound = MemoryDisk::new();
    let mut store = create(&sound).unwrap();
    for run in entries.chunks(1000) {
        store.append(run, &Vec::from_iter(run.iter().map(Entry::leaf))).unwrap();
        store.begin_checkpoint().unwrap();
    }
    sound.power_cut(1);

    for lost in [&[][..], &[".table-"], &["checkpoint"], &["checkpoint", "snapshot", ".table-", ".index"]] {
        let disk = sound.snapshot();
        for (name, _) in disk.files().iter().filter(|(name, _)| lost.iter().any(|it| name.contains(it))) {
            disk.delete(name);
        }
        let mut store = open(&disk).unwrap().0;
        seal(&mut store);
        scrub_all(&store);
        assert_eq!(store.reader().health().rebuilt_cells > 0, lost == [".table-"]);
        for index in (0..69_000).step_by(751) {
            assert_eq!(store.reader().find(sensor_at(index), index + 1), Ok(Some(index)), "{lost:?}");
        }
        let first = store.reader().recent(SensorId(5000), 9010, 9).unwrap().entries;
        assert_eq!(Vec::from_iter(first.iter().map(|(index, _)| *index)), [9003, 9007]);
    }
}

#[test]
fn a_time_proof_has_the_first_mark_that_dates_its_round_however_long_the_clocks_stood_still() {
    let mut store = create(&MemoryDisk::new()).unwrap();
    let dated =
        |round: u64| if (100..9000).contains(&round) { 95 } else { (round - round % 7).saturating_sub(3) };
    let marks = Vec::from_iter((1..=10_000).map(|round: u64| {
        Mark { round, dated: dated(round), previous: round.checked_sub(2), ..Mark::default() }.to_entry()
    }));
    store.append(&marks, &Vec::from_iter(marks.iter().map(Entry::leaf))).unwrap();
    let head = Head { round: 10_000, size: 10_000, root: store.frontier().root() };
    store.publish(Seal { head, ..HISTORY.seal(0) }).unwrap();
    for round in (1..=10_000).step_by(13).chain(9_990..=10_000) {
        let proof = store.reader().time_proof(round - 1).unwrap();
        assert!(proof.verify_paths().is_ok());
        let first = (round..=10_000).find(|&later| dated(later) >= round);
        assert_eq!(proof.later.map(|later| later.entry.number()), first, "{round}");
    }
}

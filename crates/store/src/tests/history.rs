//! One sensor's entries, and the past states that prove them.

use tidewatch_disk::Disk;
use tidewatch_proof::{Dated, Entry, LogTime, SensorId, StateProof};
use tidewatch_protocol::Log;

use super::model::{GEOMETRY, HISTORY, SENSORS, append, create_with, open, publish};
use crate::geometry::Geometry;
use crate::{MemoryDisk, Reader, Store};

fn logged(disk: &MemoryDisk) -> Reader {
    log_history(&mut create_with(disk, Geometry { state_entries: 8, ..GEOMETRY }).unwrap())
}

fn log_history(store: &mut Store) -> Reader {
    let size = HISTORY.entries.iter().rposition(Entry::is_mark).unwrap() as u64 + 1;
    while let left @ 1.. = size - store.frontier().size() {
        append(store, left.min(300)).unwrap();
    }
    publish(store).and_then(|()| store.begin_checkpoint()).unwrap();
    store.reader()
}

fn time_of(index: u64) -> LogTime {
    HISTORY.entries[index as usize..].iter().find_map(Entry::mark).unwrap().time
}

fn read(reader: &Reader, sensor: SensorId, mut indices: std::ops::Range<u64>, limit: usize) -> Vec<Dated> {
    let mut found = Vec::new();
    while !indices.is_empty() {
        let run = reader.dated(sensor, indices.clone(), limit).unwrap();
        assert!(run.next > indices.start && run.entries.len() <= limit);
        indices.start = run.next;
        found.extend(run.entries);
    }
    found
}

#[test]
fn loud_quiet_and_silent_sensors_get_all_their_entries_with_their_times() {
    let reader = logged(&MemoryDisk::new());
    let size = reader.size();
    for sensor in [0, 45, 55, 66, SENSORS - 1, 9000].map(SensorId) {
        for (indices, limit) in [(0..size, 4096), (700..20_001, 7), (size - 900..size, 1), (5..5, 1)] {
            let own = HISTORY.of_sensor(sensor, size).into_iter().filter(|it| indices.contains(&it.0));
            let own = Vec::from_iter(own.map(|(index, entry)| Dated { index, time: time_of(index), entry }));
            assert_eq!(read(&reader, sensor, indices, limit), own);
        }
    }
    for time in [1, 2, 77, 9999].map(LogTime::from_bits) {
        assert_eq!(reader.index_at(time), Ok((0..size).find(|&it| time_of(it) >= time).unwrap_or(size)));
    }
}

/// A crash can lose the log's end and spare the files of states, so the same marks are passed again.
#[test]
fn states_that_are_written_again_keep_their_order() {
    let (once, twice) = (MemoryDisk::new(), MemoryDisk::new());
    let fresh = logged(&once);
    let mut store = create_with(&twice, Geometry { state_entries: 8, ..GEOMETRY }).unwrap();
    for (name, size) in once.files().iter().filter(|(name, _)| name.ends_with(".states")) {
        let mut bytes = vec![0; *size as usize];
        once.create(name).unwrap().read_at(0, &mut bytes).unwrap();
        twice.create(name).unwrap().write_at(0, &bytes).unwrap();
    }
    let again = log_history(&mut store);
    for index in (0..fresh.size()).step_by(499) {
        let before = |reader: &Reader| reader.anchor_before(index).map(|(at, _)| at);
        assert_eq!(before(&again), before(&fresh));
    }
    assert!(twice.files() == once.files());
}

#[test]
fn kept_states_enclose_any_index_and_their_loss_only_widens_the_stretch() {
    let (disk, sensor) = (MemoryDisk::new(), SensorId(3));
    let width_around = |reader: &Reader, index| {
        let start: StateProof = reader.state_before(sensor, index).unwrap().unwrap();
        let end = reader.state_from(sensor, index).unwrap();
        assert!(start.mark.index < index && index <= end.mark.index && end.verify_past_paths().is_ok());
        let between = read(reader, sensor, start.mark.index..end.mark.index, 4096);
        let reached = between.iter().fold(start.state, |state, it| state.after(it.index, it.time, &it.entry));
        assert_eq!(reached, end.state);
        end.mark.index - start.mark.index
    };
    let reader = logged(&disk);
    assert!((4000..reader.size()).step_by(1999).all(|index| width_around(&reader, index) < 2048));
    assert_eq!(reader.state_before(sensor, 1000), Ok(None));

    disk.delete("log-000004.states");
    assert!(width_around(&open(&disk).unwrap().0.reader(), 11_000) > 2560);
}

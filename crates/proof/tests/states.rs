//! Marks and the sensors' states, against a model that is spelled out as `docs/formats.md` has it.
#![cfg(test)]

use std::collections::BTreeMap;

use sha2::{Digest, Sha256};
use tidewatch_proof::*;

const SENSORS: [u32; 6] = [0, 1, 2, 77, 4095, (1 << 20) - 1];

/// Three rounds of a release without marks, and then twenty with them.
fn log() -> (Vec<Entry>, LogState) {
    let (mut log, mut state, mut numbers) = (Vec::new(), LogState::default(), BTreeMap::new());
    for round in 1..24 {
        let sensors = (0..round % 7).map(|turn| SensorId(SENSORS[(round + turn * turn) as usize % 6]));
        let mut entries = Vec::from_iter(sensors.map(|sensor| {
            let last = numbers.entry(sensor).or_insert(0);
            *last += round;
            Entry::new(&Payload::Gap(Gap { sensor, from: *last + 1 - round, to: *last }), [9; 64]).unwrap()
        }));
        if round <= 3 {
            state.extend(log.len() as u64, &entries);
        } else {
            let mark = Mark { round, time: LogTime::new(1, 5 * round).unwrap(), ..Mark::default() };
            entries.extend((round == 9).then(|| Entry::new_order(1, &[1; 82]).unwrap()));
            state.end_round(log.len() as u64, &mut entries, mark, &[7; 32]);
        }
        log.extend(entries);
    }
    (log, state)
}

fn model(log: &[Entry]) -> BTreeMap<u32, SensorState> {
    let hash = |parts: &[&[u8]]| -> Hash { Sha256::digest(parts.concat()).into() };
    let mut states = BTreeMap::<_, SensorState>::new();
    for (at, entry) in log.iter().enumerate().filter(|(_, entry)| entry.is_of_sensor()) {
        let (state, payload) = (states.entry(entry.sensor().0).or_default(), entry.payload_bytes());
        state.last = entry.number();
        if log[..at].iter().any(Entry::is_mark) {
            let time = log[at..].iter().find_map(Entry::mark).unwrap().time.to_bits();
            state.index = at as u64;
            state.chain =
                hash(&[&[3], &state.chain, &state.index.to_le_bytes(), &time.to_le_bytes(), payload]);
            state.payload_chain = hash(&[&[2], &state.payload_chain, payload]);
        }
    }
    states
}

#[test]
fn a_reader_comes_to_the_writers_states_wherever_its_pages_end() {
    let (log, written) = log();
    let expected = Vec::from_iter(model(&log).into_iter().map(|(id, state)| (SensorId(id), state)));
    assert_eq!(written.sensors.to_vec(), expected);
    for length in 1..=log.len() {
        let mut read = LogState::default();
        (0..).step_by(length).zip(log.chunks(length)).for_each(|(start, page)| read.extend(start, page));
        assert_eq!((&read.mark, read.sensors.root()), (&written.mark, written.sensors.root()), "{length}");
    }
    assert_eq!(StateTree::from_iter(expected).root(), written.sensors.root());
}

#[test]
fn a_check_finds_any_entry_that_is_left_out_after_the_first_mark() {
    let (log, _) = log();
    let check = |log: &[Entry]| {
        let mut state = LogState::default();
        (0..).zip(log).try_for_each(|(index, entry)| state.check(index, entry))
    };
    assert_eq!(check(&log), Ok(()));
    for at in log.iter().position(Entry::is_mark).unwrap()..log.len() - 1 {
        assert!(check(&[&log[..at], &log[at + 1..]].concat()).is_err(), "{at}");
    }
}

#[test]
fn a_path_proves_one_state_of_one_sensor_even_if_it_has_no_entries() {
    let tree = log().1.sensors;
    for sensor in SENSORS.into_iter().chain([3, 5000]).map(SensorId) {
        let (state, path) = (tree.get(sensor), tree.path(sensor));
        let holds =
            |sensor, state, path: &[Hash]| StateTree::root_by_path(sensor, &state, path) == Some(tree.root());
        assert!(holds(sensor, state, &path));
        assert!(!holds(sensor, SensorState { last: state.last + 1, ..state }, &path));
        assert!(!holds(SensorId(sensor.0 + (1 << 20)), state, &path));
        assert!(!holds(sensor, state, &[path.clone(), vec![[0; 32]; 21]].concat()));
        if state.last > 0 {
            assert!(
                !holds(SensorId(sensor.0 ^ 1), state, &path) && !holds(sensor, SensorState::default(), &path)
            );
        }
    }
}

#[test]
fn log_times_rise_with_their_era_and_give_spans_only_within_one() {
    let time = |era, seconds| LogTime::new(era, seconds).unwrap();
    assert!(LogTime::NONE < time(0, 1) && time(0, LogTime::SECONDS_MAX) < time(1, 1));
    assert_eq!([LogTime::new(1, 0), LogTime::new(0, 1 << 48)], [None; 2]);
    let spans =
        [time(1, 10), time(1, 30), time(0, 10), LogTime::NONE].map(|it| time(1, 25).seconds_since(it));
    assert_eq!(spans, [Some(15), None, None, None]);
}

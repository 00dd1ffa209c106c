//! What a node sends to a light follower.

use std::sync::LazyLock;

use tidewatch_client::api::Updated;
use tidewatch_proof::{Cursor, Entry, Extract, LogState, LogTime, Mark, SensorId, Update};
use tidewatch_protocol::Log;
use tidewatch_puppet::head;
use tidewatch_store::{Interest, MemoryDisk, Owner, Store};

use crate::{TRUTH, encode};

const SENSORS: [SensorId; 2] = [SensorId(0), SensorId(3)];

/// The opening at a log's first mark, and the update from there to its end.
static UPDATES: LazyLock<[Update; 2]> = LazyLock::new(|| {
    let (mut log, mut state) = (Vec::new(), LogState::default());
    for (round, entry) in (1..).zip(&TRUTH.log) {
        let mark = Mark { round, time: LogTime::from_bits(50 * round), ..Mark::default() };
        let mut entries = vec![entry.clone()];
        state.end_round(log.len() as u64, &mut entries, mark, &[0; 32]);
        log.extend(entries);
    }
    let owner = Owner { network: [0; 32], key: [0; 32], first_place: None };
    let mut store = Store::create(MemoryDisk::new(), owner).expect("a store in memory");
    store.append(&log, &Vec::from_iter(log.iter().map(Entry::leaf))).expect("memory");
    store.publish(TRUTH.valley.seal(head(3, &log))).expect("memory");
    let (reader, interest) = (
        store.reader(),
        Interest { sensors: SENSORS.into(), from: 1, start: 1, steps: Default::default(), limit: 500 },
    );
    let update = reader.newest_anchor().and_then(|anchor| {
        reader.update(&interest, &tidewatch_store::Leg::to(&anchor, &interest.sensors), None)
    });
    [reader.opening(&SENSORS, None), update].map(|it| it.expect("the log has marks"))
});

/// Whatever is proved under the true seal has all the true readings up to its end, and no others.
pub(crate) fn run(bytes: &[u8]) -> bool {
    let Ok(answer) = borsh::from_slice::<Updated>(bytes) else { return false };
    answer.epoch();
    let (Updated::Update(update), [opening, truth]) = (answer, &*UPDATES) else { return true };
    assert_eq!(update.holder_of(&[1; 32]).filter(|_| update.marks == truth.marks), None);
    _ = Cursor::open(&SENSORS, &update);
    let cursor = Cursor::open(&SENSORS, opening).expect("a true opening");
    if let Ok((_, extract)) = cursor.after(&update, 0)
        && update.states.is_some()
        && update.seal.head == truth.seal.head
    {
        let (end, (_, all)) = (extract.end(), cursor.after(truth, 0).expect("a true update"));
        let readings = |it: Extract| {
            Vec::from_iter(it.entries.into_iter().filter(|it| it.entry.is_of_sensor() && it.index < end))
        };
        assert_eq!(readings(extract), readings(all));
    }
    true
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    UPDATES.iter().map(|update| encode(&Updated::Update(Box::new(update.clone())))).collect()
}

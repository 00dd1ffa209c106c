//! Proofs that rest on marks: evidence, states, times and snapshots.

use std::sync::LazyLock;

use tidewatch_archive::MadeUpLog;
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{
    Change, Dated, Entry, Evidence, History, LogState, LogTime, NodeId, NodeRecord, SensorId, Snapshot,
    SpanClock, StateProof, Stretch, TimeProof, TimeSpan, Valley,
};

use crate::encode;
use crate::wire::{json, to_json};

const SENSORS: u32 = 4;
/// The log has an opening mark, a reading of each sensor, and then this mark.
pub(crate) const ROUND_END: u64 = SENSORS as u64 + 1;

/// A little over one piece, in which a node is replaced.
pub(crate) static LOG: LazyLock<MadeUpLog> = LazyLock::new(|| {
    let valley =
        Valley::new([1; 32], 4, SENSORS as usize).and_then(|it| it.with_authority(&[1; 32], 2, None));
    let mut log = MadeUpLog::new(valley.expect("a valley"), 1_800_000_000);
    log.grow_to(500, 0..SENSORS);
    let heir = Valley::node_secret(&[1; 32], NodeId(4));
    let record = NodeRecord { keys: heir.public(), ..log.valley.roster.nodes()[3].clone() };
    log.enact(&Change { nodes: [(NodeId(3), record)].into(), ..Change::to(&log.valley.roster) });
    log.valley.nodes[3] = heir;
    log.grow_to(520, 0..SENSORS);
    log
});

/// Whatever verifies says only what is true of the log.
pub(crate) fn run(bytes: &[u8]) -> bool {
    let roster = &LOG.valley.roster;
    let evidence = json::<Evidence>(bytes).filter(|it| it.verify(roster).is_ok()).inspect(|evidence| {
        for History { sensor, stretches, .. } in &evidence.histories {
            stretches.iter().for_each(|it| assert_eq!(it.entries, dated(*sensor, it.indices())));
        }
    });
    let state = borsh::from_slice::<StateProof>(bytes).ok().filter(|it| it.verify(roster).is_ok());
    let state = state.inspect(|it| assert_eq!(it.state, state_at(it.mark.index).sensors.get(it.sensor)));
    let time = borsh::from_slice::<TimeProof>(bytes).ok().and_then(|proof| {
        proof.verify(roster).ok().inspect(|&time| assert_eq!(time, time_of(proof.receipt.index)))
    });
    let snapshot = borsh::from_slice::<Snapshot>(bytes).ok();
    let snapshot = snapshot.and_then(|it| it.state_after(&tree(ROUND_END + 1)).ok()).inspect(|it| {
        assert!(it.mark.is_none() || it.sensors.to_vec() == state_at(ROUND_END).sensors.to_vec());
    });
    evidence.is_some() || state.is_some() || time.is_some() || snapshot.is_some()
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let (sensor, mark) = (SensorId(0), LOG.receipt(ROUND_END));
    let stretch =
        Stretch { entries: dated(sensor, 0..ROUND_END), ..Stretch::between(None, state_proof(ROUND_END)) };
    let histories = vec![History { sensor, stretches: vec![stretch], times: Vec::new() }];
    let span = TimeSpan::new(SpanClock::Gauge, 0, None);
    let (entries, sensors) = (vec![mark.entry.clone()], state_at(ROUND_END).sensors.to_vec());
    vec![
        to_json(&Evidence { span, as_of: mark.clone(), histories, changes: Vec::new() }),
        encode(&state_proof(LOG.size() - 1)),
        encode(&TimeProof { receipt: LOG.receipt(1), mark, later: Some(LOG.receipt(2 * ROUND_END)) }),
        encode(&Snapshot { before: tree(ROUND_END), entries, sensors, first_mark: Some(0) }),
    ]
}

/// Sensor 0's, at the mark with this index.
pub(crate) fn state_proof(mark: u64) -> StateProof {
    let (sensor, states) = (SensorId(0), state_at(mark).sensors);
    StateProof { sensor, state: states.get(sensor), path: states.path(sensor), mark: LOG.receipt(mark) }
}

fn state_at(mark: u64) -> LogState {
    LogState::default().after(0, &LOG.entries[..=mark as usize])
}

fn tree(size: u64) -> Frontier {
    let mut tree = Frontier::default();
    LOG.entries[..size as usize].iter().for_each(|entry| tree.push(entry.leaf()));
    tree
}

fn time_of(index: u64) -> LogTime {
    LOG.entries[index as usize..].iter().find_map(Entry::mark).expect("a mark ends the log").time
}

fn dated(sensor: SensorId, indices: std::ops::Range<u64>) -> Vec<Dated> {
    let date = |index| Dated { index, time: time_of(index), entry: LOG.entries[index as usize].clone() };
    indices.map(date).filter(|it| it.entry.is_of_sensor() && it.entry.sensor() == sensor).collect()
}

//! What light followers have passed on, held against the whole log.

use std::collections::{BTreeSet, HashMap};

use tidewatch_proof::{Dated, Entry, SensorId};

use crate::record::Followed;

/// All that one follower has passed on.
#[derive(Clone)]
pub(crate) struct Sightings {
    pub(crate) followed: Followed,
    /// A hash chain over its entries, with their indices and log times.
    digest: [u8; 32],
}

/// The log's entries by sensor, with their log times.
pub(super) struct BySensor(HashMap<SensorId, Vec<Dated>>);

impl Sightings {
    pub(crate) fn of(sensors: BTreeSet<SensorId>) -> Self {
        Self { followed: Followed { sensors, views: Vec::new(), bytes: 0 }, digest: [0; 32] }
    }

    pub(crate) fn add(&mut self, Dated { index, time, entry }: &Dated) {
        if entry.is_of_sensor() {
            let link = borsh::to_vec(&(self.digest, index, time, entry.payload_bytes()));
            self.digest = blake3::hash(&link.expect("a vector takes any write")).into();
        }
    }

    /// Whether it has had exactly its sensors' entries, as far as it has come.
    pub(super) fn agrees_with(&self, log: &BySensor) -> bool {
        let (sensors, next) =
            (&self.followed.sensors, self.followed.views.last().map_or(0, |view| view.next));
        let mut due = Vec::from_iter(sensors.iter().filter_map(|it| log.0.get(it)).flatten());
        due.retain(|it| it.index < next);
        due.sort_by_key(|it| it.index);
        let mut truth = Self::of(BTreeSet::new());
        due.into_iter().for_each(|dated| truth.add(dated));
        truth.digest == self.digest
    }
}

impl BySensor {
    pub(super) fn new(log: &[Entry], wanted: &[Sightings]) -> Self {
        let sensors = wanted.iter().flat_map(|it| &it.followed.sensors);
        let mut lists = HashMap::from_iter(sensors.map(|&sensor| (sensor, Vec::new())));
        let mut time = Default::default();
        for (index, entry) in log.iter().enumerate().rev() {
            time = entry.mark().map_or(time, |mark| mark.time);
            if let Some(list) = lists.get_mut(&entry.sensor()) {
                list.push(Dated { index: index as u64, time, entry: entry.clone() });
            }
        }
        Self(lists)
    }
}

#[test]
fn a_follower_that_lacks_an_entry_or_misdates_it_is_found_out() {
    use tidewatch_proof::{Gap, LogTime, Mark, Payload};

    let entry = Entry::new(&Payload::Gap(Gap { sensor: SensorId(2), from: 1, to: 1 }), [0; 64]).unwrap();
    let log = [entry.clone(), Mark { round: 1, time: LogTime::from_bits(5), ..Mark::default() }.to_entry()];
    let agrees = |times: &[u64]| {
        let mut seen = Sightings::of([SensorId(2)].into());
        seen.followed.views.push(crate::record::View { at: 0, next: 2, complete_at: None });
        for &time in times {
            seen.add(&Dated { index: 0, time: LogTime::from_bits(time), entry: entry.clone() });
        }
        seen.agrees_with(&BySensor::new(&log, std::slice::from_ref(&seen)))
    };
    assert_eq!([&[5][..], &[], &[10], &[5, 5]].map(agrees), [true, false, false, false]);
}

//! The newest unsealed readings of the sensors that followers ask for. They are held in memory, and the protocol never sees them.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tidewatch_client::api::{UNSEALED_EACH_MAX, UNSEALED_PAGE_MAX, UnsealedPage};
use tidewatch_proof::{SensorId, Unsealed};

/// How long after a follower's last request its sensors' readings are taken.
const WANTED_FOR: Duration = Duration::from_secs(120);
/// At about 2 kB each. Beyond that, the one that has been quiet longest makes room.
const SENSORS_MAX: usize = 2_048;

#[derive(Default)]
pub(crate) struct Board {
    /// When each sensor was last asked for. `None` stands for all.
    asked: BTreeMap<Option<SensorId>, Instant>,
    /// By rising number, each with the cursor at which it came.
    held: BTreeMap<SensorId, VecDeque<(u64, Unsealed)>>,
    cursor: u64,
    /// That of the roster whose keys have signed all that is held.
    epoch: u32,
}

impl Board {
    /// A follower may come with a cursor from before a restart, so each run begins at another.
    pub(crate) fn new(cursor: u64) -> Self {
        Self { cursor, ..Self::default() }
    }

    pub(crate) fn enter(&mut self, epoch: u32) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.held.clear();
        }
    }

    pub(crate) fn is_wanted(&self, sensor: SensorId) -> bool {
        [None, Some(sensor)].iter().filter_map(|key| self.asked.get(key)).any(|at| at.elapsed() < WANTED_FOR)
    }

    /// Whether it would be kept. Old readings that a stranger hands in again push no newer one out.
    pub(crate) fn lacks(&self, new: &Unsealed) -> bool {
        let (sensor, number) = (new.entry().sensor(), new.entry().number());
        let has_room = |held: &VecDeque<(u64, Unsealed)>| {
            (held.len() < UNSEALED_EACH_MAX || held[0].1.entry().number() < number)
                && held.iter().all(|(_, old)| old.entry().payload_bytes() != new.entry().payload_bytes())
        };
        self.is_wanted(sensor) && self.held.get(&sensor).is_none_or(has_room)
    }

    pub(crate) fn add(&mut self, new: Unsealed) {
        self.cursor += 1;
        let held = self.held.entry(new.entry().sensor()).or_default();
        if held.len() == UNSEALED_EACH_MAX {
            held.pop_front();
        }
        let place = held.partition_point(|(_, old)| old.entry().number() <= new.entry().number());
        held.insert(place, (self.cursor, new));
        if self.held.len() > SENSORS_MAX
            && let Some((&quietest, _)) = self.held.iter().min_by_key(|(_, held)| held.back().map(|it| it.0))
        {
            self.held.remove(&quietest);
        }
    }

    /// What has come of these sensors, or of all if there are none, after a cursor, and is above their `last` numbers.
    pub(crate) fn page(
        &mut self,
        sensors: &[SensorId],
        after: u64,
        last: impl Fn(SensorId) -> u64,
    ) -> UnsealedPage {
        let keys = sensors.iter().copied().map(Some).chain(sensors.is_empty().then_some(None));
        self.asked.extend(keys.map(|key| (key, Instant::now())));
        let after = if after <= self.cursor { after } else { 0 };
        let all = self.held.values().take_while(|_| sensors.is_empty());
        let held = sensors.iter().filter_map(|sensor| self.held.get(sensor)).chain(all).flatten();
        let mut found = Vec::from_iter(
            held.filter(|(at, it)| *at > after && it.entry().number() > last(it.entry().sensor())),
        );
        found.sort_unstable_by_key(|(at, _)| *at);
        // A page that cannot hold all leaves the rest for the next, so that no sensor is passed over.
        let cursor = found.get(UNSEALED_PAGE_MAX).map_or(self.cursor, |(at, _)| at - 1);
        let unsealed = found.iter().take(UNSEALED_PAGE_MAX).rev().map(|(_, it)| it.clone()).collect();
        UnsealedPage { unsealed, cursor }
    }
}

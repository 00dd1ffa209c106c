//! Where each sensor has readings that were dated further ahead of their log time than a search allows for.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_client::api::AHEAD_PLACES_MAX;
use tidewatch_proof::{Entry, Hash, SensorId, TimeSpan};

/// It has every such reading below `next`, apart from those that are `unread`.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Index {
    /// By rising first index.
    patches: BTreeMap<SensorId, Vec<Patch>>,
    pub(super) next: u64,
    /// The leaf before `next`. A mark's covers all earlier readings, so it tells this log from any other.
    pub(super) last_leaf: Hash,
    /// Entries that only the archives had when their turn came.
    pub(super) unread: Range<u64>,
}

/// The least and the greatest index and date of some readings.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Patch {
    indices: [u64; 2],
    dates: [u64; 2],
}

/// A pass over the log. An entry has the log time of the next mark, and waits here for it.
#[derive(Default)]
pub(super) struct Pass {
    pub(super) next: u64,
    undated: Vec<(SensorId, Patch)>,
    ahead: Vec<(SensorId, Patch)>,
    /// The last entry after which none was waiting.
    settled: Option<(u64, Entry)>,
}

impl Pass {
    pub(super) fn from(next: u64) -> Self {
        Self { next, ..Self::default() }
    }

    /// Entries before the first mark have no log time, so any date is ahead of it.
    pub(super) fn take(&mut self, index: u64, entry: Entry, first_mark: u64) {
        self.next = index + 1;
        if let Some(first) = entry.first_time_ms() {
            let widen = |[least, most]: [u64; 2], date: u64| [least.min(date), most.max(date)];
            let dates = match entry.is_pack() {
                true => entry.readings().map(|it| it.time_ms).fold([first; 2], widen),
                false => [first; 2],
            };
            self.undated.push((entry.sensor(), Patch { indices: [index; 2], dates }));
        }
        if entry.is_mark() || index < first_mark {
            let logged_ms = entry.mark().and_then(|mark| mark.time.unix_ms()).unwrap_or(0);
            let limit = logged_ms.saturating_add(TimeSpan::ZONES_MS);
            self.ahead.extend(self.undated.drain(..).filter(|(_, it)| it.dates[1] > limit));
            self.settled = Some((index, entry));
        }
    }
}

impl Index {
    /// Takes what a pass has found. It began at `next`, or at the start of `unread`.
    pub(super) fn absorb(&mut self, pass: &mut Pass, is_of_unread: bool) {
        pass.ahead.drain(..).for_each(|(sensor, patch)| self.add(sensor, patch));
        match pass.settled.take() {
            Some((index, _)) if is_of_unread => self.unread.start = self.unread.end.min(index + 1),
            Some((index, entry)) => (self.next, self.last_leaf) = (index + 1, entry.leaf()),
            None => {}
        }
    }

    /// Leaves the entries from `next` up to the log's floor unread.
    pub(super) fn skip_to(&mut self, floor: u64) {
        self.unread = if self.unread.is_empty() { self.next } else { self.unread.start }..floor;
        self.next = floor;
    }

    /// Whether it knows all entries below this index.
    pub(super) fn covers(&self, to: u64) -> bool {
        to <= self.next && (self.unread.is_empty() || to <= self.unread.start)
    }

    /// The ranges below `to` that may hold a sensor's readings with these dates.
    pub(super) fn places(&self, sensor: SensorId, dates: &RangeInclusive<u64>, to: u64) -> Vec<[u64; 2]> {
        let fits =
            |it: &&Patch| it.indices[0] < to && it.dates[0] <= *dates.end() && it.dates[1] >= *dates.start();
        let own = self.patches.get(&sensor).into_iter().flatten();
        own.filter(fits).map(|it| [it.indices[0], to.min(it.indices[1] + 1)]).collect()
    }

    /// A sensor with too many has those two neighbours joined that cost searches the least. So a clock that is years
    /// ahead for ever takes no more room than any other.
    fn add(&mut self, sensor: SensorId, patch: Patch) {
        let own = self.patches.entry(sensor).or_default();
        own.reserve_exact(1);
        own.insert(own.partition_point(|it| it.indices <= patch.indices), patch);
        if own.len() > AHEAD_PLACES_MAX {
            let area = |pair: &[Patch]| pair[0].with(pair[1]).area();
            let best = own.windows(2).map(area).enumerate().min_by(|a, b| a.1.total_cmp(&b.1));
            let place = best.map_or(0, |(place, _)| place);
            let second = own.remove(place + 1);
            own[place] = own[place].with(second);
        }
    }
}

impl Patch {
    fn with(self, other: Self) -> Self {
        let join = |a: [u64; 2], b: [u64; 2]| [a[0].min(b[0]), a[1].max(b[1])];
        Self { indices: join(self.indices, other.indices), dates: join(self.dates, other.dates) }
    }

    /// What a search of it costs, times the chance that a day's span meets it.
    fn area(self) -> f64 {
        ((self.indices[1] - self.indices[0]) as f64 + 1.0)
            * ((self.dates[1] - self.dates[0]) as f64 + TimeSpan::ZONES_MS as f64)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const GAUGE: SensorId = SensorId(3);

    fn of(readings: impl IntoIterator<Item = (u64, u64)>) -> Index {
        let mut index = Index::default();
        for (at, date) in readings {
            index.add(GAUGE, Patch { indices: [at; 2], dates: [date; 2] });
        }
        index
    }

    #[test]
    fn every_reading_is_in_a_place_for_its_date_in_whatever_order_they_are_added() {
        for mut rng in (0..50).map(SmallRng::seed_from_u64) {
            let draw = |_| (rng.random_range(0..5_000), rng.random::<u64>() >> rng.random_range(0..40));
            let readings = Vec::from_iter((0..200).map(draw));
            let index = of(readings.clone());
            for (at, date) in readings {
                let places = index.places(GAUGE, &(date..=date), at + 1);
                assert!(places.len() <= AHEAD_PLACES_MAX && places.iter().any(|it| it[1] == at + 1));
            }
        }
    }

    #[test]
    fn a_million_readings_that_are_years_ahead_are_searched_only_in_part() {
        let date = |number: u64| 2_000_000_000_000 + 2_000 * number;
        let index = of((0..1_000_000).map(|number| (4_000 * number, date(number))));
        let searched = |ms| -> u64 {
            index
                .places(GAUGE, &(ms..=ms), u64::MAX)
                .iter()
                .map(|[from, to]| (to - from).div_ceil(4_000))
                .sum()
        };
        assert_eq!(searched(date(0) - 1), 0);
        assert!((0..1_000).all(|step| (1..150_000).contains(&searched(date(1_000 * step)))));
    }
}

//! Finding the readings that backfills overtook before the node started, or while it was far behind.

use std::time::{Duration, Instant};

use tidewatch_proof::{Entry, SensorId};

use super::Reader;
use super::dates::{AHEAD_MS_MAX, BACKFILL_MS_MAX, Recall};
use super::view::Latest;

/// A call begins no further step after this, and the next goes on from there.
const SEARCH_TIME: Duration = Duration::from_millis(200);
const STEP_READINGS: usize = 64;

impl Reader {
    /// Goes on with the search for a moment. It steps back only through readings that were logged late.
    pub fn recall_backfills(&self) {
        let started = Instant::now();
        let open = |(id, latest): (_, &Latest)| {
            (latest.number > 0 && latest.dates.recall != Recall::Done).then_some(SensorId(id))
        };
        let mut sensors = Vec::from_iter((0..).zip(&self.shared.view.lock().sensors).filter_map(open));
        while !sensors.is_empty() {
            sensors.retain(|sensor| started.elapsed() < SEARCH_TIME && self.recall(*sensor) == Some(true));
        }
    }

    /// Takes one step, and returns whether there is another. What cannot be read is left for a later call.
    fn recall(&self, sensor: SensorId) -> Option<bool> {
        let recall = self.shared.view.lock().sensors[sensor.index()].dates.recall;
        let (before, count, since_ms) = match recall {
            Recall::Done => return Some(false),
            Recall::Due => (u64::MAX, 1, None),
            Recall::Below { number, since_ms } => (number, STEP_READINGS, Some(since_ms)),
        };
        let found = self.recent(sensor, before, count).ok()?;
        let (mut since_ms, mut next, mut newest) = (since_ms, found.next, None);
        for (index, entry) in found.entries.into_iter().rev() {
            let logged_ms = self.logged_ms(index)?;
            let since_ms = *since_ms.get_or_insert(logged_ms.saturating_sub(BACKFILL_MS_MAX));
            let is_late = entry.time_ms().is_some_and(|date| date < logged_ms.saturating_sub(AHEAD_MS_MAX));
            if !is_late || logged_ms < since_ms {
                newest = is_timely(&entry, logged_ms).then_some(((index, entry), since_ms + BACKFILL_MS_MAX));
                next = None;
                break;
            }
        }
        let next =
            next.zip(since_ms).map_or(Recall::Done, |(number, since_ms)| Recall::Below { number, since_ms });
        let last = self.latest(sensor).ok()?;
        let latest = &mut self.shared.view.lock().sensors[sensor.index()];
        if latest.dates.recall == recall && latest.entry == last {
            latest.dates.recall = next;
            if let (Some(newest), Some((_, last))) = (newest, last) {
                latest.dates.restore(newest, &last);
            }
        }
        Some(latest.dates.recall != Recall::Done)
    }

    /// An entry's log time, or 0 if it has none.
    fn logged_ms(&self, index: u64) -> Option<u64> {
        if self.shared.view.lock().first_mark.is_none_or(|first| index < first) {
            return Some(0);
        }
        Some(self.mark_after(index).ok()?.entry.mark()?.time.unix_ms().unwrap_or(0))
    }
}

pub(super) fn is_timely(entry: &Entry, logged_ms: u64) -> bool {
    entry.time_ms().is_some_and(|date| date.abs_diff(logged_ms) <= AHEAD_MS_MAX)
}

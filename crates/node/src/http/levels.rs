//! Each gauge's newest level, for the page. Entries with no level may have followed it, such as its battery's voltage.
//!
//! Looking back through the log may read the disk, and finds nothing for a rain gauge. So what has been searched is
//! remembered, and each request goes on with the search for only a moment.

use std::ops::Range;
use std::time::{Duration, Instant};

use tidewatch_proof::{Entry, Kind, Payload, SensorId};
use tidewatch_store::Reader;

/// How far one search goes back among a gauge's numbers, and how many readings it takes at a step.
const SEARCH_NUMBERS_MAX: u64 = 512;
const STEP_READINGS: usize = 8;
/// A request begins no further step after this.
const SEARCH_TIME: Duration = Duration::from_millis(100);

/// A reading's time, and its level if it has one.
pub(super) type Level = (u64, Option<f64>);

/// What is known of one gauge.
#[derive(Clone, Default)]
pub(super) struct Gauge {
    /// The newest reading that has a level, or else the newest reading.
    pub(super) newest: Option<Level>,
    /// Its numbers up to this one have been searched, but for `unsearched`.
    last: u64,
    unsearched: Range<u64>,
    /// The steps since it last had a level. The gauges with the fewest go first.
    steps_in_vain: u64,
}

/// Brings `gauges`, in the roster's order, up to the sealed log.
pub(super) fn update(gauges: &mut [Gauge], log: &Reader) {
    let mut gauges = Vec::from_iter((0..).map(SensorId).zip(gauges));
    for (sensor, gauge) in &mut gauges {
        // One reading that is being mended must not blank the whole picture.
        if let Ok(Some((_, entry))) = log.latest(*sensor) {
            gauge.take_last(&entry);
        }
    }
    let started = Instant::now();
    while started.elapsed() < SEARCH_TIME {
        gauges.retain(|(_, gauge)| !gauge.unsearched.is_empty());
        let Some(next) = (0..gauges.len()).min_by_key(|place| gauges[*place].1.steps_in_vain) else { return };
        let (sensor, gauge) = &mut gauges[next];
        match log.recent(*sensor, gauge.unsearched.end, STEP_READINGS) {
            Ok(found) => gauge.take_earlier(&found.entries, found.next),
            Err(_) => _ = gauges.swap_remove(next),
        }
    }
}

impl Gauge {
    fn take_last(&mut self, entry: &Entry) {
        let (number, reading) = (entry.number(), time_and_level(entry));
        if has_level(&reading) {
            *self = Self { newest: reading, last: number, ..Self::default() };
            return;
        }
        self.newest = self.newest.filter(|_| has_level(&self.newest)).or(reading);
        if self.unsearched.is_empty() {
            let oldest = entry.first_number().saturating_sub(SEARCH_NUMBERS_MAX);
            (self.unsearched, self.last) =
                (oldest.max(self.last.saturating_add(1))..entry.first_number(), number);
        }
    }

    /// Takes the entries at the end of what is unsearched, oldest first, and the number below which there are more.
    fn take_earlier(&mut self, entries: &[(u64, Entry)], more_below: Option<u64>) {
        match entries.iter().rev().map(|(_, entry)| time_and_level(entry)).find(has_level) {
            Some(newest) => *self = Self { newest, last: self.last, ..Self::default() },
            None => {
                (self.unsearched.end, self.steps_in_vain) = (more_below.unwrap_or(0), self.steps_in_vain + 1)
            }
        }
    }
}

fn has_level(reading: &Option<Level>) -> bool {
    matches!(reading, Some((_, Some(_))))
}

fn time_and_level(entry: &Entry) -> Option<Level> {
    let Payload::Reading(reading) = entry.payload() else { return None };
    let level = reading.measurements.iter().find(|measurement| measurement.kind == Kind::LEVEL);
    Some((reading.time_ms, level.map(|level| level.to_f64())))
}

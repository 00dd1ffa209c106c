//! Each gauge's newest plausible level. Entries with no level may have followed it, such as its battery's voltage.
//!
//! Looking back through the log may read the disk, and finds nothing for a rain gauge. So what has been searched is
//! remembered, and each request goes on with the search for only a moment.
//!
//! There are two searches. One steps back through each gauge's own entries, which finds a level at once however long ago
//! the gauge fell silent, but reads a piece of the log for each entry. So it gives up early, and a sweep reads the whole
//! log once for all gauges, newest entries first.

use std::ops::Range;
use std::time::{Duration, Instant};

use tidewatch_proof::{Entry, Kind, Reading, SensorId};
use tidewatch_store::Reader;

/// How far one search goes back among a gauge's numbers, and how many readings it takes at a step.
const SEARCH_NUMBERS_MAX: u64 = 512;
const STEP_READINGS: usize = 8;
/// How many entries the sweep takes at a step.
const STEP_ENTRIES: u64 = 2_048;
/// A request begins no further step of either search after this.
const SEARCH_TIME: Duration = Duration::from_millis(50);

/// A reading's time, and its level if it has one.
pub(super) type Level = (u64, Option<f64>);

/// What is known of all gauges.
#[derive(Default)]
pub(super) struct Search {
    /// In the roster's order.
    gauges: Vec<Gauge>,
    /// The log has been swept up to this size, but for `unswept`, whose newest stretch is last.
    size: u64,
    unswept: Vec<Range<u64>>,
}

/// What is known of one gauge.
#[derive(Clone, Default)]
struct Gauge {
    /// The newest reading that has a level, or else the newest reading.
    newest: Option<Level>,
    /// The index after that of the newest level that has been found.
    found_below: u64,
    /// The index after that of its last entry.
    logged_below: u64,
    /// Its numbers up to this one have been searched, but for `unsearched`.
    last: u64,
    unsearched: Range<u64>,
    /// The steps since it last had a level. The gauges with the fewest go first.
    steps_in_vain: u64,
}

impl Search {
    /// Goes on for a moment, and gives what has been found for each of so many gauges.
    pub(super) fn update(&mut self, log: &Reader, sensors: usize) -> Vec<Option<Level>> {
        self.gauges.resize(sensors.max(self.gauges.len()), Gauge::default());
        // The size is taken first, so that the gauges' last entries cover it.
        let size = log.size();
        step_back(&mut self.gauges, log);
        self.sweep(log, size);
        log.recall_backfills();
        let shown = |(sensor, gauge): (_, &Gauge)| {
            let (overtaken, _) = log.newest_and_interval(SensorId(sensor));
            let overtaken = overtaken.as_ref().and_then(time_and_level);
            let is_better = has_level(&overtaken) || !has_level(&gauge.newest);
            overtaken.filter(|_| is_better).or(gauge.newest)
        };
        (0..).zip(&self.gauges).map(shown).collect()
    }

    fn sweep(&mut self, log: &Reader, size: u64) {
        let started = Instant::now();
        self.unswept.push(std::mem::replace(&mut self.size, size)..size);
        // Nothing older matters than the oldest level of the gauges whose last entry has none.
        let lacking = self.gauges.iter().filter(|gauge| gauge.found_below < gauge.logged_below);
        let floor = lacking.map(|gauge| gauge.found_below).min().unwrap_or(size).max(log.floor());
        // A stretch that is being mended is left for later.
        for stretch in self.unswept.iter_mut().rev() {
            stretch.start = stretch.start.max(floor);
            while !stretch.is_empty() && started.elapsed() < SEARCH_TIME {
                let start = stretch.end.saturating_sub(STEP_ENTRIES).max(stretch.start);
                let Ok(excerpt) = log.range(start..stretch.end) else { break };
                for (index, entry) in
                    (start..).zip(&excerpt.entries).filter(|(_, entry)| entry.has_readings())
                {
                    // The log may have a gauge that was enrolled a moment ago.
                    if let Some(gauge) = self.gauges.get_mut(entry.sensor().index()) {
                        gauge.take_level(index, entry);
                    }
                }
                stretch.end = start;
            }
        }
        self.unswept.retain(|stretch| !stretch.is_empty());
    }
}

/// Takes each gauge's last entry, and looks behind those that have no level.
fn step_back(gauges: &mut [Gauge], log: &Reader) {
    let mut gauges = Vec::from_iter((0..).map(SensorId).zip(gauges));
    for (sensor, gauge) in &mut gauges {
        // One reading that is being mended must not blank the whole picture.
        match log.latest(*sensor) {
            Ok(Some((index, entry))) => gauge.take_last(index, &entry),
            Ok(None) => {}
            Err(_) => gauge.logged_below = u64::MAX,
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
    /// Takes an entry's level, unless it has none or a newer one is known. Returns whether it has one.
    fn take_level(&mut self, index: u64, entry: &Entry) -> bool {
        let reading = time_and_level(entry);
        if has_level(&reading) && index >= self.found_below {
            (self.newest, self.found_below) = (reading, index + 1);
        }
        has_level(&reading)
    }

    fn take_last(&mut self, index: u64, entry: &Entry) {
        let (number, reading) = (entry.number(), time_and_level(entry));
        self.logged_below = index + 1;
        if self.take_level(index, entry) {
            (self.last, self.unsearched, self.steps_in_vain) = (number, 0..0, 0);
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
        (self.unsearched.end, self.steps_in_vain) =
            match entries.iter().rev().any(|(index, entry)| self.take_level(*index, entry)) {
                true => (0, 0),
                false => (more_below.unwrap_or(0), self.steps_in_vain + 1),
            };
    }
}

fn has_level(reading: &Option<Level>) -> bool {
    matches!(reading, Some((_, Some(_))))
}

fn time_and_level(entry: &Entry) -> Option<Level> {
    let level_of = |reading: Reading| {
        let level = reading.measurements.iter().find(|it| it.kind == Kind::LEVEL && it.is_plausible());
        (reading.time_ms, level.map(|level| level.to_f64()))
    };
    // Of equals, this takes the last.
    entry.readings().map(level_of).max_by_key(|(_, level)| level.is_some())
}

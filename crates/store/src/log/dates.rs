//! What a sensor's dates show, for displays: which reading is its newest, and how often it reports.

use tidewatch_proof::{Entry, LogTime};

use super::recall::is_timely;

/// A reading that is dated further after log time is from a wrong clock, and hides no later one.
pub(super) const AHEAD_MS_MAX: u64 = 120_000;
/// If dates stay behind the newest for longer, the gauge's clock has been set back.
pub(super) const BACKFILL_MS_MAX: u64 = 3_600_000;

/// How far the search has come among the readings that this run of the node has not seen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Recall {
    #[default]
    Due,
    /// It goes on below this number, and back to this log time.
    Below {
        number: u64,
        since_ms: u64,
    },
    Done,
}

#[derive(Debug, Clone, Default)]
pub(super) struct Dates {
    /// The newest reading and its index, if older ones were logged after it, and the log time of the first of those.
    overtaken: Option<Box<((u64, Entry), u64)>>,
    /// The seconds between its last readings.
    steps: [u32; 8],
    pub(super) recall: Recall,
}

impl Dates {
    /// Takes the entry that follows `last`.
    pub(super) fn take(&mut self, last: Option<(u64, Entry)>, entry: &Entry, logged: LogTime) {
        let now_ms = logged.unix_ms().unwrap_or(0);
        if entry.key_number() == 1 || is_timely(entry, now_ms) {
            self.recall = Recall::Done;
        }
        let newest = self.overtaken.take().map(|it| *it).or(last.map(|last| (last, now_ms)));
        let (Some((newest, since_ms)), Some(date)) = (newest, entry.time_ms()) else { return };
        let Some(newest_date) = newest.1.time_ms() else { return };
        if date > newest_date {
            self.steps.rotate_right(1);
            let step_ms = match entry.first_time_ms().filter(|&first| first < date) {
                Some(first) => (date - first) / (entry.reading_count() as u64 - 1),
                None => date - newest_date,
            };
            self.steps[0] = step_ms.div_ceil(1_000).try_into().unwrap_or(u32::MAX);
        } else if date < newest_date
            && newest_date <= now_ms + AHEAD_MS_MAX
            && now_ms.abs_diff(since_ms) <= BACKFILL_MS_MAX
            && logged != LogTime::NONE
        {
            self.overtaken = Some(Box::new((newest, since_ms)));
        }
    }

    /// Takes an earlier reading that the search has found, if it is dated after all that are known.
    pub(super) fn restore(&mut self, found: ((u64, Entry), u64), last: &Entry) {
        let known = self.overtaken.as_ref().map_or(last, |it| &it.0.1);
        if known.time_ms().is_some_and(|date| Some(date) < found.0.1.time_ms()) {
            self.overtaken = Some(Box::new(found));
        }
    }

    pub(super) fn overtaken(&self) -> Option<(u64, Entry)> {
        self.overtaken.as_ref().map(|it| it.0.clone())
    }

    /// The second longest of its steps, since the longest may be an outage.
    pub(super) fn interval_s(&self) -> Option<u32> {
        let mut steps = self.steps;
        steps.sort_unstable();
        Some(steps[steps.len() - 2]).filter(|step| *step > 0)
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Payload, Reading, SensorId};

    use super::*;

    /// Takes readings, each dated and logged at a minute. Gives the date of the newest, and the interval.
    fn after(readings: &[(u64, u64)]) -> (u64, Option<u32>) {
        let (mut dates, mut last) = (Dates::default(), None);
        for &(dated, logged) in readings {
            let measurements = vec!["level=1".parse().unwrap()];
            let reading = Reading { sensor: SensorId(0), number: 1, time_ms: 60_000 * dated, measurements };
            let entry = Entry::new(&Payload::Reading(reading), [0; 64]).unwrap();
            dates.take(last.replace((dated, entry.clone())), &entry, LogTime::from_bits(60 * logged));
        }
        (dates.overtaken().or(last).unwrap().0, dates.interval_s())
    }

    #[test]
    fn a_backfill_hides_no_newer_reading_and_a_wrong_clock_hides_none_for_long() {
        assert_eq!(after(&[(900, 900), (10, 901), (20, 901)]).0, 900);
        assert_eq!(after(&[(900, 900), (10, 901), (915, 915)]).0, 915);
        assert_eq!(after(&[(5_000, 900), (901, 901)]).0, 901);
        assert_eq!(after(&[(900, 900), (1, 901), (62, 962)]).0, 62);
    }

    #[test]
    fn an_outage_or_a_backfill_changes_no_interval() {
        assert_eq!(after(&[(100, 100), (115, 115)]).1, None);
        assert_eq!(after(&[(100, 100), (115, 115), (900, 900), (200, 900), (915, 915)]).1, Some(900));
    }
}

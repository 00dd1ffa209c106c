//! Gives entries their log time, which is that of the next mark.

use std::collections::VecDeque;

use tidewatch_proof::{Dated, Entry, Extract, LogTime, Mark, Round, Steps};

use crate::{Alert, Record, Watch};

/// No round appends so many. So an entry that is further from the next mark is from before the log had marks.
const ROUND_ENTRIES_MAX: usize = 1 << 16;

/// Holds a round's entries until its mark has come.
pub struct Dater {
    /// The index of the first that is held.
    next: u64,
    held: Vec<Entry>,
    /// The rounds that no time is yet known to follow, each with the index after its mark.
    undated: VecDeque<(Round, u64)>,
}

/// Entries of one log time.
#[derive(Clone)]
pub struct Stretch {
    /// The index of the first.
    pub from: u64,
    /// The entries, of which only the last can be a mark.
    pub entries: Vec<Entry>,
    /// Their log time.
    pub time: LogTime,
    /// The round that `time` is known to follow, and the index after it if that is news.
    pub dated: (Round, Option<u64>),
}

impl Dater {
    /// For the log from this index on.
    pub fn new(next: u64) -> Self {
        Self { next, held: Vec::new(), undated: VecDeque::new() }
    }

    /// The first index that it has not passed on.
    pub fn dated_until(&self) -> u64 {
        self.next
    }

    /// The first index that it has not been given.
    pub fn end(&self) -> u64 {
        self.next + self.held.len() as u64
    }

    /// Takes the next entries, and whether they are known to end a round.
    pub fn push(&mut self, entries: Vec<Entry>, ends_round: bool) -> Vec<Stretch> {
        let mut stretches = Vec::new();
        for entry in entries {
            let mark = entry.mark();
            self.held.push(entry);
            stretches.extend(mark.map(|mark| self.date(&mark)));
        }
        let timeless = self.held.len().saturating_sub(if ends_round { 0 } else { ROUND_ENTRIES_MAX });
        stretches.extend((timeless > 0).then(|| self.release(timeless)));
        stretches
    }

    fn date(&mut self, mark: &Mark) -> Stretch {
        // Without log time none ever leaves. A round that is left out is proved with the next that is noted.
        if self.undated.len() < ROUND_ENTRIES_MAX {
            self.undated.push_back((mark.round, self.end()));
        }
        let count = self.undated.partition_point(|(round, _)| *round <= mark.dated);
        let dated = (mark.dated, self.undated.drain(..count).next_back().map(|(_, end)| end));
        Stretch { time: mark.time, dated, ..self.release(self.held.len()) }
    }

    fn release(&mut self, count: usize) -> Stretch {
        let (from, entries) = (self.next, self.held.drain(..count).collect());
        self.next += count as u64;
        Stretch { from, entries, time: LogTime::NONE, dated: (0, None) }
    }
}

impl Stretch {
    /// Those that give rules over a light follower's gauges the same documents as the whole log would.
    ///
    /// It lacks the marks that say by when each round was logged. So entries count as logged by the earliest time that those
    /// could show, which can only make a gauge look older.
    pub fn all_in(Extract { from, time_before, entries }: Extract) -> Vec<Self> {
        let mut stretches = vec![Self { from, entries: Vec::new(), time: time_before, dated: (0, None) }];
        let mut last = time_before;
        for Dated { index, time, entry } in entries {
            if time != last {
                let soonest = later(last, LogTime::PERIOD.as_secs()).min(time);
                let time = if Steps::Coarse.spans(last, time) { soonest } else { time };
                stretches.push(Self { from: index, entries: Vec::new(), time, dated: (0, Some(index)) });
            }
            let dated = (entry.mark().map_or(0, |mark| mark.dated), None);
            stretches.push(Self { from: index, entries: vec![entry], time, dated });
            last = time;
        }
        stretches
    }

    /// The index after its last entry.
    pub fn end(&self) -> u64 {
        self.from + self.entries.len() as u64
    }

    /// Leaves it with the entries before this index, and returns the others.
    pub fn split_off(&mut self, index: u64) -> Self {
        let entries = self.entries.split_off((index - self.from) as usize);
        Self { from: index, entries, time: self.time, dated: std::mem::take(&mut self.dated) }
    }

    /// Gives a watch its entries from `from` on, and its time.
    pub fn run(&self, watch: &mut Watch, from: u64) -> Vec<Alert> {
        self.run_and_look(watch, from, |_, _| {})
    }

    /// The same, with a look at the watch after each of its gauges' records.
    pub fn run_and_look(
        &self,
        watch: &mut Watch,
        from: u64,
        mut look: impl FnMut(&Watch, Record<'_>),
    ) -> Vec<Alert> {
        // A light follower with no cursor learns the time before its start from any earlier mark that its node chooses.
        if self.entries.is_empty() && self.time < watch.time() {
            return Vec::new();
        }
        // One that only dates earlier entries has a time that no mark may have had, which would hide an outage.
        let is_guess = self.entries.is_empty() && self.dated.1.is_some();
        let mut alerts = watch.reach(self.from);
        if !is_guess {
            alerts.extend(watch.pass(self.time));
        }
        for (index, entry) in (self.from..).zip(&self.entries).skip_while(|(index, _)| *index < from) {
            if !watch.rule().watches(entry.sensor()) {
                continue;
            }
            for payload in entry.payloads() {
                let record = Record { index, logged: self.time, payload: &payload };
                alerts.extend(watch.take(record));
                look(watch, record);
            }
        }
        alerts.extend(watch.reach(self.end()));
        if let Some(end) = self.dated.1 {
            watch.logged_by(end, later(self.time, LogTime::PERIOD.as_secs()));
        }
        alerts
    }
}

/// So many seconds after a time, if it is one.
fn later(time: LogTime, seconds: u64) -> LogTime {
    time.seconds().and_then(|then| LogTime::new(time.era(), then + seconds)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Gap, Payload, SensorId};

    use super::*;

    fn entry() -> Entry {
        Entry::new(&Payload::Gap(Gap { sensor: SensorId(0), from: 1, to: 1 }), [0; 64]).unwrap()
    }

    #[test]
    fn an_entry_has_the_time_of_the_next_mark_wherever_pages_end() {
        let mark = |round, time, dated| {
            Mark { round, time: LogTime::from_bits(time), dated, ..Mark::default() }.to_entry()
        };
        let log = [
            entry(),
            mark(4, 0, 0),
            entry(),
            entry(),
            mark(4, 50, 1),
            entry(),
            mark(9, 55, 8),
            mark(10, 55, 8),
        ];
        for page in 1..=log.len() {
            let mut dater = Dater::new(100);
            let stretches = log.chunks(page).flat_map(|page| dater.push(page.to_vec(), false));
            let found =
                Vec::from_iter(stretches.map(|it| (it.from..it.end(), it.time.to_bits(), it.dated.1)));
            assert_eq!(
                found,
                [(100..102, 0, None), (102..105, 50, None), (105..107, 55, Some(105)), (107..108, 55, None)]
            );
        }
    }

    #[test]
    fn a_log_from_before_marks_is_held_no_longer_than_a_round_can_last() {
        let mut dater = Dater::new(0);
        let mut push = |count, ends_round| {
            dater.push(vec![entry(); count], ends_round).pop().map(|it| it.end() as usize)
        };
        let ends = [push(ROUND_ENTRIES_MAX, false), push(7, false), push(1, true)];
        assert_eq!(ends, [None, Some(7), Some(ROUND_ENTRIES_MAX + 8)]);
    }
}

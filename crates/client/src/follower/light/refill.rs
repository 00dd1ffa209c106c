//! A stretch that has too many entries to wait in memory for the states that prove them.
//!
//! The follower walks through it without keeping them, and so gets a proved cursor at its end. It then reads the stretch
//! again in whole pages, each of which proves itself.

use tidewatch_proof::{Dated, Entry, Extract, LogTime, SensorId};

pub(super) struct Refill {
    /// The first index that has not been read.
    pub(super) next: u64,
    /// What has been read since the last mark.
    open: Extract,
}

impl Refill {
    pub(super) fn new(from: u64, time_before: LogTime) -> Self {
        Self { next: from, open: Extract { from, time_before, entries: Vec::new() } }
    }

    /// Takes the log's next entries, and gives these sensors' part of the rounds that they end.
    pub(super) fn take(&mut self, entries: Vec<Entry>, sensors: &[SensorId]) -> Option<Extract> {
        let open = &mut self.open.entries;
        let mut dated = 0;
        for entry in entries {
            let (index, mark) = (self.next, entry.mark());
            self.next += 1;
            if mark.is_some() || sensors.binary_search(&entry.sensor()).is_ok() {
                open.push(Dated { index, time: LogTime::NONE, entry });
            }
            if let Some(mark) = mark {
                open[dated..].iter_mut().for_each(|it| it.time = mark.time);
                dated = open.len();
            }
        }
        let &Dated { index, time, .. } = open[..dated].last()?;
        let rest = Extract { from: index + 1, time_before: time, entries: open.split_off(dated) };
        Some(std::mem::replace(&mut self.open, rest))
    }
}

#[test]
fn pages_of_any_size_give_each_entry_the_time_of_the_next_mark() {
    use tidewatch_proof::{Gap, Mark, Payload};

    let time = |index: u64| LogTime::from_bits(index.next_multiple_of(5));
    let entry = |index: u64| match index % 5 {
        0 => Mark { round: index, time: time(index), ..Mark::default() }.to_entry(),
        sensor => {
            let gap = Gap { sensor: SensorId(sensor as u32), from: index, to: index };
            Entry::new(&Payload::Gap(gap), [0; 64]).unwrap()
        }
    };
    let log = Vec::from_iter((7..=30).map(entry));
    let own = (7..=30).filter(|index| [0, 1, 3].contains(&(index % 5)));
    let expected = Vec::from_iter(own.map(|index| Dated { index, time: time(index), entry: entry(index) }));
    for size in 1..=log.len() {
        let (mut refill, mut all) = (Refill::new(7, time(5)), Vec::new());
        for extract in
            log.chunks(size).filter_map(|page| refill.take(page.into(), &[SensorId(1), SensorId(3)]))
        {
            let before = all.last().map_or((7, time(5)), |it: &Dated| (it.index + 1, it.time));
            assert_eq!((extract.from, extract.time_before), before);
            all.extend(extract.entries);
        }
        assert_eq!(all, expected, "in pages of {size}");
    }
}

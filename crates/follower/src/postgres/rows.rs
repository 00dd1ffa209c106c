//! Entries as the CSV that `COPY` takes. Whatever a gauge can sign must fit, or that one entry would stop the feed.

use std::collections::VecDeque;

use tidewatch_proof::{Entry, Payload, Roster};

use crate::export::{TIME_MS_MAX, gauge_name, timestamp};

/// The columns are named, so that users may add their own.
const COPIES: [&str; 2] = [
    "copy tidewatch_readings (index, position, sensor, gauge, number, time, kind, value, unit, import) \
     from stdin (format csv, force_not_null (gauge))",
    "copy tidewatch_gaps (index, sensor, gauge, first, last) from stdin (format csv, force_not_null (gauge))",
];

#[derive(Default)]
pub(super) struct Rows {
    /// For each of [`COPIES`].
    tables: [Vec<u8>; 2],
    /// The index of each entry that has rows, and their bytes in each table.
    entries: VecDeque<(u64, [usize; 2])>,
}

impl Rows {
    /// Of entries that follow each other in the log.
    pub(super) fn of(roster: &Roster, from: u64, entries: &[Entry]) -> Self {
        let (mut tables, mut sizes) =
            ([(); 2].map(|()| csv::Writer::from_writer(Vec::new())), VecDeque::new());
        for (index, entry) in (from..).zip(entries) {
            let before = tables.each_ref().map(|it| it.get_ref().len());
            write(&mut tables, roster, index, entry).expect("writing to memory cannot fail");
            let bytes = [0, 1].map(|table| tables[table].get_ref().len() - before[table]);
            sizes.extend((bytes != [0; 2]).then_some((index, bytes)));
        }
        let tables = tables.map(|it| it.into_inner().expect("writing to memory cannot fail"));
        Self { tables, entries: sizes }
    }

    /// In bytes.
    pub(super) fn len(&self) -> usize {
        self.tables.iter().map(Vec::len).sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Those of its first and last entries.
    pub(super) fn indices(&self) -> Option<(u64, u64)> {
        Some((self.entries.front()?.0, self.entries.back()?.0))
    }

    pub(super) fn extend(&mut self, more: Self) {
        self.tables.iter_mut().zip(more.tables).for_each(|(ours, theirs)| ours.extend(theirs));
        self.entries.extend(more.entries);
    }

    /// Takes out the rows of its first entry, and of as many more as fit in so many bytes.
    pub(super) fn take_first(&mut self, bytes_max: usize) -> Self {
        let (mut entries, mut ends) = (VecDeque::new(), [0; 2]);
        while let Some((index, bytes)) = self.entries.pop_front_if(|(_, bytes)| {
            entries.is_empty() || ends.iter().chain(&*bytes).sum::<usize>() <= bytes_max
        }) {
            ends = [ends[0] + bytes[0], ends[1] + bytes[1]];
            entries.push_back((index, bytes));
        }
        Self { tables: [0, 1].map(|table| self.tables[table].drain(..ends[table]).collect()), entries }
    }

    /// Each statement that has any input, with that.
    pub(super) fn copies(self) -> impl Iterator<Item = (&'static str, Vec<u8>)> {
        COPIES.into_iter().zip(self.tables).filter(|(_, csv)| !csv.is_empty())
    }
}

fn write(
    [readings, gaps]: &mut [csv::Writer<Vec<u8>>; 2],
    roster: &Roster,
    index: u64,
    entry: &Entry,
) -> csv::Result<()> {
    let mut positions = 0..;
    for payload in entry.payloads() {
        let (sensor, gauge) = (entry.sensor(), gauge_name(roster, entry.sensor()));
        match payload {
            Payload::Gap(gap) => gaps.serialize((index, sensor, gauge, gap.from, gap.to))?,
            Payload::Reading(reading) => {
                let time = (reading.time_ms <= TIME_MS_MAX).then(|| timestamp(reading.time_ms));
                for (measured, position) in reading.values().iter().zip(&mut positions) {
                    let value = (measured.kind.to_string(), measured.decimal(), measured.kind.unit());
                    let place: (u64, u16) = (index, position);
                    readings.serialize((
                        place,
                        sensor,
                        gauge,
                        reading.number,
                        &time,
                        value,
                        reading.is_import(),
                    ))?;
                }
            }
        }
    }
    Ok(readings.flush().and(gaps.flush())?)
}

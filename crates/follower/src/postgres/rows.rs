//! Entries as the CSV that `COPY` takes. Whatever a gauge can sign must fit, or that one entry would stop the feed.

use tidewatch_proof::{Entry, Payload, Roster};

use crate::export::{TIME_MS_MAX, gauge_name, timestamp};

/// The columns are named, so that users may add their own.
const COPIES: [&str; 2] = [
    "copy tidewatch_readings (index, position, sensor, gauge, number, time, kind, value, unit, import) \
     from stdin (format csv, force_not_null (gauge))",
    "copy tidewatch_gaps (index, sensor, gauge, first, last) from stdin (format csv, force_not_null (gauge))",
];

/// For each of [`COPIES`].
#[derive(Default)]
pub(super) struct Rows([Vec<u8>; 2]);

impl Rows {
    /// Of entries that follow each other in the log.
    pub(super) fn of(roster: &Roster, from: u64, entries: &[Entry]) -> Self {
        let mut tables = [(); 2].map(|()| csv::Writer::from_writer(Vec::new()));
        for (index, entry) in (from..).zip(entries) {
            write(&mut tables, roster, index, entry).expect("writing to memory cannot fail");
        }
        Self(tables.map(|it| it.into_inner().expect("writing to memory cannot fail")))
    }

    /// In bytes.
    pub(super) fn len(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(super) fn extend(&mut self, more: &Self) {
        self.0.iter_mut().zip(&more.0).for_each(|(ours, theirs)| ours.extend(theirs));
    }

    /// Each statement that has any input, with that.
    pub(super) fn copies(self) -> impl Iterator<Item = (&'static str, Vec<u8>)> {
        COPIES.into_iter().zip(self.0).filter(|(_, csv)| !csv.is_empty())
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
    Ok(())
}

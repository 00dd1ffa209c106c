//! A look at a file's first or last rows, for what they can tell of it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use tidewatch_proof::Kind;

use super::file::{Next, OpenFile, read_at};
use super::lines::Lines;
use crate::decode::{Frame, LINE_BYTES_MAX, Row};
use crate::delivery::Rows;
use crate::now_ms;
use crate::watch::Arrival;

pub(super) struct Glance {
    rows: Vec<Row>,
    /// What those without a time of their own have got.
    time_ms: u64,
}

impl Glance {
    pub(super) fn at(file: &File, lines: &Lines) -> io::Result<Self> {
        Self::up_to(u64::MAX, file, lines)
    }

    pub(super) fn up_to(end: u64, file: &File, lines: &Lines) -> io::Result<Self> {
        Ok(Self::of(read_at(file, 0, end.min(LINE_BYTES_MAX as u64) as usize)?, lines))
    }

    /// At the records that lie wholly within the `length` bytes before `end`.
    pub(super) fn before(end: u64, length: u64, file: &File, lines: &Lines) -> io::Result<Self> {
        let (mut lines, mut rows, start) = (lines.clone(), Vec::new(), end.saturating_sub(length));
        let mut open = OpenFile::replay(file.try_clone()?, 0..start, &mut lines)?;
        if open.place.position < start {
            let rest = read_at(file, open.place.position, (end - open.place.position) as usize)?;
            let skipped = if let Frame::Record(length) = lines.decoder.frame(&rest, false) {
                length
            } else {
                rest.len()
            };
            open = OpenFile::from(open.file, open.place.position + skipped as u64)?;
        }
        open.end = end;
        while let Next::Rows(more) = open.next(&mut lines)? {
            rows.extend(more.rows);
        }
        Ok(Self { rows, time_ms: 0 })
    }

    pub(super) fn of(mut bytes: Vec<u8>, lines: &Lines) -> Self {
        let (mut lines, mut rows, time_ms) = (lines.clone(), Rows::default(), now_ms());
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 2));
        lines.begin();
        lines.read(&bytes, false, Arrival::at(time_ms), &mut rows);
        Self { rows: rows.rows, time_ms }
    }

    /// Whether their bytes say nothing of which rows they are, as with the tips of a bucket.
    pub(super) fn are_equal(&self) -> bool {
        self.rows.iter().all(|row| !row.is_dated && row.sample.time_ms == self.time_ms) && !self.vary()
    }

    /// Whether some kind has two different values in them.
    fn vary(&self) -> bool {
        let (mut first, mut values) =
            (BTreeMap::new(), self.rows.iter().flat_map(|row| &row.sample.measurements));
        values.any(|it| *first.entry(it.kind.0).or_insert(it) != it)
    }

    /// Whether they are a series, in which some kind comes again.
    pub(super) fn are_series(&self) -> bool {
        let mut first = BTreeMap::new();
        let mut kinds = (0..)
            .zip(&self.rows)
            .flat_map(|(nth, row)| row.sample.measurements.iter().map(move |it| (it.kind.0, nth)));
        kinds.any(|(kind, nth)| *first.entry(kind).or_insert(nth) != nth)
    }

    pub(super) fn are_equal_rain(&self) -> bool {
        let mut values = self.rows.iter().flat_map(|row| &row.sample.measurements);
        values.any(|it| it.kind == Kind::RAIN && it.value != 0) && self.are_equal()
    }

    /// Whether its second amount of rain, if it has one, is like the first.
    pub(super) fn begins_with_tips(&self) -> bool {
        let mut rain =
            self.rows.iter().flat_map(|row| &row.sample.measurements).filter(|it| it.kind == Kind::RAIN);
        rain.next().zip(rain.next()).is_none_or(|(first, second)| first == second)
    }

    /// How many differ from the row before them. The first does.
    pub(super) fn changes(&self) -> usize {
        self.rows.chunk_by(PartialEq::eq).count()
    }
}

//! A look at a file's first rows, for what they can tell of it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use tidewatch_proof::Kind;

use super::file::read_at;
use super::lines::Lines;
use crate::decode::{LINE_BYTES_MAX, Row};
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

    pub(super) fn of(mut bytes: Vec<u8>, lines: &Lines) -> Self {
        let (mut lines, mut rows, time_ms) = (lines.clone(), Rows::default(), now_ms());
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 2));
        lines.begin();
        lines.read(&bytes, false, Arrival::at(time_ms), &mut rows);
        Self { rows: rows.rows, time_ms }
    }

    /// Whether their bytes say nothing of which rows they are, as with the tips of a bucket.
    pub(super) fn are_equal(&self) -> bool {
        let (mut first, mut values) =
            (BTreeMap::new(), self.rows.iter().flat_map(|row| &row.sample.measurements));
        self.rows.iter().all(|row| !row.is_dated && row.sample.time_ms == self.time_ms)
            && values.all(|it| *first.entry(it.kind.0).or_insert(it) == it)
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

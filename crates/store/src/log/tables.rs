//! The tables of the sensors' last numbers, by which an old entry is found in a binary search.
//!
//! The first table lies in the index, and has the lowest ids. Each further one reaches four times as far, and has files
//! of its own. It begins when the log first names one of its sensors, so enrolling sensors moves nothing on the disk.

use std::ops::Range;

use parking_lot::Mutex;
use tidewatch_proof::SensorId;

use crate::geometry::Geometry;

/// A table is cut into rows of this many sensors, so that a search reads and checks little.
pub(super) const ROW_SENSORS: usize = 64;

/// The numbers of some sensors, as of the end of each *span* of pieces.
#[derive(Debug, Clone, Copy)]
pub(super) struct Table {
    pub(super) number: usize,
    first_row: usize,
    pub(super) rows: usize,
    pub(super) span_pieces: u64,
    /// None of its sensors has an entry before this piece.
    pub(super) first_piece: u64,
}

/// The tables that have begun. Its lock is never held during a call to the disk.
#[derive(Debug)]
pub(super) struct Tables(Mutex<Vec<Table>>);

impl Table {
    pub(super) fn sensors(&self) -> Range<usize> {
        self.first_row * ROW_SENSORS..(self.first_row + self.rows) * ROW_SENSORS
    }

    /// The row that holds one of its sensors, and the place in that row.
    pub(super) fn place(&self, sensor: SensorId) -> (usize, usize) {
        (sensor.index() / ROW_SENSORS - self.first_row, sensor.index() % ROW_SENSORS)
    }

    pub(super) fn first_span(&self) -> u64 {
        self.first_piece / self.span_pieces
    }

    /// Its first span that has a piece from `floor` on.
    pub(super) fn first_span_from(&self, floor: u64) -> u64 {
        self.first_piece.max(floor) / self.span_pieces
    }

    pub(super) fn span(&self, span: u64) -> Range<u64> {
        (span * self.span_pieces).max(self.first_piece)..(span + 1) * self.span_pieces
    }

    /// The span whose last piece this is, if any.
    pub(super) fn span_ending_at(&self, piece: u64) -> Option<u64> {
        (piece >= self.first_piece && (piece + 1).is_multiple_of(self.span_pieces))
            .then_some(piece / self.span_pieces)
    }

    fn next(&self, first_piece: u64) -> Self {
        let first_row = self.first_row + self.rows;
        let end = 4 * first_row.max(1);
        // A span has at least four entries a sensor, so a table costs less than two bytes an entry.
        let span_pieces = (end as u64 / 2).next_power_of_two().max(self.span_pieces);
        Self { number: self.number + 1, first_row, rows: end - first_row, span_pieces, first_piece }
    }
}

impl Tables {
    /// The first table, and further ones that began at these pieces.
    pub(super) fn new(Geometry { rows, span_pieces, .. }: Geometry, starts: &[u64]) -> Self {
        let (first, mut starts) =
            (Table { number: 0, first_row: 0, rows, span_pieces, first_piece: 0 }, starts.iter());
        Self(Mutex::new(
            std::iter::successors(Some(first), |last| Some(last.next(*starts.next()?))).collect(),
        ))
    }

    pub(super) fn starts(&self) -> Vec<u64> {
        self.0.lock()[1..].iter().map(|table| table.first_piece).collect()
    }

    pub(super) fn all(&self) -> Vec<Table> {
        self.0.lock().clone()
    }

    pub(super) fn of(&self, sensor: SensorId) -> Option<Table> {
        self.0.lock().iter().find(|table| table.sensors().contains(&sensor.index())).copied()
    }

    /// Each table of which this piece ends a span, with that span.
    pub(super) fn ending_at(&self, piece: u64) -> Vec<(Table, u64)> {
        self.0.lock().iter().filter_map(|table| Some((*table, table.span_ending_at(piece)?))).collect()
    }

    /// Begins tables at this piece until one holds the sensor. Returns whether it began any.
    pub(super) fn cover(&self, sensor: SensorId, piece: u64) -> bool {
        let mut tables = self.0.lock();
        let before = tables.len();
        while let Some(&last) = tables.last().filter(|last| last.sensors().end <= sensor.index()) {
            tables.push(last.next(piece));
        }
        tables.len() > before
    }
}

//! Reading stored pieces through the index, and rebuilding whichever of its cells turn out damaged.
//!
//! A cell that is rebuilt is written back. A piece that is damaged is reported, and the read fails.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewatch_proof::merkle::node_hash;
use tidewatch_proof::{Entry, Hash, SensorId};

use super::Floor;
use super::layout::Part;
use super::layout::{Node, entries_of};
use super::piece::{Piece, Place, Summary};
use super::tables::{ROW_SENSORS, Table};
use super::volumes::{Frame, ReadAhead, Volumes};

/// The cells that one read may rebuild. With a whole index gone it gives up rather than stall its
/// thread; what it rebuilt stays, and the next read or the scrub goes on from there.
const REBUILT_CELLS_MAX: u64 = 256;

type Row = [u64; ROW_SENSORS];

/// One read's way into the volumes. All that it is asked for must have been stored. It has nothing below the floor.
#[derive(Debug)]
pub(super) struct Index<'a> {
    volumes: &'a Volumes,
    floor: Arc<Floor>,
    ahead: ReadAhead,
    rebuilds_left: u64,
}

impl<'a> Index<'a> {
    pub(super) fn new(volumes: &'a Volumes) -> Self {
        Self {
            volumes,
            floor: volumes.floor(),
            ahead: ReadAhead::default(),
            rebuilds_left: REBUILT_CELLS_MAX,
        }
    }

    /// Takes the summaries and nodes of some pieces of one span in a single read, and forgets what was read before.
    pub(super) fn read_cells_ahead(&mut self, pieces: Range<u64>) {
        self.ahead = ReadAhead::default();
        if !pieces.is_empty() {
            let (volume, cells) = self.volumes.geometry.tree_cells(pieces);
            self.volumes.read_ahead(&mut self.ahead, (Part::Index, volume), cells);
        }
    }

    /// Does the same, and then takes the entries of the pieces that are `of_use` in a second read. Returns those
    /// pieces, which leave out any whose summary is beyond repair.
    pub(super) fn read_ahead(&mut self, pieces: Range<u64>, of_use: impl Fn(&Summary) -> bool) -> Vec<u64> {
        self.read_cells_ahead(pieces.clone());
        let chosen =
            Vec::from_iter(pieces.filter_map(|piece| Some((piece, self.summary(piece).filter(&of_use)?))));
        if let (Some((piece, first)), Some((_, last))) = (chosen.first(), chosen.last()) {
            let file = (Part::Entries, self.volumes.geometry.volume_of(*piece));
            self.volumes.read_ahead(&mut self.ahead, file, first.start..last.end);
        }
        chosen.into_iter().map(|(piece, _)| piece).collect()
    }

    pub(super) fn summary(&mut self, piece: u64) -> Option<Summary> {
        self.stored_summary(piece).or_else(|| {
            let start = self.frame_start(piece)?;
            self.rebuild_summary(piece, start)
        })
    }

    /// A piece's place and root, which may be known though it is damaged.
    pub(super) fn place(&mut self, piece: u64) -> Option<Place> {
        self.stored_place(piece).or_else(|| self.summary(piece).as_ref().map(Place::from))
    }

    /// Where a piece's frame starts, going by the pieces before it if need be.
    pub(super) fn frame_start(&mut self, piece: u64) -> Option<u64> {
        if piece < self.floor.piece {
            return None;
        }
        if let Some(place) = self.stored_place(piece) {
            return Some(place.start);
        }
        let geometry = self.volumes.geometry;
        let first = (geometry.volume_of(piece) * geometry.volume_pieces, 0)
            .max((self.floor.piece, self.floor.frame_start));
        let known = (first.0..piece).rev().find_map(|known| Some((known + 1, self.stored_place(known)?.end)));
        let (next, start) = known.unwrap_or(first);
        (next..piece).try_fold(start, |start, missing| Some(self.rebuild_summary(missing, start)?.end))
    }

    pub(super) fn entries(&mut self, piece: u64) -> Option<Vec<Entry>> {
        let start = self.summary(piece)?.start;
        self.unless_damaged(piece, self.frame(piece, start)?.entries())
    }

    pub(super) fn skim(
        &mut self,
        piece: u64,
        is_wanted: impl Fn(SensorId) -> bool,
    ) -> Option<Vec<(u64, Entry)>> {
        let start = self.summary(piece)?.start;
        self.unless_damaged(piece, self.frame(piece, start)?.skim(entries_of(piece).start, is_wanted))
    }

    /// A piece with its hashes, which must lead to the root that was noted when it was stored.
    pub(super) fn piece(&mut self, number: u64) -> Option<Piece> {
        let Summary { start, end, root, .. } = self.summary(number)?;
        let piece = self.frame(number, start)?.entries().map(Piece::new);
        self.unless_damaged(number, piece.filter(|piece| piece.summary(start..end).root == root))
    }

    pub(super) fn node(&mut self, node: Node) -> Option<Hash> {
        if self.floor.is_above(node) {
            return self.floor.tree().peak(&node.entries());
        }
        if node.level == 0 {
            return Some(self.place(node.position)?.root);
        }
        let cell = self.volumes.geometry.node_cell(node);
        self.volumes.read_cell(&self.ahead, cell).or_else(|| {
            let [left, right] = node.children();
            let hash = node_hash(&self.node(left)?, &self.node(right)?);
            self.rebuilt(1, self.volumes.write_cells(cell, &[hash]));
            Some(hash)
        })
    }

    /// A sensor's last number as of the end of a span.
    pub(super) fn number(&mut self, table: &Table, span: u64, sensor: SensorId) -> Option<u64> {
        let (row, place) = table.place(sensor);
        match self.volumes.read_cell::<Row>(&self.ahead, self.volumes.geometry.row_cell(table, span, row)) {
            Some(row) => Some(row[place]),
            None => Some(self.numbers(table, span)?[row * ROW_SENSORS + place]),
        }
    }

    /// A table as of the start of a piece above the floor.
    pub(super) fn numbers_before(&mut self, table: &Table, piece: u64) -> Option<Vec<u64>> {
        let span = piece / table.span_pieces;
        let earlier =
            span.checked_sub(1).filter(|&earlier| earlier >= table.first_span_from(self.floor.piece));
        let mut numbers = earlier.map_or(Some(self.numbers_at_floor(table)), |it| self.numbers(table, it))?;
        self.bring_forward(table, &mut numbers, table.span(span).start..piece).map(|()| numbers)
    }

    fn numbers_at_floor(&self, table: &Table) -> Vec<u64> {
        table.sensors().map(|id| self.floor.number(SensorId(id as u32))).collect()
    }

    fn bring_forward(&mut self, table: &Table, numbers: &mut [u64], pieces: Range<u64>) -> Option<()> {
        let sensors = table.sensors();
        for piece in pieces.start.max(self.floor.piece)..pieces.end {
            for entry in self.entries(piece)?.iter().filter(|it| sensors.contains(&it.sensor().index())) {
                numbers[entry.sensor().index() - sensors.start] = entry.number();
            }
        }
        Some(())
    }

    /// A table as of the end of a span: its last intact copy, brought forward.
    fn numbers(&mut self, table: &Table, last: u64) -> Option<Vec<u64>> {
        let first = Some(table.first_span_from(self.floor.piece)).filter(|&first| first <= last)?;
        let known = (first..=last).rev().find_map(|span| Some((span + 1, self.stored_table(table, span)?)));
        let (next, mut numbers) = known.unwrap_or_else(|| (first, self.numbers_at_floor(table)));
        for span in next..=last {
            self.bring_forward(table, &mut numbers, table.span(span))?;
            self.rebuilt(table.span_pieces, self.volumes.write_table(table, span, &numbers));
            if span < last && self.rebuilds_left == 0 {
                return None;
            }
        }
        Some(numbers)
    }

    /// Checks a piece and the cells that follow it. `None` if any is still damaged afterwards.
    pub(super) fn scrub(&mut self, piece: u64) -> Option<()> {
        self.volumes.begin_to_check(piece);
        let (place, cell) = (Place::from(&self.summary(piece)?), self.volumes.geometry.place_cell(piece));
        if !self.volumes.is_intact(cell) {
            // A disk that refuses writes stops the node at the writer's next one.
            _ = self.volumes.write_cells(cell, &[place]);
        }
        self.frame(piece, place.start)?;
        for node in Node::completed_by(piece) {
            self.node(node)?;
        }
        for (table, span) in self.volumes.tables.ending_at(piece) {
            self.numbers(&table, span)?;
        }
        Some(())
    }

    fn stored_place(&self, piece: u64) -> Option<Place> {
        let cells = [self.volumes.geometry.summary_cell(piece), self.volumes.geometry.place_cell(piece)];
        cells
            .into_iter()
            .filter(|_| piece >= self.floor.piece)
            .find_map(|cell| self.volumes.read_cell(&self.ahead, cell))
    }

    fn stored_summary(&self, piece: u64) -> Option<Summary> {
        let cell = (piece >= self.floor.piece).then(|| self.volumes.geometry.summary_cell(piece))?;
        self.volumes.read_cell(&self.ahead, cell)
    }

    fn stored_table(&self, table: &Table, span: u64) -> Option<Vec<u64>> {
        let cells = (0..table.rows).map(|row| self.volumes.geometry.row_cell(table, span, row));
        let rows = cells.map(|cell| self.volumes.read_cell(&self.ahead, cell));
        Some(rows.collect::<Option<Vec<Row>>>()?.into_flattened())
    }

    fn rebuild_summary(&mut self, piece: u64, start: u64) -> Option<Summary> {
        if self.rebuilds_left == 0 {
            return None;
        }
        let frame = self.frame(piece, start)?;
        let summary = Piece::new(self.unless_damaged(piece, frame.entries())?).summary(start..frame.end);
        self.rebuilt(1, self.volumes.write_cells(self.volumes.geometry.summary_cell(piece), &[&summary]));
        Some(summary)
    }

    fn frame(&self, piece: u64, start: u64) -> Option<Frame> {
        self.unless_damaged(piece, self.volumes.read_frame(&self.ahead, piece, start))
    }

    fn unless_damaged<T>(&self, piece: u64, read: Option<T>) -> Option<T> {
        if read.is_none() {
            self.volumes.report_damage(piece);
        }
        read
    }

    /// The rebuilt value is right even if it could not be written back. A disk that refuses writes
    /// stops the node at the writer's next one.
    fn rebuilt(&mut self, cost: u64, written: io::Result<()>) {
        self.rebuilds_left = self.rebuilds_left.saturating_sub(cost);
        if written.is_ok() {
            self.volumes.counters.rebuilt_cells.fetch_add(1, Relaxed);
        }
    }
}

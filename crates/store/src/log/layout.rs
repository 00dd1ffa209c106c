//! Where each thing lies in the log's files.
//!
//! The index is only appended to. After piece `p` it gains the piece's summary, the tree nodes that
//! the piece completes, and at the end of a span the first table of the sensors' numbers. All of these
//! cells have fixed sizes, so the place of each is a formula.

use std::ops::Range;

use tidewatch_proof::Hash;
use tidewatch_protocol::PIECE_ENTRIES;

use super::piece::Summary;
use super::tables::{ROW_SENSORS, Table};
use crate::checksum::CHECKSUM_BYTES;
use crate::geometry::Geometry;

/// The height in the Merkle tree of a piece's root.
pub(super) const PIECE_HEIGHT: u32 = PIECE_ENTRIES.ilog2();

const SUMMARY_CELL_BYTES: u64 = (Summary::BYTES + CHECKSUM_BYTES) as u64;
const PLACE_CELL_BYTES: u64 = (2 * size_of::<u64>() + size_of::<Hash>() + CHECKSUM_BYTES) as u64;
const NODE_CELL_BYTES: u64 = (size_of::<Hash>() + CHECKSUM_BYTES) as u64;
const ROW_CELL_BYTES: u64 = (ROW_SENSORS * size_of::<u64>() + CHECKSUM_BYTES) as u64;

/// The files of a volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    Entries,
    Index,
    /// Nothing waits for this one, so it is never synced. The scrub fills in what it lacks.
    Roots,
    /// The sensors' states at some marks. It is never synced either.
    States,
    /// A table other than the first.
    Table(usize),
}

impl Part {
    pub(super) fn file_name(self, volume: u64) -> String {
        match self {
            Self::Entries => format!("log-{volume:06}.entries"),
            Self::Index => format!("log-{volume:06}.index"),
            Self::Roots => format!("log-{volume:06}.roots"),
            Self::States => format!("log-{volume:06}.states"),
            Self::Table(number) => format!("log-{volume:06}.table-{number}"),
        }
    }
}

/// A complete subtree of whole pieces: the `position`-th run of `2^level` of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Node {
    pub(super) level: u32,
    pub(super) position: u64,
}

/// A checksummed run of bytes in the index, the roots or a further table.
#[derive(Debug, Clone, Copy)]
pub(super) struct Cell {
    pub(super) part: Part,
    pub(super) volume: u64,
    pub(super) offset: u64,
    pub(super) bytes: u64,
}

impl Node {
    /// The node of that level whose last piece is `piece`.
    pub(super) fn ending_at(piece: u64, level: u32) -> Self {
        Self { level, position: piece >> level }
    }

    /// The node over a complete, aligned range of entries, unless that lies within a piece.
    pub(super) fn over(entries: &Range<u64>) -> Option<Self> {
        let level = (entries.end - entries.start).ilog2().checked_sub(PIECE_HEIGHT)?;
        Some(Self::ending_at((entries.end - 1) / PIECE_ENTRIES, level))
    }

    pub(super) fn entries(self) -> Range<u64> {
        let height = self.level + PIECE_HEIGHT;
        self.position << height..(self.position + 1) << height
    }

    /// The nodes above `piece` that it completes, lowest first.
    pub(super) fn completed_by(piece: u64) -> impl Iterator<Item = Self> {
        (1..=piece.trailing_ones()).map(move |level| Self::ending_at(piece, level))
    }

    pub(super) fn children(self) -> [Self; 2] {
        [0, 1].map(|side| Self { level: self.level - 1, position: 2 * self.position + side })
    }
}

impl Geometry {
    pub(super) fn volume_of(&self, piece: u64) -> u64 {
        piece / self.volume_pieces
    }

    pub(super) fn starts_volume(&self, piece: u64) -> bool {
        piece.is_multiple_of(self.volume_pieces)
    }

    pub(super) fn summary_cell(&self, piece: u64) -> Cell {
        self.cell(piece, 0, SUMMARY_CELL_BYTES)
    }

    pub(super) fn place_cell(&self, piece: u64) -> Cell {
        let offset = piece % self.volume_pieces * PLACE_CELL_BYTES;
        Cell { part: Part::Roots, volume: self.volume_of(piece), offset, bytes: PLACE_CELL_BYTES }
    }

    /// For nodes of level 1 and up. A piece's own root is in its summary.
    pub(super) fn node_cell(&self, node: Node) -> Cell {
        let piece = ((node.position + 1) << node.level) - 1;
        self.cell(piece, SUMMARY_CELL_BYTES + u64::from(node.level - 1) * NODE_CELL_BYTES, NODE_CELL_BYTES)
    }

    pub(super) fn row_cell(&self, table: &Table, span: u64, row: usize) -> Cell {
        let (piece, row) = (table.span(span).end - 1, row as u64);
        if table.number == 0 {
            let tree = SUMMARY_CELL_BYTES + u64::from(piece.trailing_ones()) * NODE_CELL_BYTES;
            return self.cell(piece, tree + row * ROW_CELL_BYTES, ROW_CELL_BYTES);
        }
        let volume = self.volume_of(piece);
        let earlier = span - table.first_span().max(volume * self.volume_pieces / table.span_pieces);
        let offset = (earlier * table.rows as u64 + row) * ROW_CELL_BYTES;
        Cell { part: Part::Table(table.number), volume, offset, bytes: ROW_CELL_BYTES }
    }

    /// All the cells that `piece` adds, given the tables of which it ends a span.
    pub(super) fn cells(&self, piece: u64, tables: Vec<(Table, u64)>) -> impl Iterator<Item = Cell> {
        let nodes = Node::completed_by(piece).map(|node| self.node_cell(node));
        let rows = move |(table, span): (Table, u64)| {
            (0..table.rows).map(move |row| self.row_cell(&table, span, row))
        };
        std::iter::once(self.summary_cell(piece)).chain(nodes).chain(tables.into_iter().flat_map(rows))
    }

    /// The volume and the bytes of its index that hold the summaries and nodes of some pieces of one span.
    pub(super) fn tree_cells(&self, pieces: Range<u64>) -> (u64, Range<u64>) {
        let (first, last) = (self.summary_cell(pieces.start), self.summary_cell(pieces.end - 1));
        let nodes = u64::from((pieces.end - 1).trailing_ones()) * NODE_CELL_BYTES;
        (first.volume, first.offset..last.offset + last.bytes + nodes)
    }

    fn cell(&self, piece: u64, skip: u64, bytes: u64) -> Cell {
        let volume = self.volume_of(piece);
        let offset = self.index_bytes(piece) - self.index_bytes(volume * self.volume_pieces) + skip;
        Cell { part: Part::Index, volume, offset, bytes }
    }

    /// The size of the index of the first `pieces` pieces, over all volumes.
    fn index_bytes(&self, pieces: u64) -> u64 {
        let nodes = pieces - u64::from(pieces.count_ones());
        let rows = pieces / self.span_pieces * self.rows as u64;
        pieces * SUMMARY_CELL_BYTES + nodes * NODE_CELL_BYTES + rows * ROW_CELL_BYTES
    }
}

/// The indices of a piece's entries.
pub(super) fn entries_of(piece: u64) -> Range<u64> {
    piece * PIECE_ENTRIES..(piece + 1) * PIECE_ENTRIES
}

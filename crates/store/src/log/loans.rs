//! Pieces below the floor that have been borrowed from an archive, so that reads can reach all of the log.
//!
//! The store never waits for a network. A read that lacks something fails and says what it [wants](Want). Its caller fetches that,
//! lends it to the store, and reads again. Whatever is lent is checked against the floor's tree.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tidewatch_proof::merkle::{Frontier, node_hash};
use tidewatch_proof::{Entry, Hash, SensorId};
use tidewatch_protocol::PIECE_ENTRIES;

use super::Reader;
use super::layout::{Node, entries_of};
use super::piece::Piece;

/// About 4 MB, and enough for ten pages.
const PIECES_MAX: usize = 48;
const INDICES_MAX: usize = 1024;
const UNMARKED_MAX: usize = 1 << 14;

/// What a read needs of the history below the floor.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Want {
    /// Some pieces, for [`Reader::lend_piece`].
    Pieces {
        /// The number of the first.
        first: u64,
        /// How many.
        count: u64,
    },
    /// The index of the entry that took this number of this sensor, for [`Reader::lend_index`].
    Index(SensorId, u64),
}

/// The newest are at the back.
#[derive(Debug, Default)]
pub(super) struct Loans {
    pieces: VecDeque<(u64, Loan)>,
    /// Pieces that had no mark. A backlog's rounds are longer than all the loans, so a search must not need these again.
    pub(super) unmarked: BTreeSet<u64>,
    indices: VecDeque<((SensorId, u64), u64)>,
}

#[derive(Debug, Clone)]
pub(super) struct Loan {
    pub(super) piece: Arc<Piece>,
    /// The nodes from it up to the floor's peak, and their siblings.
    pub(super) nodes: Vec<(Node, Hash)>,
}

impl Loans {
    /// Their nodes would not reach the peaks of a higher floor.
    pub(super) fn clear(&mut self) {
        self.pieces.clear();
    }

    pub(super) fn piece(&mut self, number: u64) -> Option<Loan> {
        let used = self.pieces.remove(self.pieces.iter().position(|(lent, _)| *lent == number)?)?;
        self.pieces.push_back(used.clone());
        Some(used.1)
    }

    /// A reading is always the first entry to cover its number, so its piece is enough. A gap may overlap earlier entries.
    pub(super) fn index(&self, sensor: SensorId, number: u64) -> Option<u64> {
        let holds_it = |it: &Entry| it.gap().is_none() && (it.first_number()..=it.number()).contains(&number);
        let mut own = self.pieces.iter().rev().flat_map(|(at, loan)| loan.piece.of_sensor(*at, sensor));
        let lent = self.indices.iter().rfind(|(key, _)| *key == (sensor, number)).map(|(_, index)| *index);
        lent.or_else(|| own.find(|(_, entry)| holds_it(entry)).map(|(index, _)| index))
    }
}

impl Reader {
    /// The tree of the entries below the floor.
    pub fn floor_tree(&self) -> Frontier {
        self.shared.volumes.floor().tree()
    }

    /// Whether a piece is still at hand that was lent.
    pub fn has_loan(&self, piece: u64) -> bool {
        self.shared.loans.lock().piece(piece).is_some()
    }

    /// Whether the loans show which entry holds a sensor's number.
    pub fn has_loan_of(&self, sensor: SensorId, number: u64) -> bool {
        self.shared.loans.lock().index(sensor, number).is_some()
    }

    /// Takes a piece below the floor, with its path up to a peak of [`Reader::floor_tree`]. Returns whether it is true.
    pub fn lend_piece(&self, number: u64, entries: Vec<Entry>, path: &[Hash]) -> bool {
        if entries.len() as u64 != PIECE_ENTRIES || path.len() >= (u64::BITS - PIECE_ENTRIES.ilog2()) as usize
        {
            return false;
        }
        let piece = Arc::new(Piece::new(entries));
        let (mut node, mut hash, mut nodes) = (Node::ending_at(number, 0), piece.root(), Vec::new());
        for sibling in path {
            nodes.extend([(node, hash), (Node { position: node.position ^ 1, ..node }, *sibling)]);
            hash = if node.position.is_multiple_of(2) {
                node_hash(&hash, sibling)
            } else {
                node_hash(sibling, &hash)
            };
            node = Node::ending_at(number, node.level + 1);
        }
        // The lock is taken first, so that a floor which rises meanwhile clears this too.
        let (loans, tree) = (&mut *self.shared.loans.lock(), self.floor_tree());
        let is_true = number < tree.size() / PIECE_ENTRIES && tree.peak(&node.entries()) == Some(hash);
        if is_true {
            if loans.unmarked.len() >= UNMARKED_MAX {
                loans.unmarked.clear();
            }
            loans.unmarked.extend((!piece.entries().iter().any(Entry::is_mark)).then_some(number));
            loans.pieces.drain(..loans.pieces.len().saturating_sub(PIECES_MAX - 1));
            loans.pieces.push_back((number, Loan { piece, nodes }));
        }
        is_true
    }

    /// Takes the index of a sensor's number, in a piece that has been lent. Returns whether the entry there covers that number.
    pub fn lend_index(&self, sensor: SensorId, number: u64, index: u64) -> bool {
        let (mut loans, piece) = (self.shared.loans.lock(), index / PIECE_ENTRIES);
        let is_true = loans.piece(piece).is_some_and(|loan| {
            let entry = &loan.piece.entries()[(index - entries_of(piece).start) as usize];
            entry.sensor() == sensor && (entry.first_number()..=entry.number()).contains(&number)
        });
        if is_true {
            let indices = &mut loans.indices;
            indices.drain(..indices.len().saturating_sub(INDICES_MAX - 1));
            indices.push_back(((sensor, number), index));
        }
        is_true
    }
}

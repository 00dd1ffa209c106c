//! A piece of the log in memory, and what the index remembers of it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Hash, SensorId};
use tidewatch_protocol::PIECE_ENTRIES;

const FILTER_BYTES: usize = 512;

/// Up to [`PIECE_ENTRIES`] entries, with every complete subtree over them.
#[derive(Debug, Clone)]
pub(super) struct Piece {
    entries: Vec<Entry>,
    /// The entries' sensors again, side by side, to be searched without following pointers.
    sensors: Vec<SensorId>,
    filter: Filter,
    /// Each leaf, followed by the nodes that it completes.
    hashes: Vec<Hash>,
}

/// A stored piece's cell in the index.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Summary {
    /// Where its frame starts and ends in the volume's entries.
    pub(super) start: u64,
    pub(super) end: u64,
    pub(super) root: Hash,
    filter: Filter,
}

/// The front of a [`Summary`], which is kept in a second file too. With it a node finds the pieces that follow a damaged
/// one, proves them, and knows a true copy of that one, even if the index is lost.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Place {
    pub(super) start: u64,
    pub(super) end: u64,
    pub(super) root: Hash,
}

impl From<&Summary> for Place {
    fn from(&Summary { start, end, root, .. }: &Summary) -> Self {
        Self { start, end, root }
    }
}

/// A bit for each sensor with an entry in a piece. Beyond 4,096 sensors, several share a bit.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct Filter([u8; FILTER_BYTES]);

impl Piece {
    pub(super) fn new(entries: Vec<Entry>) -> Self {
        // Nearly every piece gets full, and growing would copy it several times on the way.
        let room = PIECE_ENTRIES as usize;
        let mut piece = Self {
            entries: Vec::with_capacity(room),
            sensors: Vec::with_capacity(room),
            filter: Filter::default(),
            hashes: Vec::with_capacity(2 * room),
        };
        let leaves = Entry::leaves(&entries);
        piece.extend(&entries, &leaves, &Frontier::default().extend(&leaves));
        piece
    }

    /// Adds entries that fit, with the nodes that [`Frontier::extend`] has found their leaves to complete.
    pub(super) fn extend(&mut self, entries: &[Entry], leaves: &[Hash], levels: &[Vec<Hash>]) {
        let mut levels = Vec::from_iter(levels.iter().map(|level| level.iter()));
        for (entry, leaf) in entries.iter().zip(leaves) {
            let completed = levels.iter_mut().take(self.sensors.len().trailing_ones() as usize);
            self.hashes.push(*leaf);
            self.hashes.extend(completed.filter_map(Iterator::next));
            self.sensors.push(entry.sensor());
            self.filter.add(entry.sensor());
        }
        self.entries.extend_from_slice(entries);
    }

    pub(super) fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// A sensor's entries with their indices, given that this is piece `number` of the log.
    pub(super) fn of_sensor(
        &self,
        number: u64,
        sensor: SensorId,
    ) -> impl DoubleEndedIterator<Item = (u64, &Entry)> {
        let sensors = if self.filter.may_hold(sensor) { &self.sensors[..] } else { &[] };
        let own = sensors.iter().enumerate().filter(move |(_, other)| **other == sensor);
        own.map(move |(place, _)| (number * PIECE_ENTRIES + place as u64, &self.entries[place]))
    }

    /// The same for two writers, in the log's order.
    pub(super) fn of_writers(&self, number: u64, is_wanted: impl Fn(SensorId) -> bool) -> Vec<(u64, Entry)> {
        let all = (number * PIECE_ENTRIES..).zip(&self.sensors).zip(&self.entries);
        let theirs = all.filter(|((_, writer), _)| is_wanted(**writer));
        theirs.map(|((index, _), entry)| (index, entry.clone())).collect()
    }

    pub(super) fn may_hold(&self, sensor: SensorId) -> bool {
        self.filter.may_hold(sensor)
    }

    /// The hash of a complete, aligned range of the log that lies within this piece.
    pub(super) fn subtree(&self, range: &Range<u64>) -> Option<Hash> {
        let last = (range.end - 1) % PIECE_ENTRIES;
        let leaf = 2 * last - u64::from(last.count_ones());
        self.hashes.get((leaf + u64::from((range.end - range.start).ilog2())) as usize).copied()
    }

    /// The summary of a full piece whose frame takes `frame`.
    pub(super) fn summary(&self, frame: Range<u64>) -> Summary {
        Summary { start: frame.start, end: frame.end, root: self.root(), filter: self.filter.clone() }
    }

    /// The root of a full piece.
    pub(super) fn root(&self) -> Hash {
        self.subtree(&(0..PIECE_ENTRIES)).expect("only full pieces are stored")
    }
}

impl Summary {
    pub(super) const BYTES: usize = 2 * size_of::<u64>() + size_of::<Hash>() + FILTER_BYTES;

    pub(super) fn may_hold(&self, sensor: SensorId) -> bool {
        self.filter.may_hold(sensor)
    }
}

impl Filter {
    fn add(&mut self, sensor: SensorId) {
        let (byte, bit) = Self::place(sensor);
        self.0[byte] |= bit;
    }

    fn may_hold(&self, sensor: SensorId) -> bool {
        let (byte, bit) = Self::place(sensor);
        self.0[byte] & bit != 0
    }

    fn place(sensor: SensorId) -> (usize, u8) {
        (sensor.index() / 8 % FILTER_BYTES, 1 << (sensor.index() % 8))
    }
}

impl Default for Filter {
    fn default() -> Self {
        Self([0; FILTER_BYTES])
    }
}

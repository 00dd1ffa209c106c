//! Finding entries by sensor and number, many at a time.
//!
//! To find one old entry takes tens of reads, and to prove it takes hashing its whole piece. But those who ask
//! after an outage all want entries from the same few spans. So a scan reads one span, and answers everyone who wants
//! anything in it. Its cost has a bound, however many they are. It takes the span in two
//! reads, because a disk that is cold or busy is slow by the read, and not by the byte.

use std::collections::BTreeMap;

use tidewatch_proof::{Entry, Hash, SensorId, merkle};
use tidewatch_protocol::PIECE_ENTRIES;

use super::Reader;
use super::layout::{PIECE_HEIGHT, entries_of};
use super::lookup::Lookup;
use crate::error::ReadError::{self, NotSealed};

/// One scan looks for this many entries at most among the borrowed pieces.
const BORROWED_MAX: usize = 512;

/// Asks for the entry that took a sensor's number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Wanted {
    /// The sensor.
    pub sensor: SensorId,
    /// One of its numbers.
    pub number: u64,
    /// The size of a seal that covers that number, and that the path should lead to.
    pub size: u64,
}

/// An entry with its proof.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Found {
    /// The reading or gap that took the number.
    pub entry: Entry,
    /// Its place in the log.
    pub index: u64,
    /// Its path in the tree of the size that was asked for.
    pub path: Vec<Hash>,
}

impl Reader {
    /// Finds an entry if it is among the newest, which are in memory. It never reads the disk.
    pub fn find_recent(&self, wanted: Wanted) -> Option<Found> {
        let index = self.shared.view.lock().find(wanted.sensor, wanted.number)?;
        self.prove(&mut Lookup::in_memory(&self.shared), index, wanted.size).ok()
    }

    /// The same for many. Those in one piece share the part of their paths above it, which is worked out once.
    pub fn find_all_recent(&self, wanted: &[Wanted]) -> Vec<Option<Found>> {
        let (mut lookup, mut upper_paths) = (Lookup::in_memory(&self.shared), BTreeMap::<_, Vec<_>>::new());
        let find = |&Wanted { sensor, number, size }: &Wanted| {
            let view = self.shared.view.lock();
            let index = view.find(sensor, number)?;
            let (at, place) = (index / PIECE_ENTRIES, index % PIECE_ENTRIES);
            if let Some((piece, upper)) = view.piece(at).zip(upper_paths.get(&(at, size))) {
                let mut path = Vec::with_capacity(PIECE_HEIGHT as usize + upper.len());
                for level in 0..PIECE_HEIGHT {
                    let sibling = ((place >> level) ^ 1) << level;
                    path.push(piece.subtree(&(sibling..sibling + (1 << level)))?);
                }
                path.extend(upper);
                return Some(Found { entry: piece.entries()[place as usize].clone(), index, path });
            }
            drop(view);
            let found = self.prove(&mut lookup, index, size).ok()?;
            if entries_of(at).end <= size {
                upper_paths.insert((at, size), found.path[PIECE_HEIGHT as usize..].to_vec());
            }
            Some(found)
        };
        wanted.iter().map(find).collect()
    }

    /// Proves again, in the tree of `size` entries, what was found in that of `found_in`. It never reads the disk. The old
    /// path has all that is far back, so it fails only if the log has grown by about as much as the entry was old.
    pub fn prove_again(&self, found: &Found, found_in: u64, size: u64) -> Option<Found> {
        let Found { entry, index, path } = found;
        let siblings = (0..u64::BITS - 1).map(|level| (((index >> level) ^ 1) << level, 1 << level));
        let siblings =
            siblings.filter(|&(start, _)| start < found_in).map(|(start, width)| start..start + width);
        let known = Vec::from_iter(siblings.zip(path).filter(|(sibling, _)| sibling.end <= found_in));
        let mut lookup = Lookup::in_memory(&self.shared);
        let subtree = |range| {
            let known = known.iter().find(|(sibling, _)| *sibling == range);
            known.map(|&(_, &hash)| hash).or_else(|| lookup.subtree(range))
        };
        let path = (size <= self.size()).then(|| merkle::inclusion_path(*index, size, subtree))??;
        Some(Found { entry: entry.clone(), index: *index, path })
    }

    /// Answers the first of `wanted`, and all others that it finds in the same span of the log. All that is below the
    /// floor counts as one span. The answers are keyed by their places in `wanted`.
    pub fn scan(&self, wanted: &[Wanted]) -> BTreeMap<usize, Result<Found, ReadError>> {
        let (mut answers, mut lookup) = (BTreeMap::new(), self.lookup());
        let Some(&first) = wanted.first() else { return answers };
        let floor = self.shared.volumes.floor();
        let is_dropped = |it: &Wanted| it.number <= floor.number(it.sensor);
        if is_dropped(&first) {
            let dropped = wanted.iter().enumerate().filter(|(_, it)| is_dropped(it)).take(BORROWED_MAX);
            return dropped.map(|(place, &it)| (place, self.find_alone(&mut lookup, it))).collect();
        }
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (place, wanted) in wanted.iter().enumerate() {
            places.entry((wanted.sensor, wanted.number)).or_default().push(place);
        }
        let pieces = lookup.span_of(first.sensor, first.number).map_or(0..0, |(_, pieces)| pieces);
        let mut sensors = Vec::from_iter(places.keys().map(|&(sensor, _)| sensor));
        sensors.dedup();
        for piece in lookup.read_ahead(pieces, &sensors) {
            for (index, entry) in entries_of(piece).zip(lookup.entries(piece).unwrap_or_default()) {
                let taken = (entry.sensor(), entry.key_number())..=(entry.sensor(), entry.number());
                for place in places.extract_if(taken, |_, _| true).flat_map(|(_, places)| places) {
                    answers.insert(place, self.prove(&mut lookup, index, wanted[place].size));
                }
            }
        }
        // The first is still missing if its number lies inside a gap, or its piece is damaged.
        answers.entry(0).or_insert_with(|| self.find_alone(&mut lookup, first));
        answers
    }

    fn find_alone(&self, lookup: &mut Lookup, wanted: Wanted) -> Result<Found, ReadError> {
        let (index, _) = lookup.find(wanted.sensor, wanted.number).ok_or_else(|| lookup.failure())?;
        self.prove(lookup, index, wanted.size)
    }

    pub(super) fn prove(&self, lookup: &mut Lookup, index: u64, size: u64) -> Result<Found, ReadError> {
        if index >= size || size > self.size() {
            return Err(NotSealed);
        }
        let (mut entries, path) = lookup.proven(index..index + 1, size).ok_or_else(|| lookup.failure())?;
        Ok(Found { entry: entries.swap_remove(0), index, path })
    }
}

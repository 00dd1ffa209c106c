//! The part of the log that is kept in memory: its seal, each sensor's latest entry, the newest
//! pieces, and the tree nodes that their proofs need. A fresh receipt is made from this alone.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Hash, LogState, Seal, SensorId};
use tidewatch_protocol::PIECE_ENTRIES;

use super::layout::{Node, PIECE_HEIGHT, entries_of};
use super::piece::Piece;

/// Receipts are asked for within some seals. At 100,000 entries a second the usual pieces hold only three, so up to so many
/// times as many are kept.
const RECENT_SEALS: u64 = 16;
const BUSY_FACTOR: u64 = 4;

#[derive(Debug)]
pub(super) struct View {
    pub(super) seal: Option<Seal>,
    /// The state under `seal`.
    pub(super) state: LogState,
    /// The index of the log's first mark, which may not be sealed yet.
    pub(super) first_mark: Option<u64>,
    /// Each sensor's place under `seal`.
    pub(super) sensors: Vec<Latest>,
    /// The number of full pieces. The tail is the next.
    pub(super) stored: u64,
    /// How many of them are known to be in the files. Nothing is looked for there of any other.
    pub(super) written: u64,
    /// The last few full pieces, and all that are not written, oldest first.
    hot: VecDeque<Arc<Piece>>,
    hot_pieces_max: usize,
    /// About how many entries the last [`RECENT_SEALS`] have added.
    recent_entries: u64,
    tail: Arc<Piece>,
    nodes: BTreeMap<Node, Hash>,
}

/// A sensor's last number, and its entry and index unless a restart or a long catch-up has forgotten them.
#[derive(Debug, Clone, Default)]
pub(super) struct Latest {
    pub(super) number: u64,
    pub(super) entry: Option<(u64, Entry)>,
}

impl View {
    pub(super) fn new(frontier: &Frontier, tail: Piece, hot_pieces_max: usize) -> Self {
        let (seal, state, first_mark, sensors, hot) = Default::default();
        let stored = frontier.size() / PIECE_ENTRIES;
        // With the frontier's peaks in memory, a new entry's receipt needs nothing from the volumes.
        let levels = (0..u64::BITS).rev().filter(|level| stored >> level & 1 == 1);
        let peaks = levels.map(|level| Node { level, position: (stored >> level) - 1 });
        let nodes = peaks.zip(frontier.peaks().iter().copied()).collect();
        let tail = Arc::new(tail);
        Self {
            seal,
            state,
            first_mark,
            sensors,
            stored,
            written: stored,
            hot,
            hot_pieces_max,
            recent_entries: 0,
            tail,
            nodes,
        }
    }

    /// Goes on after another tree, under the same seal.
    pub(super) fn skip_to(&mut self, tree: &Frontier, first_mark: Option<u64>) {
        let old = std::mem::replace(self, Self::new(tree, Piece::new(Vec::new()), self.hot_pieces_max));
        (self.seal, self.state, self.sensors) = (old.seal, old.state, old.sensors);
        self.first_mark = old.first_mark.or(first_mark);
    }

    pub(super) fn sealed_size(&self) -> u64 {
        self.seal.as_ref().map_or(0, |seal| seal.head.size)
    }

    pub(super) fn last_number(&self, sensor: SensorId) -> u64 {
        self.sensors.get(sensor.index()).map_or(0, |latest| latest.number)
    }

    pub(super) fn tail(&self) -> &Arc<Piece> {
        &self.tail
    }

    /// Adds entries that fit the tail to it and to `frontier`, and keeps the hashes that the frontier works out.
    pub(super) fn extend(&mut self, entries: &[Entry], leaves: &[Hash], frontier: &mut Frontier) {
        let mark = entries.iter().position(Entry::is_mark);
        self.first_mark = self.first_mark.or(mark.map(|at| frontier.size() + at as u64));
        let levels = frontier.extend(leaves);
        Arc::make_mut(&mut self.tail).extend(entries, leaves, &levels);
        for (level, hashes) in (0..).zip(levels.iter().skip(PIECE_HEIGHT as usize - 1)) {
            self.nodes.extend(hashes.first().map(|hash| (Node::ending_at(self.stored, level), *hash)));
        }
    }

    /// Shows readers all that has been pushed. `numbers` are the sensors' last.
    pub(super) fn publish(&mut self, seal: Seal, state: LogState, numbers: &[u64]) {
        self.sensors.resize(numbers.len(), Latest::default());
        let (start, first_hot) = (self.sealed_size(), self.first_hot());
        let added_max = entries_of(BUSY_FACTOR * self.hot_pieces_max as u64).start / RECENT_SEALS;
        self.recent_entries -= self.recent_entries / RECENT_SEALS;
        self.recent_entries += seal.head.size.saturating_sub(start).min(added_max);
        if start < entries_of(first_hot).start {
            let moved = self.sensors.iter_mut().zip(numbers).filter(|(latest, last)| latest.number != **last);
            moved.for_each(|(latest, &number)| *latest = Latest { number, ..Latest::default() });
        }
        let pieces = (first_hot..).zip(self.hot.iter().chain([&self.tail]));
        for (at, piece) in pieces.skip_while(|(at, _)| *at < start / PIECE_ENTRIES) {
            for (index, entry) in entries_of(at).zip(piece.entries()).skip_while(|(index, _)| *index < start)
            {
                if let Some(latest) = self.sensors.get_mut(entry.sensor().index()) {
                    latest.number = entry.number();
                    latest.entry = Some((index, entry.clone()));
                }
            }
        }
        self.seal = Some(seal);
        self.state = state;
    }

    /// Starts a new tail, in place of the full one.
    pub(super) fn tail_stored(&mut self) {
        self.hot.push_back(std::mem::replace(&mut self.tail, Arc::new(Piece::new(Vec::new()))));
        self.stored += 1;
    }

    /// Notes that so many pieces are in the files, and lets go of the old ones among them.
    pub(super) fn note_written(&mut self, written: u64) {
        if std::mem::replace(&mut self.written, written) == written {
            return;
        }
        let kept = self.hot_pieces_max.max((self.recent_entries / PIECE_ENTRIES) as usize);
        while self.hot.len() > kept && self.first_hot() < written {
            self.hot.pop_front();
        }
        let first_hot = self.first_hot();
        self.nodes.retain(|node, _| is_near(*node, first_hot));
    }

    /// Lets go of the written pieces below a floor, whose proofs would need nodes that are dropped.
    pub(super) fn forget_below(&mut self, floor: u64) {
        self.hot.drain(..floor.saturating_sub(self.first_hot()) as usize);
    }

    pub(super) fn piece(&self, number: u64) -> Option<&Arc<Piece>> {
        if number == self.stored {
            return Some(&self.tail);
        }
        self.hot.get(number.checked_sub(self.first_hot())? as usize)
    }

    pub(super) fn node(&self, node: Node) -> Option<Hash> {
        self.nodes.get(&node).copied()
    }

    /// Keeps a node that was read from disk, if the proofs of new entries will need it again.
    pub(super) fn offer_node(&mut self, node: Node, hash: Hash) {
        if is_near(node, self.first_hot()) {
            self.nodes.insert(node, hash);
        }
    }

    /// The entry that took a sealed number, if the pieces in memory are enough to tell.
    pub(super) fn find(&self, sensor: SensorId, number: u64) -> Option<u64> {
        self.reckon(sensor, number).or_else(|| self.search(sensor, number))
    }

    /// A sensor's entries of one round lie side by side, so its latest mostly tells where a fresh reading is.
    fn reckon(&self, sensor: SensorId, number: u64) -> Option<u64> {
        let (index, latest) = self.sensors.get(sensor.index())?.entry.as_ref()?;
        let index = index.checked_sub(latest.key_number().checked_sub(number)?)?;
        let entry = self.piece(index / PIECE_ENTRIES)?.entries().get((index % PIECE_ENTRIES) as usize)?;
        (entry.sensor() == sensor && entry.key_number() == number).then_some(index)
    }

    fn search(&self, sensor: SensorId, number: u64) -> Option<u64> {
        let pieces = (self.first_hot()..=self.stored).rev().filter_map(|at| Some((at, self.piece(at)?)));
        let mut later = None;
        for (at, piece) in pieces {
            // Numbers only rise, so a piece's first entry can rule out the rest. To walk through them all for each old
            // number would keep the view locked for so long that the scan which looks for it on the disk would stand still.
            let first = piece.of_sensor(at, sensor).next();
            if first.is_none_or(|(_, first)| first.key_number() > number) {
                later = first.map(|(index, _)| index).or(later);
                continue;
            }
            for (index, entry) in piece.of_sensor(at, sensor).rev() {
                if entry.number() < number {
                    return later;
                }
                if entry.key_number() <= number {
                    return Some(index);
                }
                later = Some(index);
            }
        }
        None
    }

    pub(super) fn first_hot(&self) -> u64 {
        self.stored - self.hot.len() as u64
    }
}

/// Whether a node can be on the path of a piece from `first_hot` on. Each level has but a few.
fn is_near(node: Node, first_hot: u64) -> bool {
    node.position + 1 >= first_hot >> node.level
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reckoning_finds_what_a_search_does_among_readings_and_gaps_of_several_rounds() {
        use rand::{Rng, SeedableRng};
        use tidewatch_proof::{Gap, Head, Kind, Measurement, Payload, Reading, Valley};

        let (mut rng, mut frontier) = (rand::rngs::SmallRng::seed_from_u64(1), Frontier::default());
        let mut view = View::new(&frontier, Piece::new(Vec::new()), 8);
        let (valley, mut numbers, mut reckoned) = (Valley::new([1; 32], 4, 1).unwrap(), [0; 5], 0);
        for round in 1..80 {
            for (last, sensor) in numbers.iter_mut().zip((0..).map(SensorId)) {
                for _ in 0..rng.random_range(0..8) {
                    let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value: 1 }];
                    let payload = match rng.random_range(0..8) {
                        0 => Payload::Gap(Gap { sensor, from: 1, to: *last + rng.random_range(1..4) }),
                        _ => {
                            Payload::Reading(Reading { sensor, number: *last + 1, time_ms: 0, measurements })
                        }
                    };
                    let entry = Entry::new(&payload, [0; 64]).unwrap();
                    *last = entry.number();
                    view.extend(std::slice::from_ref(&entry), &[entry.leaf()], &mut frontier);
                    if frontier.size().is_multiple_of(PIECE_ENTRIES) {
                        view.tail_stored();
                    }
                }
            }
            let head = Head { round, size: frontier.size(), root: frontier.root() };
            view.publish(valley.seal(head), LogState::default(), &numbers);
            for (&last, sensor) in numbers.iter().zip((0..).map(SensorId)) {
                for number in last.saturating_sub(20).max(1)..=last {
                    reckoned += usize::from(view.reckon(sensor, number).is_some());
                    assert_eq!(view.find(sensor, number), view.search(sensor, number));
                }
            }
        }
        assert!(reckoned > 500, "only {reckoned} were reckoned");
    }

    #[test]
    fn pieces_stay_in_memory_until_they_are_written() {
        let mut view = View::new(&Frontier::default(), Piece::new(Vec::new()), 1);
        (0..5).for_each(|_| view.tail_stored());
        let first_hot = [2, 5].map(|written| {
            view.note_written(written);
            view.first_hot()
        });
        assert_eq!(first_hot, [2, 4]);
    }
}

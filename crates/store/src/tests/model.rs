//! A store with tiny segments and volumes, beside a plain record of all that it was given.

use std::io;
use std::sync::LazyLock;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{
    Entry, Gap, Hash, Head, Kind, LogState, LogTime, Mark, Measurement, Payload, Reading, Round, Seal,
    SensorId, Signers, VoteSignature,
};
use tidewatch_protocol::{Journal, Log, PIECE_ENTRIES, Recovered};

use crate::files::Files;
use crate::geometry::Geometry;
use crate::{MemoryDisk, OpenError, Owner, ReadError, Reader, Store, Wanted};

pub(super) const SENSORS: u32 = 70;
pub(super) const GEOMETRY: Geometry = Geometry {
    rows: 1,
    snapshot_pieces: 2,
    state_entries: 256,
    segment_bytes: 8192,
    span_pieces: 2,
    volume_pieces: 5,
    hot_pieces: 2,
};
pub(super) const OWNER: Owner = Owner { network: [7; 32], key: [3; 32], first_place: None };

/// The one log that every test's store holds a prefix of, as every node's does.
pub(super) static HISTORY: LazyLock<History> = LazyLock::new(|| History::new(64 * PIECE_ENTRIES));

pub(super) struct History {
    pub(super) entries: Vec<Entry>,
    pub(super) leaves: Vec<Hash>,
    roots: Vec<Hash>,
}

impl History {
    /// Loud, quiet and silent sensors, entries of several sizes, and gaps that overlap readings. Marks begin in
    /// the third piece, and some rounds are longer than a piece.
    fn new(size: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut numbers = [0u64; SENSORS as usize];
        let entries = (0..size).map(|time_ms| {
            let sensors =
                if random.random_bool(0.01) { 50..SENSORS - 1 } else { 0..random.random_range(1..50) };
            let sensor = SensorId(random.random_range(sensors));
            let last = numbers[sensor.index()];
            let payload = if random.random_bool(0.05) {
                let from = (last + 1).saturating_sub(random.random_range(0..3)).max(1);
                Payload::Gap(Gap { sensor, from, to: last + random.random_range(1..5) })
            } else {
                let level = Measurement { kind: Kind::LEVEL, exponent: -3, value: random.random() };
                let measurements = vec![level; random.random_range(1..4)];
                Payload::Reading(Reading { sensor, number: last + 1, time_ms, measurements })
            };
            let entry = Entry::new(&payload, [time_ms as u8; 64]).unwrap();
            assert!(entry.follows(last));
            numbers[sensor.index()] = entry.number();
            entry
        });
        let entries = with_marks(entries, size as usize);
        let leaves: Vec<_> = entries.iter().map(Entry::leaf).collect();
        let mut frontier = Frontier::default();
        let mut roots = vec![frontier.root()];
        for leaf in &leaves {
            frontier.push(*leaf);
            roots.push(frontier.root());
        }
        Self { entries, leaves, roots }
    }

    /// The store checks no signatures, so these seals have none.
    pub(super) fn seal(&self, size: u64) -> Seal {
        let head = Head { round: size + 1, size, root: self.roots[size as usize] };
        Seal { head, signers: Signers::new(4), signature: VoteSignature([0; 48]) }
    }

    pub(super) fn of_sensor(&self, sensor: SensorId, size: u64) -> Vec<(u64, Entry)> {
        let own = (0..size).zip(&self.entries).filter(|(_, entry)| entry.sensor() == sensor);
        own.map(|(index, entry)| (index, entry.clone())).collect()
    }
}

fn with_marks(mut signed: impl Iterator<Item = Entry>, size: usize) -> Vec<Entry> {
    let (mut log, mut state) = (Vec::from_iter(signed.by_ref().take(1100)), LogState::default());
    state.extend(0, &log);
    for (round, count) in (1..).zip([90, 0, 3, 700, 41].into_iter().cycle()) {
        let mark = Mark { round, time: LogTime::new(0, round).unwrap(), ..Mark::default() };
        let mut entries = signed.by_ref().take(count).collect();
        state.end_round(log.len() as u64, &mut entries, mark, &OWNER.network);
        log.append(&mut entries);
        if log.len() >= size {
            break;
        }
    }
    log.truncate(size);
    log
}

pub(super) fn create(disk: &MemoryDisk) -> Result<Store, OpenError> {
    create_with(disk, GEOMETRY)
}

pub(super) fn create_with(disk: &MemoryDisk, geometry: Geometry) -> Result<Store, OpenError> {
    Store::create_with(&Files::new(disk.clone()), OWNER, geometry)
}

pub(super) fn open(disk: &MemoryDisk) -> Result<(Store, Recovered), OpenError> {
    Store::open_with(&Files::new(disk.clone()), OWNER, GEOMETRY)
}

pub(super) fn append(store: &mut Store, count: u64) -> io::Result<()> {
    let start = store.frontier().size() as usize;
    let range = start..HISTORY.entries.len().min(start + count as usize);
    store.append(&HISTORY.entries[range.clone()], &HISTORY.leaves[range])
}

pub(super) fn publish(store: &mut Store) -> io::Result<()> {
    store.publish(HISTORY.seal(store.frontier().size()))
}

/// One thing that the protocol does.
#[derive(Debug, Clone, Copy)]
pub(super) enum Step {
    /// A record of this many bytes, to be kept this many rounds longer than most.
    Record(usize, Round),
    Sync,
    Append(u64),
    Publish,
    Checkpoint,
    Prune,
}

/// The entries appended, and those sealed.
type Sizes = (u64, Option<u64>);

/// What a store was given, and how much of that it has promised to keep.
#[derive(Debug, Clone, Default)]
pub(super) struct Model {
    records: Vec<(Round, Vec<u8>)>,
    records_made: u64,
    synced: usize,
    /// The records that the last sync to begin covers.
    syncing: usize,
    pruned: Round,
    checkpoint: Sizes,
    /// A checkpoint that failed, or has not been seen to end, may have been made all the same.
    attempted_checkpoint: Sizes,
}

impl Model {
    pub(super) fn apply(&mut self, store: &mut Store, step: Step) -> io::Result<()> {
        match step {
            Step::Record(bytes, longer) => {
                self.records_made += 1;
                // Records differ only at their ends, so that halves of two could pass for one.
                let record = [vec![0xAB; bytes], self.records_made.to_le_bytes().to_vec()].concat();
                self.records.push((self.records_made + longer, record.clone()));
                store.record(self.records_made + longer, &record)
            }
            Step::Sync => {
                self.syncing = self.records.len();
                store.begin_sync().and_then(|()| self.poll(store)).map(drop)
            }
            Step::Append(count) => append(store, count),
            Step::Publish => publish(store),
            Step::Checkpoint => {
                self.attempted_checkpoint = sizes(store);
                store.begin_checkpoint().and_then(|()| self.poll(store)).map(drop)
            }
            Step::Prune => {
                self.pruned = self.records_made.saturating_sub(2);
                store.prune(self.pruned)
            }
        }
    }

    /// Whether the last sync and the last checkpoint have ended. Each that has is promised from now on.
    pub(super) fn poll(&mut self, store: &mut Store) -> io::Result<[bool; 2]> {
        let ended = [store.poll_sync()?, store.poll_checkpoint()?];
        if ended[0] {
            self.synced = self.syncing;
        }
        if ended[1] {
            self.checkpoint = self.attempted_checkpoint;
        }
        Ok(ended)
    }

    /// Checks what a restart found, and takes it as promised from now on: the node may act on it.
    pub(super) fn restarted(&mut self, store: &Store, recovered: &Recovered) {
        self.check_journal(recovered);
        let Recovered::Sound(found) = recovered else { unreachable!() };
        self.records.retain(|(_, record)| found.contains(record));
        (self.synced, self.syncing) = (self.records.len(), self.records.len());
        assert!([self.checkpoint, self.attempted_checkpoint].contains(&sizes(store)), "{:?}", sizes(store));
        (self.checkpoint, self.attempted_checkpoint) = (sizes(store), sizes(store));
    }

    /// Every synced record that was not pruned, in order, and nothing that was never written.
    pub(super) fn check_journal(&self, recovered: &Recovered) {
        let Recovered::Sound(found) = recovered else { panic!("the journal was reported lost") };
        let mut found = found.iter().peekable();
        for (place, (round, record)) in self.records.iter().enumerate() {
            let kept = found.next_if_eq(&record).is_some();
            assert!(
                kept || place >= self.synced || *round <= self.pruned,
                "a record of round {round} is gone"
            );
        }
        assert_eq!(found.count(), 0, "records were made up, or are out of order");
    }
}

pub(super) fn sizes(store: &Store) -> Sizes {
    (store.frontier().size(), store.seal().map(|seal| seal.head.size))
}

/// A short life of a node, which rolls and reuses segments and crosses spans and a volume.
pub(super) fn short_run() -> Vec<Step> {
    use Step::{Append, Checkpoint, Prune, Publish, Record, Sync};
    let round = |round: usize| {
        let mut steps = vec![Record(700 * (round % 4), 0), Record(40, 0), Sync, Append(230)];
        steps.extend((round == 5).then_some(Record(9000, 6)));
        steps.extend((round % 4 != 2).then_some(Publish));
        steps.extend((round % 3 == 2).then_some([Checkpoint, Prune]).into_iter().flatten());
        steps
    };
    (0..21).flat_map(round).chain([Publish, Checkpoint]).collect()
}

/// Checks the writer's state, and that every kind of read is right and none finds damage.
pub(super) fn check_log(store: &Store) {
    let (size, sealed) = sizes(store);
    assert_eq!(store.frontier().root(), HISTORY.seal(size).head.root);
    let mut numbers = [0; SENSORS as usize];
    HISTORY.entries[..size as usize]
        .iter()
        .filter(|entry| entry.is_of_sensor())
        .for_each(|entry| numbers[entry.sensor().index()] = entry.number());
    assert!((0..SENSORS).map(|sensor| store.last_number(SensorId(sensor))).eq(numbers));
    let reader = store.reader();
    assert_eq!(reader.seal(), sealed.map(|size| HISTORY.seal(size)));
    let last_mark =
        |size| (0..size).rev().find_map(|index| Some((index, HISTORY.entries[index as usize].mark()?)));
    assert_eq!((&store.state().mark, reader.newest_mark()), (&last_mark(size), last_mark(reader.size())));
    assert!(last_mark(size).is_none_or(|(_, mark)| mark.state == store.state().sensors.root()));
    let sealed_root = reader.sealed_states().ok().map(|(_, states)| states.root());
    assert_eq!(sealed_root, reader.newest_mark().map(|(_, mark)| mark.state));
    assert_eq!(refused_reads(&reader), 0);
    scrub_all(store);
    assert_eq!(store.damage(0), None);
}

pub(super) fn scrub_all(store: &Store) {
    (0..store.frontier().size() / PIECE_ENTRIES).for_each(|_| store.reader().scrub());
}

/// Reads all over the log, checks every answer, and counts those refused for damage.
pub(super) fn refused_reads(reader: &Reader) -> usize {
    let size = reader.size();
    let root = HISTORY.seal(size).head.root;
    let mut results = Vec::new();
    for start in (0..size).step_by(700) {
        results.push(reader.range(start..start + 700).map(|excerpt| {
            let range = start as usize..size.min(start + 700) as usize;
            assert_eq!(excerpt.entries, HISTORY.entries[range.clone()]);
            assert!(merkle::verify_range(start, &HISTORY.leaves[range], &excerpt.proof, size, &root));
        }));
        results.push(reader.consistency(start, size).map(|proof| {
            assert!(merkle::verify_consistency(start, &HISTORY.seal(start).head.root, &proof, size, &root));
        }));
    }
    for sensor in [0, 45, 55, 66, SENSORS - 1].map(SensorId) {
        let own = HISTORY.of_sensor(sensor, size);
        let last = own.last().map_or(0, |(_, entry)| entry.number());
        assert_eq!(reader.last_number(sensor), last);
        results.push(reader.latest(sensor).map(|latest| assert_eq!(latest.as_ref(), own.last())));
        for before in [u64::MAX, last / 2] {
            let own = &own[..own.partition_point(|(_, entry)| entry.number() < before)];
            let ninth_last = (0..own.len()).rev().filter(|&at| !own[at].1.is_gap()).nth(8);
            let expected = &own[ninth_last.unwrap_or(0)..];
            results.push(reader.recent(sensor, before, 9).map(|recent| assert_eq!(recent.entries, expected)));
        }
        for number in [1, last.div_ceil(2).max(1), last + 1] {
            let expected = own.iter().find(|(_, entry)| entry.number() >= number).map(|(index, _)| *index);
            results.push(reader.find(sensor, number).map(|found| assert_eq!(found, expected)));
            if let Some(index) = expected {
                let found = reader.scan(&[Wanted { sensor, number, size }]).remove(&0).unwrap();
                results.push(found.map(|found| assert_eq!(found.index, index)));
            }
        }
    }
    assert!(!results.contains(&Err(ReadError::NotSealed)));
    results.iter().filter(|result| result.is_err()).count()
}

//! The time and the value of each reading that a rule has seen. They tell a copy from a new reading.
//!
//! They are too many to be written anew with each bookmark. So they are kept beside it, in a file that only grows, and
//! the bookmark has their [`Tally`]. The file may be ahead of the bookmark, since the tally says where to stop.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::SensorId;

use super::past::{Novelty, Past, Print};
use super::{Memory, Rule, Rules};

/// The readings that a rule remembers. Each of its gauges has an equal share, so none can push out another's.
const READINGS_MAX: u32 = 1 << 20;
/// The readings that all of a file's rules remember together. Each rule has an equal share too.
const ALL_READINGS_MAX: u32 = 1 << 22;
/// A share is cut into this many blocks. When they are full, the oldest is forgotten.
const BLOCKS_MAX: u32 = 16;
/// However many gauges there are, a block has room for this many readings.
const BLOCK_READINGS_MIN: u32 = 64;
/// The pauses between forgotten readings that are kept: the longest before the present, and the first after it.
const PAUSES_BEFORE_MAX: usize = 8;
const PAUSES_AFTER_MAX: usize = 256;
/// A [`Record`] and its checksum.
pub(crate) const RECORD_BYTES: usize = 26;

/// The readings that rules remember one by one. A stored [`Memory`] leaves them out.
#[derive(Debug, Clone, Default)]
pub struct Archive(pub(super) BTreeMap<Owner, Seen>);

/// What a bookmark needs of the file: for each gauge under each rule, the serials of its readings.
pub(crate) struct Needed(BTreeMap<Owner, Range<u32>>);

/// The blocks with readings that the file lacks, each with the first such serial. They are shared, and not copied.
pub(crate) struct Unwritten(Vec<(Owner, u32, Arc<Block>)>);

/// A rule's place in its file, and one of its gauges.
type Owner = (u32, SensorId);
/// A reading in the file. Its serial is the number of the gauge's different readings that came before it.
type Record = (Owner, u32, Print);

/// One gauge's readings.
#[derive(Debug, Clone, Default)]
pub(super) struct Seen {
    /// Oldest first, each with the serial of its first reading. A reading is a print and its serial.
    blocks: VecDeque<(u32, Arc<Block>)>,
    /// The serials before this are in the file, and those before `writing` will be if the write under way succeeds.
    written: u32,
    writing: u32,
}

type Block = BTreeSet<(u64, u16, u32)>;

/// What the bookmark has of one gauge's readings.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Tally {
    count: u32,
    /// Of those that are remembered. It shows that a file has the very same.
    checksum: u32,
    /// The stretches of time in which there may have been others, in order.
    forgotten: Option<Vec<(u64, u64)>>,
    /// If the last reading was a copy, the serial of the one that it repeats.
    copied: Option<u32>,
}

impl Memory {
    /// The records that the file lacks. They are given again until [`Self::note_written`] is called.
    pub(crate) fn unwritten(&mut self) -> Unwritten {
        let mut unwritten = Vec::new();
        for (owner, seen) in &mut self.archive.0 {
            let blocks =
                seen.blocks.iter().filter(|(first, block)| first + block.len() as u32 > seen.written);
            unwritten.extend(blocks.map(|(_, block)| (*owner, seen.written, block.clone())));
            seen.writing = seen.count();
        }
        Unwritten(unwritten)
    }

    pub(crate) fn note_written(&mut self) {
        self.archive.0.values_mut().for_each(|seen| seen.written = seen.writing);
    }

    /// Has all records given again.
    pub(crate) fn note_lost(&mut self) {
        self.archive.0.values_mut().for_each(|seen| seen.written = 0);
    }

    /// The room that the records of all remembered readings take in the file.
    pub(crate) fn remembered_bytes(&self) -> u64 {
        let blocks = self.archive.0.values().flat_map(|seen| &seen.blocks);
        blocks.map(|(_, block)| (block.len() * RECORD_BYTES) as u64).sum()
    }

    pub(crate) fn needed(&self, rules: &Rules) -> Needed {
        Needed(self.tallies(rules).map(|(owner, rule, tally)| (owner, tally.serials(rule))).collect())
    }

    /// Takes up the file's records, last first. Returns for how many gauges it lacks readings: only their stretches of
    /// time are then known.
    pub(crate) fn recall(&mut self, rules: &Rules, file: impl Iterator<Item = [u8; RECORD_BYTES]>) -> usize {
        let (needed, mut archive, mut lost) = (self.needed(rules), Archive::default(), 0);
        let room = |(owner, serials): (&Owner, &Range<u32>)| (*owner, Vec::with_capacity(serials.len()));
        let mut found = BTreeMap::from_iter(needed.0.iter().map(room));
        for (owner, serial, Print(time_ms, hash)) in file.filter_map(needed.sieve()) {
            found.entry(owner).or_default().push((serial, hash, time_ms));
        }
        for (owner, rule, tally) in self.tallies(rules) {
            let (mut seen, mut checksum) = (Seen::default(), 0);
            let mut readings = found.remove(&owner).unwrap_or_default();
            readings.sort_unstable();
            for (serial, hash, time_ms) in readings {
                seen.insert(rule, serial, Print(time_ms, hash));
                checksum ^= digest((serial, Print(time_ms, hash)));
            }
            if (seen.count(), checksum) == (tally.count, tally.checksum) {
                archive.0.insert(owner, Seen { written: tally.count, writing: tally.count, ..seen });
            } else {
                lost += 1;
            }
        }
        self.archive = archive;
        lost
    }

    fn tallies<'a>(&'a self, rules: &'a Rules) -> impl Iterator<Item = (Owner, &'a Rule, &'a Tally)> {
        self.rules.iter().flat_map(|(&place, memory)| {
            let (rule, gauges) = (&rules.rules[place], memory.gauges.iter());
            gauges.map(move |(sensor, gauge)| ((place as u32, *sensor), rule, &gauge.tracks.tally))
        })
    }
}

impl Needed {
    pub(crate) fn bytes(&self) -> u64 {
        self.0.values().map(|serials| u64::from(serials.end - serials.start) * RECORD_BYTES as u64).sum()
    }

    /// Picks the records that are needed, if it is given a file's last first. So a later record replaces an earlier
    /// one with its serial. One that is damaged is passed over.
    pub(crate) fn sieve(&self) -> impl FnMut([u8; RECORD_BYTES]) -> Option<Record> + use<> {
        let lacking =
            |(owner, serials): (&Owner, &Range<u32>)| (*owner, (serials.start, vec![true; serials.len()]));
        let mut lacking = BTreeMap::from_iter(self.0.iter().map(lacking));
        move |bytes| {
            let (record @ (owner, serial, _), checksum) = borsh::from_slice::<(Record, u32)>(&bytes).ok()?;
            let (first, lacking) = lacking.get_mut(&owner)?;
            let is_lacking = lacking.get_mut(serial.checked_sub(*first)? as usize)?;
            (*is_lacking && digest(record) == checksum && take(is_lacking)).then_some(record)
        }
    }
}

impl Unwritten {
    pub(crate) fn records(&self) -> impl Iterator<Item = [u8; RECORD_BYTES]> {
        self.0.iter().flat_map(|(owner, written, block)| {
            let lacking = readings(block).filter(move |(serial, _)| serial >= written);
            lacking
                .map(|(serial, print)| (*owner, serial, print))
                .map(|record| encode((record, digest(record))))
        })
    }
}

impl Seen {
    /// Judges a reading, and remembers it. `past` has the readings before it.
    pub(super) fn note(&mut self, rule: &Rule, tally: &mut Tally, past: &Past, print: Print) -> Novelty {
        if [0, u32::MAX].contains(&tally.count) || self.count() != tally.count {
            // The bookmark is new, or of an earlier format, or has lost its file, or its serials have run out.
            (*self, *tally) =
                (Self::default(), Tally { forgotten: tally.forgotten.take(), ..Tally::default() });
            tally.forget(rule, past.spans().collect(), print.0);
            past.recent().for_each(|print| self.remember(rule, tally, print));
        }
        let last_copied = std::mem::replace(&mut tally.copied, self.serial_of(print));
        if let Some(serial) = tally.copied {
            return Novelty::Copy { is_in_turn: last_copied.is_some_and(|last| last + 1 == serial) };
        }
        let is_forgotten =
            tally.forgotten.iter().flatten().any(|(first, last)| (*first..=*last).contains(&print.0));
        self.remember(rule, tally, print);
        if is_forgotten { Novelty::Unsure } else { Novelty::New }
    }

    /// The time of the last reading before `time_ms`, if the gauge fell silent after it. That of `time_ms` is left out.
    pub(super) fn silence_before(&self, rule: &Rule, time_ms: u64) -> Option<u64> {
        let blocks = || self.blocks.iter().map(|(_, block)| block);
        let last_ms = blocks().filter_map(|it| it.range(..(time_ms, 0, 0)).next_back()).max()?.0;
        let next = blocks().filter_map(|it| it.range((time_ms.saturating_add(1), 0, 0)..).next()).min()?;
        (next.0 - last_ms > rule.silent_after_ms).then_some(last_ms)
    }

    fn serial_of(&self, Print(time_ms, hash): Print) -> Option<u32> {
        let alike = (time_ms, hash, 0)..=(time_ms, hash, u32::MAX);
        self.blocks.iter().find_map(|(_, block)| block.range(alike.clone()).next()).map(|found| found.2)
    }

    fn count(&self) -> u32 {
        self.blocks.back().map_or(0, |(first, block)| first + block.len() as u32)
    }

    fn remember(&mut self, rule: &Rule, tally: &mut Tally, print: Print) {
        if self.insert(rule, tally.count, print) {
            self.forget_oldest(rule, tally);
        }
        tally.checksum ^= digest((tally.count, print));
        tally.count += 1;
    }

    /// Returns whether there is now a block too many.
    fn insert(&mut self, rule: &Rule, serial: u32, Print(time_ms, hash): Print) -> bool {
        let first = serial - serial % block_readings(rule);
        if self.blocks.back().is_none_or(|last| last.0 != first) {
            // A set that is built in one go takes half the memory.
            if let Some((_, full)) = self.blocks.back_mut() {
                *full = Arc::new(full.iter().copied().collect());
            }
            self.blocks.push_back((first, Arc::default()));
        }
        let (_, last) = self.blocks.back_mut().expect("one was just added");
        Arc::make_mut(last).insert((time_ms, hash, serial));
        self.blocks.len() as u32 > BLOCKS_MAX
    }

    fn forget_oldest(&mut self, rule: &Rule, tally: &mut Tally) {
        let Some((_, oldest)) = self.blocks.pop_front() else { return };
        tally.checksum = readings(&oldest).fold(tally.checksum, |checksum, it| checksum ^ digest(it));
        let times = readings(&oldest).map(|(_, print)| (print.0, print.0)).collect();
        // A few wild timestamps do not move the middle one of the last full block.
        let full = &self.blocks[self.blocks.len() - 2].1;
        tally.forget(rule, times, full.iter().nth(full.len() / 2).map_or(0, |middle| middle.0));
    }
}

impl Tally {
    /// The times at which stretches of forgotten readings end.
    pub(super) fn ends(&self) -> impl Iterator<Item = u64> {
        self.forgotten.iter().flatten().map(|(_, last)| *last)
    }

    fn serials(&self, rule: &Rule) -> Range<u32> {
        let size = block_readings(rule);
        self.count.div_ceil(size).saturating_sub(BLOCKS_MAX) * size..self.count
    }

    /// Adds stretches, and joins them until few are left. None is dropped, or its readings would be taken for new ones.
    fn forget(&mut self, rule: &Rule, mut stretches: Vec<(u64, u64)>, present_ms: u64) {
        stretches.extend(self.forgotten.take().into_iter().flatten());
        stretches.sort_unstable();
        let Some((first_ms, mut last_ms)) = stretches.first().copied() else { return };
        let mut pauses = Vec::new();
        for (from_ms, to_ms) in stretches {
            pauses.extend(
                (from_ms.saturating_sub(last_ms) > rule.silent_after_ms).then_some((last_ms, from_ms)),
            );
            last_ms = last_ms.max(to_ms);
        }
        let after = pauses.split_off(pauses.partition_point(|(_, to_ms)| *to_ms <= present_ms));
        pauses.sort_by_key(|(from_ms, to_ms)| std::cmp::Reverse(to_ms - from_ms));
        pauses.truncate(PAUSES_BEFORE_MAX);
        pauses.sort_unstable();
        pauses.extend(after.into_iter().take(PAUSES_AFTER_MAX));
        let firsts = [first_ms].into_iter().chain(pauses.iter().map(|(_, to_ms)| *to_ms));
        self.forgotten =
            Some(firsts.zip(pauses.iter().map(|(from_ms, _)| *from_ms).chain([last_ms])).collect());
    }
}

fn block_readings(rule: &Rule) -> u32 {
    let readings = READINGS_MAX.min(ALL_READINGS_MAX / (rule.siblings + 1));
    (readings / BLOCKS_MAX / rule.gauges.len() as u32).max(BLOCK_READINGS_MIN)
}

fn readings(block: &Block) -> impl Iterator<Item = (u32, Print)> {
    block.iter().map(|&(time_ms, hash, serial)| (serial, Print(time_ms, hash)))
}

fn encode(value: impl BorshSerialize) -> [u8; RECORD_BYTES] {
    let mut bytes = [0; RECORD_BYTES];
    value.serialize(&mut &mut bytes[..]).expect("a record has room");
    bytes
}

fn digest(value: impl BorshSerialize) -> u32 {
    u32::from_le_bytes(*blake3::hash(&encode(value)).as_bytes().first_chunk().expect("a hash is longer"))
}

#[test]
fn whatever_is_forgotten_stays_within_a_few_stretches() {
    use rand::{Rng, SeedableRng};
    let file = "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nabove = 3";
    let rules = Rules::from_toml(file, &tidewatch_proof::Valley::new([1; 32], 4, 1).unwrap().roster).unwrap();
    for seed in 0..100 {
        let (mut rng, mut tally, mut all) =
            (rand::rngs::StdRng::seed_from_u64(seed), Tally::default(), Vec::new());
        let mut time = || rng.random::<u64>() >> [0, 30, 34, 40, 63][rng.random_range(0..5)];
        for _ in 0..10 {
            let stretches =
                Vec::from_iter((0..100).map(|_| time()).map(|it| (it, it.saturating_add(it % 3 * 1_000))));
            all.extend(stretches.clone());
            tally.forget(&rules.rules[0], stretches, time());
            let kept = tally.forgotten.as_ref().unwrap();
            assert!(kept.len() <= PAUSES_BEFORE_MAX + PAUSES_AFTER_MAX + 1 && kept.is_sorted());
            assert!(
                all.iter().all(|it| kept.iter().any(|kept| kept.0 <= it.0 && it.1 <= kept.1)),
                "seed {seed}"
            );
        }
    }
}

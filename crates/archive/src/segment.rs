//! A stretch of the log as one object, with all that proves it.
//!
//! ```text
//! "tidewatch-segment" | version u16 | header length u32 | header | snapshot | blocks
//! ```

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{Entry, Hash, Prefix, Roster, SensorId, Snapshot};

use crate::columns;

/// The version of all of an archive's formats.
pub(crate) const VERSION: u16 = 1;
const MAGIC: &[u8] = b"tidewatch-segment";
/// What precedes the header.
const START_BYTES: usize = MAGIC.len() + size_of::<u16>() + size_of::<u32>();
/// No header is longer, with all that precedes it.
pub(crate) const HEADER_BYTES_MAX: u64 = 16 << 10;
/// No object is longer: the longest entries, and the states of a million sensors.
pub(crate) const BYTES_MAX: usize = 192 << 20;
pub(crate) const ENTRIES_MAX: u64 = 1 << 18;
/// What nodes borrow at a time. No whole segment has fewer.
pub(crate) const PIECE_ENTRIES: u64 = 512;
const BLOCK_ENTRIES: usize = 2048;

/// Why bytes are not a segment.
pub(crate) type Flaw = String;

/// What a segment holds, and the seal that vouches for it.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The tree before its first entry.
    pub before: Frontier,
    /// The tree after its last entry, under a seal.
    pub after: Prefix,
    /// The root of its own entries.
    pub(crate) root: Hash,
    /// The length of its snapshot, or 0.
    snapshot_bytes: u32,
    blocks: Vec<Block>,
}

/// Entries by sensor, and then in the log's order.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct Block {
    first_sensor: SensorId,
    last_sensor: SensorId,
    bytes: u32,
}

/// A segment that has been verified.
#[derive(Debug)]
pub struct Segment {
    /// Its header.
    pub header: Header,
    /// The state after its last entry. Only a whole segment has one.
    pub snapshot: Option<Snapshot>,
    /// Its entries, in the log's order.
    pub entries: Vec<Entry>,
}

impl Header {
    /// The indices of its entries.
    pub fn indices(&self) -> Range<u64> {
        self.before.size()..self.after.tree.size()
    }

    /// Reads it from the front of a segment, and checks its seal. Also gives the place of the snapshot.
    pub(crate) fn read(front: &[u8], roster: &Roster) -> Result<(Self, Range<u64>), Flaw> {
        let (header, snapshot) = Self::parse(front)?;
        header.after.verify(roster).map_err(|why| format!("its seal does not vouch for it ({why})"))?;
        Ok((header, snapshot))
    }

    /// The same without that check.
    pub(crate) fn parse(front: &[u8]) -> Result<(Self, Range<u64>), Flaw> {
        let mut rest = front.strip_prefix(MAGIC).ok_or("it does not begin as a segment does")?;
        let (version, length) = <(u16, u32)>::deserialize(&mut rest).map_err(|_| "it is cut short")?;
        if version != VERSION {
            return Err(format!("it names the format {version}"));
        }
        let header = rest.get(..length as usize).ok_or("it is cut short")?;
        let header: Self = borsh::from_slice(header).map_err(|_| "its header is malformed")?;
        let Range { start, end } = header.indices();
        if !(1..=ENTRIES_MAX).contains(&end.saturating_sub(start))
            || header.blocks.len() != ((end - start) as usize).div_ceil(BLOCK_ENTRIES)
        {
            return Err("its header is malformed".into());
        }
        let start = START_BYTES as u64 + u64::from(length);
        let snapshot = start..start + u64::from(header.snapshot_bytes);
        Ok((header, snapshot))
    }

    /// The bytes and the number of entries of each block that may have these writers', if the blocks begin at `start`.
    pub(crate) fn blocks_of(&self, writers: [SensorId; 2], mut start: u64) -> Vec<(Range<u64>, usize)> {
        let (mut left, mut found) = (self.indices().count(), Vec::new());
        for block in &self.blocks {
            let (bytes, count) = (start..start + u64::from(block.bytes), left.min(BLOCK_ENTRIES));
            start = bytes.end;
            left -= count;
            if writers.iter().any(|writer| (block.first_sensor..=block.last_sensor).contains(writer)) {
                found.push((bytes, count));
            }
        }
        found
    }

    /// Reads the snapshot that follows it, and checks that.
    pub(crate) fn snapshot(&self, bytes: &[u8]) -> Result<Snapshot, Flaw> {
        let snapshot: Snapshot = borsh::from_slice(bytes).map_err(|_| "its snapshot is malformed")?;
        snapshot.state_after(&self.after.tree).map_err(|why| format!("its snapshot is false ({why})"))?;
        Ok(snapshot)
    }
}

impl Segment {
    /// The object for entries that lead from one tree to another.
    pub(crate) fn encode(
        before: &Frontier,
        entries: &[Entry],
        after: Prefix,
        snapshot: Option<&Snapshot>,
    ) -> Vec<u8> {
        let mut sorted = Vec::from_iter((0..).zip(entries));
        sorted.sort_by_cached_key(|(_, entry)| entry.sensor());
        let pack = |entries: &[(u32, &Entry)]| {
            let (packed, sensor) = (columns::pack(entries), |at: usize| entries[at].1.sensor());
            (
                Block {
                    first_sensor: sensor(0),
                    last_sensor: sensor(entries.len() - 1),
                    bytes: packed.len() as u32,
                },
                packed,
            )
        };
        let (blocks, packed): (Vec<_>, Vec<_>) = sorted.par_chunks(BLOCK_ENTRIES).map(pack).unzip();
        let snapshot = snapshot.map(encoded).unwrap_or_default();
        let (before, root) = (before.clone(), root(entries));
        let header = encoded(&Header { before, after, root, snapshot_bytes: snapshot.len() as u32, blocks });
        let front = [MAGIC.to_vec(), encoded(&(VERSION, header.len() as u32)), header, snapshot];
        Vec::from_iter(front.into_iter().chain(packed)).concat()
    }

    /// Reads an object, and checks all of it.
    pub(crate) fn decode(bytes: &[u8], roster: &Roster) -> Result<Self, Flaw> {
        Self::decode_after(Header::read(bytes, roster)?, bytes)
    }

    /// Checks all but the seal of an object whose header has been read.
    pub(crate) fn decode_after((header, snapshot): (Header, Range<u64>), bytes: &[u8]) -> Result<Self, Flaw> {
        let mut rest = &bytes[snapshot.start as usize..];
        let mut take = |length: u32| rest.split_off(..length as usize).ok_or("it is cut short");
        let snapshot = Some(take(header.snapshot_bytes)?).filter(|bytes| !bytes.is_empty());
        let snapshot = snapshot.map(|bytes| header.snapshot(bytes)).transpose()?;
        let blocks = header.blocks.iter().map(|block| Ok((block, take(block.bytes)?)));
        let blocks = blocks.collect::<Result<Vec<_>, Flaw>>()?;
        if !rest.is_empty() {
            return Err("bytes follow its end".into());
        }
        let count = header.indices().count();
        let entries = in_log_order(&blocks, count).ok_or("a block of its entries is malformed")?;
        let (root, after) = extended(&header.before, &entries);
        if after != header.after.tree || root != header.root {
            return Err("its entries are not those that its seal covers".into());
        }
        Ok(Self { header, snapshot, entries })
    }
}

fn in_log_order(blocks: &[(&Block, &[u8])], count: usize) -> Option<Vec<Entry>> {
    let unpack = |(number, (block, bytes)): (usize, &(&Block, &[u8]))| {
        let entries = columns::unpack(bytes, BLOCK_ENTRIES.min(count - number * BLOCK_ENTRIES))?;
        let sensors = || entries.iter().map(|(_, entry)| entry.sensor());
        let is_listed =
            sensors().min() == Some(block.first_sensor) && sensors().max() == Some(block.last_sensor);
        is_listed.then_some(entries)
    };
    let blocks: Vec<_> = blocks.par_iter().enumerate().map(unpack).collect::<Option<_>>()?;
    let mut entries = vec![None; count];
    for (place, entry) in blocks.into_iter().flatten() {
        *entries.get_mut(place as usize)? = Some(entry);
    }
    entries.into_iter().collect()
}

/// The root of some entries, and the tree that they make of `before`.
fn extended(before: &Frontier, entries: &[Entry]) -> (Hash, Frontier) {
    let (root, count) = (root(entries), entries.len() as u64);
    if count.is_power_of_two() && before.size().is_multiple_of(count) {
        let end = before.size() + count;
        let after = Frontier::at(end, |range| subtree(before, root, end, range));
        return (root, after.expect("each peak is an earlier one, or ends with these entries"));
    }
    let mut after = before.clone();
    entries.iter().for_each(|entry| after.push(entry.leaf()));
    (root, after)
}

/// The hash of a complete subtree that is a peak of `before`, or that ends with the complete subtree from there to `end`.
pub(crate) fn subtree(before: &Frontier, root: Hash, end: u64, range: Range<u64>) -> Option<Hash> {
    if range.end != end {
        return before.peak(&range);
    }
    if range.start >= before.size() {
        return (range.start == before.size()).then_some(root);
    }
    let middle = range.start.midpoint(range.end);
    Some(merkle::node_hash(&before.peak(&(range.start..middle))?, &subtree(before, root, end, middle..end)?))
}

/// The root of a tree of these entries, worked out on all cores.
pub(crate) fn root(entries: &[Entry]) -> Hash {
    let of_chunk = |chunk: &[Entry]| merkle::root(&Vec::from_iter(chunk.iter().map(Entry::leaf)));
    merkle::root(&entries.par_chunks(BLOCK_ENTRIES).map(of_chunk).collect::<Vec<_>>())
}

pub(crate) fn encoded(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("memory takes any length")
}

//! The least that [`Storage`](tidewatch_protocol::Storage) promises. What is pruned is gone at once, and
//! all that is not synced is gone at a power cut, so no mistake hides behind a kind disk.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{Entry, Hash, LogState, Round, Seal, SensorId};
use tidewatch_protocol::{Journal, Log, PIECE_ENTRIES, Read, Recovered};

/// What survives a power cut.
#[derive(Clone, Default)]
pub struct Disk {
    journal: Vec<(Round, Vec<u8>)>,
    log: Entries,
    is_lost: bool,
    /// The power fails after this many more syncs, checkpoints and prunes.
    pub fuse: Option<usize>,
    /// Only this many more syncs of the journal end. The next stays under way until a script allows more.
    pub syncs_left: Option<usize>,
    /// The same for checkpoints.
    pub checkpoints_left: Option<usize>,
    /// Whether the journal's work between syncs is under way.
    pub is_preparing: bool,
    /// The numbers of the pieces that are known to be damaged.
    pub damaged: BTreeSet<u64>,
    /// Whether their roots are still known.
    pub has_index: bool,
    /// Whether the rest of the log is enough to prove a copy of one of them.
    pub can_prove: bool,
    /// If this is set, no piece is in memory, and only this many more reads end.
    pub reads_left: Option<usize>,
    /// Whether writes of the log hang, so that it is backed up.
    pub writes_hang: bool,
    /// If this is set, the log is also backed up whenever it has more entries.
    pub backed_up_past: Option<usize>,
}

#[derive(Clone, Default)]
struct Entries {
    entries: Vec<Entry>,
    frontier: Frontier,
    state: LogState,
    seal: Option<Seal>,
}

/// A disk as one life of a node sees it.
pub(crate) struct Mounted {
    disk: Arc<Mutex<Disk>>,
    unsynced: Vec<(Round, Vec<u8>)>,
    log: Entries,
    /// What the sync and the checkpoint that are under way will make durable.
    syncing: Option<Vec<(Round, Vec<u8>)>>,
    checkpointing: Option<Entries>,
    /// The reads that have ended, and what the one that is under way is for.
    reads: u64,
    reading: Option<(Range<u64>, u64)>,
}

impl Disk {
    /// A disk that has been wiped.
    pub fn lost() -> Self {
        Self { is_lost: true, ..Self::default() }
    }

    /// The entries that can be read without the journal.
    pub fn log(&self) -> &[Entry] {
        &self.log.entries
    }
}

impl Mounted {
    pub(crate) fn new(disk: Arc<Mutex<Disk>>) -> (Self, Recovered) {
        let Disk { journal, log, is_lost, .. } = lock(&disk).clone();
        let records = journal.into_iter().map(|(_, record)| record).collect();
        (
            Self {
                disk,
                unsynced: Vec::new(),
                log,
                syncing: None,
                checkpointing: None,
                reads: 0,
                reading: None,
            },
            if is_lost { Recovered::Lost } else { Recovered::Sound(records) },
        )
    }

    fn persist(&self, change: impl FnOnce(&mut Disk)) -> io::Result<()> {
        let mut disk = lock(&self.disk);
        if !take_one(&mut disk.fuse) {
            return Err(io::Error::other("the power has failed"));
        }
        change(&mut disk);
        Ok(())
    }
}

impl Journal for Mounted {
    fn record(&mut self, round: Round, record: &[u8]) -> io::Result<()> {
        self.unsynced.push((round, record.to_vec()));
        Ok(())
    }

    fn begin_sync(&mut self) -> io::Result<()> {
        let earlier = self.syncing.replace(std::mem::take(&mut self.unsynced));
        assert!(earlier.is_none(), "two syncs at once");
        Ok(())
    }

    fn poll_sync(&mut self) -> io::Result<bool> {
        if let Some(records) = self.syncing.take_if(|_| take_one(&mut lock(&self.disk).syncs_left)) {
            self.persist(|disk| {
                disk.is_lost &= records.is_empty();
                disk.journal.extend(records);
            })?;
        }
        Ok(self.syncing.is_none())
    }

    fn is_preparing(&self) -> bool {
        lock(&self.disk).is_preparing
    }

    fn prune(&mut self, round: Round) -> io::Result<()> {
        self.persist(|disk| disk.journal.retain(|&(keep_until, _)| keep_until > round))
    }
}

impl Log for Mounted {
    fn frontier(&self) -> &Frontier {
        &self.log.frontier
    }

    fn seal(&self) -> Option<&Seal> {
        self.log.seal.as_ref()
    }

    fn state(&self) -> &LogState {
        &self.log.state
    }

    fn last_number(&self, sensor: SensorId) -> u64 {
        self.log.entries.iter().rfind(|entry| entry.sensor() == sensor).map_or(0, Entry::number)
    }

    fn append(&mut self, entries: &[Entry], leaves: &[Hash]) -> io::Result<()> {
        self.log.state.extend(self.log.frontier.size(), entries);
        self.log.entries.extend_from_slice(entries);
        leaves.iter().for_each(|&leaf| self.log.frontier.push(leaf));
        Ok(())
    }

    fn publish(&mut self, seal: Seal) -> io::Result<()> {
        let frontier = &self.log.frontier;
        assert_eq!(
            (seal.head.size, seal.head.root),
            (frontier.size(), frontier.root()),
            "a seal of another log"
        );
        self.log.seal = Some(seal);
        Ok(())
    }

    fn begin_checkpoint(&mut self) -> io::Result<()> {
        let earlier = self.checkpointing.replace(self.log.clone());
        assert!(earlier.is_none(), "two checkpoints at once");
        Ok(())
    }

    fn poll_checkpoint(&mut self) -> io::Result<bool> {
        if let Some(log) = self.checkpointing.take_if(|_| take_one(&mut lock(&self.disk).checkpoints_left)) {
            self.persist(|disk| disk.log = log)?;
        }
        Ok(self.checkpointing.is_none())
    }

    fn piece(&mut self, range: Range<u64>, size: u64) -> Option<(Vec<Entry>, Vec<Hash>)> {
        assert!(self.is_at_hand(range.clone(), size), "the protocol waited for a read");
        piece(&self.log.entries, range, size)
    }

    fn is_at_hand(&self, _: Range<u64>, _: u64) -> bool {
        lock(&self.disk).reads_left.is_none()
    }

    fn poll_read(&mut self, range: Range<u64>, size: u64) -> io::Result<Option<Read>> {
        assert_eq!(
            *self.reading.get_or_insert((range.clone(), size)),
            (range.clone(), size),
            "two reads at once"
        );
        if !take_one(&mut lock(&self.disk).reads_left) {
            return Ok(None);
        }
        (self.reading, self.reads) = (None, self.reads + 1);
        let piece = piece(&self.log.entries, range, size);
        Ok(Some(piece.map_or(Read::Missing, |(entries, proof)| Read::Proved(entries, proof))))
    }

    fn is_backed_up(&self) -> bool {
        let disk = lock(&self.disk);
        disk.writes_hang || disk.backed_up_past.is_some_and(|size| self.log.entries.len() > size)
    }

    fn oldest_write(&self) -> Option<u64> {
        self.is_backed_up().then_some(0)
    }

    fn oldest_read(&self) -> Option<u64> {
        self.reading.as_ref().map(|_| self.reads)
    }

    fn damage(&self, from: u64) -> Option<Range<u64>> {
        let mut starts = Vec::from_iter(lock(&self.disk).damaged.iter().map(|piece| piece * PIECE_ENTRIES));
        starts.retain(|&start| start >= from);
        starts.first().map(|&start| start..start + PIECE_ENTRIES)
    }

    fn rules_out(&self, start: u64, leaves: &[Hash]) -> bool {
        let piece = &self.log.entries[start as usize..][..PIECE_ENTRIES as usize];
        lock(&self.disk).has_index && root(piece) != merkle::root(leaves)
    }

    fn proves(&self, start: u64, entries: &[Entry]) -> bool {
        lock(&self.disk).can_prove && self.log.entries[start as usize..].starts_with(entries)
    }

    fn mend(&mut self, start: u64, entries: &[Entry]) -> io::Result<()> {
        assert!(self.log.entries[start as usize..].starts_with(entries), "a piece was mended falsely");
        assert!(lock(&self.disk).damaged.remove(&(start / PIECE_ENTRIES)), "that piece is not damaged");
        Ok(())
    }
}

/// Some entries of a log, and their proof in the tree of its first `size`.
pub fn piece(log: &[Entry], range: Range<u64>, size: u64) -> Option<(Vec<Entry>, Vec<Hash>)> {
    let log = log.get(..usize::try_from(size).ok()?)?;
    let part = |range: Range<u64>| log.get(range.start as usize..range.end as usize);
    let proof = merkle::range_proof(range.clone(), size, |subtree| Some(root(part(subtree)?)))?;
    Some((part(range)?.to_vec(), proof))
}

/// A piece as its fragments carry it.
pub fn encode_piece((entries, proof): (Vec<Entry>, Vec<Hash>)) -> Vec<u8> {
    borsh::to_vec(&tidewatch_protocol::message::Excerpt(entries, proof)).expect("a vector takes any write")
}

pub(crate) fn root(entries: &[Entry]) -> Hash {
    merkle::root(&Vec::from_iter(entries.iter().map(Entry::leaf)))
}

/// Counts one operation against a limit, if there is one. Returns whether it is allowed.
fn take_one(left: &mut Option<usize>) -> bool {
    let is_allowed = *left != Some(0);
    *left = left.map(|left| left.saturating_sub(1));
    is_allowed
}

pub(crate) fn lock(disk: &Mutex<Disk>) -> MutexGuard<'_, Disk> {
    disk.lock().expect("only one thread uses a disk")
}

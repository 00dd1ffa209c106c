//! A node between two machines, or before its first. It casts no vote, and copies the log up to a seal that it has checked.

use std::collections::BTreeMap;
use std::io;

use tidewatch_proof::merkle::prefix_root;
use tidewatch_proof::{Entry, Hash, Seal, epoch_of};

use crate::machine::handover::Legacy;
use crate::tuning::{CHECKPOINT_PAUSE, DOWNLOADS_MAX};
use crate::wire::envelope::Subject;
use crate::{Fork, Log, OtherLog, PIECE_ENTRIES, Status, Time};

pub(super) struct Learner {
    pub(super) legacy: Legacy,
    /// The epoch of the journal that it started with, until a machine has taken that up.
    journal_epoch: u32,
    target: Option<Seal>,
    /// Checked pieces that wait for earlier ones, by their first index.
    pieces: BTreeMap<u64, Piece>,
    /// Whether the log has changed since the last checkpoint began, and when that was.
    is_dirty: bool,
    checkpoint_at: Time,
    is_durable: bool,
}

struct Piece {
    entries: Vec<Entry>,
    leaves: Vec<Hash>,
    /// The root of all that comes before it.
    before: Hash,
}

impl Learner {
    /// A node that has just started.
    pub(super) fn new(legacy: Legacy, now: Time) -> io::Result<Self> {
        Ok(Self { journal_epoch: legacy.journal_epoch()?, ..Self::after(legacy, now) })
    }

    /// A node whose machine has concluded.
    pub(super) fn after(legacy: Legacy, now: Time) -> Self {
        Self {
            legacy,
            journal_epoch: 0,
            target: None,
            pieces: BTreeMap::new(),
            is_dirty: false,
            checkpoint_at: now,
            is_durable: true,
        }
    }

    pub(super) fn log(&self) -> &dyn Log {
        &*self.legacy.storage
    }

    pub(super) fn target(&self) -> Option<&Seal> {
        self.target.as_ref()
    }

    /// The newest epoch that its disk shows. That is past its roster's if a saved transition has been damaged.
    pub(super) fn epoch(&self) -> u32 {
        let mark = self.log().state().mark.as_ref().map(|(_, mark)| mark.round);
        self.log().seal().map(|seal| seal.head.round).max(mark).map_or(0, epoch_of).max(self.journal_epoch)
    }

    /// Whether its journal may hold entries that only a machine of this epoch can log.
    pub(super) fn has_journal_of(&self, epoch: u32) -> bool {
        self.journal_epoch == epoch
    }

    pub(super) fn status(&self) -> Status {
        let head = self.target().or(self.log().seal()).map(|seal| seal.head);
        Status {
            log_size: self.log().frontier().size(),
            sealed_round: head.map_or(0, |head| head.round),
            sealed_size: head.map_or(0, |head| head.size),
            ..Status::default()
        }
    }

    /// Whether all that it has copied would survive a power cut.
    pub(super) fn is_durable(&self) -> bool {
        self.is_durable
    }

    /// Whether its sealed log is at least as long as this seal's. [`closings`](super::closings) sees to it that it is the same log.
    pub(super) fn holds(&self, seal: &Seal) -> bool {
        self.log().frontier().size() > seal.head.size
            || self.log().seal().is_some_and(|own| own.head.size >= seal.head.size)
    }

    /// Copies the log up to a checked seal, unless it is past that. The tree only grows, so pieces in hand stay good.
    pub(super) fn aim(&mut self, seal: &Seal) {
        // A restore may close the epoch in an earlier round than the last that has sealed this log.
        let is_newer = self
            .log()
            .seal()
            .is_none_or(|own| (own.head.size, own.head.round) < (seal.head.size, seal.head.round));
        if is_newer && self.log().frontier().size() <= seal.head.size && self.target.as_ref() != Some(seal) {
            self.pieces.retain(|start, piece| start + piece.entries.len() as u64 <= seal.head.size);
            self.target = Some(seal.clone());
        }
    }

    /// The next pieces that it lacks, in order.
    pub(super) fn missing(&self) -> impl Iterator<Item = Subject> {
        let size = self.target.as_ref().map_or(0, |seal| seal.head.size);
        let starts =
            std::iter::successors(Some(self.log().frontier().size()), |&start| Some(piece_end(start)));
        let starts = starts.take_while(move |&start| start < size).take(2 * DOWNLOADS_MAX);
        starts
            .filter(|start| !self.pieces.contains_key(start))
            .map(move |start| Subject::Piece { start, size })
    }

    /// Takes a piece from a peer. Returns false if it is false.
    pub(super) fn add_piece(&mut self, start: u64, size: u64, bytes: &[u8]) -> bool {
        let Some(Seal { head, .. }) = self.target.as_ref().filter(|seal| seal.head.size == size) else {
            return true;
        };
        let Ok((entries, proof)) = borsh::from_slice::<(Vec<Entry>, Vec<Hash>)>(bytes) else { return false };
        let leaves = Vec::from_iter(entries.iter().map(Entry::leaf));
        let is_whole = start + leaves.len() as u64 == piece_end(start).min(size);
        let Some(before) = prefix_root(start, &leaves, &proof, size, &head.root).filter(|_| is_whole) else {
            return false;
        };
        self.pieces.insert(start, Piece { entries, leaves, before });
        true
    }

    /// Appends what has come. It takes a checkpoint now and then, and at once if it `is_awaited`.
    pub(super) fn step(&mut self, now: Time, is_awaited: impl FnOnce(&Self) -> bool) -> io::Result<()> {
        // This also finds out which pieces have been written.
        self.legacy.storage.poll_sync()?;
        self.append()?;
        let is_due = now >= self.checkpoint_at + CHECKPOINT_PAUSE || is_awaited(self);
        let log = &mut *self.legacy.storage;
        if self.is_dirty && is_due && log.poll_checkpoint()? {
            log.begin_checkpoint()?;
            self.is_dirty = false;
            self.checkpoint_at = now;
        }
        self.is_durable = log.poll_checkpoint()? && !self.is_dirty;
        Ok(())
    }

    fn append(&mut self) -> io::Result<()> {
        let (log, Some(target)) = (&mut *self.legacy.storage, &self.target) else { return Ok(()) };
        while !log.is_backed_up()
            && let Some(Piece { entries, leaves, before }) = self.pieces.remove(&log.frontier().size())
        {
            if before != log.frontier().root() {
                return Err(fork(log, target));
            }
            log.append(&entries, &leaves)?;
            self.is_dirty = true;
        }
        if log.frontier().size() == target.head.size {
            if log.frontier().root() != target.head.root {
                return Err(fork(log, target));
            }
            log.publish(target.clone())?;
            self.is_dirty = true;
            self.target = None;
            self.pieces.clear();
        }
        Ok(())
    }
}

pub(super) fn piece_end(start: u64) -> u64 {
    (start - start % PIECE_ENTRIES).saturating_add(PIECE_ENTRIES)
}

/// The error for a seal whose log does not begin with this one.
pub(super) fn fork(log: &dyn Log, rival: &Seal) -> io::Error {
    match log.seal() {
        Some(own) => io::Error::other(Fork { own: own.clone(), rival: rival.clone() }),
        None => io::Error::other(OtherLog),
    }
}

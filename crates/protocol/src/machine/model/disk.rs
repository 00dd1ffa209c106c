//! A disk whose syncs and checkpoints end only when the checker says so.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{Entry, Hash, LogState, Round, Seal, SensorId};

use crate::{Journal, Log, Recovered};

/// A handle on a disk, which outlives the node that uses it.
#[derive(Clone, Default)]
pub(crate) struct Disk(Arc<Mutex<Contents>>);

#[derive(Default)]
pub(super) struct Contents {
    /// The records that were written: first the durable ones, then those that a sync is under way for.
    pub(super) records: Vec<(Round, Vec<u8>)>,
    pub(super) durable: usize,
    syncing: usize,
    pub(super) is_lost: bool,
    log: Entries,
    checkpointing: Option<Entries>,
}

#[derive(Clone, Default)]
struct Entries {
    entries: Vec<Entry>,
    frontier: Frontier,
    state: LogState,
    seal: Option<Seal>,
}

/// A disk as one life of a node sees it, with the entries that no checkpoint covers yet.
pub(crate) struct Mounted(Disk, Entries);

impl Disk {
    pub(crate) fn lost() -> Self {
        Self(Arc::new(Mutex::new(Contents { is_lost: true, ..Contents::default() })))
    }

    pub(super) fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().unwrap()
    }

    /// What a node finds after a power cut that spared at most so many of the unsynced records.
    pub(crate) fn mount(&self, spared: usize) -> (Mounted, Recovered) {
        let disk = &mut *self.contents();
        disk.records.truncate(disk.durable + if disk.is_lost { 0 } else { spared });
        (disk.durable, disk.syncing, disk.checkpointing) = (disk.records.len(), 0, None);
        let records = disk.records.iter().map(|(_, record)| record.clone()).collect();
        let recovered = if disk.is_lost { Recovered::Lost } else { Recovered::Sound(records) };
        (Mounted(self.clone(), disk.log.clone()), recovered)
    }

    /// Tells disks apart, but for the order and the number of equal records.
    pub(crate) fn summary(&self) -> String {
        let Contents { records, durable, syncing, is_lost, log, checkpointing } = &*self.contents();
        let records = [&records[..*durable], &records[*durable..]].map(BTreeSet::from_iter);
        let logs = [Some(log), checkpointing.as_ref()].map(|log| log.map(|log| log.entries.len()));
        format!("{:?}", (records, *syncing > 0, is_lost, logs))
    }

    pub(super) fn is_syncing(&self) -> bool {
        self.contents().syncing > 0
    }

    pub(crate) fn end_sync(&self) {
        let disk = &mut *self.contents();
        disk.durable += std::mem::take(&mut disk.syncing);
        disk.is_lost &= disk.durable == 0;
    }

    pub(crate) fn end_checkpoint(&self) {
        let disk = &mut *self.contents();
        if let Some(log) = disk.checkpointing.take() {
            disk.log = log;
        }
    }
}

impl Journal for Mounted {
    fn record(&mut self, round: Round, record: &[u8]) -> io::Result<()> {
        self.0.contents().records.push((round, record.to_vec()));
        Ok(())
    }

    fn begin_sync(&mut self) -> io::Result<()> {
        let disk = &mut *self.0.contents();
        disk.syncing = disk.records.len() - disk.durable;
        Ok(())
    }

    fn poll_sync(&mut self) -> io::Result<bool> {
        Ok(!self.0.is_syncing())
    }

    fn prune(&mut self, round: Round) -> io::Result<()> {
        let disk = &mut *self.0.contents();
        let unsynced = disk.records.split_off(disk.durable);
        disk.records.retain(|&(keep_until, _)| keep_until > round);
        disk.durable = disk.records.len();
        disk.records.extend(unsynced);
        Ok(())
    }
}

impl Log for Mounted {
    fn frontier(&self) -> &Frontier {
        &self.1.frontier
    }

    fn seal(&self) -> Option<&Seal> {
        self.1.seal.as_ref()
    }

    fn state(&self) -> &LogState {
        &self.1.state
    }

    fn last_number(&self, sensor: SensorId) -> u64 {
        self.1.entries.iter().rfind(|entry| entry.sensor() == sensor).map_or(0, Entry::number)
    }

    fn append(&mut self, entries: &[Entry], leaves: &[Hash]) -> io::Result<()> {
        self.1.state.extend(self.1.frontier.size(), entries);
        self.1.entries.extend_from_slice(entries);
        leaves.iter().for_each(|&leaf| self.1.frontier.push(leaf));
        Ok(())
    }

    fn publish(&mut self, seal: Seal) -> io::Result<()> {
        assert_eq!(seal.head.root, self.1.frontier.root(), "a log under the seal of another");
        self.1.seal = Some(seal);
        Ok(())
    }

    fn begin_checkpoint(&mut self) -> io::Result<()> {
        self.0.contents().checkpointing = Some(self.1.clone());
        Ok(())
    }

    fn poll_checkpoint(&mut self) -> io::Result<bool> {
        Ok(self.0.contents().checkpointing.is_none())
    }

    fn piece(&mut self, range: Range<u64>, size: u64) -> Option<(Vec<Entry>, Vec<Hash>)> {
        let entries = self.1.entries.get(..size as usize)?;
        let part = |range: Range<u64>| entries.get(range.start as usize..range.end as usize);
        let root = |range| Some(merkle::root(&Vec::from_iter(part(range)?.iter().map(Entry::leaf))));
        Some((part(range.clone())?.to_vec(), merkle::range_proof(range, size, root)?))
    }

    fn damage(&self, _: u64) -> Option<Range<u64>> {
        None
    }

    fn mend(&mut self, _: u64, _: &[Entry]) -> io::Result<()> {
        Err(io::Error::other("nothing is damaged"))
    }
}

//! A disk in memory that fails on demand, and always in the same way for the same seed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::content::Content;
use super::{Disk, DiskFile};

/// A handle to a simulated disk: its clones are the same disk.
///
/// To kill a process, drop its store and open another: what was unsynced stays, still unsynced.
#[derive(Debug, Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// The work that a [`MemoryDisk`] has done.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    /// Writes, resizes, creates and removes.
    pub writes: u64,
    /// Syncs of a file or of the folder.
    pub syncs: u64,
    /// Bytes given to writes.
    pub written_bytes: u64,
    /// Reads.
    pub reads: u64,
    /// Bytes returned by reads.
    pub bytes_read: u64,
    /// Writes that failed because the disk was full.
    pub refusals: u64,
}

#[derive(Debug, Clone, Default)]
struct State {
    names: BTreeMap<String, FileId>,
    synced_names: BTreeMap<String, FileId>,
    contents: BTreeMap<FileId, Content>,
    files_made: FileId,
    power_cuts: u64,
    operations_left: Option<u64>,
    capacity_bytes: Option<u64>,
    unreadable: Vec<(FileId, Range<u64>)>,
    counts: Counts,
}

type FileId = u64;

#[derive(Debug)]
struct MemoryFile {
    disk: MemoryDisk,
    id: FileId,
    power_cuts: u64,
}

impl MemoryDisk {
    /// An empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// Keeps, loses or tears each unsynced change, as `seed` has it. Files that were open go dead,
    /// and [`MemoryDisk::fail_after`] is cleared.
    pub fn power_cut(&self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let state = &mut *self.0.lock();
        let names: BTreeSet<_> = state.names.keys().chain(state.synced_names.keys()).collect();
        let survivors = names.into_iter().filter_map(|name| {
            let version = if random.random() { &state.names } else { &state.synced_names };
            Some((name.clone(), *version.get(name)?))
        });
        state.names = survivors.collect();
        state.sync_names();
        state.contents.values_mut().for_each(|content| content.power_cut(&mut random));
        state.power_cuts += 1;
        state.operations_left = None;
    }

    /// Lets that many more writes and syncs succeed, and fails all after them. `None` lifts this.
    pub fn fail_after(&self, operations: Option<u64>) {
        self.0.lock().operations_left = operations;
    }

    /// Fails, as a full disk does, any write after which the files would take more than `bytes`.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes;
    }

    /// Fails, as a bad sector does, every read that touches these bytes of a file.
    pub fn fail_reads(&self, name: &str, bytes: Range<u64>) {
        let state = &mut *self.0.lock();
        state.unreadable.extend(state.names.get(name).map(|&id| (id, bytes)));
    }

    /// Undoes every [`MemoryDisk::fail_reads`].
    pub fn allow_reads(&self) {
        self.0.lock().unreadable.clear();
    }

    /// Flips a bit in a random file, and gives that file's name.
    pub fn corrupt(&self, seed: u64) -> Option<String> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let state = &mut *self.0.lock();
        let written = state.names.iter().filter(|(_, id)| state.contents[id].used_bytes() > 0);
        let (name, id) = written.choose(&mut random)?;
        let content = state.contents.get_mut(id)?;
        content.flip(content.pick_offset(&mut random)?);
        Some(name.clone())
    }

    /// Flips a bit of the byte at `offset`, if the file has such a byte.
    pub fn flip(&self, name: &str, offset: u64) {
        if let Some(content) = self.0.lock().named(name).filter(|content| offset < content.size()) {
            content.flip(offset);
        }
    }

    /// Cuts a file to at most `size` bytes, durably.
    pub fn truncate(&self, name: &str, size: u64) {
        if let Some(content) = self.0.lock().named(name) {
            content.resize(size.min(content.size()));
            content.sync();
        }
    }

    /// Removes a file, durably.
    pub fn delete(&self, name: &str) {
        let mut state = self.0.lock();
        state.names.remove(name);
        state.synced_names.remove(name);
    }

    /// The name and size of each file.
    pub fn files(&self) -> Vec<(String, u64)> {
        let state = self.0.lock();
        state.names.iter().map(|(name, id)| (name.clone(), state.contents[id].size())).collect()
    }

    /// The room that its files take.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// Another disk with the same content and no faults set. They share memory until one is written.
    pub fn snapshot(&self) -> Self {
        let state = State { operations_left: None, capacity_bytes: None, ..self.0.lock().clone() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Saves memory where a file holds the same bytes as its namesake on `other`. Nothing else changes.
    pub fn share_pages(&self, other: &Self) {
        if Arc::ptr_eq(&self.0, &other.0) {
            return;
        }
        let (mut state, other) = (self.0.lock(), other.0.lock());
        for (name, id) in &other.names {
            if let Some(content) = state.named(name) {
                content.share_pages(&other.contents[id]);
            }
        }
    }

    /// The work done so far.
    pub fn counts(&self) -> Counts {
        self.0.lock().counts
    }

    fn handle(&self, state: &State, id: FileId) -> Arc<dyn DiskFile> {
        Arc::new(MemoryFile { disk: self.clone(), id, power_cuts: state.power_cuts })
    }
}

impl Disk for MemoryDisk {
    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        let state = self.0.lock();
        Ok(state.names.get(name).map(|&id| self.handle(&state, id)))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.0.lock();
        if let Some(&id) = state.names.get(name) {
            return Ok(self.handle(&state, id));
        }
        state.begin_write(0)?;
        state.files_made += 1;
        let id = state.files_made;
        state.contents.insert(id, Content::default());
        state.names.insert(name.to_owned(), id);
        Ok(self.handle(&state, id))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_write(0)?;
        state.names.remove(name);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_sync()?;
        state.sync_names();
        Ok(())
    }

    fn free_bytes(&self) -> Option<u64> {
        let state = self.0.lock();
        Some(state.capacity_bytes?.saturating_sub(state.used_bytes()))
    }
}

impl DiskFile for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.content(&mut self.disk.0.lock())?.size())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = &mut *self.disk.0.lock();
        let is_hit = |bad: &Range<u64>| offset < bad.end && bad.start < offset + buffer.len() as u64;
        if state.unreadable.iter().any(|(id, bad)| *id == self.id && is_hit(bad)) {
            return Err(rustix::io::Errno::IO.into());
        }
        let content = self.content(state)?;
        if offset.saturating_add(buffer.len() as u64) > content.size() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        content.read(offset, buffer);
        state.counts.reads += 1;
        state.counts.bytes_read += buffer.len() as u64;
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.disk.0.lock();
        let growth_bytes = self.content(state)?.growth_bytes(offset, bytes.len());
        state.begin_write(growth_bytes)?;
        state.counts.written_bytes += bytes.len() as u64;
        self.content(state).map(|content| content.write(offset, bytes))
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        let state = &mut *self.disk.0.lock();
        state.begin_write(0)?;
        self.content(state).map(|content| content.resize(size))
    }

    fn discard(&self, bytes: u64) -> io::Result<()> {
        let state = &mut *self.disk.0.lock();
        state.begin_write(0)?;
        self.content(state).map(|content| content.discard(bytes))
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.disk.0.lock();
        state.begin_sync()?;
        self.content(state).map(Content::sync)
    }

    fn drop_cache(&self) -> io::Result<()> {
        Ok(())
    }
}

impl MemoryFile {
    fn content<'a>(&self, state: &'a mut State) -> io::Result<&'a mut Content> {
        let alive = state.power_cuts == self.power_cuts;
        state.contents.get_mut(&self.id).filter(|_| alive).ok_or(ErrorKind::StaleNetworkFileHandle.into())
    }
}

impl State {
    fn used_bytes(&self) -> u64 {
        self.contents.values().map(Content::used_bytes).sum()
    }

    fn begin_write(&mut self, growth_bytes: u64) -> io::Result<()> {
        self.spend_operation()?;
        if self.capacity_bytes.is_some_and(|bytes| bytes == 0 || self.used_bytes() + growth_bytes > bytes) {
            self.counts.refusals += 1;
            return Err(ErrorKind::StorageFull.into());
        }
        self.counts.writes += 1;
        Ok(())
    }

    fn begin_sync(&mut self) -> io::Result<()> {
        self.spend_operation()?;
        self.counts.syncs += 1;
        Ok(())
    }

    fn spend_operation(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.operations_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("simulated disk failure"))?;
        }
        Ok(())
    }

    fn sync_names(&mut self) {
        self.synced_names.clone_from(&self.names);
        self.contents.retain(|id, _| self.names.values().any(|named| named == id));
    }

    fn named(&mut self, name: &str) -> Option<&mut Content> {
        self.contents.get_mut(self.names.get(name)?)
    }
}

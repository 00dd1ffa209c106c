//! A real folder whose power can be cut after its process has been killed.
//!
//! A kill alone loses nothing, since the kernel still holds every write. So this disk notes what each
//! write replaces, and drops a file's notes when it is synced. It knows nothing of the store's
//! formats: a sync that the store forgets shows up as a loss.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::content::Content;
use super::{Disk, DiskFile, FolderDisk};

/// A [`FolderDisk`] for drills. It doubles the bytes written, and undoes no create or remove.
#[derive(Debug)]
pub struct TearableDisk {
    folder: FolderDisk,
    notes: PathBuf,
}

#[derive(Debug)]
struct TearableFile {
    file: Arc<dyn DiskFile>,
    /// Locked during a change and during a sync, or one thread's sync could drop the note of another's write.
    notes: Mutex<File>,
}

/// A file as it was just before one change.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct Note {
    size: u64,
    changed: Range<u64>,
    /// The bytes of `changed` that were within `size`.
    bytes: Vec<u8>,
}

impl TearableDisk {
    /// Opens `folder`, and keeps notes in another. Remove those if the folder is wiped or replaced.
    pub fn open(folder: &Path, notes: &Path) -> io::Result<Self> {
        fs::create_dir_all(notes)?;
        Ok(Self { folder: FolderDisk::open(folder)?, notes: notes.to_owned() })
    }

    /// Keeps, loses or tears each write that the folder's dead process had not synced.
    pub fn power_cut(folder: &Path, notes: &Path, seed: u64) -> io::Result<()> {
        let disk = Self::open(folder, notes)?;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut names =
            fs::read_dir(notes)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
        names.sort();
        for name in names {
            if let Some(file) = disk.folder.open(&name.to_string_lossy())? {
                tear(&*file, &fs::read(notes.join(&name))?, &mut random)?;
            }
            fs::remove_file(notes.join(name))?;
        }
        Ok(())
    }

    fn watch(&self, name: &str, file: Arc<dyn DiskFile>) -> io::Result<Arc<dyn DiskFile>> {
        let notes = File::options().append(true).create(true).open(self.notes.join(name))?;
        Ok(Arc::new(TearableFile { file, notes: Mutex::new(notes) }))
    }
}

impl Disk for TearableDisk {
    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        self.folder.open(name)?.map(|file| self.watch(name, file)).transpose()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.watch(name, self.folder.create(name)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        File::create(self.notes.join(name))?;
        self.folder.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.folder.sync()
    }
}

impl DiskFile for TearableFile {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let notes = self.notes.lock();
        self.note(&notes, offset..offset + bytes.len() as u64)?;
        self.file.write_at(offset, bytes)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        let notes = self.notes.lock();
        self.note(&notes, size..size.max(self.size()?))?;
        self.file.resize(size)
    }

    fn sync(&self) -> io::Result<()> {
        let notes = self.notes.lock();
        self.file.sync()?;
        notes.set_len(0)
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.file.drop_cache()
    }
}

impl TearableFile {
    fn note(&self, mut notes: &File, changed: Range<u64>) -> io::Result<()> {
        let note = Note { size: self.size()?, bytes: read_within(&*self.file, &changed)?, changed };
        notes.write_all(&borsh::to_vec(&note)?)
    }
}

/// Replays the noted ranges as the unsynced changes of a file in memory, and cuts the power to that.
fn tear(file: &dyn DiskFile, mut encoded: &[u8], random: &mut ChaCha8Rng) -> io::Result<()> {
    // A note cut short by the kill belongs to a write that never began.
    let notes: Vec<_> = std::iter::from_fn(|| Note::deserialize(&mut encoded).ok()).collect();
    let Some(first) = notes.first() else { return Ok(()) };
    let mut content = Content::default();
    notes.iter().rev().for_each(|note| content.write(note.changed.start, &note.bytes));
    content.resize(first.size);
    content.sync();
    for Note { changed, .. } in &notes {
        content.write(changed.start, &read_within(file, changed)?);
    }
    content.resize(file.size()?);
    content.power_cut(random);
    for Note { changed, .. } in &notes {
        let mut bytes = vec![0; (changed.end - changed.start) as usize];
        content.read(changed.start, &mut bytes);
        file.write_at(changed.start, &bytes)?;
    }
    file.resize(content.size())
}

fn read_within(file: &dyn DiskFile, range: &Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; range.end.min(file.size()?).saturating_sub(range.start) as usize];
    file.read_at(range.start, &mut bytes)?;
    Ok(bytes)
}

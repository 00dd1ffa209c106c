//! Faults that lie below the page cache, as a real disk's do.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewatch_disk::DiskFile;

use super::damage::{files, heal, used_disk};
use super::model::{GEOMETRY, OWNER, refused_reads};
use crate::files::Files;
use crate::{Disk, MemoryDisk, Store};

const BLOCK: u64 = 4096;

#[derive(Debug, Clone)]
struct Drive {
    disk: MemoryDisk,
    /// Bytes that have rotted, which shows only once their file has left the cache.
    rotten: Arc<Mutex<Vec<(String, u64)>>>,
    /// Blocks that cannot be read, nor therefore written in part, until they are written whole.
    unreadable: Arc<Mutex<BTreeSet<(String, u64)>>>,
}

#[derive(Debug)]
struct DriveFile(Drive, String, Arc<dyn DiskFile>);

impl Drive {
    fn new(disk: &MemoryDisk) -> Self {
        Self { disk: disk.snapshot(), rotten: Arc::default(), unreadable: Arc::default() }
    }

    fn start(&self) -> Store {
        Store::open_with(&Files::new(self.clone()), OWNER, GEOMETRY).unwrap().0
    }

    fn wrap(&self, name: &str, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(DriveFile(self.clone(), name.into(), file))
    }
}

impl Disk for Drive {
    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        Ok(self.disk.open(name)?.map(|file| self.wrap(name, file)))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap(name, self.disk.create(name)?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }
}

impl DriveFile {
    fn check(&self, bytes: Range<u64>) -> io::Result<()> {
        let blocks = (self.1.clone(), bytes.start / BLOCK)..(self.1.clone(), bytes.end.div_ceil(BLOCK));
        self.0.unreadable.lock().range(blocks).next().map_or(Ok(()), |_| Err(io::Error::other("bad sector")))
    }
}

impl DiskFile for DriveFile {
    fn size(&self) -> io::Result<u64> {
        self.2.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.2.read_at(offset, buffer)?;
        self.check(offset..offset + buffer.len() as u64)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        let is_covered = |block: u64| offset <= block * BLOCK && (block + 1) * BLOCK <= end;
        self.0.unreadable.lock().retain(|(name, block)| *name != self.1 || !is_covered(*block));
        self.check(offset..end)?;
        self.2.write_at(offset, bytes)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.2.resize(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.2.sync()
    }

    fn drop_cache(&self) -> io::Result<()> {
        for (name, offset) in self.0.rotten.lock().extract_if(.., |(name, _)| *name == self.1) {
            self.0.disk.flip(&name, offset);
        }
        Ok(())
    }
}

#[test]
fn the_scrub_finds_rot_that_the_page_cache_hides() {
    let drive = Drive::new(&used_disk().0);
    let mut store = drive.start();
    assert_eq!(heal(&mut store), 0);
    drive.rotten.lock().push(("log-000000.entries".into(), 5000));
    assert_eq!(heal(&mut store), 1);
}

#[test]
fn an_unreadable_block_of_the_log_or_of_a_register_is_written_anew() {
    let disk = used_disk().0;
    for (name, size) in ["log-000000.entries", "log-000000.index", "checkpoint.", "journal.head."]
        .map(|it| files(&disk, it))
        .concat()
    {
        for block in 0..size.div_ceil(BLOCK) {
            let drive = Drive::new(&disk);
            drive.unreadable.lock().insert((name.clone(), block));
            let mut store = drive.start();
            heal(&mut store);
            assert_eq!(refused_reads(&store.reader()), 0, "block {block} of {name}");
            // A register's file may be longer than its value.
            let is_in_use = name.starts_with("log-") || block == 0;
            assert!(!is_in_use || drive.unreadable.lock().is_empty(), "block {block} of {name}");
        }
    }
}

//! A folder of the real file system.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use super::{Disk, DiskFile};

/// A node's data folder. Files that the store did not make are left alone.
#[derive(Debug)]
pub struct FolderDisk {
    path: PathBuf,
    folder: File,
    writable: bool,
}

impl FolderDisk {
    /// Makes the folder if need be, and locks it: two processes on one journal would vote twice.
    pub fn open(path: &Path) -> io::Result<Self> {
        let disk = Self::unlocked(path)?;
        match disk.folder.try_lock() {
            Ok(()) => Ok(disk),
            Err(TryLockError::Error(error)) => Err(about(path, &error)),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                ErrorKind::ResourceBusy,
                format!("{} is in use by another node process; stop that one first", path.display()),
            )),
        }
    }

    /// The same with no lock, for a folder that others use too.
    pub fn unlocked(path: &Path) -> io::Result<Self> {
        make_durably(path).map_err(|error| about(path, &error))?;
        let mut disk = Self::read_only(path)?;
        disk.writable = true;
        Ok(disk)
    }

    /// Opens a folder for reading only. A node may be running on it.
    pub fn read_only(path: &Path) -> io::Result<Self> {
        let folder = File::open(path).map_err(|error| about(path, &error))?;
        Ok(Self { path: path.to_owned(), folder, writable: false })
    }

    fn file(&self, name: &str, create: bool) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.path.join(name);
        let mut options = OpenOptions::new();
        match options.read(true).write(self.writable).open(&path) {
            Err(error) if create && error.kind() == ErrorKind::NotFound => {}
            found => return Ok(Arc::new(found?)),
        }
        // Only a file that this very call has made is given away, and never the target of a link.
        match options.clone().create_new(true).open(&path) {
            Ok(file) => {
                self.give_to_owner(&file)?;
                Ok(Arc::new(file))
            }
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                Ok(Arc::new(options.create(true).open(path)?))
            }
            Err(error) => Err(error),
        }
    }

    /// What root makes in a service's folder must not lock that service out. Nobody else may give a file away.
    fn give_to_owner(&self, file: &File) -> io::Result<()> {
        let folder = self.folder.metadata()?;
        if file.metadata()?.uid() != folder.uid() {
            _ = fchown(file, Some(folder.uid()), Some(folder.gid()));
        }
        Ok(())
    }
}

impl Drop for FolderDisk {
    /// Closing is not enough: a process that another thread is just starting shares the lock until it runs.
    fn drop(&mut self) {
        let _ = self.folder.unlock();
    }
}

impl Disk for FolderDisk {
    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        unless_missing(self.file(name, false))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.file(name, true)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        if !self.writable {
            return Err(ErrorKind::ReadOnlyFilesystem.into());
        }
        unless_missing(fs::remove_file(self.path.join(name))).map(drop)
    }

    fn sync(&self) -> io::Result<()> {
        self.folder.sync_all()
    }

    fn is_folder(&self) -> bool {
        true
    }

    fn free_bytes(&self) -> Option<u64> {
        let disk = rustix::fs::fstatvfs(&self.folder).ok()?;
        (disk.f_blocks > 0).then(|| disk.f_bavail.saturating_mul(disk.f_frsize))
    }
}

impl DiskFile for File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    #[cfg(target_os = "linux")]
    fn discard(&self, bytes: u64) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        use rustix::io::Errno;
        match fallocate(self, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, bytes) {
            // Nothing was to be freed, or the room stays taken until the file is removed.
            Err(Errno::INVAL | Errno::OPNOTSUPP | Errno::NOSYS | Errno::NOSPC) => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// Btrfs has given zero to the files that it recovered after a power cut.
    fn birth(&self) -> Option<u128> {
        let since = self.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
        (!since.is_zero()).then_some(since.as_nanos())
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn drop_cache(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(())
    }
}

/// Makes a folder and its missing parents, and syncs the name of each.
fn make_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn about(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot open the folder {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lock_ends_with_the_disk_though_a_child_shares_it() {
        let folder = tempfile::TempDir::new().unwrap();
        let disk = FolderDisk::open(folder.path()).unwrap();
        let _inherited = disk.folder.try_clone().unwrap();
        drop(disk);
        FolderDisk::open(folder.path()).unwrap();
    }
}

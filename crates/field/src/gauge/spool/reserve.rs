//! Room that is taken while there is some, for rows that must leave their input before they can be stored.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::{io, thread};

use rustix::fs::{FallocateFlags, fallocate, statvfs};
use rustix::io::Errno;

use super::records;
use crate::gauge::source::{Origin, Rows};

const FILE: &str = "reserve";
/// About 20,000 rows that come one by one, which is 11 hours at one every 2 s.
const BYTES_MAX: u64 = 4 << 20;

/// Records, then zeros. It is only ever written in place, which a full disk allows.
pub(in crate::gauge) struct Reserve {
    file: Option<Arc<File>>,
    /// Asks another thread for a sync. The reserve is for when the disk is slow, so its owner must not wait for one.
    sync: SyncSender<()>,
    used_bytes: u64,
}

impl Reserve {
    /// With the messages that it holds. They may be stored already, which their marks will show.
    pub(in crate::gauge) fn open(folder: &Path) -> io::Result<(Self, Vec<(Origin, Rows)>)> {
        let (bytes, _) = records::salvage(&folder.join(FILE))?;
        let used = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        let messages = records::decode::<(Origin, Rows)>(&bytes[..used]).into_iter();
        let messages = messages.map(|(origin, rows)| (Origin { is_repeat: true, ..origin }, rows)).collect();
        let file = take_room(&folder.join(FILE), BYTES_MAX, 8).ok().map(Arc::new);
        let (sync, requests) = sync_channel(1);
        if let Some(file) = file.clone() {
            thread::spawn(move || requests.iter().for_each(|()| _ = file.sync_data()));
        }
        Ok((Self { file, sync, used_bytes: used as u64 }, messages))
    }

    pub(in crate::gauge) fn count(folder: &Path) -> io::Result<u64> {
        let messages = records::decode::<(Origin, Rows)>(&records::salvage(&folder.join(FILE))?.0);
        Ok(messages.iter().map(|(_, rows)| rows.samples.len() as u64).sum())
    }

    pub(in crate::gauge) fn is_empty(&self) -> bool {
        self.used_bytes == 0
    }

    /// Returns once this message would survive a kill. It survives a power cut as soon as the disk has synced it,
    /// which is no later than if it had stayed in its input.
    pub(in crate::gauge) fn put(&mut self, origin: Origin, rows: &Rows) -> io::Result<()> {
        let (file, at) = (self.file.as_ref().ok_or(io::ErrorKind::NotFound)?, self.used_bytes);
        let bytes = records::encode([(origin, rows)])?;
        if at + bytes.len() as u64 > file.metadata()?.len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.used_bytes += bytes.len() as u64;
        file.write_all_at(&bytes, at)?;
        // If a request is waiting already, its sync has yet to begin.
        self.sync.try_send(()).ok();
        Ok(())
    }

    /// Returns once all that it holds would survive a power cut. The other thread ends with the process.
    pub(in crate::gauge) fn flush(&self) -> io::Result<()> {
        self.file.as_ref().filter(|_| !self.is_empty()).map_or(Ok(()), |file| file.sync_data())
    }

    /// Once all that it holds is stored.
    pub(in crate::gauge) fn clear(&mut self) -> io::Result<()> {
        if !self.is_empty() {
            let file = self.file.as_ref().ok_or(io::ErrorKind::NotFound)?;
            // If zeros cannot be written, the room goes with the rows, and is taken again at the next start.
            file.write_all_at(&vec![0; self.used_bytes as usize], 0).or_else(|_| file.set_len(0))?;
            file.sync_data()?;
            self.used_bytes = 0;
        }
        Ok(())
    }
}

/// Opens a file, and lengthens it with zeros to `bytes_max`, or as far as one of so many `parts` of the free room goes.
pub(super) fn take_room(path: &Path, bytes_max: u64, parts: u64) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    let (length, disk) = (file.metadata()?.len(), statvfs(path)?);
    let wanted = bytes_max.min(disk.f_bavail * disk.f_frsize / parts).max(length);
    // From its beginning, since a copy of it may have holes. Less room is better than none.
    if fallocate(&file, FallocateFlags::empty(), 0, wanted) == Err(Errno::OPNOTSUPP) {
        file.write_all_at(&vec![0; (wanted - length) as usize], length).ok();
    }
    if wanted > length {
        file.sync_all().and_then(|()| File::open(path.with_file_name("."))?.sync_all()).ok();
    }
    Ok(file)
}

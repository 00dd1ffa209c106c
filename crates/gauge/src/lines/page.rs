//! A page of a file in the spool, mapped into memory so that the kernel can read into it. Bytes then leave a port or
//! a socket and reach the file in one system call, and no kill falls in between.

use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::ptr::null_mut;

use rustix::io::Errno;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap};

use super::stream::PEEK_BYTES_MAX;

/// Only the kernel touches the mapping, so a bad sector or a full disk gives an error, and never a signal.
pub(super) struct Page {
    file: File,
    address: usize,
}

#[expect(unsafe_code, reason = "no other system call moves a port's bytes into a file in one step")]
impl Page {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        if file.metadata()?.len() < PEEK_BYTES_MAX as u64 {
            file.write_all_at(&[0; PEEK_BYTES_MAX], 0)?;
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: The kernel chooses the address, so the mapping replaces no other.
        let start = unsafe { mmap(null_mut(), PEEK_BYTES_MAX, access, MapFlags::SHARED, &file, 0)? };
        Ok(Self { file, address: start.expose_provenance() })
    }

    /// Reads at most `length` bytes into the page, and gives their count. `None` if the page cannot take any.
    pub(super) fn fill(&mut self, input: &File, length: usize) -> Option<io::Result<usize>> {
        let start = std::ptr::with_exposed_provenance_mut::<MaybeUninit<u8>>(self.address);
        // A port's bytes would be lost if the page failed during the read. Linux before 5.14 cannot be asked.
        // SAFETY: This advice changes no contents, and the range is the mapping's own.
        let ready = unsafe { madvise(start.cast(), PEEK_BYTES_MAX, Advice::LinuxPopulateWrite) };
        // SAFETY: The mapping is this long and lasts as long as `self`, which is borrowed. The slice claims nothing of
        // its contents, and goes to the kernel alone.
        let page = unsafe { std::slice::from_raw_parts_mut(start, length.min(PEEK_BYTES_MAX)) };
        let read = || Ok(rustix::io::read(input, page)?.0.len());
        matches!(ready, Ok(()) | Err(Errno::INVAL)).then(read)
    }

    pub(super) fn bytes(&self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, 0).map(|()| bytes)
    }

    /// What has been read into it since it was cleared, less any zeros at the end.
    pub(super) fn contents(&self) -> Vec<u8> {
        let mut bytes = self.bytes(PEEK_BYTES_MAX).unwrap_or_default();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        bytes
    }

    pub(super) fn clear(&self) -> io::Result<()> {
        self.file.write_all_at(&[0; PEEK_BYTES_MAX], 0)
    }
}

#[expect(unsafe_code, reason = "the mapping is made by hand")]
impl Drop for Page {
    fn drop(&mut self) {
        // SAFETY: The mapping is this value's own, and no slice of it outlasts `fill`.
        unsafe { munmap(std::ptr::with_exposed_provenance_mut(self.address), PEEK_BYTES_MAX) }.ok();
    }
}

//! What tells a file that was added to from one that was emptied and written anew, if their bytes are the same.
//!
//! Both have the same inode, birth time and generation. So the gauge gives the file one block far past its end, at a
//! random place, without changing its length. No reader sees that block, and any truncation frees it.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use rustix::fs::{FallocateFlags, IFlags, fallocate, fstatfs, ioctl_getflags};
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

/// A tripwire lies between 1 and 2 TiB, where no logger takes room for itself.
const START: u64 = 1 << 40;
/// No file system's block is larger.
const STEP_BYTES: u64 = 64 << 10;
/// Ext4, XFS and Btrfs. Another, such as FAT, may take all the room up to that place.
const FILE_SYSTEMS: [u32; 3] = [0xef53, 0x5846_5342, 0x9123_683e];
const FIEMAP: Opcode = opcode::read_write::<[u64; 4]>(b'f', 11);

/// The kernel's `struct fiemap`, with room for one extent.
#[repr(C)]
#[derive(Default)]
struct Map {
    start: u64,
    length: u64,
    flags: u32,
    found: u32,
    wanted: u32,
    reserved: u32,
    /// It begins with its place in the file.
    extent: [u64; 7],
}

/// The place of the file's tripwire. As long as that is the same, the file has not been truncated.
#[expect(unsafe_code, reason = "only this ioctl shows a file's blocks past its end")]
pub(super) fn find(file: &File) -> Option<u64> {
    check_kind(file).ok()?;
    let mut map = Map { start: START, length: START, wanted: 1, ..Map::default() };
    // SAFETY: `Map` has the layout that this request takes, and room for the one extent that it asks for.
    unsafe { ioctl(file, Updater::<FIEMAP, Map>::new(&mut map)) }.ok()?;
    (map.found == 1 && map.extent[0] > START).then_some(map.extent[0])
}

/// Gives the file a tripwire, unless it has one. Gauges that read the same file share it.
pub(super) fn lay(file: &File) -> io::Result<()> {
    check_kind(file)?;
    if find(file).is_some() {
        return Ok(());
    }
    let own = File::options().append(true).open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    let place = START + STEP_BYTES * rand::random_range(1..START / STEP_BYTES);
    fallocate(&own, FallocateFlags::KEEP_SIZE, place, 1)?;
    own.sync_all()
}

/// Whether the file can only be added to, as after `chattr +a`.
pub(super) fn is_append_only(file: &File) -> bool {
    check_kind(file).is_ok() && ioctl_getflags(file).is_ok_and(|flags| flags.contains(IFlags::APPEND))
}

fn check_kind(file: &File) -> io::Result<()> {
    let found = file.metadata()?;
    let fits =
        found.is_file() && found.len() < START && FILE_SYSTEMS.contains(&(fstatfs(file)?.f_type as u32));
    if fits { Ok(()) } else { Err(io::ErrorKind::Unsupported.into()) }
}

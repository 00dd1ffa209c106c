//! Rows that were not signed, each with the time at which it came. A reading cannot be measured again, so a row that
//! the gauge does not understand is kept for an operator who does.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

pub(in crate::gauge) const FILE: &str = "skipped";
/// About two million rows. Noise on a line must not take the room of good readings, so it gets no more than this,
/// and no more than a quarter of the disk.
const BYTES_MAX: u64 = 64 << 20;

/// Returns once these lines would survive a power cut.
pub(in crate::gauge) fn append(folder: &Path, lines: &str) -> io::Result<()> {
    let mut file = File::options().read(true).append(true).create(true).open(folder.join(FILE))?;
    let (length, disk) = (file.metadata()?.len(), rustix::fs::statvfs(folder)?);
    // A file system without a size says 0.
    let share = Some(disk.f_blocks * disk.f_frsize / 4).filter(|&share| share > 0);
    if length >= share.map_or(BYTES_MAX, |share| share.min(BYTES_MAX)) {
        return Err(io::Error::other("it has reached its limit, so move it away"));
    }
    let mut last = [b'\n'];
    if length > 0 {
        file.read_exact_at(&mut last, length - 1).ok();
    }
    // What a crash left of a row must not pass for a whole one.
    let end = if last == [b'\n'] { "" } else { "(cut short)\n" };
    let written = file.write_all(format!("{end}{lines}").as_bytes());
    written.inspect_err(|_| _ = file.set_len(length))?;
    file.sync_data()?;
    if length == 0 { File::open(folder)?.sync_all() } else { Ok(()) }
}

//! Rows that were not signed, each with the time at which it came. A reading cannot be measured again, so a row that
//! the gauge does not understand is kept for an operator who does.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::records::PAGE_BYTES;

pub(in crate::gauge) const FILE: &str = "skipped";
/// About two million rows. Noise on a line must not take the room of good readings, so it gets no more than this,
/// and no more than a quarter of the room that would be free without it.
const BYTES_MAX: u64 = 64 << 20;
/// It may always have this much, so that a few rows wait for room on a full disk, as good ones do.
const BYTES_MIN: u64 = 16 << 10;

/// Returns once these lines would survive a power cut.
pub(in crate::gauge) fn append(folder: &Path, lines: &str) -> io::Result<()> {
    let disk = rustix::fs::statvfs(folder)?;
    // A file system without a size says 0.
    let free = if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail * disk.f_frsize };
    append_with_room(folder, lines, free)
}

fn append_with_room(folder: &Path, lines: &str, free: u64) -> io::Result<()> {
    let mut file = File::options().read(true).append(true).create(true).open(folder.join(FILE))?;
    let length = file.metadata()?.len();
    if !may_grow(length, lines.len() as u64, free) {
        // A disk that takes no page has no room for good rows either, so these hold none up by waiting for it.
        // Only a write can tell, since some room is kept for root alone.
        let tried = file.write_all(&[b'#'; PAGE_BYTES]);
        tried.and(file.set_len(length))?;
        return Err(io::Error::other("it has had its share of the free room, so move it away"));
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

fn may_grow(length: u64, more: u64, free: u64) -> bool {
    length + more <= (free.saturating_add(length) / 4).clamp(BYTES_MIN, BYTES_MAX)
}

#[cfg(test)]
mod tests {
    use super::super::is_full;
    use super::*;

    /// That error has the gauge hold the rows, and try again.
    #[test]
    fn rows_past_the_least_share_wait_for_room_on_a_full_disk() {
        let (folder, lines) = (tempfile::tempdir().unwrap(), "1\n".repeat(BYTES_MIN as usize));
        std::os::unix::fs::symlink("/dev/full", folder.path().join(FILE)).unwrap();
        assert!(is_full(&append_with_room(folder.path(), &lines, 0).unwrap_err()));
    }

    #[test]
    fn noise_past_its_share_takes_no_room_and_holds_up_no_reading() {
        let (folder, lines) = (tempfile::tempdir().unwrap(), "1\n".repeat(BYTES_MIN as usize));
        append(folder.path(), &lines).unwrap();
        assert!(!is_full(&append_with_room(folder.path(), "2\n", 0).unwrap_err()));
        assert_eq!(std::fs::read_to_string(folder.path().join(FILE)).unwrap(), lines);
    }

    #[test]
    #[should_panic(expected = "a refused row was given up")]
    fn known_issue_refused_rows_past_their_share_of_a_nearly_full_disk_are_not_kept() {
        let folder = tempfile::tempdir().unwrap();
        append(folder.path(), &"1\n".repeat(BYTES_MIN as usize)).unwrap();
        let result = append_with_room(folder.path(), "2\n", 4 * BYTES_MIN);
        assert!(result.err().is_none_or(|error| is_full(&error)), "a refused row was given up");
    }

    /// Nothing deletes it, so the gauge would never store a reading again.
    #[test]
    fn noise_leaves_most_of_the_free_room_to_readings() {
        for (room, lot) in [(2 << 20, 4096), (2 << 20, 3 << 20), (50 << 20, 250_000)] {
            let mut length = 0;
            while may_grow(length, lot, room - length) {
                length += lot;
            }
            assert!(length <= room / 4 && length + lot > room / 4, "{length} of {room}");
        }
        assert!(may_grow(100, 100, 0));
    }

    #[test]
    fn one_lot_of_rows_cannot_take_it_past_its_limit() {
        let folder = tempfile::tempdir().unwrap();
        assert!(append(folder.path(), &"1".repeat(BYTES_MAX as usize + 1)).is_err());
        append(folder.path(), "1\n").unwrap();
    }
}

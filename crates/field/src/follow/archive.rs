//! The file beside the bookmark, with the readings that the rules remember one by one.
//!
//! It gains records before a bookmark is written, and loses others only afterwards. So whenever the power is cut, it
//! has all that the bookmark on the disk needs.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::FollowError;
use crate::durable::replace;
use crate::rules::{Memory, Needed, RECORD_BYTES, Rules};

/// The file is written anew once it is this much longer than twice what is needed.
const SPARE_BYTES_MAX: u64 = 1 << 16;

/// The work on the file that goes with one bookmark. It may wait for the disk.
pub(super) struct Update {
    path: PathBuf,
    records: Vec<u8>,
    needed: Needed,
}

/// Gives `memory` its readings back. Returns what the operator should know, if some are lost.
pub(super) fn recall(memory: &mut Memory, rules: &Rules, bookmark: &Path) -> Option<String> {
    // The rules err on the safe side without it, so a file that cannot be read does not stop the start.
    let path = path_beside(bookmark);
    let lost = memory.recall(rules, &fs::read(&path).unwrap_or_default());
    let outcome = "a history of theirs gives `unknown` for a window and the hold";
    (lost > 0).then(|| {
        format!("{} is missing or damaged for {lost} of the rules' gauges: {outcome}", path.display())
    })
}

impl Update {
    pub(super) fn new(memory: &mut Memory, rules: &Rules, bookmark: &Path) -> Self {
        Self { path: path_beside(bookmark), records: memory.unwritten(), needed: memory.needed(rules) }
    }

    /// Must succeed before the bookmark is written.
    pub(super) fn append(&self) -> Result<(), FollowError> {
        let append = || -> io::Result<()> {
            let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
            // A power cut may have left part of a record.
            let end = file.metadata()?.len() / RECORD_BYTES as u64 * RECORD_BYTES as u64;
            let written = file.write_all_at(&self.records, end).and_then(|()| file.sync_data());
            written.inspect_err(|_| _ = file.set_len(end))
        };
        if self.records.is_empty() { Ok(()) } else { append().map_err(FollowError::file(&self.path)) }
    }

    /// May follow once the bookmark is written. If it fails, the file is as good as it was.
    pub(super) fn compact(&self) {
        let is_long = |it: fs::Metadata| it.len() > 2 * self.needed.bytes() + SPARE_BYTES_MAX;
        if fs::metadata(&self.path).is_ok_and(is_long)
            && fs::read(&self.path).and_then(|file| replace(&self.path, &self.needed.compact(&file))).is_err()
        {
            _ = fs::remove_file(self.path.with_added_extension("part"));
        }
    }
}

fn path_beside(bookmark: &Path) -> PathBuf {
    bookmark.with_added_extension("readings")
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use tidewatch_proof::{Entry, Payload, Reading, SensorId, Valley};

    use super::*;

    /// Each of so many gauges has a share of 1,024 readings.
    fn rules() -> Rules {
        let file = "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nabove = 3";
        Rules::from_toml(file, &Valley::new([1; 32], 4, 1_024).unwrap().roster).unwrap()
    }

    fn entry(sensor: u32, minute: u64, level: u32) -> Entry {
        let measurements = vec![format!("level={level}").parse().unwrap()];
        let reading = Reading { sensor: SensorId(sensor), number: 1, time_ms: 60_000 * minute, measurements };
        Entry::new(&Payload::Reading(reading), [0; 64]).unwrap()
    }

    #[test]
    fn a_power_cut_at_any_step_changes_no_document_and_the_file_stays_short() {
        let (rules, folder) = (rules(), tempfile::tempdir().unwrap());
        let (path, rng) = (folder.path().join("bookmark"), &mut rand::rngs::StdRng::seed_from_u64(1));
        let log = Vec::from_iter((0..24_000u64).map(|index| {
            let minute = (index / 2).saturating_sub(rng.random_range(0..1_500) * u64::from(index % 50 > 45));
            entry(index as u32 % 2, minute, (minute / 7 % 5) as u32)
        }));
        let (mut steady, mut memory) = (Memory::default(), Memory::default());
        let expected = Vec::from_iter((0..).zip(&log).map(|(at, it)| rules.apply(&mut steady, at, it, 0)));
        let (mut kept, mut next) = ((borsh::to_vec(&memory).unwrap(), 0), 0);
        while next < log.len() {
            for _ in 0..rng.random_range(1..1_000).min(log.len() - next) {
                assert_eq!(rules.apply(&mut memory, next as u64, &log[next], 0), expected[next]);
                next += 1;
            }
            let (mut update, steps) = (Update::new(&mut memory, &rules, &path), rng.random_range(0..6));
            if steps == 0 {
                update.records.truncate(rng.random_range(0..=update.records.len()));
            }
            update.append().unwrap();
            memory.note_written();
            kept = if steps > 1 { (borsh::to_vec(&memory).unwrap(), next) } else { kept };
            if steps > 2 {
                update.compact();
                assert!(fs::metadata(&update.path).unwrap().len() < 180_000);
            }
            if steps < 4 {
                (memory, next) = (borsh::from_slice(&kept.0).unwrap(), kept.1);
                assert_eq!(recall(&mut memory, &rules, &path), None);
            }
        }
        assert_eq!(borsh::to_vec(&memory).unwrap(), borsh::to_vec(&steady).unwrap());
    }

    #[test]
    fn a_file_that_is_lost_or_damaged_or_another_bookmarks_is_noticed_and_gives_no_all_clear() {
        let (rules, folder) = (rules(), tempfile::tempdir().unwrap());
        let path = folder.path().join("bookmark");
        let follow = |level| {
            let mut memory = Memory::default();
            (0..500).for_each(|at| _ = rules.apply(&mut memory, at, &entry(0, 10 * at, level), 0));
            assert_eq!(rules.apply(&mut memory, 500, &entry(0, 101, 4), 0).len(), 1);
            (memory.unwritten(), borsh::to_vec(&memory).unwrap())
        };
        let ((mut damaged, stored), (other, _)) = (follow(1), follow(2));
        damaged[300] ^= 1;
        for file in [Vec::new(), damaged, other] {
            fs::write(path_beside(&path), file).unwrap();
            let mut memory = borsh::from_slice(&stored).unwrap();
            assert!(recall(&mut memory, &rules, &path).is_some());
            assert!(
                (11..500).all(|at| rules.apply(&mut memory, 490 + at, &entry(0, 10 * at, 1), 0).is_empty())
            );
            assert_eq!(
                rules.apply(&mut memory, 990, &entry(0, 5_000, 1), 0).len(),
                1,
                "a new reading ends it"
            );
            Update::new(&mut memory, &rules, &path).append().unwrap();
            assert_eq!(recall(&mut memory, &rules, &path), None, "it is lost only once");
        }
    }
}

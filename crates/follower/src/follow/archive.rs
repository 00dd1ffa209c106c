//! The file beside the bookmark, with the readings that the rules remember one by one.
//!
//! It gains records before a bookmark is written, and loses others only afterwards. So whenever the power is cut, it
//! has all that the bookmark on the disk needs.

use std::fs::File;
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::FollowError;
use crate::rules::{Memory, Needed, RECORD_BYTES, Rules, Unwritten};

/// The file is shortened once it is this much longer than twice what is needed.
const SPARE_BYTES_MAX: u64 = 1 << 16;
/// The records that are in memory at once. The file can have millions.
const CHUNK_RECORDS: usize = 1 << 12;

/// The work on the file that goes with one bookmark. It may wait for the disk.
pub(super) struct Update {
    path: PathBuf,
    unwritten: Unwritten,
    needed: Needed,
    /// What the file has of that, unless the disk has lost some.
    remembered_bytes: u64,
}

/// Gives `memory` its readings back. Returns what the operator should know, if some are lost.
pub(super) fn recall(memory: &mut Memory, rules: &Rules, bookmark: &Path) -> Option<String> {
    // The rules err on the safe side without it, so a file that cannot be read does not stop the start.
    let path = path_beside(bookmark);
    let file = File::open(&path);
    let lost = memory.recall(rules, file.iter().flat_map(last_first).flatten().flatten().flatten());
    (lost > 0).then(|| format!("{} is missing or damaged for {lost} of the rules' gauges", path.display()))
}

impl Update {
    pub(super) fn new(memory: &mut Memory, rules: &Rules, bookmark: &Path) -> Self {
        let (unwritten, needed) = (memory.unwritten(), memory.needed(rules));
        Self { path: path_beside(bookmark), unwritten, needed, remembered_bytes: memory.remembered_bytes() }
    }

    /// Must succeed before the bookmark is written.
    pub(super) fn append(&self) -> Result<(), FollowError> {
        let append = || -> io::Result<()> {
            let mut file = &File::options().write(true).create(true).truncate(false).open(&self.path)?;
            // A power cut may have left part of a record.
            let end = file.seek(SeekFrom::Start(offset(record_count(file)?)))?;
            let mut out = BufWriter::with_capacity(CHUNK_RECORDS * RECORD_BYTES, file);
            let written = self.unwritten.records().try_for_each(|record| out.write_all(&record));
            let synced = written.and_then(|()| out.flush()).and_then(|()| file.sync_data());
            drop(out.into_parts());
            synced.inspect_err(|_| _ = file.set_len(end))
        };
        self.unwritten.records().next().map_or(Ok(()), |_| append().map_err(FollowError::file(&self.path)))
    }

    /// May follow once the bookmark is written. Returns whether the shortened file lacks records that are still in memory.
    pub(super) fn compact(&self) -> bool {
        let mut has_lost = false;
        let mut compact = || -> io::Result<()> {
            let file = File::options().read(true).write(true).open(&self.path)?;
            if file.metadata()?.len() > 2 * self.needed.bytes() + SPARE_BYTES_MAX {
                let end = fill_holes(&file, record_count(&file)?, &self.needed)?;
                file.sync_data()?;
                file.set_len(end)?;
                has_lost = end < self.remembered_bytes;
                file.sync_data()?;
            }
            Ok(())
        };
        _ = compact();
        has_lost
    }
}

/// Copies needed records from the end over those that are not needed, and returns where the file can then be cut.
/// That takes no room on the disk. No needed byte changes, so a power cut leaves each such record, once or twice.
/// A chunk that cannot be read is written over like any other hole, and its records must then be appended again.
fn fill_holes(file: &impl FileExt, count: usize, needed: &Needed) -> io::Result<u64> {
    let (mut sieve, mut is_needed) = (needed.sieve(), vec![false; count]);
    for (chunk, places) in is_needed.chunks_mut(CHUNK_RECORDS).enumerate().rev() {
        let records = read(file, chunk * CHUNK_RECORDS, places.len()).unwrap_or_default();
        places.iter_mut().zip(records).rev().for_each(|(place, record)| *place = sieve(record).is_some());
    }
    let read_if_needed = |first, places: &[bool]| {
        if places.contains(&true) {
            read(file, first, places.len())
        } else {
            Ok(vec![[0; RECORD_BYTES]; places.len()])
        }
    };
    let head = &is_needed[..is_needed.iter().filter(|it| **it).count()];
    let (mut rest, mut moving) = (is_needed.chunks(CHUNK_RECORDS).enumerate().rev(), Vec::new());
    for (first, places) in (0..).step_by(CHUNK_RECORDS).zip(head.chunks(CHUNK_RECORDS)) {
        if places.contains(&false) {
            let mut records = read_if_needed(first, places)?;
            for (hole, _) in records.iter_mut().zip(places).filter(|(_, is_needed)| !**is_needed) {
                while moving.is_empty() {
                    let (chunk, places) =
                        rest.next().expect("a needed record lies past the head for each hole");
                    let records = read_if_needed(chunk * CHUNK_RECORDS, places)?.into_iter().zip(places);
                    moving.extend(records.filter(|(_, is_needed)| **is_needed).map(|(record, _)| record));
                }
                *hole = moving.pop().expect("it is not empty");
            }
            file.write_all_at(records.as_flattened(), offset(first))?;
        }
    }
    Ok(offset(head.len()))
}

/// The file's records, a chunk at a time.
fn last_first(
    file: &File,
) -> io::Result<impl Iterator<Item = io::Result<impl Iterator<Item = [u8; RECORD_BYTES]>>>> {
    let count = record_count(file)?;
    let chunk = move |first| Ok(read(file, first, CHUNK_RECORDS.min(count - first))?.into_iter().rev());
    Ok((0..count).step_by(CHUNK_RECORDS).rev().map(chunk))
}

fn read(file: &impl FileExt, first: usize, count: usize) -> io::Result<Vec<[u8; RECORD_BYTES]>> {
    let mut records = vec![[0; RECORD_BYTES]; count];
    file.read_exact_at(records.as_flattened_mut(), offset(first)).map(|()| records)
}

fn record_count(file: &File) -> io::Result<usize> {
    Ok((file.metadata()?.len() / RECORD_BYTES as u64) as usize)
}

fn offset(records: usize) -> u64 {
    records as u64 * RECORD_BYTES as u64
}

fn path_beside(bookmark: &Path) -> PathBuf {
    bookmark.with_added_extension("readings")
}

#[cfg(test)]
mod tests {
    use std::fs;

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
            let (update, steps) = (Update::new(&mut memory, &rules, &path), rng.random_range(0..6));
            update.append().unwrap();
            if steps == 0 {
                let added = update.unwritten.records().count() * RECORD_BYTES;
                let torn = added - rng.random_range(0..=added);
                let file = File::options().write(true).open(&update.path).unwrap();
                file.set_len(file.metadata().unwrap().len() - torn as u64).unwrap();
            }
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

    /// Takes three times its share from each of three gauges, and appends as it goes. Returns the last update.
    fn fill(memory: &mut Memory, rules: &Rules, path: &Path, level: u32) -> Update {
        for at in 0..9_000 {
            rules.apply(memory, at, &entry(at as u32 % 3, at / 3, level), 0);
            if at % 500 == 499 {
                Update::new(memory, rules, path).append().unwrap();
                memory.note_written();
            }
        }
        Update::new(memory, rules, path)
    }

    #[test]
    fn the_file_is_shortened_with_no_room_for_a_copy_and_a_power_cut_meanwhile_loses_nothing() {
        let (rules, folder, mut memory) = (rules(), tempfile::tempdir().unwrap(), Memory::default());
        let (path, rng) = (folder.path().join("bookmark"), &mut rand::rngs::StdRng::seed_from_u64(1));
        // A bookmark that was removed has left other readings with the same serials.
        fill(&mut Memory::default(), &rules, &path, 2);
        let update = fill(&mut memory, &rules, &path, 1);
        fs::create_dir(update.path.with_added_extension("part")).unwrap();
        let before = fs::read(&update.path).unwrap();
        update.compact();
        let after = fs::read(&update.path).unwrap();
        assert_eq!(after.len() as u64, update.needed.bytes());
        assert_eq!(recall(&mut memory, &rules, &path), None);
        for _ in 0..5 {
            let mut torn = before.clone();
            for (old, new) in torn.chunks_mut(512).zip(after.chunks(512)).filter(|_| rng.random()) {
                old[..new.len()].copy_from_slice(new);
            }
            fs::write(&update.path, torn).unwrap();
            assert_eq!(recall(&mut memory, &rules, &path), None);
            update.compact();
            assert_eq!(recall(&mut memory, &rules, &path), None);
        }
    }

    /// A file with a byte that cannot be read until it is written.
    struct Ailing(File, std::cell::Cell<Option<u64>>);

    impl FileExt for Ailing {
        fn read_at(&self, bytes: &mut [u8], at: u64) -> io::Result<usize> {
            let is_bad = self.1.get().is_some_and(|bad| (at..at + bytes.len() as u64).contains(&bad));
            if is_bad { Err(io::Error::other("a bad sector")) } else { self.0.read_at(bytes, at) }
        }

        fn write_at(&self, bytes: &[u8], at: u64) -> io::Result<usize> {
            self.1.set(self.1.get().filter(|bad| !(at..at + bytes.len() as u64).contains(bad)));
            self.0.write_at(bytes, at)
        }
    }

    #[test]
    fn a_sector_that_cannot_be_read_does_not_keep_the_file_from_being_shortened() {
        let (rules, folder, mut memory) = (rules(), tempfile::tempdir().unwrap(), Memory::default());
        let path = folder.path().join("bookmark");
        fill(&mut Memory::default(), &rules, &path, 2);
        let update = fill(&mut memory, &rules, &path, 1);
        let before = fs::read(&update.path).unwrap();
        for bad in [10, 5_000, 10_000] {
            fs::write(&update.path, &before).unwrap();
            let file = File::options().read(true).write(true).open(&update.path).unwrap();
            let file = Ailing(file, Some(offset(bad)).into());
            let end = fill_holes(&file, before.len() / RECORD_BYTES, &update.needed).unwrap();
            file.0.set_len(end).unwrap();
            assert_eq!((end, recall(&mut memory, &rules, &path)), (update.needed.bytes(), None));
            assert!(file.1.get().is_none_or(|bad| bad >= end));
        }
    }

    /// The read may have failed just once, so the records would have been there at the next start.
    #[test]
    fn records_that_a_shortening_cannot_read_are_written_again() {
        let (rules, folder, mut memory) = (rules(), tempfile::tempdir().unwrap(), Memory::default());
        let path = folder.path().join("bookmark");
        let update = fill(&mut memory, &rules, &path, 1);
        let mut before = fs::read(&update.path).unwrap();
        assert!(!update.compact(), "a sound file would be written again");
        // To the shortening, a chunk that it cannot read is like one with no sound record.
        before[offset(2 * CHUNK_RECORDS) as usize..].fill(0);
        fs::write(&update.path, before).unwrap();
        assert!(update.compact(), "the loss is not noticed");
        memory.note_lost();
        Update::new(&mut memory, &rules, &path).append().unwrap();
        assert_eq!(recall(&mut memory, &rules, &path), None);
    }

    /// In bytes.
    fn peak_memory() -> u64 {
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
    }

    #[test]
    fn a_long_file_is_recalled_and_shortened_in_little_memory() {
        const ALONE: &str = "TIDEWATCH_TEST_IS_ALONE";
        const LONG: usize = 1 << 21;
        // The peak is the whole process's, so no other test may share it.
        if std::env::var_os(ALONE).is_none() {
            let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
            let output = alone.arg("shortened_in_little_memory").env(ALONE, "").output().unwrap();
            let said = String::from_utf8_lossy(&output.stdout);
            return assert!(said.contains(" 1 passed"), "{said}");
        }
        let (rules, folder, mut memory) = (rules(), tempfile::tempdir().unwrap(), Memory::default());
        let path = folder.path().join("bookmark");
        File::create(path_beside(&path)).unwrap().set_len(offset(LONG)).unwrap();
        let update = fill(&mut memory, &rules, &path, 1);
        let bound = peak_memory() + offset(LONG) / 3;
        assert_eq!(recall(&mut memory, &rules, &path), None);
        assert!(peak_memory() < bound, "a start holds the file in memory");
        update.compact();
        assert!(peak_memory() < bound, "its shortening holds the file in memory");
        assert_eq!(fs::metadata(&update.path).unwrap().len(), update.needed.bytes());
    }

    /// While the disk refuses records, each try has them all to write, and is prepared on the loop that issues the state.
    #[test]
    fn a_try_to_write_the_file_costs_the_loop_far_less_than_its_records_do() {
        let file = "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nabove = 3";
        let rules = Rules::from_toml(file, &Valley::new([1; 32], 4, 1).unwrap().roster).unwrap();
        let (mut memory, path) = (Memory::default(), Path::new("bookmark"));
        (0..50_000).for_each(|at| _ = rules.apply(&mut memory, at, &entry(0, at, 1), 0));
        let now = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        let start = now();
        (0..20)
            .for_each(|_| assert_eq!(memory.unwritten().records().map(std::hint::black_box).count(), 50_000));
        let middle = now();
        (0..200).for_each(|_| _ = std::hint::black_box(Update::new(&mut memory, &rules, path)));
        assert!(now() - middle < middle - start, "the loop copies or encodes the records");
    }

    #[test]
    fn a_rule_for_each_gauge_remembers_no_more_than_one_rule_for_all() {
        let rule = |id| {
            format!("[[rule]]\nname = 'r{id}'\ngauges = {{ gauge-{id} = {id} }}\nkind = 'level'\nabove = 3\n")
        };
        let file = format!("sender = 'a@b'\n{}", String::from_iter((0..4_000).map(rule)));
        let rules = Rules::from_toml(&file, &Valley::new([1; 32], 4, 4_000).unwrap().roster).unwrap();
        let mut memory = Memory::default();
        (0..1_500).for_each(|at| _ = rules.apply(&mut memory, at, &entry(0, at, 1), 0));
        assert!((960..=1_050).contains(&memory.unwritten().records().count()));
    }

    #[test]
    fn a_file_that_is_lost_or_damaged_or_another_bookmarks_is_noticed_and_gives_no_all_clear() {
        let (rules, folder) = (rules(), tempfile::tempdir().unwrap());
        let path = folder.path().join("bookmark");
        let follow = |level| {
            let mut memory = Memory::default();
            (0..500).for_each(|at| _ = rules.apply(&mut memory, at, &entry(0, 10 * at, level), 0));
            assert_eq!(rules.apply(&mut memory, 500, &entry(0, 101, 4), 0).len(), 1);
            (Vec::from_iter(memory.unwritten().records().flatten()), borsh::to_vec(&memory).unwrap())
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

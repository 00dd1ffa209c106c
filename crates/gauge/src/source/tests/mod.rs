//! Sources on real files and pipes, before a spool in memory that is killed when the test says.

mod again;
mod documents;
mod doubts;
mod following;
mod gaps;
mod halves;
mod imports;
mod logger;
mod river;
mod undated;

use std::io::Write;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_disk::MemoryDisk;
use tidewatch_proof::SensorId;

use super::*;
use crate::delivery::Rows;
use crate::spool::{Held, Spool};

struct Rig {
    folder: tempfile::TempDir,
    spool: Spool,
    declaration: Declaration,
    skipped: Vec<String>,
    /// The files' clock, which ticks at each change.
    seconds: u64,
}

impl Rig {
    fn new() -> Self {
        let mut spool =
            Spool::open(Arc::new(MemoryDisk::new()), crate::spool::Access::Own, [0; 32], SensorId(0))
                .unwrap();
        spool.learn(0).unwrap();
        let (folder, declaration) = (tempfile::tempdir().unwrap(), Declaration::default());
        Self { folder, spool, declaration, skipped: Vec::new(), seconds: 1_600_000_000 }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// `@` stands for the first nine digits of a time.
    fn append(&mut self, name: &str, text: &str) {
        let mut file = File::options().append(true).create(true).open(self.path(name)).unwrap();
        self.seconds += 1;
        file.write_all(text.replace('@', "170000000").as_bytes()).unwrap();
        file.set_modified(UNIX_EPOCH + Duration::from_secs(self.seconds)).unwrap();
    }

    fn write(&mut self, name: &str, text: &str) {
        fs::write(self.path(name), "").unwrap();
        self.append(name, text);
    }

    /// As `logrotate` does.
    fn rotate(&mut self, copies: bool) {
        for age in (1..40).rev() {
            fs::rename(self.path(&format!("rows.{age}")), self.path(&format!("rows.{}", age + 1))).ok();
        }
        if copies {
            self.write("rows.1", &fs::read_to_string(self.path("rows")).unwrap());
        } else {
            fs::rename(self.path("rows"), self.path("rows.1")).unwrap();
        }
        self.write("rows", "");
    }

    /// Runs a source until it ends, or until the delivery after so many have been stored.
    fn run_until(&mut self, source: Source, deliveries_max: usize) {
        self.spool.rain = self.declaration.rain();
        let (declaration, folder) = (self.declaration.clone(), self.path(""));
        let ((outlet, mut deliveries, _stop), saved) = (Outlet::new(), self.spool.saved());
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            tokio::spawn(source.run(Start { declaration, saved, folder }, outlet));
            let mut next = async || loop {
                match deliveries.recv().await {
                    Some(Delivery::Opened { .. } | Delivery::Closed) => {}
                    delivery => return delivery,
                }
            };
            for count in 0.. {
                let message = match next().await.filter(|_| count < deliveries_max) {
                    Some(Delivery::Message(message)) => message,
                    Some(Delivery::Failed(why)) => panic!("{why}"),
                    Some(Delivery::Refused(why)) => {
                        self.skipped.push(why);
                        continue;
                    }
                    Some(_) => continue,
                    None => break,
                };
                self.skipped.extend(message.rows.skipped.iter().map(ToString::to_string));
                let all = [Delivery::Message(message)];
                self.spool.take(&all).unwrap();
                let [Delivery::Message(message)] = all else { unreachable!() };
                (message.stored)();
            }
        });
    }

    fn read(&mut self, is_growing: bool) {
        self.run_until(Source::File { path: self.path("rows"), is_growing }, usize::MAX);
    }

    fn read_pipe(&mut self, pipe: &io::PipeReader, deliveries_max: usize) {
        self.run_until(Source::Open(OwnedFd::from(pipe.try_clone().unwrap()).into()), deliveries_max);
    }

    /// Reads a pipe that gives this text and ends.
    fn pipe(&mut self, text: &str) {
        let (pipe, mut logger) = io::pipe().unwrap();
        logger.write_all(text.replace('@', "170000000").as_bytes()).unwrap();
        drop(logger);
        self.read_pipe(&pipe, usize::MAX);
    }

    /// What has been stored since the last call.
    fn drain(&mut self) -> Vec<Held> {
        let mut all = Vec::new();
        while let some @ [_, ..] = &self.spool.hand_out(100_000, false).unwrap()[..] {
            some.iter().for_each(|held| self.spool.settle(held));
            all.extend_from_slice(some);
        }
        all
    }

    /// The same as values.
    fn stored(&mut self) -> Vec<String> {
        let values = |held| match held {
            Held::Reading { sample, .. } => sample.measurements.iter().map(ToString::to_string).collect(),
            Held::Pack { .. } => unreachable!("this spool signs each row alone"),
            Held::Gap { from, to, .. } => vec!["gap".into(); (from..=to).count()],
        };
        self.drain().into_iter().flat_map(values).collect()
    }
}

fn ended_pipe() -> io::PipeReader {
    io::pipe().unwrap().0
}

/// A row for each level, whose time rises with it.
fn dated(values: impl IntoIterator<Item = u32>) -> String {
    values.into_iter().map(|value| format!("time={},level={value}\n", 1_700_000_000 + value)).collect()
}

fn levels(values: &[u32]) -> Vec<String> {
    values.iter().map(|value| format!("level={value}")).collect()
}

#[test]
fn a_file_is_stored_once_through_rotations_kills_and_half_written_lines() {
    for seed in 0..120 {
        let (mut rig, mut random) = (Rig::new(), StdRng::seed_from_u64(seed));
        let (copies, are_alike) = (seed % 2 == 0, seed % 4 < 2);
        let written = Vec::from_iter((1..60).map(|value| if are_alike { 125 } else { 100 + value }));
        rig.write("rows", "");
        rig.read(true);
        for (time, value) in (1_700_000_000..).zip(&written) {
            let line = format!("time={time},level={value}\r\n");
            for part in <[&str; 2]>::from(line.split_at(random.random_range(0..line.len()))) {
                rig.append("rows", part);
                if random.random_bool(0.15) {
                    rig.run_until(
                        Source::File { path: rig.path("rows"), is_growing: true },
                        random.random_range(0..4),
                    );
                }
            }
            if random.random_bool(0.2) {
                rig.rotate(copies);
            }
        }
        rig.read(true);
        assert_eq!((rig.stored(), rig.skipped), (levels(&written), Vec::new()), "seed {seed}");
    }
}

#[test]
fn rows_that_come_to_an_empty_file_and_are_rotated_away_between_two_looks_are_stored() {
    for copies in [false, true] {
        let mut rig = Rig::new();
        rig.write("rows", "");
        let mut follower =
            Follower::new(&rig.path("rows"), Declaration::default(), &Saved::default()).unwrap();
        while follower.step().unwrap() {}
        rig.append("rows", &dated([1]));
        rig.rotate(copies);
        rig.append("rows", &dated([2]));
        while follower.step().unwrap() {}
        rig.spool.take(&follower.out).unwrap();
        assert_eq!(rig.stored(), levels(&[1, 2]));
    }
}

#[test]
fn neither_half_of_a_row_that_a_rotation_splits_is_signed() {
    for deliveries in 0..4 {
        let mut rig = Rig::new();
        rig.write("rows", "level,time\n9,@1\n1");
        rig.read(true);
        rig.rotate(true);
        rig.append("rows", "0,@2\n");
        rig.run_until(Source::File { path: rig.path("rows"), is_growing: true }, deliveries);
        rig.append("rows", "11,@3\n");
        rig.read(true);
        // It is read again from its top.
        rig.write("rows", "0,@2\n11,@3\n".replace("11", "11.0").as_str());
        rig.read(true);
        assert_eq!(rig.heights(), "9 gap 11 gap");
        assert!(rig.skipped.len() >= 2);
    }
}

#[test]
fn a_last_row_whose_newline_begins_the_next_file_is_whole() {
    let mut rig = Rig::new();
    rig.write("rows", "time,level\n@1,10\n@2,9");
    rig.read(true);
    rig.rotate(false);
    rig.append("rows", "\n@3,8\n@4,7");
    rig.read(true);
    assert_eq!((rig.stored(), rig.skipped), (levels(&[10, 9, 8]), Vec::new()));
}

#[test]
fn a_backup_beside_a_followed_file_is_not_taken_for_its_successor() {
    let mut rig = Rig::new();
    rig.write("rows", &dated(1..=2));
    rig.read(true);
    rig.append("rows", &dated([3]));
    rig.write("rows.bak", &dated([1, 2, 3, 9]));
    rig.rotate(false);
    rig.append("rows", &dated([4]));
    rig.read(true);
    assert_eq!(rig.stored(), levels(&[1, 2, 3, 4]));
}

#[test]
fn a_logger_that_writes_on_at_its_old_offset_in_an_emptied_file_loses_no_row() {
    let mut rig = Rig::new();
    rig.write("rows", &dated(1..=3));
    rig.read(true);
    rig.write("rows", &("\0".repeat(72) + &dated([4])));
    rig.read(true);
    assert_eq!((rig.stored(), rig.skipped), (levels(&[1, 2, 3, 4]), Vec::new()));
}

#[test]
fn a_file_goes_on_under_its_header_when_the_declaration_changes() {
    let mut rig = Rig::new();
    rig.write("rows", "When,Stage,Volts\n@1,1,12\n");
    rig.read(true);
    // Nothing of it could be read, so it is read again.
    rig.declaration =
        "time.from = 'When'\nformat = 'csv'\nlevel = { from = 'Stage', unit = 'm' }".parse().unwrap();
    rig.read(true);
    rig.declaration =
        "time.from = 'When'\nformat = 'csv'\nlevel = { from = 'Stage', unit = 'm' }\nbattery = { from = 'Volts', unit = 'V' }".parse().unwrap();
    rig.append("rows", "@2,2,11\n");
    rig.read(true);
    assert_eq!(rig.stored(), ["gap", "level=1", "level=2", "battery=11"]);
}

#[test]
fn a_dated_last_row_is_stored_once_and_whole_wherever_it_was_first_cut() {
    let rows = "time,level\n1700000000,11.25\n1700000060,12.52\n";
    for cut in rows.len() - 18..rows.len() {
        let mut rig = Rig::new();
        rig.write("rows", &rows[..cut]);
        rig.run_until(Source::File { path: rig.path("rows"), is_growing: false }, 2);
        rig.append("rows", &rows[cut..]);
        rig.read(false);
        // The half of a row that was refused may have been a flood.
        let stored = rig.stored();
        let values = Vec::from_iter(stored.iter().filter(|it| *it != "gap"));
        assert_eq!(values, ["level=11.25", "level=12.52"], "{cut}");
        assert_eq!(stored.len(), 2 + rig.skipped.len(), "{cut}");
    }
}

#[test]
fn a_file_that_cannot_be_read_through_is_not_taken_for_a_new_one() {
    let place = FilePlace { position: 1, ..FilePlace::default() };
    assert!(file::begins_with(&File::create(Rig::new().path("rows")).unwrap(), &place).is_err());
}

#[test]
fn each_pipe_goes_on_in_its_own_row_and_under_its_own_header_through_kills_and_other_inputs() {
    for seed in 0..30 {
        let (mut rig, mut random) = (Rig::new(), StdRng::seed_from_u64(seed));
        let mut pipes =
            ["rain", "level"].map(|kind| (io::pipe().unwrap(), format!("{kind}\n{}", "1.25\n".repeat(40))));
        while pipes.iter().any(|(_, rest)| !rest.is_empty()) {
            let ((pipe, logger), rest) = &mut pipes[random.random_range(0..2)];
            if !rest.is_empty() {
                let part = String::from_iter(rest.drain(..random.random_range(1..20).min(rest.len())));
                logger.write_all(part.as_bytes()).unwrap();
                rig.read_pipe(pipe, 0);
                // A gauge on another input may store what was just left in the intake.
                if random.random() {
                    rig.read_pipe(&ended_pipe(), random.random_range(0..3));
                }
            }
        }
        for ((pipe, logger), _) in pipes {
            drop(logger);
            rig.read_pipe(&pipe, usize::MAX);
        }
        let mut stored = rig.stored();
        stored.sort();
        assert_eq!(
            stored,
            [["level=1.25"; 40], ["rain=1.25"; 40]].concat(),
            "seed {seed}: {:?}",
            rig.skipped
        );
    }
}

#[test]
fn rows_of_a_named_pipe_are_stored_though_their_gauge_was_killed_after_reading_them() {
    let mut rig = Rig::new();
    rustix::fs::mkfifoat(rustix::fs::CWD, rig.path("rows"), rustix::fs::Mode::RWXU).unwrap();
    let mut logger = File::options().read(true).write(true).open(rig.path("rows")).unwrap();
    for deliveries in [0, 1] {
        logger.write_all(dated(3 * deliveries as u32..3 * deliveries as u32 + 3).as_bytes()).unwrap();
        rig.run_until(Source::Follow(rig.path("rows")), deliveries);
    }
    rig.read_pipe(&ended_pipe(), usize::MAX);
    assert_eq!(rig.stored(), levels(&[0, 1, 2, 3, 4, 5]));
}

#[test]
fn a_read_that_is_still_in_the_intake_once_it_is_stored_is_not_stored_again() {
    let (mut rig, (pipe, mut logger)) = (Rig::new(), io::pipe().unwrap());
    logger.write_all(b"1\n").unwrap();
    rig.read_pipe(&pipe, 0);
    rig.write("rows", "");
    (0..2).for_each(|_| rig.read(false));
    assert_eq!(rig.stored(), levels(&[1]));
}

#[test]
fn a_read_that_is_damaged_in_the_intake_is_named_and_not_signed() {
    let (mut rig, (pipe, mut logger)) = (Rig::new(), io::pipe().unwrap());
    logger.write_all(b"1.25\n1.").unwrap();
    rig.read_pipe(&pipe, 0);
    let mut intake = fs::read(rig.path("intake")).unwrap();
    intake[64] = b'7';
    fs::write(rig.path("intake"), intake).unwrap();
    logger.write_all(b"26\n2\n").unwrap();
    drop(logger);
    rig.read_pipe(&pipe, usize::MAX);
    assert_eq!(rig.heights(), "gap 2");
    assert!(rig.skipped[0].contains("damaged") && rig.skipped.len() == 2, "{:?}", rig.skipped);
}

#[test]
fn a_rotten_byte_in_the_intake_costs_no_row_of_a_read_that_has_several() {
    for at in 0..256 {
        let (mut rig, (pipe, mut logger)) = (Rig::new(), io::pipe().unwrap());
        logger.write_all(b"1\n2\n").unwrap();
        rig.read_pipe(&pipe, 0);
        let mut intake = fs::read(rig.path("intake")).unwrap();
        intake[at] ^= 4;
        fs::write(rig.path("intake"), intake).unwrap();
        rig.read_pipe(&ended_pipe(), usize::MAX);
        assert_eq!((rig.stored(), rig.skipped), (levels(&[1, 2]), Vec::new()), "byte {at}");
    }
}

#[test]
fn a_copy_of_a_spool_leaves_the_original_its_rows_in_shared_memory() {
    let (mut rig, (pipe, mut logger)) = (Rig::new(), io::pipe().unwrap());
    // No intake can be made, as on a full disk.
    std::os::unix::fs::symlink("absent/intake", rig.path("intake")).unwrap();
    logger.write_all(b"1\n").unwrap();
    rig.read_pipe(&pipe, 0);
    let spool = rig.spool.saved().spool;
    intake::Intake::open(tempfile::tempdir().unwrap().path(), spool, 0).0.rewind();
    rig.read_pipe(&ended_pipe(), usize::MAX);
    assert_eq!(rig.stored(), levels(&[1]), "the rows would be lost with the copy");
    assert!(crate::annex::Annex::of(spool, "intake").read().is_err());
}

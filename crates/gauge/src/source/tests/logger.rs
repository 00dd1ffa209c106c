//! A logger that does to its file all that loggers are known to do, while its gauge is stopped and killed.

use std::os::unix::fs::{FileExt, symlink};

use super::*;

const HEADER: &str = "time,level\n";

/// How it names the files that it puts aside.
#[derive(Debug, Clone, Copy)]
enum Naming {
    Logrotate,
    Upwards,
    Dates,
    LoggerNet,
}

struct Logger {
    rig: Rig,
    random: StdRng,
    naming: Naming,
    copies: bool,
    /// The file that it has open, and where its next byte goes.
    file: File,
    offset: u64,
    rows: u32,
    rotations: u32,
    day: u32,
    gauge: Option<Follower>,
    story: Vec<String>,
}

impl Logger {
    fn new(seed: u64) -> Self {
        let rig = Rig::new();
        let naming =
            [Naming::Logrotate, Naming::Upwards, Naming::Dates, Naming::LoggerNet][seed as usize % 4];
        let (file, random) = (tempfile::tempfile().unwrap(), StdRng::seed_from_u64(seed));
        let (copies, story) = (seed % 8 < 4, Vec::new());
        let mut logger = Self {
            rig,
            random,
            naming,
            copies,
            file,
            offset: 0,
            rows: 0,
            rotations: 0,
            day: 0,
            gauge: None,
            story,
        };
        // The gauge starts before the linked folder is there.
        logger.catch_up();
        logger.turn_link();
        logger.catch_up();
        logger
    }

    fn path(&self, name: &str) -> PathBuf {
        self.rig.path("current").join(name)
    }

    fn stamp(&mut self, file: &File) {
        self.rig.seconds += 1;
        file.set_modified(UNIX_EPOCH + Duration::from_secs(self.rig.seconds)).unwrap();
    }

    fn create(&mut self, name: &str, bytes: &[u8]) -> File {
        let mut file = File::create(self.path(name)).unwrap();
        file.write_all(bytes).unwrap();
        self.stamp(&file);
        file
    }

    fn begin_file(&mut self) {
        (self.file, self.offset) = (self.create("rows", HEADER.as_bytes()), HEADER.len() as u64);
    }

    fn write_row(&mut self) {
        self.rows += 1;
        let row = format!("{},{}\n", 1_700_000_000 + self.rows, self.rows);
        for part in <[&str; 2]>::from(row.split_at(self.random.random_range(0..row.len()))) {
            self.file.write_all_at(part.as_bytes(), self.offset).unwrap();
            self.offset += part.len() as u64;
            self.stamp(&self.file.try_clone().unwrap());
            self.let_gauge_act();
        }
    }

    fn rotate(&mut self) {
        self.rotations += 1;
        let name = match (self.naming, self.rotations) {
            (Naming::Logrotate, count) => {
                for age in (1..count).rev() {
                    fs::rename(self.path(&format!("rows.{age}")), self.path(&format!("rows.{}", age + 1)))
                        .ok();
                    self.let_gauge_act();
                }
                "rows.1".into()
            }
            (Naming::Upwards, count) => format!("rows.{count}"),
            (Naming::Dates, count) => format!("rows-2027-01-{count:02}"),
            (Naming::LoggerNet, 1) => "rows.backup".into(),
            (Naming::LoggerNet, count) => format!("rows.{}.backup", count - 1),
        };
        if self.copies {
            self.create(&name, &fs::read(self.path("rows")).unwrap());
            self.let_gauge_act();
        } else {
            fs::rename(self.path("rows"), self.path(&name)).unwrap();
            self.let_gauge_act();
            // The rotation writes the header, and the logger goes on in the old file for a while.
            self.create("rows", HEADER.as_bytes());
            self.let_gauge_act();
            (0..self.random.random_range(0..3)).for_each(|_| self.write_row());
        }
        self.begin_file();
    }

    fn turn_link(&mut self) {
        self.day += 1;
        let folder = format!("2027-02-{:02}", self.day);
        fs::create_dir(self.rig.path(&folder)).unwrap();
        symlink(folder, self.rig.path("next")).unwrap();
        fs::rename(self.rig.path("next"), self.rig.path("current")).unwrap();
        self.let_gauge_act();
        self.begin_file();
    }

    /// As rsync does.
    fn replace_by_copy(&mut self) {
        self.file = self.create(".draft", &fs::read(self.path("rows")).unwrap());
        let other = [self.path("rows~"), self.rig.path("snapshot"), self.path("absent/name")];
        fs::hard_link(self.path("rows"), &other[self.random.random_range(0..3)]).ok();
        fs::rename(self.path(".draft"), self.path("rows")).unwrap();
    }

    fn act(&mut self) {
        let act = self.random.random_range(0..24);
        self.story.push(format!("{act} after row {}", self.rows));
        match act {
            0..4 => self.rotate(),
            4 => self.turn_link(),
            5 | 6 => self.replace_by_copy(),
            7 => {
                self.file.set_len(self.offset + 200).unwrap();
                self.stamp(&self.file.try_clone().unwrap());
            }
            // A power cut leaves zeros.
            8 => {
                self.offset = self.file.metadata().unwrap().len() + 10;
                self.write_row();
            }
            9 => {
                self.write_row();
                self.catch_up();
                self.rig.seconds -= 3600;
                for nth in 0..3 {
                    if nth > 0 {
                        self.write_row();
                    }
                    self.rotate();
                }
                self.write_row();
                self.catch_up();
            }
            _ => self.write_row(),
        }
        self.let_gauge_act();
    }

    /// It takes a few steps, or is killed with only some of their deliveries stored, or stays away.
    fn let_gauge_act(&mut self) {
        if self.random.random_bool(if self.gauge.is_some() { 0.6 } else { 0.08 }) {
            let steps = self.random.random_range(1..5);
            let mut out = self.steps(steps);
            if self.random.random_bool(0.15) {
                out.truncate(self.random.random_range(0..=out.len()));
                self.gauge = None;
            }
            self.story.push(format!(
                "{steps} steps, {} stored{}",
                out.len(),
                if self.gauge.is_some() { "" } else { ", killed" }
            ));
            self.store(&out);
        }
    }

    fn catch_up(&mut self) {
        let out = self.steps(1_000);
        self.store(&out);
    }

    fn steps(&mut self, count: usize) -> Vec<Delivery> {
        let (path, saved) = (self.path("rows"), self.rig.spool.saved());
        let gauge =
            self.gauge.get_or_insert_with(|| Follower::new(&path, Declaration::default(), &saved).unwrap());
        (0..count).take_while(|_| gauge.step().unwrap()).for_each(drop);
        std::mem::take(&mut gauge.out)
    }

    fn store(&mut self, out: &[Delivery]) {
        self.story.extend(out.iter().filter_map(|it| {
            if let Delivery::Notice(notice) = it { Some(notice.to_string()) } else { None }
        }));
        self.rig.spool.take(out).unwrap();
    }
}

#[test]
fn each_row_is_stored_once_and_in_order_whatever_a_logger_does_to_its_file() {
    let wrong = (0..400).filter_map(|seed| {
        let mut logger = Logger::new(seed);
        (0..4 + seed / 8 % 50).for_each(|_| logger.act());
        logger.write_row();
        logger.catch_up();
        let stored = logger.rig.stored().join(" ").replace("level=", "");
        let written = Vec::from_iter((1..=logger.rows).map(|row| row.to_string())).join(" ");
        (stored != written).then(|| {
            format!(
                "seed {seed}, {:?}, copies {}: {stored}\nand not {written}\n{:?}",
                logger.naming, logger.copies, logger.story
            )
        })
    });
    let wrong = Vec::from_iter(wrong);
    assert!(
        wrong.is_empty(),
        "{} seeds went wrong:\n{}",
        wrong.len(),
        wrong[..wrong.len().min(6)].join("\n")
    );
}

//! A disk that fails on demand under a real gauge, and damage to a spool's files.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::process::Command;

use crate::harness::Site;

pub(crate) const PAGES: [&str; 2] = ["spool/pages-a", "spool/pages-b"];
pub(crate) const PAGE_BYTES: usize = 4096;
/// The exit code of a gauge that met [`Fault::Kill`].
pub(crate) const KILLED: Option<i32> = Some(9);

/// The text in each is a part of the paths that it hits.
#[derive(Clone, Copy)]
pub(crate) enum Fault<'a> {
    /// No write finds room, not even one over old bytes.
    Refuse(&'a str),
    /// The files in this folder cannot grow past so many bytes in all.
    Quota(&'a str, u64),
    /// Syncs hang.
    Hang(&'a str),
    /// Writes hang.
    Stall(&'a str),
    /// So many reads fail, of those that reach past an offset.
    Unreadable { path: &'a str, from: usize, times: u32 },
    /// This page cannot be read in either file.
    BadPage(usize),
    /// This page of the intake cannot be read, under any name.
    BadIntakePage(usize),
    /// After so many writes, syncs and removals, the gauge ends in the middle of the next.
    Kill(&'a str, u32),
    /// The file `synced` gets what a power cut would leave of the intake, whose first sync never ends.
    RecordIntake,
    /// Each receipt takes half a second to print.
    SlowOutput,
}

impl Fault<'_> {
    pub(crate) fn set(self, site: &Site) {
        self.lift(site);
        let (name, text) = self.link();
        symlink(text, site.path(name)).expect("the name is free");
    }

    pub(crate) fn lift(self, site: &Site) {
        fs::remove_file(site.path(self.link().0)).ok();
    }

    /// A link appears with all its text at once.
    fn link(self) -> (&'static str, String) {
        match self {
            Self::Refuse(path) => ("fault-refuse", path.into()),
            Self::Quota(folder, bytes) => ("fault-quota", format!("{folder} {bytes}")),
            Self::Hang(path) => ("fault-hang", path.into()),
            Self::Stall(path) => ("fault-stall", path.into()),
            Self::Unreadable { path, from, times } => ("fault-unreadable", format!("{path} {from} {times}")),
            Self::BadPage(page) => ("fault-page", format!("spool/pages {}", page * PAGE_BYTES)),
            Self::BadIntakePage(page) => ("fault-page", format!("spool/intake {}", page * PAGE_BYTES)),
            Self::SlowOutput => ("fault-slow", "output".into()),
            Self::Kill(path, steps) => ("fault-kill", format!("{path} {steps}")),
            Self::RecordIntake => ("fault-record", "spool/intake 1".into()),
        }
    }
}

/// `tidewatch` with these words, on a disk that has whichever faults are set at the time.
pub(crate) fn on_bad_disk(site: &Site, words: &str) -> Command {
    if !site.path("disk.so").exists() {
        site.write("disk.c", include_str!("bad_disk.c"));
        let mut compile = Command::new("cc");
        compile.args(["-shared", "-fPIC", "-o", "disk.so", "disk.c"]).current_dir(site.path(""));
        assert!(compile.status().expect("a C compiler").success());
    }
    let mut command = site.command(words);
    command.env("LD_PRELOAD", site.path("disk.so"));
    command
}

/// The spool's heads, which change with each commit.
pub(crate) fn heads(site: &Site) -> Vec<u8> {
    let mut bytes = vec![0; 2 * PAGE_BYTES];
    File::open(site.path(PAGES[0])).and_then(|file| file.read_exact_at(&mut bytes, 0)).ok();
    bytes
}

pub(crate) fn rot_page(site: &Site, file: &str, page: usize) {
    let file = File::options().write(true).open(site.path(file)).expect("it is there");
    file.write_all_at(&[0x55; PAGE_BYTES], (page * PAGE_BYTES) as u64).expect("it takes a write");
}

/// Damages both copies of each page that holds this whole number as a row's one value.
pub(crate) fn rot_value(site: &Site, value: i32) {
    let row = [&[0x41, 0][..], &value.to_le_bytes()].concat();
    let bytes = fs::read(site.path(PAGES[0])).expect("it is there");
    for (page, bytes) in bytes.chunks(PAGE_BYTES).enumerate().skip(2) {
        if bytes.windows(row.len()).any(|it| it == row) {
            PAGES.iter().for_each(|file| rot_page(site, file, page));
        }
    }
}

/// So that a page which is bad in both files is lost.
pub(crate) fn lose_parity(site: &Site) {
    fs::remove_file(site.path("spool/parity")).expect("it is there");
}

pub(crate) fn copy_folder(site: &Site, from: &str, to: &str) {
    fs::remove_dir_all(site.path(to)).ok();
    assert!(
        Command::new("cp")
            .args(["-a", from, to])
            .current_dir(site.path(""))
            .status()
            .is_ok_and(|it| it.success())
    );
}

//! A folder that can lose its power under a real program, and calls to the disk that fail.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::harness::Site;

const SECTOR_BYTES: usize = 512;

pub(crate) struct Disk {
    folder: PathBuf,
    /// What each file and the folder's list held at its last sync, by inode.
    synced: PathBuf,
    boot_id: PathBuf,
    library: PathBuf,
}

impl Disk {
    pub(crate) fn new(site: &Site, folder: &str) -> Self {
        let beside = |ending| site.path(&format!("{}.{ending}", folder.replace('/', "-")));
        let (synced, boot_id, library) = (beside("synced"), beside("boot"), preload(site, "synced"));
        let disk = Self { folder: site.path(folder), synced, boot_id, library };
        fs::create_dir_all(&disk.folder).expect("room on the disk");
        disk.boot();
        disk
    }

    /// The command is killed just before or just after a sync, once so many of those moments have passed.
    pub(crate) fn until(&self, moments: u32, mut command: Command) -> Command {
        command.env("LD_PRELOAD", &self.library).env("SYNCED", &self.synced).env("BOOT", &self.boot_id);
        command.env("CUT_AT", moments.to_string());
        command
    }

    /// Takes all that the folder holds as synced.
    pub(crate) fn sync(&self) {
        fs::remove_dir_all(&self.synced).ok();
        fs::create_dir(&self.synced).expect("room on the disk");
        fs::write(self.synced.join(inode(&self.folder)), self.names()).expect("room on the disk");
        for file in self.hold_files() {
            fs::copy(&file, self.synced.join(inode(&file))).expect("room on the disk");
        }
    }

    /// Each sector that was not synced ends up old or new. If it `scrambles`, a changed byte may become anything.
    pub(crate) fn cut_power(&self, dice: &mut StdRng, scrambles: bool) {
        self.cut_power_by(dice, |old, new, dice| tear(old, new, dice, scrambles));
    }

    /// Each byte that was written over and not synced ends up neither old nor new.
    pub(crate) fn cut_power_at_worst(&self, dice: &mut StdRng) {
        self.cut_power_by(dice, |mut old, new, _| {
            for (old, &new) in old.iter_mut().zip(new).filter(|(old, new)| old != new) {
                *old = (0..3).find(|it| ![*old, new].contains(it)).expect("one of three is neither");
            }
            old
        });
    }

    fn cut_power_by(&self, dice: &mut StdRng, tear: impl Fn(Vec<u8>, &[u8], &mut StdRng) -> Vec<u8>) {
        let (present, read) =
            (self.hold_files(), |name: &str| fs::read(self.synced.join(name)).unwrap_or_default());
        let names = if dice.random() { self.names().into() } else { read(&inode(&self.folder)) };
        let names = String::from_utf8(names).expect("the names are ours");
        let mut survivors = Vec::new();
        for (inode, name) in names.lines().filter_map(|line| line.split_once(' ')) {
            let held = format!("held-{inode}");
            survivors.push((name, tear(read(inode), &read(&held), dice), self.synced.join(held)));
        }
        present.iter().for_each(|file| fs::remove_file(file).expect("it is ours"));
        for (name, content, held) in survivors {
            // A folder may have taken its name, and not been synced.
            fs::remove_dir(self.folder.join(name)).ok();
            // It stays the same file, by which a node tells a power cut from a copy.
            fs::hard_link(&held, self.folder.join(name)).expect("the name is free");
            fs::write(held, content).expect("room on the disk");
        }
        self.boot();
    }

    fn boot(&self) {
        fs::write(&self.boot_id, fs::read("/proc/sys/kernel/random/uuid").expect("Linux")).expect("room");
        self.sync();
    }

    /// The folder's files, each with a second name that keeps its inode in use.
    fn hold_files(&self) -> Vec<PathBuf> {
        let all = fs::read_dir(&self.folder).expect("it is there").map(|it| it.expect("it is there").path());
        let hold =
            |file: &PathBuf| drop(fs::hard_link(file, self.synced.join(format!("held-{}", inode(file)))));
        all.filter(|path| path.is_file()).inspect(hold).collect()
    }

    fn names(&self) -> String {
        let line =
            |file: &PathBuf| format!("{} {}\n", inode(file), file.file_name().expect("a name").display());
        self.hold_files().iter().map(line).collect()
    }
}

/// Builds one of the audit's libraries.
pub(crate) fn preload(site: &Site, name: &str) -> PathBuf {
    let source = format!("{}/../../audit/valley/preload/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = site.path(&format!("{name}-{}.so", rand::random::<u64>()));
    let compiled = Command::new("cc").args(["-shared", "-fPIC", &source, "-o"]).arg(&library).status();
    assert!(compiled.expect("a C compiler").success());
    library
}

fn inode(path: &Path) -> String {
    path.metadata().expect("it is there").ino().to_string()
}

fn tear(mut old: Vec<u8>, new: &[u8], dice: &mut StdRng, scrambles: bool) -> Vec<u8> {
    let odds = *[0.0, 0.5, 0.5, 1.0].choose(dice).expect("there are some");
    if dice.random_bool(odds) {
        old.resize(new.len(), 0);
    }
    for (old, new) in
        old.chunks_mut(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES)).filter(|(old, new)| old != new)
    {
        let (is_scrambled, is_written) = (scrambles && dice.random_bool(odds / 2.0), dice.random_bool(odds));
        for (old, &new) in old.iter_mut().zip(new).filter(|(old, new)| old != new) {
            if is_scrambled {
                *old = [*old, new, dice.random()][dice.random_range(0..3)];
            } else if is_written {
                *old = new;
            }
        }
    }
    old
}

/// The command, of whose calls to the disk one kind fails, once or from then on. A write or sync does within so many calls.
pub(crate) fn failing(dice: &mut StdRng, calls: u32, command: &Command) -> Command {
    const OFTEN: [&str; 2] = ["pwrite64", "fdatasync"];
    const SELDOM: [&str; 5] = ["fsync", "ftruncate", "rename", "fallocate", "unlink"];
    let error = if dice.random() { "EIO" } else { "ENOSPC" };
    let (call, error, when) = match dice.random_range(0..10) {
        kind @ 0..4 => (OFTEN[kind % 2], error, dice.random_range(1..=calls)),
        kind @ 4..9 => (SELDOM[kind - 4], error, dice.random_range(1..=4)),
        // The loader makes the first two reads.
        _ => ("pread64", "EIO", dice.random_range(3..=6)),
    };
    let fault = format!("inject={call}:error={error}:when={when}{}", if dice.random() { "+" } else { "" });
    println!("{fault}");
    let mut traced = Command::new("strace");
    traced.args([
        "-D",
        "-f",
        "--seccomp-bpf",
        "-o",
        "/dev/null",
        "-e",
        &format!("trace={call}"),
        "-e",
        &fault,
    ]);
    traced.arg(command.get_program()).args(command.get_args());
    traced.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    traced.current_dir(command.get_current_dir().expect("a site's command"));
    traced
}

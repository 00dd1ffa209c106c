//! Stamps outside the data folder, which stay as they are when that is put back.
//!
//! A witness may lag or be missing, but it never leads the journal. So any that cannot be read or written is passed over.

use std::env;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use tidewatch_proof::Hash;

use super::stamp::Stamp;
use crate::Config;

/// Where a node's witnesses belong.
pub(super) struct Places(Vec<PathBuf>);

/// Those that can be written.
pub(super) struct Witnesses(Vec<File>);

impl Places {
    /// Beside the key, which sees every folder that the node runs on. In the user's cache, which outlasts a reboot and is
    /// seldom backed up. And in the user's runtime folder, which no snapshot of a disk holds.
    pub(super) fn of(config: &Config, owner: &Hash) -> io::Result<Self> {
        // Trial valleys on one machine may have the same keys.
        let folder = std::path::absolute(&config.data)?;
        let name = blake3::keyed_hash(owner, folder.as_os_str().as_bytes()).to_hex();
        let named = |variable| env::var_os(variable).map(PathBuf::from).filter(|path| path.is_absolute());
        let cache = named("CACHE_DIRECTORY").or_else(|| {
            Some(named("XDG_CACHE_HOME").or_else(|| Some(env::home_dir()?.join(".cache")))?.join("tidewatch"))
        });
        let runtime =
            named("RUNTIME_DIRECTORY").or_else(|| Some(named("XDG_RUNTIME_DIR")?.join("tidewatch")));
        let shared = cache.into_iter().chain(runtime).map(|folder| folder.join("stamps").join(&name[..32]));
        Ok(Self(shared.chain([config.secret.with_added_extension("stamp")]).collect()))
    }

    /// The witness that has seen most, and where it is.
    pub(super) fn newest(&self, owner: &Hash) -> Option<(Stamp, PathBuf)> {
        let read = |path: &PathBuf| Some((Stamp::read(&File::open(path).ok()?, owner).ok()??, path.clone()));
        self.0.iter().filter_map(read).max_by_key(|(stamp, _)| (stamp.progress, stamp.is_trust_spent))
    }

    pub(super) fn open(&self) -> Witnesses {
        let open = |path: &PathBuf| {
            fs::create_dir_all(path.parent()?).ok()?;
            File::options().write(true).create(true).truncate(false).open(path).ok()
        };
        Witnesses(self.0.iter().filter_map(open).collect())
    }
}

impl Witnesses {
    /// Returns how many have taken it.
    pub(super) fn write(&self, stamp: &Stamp) -> usize {
        let bytes = stamp.encode();
        self.0.iter().filter(|file| file.write_all_at(&bytes, 0).is_ok()).count()
    }

    pub(super) fn sync(&self) {
        self.0.iter().for_each(|file| _ = file.sync_all());
    }
}

//! Stamps outside the data folder, which stay as they are when that is put back.
//!
//! A witness may lag or be missing, but it never leads the journal. So any that cannot be read or written is passed over.

use std::env;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use tidewatch_proof::Hash;

use super::stamp::Stamp;
use crate::Config;

/// Beside the key, which sees every folder that the node runs on. In the user's cache, which outlasts a reboot and is
/// seldom backed up. And in the user's runtime folder, which no snapshot of a disk holds.
///
/// Trial valleys on one machine may have the same keys. So the last two have one witness for the folder's path, and one
/// for its lineage, which follows a move.
pub(super) fn places(config: &Config, owner: &Hash, lineage: Option<Hash>) -> io::Result<Vec<PathBuf>> {
    let folder = std::path::absolute(&config.data)?;
    let names = [Some(*blake3::keyed_hash(owner, folder.as_os_str().as_bytes()).as_bytes()), lineage];
    let named = |variable| env::var_os(variable).map(PathBuf::from).filter(|path| path.is_absolute());
    let cache = named("CACHE_DIRECTORY").or_else(|| {
        Some(named("XDG_CACHE_HOME").or_else(|| Some(env::home_dir()?.join(".cache")))?.join("tidewatch"))
    });
    let runtime = named("RUNTIME_DIRECTORY").or_else(|| Some(named("XDG_RUNTIME_DIR")?.join("tidewatch")));
    let mut places = vec![config.secret.with_added_extension("stamp")];
    for folder in cache.into_iter().chain(runtime) {
        places
            .extend(names.iter().flatten().map(|name| folder.join("stamps").join(hex::encode(&name[..16]))));
    }
    Ok(places)
}

/// The witness that has seen most, and where it is.
pub(super) fn newest(places: Vec<PathBuf>, owner: &Hash) -> Option<(Stamp, PathBuf)> {
    let read = |path| Some((Stamp::read(&File::open(&path).ok()?, owner).ok()??, path));
    places.into_iter().filter_map(read).max_by_key(|(stamp, _)| (stamp.progress, stamp.is_trust_spent))
}

/// It is opened each time, since a cache may be cleaned at any moment.
pub(super) fn write(path: &Path, stamp: &Stamp, syncs: bool) -> io::Result<()> {
    let open = || File::options().write(true).create(true).truncate(false).open(path);
    let mut file =
        open().or_else(|_| path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| open()))?;
    file.write_all(&stamp.encode())?;
    if syncs { file.sync_all() } else { Ok(()) }
}

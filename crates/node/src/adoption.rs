//! A snapshot that waits in the data folder for the node's next start.
//!
//! The protocol never sees its log change under it. A node that must skip history stops, and its store skips before the
//! protocol starts again, which then finds a log that is in the middle of catching up.

use std::path::Path;
use std::{fs, io};

use tidewatch_proof::{Prefix, Snapshot};
use tidewatch_protocol::Log;
use tidewatch_store::Store;

use crate::{aside, floors};

const FILE: &str = "adoption";

/// Takes a snapshot whose seal has been verified. If it has no mark, only the file's hash guards its states from here on.
pub(crate) fn save(folder: &Path, prefix: &Prefix, snapshot: &Snapshot) -> io::Result<()> {
    let bytes = borsh::to_vec(&(prefix, snapshot))?;
    tidewatch_disk::durable::replace(
        &folder.join(FILE),
        &[&bytes[..], blake3::hash(&bytes).as_bytes()].concat(),
    )
}

/// Has the store skip to the snapshot that waits, if any. One that is damaged is fetched again.
pub(crate) fn apply(folder: &Path, store: &mut Store) -> io::Result<()> {
    let Ok(bytes) = fs::read(folder.join(FILE)) else { return Ok(()) };
    if let Some((bytes, hash)) = bytes.split_last_chunk::<32>()
        && blake3::hash(bytes) == *hash
        && let Ok((prefix, snapshot)) = borsh::from_slice::<(Prefix, Snapshot)>(bytes)
        && prefix.verify_path().is_ok()
        && snapshot.state_after(&prefix.tree).is_ok()
    {
        let own = store.reader().floor()..store.frontier().size();
        if own.end < prefix.tree.size() {
            let unkept = |error: io::Error| {
                let why =
                    format!("its old log cannot be set aside ({error}): make room, or start the node empty");
                io::Error::new(error.kind(), why)
            };
            aside::keep(folder, &own).map_err(unkept)?;
        }
        floors::keep_floor(folder, &snapshot)?;
        store.adopt(&prefix.tree, &snapshot)?;
    }
    fs::remove_file(folder.join(FILE))
}

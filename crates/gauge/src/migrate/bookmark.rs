//! An earlier release's place in its input. That release looked at a read, stored its rows, and only then took it. So
//! its bookmark has the places before and after a pending read, and other files show which of the two holds.

use serde::Deserialize;

use super::files::{Files, records};
use super::origin::{Key, OldOrigin};

#[derive(Deserialize)]
pub(super) struct Bookmark {
    pub(super) stream: String,
    /// Of a regular file. It begins with the inode.
    pub(super) version: Option<String>,
    pub(super) boot: Option<String>,
    pub(super) place: OldPlace,
    pub(super) pending: Option<Pending>,
}

#[derive(Deserialize)]
pub(super) struct Pending {
    pub(super) origin: OldOrigin,
    pub(super) length: usize,
    pub(super) time_ms: Option<u64>,
    pub(super) after: OldPlace,
    pub(super) after_copy: Option<OldPlace>,
}

#[derive(Clone, Deserialize)]
pub(super) struct OldPlace {
    pub(super) columns: serde_json::Value,
    #[serde(with = "hex")]
    pub(super) partial: Vec<u8>,
    pub(super) is_torn: bool,
    #[serde(default)]
    pub(super) is_headless: bool,
    pub(super) is_after_return: bool,
    pub(super) lines: u64,
    pub(super) position: u64,
    #[serde(default)]
    pub(super) hash: u64,
}

pub(super) fn pending_key(files: &Files) -> Option<Key> {
    Some(newest(files)?.pending?.origin.key)
}

pub(super) fn newest(files: &Files) -> Option<Bookmark> {
    first(&files.annexed("input")).or_else(|| first(&files.read("input"))).or_else(|| {
        let mut copy = first(&files.read("input-copy"))?;
        // Of a stream's older bookmark, only the header is still good.
        if copy.version.is_none() {
            copy.place.partial.clear();
            copy.place.is_headless = true;
            copy.pending = None;
            copy.boot = None;
        }
        Some(copy)
    })
}

pub(super) fn first(bytes: &[u8]) -> Option<Bookmark> {
    records(bytes).into_iter().next()
}

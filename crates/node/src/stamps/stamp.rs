//! What a stamp says, and its bytes.

use std::fs::{self, File};
use std::io::{self, Read};
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use nix::sys::statfs::{OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC, statfs};
use tidewatch_proof::Hash;

const MACHINE_ID: &str = "/etc/machine-id";
/// A stamp fits in one sector.
const BYTES_MAX: u64 = 512;

/// How far a node has come. It never goes back, though a lost journal counts its batches from 1 again.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Progress {
    /// Rises at each start.
    pub(super) life: u64,
    /// The journal's last synced batch.
    pub(super) batch: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Stamp {
    /// Stands for the network and the node's key.
    pub(super) owner: Hash,
    /// Drawn when the node is first stamped, and kept through all its moves and losses.
    pub(super) lineage: Option<Hash>,
    pub(super) progress: Progress,
    /// Tells the newer of a folder's two.
    pub(super) serial: u64,
    /// When the file was made that this was written to, in nanoseconds since 1970.
    pub(super) birth: Option<u128>,
    pub(super) machine: Option<Hash>,
    /// Whether the node has served since `trust_lost_journal` was set.
    pub(super) is_trust_spent: bool,
}

impl Stamp {
    /// `None` if it is torn, damaged or another node's.
    pub(super) fn read(file: &File, owner: &Hash) -> io::Result<Option<Self>> {
        let mut bytes = Vec::new();
        file.take(BYTES_MAX).read_to_end(&mut bytes)?;
        let stamp = Self::deserialize(&mut bytes.as_slice()).ok();
        Ok(stamp.filter(|stamp| stamp.owner == *owner && bytes.starts_with(&stamp.encode())))
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = borsh::to_vec(self).expect("memory takes any bytes");
        bytes.extend(blake3::derive_key("tidewatch/2/stamp", &bytes));
        bytes
    }
}

/// A file's birth time, if its file system keeps one. No call can set it, and no rename or change of owner alters it.
pub(super) fn birth(file: &File) -> io::Result<Option<u128>> {
    let born = file.metadata()?.created().ok();
    Ok(born.and_then(|at| at.duration_since(UNIX_EPOCH).ok()).map(|since| since.as_nanos()))
}

/// Stands for this machine, if it has a lasting id. One in memory or in an image's layer may be new at every boot.
pub(super) fn machine() -> Option<Hash> {
    let lasts = ![TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC].contains(&statfs(MACHINE_ID).ok()?.filesystem_type());
    let id = fs::read_to_string(MACHINE_ID).ok().filter(|id| lasts && id.trim().len() == 32)?;
    Some(blake3::derive_key("tidewatch/2/machine", id.trim().as_bytes()))
}

//! What the stamps say, and their bytes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_disk::DiskFile;
use tidewatch_proof::{Hash, Round};

/// A stamp holds one path, and little else.
const BYTES_MAX: u64 = 8192;

/// A point in a folder's history.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Progress {
    /// Names one start on one folder. It is a random step above all lives that were known at that start.
    pub(super) life: u64,
    /// The journal's last synced batch. A lost journal counts from 1 again.
    pub(super) batch: u64,
}

/// A stamp in the data folder.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Stamp {
    /// Stands for the network and the node's key.
    pub(super) owner: Hash,
    /// Drawn when the folder is first stamped, and kept through its moves.
    pub(super) lineage: Hash,
    pub(super) progress: Progress,
    /// Where the last lives ended that this folder answers for: its own, and those that it has been fenced against.
    pub(super) ancestors: Vec<Progress>,
    /// Tells the newer of a folder's two.
    pub(super) serial: u64,
    /// When the file was made that this was written to, in nanoseconds since 1970.
    pub(super) birth: Option<u128>,
    pub(super) machine: Option<Hash>,
    /// The last boot of that machine in which the node got past its fence.
    pub(super) boot: Option<Hash>,
    /// The outer stamp that its next start must find.
    pub(super) anchor: Option<Anchor>,
    /// Whether a command has made the folder, and no node has started on it.
    pub(super) is_unused: bool,
    /// If the journal was given up only because an anchor was missing: the round above which it had every vote.
    pub(super) adrift: Option<Round>,
}

/// A stamp outside the folder. It may lag the journal, and never leads it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct OuterStamp {
    pub(super) owner: Hash,
    /// That of the folder which wrote it.
    pub(super) lineage: Hash,
    /// The node's last vote, on whichever folder. It is the default if there was none.
    pub(super) voted: Progress,
}

/// Where an outer stamp lies. The later ones are less likely to be put back with the folder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Kind {
    /// In a folder of the machine's, named after the data folder's path. Any other folder may have written it.
    ByPath,
    BesideKey,
    /// In a folder of the machine's, named after the data folder's lineage.
    ByLineage,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Anchor {
    pub(super) path: Vec<u8>,
    pub(super) kind: Kind,
    /// Whether its file system outlasts a reboot.
    pub(super) lasts: bool,
}

/// A value that is stored with a checksum behind it.
pub(super) trait Checked: BorshSerialize + BorshDeserialize {
    /// Tells the formats apart.
    const CONTEXT: &str;

    fn encode(&self) -> Vec<u8> {
        let mut bytes = borsh::to_vec(self).expect("memory takes any bytes");
        bytes.extend(blake3::derive_key(Self::CONTEXT, &bytes));
        bytes
    }

    /// `None` if it is torn or damaged. What is left of a longer stamp may follow it.
    fn decode(bytes: &[u8]) -> Option<Self> {
        Self::deserialize(&mut &*bytes).ok().filter(|it| bytes.starts_with(&it.encode()))
    }
}

impl Checked for Stamp {
    const CONTEXT: &str = "tidewatch/3/stamp";
}

impl Checked for OuterStamp {
    const CONTEXT: &str = "tidewatch/3/outer-stamp";
}

pub(super) fn contents(file: &dyn DiskFile) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.size()?.min(BYTES_MAX) as usize];
    file.read_at(0, &mut bytes).map(|()| bytes)
}

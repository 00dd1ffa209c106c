//! Why a store could not be opened, or an entry read.

use std::io;

use crate::Want;
use crate::owner::Name;

/// Why a folder cannot be used. Damage is not among the reasons: a damaged folder opens, and is mended.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// A first boot was asked for where a node has already run.
    #[error("the folder already holds a node's data; a first boot would forget its votes, so just start it")]
    AlreadyUsed,
    /// The folder was written under another roster.
    #[error("the folder holds the data of another network; check the paths of the roster and the folder")]
    OtherNetwork,
    /// The folder belongs to another node of this network.
    #[error("the folder holds the data of {found}, not of this one; give each node its own")]
    OtherNode {
        /// The node that wrote the folder.
        found: Name,
    },
    /// The folder was written by a version with other file formats.
    #[error(
        "the folder is in storage format {found}, which this version cannot read; use the one that wrote it"
    )]
    OtherFormat {
        /// The number of that format.
        found: u16,
    },
    /// There is nothing to inspect.
    #[error(
        "the folder has no readable checkpoint: it is not a node's data folder, or both copies are damaged"
    )]
    NoCheckpoint,
    /// The disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Why a part of the log cannot be served.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// It is not under this node's newest seal.
    #[error("that part of the log is not sealed on this node")]
    NotSealed,
    /// It is damaged on this node's disk. Mending has begun.
    #[error("that part of the log is being repaired on this node; ask another, or try again shortly")]
    Damaged,
    /// It is below the folder's floor, and must be borrowed.
    #[error(
        "that part of the log is in the archives, and this node cannot get it from any now; try again shortly"
    )]
    Archived(Want),
}

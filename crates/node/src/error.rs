//! Why a node did not start, or stopped.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use tidewatch_protocol::epoch::Outdated;
use tidewatch_protocol::{Fork, OtherLog};
use tidewatch_store::OpenError;

/// A result with this crate's error.
pub type Result<T> = std::result::Result<T, Error>;

/// Each message is whole, and says what to do where there is something to do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The node has stopped in order to skip to a snapshot.
    #[error("start the node again, to go on from the snapshot that it has fetched")]
    Restart,
    /// A file or folder cannot be used.
    #[error("{}: {problem}", path.display())]
    File {
        /// Which one.
        path: PathBuf,
        /// What is wrong with it.
        problem: String,
    },
    /// The same, from a part that names the file itself.
    #[error("{0}")]
    Named(io::Error),
    /// A certificate, its key or a file of tokens cannot be used.
    #[error(transparent)]
    Credentials(#[from] tidewatch_net::FileError),
    /// A roster cannot be made of these parts.
    #[error(transparent)]
    Roster(#[from] tidewatch_proof::Error),
    /// The roster does not list the node's key.
    #[error(
        "the roster has no node with this key: check that `roster` and `secret` belong to one valley. A node that is yet to join needs `udp` in its config"
    )]
    NotInRoster,
    /// The first roster has a revoked sensor. No signature covers that, so nodes could differ on it.
    #[error(
        "the roster's file says that sensor {0} is revoked, but no signed change does, so other nodes may take its readings. Delete its `status` line, and use `tidewatch roster revoke`"
    )]
    RevokedByHand(tidewatch_proof::SensorId),
    /// An address cannot be listened on.
    #[error(
        "cannot listen on {address}: {cause}. Free that address, or set `{key}` in the config to another"
    )]
    Listen {
        /// The config's key for it.
        key: &'static str,
        /// The address.
        address: SocketAddr,
        /// The system's reason.
        cause: io::Error,
    },
    /// A write or a sync failed.
    #[error(
        "the node has stopped, because it cannot write to its disk: {0}\nNothing that was saved is lost. Free \
         some space or mend the disk, leave the data folder as it is, and start the node again: it will catch \
         up by itself"
    )]
    Disk(io::Error),
    /// The node has met a seal that contradicts one of its own.
    #[error(
        "the node has stopped, because {0}.\nThis node may hold saved readings that the others lack, so it will not start on \
         this data folder again. Keep the folder. If the valley has been restored without it, see \"A disk turns up\" in \
         docs/restoring.md. Otherwise more nodes than the valley can bear have lied, or have run on old or lost disks: see \
         \"If the log forks\" in docs/operating.md. The two seals are:\n{seals}",
        seals = serde_json::to_string(.0).unwrap_or_default()
    )]
    Fork(Box<Fork>),
    /// The same, for a node that has no seal of its own yet.
    #[error(
        "the node has stopped, because {0}.\nIf the valley has been restored since this folder was filled, start the node \
         empty. Otherwise keep the folder, and see \"If the log forks\" in docs/operating.md."
    )]
    OtherLog(OtherLog),
    /// The valley has moved on to a roster that this program cannot follow.
    #[error(
        "the node has stopped, because {0}. Install the release that the authority has chosen, and start it again"
    )]
    Outdated(Outdated),
    /// The program for another protocol is not installed.
    #[error("protocol {protocol} needs the program {}: {problem}", path.display())]
    NoProgram {
        /// The protocol.
        protocol: u16,
        /// Where its program belongs.
        path: PathBuf,
        /// What is wrong there.
        problem: String,
    },
    /// The system refused a thread, a descriptor or the like.
    #[error("the system refused the node what it needs: {0}")]
    System(io::Error),
}

impl Error {
    /// Why the protocol could not go on.
    pub(crate) fn halt(error: io::Error) -> Self {
        Self::of_protocol(error, Self::Disk)
    }

    /// The protocol's own reason, or what `other` makes of a failure of the disk.
    pub(crate) fn of_protocol(error: io::Error, other: impl FnOnce(io::Error) -> Self) -> Self {
        let last = |error: io::Error| error.downcast().map_or_else(other, Self::OtherLog);
        let rest = |error: io::Error| error.downcast().map_or_else(last, Self::Outdated);
        error.downcast().map_or_else(rest, |fork| Self::Fork(Box::new(fork)))
    }

    /// Why the data folder could not be made ready at a start, which takes writes.
    pub(crate) fn starting(folder: &Path) -> impl FnOnce(OpenError) -> Self {
        use io::ErrorKind::{FileTooLarge, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
        move |error| match error {
            OpenError::Io(error)
                if matches!(
                    error.kind(),
                    StorageFull | QuotaExceeded | FileTooLarge | ReadOnlyFilesystem
                ) =>
            {
                Self::Disk(error)
            }
            error => Self::file(folder)(error),
        }
    }

    /// Turns a problem into an error that names the file.
    pub(crate) fn file<P: Display>(path: &Path) -> impl FnOnce(P) -> Self {
        move |problem| Self::File { path: path.to_owned(), problem: problem.to_string() }
    }
}

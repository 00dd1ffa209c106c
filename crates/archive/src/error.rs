//! Why an archive could not be read or written.

/// A result with this crate's [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What went wrong.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The place is not one that can be opened.
    #[error("{0}")]
    Place(String),
    /// There is no archive at the place.
    #[error("there is no archive there, since it has no archive.json")]
    NoArchive,
    /// The archive is of another valley.
    #[error("it is the archive of another network; check the paths of the roster and the archive")]
    OtherNetwork,
    /// Two keys on one archive would count as two copies.
    #[error(
        "another key vouches for it; if that key is retired, or this is a separate copy, delete its file vouched-by"
    )]
    OtherKey,
    /// A later release wrote it.
    #[error("it is in archive format {0}, which this version cannot read; use the one that wrote it")]
    OtherFormat(u16),
    /// The folder or the server failed.
    #[error("cannot {action} {name}: {cause}")]
    Storage {
        /// What was tried.
        action: &'static str,
        /// On which object.
        name: String,
        /// Why it failed.
        cause: String,
    },
    /// An object that the archive must have is not there.
    #[error("{0} is missing; {remedy}", remedy = remedy(.0))]
    Missing(String),
    /// An object does not verify.
    #[error("{name} is damaged, since {why}; {}", remedy(name))]
    Damaged {
        /// Which.
        name: String,
        /// What is wrong with it.
        why: String,
    },
    /// What is wrong with a recent segment, and why it could not be written anew.
    #[error("{}. That has failed: {}", .0[0], .0[1])]
    Unmended(Box<[Error; 2]>),
    /// A segment is sound, and reaches past the point where the valley was restored.
    #[error("{0} has entries that were lost in a restore; `tidewatch archive copy` moves it aside")]
    Lost(String),
    /// Two sealed logs differ.
    #[error("FORK: {0} is sealed, and is not of the same log as what comes before it")]
    Fork(String),
    /// The roster and the archive know of different changes.
    #[error("FORK: the archive and the roster differ on the change that ended epoch {0}")]
    OtherChange(u32),
    /// The nodes could not be read.
    #[error("{0}")]
    Source(String),
}

fn remedy(name: &str) -> &'static str {
    if name.starts_with("recent/") {
        "`tidewatch archive copy` writes it anew, if the nodes still have the log"
    } else {
        "put another archive's copy in its place"
    }
}

impl Error {
    pub(crate) fn damaged<Why: ToString>(name: &str) -> impl FnOnce(Why) -> Self {
        move |why| Self::Damaged { name: name.into(), why: why.to_string() }
    }
}

//! Keeping a node level with its peers: probing for certificates that it missed, fetching the log, and finding out
//! where it may vote again.

pub(crate) mod behind;
pub(crate) mod fetch;
pub(crate) mod gap;
mod greetings;
pub(crate) mod probe;
pub(crate) mod reads;
pub(crate) mod rejoin;
pub(crate) mod retention;
pub(crate) mod seals;
pub(crate) mod serve;
pub(crate) mod sync_only;
mod verdict;

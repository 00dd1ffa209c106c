//! Bringing a node back: fetching the log that it missed, and finding out where it may vote again.

pub(crate) mod fetch;
pub(crate) mod rejoin;

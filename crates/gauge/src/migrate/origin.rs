//! How an earlier release named the message or the read that rows came from.

use serde::Deserialize;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(super) enum Key {
    Packet(u16),
    Lines(u64),
}

#[derive(Clone, Copy, Deserialize)]
pub(super) struct OldOrigin {
    pub(super) key: Key,
    pub(super) digest: u64,
}

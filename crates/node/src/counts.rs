//! What the protocol's thread counts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_protocol::Rejected;
use utoipa::ToSchema;

/// What the protocol's thread has done since the node's start.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Counts {
    /// Steps of the protocol.
    pub steps: u64,
    /// Datagrams sent.
    pub sent_datagrams: u64,
    /// Their bytes, without UDP and IP headers.
    pub sent_bytes: u64,
    /// Datagrams received, rejected ones included.
    pub received_datagrams: u64,
    /// Their bytes, without UDP and IP headers.
    pub received_bytes: u64,
    /// Datagrams dropped, by reason.
    pub rejected: BTreeMap<String, u64>,
    /// Peers that it has found at other addresses than the roster's, and now sends to there.
    #[serde(default)]
    pub moved_peers: usize,
    /// Peers that it reaches only through other nodes.
    #[serde(default)]
    pub relayed_peers: usize,
    /// The part of the bytes sent that it has passed on for other nodes.
    #[serde(default)]
    pub forwarded_bytes: u64,
}

impl Counts {
    pub(crate) fn reject(&mut self, taken: Result<(), Rejected>) {
        if let Err(reason) = taken {
            *self.rejected.entry(reason.to_string()).or_default() += 1;
        }
    }
}

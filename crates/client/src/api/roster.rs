//! Following and changing the roster.

use serde::{Deserialize, Serialize};
use tidewatch_proof::{Entry, Hash, NodeId, hex_list};

/// Where a node stands among the rosters. It is only the node's word.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RosterStatus {
    /// The epoch of the newest roster on its disk.
    pub epoch: u32,
    /// That roster's hash.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub roster: Hash,
    /// Its own public key, which tells it from another node at the same address.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub key: [u8; 32],
    /// Its id there, if it has one.
    pub node: Option<NodeId>,
    /// The hashes of the rosters that its staged changes lead to.
    #[serde(with = "hex_list")]
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub staged: Vec<Hash>,
    /// Whether it has caught up, and answers clients.
    pub serving: bool,
    /// Whether it could vote from the next epoch's first round.
    pub prepared: bool,
    /// The entries in its sealed log.
    pub log_size: u64,
    /// The pieces of that log which are damaged.
    pub damaged_pieces: u64,
}

/// The authority's order, on its way to the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct OrderSubmission {
    /// The order.
    pub order: Entry,
}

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
    /// Under a first roster with no salt, a hash that also covers the authority and the allowances; otherwise null.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub uncovered: Option<RosterHash>,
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
    /// The same with the rounds that it holds without a seal, or 0 if there are none. Those may have receipts too.
    #[serde(default)]
    pub ordered_size: u64,
    /// The index of the first entry on its own disk.
    #[serde(default)]
    pub floor: u64,
    /// The entries before that which it knows enough archives to have served.
    #[serde(default)]
    pub checked: u64,
    /// The index of the log's first mark, if it knows that.
    #[serde(default)]
    pub first_mark: Option<u64>,
    /// The proof that the query asks for; null if it has none.
    #[serde(default)]
    pub prefix: Option<super::Consistency>,
    /// The pieces of its log which are damaged, or which it has skipped and has yet to check in the archives.
    pub damaged_pieces: u64,
    /// How it would fare under the roster that the query names; null unless it has staged that.
    #[serde(default)]
    pub prospect: Option<Prospect>,
    /// Whether it hears a quorum of voters now; null unless the query asks.
    #[serde(default)]
    pub quorum: Option<bool>,
}

impl RosterStatus {
    /// The entries that a valley could get back from the node's disk.
    pub fn held(&self) -> u64 {
        self.log_size.max(self.ordered_size)
    }
}

/// What a node is to try before it answers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct RosterQuery {
    /// The hash of a staged roster, whose nodes it then greets.
    #[cfg_attr(feature = "openapi", param(value_type = Option<String>, pattern = "^[0-9a-fA-F]{64}$"))]
    pub next: Option<RosterHash>,
    /// Whether it is to count the voters that it hears.
    pub quorum: Option<bool>,
    /// The size of a snapshot at or above its floor, from which it is to prove its newest seal. That is a multiple of 512.
    pub prefix: Option<u64>,
}

/// A roster's hash, in hex.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterHash(#[serde(with = "hex")] pub Hash);

/// What would keep a node from voting under a staged roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Prospect {
    /// The nodes that it has not heard from lately, by their ids in that roster.
    pub unheard: Vec<NodeId>,
    /// Whether it has lost its journal, and has yet to get over that.
    pub journal_lost: bool,
}

/// The authority's order, on its way to the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct OrderSubmission {
    /// The order.
    pub order: Entry,
}

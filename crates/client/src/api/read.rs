//! Reading the log, and asking how new it is.

use serde::{Deserialize, Serialize};
use tidewatch_proof::{
    Charter, Entry, Hash, Head, NodeId, NodeSecret, NodeSignature, Reading, Receipt, Roster, Seal, SensorId,
};

/// The most entries in a page, and the number sent unless fewer are asked for.
pub const PAGE_ENTRIES_MAX: u32 = 2_048;
/// The most recent readings of one sensor in an answer.
pub const RECENT_READINGS_MAX: u32 = 512;

/// Which stretch of the log to read.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct LogQuery {
    /// The first index; 0 if left out.
    pub from: Option<u64>,
    /// The most entries wanted. More than 2,048 are never sent.
    pub limit: Option<u32>,
}

/// Where to start following.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct FollowQuery {
    /// The first index, which the log need not have reached; the log's present end if left out.
    pub from: Option<u64>,
}

/// A stretch of the log, with all that is needed to check it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Page {
    /// The index of the first entry.
    pub from: u64,
    /// The entries: none if the log ends at or before `from`.
    pub entries: Vec<Entry>,
    /// The range proof from the entries to the seal's root: empty if there are none.
    #[serde(with = "tidewatch_proof::hex_list")]
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub proof: Vec<Hash>,
    /// The node's newest seal, which may reach past the last entry.
    pub seal: Seal,
}

/// A sensor's last number. A liar can give an old one, but cannot prove one that is too high.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SensorLast {
    /// The sensor.
    pub sensor: SensorId,
    /// Its last number in the sealed log, or 0.
    pub last: u64,
    /// The receipt of the entry with that number.
    pub receipt: Option<Receipt>,
}

/// How many of a sensor's newest readings are wanted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct RecentQuery {
    /// The most readings wanted. More than 512 are never sent.
    pub limit: Option<u32>,
}

/// Decoded readings, for display. They are the node's word: fetch a receipt to check one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Readings {
    /// The size of the log that they were taken from.
    pub size: u64,
    /// The readings.
    pub readings: Vec<LoggedReading>,
}

/// A reading and its place in the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LoggedReading {
    /// Its index.
    pub index: u64,
    /// What it says.
    pub reading: Reading,
}

/// Two sizes of the log, with `from` ≤ `to` ≤ its present size.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct ConsistencyQuery {
    /// The older size.
    pub from: u64,
    /// The newer size; that of the newest seal if left out.
    pub to: Option<u64>,
}

/// The proof that the log at one size is a prefix of the log at another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Consistency {
    /// The older size.
    pub from: u64,
    /// The newer size.
    pub to: u64,
    /// The RFC 6962 consistency proof.
    #[serde(with = "tidewatch_proof::hex_list")]
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub proof: Vec<Hash>,
    /// The node's newest seal.
    pub seal: Seal,
}

/// A challenge that no node can have answered before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct FreshQuery {
    /// 32 random bytes.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "openapi", param(value_type = String, pattern = "^[0-9a-fA-F]{64}$"))]
    pub nonce: [u8; 32],
}

/// A node's signed word that this was its newest seal after it heard the nonce.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Fresh {
    /// Who says so.
    pub node: NodeId,
    /// Its newest seal.
    pub seal: Seal,
    /// Its signature over the nonce and the seal's head.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub signature: NodeSignature,
}

/// The part of a node's status that clients rely on. It is the node's word.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Status {
    /// Which node this is.
    pub node: NodeId,
    /// The identity of its network.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub network: Hash,
    /// Whether it has caught up, and answers clients.
    pub serving: bool,
    /// The entries in its own log.
    pub log_size: u64,
    /// The round of the newest seal that it knows.
    pub sealed_round: u64,
    /// Time since it last learned of a newer seal.
    pub seal_age_ms: u64,
}

impl Fresh {
    /// Answers a challenge.
    pub fn sign(charter: &Charter, node: NodeId, secret: &NodeSecret, nonce: &[u8; 32], seal: Seal) -> Self {
        let signature = secret.sign(&fresh_message(charter, nonce, &seal.head));
        Self { node, seal, signature }
    }

    /// Whether the node signed this for `nonce`. The seal is not checked.
    pub fn answers(&self, roster: &Roster, nonce: &[u8; 32]) -> bool {
        let message = fresh_message(&roster.charter(), nonce, &self.seal.head);
        roster.check_node(self.node, &message, &self.signature)
    }
}

fn fresh_message(charter: &Charter, nonce: &[u8; 32], head: &Head) -> Vec<u8> {
    charter.message("tidewatch/1/fresh", &[&nonce[..], &head.message(charter)].concat())
}

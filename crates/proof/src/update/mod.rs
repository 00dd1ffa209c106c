//! Following a few sensors without the rest of the log.
//!
//! A follower holds a [`Cursor`]: the log's right edge at a mark, and its sensors' states there. An [`Update`] leads to a later
//! mark. It has those sensors' payloads since, and the follower folds them into its states. If these arrive at the state root
//! in the mark, no payload was withheld, added, reordered or redated. `docs/formats.md` gives every byte.

mod cursor;
mod rows;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::cursor::{Cursor, Extract};
pub use self::rows::Rows;
use crate::{Entry, Hash, LogTime, NonceStep, Seal, SensorState};

/// What leads from a [`Cursor`] to a later mark.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Update {
    /// Each sensor's entries, by rising id.
    pub rows: Vec<Rows>,
    /// Marks, by rising index. The update ends with the last. The others show how log time has [moved](Steps), or
    /// hold the nonce.
    pub marks: Vec<(u64, Entry)>,
    /// The [hashes](crate::merkle::extension_proof) that tie the cursor's log and the marks to the seal.
    pub proof: Vec<Hash>,
    /// A seal that covers the marks.
    pub seal: Seal,
    /// What proves the sensors' states at the last mark. Nodes keep those of few past marks, so rows may wait for a later update.
    pub states: Option<States>,
    /// The index of the mark that holds the follower's nonce, and the way there.
    pub nonce: Option<(u64, Vec<NonceStep>)>,
}

/// What a follower lacks to arrive at a mark's state root.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct States {
    /// The whole state of each sensor in an opening, and otherwise none.
    pub whole: Vec<SensorState>,
    /// The last number of each sensor with no entry after the log's first mark. No chain gives that.
    pub unchained: Vec<u64>,
    /// The [siblings](crate::StateTree::siblings) of their paths.
    pub siblings: Vec<Option<Hash>>,
}

impl Update {
    /// The most sensors in one update.
    pub const SENSORS_MAX: usize = 256;
}

/// The most log time that may pass between two marks of an update, unless they are neighbours in the log.
///
/// Rules take a longer leap for an outage, which excuses a gauge's silence. So a node must not be able to feign one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Steps {
    /// A minute.
    #[default]
    Coarse,
    /// One period of log time, so that every outage shows.
    Fine,
}

impl Steps {
    /// Whether one log time is so near another that the marks between them may be left out.
    pub fn spans(self, from: LogTime, to: LogTime) -> bool {
        let most = if self == Self::Fine { LogTime::PERIOD.as_secs() } else { 60 };
        from == to || to.seconds_since(from).is_some_and(|seconds| seconds <= most)
    }
}

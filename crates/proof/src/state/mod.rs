//! What the log so far comes to for each sensor. Every mark holds the root of these states.

mod log;
mod tree;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::log::LogState;
pub use self::tree::StateTree;
use crate::sha256::{self, Message};
use crate::{Dated, Entry, Error, Hash, LogTime, Mark, Receipt, Result, Roster, SensorId, hex_list};

const PAYLOAD_CHAIN: u8 = 2;
const CHAIN: u8 = 3;

/// One sensor's place in the log. The default is that of a sensor with no entries.
///
/// Entries before the log's first mark count toward `last` alone.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SensorState {
    /// Its last number.
    pub last: u64,
    /// The index of its last entry, or 0 if it has none after the log's first mark.
    pub index: u64,
    /// A hash chain over its payloads, with their indices and log times. By it a follower knows that it has them all.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub chain: Hash,
    /// A hash chain over its payloads alone. By it a gauge proves any number of its readings at once.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub payload_chain: Hash,
}

impl SensorState {
    /// The state after one more entry of this sensor.
    #[must_use]
    pub fn after(&self, index: u64, time: LogTime, entry: &Entry) -> Self {
        Self::at(index, entry, sha256::pair(&self.links(index, time, entry)))
    }

    /// The messages whose hashes are both chains after one more entry.
    #[inline(always)]
    fn links(&self, index: u64, time: LogTime, entry: &Entry) -> [Message; 2] {
        let (place, payload) = ([index, time.to_bits()].map(u64::to_le_bytes), entry.payload_bytes());
        [
            Message::new(CHAIN, [&self.chain, place.as_flattened(), payload]),
            Message::new(PAYLOAD_CHAIN, [&self.payload_chain, payload]),
        ]
    }

    fn at(index: u64, entry: &Entry, [chain, payload_chain]: [Hash; 2]) -> Self {
        Self { last: entry.number(), index, chain, payload_chain }
    }

    /// The state after what a node gives as all of this sensor's entries among some indices. If a mark at their end holds
    /// that state, none was withheld, added, moved or redated. Histories and light followers both rest on this.
    pub(crate) fn after_all(self, sensor: SensorId, indices: Range<u64>, entries: &[Dated]) -> Result<Self> {
        entries.iter().try_fold(self, |state, Dated { index, time, entry }| {
            let is_in_place = entry.sensor() == sensor && state.index < *index && indices.contains(index);
            is_in_place.then(|| state.after(*index, *time, entry)).ok_or(Error::BrokenChain)
        })
    }

    /// Its hash in the [`StateTree`].
    pub fn leaf(&self) -> Hash {
        if *self == Self::default() { tree::EMPTY } else { self.message().hash() }
    }

    #[inline(always)]
    fn message(&self) -> Message {
        let numbers = [self.last, self.index].map(u64::to_le_bytes);
        Message::new(0, [numbers.as_flattened(), &self.chain, &self.payload_chain])
    }
}

/// Proof of a sensor's state under a seal, which can be checked offline from the roster alone.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct StateProof {
    /// Whose state.
    pub sensor: SensorId,
    /// The state.
    pub state: SensorState,
    /// Its path to the mark's state root.
    #[serde(with = "hex_list")]
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub path: Vec<Hash>,
    /// The receipt of that mark. Unless the state is a past one, it is the last entry under the seal.
    pub mark: Receipt,
}

impl StateProof {
    /// Checks both paths and the seal, and returns the mark.
    pub fn verify(&self, roster: &Roster) -> Result<Mark> {
        let mark = self.verify_paths()?;
        self.mark.seal.verify(roster)?;
        Ok(mark)
    }

    /// The log time of its mark.
    pub fn time(&self) -> LogTime {
        self.mark.entry.mark().map(|mark| mark.time).unwrap_or_default()
    }

    /// Checks the paths alone, for a caller that has checked this seal before.
    pub fn verify_paths(&self) -> Result<Mark> {
        let mark = self.verify_past_paths()?;
        // An earlier mark would pass an old state off under a new seal.
        let is_last = self.mark.index + 1 == self.mark.seal.head.size;
        is_last.then_some(mark).ok_or(Error::WrongMark)
    }

    /// The same for a state at any mark under the seal.
    pub fn verify_past_paths(&self) -> Result<Mark> {
        self.mark.verify_path()?;
        let mark = self.mark.entry.mark().ok_or(Error::WrongMark)?;
        let root = StateTree::root_by_path(self.sensor, &self.state, &self.path);
        (root == Some(mark.state)).then_some(mark).ok_or(Error::WrongState)
    }
}

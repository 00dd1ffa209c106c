//! Marks: the entries that the nodes derive, to say what the log has come to.
//!
//! ```text
//! 4 | 2^20 + 1 u32 | round u64 | time u64 | length u8
//!   | flags u8 | previous u64 | dated u64 | roster 32 | state 32 | nonces 32 | hint
//! ```
//!
//! A log's first mark opens it, and from there on each round that appends anything ends with a mark. So the last
//! entry under a seal is a mark, and its receipt proves all that it says. Entries before the first mark were logged by a
//! release that had none.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::entry::MARK;
use crate::{Entry, Error, Hash, LogTime, Receipt, Result, Roster, Round, SensorId};

/// The length of a mark's body without its hint.
pub(crate) const FIXED_BYTES: usize = 1 + 2 * size_of::<u64>() + 3 * size_of::<Hash>();
const CLOSING: u8 = 1;
const NO_PREVIOUS: u64 = u64::MAX;

/// What a mark says. The default is a base for tests, and its round must be set.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The round that appended it.
    pub round: Round,
    /// The log time of the entries between the previous mark and this one.
    pub time: LogTime,
    /// The round that the certificate of `time` names, or 0.
    pub dated: Round,
    /// The index of the mark before it. The log's first has none, and dates no entry.
    pub previous: Option<u64>,
    /// Whether it ends its epoch, so that later rounds of that epoch append nothing.
    pub is_closing: bool,
    /// The hash of the roster that holds from the next index on. In the first epoch that is the network's id.
    #[serde(with = "hex")]
    pub roster: Hash,
    /// The root of the sensors' states after all entries before it.
    #[serde(with = "hex")]
    pub state: Hash,
    /// The root of the nonces that its round brought, or zeros.
    #[serde(with = "hex")]
    pub nonces: Hash,
    /// What one epoch leaves to the next to speed its start. Nothing else may rest on it.
    #[serde(with = "hex")]
    pub hint: Vec<u8>,
}

impl Mark {
    /// The epoch of whatever follows it, whose roster it names.
    pub fn next_epoch(&self) -> u32 {
        crate::epoch_of(self.round) + u32::from(self.is_closing)
    }

    /// The length of the longest hint.
    pub const HINT_BYTES_MAX: usize = *Entry::BODY_BYTES.end() - FIXED_BYTES;

    /// Its entry.
    ///
    /// # Panics
    /// If its round is 0 or above 2^63 − 1, or its hint is too long.
    pub fn to_entry(&self) -> Entry {
        let flags = if self.is_closing { CLOSING } else { 0 };
        let numbers = [self.previous.unwrap_or(NO_PREVIOUS), self.dated].map(u64::to_le_bytes);
        let body =
            [&[flags][..], numbers.as_flattened(), &self.roster, &self.state, &self.nonces, &self.hint];
        Entry::framed(MARK, SensorId::LEDGER, [self.round, self.time.to_bits()], &body.concat())
            .expect("a mark's round and hint are within their limits")
    }

    /// Whether this mark, which stands at `own_index`, gives the entry at `index` its log time.
    pub fn dates(&self, own_index: u64, index: u64) -> bool {
        self.previous.is_some_and(|previous| previous < index && index <= own_index)
    }

    pub(crate) fn decode(round: Round, time: LogTime, mut body: &[u8]) -> Option<Self> {
        let (flags, previous, dated, roster, state, nonces): (u8, u64, _, _, _, _) =
            BorshDeserialize::deserialize(&mut body).ok()?;
        let (is_closing, previous) = (flags & CLOSING != 0, Some(previous).filter(|&it| it != NO_PREVIOUS));
        Some(Self { round, time, dated, previous, is_closing, roster, state, nonces, hint: body.to_vec() })
    }
}

/// Proof of when an entry was logged, which can be checked offline from the roster alone.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TimeProof {
    /// The entry's receipt.
    pub receipt: Receipt,
    /// The receipt of the next mark, under the same seal or any other.
    pub mark: Receipt,
    /// The receipt of a later mark that dates the first one's round. It exists once the log's time has moved on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub later: Option<Receipt>,
}

impl TimeProof {
    /// Checks the receipts and that they belong together, and returns the entry's log time. It was sealed after that.
    pub fn verify(&self, roster: &Roster) -> Result<LogTime> {
        let time = self.verify_paths()?;
        self.receipt.verify(roster)?;
        for mark in self.later.iter().chain([&self.mark]).filter(|mark| mark.seal != self.receipt.seal) {
            mark.seal.verify(roster)?;
        }
        self.receipts().try_for_each(|receipt| receipt.verify_mark(roster))?;
        Ok(time)
    }

    /// All the receipts that it rests on.
    pub fn receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.later.iter().chain([&self.receipt, &self.mark])
    }

    /// The same, for a caller that checks the seals and the entry's signature itself.
    pub fn verify_paths(&self) -> Result<LogTime> {
        self.receipt.verify_path()?;
        self.mark.verify_path()?;
        let mark = self.mark.entry.mark().ok_or(Error::WrongMark)?;
        if let Some(later) = &self.later {
            later.verify_path()?;
            later.entry.mark().filter(|later| later.dated >= mark.round).ok_or(Error::WrongMark)?;
        }
        if mark.previous.is_none() && self.receipt.index <= self.mark.index {
            return Ok(LogTime::NONE);
        }
        mark.dates(self.mark.index, self.receipt.index).then_some(mark.time).ok_or(Error::WrongMark)
    }

    /// The time before which the first of these proofs from an index on shows it to be sealed. They are by rising index.
    pub(crate) fn first_to_bound(proofs: &[Self], index: u64) -> LogTime {
        let later = &proofs[proofs.partition_point(|proof| proof.receipt.index < index)..];
        later.first().map(Self::sealed_before).unwrap_or_default()
    }

    /// The time before which the entry was sealed, or [`LogTime::NONE`]. It counts only if the proof verifies.
    pub fn sealed_before(&self) -> LogTime {
        let end = |time: LogTime| LogTime::new(time.era(), time.seconds()? + LogTime::PERIOD.as_secs());
        self.later.as_ref().and_then(|later| end(later.entry.mark()?.time)).unwrap_or_default()
    }
}

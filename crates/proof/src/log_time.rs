//! The time that all nodes agree on.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

const SECONDS_BITS: u32 = 48;

/// An era and a second since 1970, or [`LogTime::NONE`]. It is stored, hashed and sent as era × 2^48 + seconds.
///
/// When the nodes' clocks are set back, a new era begins. So log times never fall along a log, though their seconds may.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LogTime(u64);

impl LogTime {
    /// The time of a log whose nodes have not yet agreed on any. It sorts first.
    pub const NONE: Self = Self(0);
    /// Log time moves in whole periods of this length.
    pub const PERIOD: Duration = Duration::from_secs(5);
    /// The last second of an era.
    pub const SECONDS_MAX: u64 = (1 << SECONDS_BITS) - 1;

    /// `None` unless the seconds are from 1 to [`LogTime::SECONDS_MAX`].
    pub fn new(era: u16, seconds: u64) -> Option<Self> {
        (1..=Self::SECONDS_MAX).contains(&seconds).then(|| Self(u64::from(era) << SECONDS_BITS | seconds))
    }

    /// A bound to compare times with, for any seconds.
    pub(crate) fn saturating(era: u16, seconds: u64) -> Self {
        Self(u64::from(era) << SECONDS_BITS | seconds.min(Self::SECONDS_MAX))
    }

    /// How often the log's time had gone back by then.
    pub fn era(self) -> u16 {
        (self.0 >> SECONDS_BITS) as u16
    }

    /// Seconds since 1970, if it is a time.
    pub fn seconds(self) -> Option<u64> {
        Some(self.0 & Self::SECONDS_MAX).filter(|&seconds| seconds > 0)
    }

    /// The same in milliseconds, as readings are dated.
    pub fn unix_ms(self) -> Option<u64> {
        self.seconds().map(|seconds| seconds * 1000)
    }

    /// The seconds that have passed since `earlier`. That is known only of two times in one era.
    pub fn seconds_since(self, earlier: Self) -> Option<u64> {
        self.seconds()?.checked_sub(earlier.seconds()?).filter(|_| self.era() == earlier.era())
    }

    /// Reads its encoding.
    pub const fn from_bits(bits: u64) -> Self {
        Self(bits)
    }

    /// Its encoding.
    pub const fn to_bits(self) -> u64 {
        self.0
    }
}

//! One sensor's part of the log, and the proof that none of it is left out.

mod evidence;
mod figures;
mod run;
mod span;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::evidence::{Evidence, History, Stretch};
pub use self::figures::{Figure, Figures, Occasion};
pub use self::run::{Run, RunBuilder};
pub use self::span::{Crest, SpanClock, TimeSpan};
use crate::{Entry, LogTime, Mark, Round};

/// A sensor's entry, with its place in the log. All but its signature goes into the sensor's chain.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Dated {
    /// Its index.
    pub index: u64,
    /// Its log time, or 0 if the log had none yet.
    pub time: LogTime,
    /// The entry.
    pub entry: Entry,
}

/// A place in the log, by anything that never falls from one mark to the next.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Point {
    /// By index.
    Index(u64),
    /// By log time.
    Time(LogTime),
    /// By round.
    Round(Round),
}

impl Point {
    /// What it goes by and its value, as a URL gives them.
    pub fn to_parts(self) -> (&'static str, u64) {
        match self {
            Self::Index(index) => ("index", index),
            Self::Time(time) => ("time", time.to_bits()),
            Self::Round(round) => ("round", round),
        }
    }

    /// The reverse.
    pub fn from_parts(by: &str, value: u64) -> Option<Self> {
        let all = [Self::Index(value), Self::Time(LogTime::from_bits(value)), Self::Round(value)];
        all.into_iter().find(|point| point.to_parts().0 == by)
    }

    /// Whether the mark at this index lies beyond it.
    pub fn is_before(self, index: u64, mark: &Mark) -> bool {
        match self {
            Self::Index(own) => own < index,
            Self::Time(own) => own < mark.time,
            Self::Round(own) => own < mark.round,
        }
    }
}

//! Who put something in force.

use crate::{LogTime, SensorId};
use borsh::{BorshDeserialize, BorshSerialize};

/// Who put something in force, and where.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    /// The approval's index. It holds for the entries after that.
    pub index: u64,
    /// The approval's log time.
    pub logged: LogTime,
    /// Who proposed it, and who approved it.
    pub officers: [SensorId; 2],
}

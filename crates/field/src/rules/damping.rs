//! Flap damping: the more often a gauge has cleared of late, the longer its next all-clear waits.
//!
//! Only all-clears wait, so whenever a rule holds, its alert stands. Time is counted in the gauge's own
//! readings. A thief chooses a gauge's timestamps freely and can hurry the log's index, but has to get each
//! of these readings saved, and cannot change the count of any other gauge.

use borsh::{BorshDeserialize, BorshSerialize};

/// So many all-clears in quick succession do not wait at all.
const FREE_CLEARS: u32 = 3;

/// How much one gauge has flapped under one rule.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Damping {
    /// The times that it has cleared, less those that are forgotten.
    clears: u32,
    /// Its readings since one of those was last forgotten.
    readings: u32,
}

impl Damping {
    /// Every `forget_after` readings, one clearing is forgotten. So in the long run a gauge clears at most
    /// once in that many readings.
    pub(super) fn count_reading(&mut self, forget_after: u32) {
        if self.clears > 0 {
            self.readings += 1;
        }
        if self.readings >= forget_after {
            (self.clears, self.readings) = (self.clears - 1, 0);
        }
    }

    pub(super) fn count_clear(&mut self) {
        self.clears += 1;
    }

    pub(super) fn clears(&self) -> u32 {
        self.clears
    }
}

/// For how many readings in a row a gauge must not be high before it clears: 1, 1, 1, 2, 4, 8 and so on.
pub(crate) fn readings_to_clear(recent_clears: u32) -> u64 {
    2u64.saturating_pow((recent_clears + 1).saturating_sub(FREE_CLEARS))
}

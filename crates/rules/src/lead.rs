//! How far a gauge's clock is ahead of log time, by all its readings, hidden ones too.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Payload;

use crate::Record;
use crate::time::{date, millis};

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lead {
    /// The last log time that had a reading, and the least lead at that.
    newest: Option<(i64, i64)>,
    /// The least at the one before.
    earlier_ms: Option<i64>,
}

impl Lead {
    pub(crate) fn take(&mut self, record: Record<'_>) {
        let (Payload::Reading(reading), Some(logged)) = (record.payload, millis(record.logged)) else {
            return;
        };
        if let Some((_, lead_ms)) = self.newest.take_if(|(then, _)| *then != logged) {
            self.earlier_ms = Some(lead_ms);
        }
        let lead_ms = date(reading.time_ms) - logged;
        self.newest = Some((logged, self.newest.map_or(lead_ms, |(_, least)| least.min(lead_ms))));
    }

    /// A log time from before an outage overstates it, so the one before counts too.
    pub(crate) fn least_ms(&self) -> i64 {
        self.newest.map(|(_, ms)| ms).into_iter().chain(self.earlier_ms).min().unwrap_or(0)
    }
}

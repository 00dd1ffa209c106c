//! What the rules read.

use tidewatch_proof::{LogTime, Payload, SensorId};

/// A gauge's entry at its place in the log. The rules need nothing else.
#[derive(Debug, Clone, Copy)]
pub struct Record<'a> {
    /// Its index.
    pub index: u64,
    /// Its log time, if it has one.
    pub logged: LogTime,
    /// What the gauge signed.
    pub payload: &'a Payload,
}

impl Record<'_> {
    /// Its gauge.
    pub fn sensor(&self) -> SensorId {
        match self.payload {
            Payload::Reading(reading) => reading.sensor,
            Payload::Gap(gap) => gap.sensor,
        }
    }
}

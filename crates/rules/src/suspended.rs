//! Gauges that officers have taken out of use. Such a gauge is in doubt, and its time out of use is a hole. So it is low again
//! only once later readings have covered the window and the hold, and no suspension can bring a rule nearer to `clear`.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Book, LogTime, Payload, SensorId, Suspension};

use crate::{Record, Vote};

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Suspended {
    /// Each gauge's last, of those before the index `reached`.
    last: BTreeMap<SensorId, Suspension>,
    reached: u64,
    /// Later ones, which wait for the watch to come as far.
    #[borsh(skip)]
    coming: VecDeque<Suspension>,
}

impl Suspended {
    pub(crate) fn heed(&mut self, book: &Book) {
        let from = self.coming.back().map_or(self.reached, |it| it.index + 1);
        self.coming.extend(book.suspensions(from));
    }

    /// The next one before this index.
    pub(crate) fn next_before(&mut self, index: u64) -> Option<Suspension> {
        self.coming.pop_front_if(|it| it.index < index).inspect(|it| self.reached = it.index + 1)
    }

    pub(crate) fn begin(&mut self, suspension: Suspension) {
        self.last.insert(suspension.gauge, suspension);
    }

    /// When a gauge's suspension ends, if it is under one.
    pub(crate) fn until(&self, gauge: SensorId, now: LogTime) -> Option<LogTime> {
        self.last.get(&gauge).map(|it| it.until).filter(|until| now < *until)
    }

    /// Whether a record was logged in its gauge's suspension, or is dated in it and was sent later.
    pub(crate) fn hides(&self, record: Record<'_>) -> bool {
        self.last.get(&record.sensor()).is_some_and(|it| {
            let dates = it.since.unix_ms()..it.until.unix_ms();
            record.logged < it.until
                || matches!(record.payload, Payload::Reading(reading) if dates.contains(&Some(reading.time_ms)))
        })
    }

    /// Whether a gauge has been suspended since the readings with which it went high.
    pub(crate) fn voids(&self, gauge: SensorId, vote: &Vote) -> bool {
        self.last.get(&gauge).is_some_and(|it| vote.evidence.iter().all(|index| *index < it.index))
    }
}

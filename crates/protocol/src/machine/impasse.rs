//! Timing the wait for entries that are sealed or certified, and that no peer has served yet.

use tidewatch_proof::Round;

use super::Machine;
use crate::Time;
use crate::tuning::STUCK_AFTER;

#[derive(Default)]
pub(super) struct Wait {
    /// The log's size and the round that it lacks next, and since when.
    lacking: Option<((u64, Round), Time)>,
    /// The round of the last seal that was synced for that reason.
    synced: Round,
}

impl Wait {
    pub(super) fn has_lasted(&self, time: Time, now: Time) -> bool {
        self.lacking.as_ref().is_some_and(|&(_, since)| now >= since + time)
    }
}

impl Machine {
    pub(super) fn watch_impasse(&mut self) {
        let (dag, round, now) = (&self.dag, self.ledger.speculated() + 1, self.cx.now);
        // A log that is backed up waits for its own disk, and not for its peers.
        let is_lacking =
            (self.fetch.target().is_some() || dag.is_closed(round)) && !self.storage.is_backed_up();
        let lacking = is_lacking.then(|| (self.storage.frontier().size(), round));
        let since =
            self.impasse.lacking.filter(|&(earlier, _)| Some(earlier) == lacking).map_or(now, |(_, at)| at);
        self.impasse.lacking = lacking.map(|lacking| (lacking, since));
        // A node that is stuck casts no vote whose sync would take the seal along, and may be the last to know of it.
        if is_lacking && self.impasse.synced < dag.sealed() && self.cx.is_due(since + STUCK_AFTER) {
            self.impasse.synced = dag.sealed();
            self.rejoin.record(&mut self.cx, dag.sealed());
            self.cx.after(Time::ZERO);
        }
    }
}

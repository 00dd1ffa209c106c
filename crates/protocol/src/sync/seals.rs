//! Seals that the log has not reached. How long one has waited tells when to give up on the DAG, and fetch.

use std::collections::VecDeque;

use tidewatch_proof::Seal;

use crate::Time;
use crate::safety::ledger::Ledger;
use crate::tuning::SEALS_MAX;

/// Each seal, oldest first, and when it became known.
#[derive(Default)]
pub(crate) struct PendingSeals(VecDeque<(Seal, Time)>);

impl PendingSeals {
    /// Takes a seal that is newer than all before.
    pub(crate) fn add(&mut self, seal: Seal, ledger: &Ledger, now: Time) {
        if self.0.len() >= SEALS_MAX {
            self.0.pop_back();
        }
        self.recall(seal, ledger, now);
    }

    /// The same from the journal. All of those are kept, since any may be the newest that its rounds reach.
    pub(crate) fn recall(&mut self, seal: Seal, ledger: &Ledger, now: Time) {
        if seal.head.round > ledger.applied() {
            self.0.push_back((seal, now));
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Seal> {
        self.0.iter().map(|(seal, _)| seal)
    }

    /// Drops those that the log has reached.
    pub(crate) fn prune(&mut self, ledger: &Ledger) {
        self.0.retain(|(seal, _)| seal.head.round > ledger.applied());
    }

    /// Gives the DAG a fresh chance to reach the rest, after a fetch.
    pub(crate) fn restart(&mut self, ledger: &Ledger, now: Time) {
        self.prune(ledger);
        self.0.iter_mut().for_each(|(_, since)| *since = now);
    }

    /// Since when the log has been behind a seal.
    pub(crate) fn owed_since(&self) -> Option<Time> {
        self.0.front().map(|&(_, at)| at)
    }

    /// The same for the wait before a fetch. A log that can only fetch has nothing to wait for.
    pub(crate) fn behind_since(&self, ledger: &Ledger) -> Option<Time> {
        self.owed_since().map(|at| if ledger.needs_sync() { Time::ZERO } else { at })
    }
}

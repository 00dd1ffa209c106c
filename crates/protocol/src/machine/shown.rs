//! Seals that clients and archives show to a node that has just started.
//!
//! Such a seal may be all that is left of a saved reading. But it may also be of a log that was given up, by a restore or in the
//! way out of lost journals, and would then stop a sound valley. So a node takes one in only if the valley already waits
//! for an operator, or if nothing but a rollback explains its own vote there.

use tidewatch_proof::{Round, Seal};

use super::Machine;
use crate::wire::vote::Aggregate;

#[derive(Default)]
pub(super) struct Shown {
    /// Whether a log that a restore has given up may have had these rounds.
    pub(super) may_repeat_lost_rounds: bool,
    /// The newest round whose seal has shown no forgotten vote.
    harmless: Round,
}

impl Machine {
    pub(super) fn wants_seal_after(&self) -> Option<Round> {
        if self.rejoin.needs_way_out(&self.cx, &self.dag) {
            return Some(self.dag.sealed());
        }
        // The releases that spoke only protocol 1 kept no note of having been trusted.
        let remembers_all = self.cx.params.protocol >= 2
            && !self.forks.shown.may_repeat_lost_rounds
            && !self.rejoin.restart().was_lost_after(self.cx.params.base());
        (remembers_all && self.rejoin.is_unconfirmed())
            .then(|| self.dag.sealed().max(self.forks.shown.harmless))
    }

    /// Takes a seal that the host has verified. One of another epoch is of no use here.
    pub(super) fn on_shown_seal(&mut self, seal: Seal) {
        let (round, seal) = (seal.head.round, Aggregate::from(seal));
        if self.wants_seal_after().is_none() || !seal.fits(&self.cx.params) {
            return;
        }
        if self.rejoin.needs_way_out(&self.cx, &self.dag) || self.shows_forgotten_vote(&seal) {
            _ = self.on_certificate(self.cx.me, seal);
        } else {
            self.forks.shown.harmless = self.forks.shown.harmless.max(round);
        }
    }
}

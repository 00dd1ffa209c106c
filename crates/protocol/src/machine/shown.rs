//! Seals that clients and archives show to a node that has just started.
//!
//! Such a seal may be all that is left of a saved reading. But it may also be of a log that was given up, and would then stop a
//! sound valley. So a node takes one in only if nothing but a rollback explains its own vote there.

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
        let remembers_all = !self.forks.shown.may_repeat_lost_rounds
            && !self.rejoin.restart().was_lost_after(self.cx.params.base());
        (remembers_all && self.rejoin.is_unconfirmed())
            .then(|| self.dag.sealed().max(self.forks.shown.harmless))
    }

    /// Takes a seal that the host has verified. One of another epoch is of no use here.
    pub(super) fn on_shown_seal(&mut self, seal: Seal) {
        let (round, votes) = (seal.head.round, Aggregate::from(seal));
        if self.wants_seal_after().is_none_or(|known| round <= known) || !votes.fits(&self.cx.params) {
            return;
        }
        if self.shows_forgotten_vote(&votes) {
            _ = self.on_certificate(self.cx.me, votes);
        } else {
            self.forks.shown.harmless = round;
        }
    }
}

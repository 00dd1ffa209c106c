//! Seals that clients and archives show to a node that has just started.
//!
//! Such a seal may be all that is left of a saved reading. But it may also be of a log that was given up, by a restore or in the
//! way out of lost journals, and would then stop a sound valley. So a node takes one in only if nothing but a rollback
//! explains its own vote there, or if the valley already waits for an operator and none of the signers denies the seal.

use tidewatch_proof::{Round, Seal};

use super::Machine;
use super::fork::are_at_odds;
use crate::wire::vote::{Aggregate, Certificate};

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
            return Some(self.dag.sealed().max(self.rejoin.held_round()));
        }
        let remembers_all = !self.forks.shown.may_repeat_lost_rounds && !self.has_lost_a_journal();
        (remembers_all && self.rejoin.is_unconfirmed())
            .then(|| self.dag.sealed().max(self.forks.shown.harmless))
    }

    /// Takes a seal that the host has verified. One of another epoch is of no use here.
    pub(super) fn on_shown_seal(&mut self, seal: Seal) {
        let (round, votes) = (seal.head.round, Aggregate::from(seal.clone()));
        if self.wants_seal_after().is_none_or(|known| round <= known) || !votes.fits(&self.cx.params) {
            return;
        }
        if !self.has_lost_a_journal() && self.shows_forgotten_vote(&votes) {
            _ = self.on_certificate(self.cx.me, votes);
        } else if self.rejoin.needs_way_out(&self.cx, &self.dag) {
            self.rejoin.hold(seal);
            self.judge_held_seal();
        } else {
            self.forks.shown.harmless = round;
        }
    }

    pub(super) fn judge_held_seal(&mut self) {
        // One that cannot follow this node's newest is of another log, and would pass for a fork.
        if let Some(seal) = self.rejoin.judge_held_seal(&mut self.cx, &self.dag, self.safety.voted())
            && self
                .dag
                .seal()
                .and_then(Certificate::to_seal)
                .is_none_or(|own| !are_at_odds(&own.head, &seal.head))
        {
            _ = self.on_certificate(self.cx.me, seal.into());
        }
    }

    fn has_lost_a_journal(&self) -> bool {
        self.rejoin.restart().was_lost_after(self.cx.params.base())
    }
}

//! Watches for correct nodes that order the log differently. A seal keeps such a quarrel from readers,
//! so it would show nowhere else.
//!
//! A vote for a head may be a guess, but a guess can only go wrong if a slot that it keeps is passed.
//! So two heads for a round are a failure, unless one is a guess with that excuse and too few votes to seal.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_proof::{Head, NodeId, Params, Round, epoch_of};

use crate::check::Checker;

#[derive(Default)]
pub(super) struct Heads {
    rounds: BTreeMap<Round, BTreeMap<Head, Backing>>,
    /// The correct nodes that have voted to pass a slot of each round.
    doubters: BTreeMap<Round, BTreeSet<NodeId>>,
    /// For each epoch, the correct votes that f liars could make a certificate of.
    sealable: Vec<usize>,
}

#[derive(Default)]
struct Backing {
    votes: usize,
    /// The furthest that any of its backers had decided. Only later rounds can have been guessed.
    decided: Round,
}

impl Heads {
    pub(super) fn begin_epoch(&mut self, params: &Params) {
        self.sealable.push(params.quorum() - params.faults());
    }

    fn sealable(&self, round: Round) -> usize {
        self.sealable[epoch_of(round) as usize - 1]
    }

    pub(super) fn doubted(&mut self, round: Round, node: NodeId) {
        self.doubters.entry(round).or_default().insert(node);
    }

    /// A head that a correct node has decided, or has seen sealed, must be everyone's.
    pub(super) fn ordered(&mut self, head: Head, checker: &mut Checker) {
        self.backing(head).decided = head.round;
        self.compare(head.round, checker);
    }

    /// A vote by a node that had decided up to `decided`. Enough to seal a head bind like a decision.
    pub(super) fn voted(&mut self, head: Head, decided: Round, checker: &mut Checker) {
        let sealable = self.sealable(head.round);
        let backing = self.backing(head);
        backing.votes += 1;
        backing.decided = backing.decided.max(if backing.votes < sealable { decided } else { head.round });
        self.compare(head.round, checker);
    }

    fn backing(&mut self, head: Head) -> &mut Backing {
        self.rounds.entry(head.round).or_default().entry(head).or_default()
    }

    fn compare(&self, round: Round, checker: &mut Checker) {
        let heads = &self.rounds[&round];
        if heads.len() == 1 {
            return;
        }
        let passable =
            self.doubters.range(..=round).rfind(|&(&round, nodes)| nodes.len() >= self.sealable(round));
        let newest_doubt = passable.map_or(0, |(&round, _)| round);
        if heads.values().filter(|backing| backing.decided >= newest_doubt).count() > 1 {
            checker.failure(format!("correct nodes vote for two logs in round {round}"));
        }
    }
}

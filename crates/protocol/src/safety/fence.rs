//! The rounds in which a node that has restarted must not vote.
//!
//! A starting node asks a quorum how far the valley has come. If h is the highest round that they name, it cannot have
//! voted above h + 3 before: entering a round takes a quorum's votes three rounds earlier, and two quorums share a
//! correct node. So it signs no vote up to h + 3, its *fence*.
//!
//! A node that trusts its journal knows its old votes, and the fence only guards against a rollback that it could not
//! see. Such a fence may be lifted. A node whose journal is lost casts no vote there, ever.
//!
//! The argument holds within one epoch. It reaches into later ones only if the fence is below the round that closed the
//! epoch: the closing seal's signers share a correct node with the quorum that was asked, so no later epoch had begun.

use tidewatch_proof::{Params, Round};

use crate::safety::order::OVERLAP;
use crate::safety::wal::Memory;

/// The rounds above which a node may vote. `None` allows no vote at all.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fence {
    /// It has lost the votes up to this round, so it never casts one there.
    pub(crate) casts_above: Option<Round>,
    /// It may have lost the votes up to this round unawares, so those that it casts there wait in its journal.
    pub(crate) signs_above: Option<Round>,
}

/// What a node knows of the votes that it cast before its start.
pub(crate) struct Restart {
    memory: Memory,
    /// The journal held every vote above this round when the node started.
    vouched: Round,
    /// No earlier vote is in a round above this. It is known once a quorum has answered.
    horizon: Option<Round>,
    is_lifted: bool,
}

/// Whether a node with this horizon can have cast no vote in the epochs after the one that closed in this round.
pub(crate) fn precedes_closing(horizon: Round, closed_in: Round) -> bool {
    horizon < closed_in
}

impl Fence {
    /// The round up to which no new vote leaves the node.
    pub(crate) fn round(self) -> Option<Round> {
        Some(self.casts_above?.max(self.signs_above?))
    }
}

impl Restart {
    pub(crate) fn new(memory: Memory, sealed: Round) -> Self {
        let vouched = if let Memory::Above(round) = memory { round.max(sealed) } else { Round::MAX };
        Self { memory, vouched, horizon: None, is_lifted: false }
    }

    pub(crate) fn memory(&self) -> Memory {
        self.memory
    }

    pub(crate) fn vouched(&self) -> Round {
        self.vouched
    }

    /// The answers from peers that make up a quorum. A node that has lost its journal cannot answer for itself.
    pub(crate) fn answers_needed(&self, params: &Params) -> usize {
        params.quorum() - usize::from(self.memory != Memory::Lost)
    }

    /// Sets the fence, given the highest round that so many peers and the node itself have named.
    pub(crate) fn settle(&mut self, params: &Params, answers: usize, height: Round) {
        assert!(self.horizon.is_none(), "a fence is set once for each start");
        assert!(answers >= self.answers_needed(params), "a fence rests on a quorum's answers");
        let fence = height + OVERLAP;
        self.horizon = Some(fence);
        if self.memory == Memory::Lost {
            self.memory = Memory::Above(fence);
            self.vouched = fence;
        }
    }

    /// Does without a fence, for a node that has been running since before its epoch began, after `base`.
    pub(crate) fn waive(&mut self, base: Round) {
        assert!(
            self.horizon.is_none() && self.is_covered_by(base),
            "only a node with nothing to forget needs no fence"
        );
        self.horizon = Some(base);
    }

    /// The round above which the node had cast no vote when it started, once that is known.
    pub(crate) fn horizon(&self) -> Option<Round> {
        self.horizon
    }

    /// Takes the journal's word for the votes that it holds. What it has lost stays fenced.
    pub(crate) fn lift(&mut self) {
        assert!(self.memory != Memory::Lost, "a lost journal has no word to take");
        self.is_lifted = true;
    }

    /// The round up to which the fence that can be lifted still stands, or 0.
    pub(crate) fn standing(&self) -> Round {
        self.horizon.filter(|_| !self.is_lifted).unwrap_or(0)
    }

    /// The same while the fence stands. Once that is lifted, any seal counts.
    pub(crate) fn is_above_height(&self, sealed: Round) -> bool {
        sealed + OVERLAP > self.standing()
    }

    /// Whether a round above this seal may have a vote that an old journal lacks.
    pub(crate) fn is_at_stake(&self, sealed: Round) -> bool {
        self.horizon.is_none_or(|horizon| sealed < horizon)
    }

    /// Whether this seal covers every vote that the node knows that it has lost.
    pub(crate) fn is_covered_by(&self, sealed: Round) -> bool {
        matches!(self.memory, Memory::Above(forgotten) if forgotten <= sealed)
    }

    /// Whether its journal has been lost at any time since this round.
    pub(crate) fn was_lost_after(&self, round: Round) -> bool {
        !self.is_covered_by(round)
    }

    /// A node signs nothing until it has caught up.
    pub(crate) fn fence(&self, has_caught_up: bool) -> Fence {
        let Memory::Above(forgotten) = self.memory else { return Fence::default() };
        let is_known = self.horizon.is_some() || self.is_lifted;
        assert!(is_known || !has_caught_up, "a node catches up only after it has asked");
        Fence {
            casts_above: is_known.then_some(forgotten),
            signs_above: has_caught_up.then_some(self.standing()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARAMS: Params = Params {
        network: [0; 32],
        epoch: 1,
        seated_in: 1,
        restored_at: 0,
        protocol: Params::PROTOCOL,
        nodes: 4,
        sensors: 1,
        lanes: 1,
        pace_ms: 20,
        allowance: 0,
    };

    #[test]
    fn lifting_frees_only_the_rounds_that_the_journal_speaks_for() {
        for (memory, answers, after) in [(Memory::Above(2), 2, 2), (Memory::Lost, 3, 13)] {
            let mut restart = Restart::new(memory, 5);
            assert_eq!(restart.fence(false).casts_above, None);
            restart.settle(&PARAMS, answers, 10);
            assert_eq!([false, true].map(|it| restart.fence(it).round()), [None, Some(13)]);
            restart.lift();
            assert_eq!(restart.fence(true).round(), Some(after));
        }
    }

    #[test]
    #[should_panic(expected = "a quorum's answers")]
    fn a_lost_node_cannot_count_itself() {
        Restart::new(Memory::Lost, 0).settle(&PARAMS, 2, 10);
    }
}

//! Which of its votes a node signs under one signature.
//!
//! Every statement that finds a quorum costs every node a pairing, so a round's votes are signed *together*.
//! That fails if nodes differ in any lane. Lanes in which they may well differ are then set *apart*, and
//! the rest signed together again. Signing each lane *alone* always works but costs most, so it comes last,
//! and late: a round that is merely slow must not make work that slows the next.

use std::collections::BTreeMap;

use crate::Time;
use crate::context::Context;
use crate::order::Known;
use crate::vote::{Choice, Lane, Lanes, Stage, all_lanes};

/// One stage's votes in one round.
#[derive(Default)]
pub(crate) struct Votes {
    pub(crate) choices: BTreeMap<Lane, Choice>,
    /// When the last of them was decided.
    complete_at: Option<Time>,
    together_at: Option<Time>,
    apart_at: Option<Time>,
    outrun_at: Option<Time>,
    alone: Lanes,
}

/// What the signing of one stage depends on.
#[derive(Clone, Copy)]
pub(crate) struct Cues {
    pub(crate) stage: Stage,
    pub(crate) known: Known,
    pub(crate) opened_at: Time,
    /// How long a complete set is held back.
    pub(crate) hold: Time,
    /// The lanes in which correct nodes may differ, and whether they probably do.
    pub(crate) doubtful: Lanes,
    pub(crate) is_split: bool,
}

impl Votes {
    /// When some lane was seen to be settled, after the doubtful ones had been set apart. All were signed at
    /// the same time, so the certificates of all that agree will soon follow.
    pub(crate) fn outrun_at(&self) -> Option<Time> {
        self.outrun_at
    }

    /// When the last of them was decided.
    pub(crate) fn complete_at(&self) -> Option<Time> {
        self.complete_at
    }

    /// The sets of votes that should be signed now.
    pub(crate) fn sign(&mut self, cx: &mut Context, cues: Cues) -> Vec<Vec<(Lane, Choice)>> {
        // An empty slot needs no ready. Leaving it out keeps the statement alike at all nodes.
        let needless = if cues.stage == Stage::Ready { cues.known.empty } else { 0 };
        let counted = all_lanes(cx.charter.lanes) & !needless;
        let mut sets = Vec::new();
        if self.together_at.is_none() && self.has_decided(counted) {
            if !cx.is_due(*self.complete_at.get_or_insert(cx.now) + cues.hold) {
                return Vec::new();
            }
            self.together_at = Some(cx.now);
            sets.push(counted);
        }
        let open = lanes(counted).filter(|&lane| cues.known.is_open(cues.stage, lane));
        let open = open.fold(0, |open, lane| open | 1 << lane);
        if open != 0 && self.is_due_apart(cx, cues, counted) {
            self.apart_at = Some(cx.now);
            sets.push(counted & !cues.doubtful);
        }
        if self.apart_at.is_some() && open != counted && self.outrun_at.is_none() {
            self.outrun_at = Some(cx.after(Time::ZERO));
        }
        // Doubts come one by one, so with two of them nodes may have set different lanes apart.
        let is_tangled = self.apart_at.is_some() && (cues.doubtful & counted).count_ones() > 1;
        let singled = match open != 0 && (is_tangled || self.is_due_alone(cx, cues)) {
            true => open,
            false if self.apart_at.is_some() => open & cues.doubtful,
            false => 0,
        };
        for bit in lanes(singled & !self.alone).map(|lane| 1 << lane) {
            if self.has_decided(bit) {
                self.alone |= bit;
                sets.push(bit);
            }
        }
        let votes_in = |set| lanes(set).map(|lane| (lane, self.choices[&lane])).collect();
        sets.into_iter().filter(|&set| set != 0).map(votes_in).collect()
    }

    fn has_decided(&self, set: Lanes) -> bool {
        lanes(set).all(|lane| self.choices.contains_key(&lane))
    }

    fn is_due_apart(&self, cx: &mut Context, cues: Cues, counted: Lanes) -> bool {
        self.apart_at.is_none()
            && cues.doubtful & counted != 0
            && self.together_at.is_some_and(|at| cues.is_split || cx.is_due(at + cx.timers.together()))
    }

    /// Readies are decided late, so their time runs from their signing. So does that of a round in known
    /// trouble, where nodes may have doubted different lanes.
    fn is_due_alone(&self, cx: &mut Context, cues: Cues) -> bool {
        let (at_last, patience) = (cues.opened_at + cx.timers.alone(), cx.timers.together() * 2);
        cx.is_due(match cues.stage {
            Stage::Echo => self.apart_at.map_or(at_last, |at| at_last.min(at + patience)),
            Stage::Ready => self.together_at.map_or(at_last, |at| at + patience),
        })
    }
}

fn lanes(set: Lanes) -> impl Iterator<Item = Lane> {
    (0..Lanes::BITS as Lane).filter(move |lane| set >> lane & 1 == 1)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewatch_proof::{NodeId, Valley};

    use super::*;
    use crate::{RosterKeys, Setup};

    /// Two liars can time their dismissals so that some nodes doubt one lane when they sign, and some both.
    #[test]
    fn nodes_that_came_to_doubt_two_lanes_at_different_times_share_a_statement_for_the_others() {
        let Valley { roster, mut nodes, .. } = Valley::new([1; 32], 4, 1).unwrap();
        let charter = roster.charter();
        let keys = Arc::new(RosterKeys::new(Arc::new(roster), nodes.remove(0)));
        let setup = Setup { charter, me: NodeId(0), keys, entropy: [0; 32], trust_lost_journal: false };
        let signed = |doubts: &[Lanes]| {
            let mut cx = Context::new(&setup, Time::ZERO);
            let choices = (0..charter.lanes).map(|lane| (lane, None)).collect();
            let mut votes = Votes { choices, ..Votes::default() };
            let (stage, known, opened_at, hold) = (Stage::Echo, Known::default(), Time::ZERO, Time::ZERO);
            let cues = |doubtful| Cues { stage, known, opened_at, hold, doubtful, is_split: true };
            Vec::from_iter(doubts.iter().flat_map(|&doubtful| votes.sign(&mut cx, cues(doubtful))))
        };
        for sets in [signed(&[0b01, 0b11]), signed(&[0b10, 0b11]), signed(&[0b11])] {
            assert!(sets.contains(&vec![(2, None)]), "{sets:?}");
        }
    }
}

//! Deep in a pile of unsealed rounds, no split of the echoes rests on one node's word.
//!
//! A liar can always claim to have echoed a losing candidate's vertex, and so have a dismissal and three more rounds. So
//! here a node first *backs* the author whose vertex it would echo, which binds it to nothing, and echoes only once a quorum
//! has done so. If correct nodes then echo two authors, a quorum has backed the loser. That shares more than f nodes with
//! any correct quorum, and each of them knows that it has backed another, or that it has restarted and may have. These are
//! the *witnesses*. So a dismissal that is of any use has more than f appeals, and the liars' alone can be ignored.
//!
//! Backings are not passed on, as votes are. Where a link between two nodes of a bare quorum is cut, or a node's program is
//! too old to back, no quorum of them may ever come. So more than f will do just before the nodes give up on the slot by
//! themselves. If that splits the echoes, the dismissal that it takes was about to come anyway.

use std::collections::BTreeMap;

use tidewatch_proof::{NodeId, Params, Round};

use crate::context::Context;
use crate::safety::dag::Dag;
use crate::safety::order::OVERLAP;
use crate::tuning::{APPEALED_ROUNDS_MAX, ONE_HOP_NODES_MAX, unsealed_rounds_max};
use crate::wire::vertex::Seat;
use crate::wire::vote::{Lane, Lanes};

/// Whether a round is so far past the seal that its echoes need backing. Each node must then hear from a quorum, so
/// large valleys do without.
pub(crate) fn is_deep(params: &Params, dag: &Dag, round: Round) -> bool {
    params.nodes <= ONE_HOP_NODES_MAX
        && round > dag.sealed() + unsealed_rounds_max(params) + OVERLAP + APPEALED_ROUNDS_MAX
}

/// Who backs whom in one open round.
#[derive(Default)]
pub(crate) struct Backing {
    /// All that this node has backed since it started.
    own: Vec<Seat>,
    /// What each peer has last backed in each lane.
    heard: BTreeMap<(Lane, NodeId), Seat>,
    /// The lanes in which the node has waited so long that more than f backers will do.
    pub(crate) overdue: Lanes,
}

impl Backing {
    pub(crate) fn hear(&mut self, from: NodeId, seat: Seat) {
        self.heard.insert((seat.slot.lane, from), seat);
    }

    pub(crate) fn back(&mut self, seat: Seat) {
        if !self.own.contains(&seat) {
            self.own.push(seat);
        }
    }

    pub(crate) fn is_enough(&self, cx: &Context, seat: Seat) -> bool {
        let peers = self.heard.values().filter(|&&it| it == seat).count();
        let backers = peers + usize::from(self.own.contains(&seat));
        backers >= cx.params.quorum()
            || self.overdue >> seat.slot.lane & 1 == 1 && backers > cx.params.faults()
    }

    /// The author in office, if this node has backed it.
    pub(crate) fn present(&self, dag: &Dag, lane: Lane) -> Option<Seat> {
        self.own.iter().copied().find(|&seat| seat.slot.lane == lane && dag.is_seated(seat))
    }

    /// Whether it has backed an author who is not in office.
    pub(crate) fn has_erred(&self, dag: &Dag, lane: Lane) -> bool {
        self.own.iter().any(|&seat| seat.slot.lane == lane && !dag.is_seated(seat))
    }
}

//! Deep in a pile of unsealed rounds, no split of the echoes rests on one node's word.
//!
//! A liar can always claim to have echoed a losing candidate's vertex, and so have a dismissal and three more rounds. So
//! here a node first *backs* the author whose vertex it would echo, which binds it to nothing, and echoes only once a quorum
//! has done so. If correct nodes then echo two authors, a quorum has backed the loser. That shares more than f nodes with
//! any correct quorum, and each of them knows that it has backed another, or that it has restarted and may have. These are
//! the *witnesses*. So a dismissal that is of any use has more than f appeals, and the liars' alone can be ignored.
//!
//! Backings are not passed on, as votes are. Where links are cut, or a node's program is too old to back, no quorum of them
//! may ever come. So backing only ever delays an echo, and not for long. If that splits the echoes, the nodes give up on the
//! slot by themselves. And lest dismissals keep coming sooner than that wait ends, stretches of rounds that need backing
//! take turns with stretches that need none.

use std::collections::BTreeMap;

use tidewatch_proof::{NodeId, Params, Round};

use crate::Time;
use crate::context::Context;
use crate::safety::dag::Dag;
use crate::safety::order::OVERLAP;
use crate::tuning::{
    APPEALED_ROUNDS_MAX, BACKED_ROUNDS, BACKING_WAIT, ONE_HOP_NODES_MAX, unsealed_rounds_max,
};
use crate::wire::vertex::Seat;
use crate::wire::vote::Lane;

/// Whether a round is so far past the seal that its echoes need backing. Each node must then hear from a quorum, so
/// large valleys do without.
pub(crate) fn is_deep(params: &Params, dag: &Dag, round: Round) -> bool {
    let past_limit = round.saturating_sub(dag.sealed() + unsealed_rounds_max(params) + OVERLAP + 1);
    params.nodes <= ONE_HOP_NODES_MAX
        && past_limit % (APPEALED_ROUNDS_MAX + BACKED_ROUNDS) >= APPEALED_ROUNDS_MAX
}

/// Who backs whom in one open round.
#[derive(Default)]
pub(crate) struct Backing {
    /// All that this node has backed since it started.
    own: Vec<Seat>,
    /// What each peer has last backed in each lane.
    heard: BTreeMap<(Lane, NodeId), Seat>,
    /// Since when nothing but backing has kept it from sending its echoes.
    waiting_since: Option<Time>,
    /// When it first heard a peer in the second half of that wait.
    heard_at: Option<Time>,
    is_waived: bool,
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

    /// Times the wait, which begins once the node has echoed or backed in every lane. No echo could leave it before.
    /// A node that is cut off may take itself for the winner of every lane, so the second half waits for any peer's word.
    pub(crate) fn wait(&mut self, cx: &mut Context) {
        let halfway = *self.waiting_since.get_or_insert(cx.now) + BACKING_WAIT / 2;
        if cx.peers.all().any(|peer| peer != cx.me && cx.peers.is_heard_since(peer, halfway)) {
            self.heard_at.get_or_insert(cx.now);
        }
        self.is_waived = self.heard_at.is_some_and(|at| cx.is_due(at + BACKING_WAIT / 2));
    }

    pub(crate) fn is_enough(&self, cx: &Context, seat: Seat) -> bool {
        let peers = self.heard.values().filter(|&&it| it == seat).count();
        self.is_waived || peers + usize::from(self.own.contains(&seat)) >= cx.params.quorum()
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

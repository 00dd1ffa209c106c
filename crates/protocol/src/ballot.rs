//! When this node votes in one round, and which of its votes it signs together.
//!
//! A vote for nil cannot be taken back, and where every correct node is needed, one such vote sinks a slot. So no
//! timer casts one. A timer only makes the node *complain*, and it still echoes the vertex if that comes. It votes nil
//! only in an *orphan*, a slot whose author has been dismissed, and all nodes learn of a dismissal at about one moment.
//!
//! Every certificate costs every node a pairing, so a node signs all lanes of a round *together*. If a round with
//! orphans then finds no quorum, nodes differ in the orphans. The node signs the other lanes *apart* from them, and
//! readies nil in the orphans that are still open. Every correct node comes to sign just those two statements.

use tidewatch_proof::Round;

use crate::Time;
use crate::context::Context;
use crate::dag::Dag;
use crate::safety::Safety;
use crate::spread::{Sighting, Spread};
use crate::vote::{Lane, Lanes, Slot, Stage, Statement, all_lanes, each_lane};

/// The timers of one round.
pub(crate) struct Ballot {
    round: Round,
    /// When the node became free to cast new votes here.
    pub(crate) opened_at: Option<Time>,
    /// When it voted for the round's head, if in this life.
    pub(crate) head_at: Option<Time>,
    orphans: Lanes,
    /// When the node had echoed in every lane that needs it, or last found another orphan after that.
    echoed_at: Option<Time>,
    /// Whether the echoes have had their time together.
    is_apart: bool,
    /// When it had readied in every lane that needs it.
    readied_at: Option<Time>,
}

impl Ballot {
    pub(crate) fn new(round: Round) -> Self {
        Self {
            round,
            opened_at: None,
            head_at: None,
            orphans: 0,
            echoed_at: None,
            is_apart: false,
            readied_at: None,
        }
    }

    pub(crate) fn echoed_at(&self) -> Option<Time> {
        self.echoed_at
    }

    /// Casts whichever votes can be decided now.
    pub(crate) fn vote(&mut self, cx: &mut Context, dag: &Dag, spread: &Spread, safety: &mut Safety) {
        let (orphans, open) = (dag.orphans(self.round), dag.known_in(self.round).open(cx.charter.lanes));
        if std::mem::replace(&mut self.orphans, orphans) != orphans {
            self.echoed_at = None;
        }
        self.is_apart = self.is_apart || orphans != 0 && open != 0 && self.is_due_apart(cx, self.echoed_at);
        let Some(opened_at) = self.opened_at else { return };
        for slot in dag.slots(self.round) {
            let (is_orphan, is_open) = (orphans >> slot.lane & 1 == 1, open >> slot.lane & 1 == 1);
            if safety.vote(Stage::Echo, slot).is_none() {
                let is_echoed = |&(digest, vertex): &(_, &crate::vertex::Vertex)| {
                    dag.certified(slot) == Some(digest)
                        || dag.is_in_office(vertex.header())
                            && spread.sighting(dag, slot) != Sighting::Lie
                            && has_outwaited_rivals(cx, dag, slot.lane, opened_at)
                };
                let vertex = dag.justified_vertices(slot).find(is_echoed).map(|(digest, _)| digest);
                if vertex.is_some() || is_orphan {
                    safety.cast(dag, &mut cx.wal, Stage::Echo, slot, vertex);
                }
            }
            let is_decided = dag.certified(slot).is_some() || is_orphan && is_open && self.is_apart;
            if is_decided && safety.vote(Stage::Ready, slot).is_none() {
                safety.cast(dag, &mut cx.wal, Stage::Ready, slot, dag.certified(slot));
            }
        }
    }

    /// The statements that this node should be sending now. Its readies wait for `hold`, since a seal makes them needless.
    pub(crate) fn statements(
        &mut self,
        cx: &mut Context,
        dag: &Dag,
        safety: &Safety,
        hold: Option<Time>,
    ) -> Vec<Statement> {
        let (known, all) = (dag.known_in(self.round), all_lanes(cx.charter.lanes));
        let (open, orphans) = (known.open(cx.charter.lanes), self.orphans);
        let mut due = Vec::new();
        if open != 0 {
            due.extend(self.statement(safety, Stage::Echo, all));
            if !due.is_empty() || open & !orphans == 0 {
                let echoed_at = *self.echoed_at.get_or_insert(cx.now);
                _ = orphans != 0 && self.is_due_apart(cx, Some(echoed_at));
            }
            if self.is_apart {
                due.extend(self.statement(safety, Stage::Echo, all & !orphans));
                due.extend(self.statement(safety, Stage::Ready, open & orphans));
            }
            return due;
        }
        let undecided = known.certified & !known.committed & !known.passed;
        if let Some(hold) = hold
            && let Some(together) = self.statement(safety, Stage::Ready, undecided)
        {
            let since = *self.readied_at.get_or_insert(cx.now) + hold;
            if cx.is_due(since) {
                due.push(together);
                if undecided & orphans != 0 && self.is_due_apart(cx, Some(since)) {
                    due.extend(self.statement(safety, Stage::Ready, undecided & !orphans));
                }
            }
        }
        due
    }

    /// Whether the author of a slot has failed it.
    pub(crate) fn has_failed(
        &self,
        cx: &mut Context,
        dag: &Dag,
        spread: &Spread,
        safety: &Safety,
        lane: Lane,
    ) -> bool {
        let (slot, election) = (Slot { round: self.round, lane }, dag.election(lane));
        let Some(opened_at) = self.opened_at.filter(|_| self.orphans >> lane & 1 == 0) else { return false };
        let sighting = spread.sighting(dag, slot);
        if sighting == Sighting::Lie || self.round >= election.end() {
            return true;
        }
        if dag.known_in(self.round).open(cx.charter.lanes) >> lane & 1 == 0 {
            return false;
        }
        let is_new = dag.is_new_term(lane);
        if safety.vote(Stage::Echo, slot).is_some() {
            // The vertex is here, so only a long wait shows that nodes differ. They most likely do about a new author.
            let wait = cx.timers.stuck() * if is_new { 1 } else { 2 };
            // Another lane may keep it from signing. If nodes lack different lanes, none is dismissed without this.
            return cx.is_due(self.echoed_at.unwrap_or(opened_at + cx.timers.late()) + wait);
        }
        let began_at = opened_at + if is_new { cx.timers.canvass() } else { Time::ZERO };
        let is_heard = |author| cx.peers.is_heard_since(author, began_at + cx.timers.silent() / 2);
        let is_alive = sighting == Sighting::Header || election.author(self.round).is_some_and(is_heard);
        cx.is_due(began_at + if is_alive { cx.timers.late() } else { cx.timers.silent() })
    }

    /// This node's votes in these lanes, if there are any and it has cast them all.
    fn statement(&self, safety: &Safety, stage: Stage, lanes: Lanes) -> Option<Statement> {
        let round = self.round;
        let vote = |lane| Some((lane, safety.vote(stage, Slot { round, lane })?));
        let choices = each_lane(lanes).map(vote).collect::<Option<Vec<_>>>()?;
        (lanes != 0).then_some(Statement::Slots { stage, round, choices })
    }

    fn is_due_apart(&self, cx: &mut Context, together_at: Option<Time>) -> bool {
        together_at.is_some_and(|at| cx.is_due(at + cx.timers.together()))
    }
}

/// Whether any better ticket than the author's would have arrived by now. A liar could otherwise show a poor ticket
/// and a vertex at once, and have some nodes echo it before they hear of the winner.
fn has_outwaited_rivals(cx: &mut Context, dag: &Dag, lane: Lane, opened_at: Time) -> bool {
    let ticket = dag.election(lane).ticket().filter(|_| dag.is_new_term(lane));
    ticket.is_none_or(|it| cx.is_due(opened_at + cx.timers.turn(it.rank(&cx.charter)) + cx.timers.gossip()))
}

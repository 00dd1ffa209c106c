//! Standing for a lane. A ticket stays secret until its turn, so that an attacker has little time to use it.

use std::collections::BTreeMap;

use tidewatch_proof::Round;

use crate::Time;
use crate::context::Context;
use crate::election::Ticket;
use crate::safety::Safety;
use crate::safety::dag::Dag;
use crate::wire::vote::Lane;

#[derive(Default)]
pub(crate) struct Candidacy {
    /// For each lane's latest term.
    draws: BTreeMap<Lane, Draw>,
    /// When this node last showed a ticket.
    pub(crate) shown_at: Option<Time>,
}

struct Draw {
    ticket: Ticket,
    /// The term's first round, and when the candidates' turns began.
    start: Round,
    began_at: Time,
    /// Whether the node has let its turn pass.
    has_passed: bool,
}

impl Candidacy {
    /// This node's ticket for a new term, if it is the best known and its turn has come. The first call for a term tells when the turns began.
    pub(crate) fn stand(
        &mut self,
        cx: &mut Context,
        dag: &Dag,
        safety: &Safety,
        lane: Lane,
        began_at: Time,
        is_at_limit: bool,
    ) -> Option<Ticket> {
        let office = dag.office(lane);
        self.draws.retain(|&its_lane, draw| {
            (draw.ticket.term, draw.start) == (dag.office(its_lane).term, dag.office(its_lane).start)
        });
        let Draw { ticket, began_at, has_passed, .. } = self.draws.entry(lane).or_insert_with(|| Draw {
            ticket: Ticket::draw(&cx.params, &*cx.keys, cx.me, lane, office.term),
            start: office.start,
            began_at,
            has_passed: false,
        });
        // A node that has a lane would have to share its link. One that is far away, is running late or has just restarted
        // would show its ticket after its turn, and unseat an author whose vertex is on its way. These stand only if
        // nobody else does. So does one that has let its turn pass, even if it has since caught up or lost its lane.
        let held = dag.elections().iter().filter(|it| it.office().author == Some(cx.me)).count() as u32;
        let is_late = cx.timers.is_out_of_step() || safety.is_fenced(office.start);
        // At the limit on rounds a vertex carries nothing, and a liar that won for want of rivals could fail term after term.
        let is_free = (held == 0 || is_at_limit) && !cx.timers.trip.is_far();
        let turn_at = *began_at + cx.timers.ticket_delay(ticket.rank(&cx.params));
        *has_passed |= (!is_free || is_late) && cx.now >= turn_at;
        let is_due = dag.election(lane).is_won_by(ticket)
            && match *has_passed {
                false => cx.is_due(turn_at),
                true => {
                    let wait = cx.timers.retry() * 2;
                    // Where all run late, the first to look finds every turn long past. It must not take every lane.
                    let rested_at = self.shown_at.map_or(Time::ZERO, |at| at + wait * held);
                    office.author.is_none() && cx.is_due(rested_at.max(turn_at + wait))
                }
            };
        is_due.then(|| {
            self.shown_at = Some(cx.now);
            ticket.clone()
        })
    }
}

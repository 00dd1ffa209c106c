//! Timeout votes once rounds are at their limit, where each dismissal makes a pile of unsealed rounds higher.
//!
//! A node that has echoed the author's vertex and gets no certificate has seen no fault. Liars that stand in for absent
//! nodes can show it that in every round. If every correct node is in that position, a dismissal is of no use either: the
//! slot is certified as soon as a correct quorum is there. If it is of use, some correct node is an *accuser*: it lacks the
//! vertex, has echoed another, or has caught the author lying.
//!
//! So only an accuser votes by itself. It *appeals* to all, and they vote too. Liars can appeal without cause, so a peer's
//! appeals are granted ever more seldom, down to a least rate, until a seal covers the rounds that they brought.

use std::collections::BTreeMap;

use tidewatch_proof::{NodeId, Round};

use crate::context::Context;
use crate::safety::dag::Dag;
use crate::tuning::{APPEAL_PEERS, APPEAL_SPACING, APPEAL_SPACING_MAX, HEARTBEAT, PROBE_PAUSE};
use crate::wire::message::Message;
use crate::wire::vote::{Lane, Term};
use crate::{Rejected, Time};

/// By lane.
#[derive(Default)]
pub(crate) struct Appeals(BTreeMap<Lane, Docket>);

#[derive(Default)]
struct Docket {
    /// The term that each peer has last appealed against.
    heard: BTreeMap<NodeId, Term>,
    grants: BTreeMap<NodeId, Grants>,
    /// The last term against which an appeal was granted.
    granted: Option<Term>,
    /// When this node next appeals, and to whom first.
    appeal_at: Time,
    cursor: usize,
}

/// How many of a node's appeals have been granted, and the time and the round of the last.
#[derive(Clone, Copy)]
struct Grants {
    count: u32,
    at: Time,
    round: Round,
}

impl Appeals {
    pub(crate) fn on_appeal(
        &mut self,
        dag: &Dag,
        from: NodeId,
        lane: Lane,
        term: Term,
    ) -> Result<(), Rejected> {
        let election = dag.elections().get(usize::from(lane)).ok_or(Rejected::Malformed)?;
        if term >= election.office().term {
            self.0.entry(lane).or_default().heard.insert(from, term);
        }
        Ok(())
    }

    /// Tells the next few peers that this node accuses a lane's author.
    pub(crate) fn appeal(&mut self, cx: &mut Context, dag: &Dag, lane: Lane) {
        let (docket, nodes) = (self.0.entry(lane).or_default(), cx.params.nodes);
        if cx.is_due(docket.appeal_at) {
            let places = docket.cursor..docket.cursor + APPEAL_PEERS.min(nodes);
            (docket.cursor, docket.appeal_at) = (places.end % nodes, cx.after(PROBE_PAUSE));
            let peers = places.map(|at| NodeId(((cx.me.index() + at) % nodes) as u16));
            cx.outbox.send_all(peers, &Message::Appeal(lane, dag.office(lane).term));
        }
    }

    /// Whether a node that is no accuser is to vote against a lane's author. It entered its last round at `entered_at`.
    /// Should the argument above miss a case, or the appeals be lost, it grants one of its own. That wait does not grow, since
    /// a storm would then leave it as long as the storm was.
    pub(crate) fn grant(&mut self, cx: &mut Context, dag: &Dag, lane: Lane, entered_at: Time) -> bool {
        let (docket, term) = (self.0.entry(lane).or_default(), dag.office(lane).term);
        if docket.granted == Some(term) {
            return true;
        }
        docket.grants.retain(|_, grants| grants.round > dag.sealed());
        let count = |node| docket.grants.get(&node).map_or(0, |grants| grants.count);
        let due_at = |peer| {
            docket
                .grants
                .get(&peer)
                .map_or(Time::ZERO, |it| it.at + doubled(APPEAL_SPACING, it.count).min(APPEAL_SPACING_MAX))
        };
        let peers =
            docket.heard.iter().filter(|&(_, &heard)| heard == term).map(|(&peer, _)| (due_at(peer), peer));
        let (at, node) = peers.fold((entered_at + HEARTBEAT, cx.me), Ord::min);
        if !cx.is_due(at) {
            return false;
        }
        docket.grants.insert(node, Grants { count: count(node) + 1, at: cx.now, round: dag.top() + 1 });
        docket.granted = Some(term);
        true
    }
}

fn doubled(wait: Time, times: u32) -> Time {
    wait * 2u32.saturating_pow(times)
}

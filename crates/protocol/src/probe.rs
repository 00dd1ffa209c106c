//! Plain gossip, the net under everything else: a node tells a random peer what it knows, and gets the
//! certificates that it lacks. The reply also times the round trip.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewatch_proof::{NodeId, Round};

use crate::context::Context;
use crate::dag::Dag;
use crate::message::{Message, Probe};
use crate::peers::choose;
use crate::vote::{ROUND_MAX, Statement};
use crate::{Rejected, Time};

/// The pause between probes when all is well.
const PAUSE: Time = Time::from_millis(200);

/// Probes sent in haste before a node that is still stuck goes back to the usual pause.
const HASTY_PROBES_MAX: u32 = 40;

/// The rounds that one probe asks about, and the certificates of slots in one reply.
const ROUNDS_MAX: Round = 32;
const CERTIFICATES_MAX: usize = 12;

/// Probes whose replies are still timed.
const AWAITED_MAX: usize = 32;

/// Up to this size peers are probed even if they are not voting. Otherwise liars could narrow the choice to
/// themselves and one correct node, and so set the round trip.
const TIMED_ALL_NODES_MAX: usize = 9;

#[derive(Default)]
pub(crate) struct Prober {
    sent_at: Option<Time>,
    hasty: u32,
    awaited: VecDeque<(NodeId, u64, Time)>,
    /// The peers whose turn is still to come.
    turns: Vec<NodeId>,
}

impl Prober {
    /// Probes a peer about some of `rounds`, more often while the node is stuck.
    pub(crate) fn step(
        &mut self,
        cx: &mut Context,
        dag: &Dag,
        rounds: RangeInclusive<Round>,
        is_stuck: bool,
    ) {
        let is_hasty = is_stuck && self.hasty < HASTY_PROBES_MAX;
        let pause = if is_hasty { (cx.timers.retry() / 2).min(PAUSE) } else { PAUSE };
        if self.sent_at.is_some_and(|at| !cx.is_due(at + pause)) {
            return;
        }
        self.hasty = if is_stuck { self.hasty.saturating_add(1) } else { 0 };
        self.sent_at = Some(cx.after(pause) - pause);
        // In a long stretch, the oldest rounds hold up the log and the newest the next round.
        let (first, last) = rounds.into_inner();
        let newest = last.saturating_sub(ROUNDS_MAX - 1).max(first);
        let from = [first, newest, cx.rng.random_range(first..=newest)][cx.rng.random_range(0..3)];
        let known = (from..=last).take(ROUNDS_MAX as usize).map(|round| dag.known_in(round)).collect();
        let (peer, nonce) = (self.next_peer(cx), cx.rng.random());
        let probe = Probe { nonce, sealed: dag.sealed(), terms: dag.terms().to_vec(), from, known };
        cx.outbox.send(peer, &Message::Probe(probe));
        self.awaited.truncate(AWAITED_MAX - 1);
        self.awaited.push_front((peer, nonce, cx.now));
    }

    /// Peers take turns, in a random order. Drawn freely, the prompt ones of a small valley would now and
    /// then go untimed for so long that only late replies were left to judge the round trip by.
    fn next_peer(&mut self, cx: &mut Context) -> NodeId {
        let draw = || {
            if self.turns.is_empty() {
                self.turns.extend(cx.peers.all().filter(|&peer| peer != cx.me));
                self.turns.shuffle(&mut cx.rng);
            }
            self.turns.pop().unwrap_or(cx.me)
        };
        let is_small = cx.charter.nodes <= TIMED_ALL_NODES_MAX;
        choose(draw, |peer| cx.peers.is_voting(peer, cx.now) || is_small && cx.peers.is_in_play(peer, cx.now))
    }

    pub(crate) fn on_probed(&mut self, cx: &mut Context, from: NodeId, nonce: u64) {
        let at = self.awaited.iter().position(|&(peer, sent, _)| (peer, sent) == (from, nonce));
        if let Some((_, _, sent_at)) = at.and_then(|at| self.awaited.remove(at)) {
            cx.timers.measured(from, cx.now - sent_at, cx.now);
            cx.headroom.measured(cx.now - sent_at, cx.now);
        }
    }
}

/// Answers a probe with what its sender lacks.
pub(crate) fn answer(cx: &mut Context, dag: &Dag, from: NodeId, probe: &Probe) -> Result<(), Rejected> {
    if probe.terms.len() != usize::from(cx.charter.lanes) || probe.from >= ROUND_MAX {
        return Err(Rejected::Malformed);
    }
    cx.reply(from, &Message::Probed(probe.nonce))?;
    let seal = dag.seal().filter(|_| dag.sealed() > probe.sealed);
    let ended = (0..).zip(&probe.terms).filter(|&(lane, &term)| term < dag.term(lane));
    let dismissals = ended.filter_map(|(lane, _)| dag.dismissal(lane));

    let mut lacking = Vec::new();
    for (round, mut known) in (probe.from..).zip(probe.known.iter().copied()).take(ROUNDS_MAX as usize) {
        // The newest first: a ready certificate makes the echo's needless.
        for held in dag.certificates(round).iter().rev() {
            if let Statement::Slots { stage, choices, .. } = held.statement()
                && known.is_news(*stage, choices)
            {
                known.add(*stage, choices);
                lacking.push(held);
            }
        }
    }
    cx.reply_with(from, seal.into_iter().chain(dismissals).chain(lacking.into_iter().take(CERTIFICATES_MAX)))
}

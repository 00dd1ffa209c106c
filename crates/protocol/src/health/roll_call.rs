//! Which peers are still there. It decides what operators are told, and the protocol never acts on it.
//!
//! A datagram can be replayed, and a vote from before a rest says nothing of the present. So a peer is listed only if it
//! has lately cast a new vote, or answered a probe's nonce. A certificate holds only the quickest voters, and a resting
//! valley has few. So while somebody asks for the status, the node probes the peers that it would otherwise leave out.
//!
//! A client may want a count that rests on nothing from before it asked. That is a *recount*, of which there is one at a time.
//!
//! A peer that cannot vote answers that with an abstention. This shows that it runs, and leaves the question open.

use rand::Rng;
use tidewatch_proof::NodeId;

use crate::Time;
use crate::context::Context;
use crate::election::Election;
use crate::safety::dag::Dag;
use crate::tuning::{
    LIVE_FOR, PROBE_PAUSE, ROLL_CALL_AFTER, ROLL_CALL_PROBES_MAX, ROLL_CALL_WAIT, recount_pause,
};
use crate::wire::message::{Message, Probe};

pub(crate) struct RollCall {
    peers: Vec<Peer>,
    called_at: Time,
    /// Whether an answer was still worth waiting for then.
    is_open: bool,
    /// When the last recount began, and the last that has ended.
    recount_at: Time,
    counted_at: Time,
    /// When the newest nonce that has been answered was drawn.
    answered_at: Time,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    /// When it was last shown to be there.
    seen_at: Option<Time>,
    /// When it was last shown to be free to vote, by a vote or by its answer to the roll call.
    fit_at: Option<Time>,
    /// The question that it has not answered.
    question: Option<Question>,
}

#[derive(Clone, Copy)]
struct Question {
    /// The nonce, and when it was drawn. An abstention uses it up.
    nonce: Option<(u64, Time)>,
    asked_at: Time,
    repeat_at: Time,
}

impl Peer {
    fn is_fit_since(&self, at: Time) -> bool {
        self.fit_at.unwrap_or_default() >= at
    }

    fn was_fit(&self, span: Time, at: Time) -> bool {
        self.fit_at.is_some_and(|fit_at| at < fit_at + span)
    }
}

impl RollCall {
    pub(crate) fn new(nodes: usize) -> Self {
        Self {
            peers: vec![Peer::default(); nodes],
            called_at: Time::ZERO,
            is_open: false,
            recount_at: Time::ZERO,
            counted_at: Time::ZERO,
            answered_at: Time::ZERO,
        }
    }

    /// When the roll was last called.
    pub(crate) fn called_at(&self) -> Time {
        self.called_at
    }

    pub(crate) fn is_open(&self) -> bool {
        self.is_open
    }

    pub(crate) fn counted_at(&self) -> Time {
        self.counted_at
    }

    /// Begins a recount for a client that asked at this moment, unless one is under way or has just been.
    pub(crate) fn want_recount(&mut self, cx: &Context, asked_at: Time) {
        let is_free =
            self.counted_at == self.recount_at && cx.now >= self.recount_at + recount_pause(&cx.params);
        if is_free && self.recount_at < asked_at {
            self.recount_at = cx.now;
        }
    }

    /// Notes that a peer has run at some moment since `at`, by evidence that cannot be replayed.
    pub(crate) fn saw(&mut self, peer: NodeId, at: Time) {
        let seen_at = &mut self.peers[peer.index()].seen_at;
        *seen_at = (*seen_at).max(Some(at));
    }

    /// The same, by a vote that has just been read. It may have waited in the socket through a pause of this machine, so a
    /// recount takes it only if it came after the answer to one of that recount's probes.
    pub(crate) fn saw_vote(&mut self, peer: NodeId, now: Time) {
        if self.answered_at.max(self.counted_at) >= self.recount_at {
            self.saw_fit(peer, now);
        } else {
            self.saw(peer, now);
        }
    }

    /// The same, if it was free to vote then.
    fn saw_fit(&mut self, peer: NodeId, at: Time) {
        self.saw(peer, at);
        let Peer { fit_at, question, .. } = &mut self.peers[peer.index()];
        *fit_at = (*fit_at).max(Some(at));
        question.take_if(|question| question.asked_at <= at);
    }

    /// Returns whether the reply is to a probe of the roll call.
    pub(crate) fn on_probed(&mut self, from: NodeId, nonce: u64) -> bool {
        self.take_nonce(from, nonce).inspect(|&at| self.saw_fit(from, at)).is_some()
    }

    pub(crate) fn on_abstention(&mut self, from: NodeId, nonce: u64) {
        self.take_nonce(from, nonce).into_iter().for_each(|at| self.saw(from, at));
    }

    /// When the nonce was drawn, if it is the one that awaits this peer's answer.
    fn take_nonce(&mut self, from: NodeId, nonce: u64) -> Option<Time> {
        let question = self.peers[from.index()].question.as_mut()?;
        let (_, drawn_at) = question.nonce.take_if(|it| it.0 == nonce)?;
        self.answered_at = self.answered_at.max(drawn_at);
        Some(drawn_at)
    }

    /// Whether a peer has been asked in vain, and has not been free to vote in the `span` before `at`, or since. Or whether the
    /// last recount missed it.
    pub(crate) fn doubts(&self, peer: NodeId, span: Time, at: Time) -> bool {
        let peer = &self.peers[peer.index()];
        peer.question.is_some() && !peer.was_fit(span, at) || !peer.is_fit_since(self.counted_at)
    }

    /// Whether a peer has been seen in the `span` before `at`, or since.
    pub(crate) fn has_seen(&self, peer: NodeId, span: Time, at: Time) -> bool {
        self.peers[peer.index()].seen_at.is_some_and(|seen_at| at < seen_at + span)
    }

    /// Probes those of `listed` that have not lately been free to vote. The node's own answer may await its disk.
    pub(crate) fn call(&mut self, cx: &mut Context, dag: &Dag, listed: Vec<NodeId>, awaits_disk: bool) {
        let (now, mut room, mut is_awaited) = (cx.now, ROLL_CALL_PROBES_MAX, false);
        let wait = ROLL_CALL_WAIT + cx.timers.round_trip();
        self.called_at = now;
        let mut is_recounting = false;
        for peer in listed {
            let is_counted = self.peers[peer.index()].is_fit_since(self.recount_at);
            if peer == cx.me || is_counted && self.peers[peer.index()].was_fit(ROLL_CALL_AFTER, now) {
                continue;
            }
            let is_missing = !self.peers[peer.index()].was_fit(LIVE_FOR, now);
            let Peer { seen_at, question, .. } = &mut self.peers[peer.index()];
            // A roll call that ended before this question had had its tries has shown nothing. And a peer that has been
            // seen since, if only to abstain, may be free to vote by now.
            let is_moot =
                |it: &Question| it.repeat_at < it.asked_at + ROLL_CALL_WAIT || *seen_at >= Some(it.asked_at);
            question.take_if(|it| is_moot(it) && it.repeat_at + wait <= now);
            if room > 0 && question.is_none_or(|question| question.repeat_at <= now) {
                let new = || Question { nonce: None, asked_at: now, repeat_at: now };
                let Question { nonce, repeat_at, .. } = question.get_or_insert_with(new);
                (*repeat_at, room) = (now + PROBE_PAUSE, room - 1);
                let offices = dag.elections().iter().map(Election::office).collect();
                let (nonce, _) = *nonce.get_or_insert_with(|| (cx.rng.random(), now));
                let probe = Probe { nonce, sealed: dag.sealed(), offices, from: 0, known: Vec::new() };
                cx.outbox.send(peer, &Message::RollCall(probe));
            }
            let may_answer = question.is_none_or(|question| now < question.asked_at + wait);
            is_awaited |= is_missing && may_answer;
            is_recounting |= !is_counted && may_answer;
        }
        self.is_open = is_awaited || awaits_disk;
        if !is_recounting {
            self.counted_at = self.recount_at;
        }
    }
}

//! Flow control for all that this node asks of its peers: one window and one retransmission timer, which repair and
//! the fetch share, since their answers share the node's way in.
//!
//! Loss says nothing here, since a fifth of all datagrams may be lost on an idle link. Delay does. A far, busy or lying
//! peer delays its own answers, and only a queue on this node's link delays most of them. As in TCP Vegas, the window
//! grows while it is in use and answers are prompt, and shrinks by as much as a queue has lengthened the round trip.
//! The timer follows that round trip, so what only waits in the queue is not asked for again.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::NodeId;

use crate::Time;
use crate::timers::{Timers, retry_for};
use crate::tuning::*;
use crate::wire::vote::Slot;

pub(crate) struct Inflow {
    /// The datagrams that may be on their way.
    window: usize,
    /// When the window last held a request back, and when it was last cut.
    filled_at: Time,
    cut_at: Time,
    requests: BTreeMap<(NodeId, Subject), Request>,
    /// Who gave the latest answers, and how long each took. The newest is first.
    answers: VecDeque<(NodeId, Time)>,
    /// What over two thirds of those took at least.
    delay: Time,
    /// The same without a queue, and when there last was none.
    path: Time,
    clear_at: Time,
}

/// What a peer is asked for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Shards(Slot),
    /// Of the piece that starts at this index.
    Fragments(u64),
}

struct Request {
    sent_at: Time,
    /// When the latest part of its answer came.
    heard_at: Option<Time>,
    awaited: usize,
    /// Whether an answer may be to an earlier request, and so cannot be timed. This is Karn's rule.
    is_repeat: bool,
}

impl Inflow {
    pub(crate) fn new() -> Self {
        Self {
            window: WINDOW_FIRST,
            filled_at: Time::ZERO,
            cut_at: Time::ZERO,
            requests: BTreeMap::new(),
            answers: VecDeque::new(),
            delay: Time::ZERO,
            path: Time::MAX,
            clear_at: Time::ZERO,
        }
    }

    /// The round trip without any queue.
    pub(crate) fn path(&self) -> Time {
        self.path.min(self.delay)
    }

    /// Whether answers wait in a queue. This node's own wait for the processor is none, as asking for less would not cure it.
    pub(crate) fn has_queue(&self, timers: &Timers) -> bool {
        self.delay > self.prompt(timers)
    }

    fn prompt(&self, timers: &Timers) -> Time {
        self.path() * crate::knob("PM", 10) / 8 + Time::from_millis(crate::knob("Q", 50).into()) + timers.lateness()
    }

    /// The unit of every wait for an answer.
    pub(crate) fn retry(&self, timers: &Timers) -> Time {
        if crate::knob("RTO", 1) == 0 { return timers.retry(); }
        timers.retry().max(retry_for(self.delay))
    }

    /// Whether a peer gave one of the latest answers. This node chose whom to ask, so liars cannot crowd those.
    pub(crate) fn has_answered(&self, peer: NodeId) -> bool {
        self.answers.iter().any(|&(from, _)| from == peer)
    }

    pub(crate) fn window(&self) -> usize {
        self.window
    }

    /// How many of so many datagrams the window has room for.
    pub(crate) fn room_for(&mut self, datagrams: usize, timers: &Timers, now: Time) -> usize {
        let retry = self.retry(timers);
        // An overdue request is kept for a while, since its late answer is the first sign of a queue.
        self.requests.retain(|_, request| now < request.due_at(retry) + QUEUE_HISTORY);
        let on_their_way = self.requests.values().filter(|request| now < request.due_at(retry));
        let room = self.window.saturating_sub(on_their_way.map(|request| request.awaited).sum());
        if room < datagrams {
            self.filled_at = now;
        }
        room.min(datagrams)
    }

    /// When what is left of the answer to a request counts as lost. `None` if nothing is left.
    pub(crate) fn due_at(&self, peer: NodeId, subject: Subject, timers: &Timers) -> Option<Time> {
        self.requests.get(&(peer, subject)).map(|request| request.due_at(self.retry(timers)))
    }

    /// Notes a request for so many datagrams.
    pub(crate) fn asked(&mut self, peer: NodeId, subject: Subject, awaited: usize, now: Time) {
        let is_repeat = self.requests.contains_key(&(peer, subject));
        self.requests.insert((peer, subject), Request { sent_at: now, heard_at: None, awaited, is_repeat });
    }

    /// Notes that the rest of an answer has turned out to be so many datagrams.
    pub(crate) fn revise(&mut self, peer: NodeId, subject: Subject, awaited: usize) {
        self.requests.entry((peer, subject)).and_modify(|request| request.awaited = awaited);
    }

    /// Notes one datagram of an answer.
    pub(crate) fn arrived(&mut self, peer: NodeId, subject: Subject, timers: &Timers, now: Time) {
        let Some(request) = self.requests.get_mut(&(peer, subject)) else { return };
        let is_timed = request.heard_at.replace(now).is_none() && !request.is_repeat;
        let sent_at = request.sent_at;
        request.awaited = request.awaited.saturating_sub(1);
        if request.awaited == 0 {
            self.requests.remove(&(peer, subject));
        }
        if is_timed && (crate::knob("RS", 1) == 1 || matches!(subject, Subject::Fragments(_))) {
            self.answered(peer, sent_at, timers, now);
        }
        let is_prompt = self.answers.front().is_some_and(|&(_, took)| took <= self.prompt(timers));
        if (is_prompt && !self.has_queue(timers) || crate::knob("WIN", 1) == 0) && now < self.filled_at + self.retry(timers) {
            let most = WINDOW_MAX * (1 + self.path().as_millis() as usize / 100);
            self.window = most.min(self.window + 1);
        }
    }

    /// Times the answer to a request or a probe that was sent then.
    pub(crate) fn answered(&mut self, peer: NodeId, sent_at: Time, timers: &Timers, now: Time) {
        self.answers.truncate(ANSWERS_MAX - 1);
        self.answers.push_front((peer, now - sent_at));
        let mut delays = Vec::from_iter(self.answers.iter().map(|&(_, took)| took));
        delays.sort_unstable();
        // Liars can be slow, and neighbours behind the same narrow link are quick. Neither are so many.
        self.delay = delays[(delays.len() - 1) / 3];
        self.path = self.path();
        if self.has_queue(timers) && now >= self.clear_at + Time::from_millis(crate::knob("LIFE", 4000).into()) {
            // A queue would have drained by now.
            self.path = self.delay;
        }
        if !self.has_queue(timers) {
            self.clear_at = now;
        } else if sent_at > self.cut_at && crate::knob("WIN", 1) == 1 {
            let kept = (self.prompt(timers) - QUEUE_MIN / 2).div_duration_f64(self.delay);
            self.window = (crate::knob("WMIN", 8) as usize).max((self.window as f64 * kept) as usize);
            self.cut_at = now;
        }
    }
}

impl Request {
    fn due_at(&self, retry: Time) -> Time {
        match self.heard_at {
            // The parts of an answer leave together.
            Some(heard_at) => heard_at + retry * crate::knob("GAP", 2) / 4,
            None => self.sent_at + retry * 3 / 2 + QUEUE_MIN,
        }
    }
}

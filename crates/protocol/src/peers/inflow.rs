//! Flow control for all that this node asks of its peers: one window and one retransmission timer, which repair and
//! the fetch share, since their answers share the node's downlink.
//!
//! Loss says nothing here, since a fifth of all datagrams may be lost on an idle link. Delay does. A far, busy or lying
//! peer delays its own answers, and only a queue on this node's link delays most of them. The window doubles with each
//! round trip while it is in use and answers are prompt. A queue shows the link's rate, and as in TCP Westwood the window
//! is then set from that. The timer follows the delay, so what only waits in the queue is not asked for again.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::NodeId;

use crate::timers::{Timers, retry_for};
use crate::tuning::*;
use crate::wire::vote::Slot;
use crate::{PAYLOAD_BYTES_MAX, Time};

pub(crate) struct Inflow {
    /// The datagrams that may be on their way. Shards and fragments each fill about one.
    window: usize,
    /// When there last was a queue. Once one has shown the rate, the window grows only as far as arrivals bear it out.
    queued_at: Option<Time>,
    /// When the window last held a request back.
    filled_at: Option<Time>,
    /// The bytes that came in each span of the last seconds, asked for or not. The link can carry the most of those.
    received: VecDeque<(Time, usize)>,
    requests: BTreeMap<Subject, Request>,
    /// The latest replies to probes, newest first. Shards and history are not timed, since they wait at their senders too.
    answers: VecDeque<Answer>,
    /// What over two thirds of those took at least.
    delay: Time,
    /// The same without a queue, and when there last was none.
    path: Time,
    clear_at: Time,
}

/// What a node asks for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    /// From many peers at once.
    Shards(Slot),
    /// From this peer, of the piece that starts at this index.
    Fragments(NodeId, u64),
}

struct Answer {
    peer: NodeId,
    sent_at: Time,
    /// Its round trip, and the same less its wait on the way out.
    trip: Time,
    took: Time,
}

struct Request {
    sent_at: Time,
    has_answer: bool,
    /// When the latest datagram came of its answer, or of one that was ahead of it.
    moved_at: Time,
    awaited: usize,
}

impl Inflow {
    pub(crate) fn new() -> Self {
        Self {
            window: WINDOW_FIRST,
            queued_at: None,
            filled_at: None,
            received: VecDeque::new(),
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

    /// Whether answers wait in a queue.
    pub(crate) fn has_queue(&self, timers: &Timers) -> bool {
        self.delay > prompt(self.path(), timers)
    }

    /// Whether the link has had no queue for some seconds, and so has room for spare shards and copies.
    pub(crate) fn has_headroom(&self, now: Time) -> bool {
        self.queued_at.is_none_or(|at| now >= at + SAMPLE_LIFE)
    }

    /// Whether the answers to what was asked since then rule out a queue on such a path. One that overflows may let none through.
    pub(crate) fn is_clear_since(&self, since: Time, path: Time, timers: &Timers) -> bool {
        let answers = || self.answers.iter().filter(|answer| answer.sent_at >= since);
        3 * answers().filter(|answer| answer.took <= prompt(path, timers)).count() >= answers().count().max(1)
    }

    /// Whether the answers that have come since then took different times, as they do in a queue and not on a long path.
    pub(crate) fn is_uneven_since(&self, since: Time) -> bool {
        let delays = self.answers.iter().filter(|it| it.sent_at + it.took >= since).map(|it| it.trip);
        delays.clone().max() > delays.min().map(|least| least * 33 / 32)
    }

    /// The unit of every wait for an answer. Liars that happen to have given most answers can stretch it only so far.
    pub(crate) fn retry(&self, timers: &Timers) -> Time {
        retry_for(self.delay).clamp(timers.retry(), timers.retry() + QUEUE_HISTORY)
    }

    /// Whether a peer gave one of the latest answers. This node chose whom to ask, so liars cannot crowd those.
    pub(crate) fn has_answered(&self, peer: NodeId) -> bool {
        self.answers.iter().any(|answer| answer.peer == peer)
    }

    /// Whether the window has held a request back since then.
    pub(crate) fn was_full_since(&self, since: Time) -> bool {
        self.filled_at >= Some(since)
    }

    pub(crate) fn window(&self) -> usize {
        self.window
    }

    /// How many more datagrams may be asked for.
    pub(crate) fn room(&mut self, timers: &Timers, now: Time) -> usize {
        let retry = self.retry(timers);
        // An overdue request is kept for a while, since its late answer still shows the link's rate.
        self.requests.retain(|_, request| now < request.due_at(retry) + QUEUE_HISTORY);
        let in_flight = self.requests.values().filter(|request| request.is_in_flight(retry, now));
        self.window.saturating_sub(in_flight.map(|request| request.awaited).sum())
    }

    /// How many of so many datagrams the window has room for.
    pub(crate) fn room_for(&mut self, datagrams: usize, timers: &Timers, now: Time) -> usize {
        let room = self.room(timers, now);
        if room < datagrams {
            self.filled_at = Some(now);
        }
        room.min(datagrams)
    }

    /// When what is left of the answer to a request counts as lost. `None` if nothing is left.
    pub(crate) fn due_at(&self, subject: Subject, timers: &Timers) -> Option<Time> {
        let request = self.requests.get(&subject).filter(|request| request.awaited > 0)?;
        Some(request.due_at(self.retry(timers)))
    }

    /// Until when more of an answer is likely to come, since it or an earlier one has just been arriving.
    pub(crate) fn flowing_until(&self, subject: Subject, timers: &Timers) -> Time {
        let retry = self.retry(timers);
        let until = |request: &Request| (request.moved_at + retry / 4).min(request.sent_at + retry * 3);
        self.requests.get(&subject).map_or(Time::ZERO, until)
    }

    /// Notes any datagram from a peer.
    pub(crate) fn received(&mut self, bytes: usize, now: Time) {
        match self.received.back_mut().filter(|(since, _)| now < *since + RATE_SPAN) {
            Some((_, sum)) => *sum += bytes,
            None => self.received.push_back((now, bytes)),
        }
        while self.received.pop_front_if(|(since, _)| *since + SAMPLE_LIFE < now).is_some() {}
    }

    /// Notes a request for so many datagrams.
    pub(crate) fn asked(&mut self, subject: Subject, awaited: usize, now: Time) {
        let request = Request { sent_at: now, has_answer: false, moved_at: now, awaited };
        self.requests.insert(subject, request);
    }

    /// Notes that the rest of an answer has turned out to be so many datagrams.
    pub(crate) fn revise(&mut self, subject: Subject, awaited: usize) {
        self.requests.entry(subject).and_modify(|request| request.awaited = awaited);
    }

    /// Notes one datagram of an answer.
    pub(crate) fn arrived(&mut self, subject: Subject, timers: &Timers, now: Time) {
        let Some(request) = self.requests.get_mut(&subject) else { return };
        let sent_at = request.sent_at;
        request.has_answer = true;
        request.moved_at = now;
        request.awaited = request.awaited.saturating_sub(1);
        if request.awaited == 0 {
            self.requests.remove(&subject);
        }
        let retry = self.retry(timers);
        for later in self.requests.values_mut() {
            if later.sent_at >= sent_at && later.is_in_flight(retry, now) {
                later.moved_at = now;
            }
        }
        self.resize(timers, now);
    }

    /// Sets the window by the rate at which answers come. It leaves a short queue, so that the link never stands idle.
    fn resize(&mut self, timers: &Timers, now: Time) {
        let horizon = prompt(self.path(), timers) + QUEUE_MIN * 3;
        let most = self.received.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0) / PAYLOAD_BYTES_MAX;
        let carried = (most as f64 * horizon.div_duration_f64(RATE_SPAN)) as usize;
        if self.has_queue(timers) {
            // A path that has turned longer delays all answers alike, and asking for less would only slow the node down.
            let is_path = !self.is_uneven_since(Time::ZERO);
            self.window =
                if is_path { self.window.max(WINDOW_FIRST) } else { carried.clamp(WINDOW_MIN, self.window) };
        } else if self.was_full_since(now.saturating_sub(horizon))
            && (self.queued_at.is_none() || self.window < 3 * carried)
        {
            self.window += 1;
        }
    }

    /// Times the reply to a probe, which waited so long on its way out.
    pub(crate) fn answered(
        &mut self,
        peer: NodeId,
        sent_at: Time,
        on_way_out: Time,
        timers: &Timers,
        now: Time,
    ) {
        // No peer gives more than a third of the answers, or a liar could save up its own and hand them in together.
        let mut own = (0..self.answers.len()).filter(|&at| self.answers[at].peer == peer);
        self.answers.remove(own.nth(ANSWERS_MAX / 3 - 1).unwrap_or(ANSWERS_MAX - 1));
        self.answers.retain(|answer| now < answer.sent_at + answer.took + SAMPLE_LIFE);
        self.answers.push_front(Answer {
            peer,
            sent_at: sent_at + on_way_out,
            trip: now - sent_at,
            took: now - sent_at - on_way_out,
        });
        let mut delays = Vec::from_iter(self.answers.iter().map(|answer| answer.took));
        delays.sort_unstable();
        // Liars can be slow, and neighbours behind the same narrow link are quick. Neither are so many.
        self.delay = delays[(delays.len() - 1) / 3];
        self.path = self.path();
        if self.has_queue(timers) && now >= self.clear_at + SAMPLE_LIFE {
            // A queue would have drained by now, unless pushes keep it standing.
            self.path = self.delay;
        }
        if self.has_queue(timers) {
            self.queued_at = Some(now);
        } else {
            self.clear_at = now;
        }
    }
}

/// The longest that an answer takes without a queue. Asking for less would cure neither a wait for the processor nor a
/// delay that most peers have too.
fn prompt(path: Time, timers: &Timers) -> Time {
    let path = path.max(timers.trip.of_peers().min(timers.round_trip()));
    path * 5 / 4 + QUEUE_MIN + timers.lateness()
}

impl Request {
    fn due_at(&self, retry: Time) -> Time {
        // The parts of an answer leave together, and follow those of earlier answers through any queue.
        let after_gap = self.moved_at + retry / 4;
        if self.has_answer { after_gap } else { after_gap.max(self.sent_at + retry * 5 / 4 + QUEUE_MIN) }
    }

    /// Whether it takes up room in the window. An answer that drips does so for a while only.
    fn is_in_flight(&self, retry: Time, now: Time) -> bool {
        now < self.due_at(retry).min(self.sent_at + (retry + QUEUE_MIN) * 3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Context;

    fn answer(cx: &mut Context, peers: impl IntoIterator<Item = u16>, took_ms: u64) {
        for peer in peers {
            cx.inflow.answered(
                NodeId(peer),
                cx.now - Time::from_millis(took_ms),
                Time::ZERO,
                &cx.timers,
                cx.now,
            );
        }
    }

    /// A node whose six peers have answered in 40 ms.
    fn near() -> Context {
        let mut cx = Context::first_of_seven(Time::from_secs(10));
        answer(&mut cx, 1..7, 40);
        cx
    }

    /// A radio modem passes 100 datagrams a second, so the second piece waits behind the first for half a second.
    #[test]
    fn a_queue_cuts_the_window_to_the_rate_and_is_not_taken_for_loss() {
        let mut cx = near();
        let [first, second] = [0, 512].map(|start| Subject::Fragments(NodeId(1), start));
        cx.inflow.asked(first, 48, cx.now);
        cx.inflow.asked(second, 48, cx.now);
        (1..7).chain(1..7).for_each(|peer| answer(&mut cx, [peer], 190 + 4 * u64::from(peer)));
        (0..25).for_each(|_| cx.inflow.received(PAYLOAD_BYTES_MAX, cx.now - RATE_SPAN));
        for _ in 0..48 {
            cx.now += Time::from_millis(10);
            cx.inflow.received(PAYLOAD_BYTES_MAX, cx.now);
            cx.inflow.arrived(first, &cx.timers, cx.now);
            assert!(cx.inflow.due_at(second, &cx.timers) > Some(cx.now));
            assert_eq!(cx.inflow.room_for(48, &cx.timers, cx.now), 0);
        }
        assert!((20..30).contains(&cx.inflow.window()), "{}", cx.inflow.window());
    }

    #[test]
    fn liars_that_hand_in_late_answers_together_feign_no_queue() {
        let mut cx = near();
        answer(&mut cx, [5, 6].repeat(20), 800);
        assert!(cx.inflow.has_headroom(cx.now));
    }

    #[test]
    fn one_neighbour_behind_the_same_link_hides_no_queue() {
        let mut cx = near();
        answer(&mut cx, (2..7).chain(2..7), 800);
        answer(&mut cx, [1, 1], 1);
        assert!(cx.inflow.has_queue(&cx.timers));
    }
}

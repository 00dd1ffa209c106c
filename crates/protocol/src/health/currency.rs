//! When the log was last shown to hold all that the valley had sealed. It decides what clients are told, and never a vote.
//!
//! A seal bears no time, so no seal can show that. While clients ask, the node *polls* its peers with a new nonce, and each
//! names its *height*: the newest round whose seal may exist with its vote. A seal that existed when the nonce was drawn
//! was signed by a quorum, which shares a correct node with any quorum that answers. So a log that has reached the heights
//! of a quorum holds that seal's entries, however late the answers came, and whatever liars said. A liar that names too
//! great a height is only left out of that quorum.
//!
//! That shows nothing of later seals, so a client waits for a poll that began after it asked. All who wait share the next.
//!
//! A poll is a [`Hello`]. An older program takes it for a starting node's, and names a height that is no lower.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use tidewatch_proof::{NodeId, Round};

use crate::Time;
use crate::context::Context;
use crate::tuning::*;
use crate::wire::message::{Answer, Hello, Message};

#[derive(Default)]
pub(crate) struct Currency {
    /// When the newest poll began whose heights the log has reached.
    current_at: Option<Time>,
    /// When the newest poll began to which a quorum named no round that the node has not seen begin. That needs no seal.
    answered_at: Option<Time>,
    /// The polls since the current one, oldest first. A log that is a moment behind reaches one after the next has begun.
    polls: VecDeque<Poll>,
    /// Whether a client has asked since the last poll began, and when the next may begin.
    is_wanted: bool,
    begin_at: Time,
    /// When a round may next be called for a poll that is overdue.
    call_at: Time,
    /// The peers that have yet to be asked in this pass, when the next of them are, and when another pass may begin.
    unasked: Vec<NodeId>,
    batch_at: Time,
    pass_at: Time,
}

struct Poll {
    nonce: [u8; 16],
    began_at: Time,
    /// The newest round that had begun by then, and so will be sealed.
    begun: Round,
    /// The lowest height that each node has named since then.
    heights: BTreeMap<NodeId, Round>,
}

impl Poll {
    fn has_quorum_up_to(&self, round: Round, quorum: usize) -> bool {
        self.heights.len() >= quorum && self.heights.values().filter(|&&it| it <= round).count() >= quorum
    }
}

impl Currency {
    pub(crate) fn current_at(&self) -> Option<Time> {
        self.current_at
    }

    pub(crate) fn answered_at(&self) -> Option<Time> {
        self.answered_at.max(self.current_at)
    }

    pub(crate) fn is_polling(&self) -> bool {
        !self.polls.is_empty()
    }

    pub(crate) fn give_up(&mut self) {
        self.polls.clear();
    }

    /// `now` if the pace lets a poll begin at once, and else when the last one began.
    pub(crate) fn prompt_poll_at(&self, now: Time) -> Time {
        let last = self.polls.back().map(|poll| poll.began_at).or(self.current_at);
        last.filter(|_| now < self.begin_at).unwrap_or(now)
    }

    /// An answer counts for the earlier polls too, since it was given after they began.
    /// A node that has forgotten its votes cannot speak for them.
    pub(crate) fn on_answer(&mut self, from: NodeId, answer: Answer) {
        let answered = self.polls.iter().position(|poll| answer.sound && poll.nonce == answer.nonce);
        for poll in self.polls.iter_mut().take(answered.map_or(0, |index| index + 1)) {
            let height = poll.heights.entry(from).or_insert(answer.height);
            *height = answer.height.min(*height);
        }
    }

    /// Notes that a client has waited since `asked_at`.
    pub(crate) fn want(&mut self, cx: &mut Context, asked_at: Time) {
        if self.polls.back().map(|poll| poll.began_at).or(self.current_at) < Some(asked_at) {
            self.is_wanted = true;
            cx.after(self.begin_at.saturating_sub(cx.now));
        }
    }

    /// Begins a poll if one is wanted and its time has come, and returns its nonce.
    pub(crate) fn begin(&mut self, cx: &mut Context, begun: Round) -> Option<[u8; 16]> {
        if !self.is_wanted || !cx.is_due(self.begin_at) {
            return None;
        }
        self.is_wanted = false;
        self.begin_at = self.begin_at.max(cx.now.saturating_sub(POLL_PAUSE_MAX)) + poll_pause(cx);
        let nonce = cx.rng.random();
        self.polls.push_back(Poll { nonce, began_at: cx.now, begun, heights: BTreeMap::new() });
        self.pass_at = cx.now;
        Some(nonce)
    }

    /// Notes that the log holds all that was sealed up to this round.
    pub(crate) fn reach(&mut self, cx: &Context, round: Round) {
        let is_answered = |poll: &&Poll| poll.has_quorum_up_to(poll.begun.max(round), cx.params.quorum());
        self.answered_at = self.answered_at.max(self.polls.iter().rfind(is_answered).map(|it| it.began_at));
        if let Some(index) = self.polls.iter().rposition(|it| it.has_quorum_up_to(round, cx.params.quorum()))
        {
            self.current_at = Some(self.polls[index].began_at);
            self.polls.drain(..=index);
        }
        self.polls.retain(|poll| cx.now < poll.began_at + BEHIND_MAX + poll_time(cx));
    }

    /// Whether to call a round now. Peers may have named one that too few have entered, and it shows whether the valley can
    /// seal at all.
    pub(crate) fn calls(&mut self, cx: &mut Context) -> bool {
        let Some(oldest) = self.polls.front() else { return false };
        let is_due = cx.is_due(self.call_at.max(oldest.began_at + cx.timers.round_trip() + POLL_CALL_AFTER));
        if is_due {
            self.call_at = cx.after(POLL_CALL_AFTER);
        }
        is_due
    }

    /// Asks the next few peers that have not answered, until a quorum names no round but those that are sealed, or had
    /// begun before the poll. Liars that name a later one must not end the asking.
    pub(crate) fn ask(&mut self, cx: &mut Context, sealed: Round) {
        let quorum = cx.params.quorum();
        let open = self.polls.back().filter(|poll| !poll.has_quorum_up_to(poll.begun.max(sealed), quorum));
        let Some(Poll { nonce, heights, .. }) = open else { return self.unasked.clear() };
        if self.unasked.is_empty() && cx.is_due(self.pass_at) {
            self.unasked.extend(cx.peers.all().filter(|&peer| peer != cx.me));
            // Each node begins elsewhere, so that the same peers do not answer all the polls.
            let first = cx.me.index().min(self.unasked.len());
            self.unasked.rotate_left(first);
            self.pass_at = cx.after(POLL_PASS_PAUSE.max(cx.timers.round_trip() / 2));
        }
        if !self.unasked.is_empty() && cx.is_due(self.batch_at) {
            self.unasked.retain(|peer| !heights.contains_key(peer));
            let batch = self.unasked.drain(..self.unasked.len().min(POLL_BATCH_MAX));
            cx.outbox.send_all(batch, &Message::Hello(Hello::poll(*nonce, sealed)));
            self.batch_at = cx.after(POLL_BATCH_PAUSE);
        }
    }
}

/// How long the valley's size and distances can make a client wait for a poll.
pub(crate) fn poll_time(cx: &Context) -> Time {
    poll_pause(cx) + (cx.timers.round_trip() * POLL_TRIPS).min(POLL_TRIPS_TIME_MAX)
}

fn poll_pause(cx: &Context) -> Time {
    (POLL_PAUSE_PER_PEER * (cx.params.nodes as u32 - 1)).min(POLL_PAUSE_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every one of the 666 peers that are up must answer, over a round trip of 100 ms that loses 20% each way.
    #[test]
    fn a_bare_quorum_of_a_thousand_nodes_answers_a_poll_within_3_s() {
        let (ms, mut cx) = (Time::from_millis, Context::first_of(1_000, Time::ZERO));
        for run in 0..20 {
            let (mut currency, mut answers, began_at) =
                (Currency::default(), VecDeque::new(), ms(10_000 * run));
            cx.now = began_at;
            while currency.current_at.is_none() {
                let answer = |nonce| Answer { nonce, sound: true, sealed: 0, height: 0 };
                currency.want(&mut cx, began_at);
                currency
                    .begin(&mut cx, 0)
                    .into_iter()
                    .for_each(|nonce| currency.on_answer(cx.me, answer(nonce)));
                currency.ask(&mut cx, 0);
                let mut sent = Vec::new();
                cx.outbox.flush(cx.now, Time::ZERO, &mut cx.congestion, &mut sent);
                for (peer, payload) in sent {
                    let [Message::Hello(hello)] = Message::decode_all(&payload).unwrap()[..] else {
                        panic!()
                    };
                    if peer.index() < cx.params.quorum() && cx.rng.random_bool(0.64) {
                        answers.push_back((cx.now + ms(100), peer, hello.nonce));
                    }
                }
                while let Some((_, peer, nonce)) = answers.pop_front_if(|it| it.0 <= cx.now) {
                    currency.on_answer(peer, answer(nonce));
                }
                currency.reach(&cx, 0);
                cx.now += ms(10);
                assert!(cx.now < began_at + ms(3_000), "run {run}");
            }
        }
    }
}

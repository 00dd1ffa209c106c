//! Keeping up over a link that is too thin for the rounds.
//!
//! Peers push shards, votes and certificates at their own rates, and those take several times the bytes of the log. If they
//! overrun a node's link, its fetch gets no more through than they do. Such a node *hushes*: it asks its peers to pass
//! over it, takes no part in the rounds, and only fetches the log.
//!
//! It does so only while the valley seals without it, and only once its whole panel has failed to answer promptly. Any
//! correct peer's prompt reply rules out a queue, so liars cannot hush a node by keeping vertices from it.

use tidewatch_proof::Round;

use crate::Time;
use crate::context::Context;
use crate::sync::probe::Prober;
use crate::tuning::{
    HUSH_EVERY, HUSH_STALL_MAX, HUSH_TAIL, HUSH_TRIAL, HUSH_WAIT_MIN, ONE_HOP_NODES_MAX, REPAIR_ROUND_TRIPS,
};
use crate::wire::message::Message;

#[derive(Default)]
pub(crate) struct Hush {
    /// When the panel was asked during the present fetch, or when that fetch began, if the node was hushed already.
    asked_at: Option<Time>,
    began_at: Time,
    until: Time,
    sent_at: Time,
}

impl Hush {
    pub(crate) fn is_on(&self, now: Time) -> bool {
        now < self.until
    }

    /// Begins, renews or ends the hush. The newest seal is of round `sealed`, and came at `sealed_at`.
    pub(crate) fn step(
        &mut self,
        cx: &mut Context,
        prober: &mut Prober,
        is_fetching: bool,
        sealed: Round,
        sealed_at: Time,
    ) {
        let is_idle = !is_fetching && !self.is_on(cx.now);
        if is_idle || cx.params.nodes > ONE_HOP_NODES_MAX || cx.is_due(sealed_at + HUSH_STALL_MAX) {
            *self = Self::default();
            return;
        }
        let is_on = self.is_on(cx.now);
        if !is_on {
            self.began_at = cx.now;
        } else if cx.now >= self.began_at + HUSH_TRIAL {
            cx.timers.accept_steady_delay();
        }
        self.asked_at.take_if(|at| !is_fetching || !is_on && cx.timers.has_prompt_reply_since(*at));
        if is_fetching && self.asked_at.is_none() && (is_on || prober.ask_panel(cx)) {
            self.asked_at = Some(cx.now);
        }
        if self
            .asked_at
            .is_some_and(|at| cx.is_due(at + HUSH_WAIT_MIN + cx.timers.calm_trip() * REPAIR_ROUND_TRIPS))
        {
            self.until = cx.now + HUSH_TAIL;
        }
        if !cx.is_due(self.until) && cx.is_due(self.sent_at + HUSH_EVERY) {
            self.sent_at = cx.after(HUSH_EVERY) - HUSH_EVERY;
            cx.outbox.send_all(cx.peers.all(), &Message::Hush(sealed));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::NodeId;

    use super::*;

    /// Whether a node ever hushes in two seconds of fetching. One peer may reply promptly, and seals may stop.
    fn hushes(has_prompt_peer: bool, are_seals_coming: bool) -> bool {
        let (ms, start) = (Time::from_millis, Time::from_secs(10));
        let (mut cx, mut prober, mut hush) =
            (Context::first_of_seven(start), Prober::default(), Hush::default());
        (1..200).any(|step| {
            cx.now = start + ms(10 * step);
            if has_prompt_peer {
                cx.timers.measured(NodeId(1), ms(20), ms(20), cx.now);
            }
            let sealed_at = if are_seals_coming { cx.now } else { Time::ZERO };
            hush.step(&mut cx, &mut prober, true, step, sealed_at);
            hush.is_on(cx.now)
        })
    }

    #[test]
    fn a_slow_fetch_hushes_no_node_that_one_peer_answers_promptly_or_that_the_quorum_may_need() {
        assert_eq!([hushes(false, true), hushes(true, true), hushes(false, false)], [true, false, false]);
    }
}

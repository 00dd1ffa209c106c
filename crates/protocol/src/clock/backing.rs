//! How far the peers' clocks bear out this node's own, while the log has no time to check that by.
//!
//! A node asks only while it withholds its echo from an order, which its own clock may wrongly take for expired.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_proof::{NodeId, Params};

use crate::Time;
use crate::context::Context;
use crate::tuning::{HELLOS_MAX, PROBE_PAUSE};
use crate::wire::message::Message;

#[derive(Default)]
pub(crate) struct Backing {
    token: Option<u64>,
    ask_at: Time,
    /// What each peer's clock has read, and when that became known.
    answers: BTreeMap<NodeId, (Time, Time)>,
}

impl Backing {
    /// Asks some peers, if that is due. Clocks can be set, so it also asks those that have answered.
    pub(crate) fn ask(&mut self, cx: &mut Context) {
        if cx.is_due(self.ask_at) {
            let token = *self.token.get_or_insert_with(|| cx.rng.random());
            let asked = cx.peers.all().choose_multiple(&mut cx.rng, HELLOS_MAX);
            cx.outbox.send_all(asked, &Message::AskClock(token));
            self.ask_at = cx.after(PROBE_PAUSE);
        }
    }

    pub(crate) fn on_answer(&mut self, now: Time, from: NodeId, token: u64, unix_ms: Option<u64>) {
        if self.token == Some(token) {
            self.answers.insert(from, (Time::from_millis(unix_ms.unwrap_or(0)), now));
        }
    }

    /// The latest time that its own clock and those of f peers have all reached. Until the rest of a quorum has answered,
    /// its own stands. Those answers hold f from correct peers, so liars alone cannot overrule it.
    pub(crate) fn bear_out(&self, params: &Params, own: Time, now: Time) -> Time {
        if self.answers.len() + 1 < params.quorum() {
            return own;
        }
        let mut clocks =
            Vec::from_iter(self.answers.values().map(|&(read, at)| read.saturating_add(now - at)));
        clocks.sort_unstable();
        clocks.iter().rev().take(params.faults()).copied().fold(own, Time::min)
    }
}

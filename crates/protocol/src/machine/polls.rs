//! Gives `health::currency` the node's own heights, and answers the polls of peers.

use tidewatch_proof::NodeId;

use super::Machine;
use crate::tuning::BEHIND_MAX;
use crate::wire::message::{Answer, Hello, Message};
use crate::wire::vote::Certificate;
use crate::{Phase, Rejected};

impl Machine {
    /// Begins a poll, if one is due, and gives this node's own answer.
    pub(super) fn begin_poll(&mut self) {
        if self.currency.calls(&mut self.cx) {
            self.demand.want_seal();
        }
        let begun = self.pace.entered().max(self.dag.top());
        let Some(nonce) = self.currency.begin(&mut self.cx, begun) else { return };
        self.currency.on_answer(self.cx.me, self.poll_answer(nonce));
    }

    /// Answers a peer's poll, with a newer seal if there is one.
    pub(super) fn on_poll(&mut self, from: NodeId, hello: Hello) -> Result<(), Rejected> {
        let seal = self.dag.seal().filter(|_| self.dag.sealed() > hello.sealed);
        let seal = seal.map(|held| Message::Certificate(held.aggregate().clone()));
        let answer = Message::Answer(self.poll_answer(hello.nonce));
        self.cx.reply(from, seal.into_iter().chain([answer]))
    }

    /// Dates the log by the answers so far, and asks for those that are missing.
    pub(super) fn poll_peers(&mut self) {
        if !self.currency.is_polling() {
            return;
        }
        let sealed = self.dag.sealed();
        let Some(logged) = self.storage.seal().map(|seal| seal.head) else {
            return self.currency.give_up();
        };
        // Missing rounds with no entries do not count.
        let is_level =
            self.dag.seal().and_then(Certificate::to_seal).is_some_and(|it| it.head.size <= logged.size);
        self.currency.reach(&self.cx, if is_level { sealed } else { logged.round });
        // In a cut or an outage, asking would only add to the traffic.
        if self.lag.age_after(sealed, self.cx.now) < BEHIND_MAX {
            self.currency.ask(&mut self.cx, sealed);
        }
    }

    /// A node that has yet to rejoin may have started from an old disk, which lacks some of its votes.
    fn poll_answer(&self, nonce: [u8; 16]) -> Answer {
        let sound = self.rejoin.is_sound() && self.rejoin.phase() == Phase::Serving;
        Answer { nonce, sound, sealed: self.dag.sealed(), height: self.voted() }
    }
}

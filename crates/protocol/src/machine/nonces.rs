//! Routes between the two halves of `freshness`, which meet in this node when it is an author.

use rand::Rng;
use tidewatch_proof::{NodeId, Round};

use super::Machine;
use crate::freshness::asker::Standing;
use crate::peers::outbox::Reply;
use crate::safety::ledger::Logged;
use crate::safety::order::OVERLAP;
use crate::tuning::{BEHIND_MAX, NONCE_REPEAT};
use crate::wire::message::{Message, Path};
use crate::{Phase, Time, aggregation};

impl Machine {
    /// Takes one of the messages about nonces.
    pub(super) fn on_nonces(&mut self, from: NodeId, message: Message) {
        let is_author = |node| self.dag.elections().iter().any(|it| it.office().author == Some(node));
        match message {
            Message::Nonces(root) if is_author(self.cx.me) => self.freshness.carrier.on_offer(from, root),
            Message::NonceCall(round) if round > self.pace.entered() => {
                let round = round.min(*self.window().end());
                self.demand.call_for_nonces(&mut self.cx, from, round);
            }
            Message::WantPath(first) => {
                if let Some(path) = self.freshness.carrier.on_want(from, first) {
                    self.send_path(from, path);
                }
            }
            Message::Path(path) if is_author(from) => self.freshness.asker.on_path(from, path),
            Message::NoncePlea(round) => self.on_nonce_plea(from, round),
            _ => {}
        }
    }

    /// Offers the nonces that wait. It comes before the round is entered, so that the offers leave ahead of the call.
    pub(super) fn offer_nonces(&mut self) {
        self.freshness.asker.expire(self.cx.now);
        let own = self.rejoin.nonce_to_log(self.cx.now).filter(|_| !self.cx.is_sync_only);
        own.into_iter().for_each(|nonce| self.freshness.asker.add(nonce, self.cx.now));
        // In a cut or an outage, asking would only add to the traffic.
        if self.freshness.asker.is_idle()
            || self.phase() != Phase::Serving && own.is_none()
            || self.lag.age_after(self.dag.sealed(), self.cx.now) >= BEHIND_MAX
        {
            return;
        }
        let authors = Vec::from_iter(self.dag.elections().iter().filter_map(|it| it.office().author));
        let standing =
            Standing { authors: &authors, entered: self.pace.entered(), applied: self.ledger.applied() };
        let asking = self.freshness.asker.step(&mut self.cx, &standing);
        let me = self.cx.me;
        if asking.needs_round {
            self.demand.call_for_nonces(&mut self.cx, me, self.pace.entered() + 1);
        }
        for (to, message) in asking.letters {
            if to == me { self.on_nonces(to, message) } else { self.cx.outbox.send(to, &message) }
        }
    }

    pub(super) fn log_nonces(&mut self, logged: &Logged) {
        self.freshness.asker.weigh(logged.round, logged.room, self.cx.now);
        let mark = logged.size.saturating_sub(1);
        for (to, path) in self.freshness.carrier.logged(logged.round, &logged.nonces, mark) {
            self.send_path(to, path);
        }
    }

    /// Checks the paths that have come, and turns against the authors if none does.
    pub(super) fn check_nonces(&mut self) {
        let asker = &mut self.freshness.asker;
        asker.check(&mut *self.storage);
        if let Some((nonce, proved)) = self.rejoin.nonce_to_log(self.cx.now).zip(asker.proved())
            && proved.tree.leaves().contains(&nonce)
        {
            self.rejoin.on_nonce_logged();
            self.cx.after(Time::ZERO);
        }
        if self.cx.outbox.is_full() {
            asker.forgive();
        }
        let resting_since = (self.pace.entered() <= self.ledger.applied()).then(|| self.pace.sealed_at());
        self.blame.drops_nonces = asker.is_wronged(&mut self.cx, resting_since);
        if self.blame.drops_nonces && asker.may_plead(self.ledger.applied()) {
            self.on_nonce_plea(self.cx.me, self.ledger.applied());
        }
    }

    /// A dismissal takes nearly a quorum, so every node that hears a plea tries the authors with a nonce of its own, in a
    /// round that waits for no rest.
    /// A round has one plea, whoever makes it. That of a node which is behind does not count.
    fn on_nonce_plea(&mut self, from: NodeId, round: Round) {
        if round.abs_diff(self.dag.sealed()) >= OVERLAP || !self.freshness.asker.plead(round) {
            return;
        }
        aggregation::forward(&mut self.cx, round, &Message::NoncePlea(round), from, 0);
        self.blame.note_plea(self.cx.now);
        self.demand.try_authors(round + 1, self.cx.now + self.cx.timers.retry() * 2);
        self.freshness.asker.offer_again();
        if self.freshness.asker.is_idle() {
            self.freshness.asker.add(self.cx.rng.random(), self.cx.now);
        }
    }

    /// Paths wait for the link behind vertices, offers and repairs, so they cannot slow readings.
    fn send_path(&mut self, to: NodeId, path: Path) {
        if to == self.cx.me {
            self.freshness.asker.on_path(to, path);
            self.cx.after(Time::ZERO);
        } else if self.freshness.carrier.may_send(&self.cx, to)
            && !self.cx.outbox.holds_reply(to, Reply::Path)
        {
            self.cx.outbox.reply(
                to,
                self.cx.now + NONCE_REPEAT,
                Reply::Path,
                vec![Message::Path(path).encode()],
            );
        }
    }
}

//! Entries that arrive: from clients, and in offers, calls and pleas.

use tidewatch_proof::{Entry, NodeId, Pack, Round, Terms};

use super::Machine;
use crate::mempool::Outlook;
use crate::mempool::orders::Orders;
use crate::safety::ledger::Logged;
use crate::tuning::is_heavy;
use crate::wire::message::Message;
use crate::wire::vertex::Vertex;
use crate::{Books, Phase, Refusal, Rejected, Time};

impl Machine {
    /// Checks an entry, and answers for getting it to the log.
    pub(super) fn take_up(&mut self, entry: Entry) -> Result<(), Refusal> {
        let sensor = entry.sensor();
        if !self.cx.params.has_writer(sensor) {
            return Err(Refusal::UnknownSensor);
        }
        let last = self.storage.last_number(sensor).max(self.ledger.last(sensor));
        let admitted = self.admits(&entry, last);
        // A client sends again what was refused, so a node that is short of time must refuse cheaply.
        if entry.key_number() > last && admitted == Err(Refusal::Overloaded) {
            return admitted;
        }
        if !self.is_signed(&entry) {
            return Err(Refusal::BadSignature);
        }
        if entry.key_number() <= last {
            return Err(Refusal::AlreadyLogged);
        }
        admitted?;
        self.forwarder.hurry(sensor);
        self.mempool.insert(entry, last, true, self.cx.now);
        Ok(())
    }

    /// Whether a client's entry has room here, and is within its gauge's allowance.
    pub(super) fn admits(&self, entry: &Entry, last: u64) -> Result<(), Refusal> {
        self.mempool.admits(entry, last)?;
        // Entries that wait for this one must not keep it out.
        let before = self
            .mempool
            .count_of(entry.sensor())
            .saturating_mul(Pack::READINGS_MAX)
            .min(entry.first_number().saturating_sub(last.saturating_add(1)) as usize);
        let is_allowed = self.allowances.admits(entry, before, self.cx.now, self.clock.read(self.cx.now));
        if is_allowed || self.mempool.holds(entry) { Ok(()) } else { Err(Refusal::Overloaded) }
    }

    /// Charges the gauges for a logged round, and drops the entries of those that it has barred.
    pub(super) fn charge(&mut self, logged: &Logged) {
        let clock = self.clock.read(self.cx.now);
        let barred = self.allowances.charge(logged.round, &logged.entries, self.cx.now, clock);
        barred.into_iter().for_each(|sensor| self.mempool.evict(sensor));
        self.cx.excess = self.allowances.excess();
    }

    fn is_barred(&self, entry: &Entry) -> bool {
        self.allowances.arrears.bars(entry.sensor(), self.cx.now)
    }

    /// Takes the staged changes, and returns whether they are news.
    pub(crate) fn set_orders(&mut self, orders: Orders) -> bool {
        self.dag.admit_orders(orders.unexpired.clone());
        self.mempool.set_orders(orders, &self.ledger)
    }

    /// The orders in vertices that it does not echo, with those vertices' authors.
    pub(crate) fn withheld_orders(&self) -> Vec<(Terms, NodeId)> {
        self.dag.withheld_orders().map(|(header, terms)| (*terms, header.author)).collect()
    }

    /// Its host's time since 1970, if that is known.
    pub(crate) fn wall_time(&self, now: Time) -> Option<Time> {
        self.clock.read(now)
    }

    /// The same as far as its peers' clocks bear that out.
    pub(crate) fn backed_time(&self, now: Time) -> Option<Time> {
        Some(self.backing.bear_out(&self.cx.params, self.clock.read(now)?, now))
    }

    /// Takes up the books of an earlier start or epoch, once it has been given the roster.
    pub(crate) fn recall(&mut self, books: &Books) {
        self.allowances.recall(books);
    }

    /// The books of the gauges' allowances, if they are due. They go by last numbers, so the log must be level.
    pub(crate) fn draw_up_books(&mut self) -> Option<Books> {
        let clock = self.clock.read(self.cx.now).filter(|_| self.rejoin.phase() == Phase::Serving)?;
        self.allowances.draw_up(|sensor| self.storage.last_number(sensor), self.cx.now, clock)
    }

    /// The round of this node's next vertex, if it holds a lane.
    fn next_own_round(&self) -> Option<Round> {
        let entered = self.pace.entered();
        (entered..=entered + 1).find(|&round| {
            self.rejoin.fence().round().is_some_and(|fence| round > fence)
                && self.dag.slots(round).any(|slot| self.is_to_write(slot))
        })
    }

    pub(super) fn on_offer(&mut self, from: NodeId, mut entries: Vec<Entry>) -> Result<(), Rejected> {
        let are_all_barred =
            entries.extract_if(.., |entry| self.is_barred(entry)).count() > 0 && entries.is_empty();
        if let Some(next) = self.next_own_round().filter(|_| !are_all_barred) {
            // In a rush, offers are due a round later, so that this thread need not check them itself.
            let is_rush = is_heavy(&self.cx.params) && !self.pace.growth.lag_min(self.cx.now).is_zero();
            let (cx, due) = (&mut self.cx, is_rush.then_some(next + 1));
            let taken = self.author.on_offer(cx, &mut self.mempool, &self.ledger, from, entries, due)?;
            // The reply is much shorter than the offer, so a liar gains nothing by asking for it.
            self.cx.outbox.send(from, &Message::Taken(due.unwrap_or(next), taken));
        }
        Ok(())
    }

    /// Takes a call that is news, if the log could take its entry. The node keeps that entry, so any author that hears
    /// the call carries it, and it cannot be shown for long.
    pub(super) fn on_call(
        &mut self,
        from: NodeId,
        round: Round,
        entry: Option<Entry>,
    ) -> Result<(), Rejected> {
        let entry = entry.filter(|entry| !self.mempool.bars(entry));
        let (round, entered) = (round.min(*self.window().end()), self.pace.entered());
        let is_old = round <= entered
            || self.demand.is_urgent(round)
            || entry.is_none() && self.demand.is_called(round);
        if is_old && !(entry.is_some() && self.is_idle()) {
            return Ok(());
        }
        if let Some(entry) = &entry {
            if !self.cx.params.has_writer(entry.sensor()) {
                return Err(Rejected::Forged);
            }
            let last = self.ledger.last(entry.sensor());
            if !entry.follows(last)
                && !entry.follows(Outlook::new(&self.dag, &self.ledger).last(entry.sensor()))
                || self.is_barred(entry)
            {
                return Ok(());
            }
            if !self.is_signed(entry) {
                return Err(Rejected::Forged);
            }
            // If all lanes have left it out since it came, every node answers for it, and so comes to blame them.
            let is_mine = self.mempool.holds(entry) && self.ledger.speculated() >= entered;
            if self.mempool.admits_offer(entry, last) {
                self.mempool.insert(entry.clone(), last, is_mine, self.cx.now);
            }
        }
        // A call for a round that has had one is news only if it has given the node work, which it can do only once.
        if !(is_old && self.is_idle()) {
            self.demand.call(&mut self.cx, from, round, entry);
        }
        Ok(())
    }

    /// Whether the node holds its timers, and still knows of no work.
    fn is_idle(&self) -> bool {
        self.voter.is_held() && !self.demand.has_work(&self.mempool, &self.dag, &self.ledger)
    }

    /// A vertex stands in for a call that was missed. If it has several new entries, its seal will ask for another
    /// round, and a burst of readings should not wait for that.
    pub(super) fn take_as_call(&mut self, vertex: &Vertex) {
        let mut new = vertex.body.entries.iter().filter(|entry| !self.ledger.has_passed(entry));
        let (first, has_more) = (new.next().cloned(), new.next().is_some());
        _ = self.on_call(vertex.header().author, vertex.header().slot.round + Round::from(has_more), first);
    }

    fn is_signed(&self, entry: &Entry) -> bool {
        self.mempool.holds(entry)
            || self.verified.contains(entry)
            || self.cx.keys.check_entries(std::slice::from_ref(entry))
    }

    pub(super) fn on_plea(&mut self, entry: Entry) -> Result<(), Rejected> {
        if !self.cx.params.has_writer(entry.sensor()) {
            return Err(Rejected::Forged);
        }
        let is_next = entry.follows(self.ledger.last(entry.sensor()));
        if is_next && !self.mempool.answers_for(&entry) && self.blame.hears_pleas(self.cx.now) {
            match self.take_up(entry.clone()) {
                Ok(()) => self.blame.plead(&mut self.cx, entry),
                Err(Refusal::BadSignature) => return Err(Rejected::Forged),
                // Only an author that has staged an order's change carries it, so terms must end until there is one.
                Err(_) if self.mempool.bars(&entry) => self.blame.take_plea(self.cx.now),
                // It may be unchecked, and peers ban whoever passes on a forgery.
                Err(_) => {}
            }
        }
        Ok(())
    }
}

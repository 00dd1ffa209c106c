//! With a `receipt_interval`, each reading is also handed to further nodes, until one of those that have it cannot be a liar.
//!
//! Between receipts the gauge has only its node's word, and checking a seal is what an interval is there to avoid.
//! The copies wait until a correct node would have got the reading logged, so that they cost the valley next to nothing.
//!
//! Where more may lie than the gauge has room for, it draws the nodes anew from its whole list for each reading.
//!
//! A node that does not answer may be dead, or hidden by a fade. So the gauge goes on to newer readings, but takes nothing
//! for done until enough nodes have it. A node that then says that the log lacks earlier ones gets those too: a *repair*.
//!
//! A correct node refuses a spare copy only while the log lags and lacks it. So in each errand the gauge insists with one
//! node that refuses, and with each of those in turn.

use core::time::Duration;

use sha2::{Digest, Sha256};

use super::Gauge;
use super::hedge::head_start;
use crate::coap::{Answer, Head, Response};
use crate::others::PEERS_MAX;
use crate::{Keys, REQUEST_BYTES_MAX, Spool};

/// A round has so many copies on any link, and they are not marked as spare, so that nodes take them however their logs lag.
const COPIES_SURE: usize = 4;
/// A link must carry this for each copy beyond that. A round of them then takes an eighth of a second.
const BYTES_PER_S_EACH: u32 = 1_000;
/// So many rounds of an errand are an answer's wait apart. The pause then doubles with each.
const ROUNDS_QUICK: u32 = 4;
/// An errand has so many rounds before newer readings may take its place.
const ROUNDS_MIN: u32 = 2;

#[derive(Default)]
pub(super) struct Spread {
    copies_max: Option<usize>,
    /// The last number that enough nodes have, with all before it.
    done: u64,
    /// What that will be once enough have acknowledged the present errand. A repair may not have had room for all.
    goal: u64,
    /// When the readings after the present errand's are to be spread.
    next_at: Option<Duration>,
    /// How many rounds the present errand has had, when its next is due, and from when on it may be dropped.
    rounds: u32,
    round_at: Option<Duration>,
    kept_until: Duration,
    /// The last node of an errand that newer readings have ended. The next goes on from there in its second round, or
    /// a thin link would never get past the first few.
    broken_off_at: Option<u16>,
    /// Whether it has insisted in this errand, and a bit for each node that has had its turn at that.
    has_insisted: bool,
    insisted: u16,
}

impl Spread {
    fn errand_at(&self) -> Option<Duration> {
        self.next_at.map(|at| if self.round_at.is_some() { at.max(self.kept_until) } else { at })
    }
}

impl<K: Keys, S: Spool> Gauge<K, S> {
    /// Hands each reading to at most so many further nodes, which cost 130 bytes each, or more with loss. One more liar than that, in a
    /// row of the list, can then keep readings out of the log for a whole `receipt_interval`. So lower it only where bytes
    /// are dear and no gate depends on the gauge. See `journal/decisions/one-proof-for-many-readings.md`.
    pub fn limit_copies(&mut self, copies: u8) {
        self.spread.copies_max = Some(copies.into());
    }

    /// When the next round is due. In an outage there is none.
    pub(super) fn spread_at(&self) -> Option<Duration> {
        let due = self.spread.round_at.into_iter().chain(self.spread.errand_at()).min();
        due.filter(|_| !self.retry.is_in_outage())
    }

    pub(super) fn poll_spread(
        &mut self,
        now: Duration,
        datagram: &mut [u8; REQUEST_BYTES_MAX],
    ) -> Option<(u16, usize)> {
        let (last, own) = (self.queue.last(), self.retry.node());
        let is_done = self.others.count_done(own) >= self.copies() && self.session.handed >= self.spread.goal;
        if self.spread.round_at.take_if(|_| is_done).is_some() {
            self.spread.done = self.spread.done.max(self.spread.goal);
        }
        self.spread.done = self.spread.done.max(self.session.proved).max(self.queue.released()).min(last);
        let (done, (first, end)) = (self.spread.done, self.others.numbers().into_inner());
        self.spread.round_at.take_if(|_| end <= done || end > last);
        let covered = if self.spread.round_at.is_some() { end } else { done };
        let next_at = self.spread.next_at.unwrap_or(now + head_start(self.settings.answer_wait));
        self.spread.next_at = Some(next_at).filter(|_| covered < last && self.copies() > 0);
        if self.spread_at().is_some_and(|due| due <= now) {
            if self.spread.errand_at().is_some_and(|due| due <= now) {
                self.begin_spread(now, covered + 1, datagram);
            }
            self.begin_round(now);
            return self.poll_spread(now, datagram);
        }
        let call = self.others.next_call().filter(|_| self.spread.round_at.is_some())?;
        let (from, to) = match call.lacks.filter(|_| done + 1 < first) {
            Some(lacks) => (lacks.max(done + 1), first - 1),
            None => (first.max(done + 1), end),
        };
        let (written, entries_bytes) = self.write_copies(from, to, datagram);
        if written < to {
            self.spread.goal = self.spread.goal.min(written);
        }
        let head = Head { id: call.id, receipt: None, echo: call.echo, is_spare: call.is_spare };
        Some((call.node, head.prepend(datagram, entries_bytes)))
    }

    pub(super) fn take_spread(&mut self, node: u16, response: &Response) {
        let bit = 1u16.rotate_left(node.into());
        let is_its_turn = !self.spread.has_insisted && self.spread.insisted & bit == 0;
        if matches!(response.answer, Answer::Unavailable) && is_its_turn && self.others.insist(node) {
            (self.spread.has_insisted, self.spread.insisted) = (true, self.spread.insisted | bit);
        }
        let Answer::Acknowledged(logged) = response.answer else { return };
        let lacks = logged.unwrap_or(u64::MAX).max(self.spread.done).saturating_add(1);
        if !(lacks < *self.others.numbers().start() && self.others.repair(node, lacks)) {
            self.others.finish(node);
        }
    }

    fn begin_spread(&mut self, now: Duration, first: u64, scratch: &mut [u8]) {
        let (end, _) = self.write_copies(first, self.queue.last(), scratch);
        self.begin_errand(first..=end);
        self.spread.broken_off_at = self.spread.round_at.map(|_| self.others.cursor);
        if !core::mem::take(&mut self.spread.has_insisted) {
            self.spread.insisted = 0;
        }
        // The same nodes each time: with fresh choices, more readings would meet only liars and dead nodes at first.
        (self.others.cursor, self.spread.rounds, self.spread.goal) = (self.retry.node(), 0, end);
        self.spread.kept_until = now + self.settings.answer_wait * ROUNDS_MIN;
        self.spread.next_at.take_if(|_| end == self.queue.last());
    }

    fn begin_round(&mut self, now: Duration) {
        self.spread.rounds += 1;
        let doublings = self.spread.rounds.checked_sub(ROUNDS_QUICK).map_or(0, |late| late + 2);
        self.spread.round_at = Some(now + self.settings.answer_wait * 2u32.saturating_pow(doublings));
        let room =
            COPIES_SURE.max((self.settings.bytes_per_s / BYTES_PER_S_EACH).try_into().unwrap_or(usize::MAX));
        let (own, nodes) = (self.retry.node(), self.settings.addresses);
        if self.spread.rounds == ROUNDS_MIN
            && let Some(cursor) = self.spread.broken_off_at.take()
        {
            self.others.cursor = cursor;
        }
        // Nobody can foresee an entry's signature, so liars cannot take the places of the nodes that will get it.
        let lots = (self.liars().min(usize::from(nodes).saturating_sub(1)) >= PEERS_MAX).then(|| {
            let entry = self.entry(*self.others.numbers().end());
            Sha256::new()
                .chain_update(entry.bytes())
                .chain_update(self.spread.rounds.to_le_bytes())
                .finalize()
        });
        for copy in (self.others.count_done(own)..self.copies()).take(room) {
            match &lots {
                Some(lots) => self.others.draw((own, nodes), copy >= COPIES_SURE, lots.as_chunks().0),
                None => self.others.deal(own, nodes, copy >= COPIES_SURE),
            }
        }
    }

    /// Writes the entries of these numbers, as far as they fit. Returns the last number and their bytes.
    fn write_copies(&self, first: u64, last: u64, datagram: &mut [u8]) -> (u64, usize) {
        super::write((first..=last).map(|number| (number, self.entry(number))), datagram)
    }

    /// How many further nodes are to have each reading: as many as may lie, if the list allows.
    fn copies(&self) -> usize {
        let room = self.spread.copies_max.unwrap_or(usize::MAX);
        self.liars().min(usize::from(self.settings.addresses).min(PEERS_MAX).saturating_sub(1)).min(room)
    }
}

//! With a `receipt_interval`, each reading is also handed to further nodes, until one of those that have it cannot be a liar.
//!
//! Between receipts the gauge has only its node's word, and checking a seal is what an interval is there to avoid.
//! The copies wait until a correct node would have got the reading logged, so that they cost the valley next to nothing.

use core::time::Duration;

use super::Gauge;
use super::hedge::head_start;
use crate::coap::{Answer, Head, Response};
use crate::retry::TRIES_TRUSTED;
use crate::{Keys, REQUEST_BYTES_MAX, Spool};

/// The most further nodes. If a third of a large valley lie, one gauge in 243 has five liars in a row.
const COPIES_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Spread {
    /// The last number that enough nodes have.
    done: u64,
    /// When the readings after the present errand's are to be spread.
    next_at: Option<Duration>,
    /// How many rounds the present errand has had, and when its next is due.
    rounds: u32,
    round_at: Option<Duration>,
    /// Whether no node answered the last errand. The next then has only its first reading, to spare the link.
    is_unheard: bool,
}

impl<K: Keys, S: Spool> Gauge<K, S> {
    /// When the next round is due. In an outage there is none, nor while old receipts fill a thin link.
    pub(super) fn spread_at(&self) -> Option<Duration> {
        let oldest = self.queue.released() + 1;
        let is_collecting = oldest <= self.session.proved || self.session.collector.is_overdue(oldest);
        let is_full = self.is_thin() && is_collecting;
        self.spread.round_at.or(self.spread.next_at).filter(|_| !self.retry.is_in_outage() && !is_full)
    }

    pub(super) fn poll_spread(
        &mut self,
        now: Duration,
        datagram: &mut [u8; REQUEST_BYTES_MAX],
    ) -> Option<(u16, usize)> {
        let last = self.queue.last();
        self.spread.done = self.spread.done.max(self.session.proved).max(self.queue.released()).min(last);
        let numbers = self.others.numbers();
        self.spread.round_at.take_if(|_| !numbers.contains(&(self.spread.done + 1)));
        let covered = if self.spread.round_at.is_some() { *numbers.end() } else { self.spread.done };
        let next_at = self.spread.next_at.unwrap_or(now + head_start(self.settings.answer_wait));
        self.spread.next_at = Some(next_at).filter(|_| covered < last && self.copies() > 0);
        if self.spread_at().is_some_and(|due| due <= now) {
            self.begin_round(now, datagram);
            return self.poll_spread(now, datagram);
        }
        let call = self.others.next_call().filter(|_| self.spread.round_at.is_some())?;
        let (_, entries_bytes) = self.write_copies(*numbers.end(), datagram);
        Some((
            call.node,
            Head { id: call.id, receipt: None, echo: call.echo }.prepend(datagram, entries_bytes),
        ))
    }

    pub(super) fn take_spread(&mut self, node: u16, response: &Response) {
        if matches!(response.answer, Answer::Acknowledged(_)) {
            self.others.finish(node);
        }
        if self.others.count_done() >= self.copies() && self.spread.round_at.take().is_some() {
            (self.spread.done, self.spread.is_unheard) = (*self.others.numbers().end(), false);
        }
    }

    fn begin_round(&mut self, now: Duration, scratch: &mut [u8]) {
        if self.spread.round_at.is_none() {
            let goal = if self.spread.is_unheard { self.spread.done + 1 } else { self.queue.last() };
            let (end, _) = self.write_copies(goal, scratch);
            self.begin_errand(self.spread.done + 1..=end);
            // The same nodes each time: a reading that only liars had would hold up all later ones.
            (self.others.cursor, self.spread.rounds) = (self.retry.node(), 0);
            self.spread.next_at.take_if(|_| end == self.queue.last());
        } else if self.spread.rounds == TRIES_TRUSTED {
            // If none has answered, or its own node fails it too, the link may be down, and the gauge starts afresh.
            // If not, too few others are alive.
            self.spread.is_unheard = self.others.count_done() == 0;
            if self.spread.is_unheard {
                self.spread.next_at = Some(now + head_start(self.settings.answer_wait));
            } else if self.retry.failures() == 0 {
                self.spread.done = *self.others.numbers().end();
            }
            return self.spread.round_at = None;
        }
        (self.spread.rounds, self.spread.round_at) =
            (self.spread.rounds + 1, Some(now + self.settings.answer_wait));
        for _ in self.others.count_done()..self.copies() {
            self.others.deal(self.retry.node(), self.settings.addresses);
        }
    }

    /// Writes the entries that are yet to be spread, up to `goal`, as far as they fit. Returns the last number and their bytes.
    fn write_copies(&self, goal: u64, datagram: &mut [u8]) -> (u64, usize) {
        super::write((self.spread.done + 1..=goal).map(|number| (number, self.entry(number))), datagram)
    }

    /// How many further nodes are to have each reading. A short list is taken to have a correct majority.
    fn copies(&self) -> usize {
        self.liars().min(usize::from(self.settings.addresses / 2)).min(COPIES_MAX)
    }
}

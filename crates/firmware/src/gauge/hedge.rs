//! Hedged requests: a reading that is about to miss the promised time is taken to further nodes, side by side.
//!
//! A receipt proves itself, so it does not matter who gives it. Only the oldest reading is hedged. All before it are in
//! the log, so any correct node can seal it alone. A hedge can only settle that reading as saved, and ends at twice the
//! promised time, since later readings wait for it too. So it cannot hold a gauge up, and an outage or a backlog is left to
//! the usual retries.
//!
//! A gauge cannot tell a slow valley from liars, and hedges would keep a slow valley slow. But a correct node knows which it
//! is. So hedges are marked as spare, and a node whose log lags refuses them before it does any work on them.

use core::time::Duration;

use super::{Gauge, Session, Verdict, slot};
use crate::coap::{Answer, Head, ReceiptRequest, Response};
use crate::collector::Question;
use crate::others::PEERS_MAX;
use crate::retry::SEAL_WAIT;
use crate::{Keys, REQUEST_BYTES_MAX, Spool};

/// Readings are to be saved within this time.
const PROMISE: Duration = Duration::from_secs(3);
/// A hedge begins so long before it would be too late to go to a new node, since it may take a few.
const MARGIN: Duration = Duration::from_millis(540);
/// A round takes an answer's wait, and asks a further node for each such span of that, but two at least. So a slow link,
/// which has time for fewer rounds, has wider ones.
const SPAN_PER_NODE: Duration = Duration::from_millis(200);
/// More readings than this are a backlog.
const WAITING_MAX: u64 = 16;
/// A link must carry this for each reading that waits, or it has no room for hedges beside their own receipts.
const BYTES_PER_S_EACH: u32 = 3_000;
/// Each reading that is settled in time pays for one round, and so many can be saved up.
const ROUNDS_MAX: u32 = 12;
/// It takes so many late readings to pay for one. Where all are late, as in an overloaded valley, a round for each would
/// keep them so. With none at all, a liar could keep a gauge on a slow link late for good.
const SHARES_PER_ROUND: u32 = 4;
/// Once so many readings in a row have been slow, the valley is taken to be so, and not some of its nodes.
const SLOW_RUN_MIN: u32 = 3;
/// So many rounds for a reading need not be paid for, while all that have answered may be liars.
const FREE_ROUNDS: u32 = 3;

#[derive(Default)]
pub(super) struct Hedge {
    /// When each of the newest numbers was first seen, at its number modulo their count, and the last of them.
    seen_at: [Duration; WAITING_MAX as usize],
    seen: u64,
    /// When the oldest reading's next round is due, if it has had one.
    round_at: Duration,
    /// When it became the oldest.
    oldest_at: Duration,
    /// The shares of rounds that have not been paid for.
    debt: u32,
    /// How many readings in a row have taken over half the promised time.
    slow_run: u32,
    /// The longest that readings have lately taken. It fades with each.
    usual_wait: Duration,
    /// The free rounds that the oldest reading has had.
    free_rounds: u32,
    /// Whether a node has taken the present errand, and so does not find the log slow.
    is_taken: bool,
    /// Until when it holds that all which answered the last errand have refused it.
    refused_until: Duration,
    suspects: Suspects,
}

/// The nodes that were excused for a reading that then was late, whoever served it.
#[derive(Default)]
struct Suspects {
    /// A bit for each, at its place in the list modulo their count.
    bits: u16,
    /// The bit of the first node that has held the oldest reading with an excuse, or as a suspect.
    holder: u16,
    /// When a node was last blamed. No other is to blame for the readings that waited then.
    blamed_at: Duration,
}

impl Suspects {
    /// The oldest reading is settled after this `wait`. The list has so many `addresses`.
    fn note(&mut self, now: Duration, wait: Duration, addresses: u16) {
        let holder = core::mem::take(&mut self.holder);
        if holder != 0 && wait > PROMISE && now - wait >= self.blamed_at {
            (self.bits, self.blamed_at) = (self.bits | holder, now);
            // More than may lie have been late, so the valley has been.
            if 3 * self.bits.count_ones() >= u32::from(addresses).min(u16::BITS) {
                self.bits = holder;
            }
        }
    }

    /// `node` has the oldest reading, and no receipt yet. Returns whether it is excused.
    fn excuse(&mut self, node: u16, is_valley_to_blame: bool) -> bool {
        let bit = 1u16.rotate_left(node.into());
        let is_suspect = self.bits & bit != 0;
        if self.holder == 0 && (is_suspect || is_valley_to_blame) {
            self.holder = bit;
        }
        is_valley_to_blame && !is_suspect
    }
}

/// How long a reading may be left to the gauge's own node, on a link with this wait for an answer.
pub(super) fn head_start(answer_wait: Duration) -> Duration {
    PROMISE.saturating_sub(2 * answer_wait + SEAL_WAIT + MARGIN).min(PROMISE / 2)
}

impl Hedge {
    /// The oldest reading needs something other than a receipt.
    pub(super) fn call_off(&mut self, now: Duration) {
        self.round_at = now + PROMISE;
    }

    /// The oldest reading is settled, and the list has so many `addresses`.
    pub(super) fn settle(&mut self, now: Duration, number: u64, addresses: u16) {
        let seen_at =
            (self.seen < number + WAITING_MAX).then_some(self.seen_at[(number % WAITING_MAX) as usize]);
        let is_within = |span| seen_at.is_some_and(|seen_at| now <= seen_at + span);
        self.debt = self.debt.saturating_sub(if is_within(PROMISE) { SHARES_PER_ROUND } else { 1 });
        let wait = seen_at.map_or(Duration::ZERO, |seen_at| now.saturating_sub(seen_at));
        self.suspects.note(now, wait, addresses);
        self.usual_wait = wait.max(self.usual_wait * 3 / 4);
        self.slow_run = if is_within(PROMISE / 2) { 0 } else { self.slow_run.saturating_add(1) };
        if self.slow_run == 0 {
            self.refused_until = Duration::ZERO;
        }
        (self.round_at, self.oldest_at, self.free_rounds) = (Duration::ZERO, now, 0);
    }

    fn is_refused(&self) -> bool {
        !self.refused_until.is_zero()
    }

    fn can_pay(&self) -> bool {
        self.debt <= (ROUNDS_MAX - 1) * SHARES_PER_ROUND
    }

    pub(super) fn is_valley_slow(&self) -> bool {
        self.slow_run >= SLOW_RUN_MIN
    }

    /// How long the gauge's own node may take over a receipt, if both the gauge and further nodes find the valley slow. To go
    /// from node to node would then only make each of them work on each reading. It may be a liar all the same, which
    /// sets the usual wait itself. So one whose excuse has made a reading late is not excused again.
    pub(super) fn excuse(&mut self, now: Duration, node: u16) -> Option<Duration> {
        let is_valley_to_blame = self.is_valley_slow() && now < self.refused_until;
        self.suspects.excuse(node, is_valley_to_blame).then(|| self.usual_wait * 3 / 2)
    }
}

impl<K: Keys, S: Spool> Gauge<K, S> {
    /// When the next round is due.
    pub(super) fn hedge_at(&self) -> Option<Duration> {
        let (oldest, wait) = (self.queue.released() + 1, self.settings.answer_wait);
        let is_wanted = self.settings.addresses > 1
            && (oldest..oldest + WAITING_MAX).contains(&self.hedge.seen)
            && self.hedge.seen - oldest < u64::from(self.settings.bytes_per_s / BYTES_PER_S_EACH)
            && self.verdict(oldest).is_none()
            && (self.hedge.can_pay() || self.free_width() > 0)
            && 2 * wait + SEAL_WAIT <= PROMISE;
        // On a slow link the head start is short, so the gauge waits for the first answer that is missing.
        let is_acknowledged = self.retry.is_acknowledged() || oldest <= self.session.proved;
        let answer_due = (if is_acknowledged { wait + SEAL_WAIT } else { wait }).min(PROMISE / 2);
        let seen_at = self.hedge.seen_at[(oldest % WAITING_MAX) as usize];
        let due =
            self.hedge.round_at.max(self.hedge.oldest_at).max(seen_at + head_start(wait).max(answer_due));
        // A gauge that stays with its node for the valley's sake asks anew for each reading whether that is still slow.
        let is_due = due < seen_at + 2 * PROMISE || self.hedge.is_refused() && self.free_width() > 0;
        (is_wanted && is_due && !self.retry.is_in_outage()).then_some(due)
    }

    pub(super) fn poll_hedge(
        &mut self,
        now: Duration,
        datagram: &mut [u8; REQUEST_BYTES_MAX],
    ) -> Option<(u16, usize)> {
        let (oldest, last) = (self.queue.released() + 1, self.queue.last());
        for number in self.hedge.seen.max(last.saturating_sub(WAITING_MAX)) + 1..=last {
            self.hedge.seen_at[(number % WAITING_MAX) as usize] = now;
        }
        self.hedge.seen = last;
        if self.hedge_at().is_some_and(|due| due <= now) {
            if self.hedge.round_at.is_zero() {
                self.begin_errand(oldest..=oldest);
                self.hedge.is_taken = false;
            }
            let is_young = now < self.hedge.seen_at[(oldest % WAITING_MAX) as usize] + 2 * PROMISE;
            let width = if self.hedge.can_pay() && is_young {
                self.hedge.debt += SHARES_PER_ROUND;
                self.others.deal_again();
                2.max((self.settings.answer_wait.as_millis() / SPAN_PER_NODE.as_millis()) as usize)
            } else {
                let width = self.free_width();
                self.hedge.free_rounds += 1;
                width
            };
            self.hedge.round_at = now + self.settings.answer_wait;
            (0..width).for_each(|_| self.others.deal(self.retry.node(), self.settings.addresses, true));
        }
        let call = self.others.next_call().filter(|_| self.is_hedged(oldest))?;
        let entry = self.reading(oldest)?;
        datagram[..entry.bytes().len()].copy_from_slice(entry.bytes());
        let (token, known_index) = (oldest as u16, self.verifier.index());
        let receipt =
            Some(ReceiptRequest { question: Question::Receipt, token, known_index, is_patient: false });
        Some((
            call.node,
            Head { id: call.id, receipt, echo: call.echo, is_spare: call.is_spare }
                .prepend(datagram, entry.bytes().len()),
        ))
    }

    /// A node that proves the reading before the gauge's own has done so takes its place.
    pub(super) fn take_hedged(&mut self, now: Duration, node: u16, response: &Response) {
        match response.answer {
            Answer::Acknowledged(_) => {
                (self.hedge.is_taken, self.hedge.refused_until) = (true, Duration::ZERO)
            }
            Answer::Unavailable if !self.hedge.is_taken => self.hedge.refused_until = now + 2 * PROMISE,
            _ => {}
        }
        let number = self.queue.released() + 1;
        let (Answer::Proof(_, proof), true) = (&response.answer, self.is_hedged(number)) else { return };
        let (echo, Some(entry)) = (self.others.finish(node), self.reading(number)) else { return };
        if !self.is_proved(&entry, proof) {
            return;
        }
        self.verdicts[slot(number)] = Some(Verdict::Saved);
        if number <= self.session.proved {
            return self.session.collector.finish(now, self.settings.answer_wait, number);
        }
        let collector = self.session.collector.next(number, false);
        self.session = Session { handed: number, proved: number, collector, echo, ..Session::default() };
        (self.logged, self.session.base, self.request) = (self.logged.max(number), Some(entry), None);
        self.retry.adopt(node);
    }

    /// How many nodes a free round asks: enough to get past a third of the list, as far as the link has room for receipts.
    fn free_width(&self) -> usize {
        if self.hedge.free_rounds >= FREE_ROUNDS {
            return 0;
        }
        let oldest = self.queue.released() + 1;
        let answered = if self.is_hedged(oldest) { self.others.count_answered() } else { 0 };
        // The gauge passes one liar in time by moving on, unless it stays.
        let wanted = usize::from(self.settings.addresses).min(PEERS_MAX).saturating_sub(2) * 3 / 7;
        let wanted = wanted.max(usize::from(self.hedge.is_refused()));
        let room = u64::from(self.settings.bytes_per_s / BYTES_PER_S_EACH)
            / (self.hedge.seen.saturating_sub(oldest) + 1);
        (wanted.saturating_sub(answered) as u64).min(room) as usize
    }

    fn is_hedged(&self, oldest: u64) -> bool {
        !self.hedge.round_at.is_zero() && self.others.numbers() == (oldest..=oldest)
    }
}

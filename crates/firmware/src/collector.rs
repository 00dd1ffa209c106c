//! The requests for receipts that the present node owes at once: it has proved that the log holds these numbers, but
//! the sensor's chain has not shown which entries hold them.
//!
//! A round trip for each would be too slow for a backlog, so a few are under way together.

use core::time::Duration;

use crate::retry::{SEAL_WAIT, TRIES_TRUSTED};

/// The most requests that are under way at once. More would crowd a radio link.
const ASKS_MAX: usize = 8;
/// A node is left once it has needed this many more repeats than it has given receipts. Otherwise it could give each at
/// the last moment, and so fewer than the gauge needs. At 20% loss each way, a receipt takes 0.56 repeats.
const OWED_MAX: u32 = 64;
/// How often the time for a disk may double. It is then over the 5 s after which a node gives its disk up.
const STALLS_MAX: u32 = 3;
/// What a receipt takes on the link, in a valley of 1,000 nodes.
const RECEIPT_BYTES: u64 = 680;

#[derive(Default)]
pub(crate) struct Collector {
    asks: [Option<Ask>; ASKS_MAX],
    /// How many fewer than the most may be under way, since answers have queued on the link.
    cut: usize,
    /// What the link alone calls for. The cut goes below it only while the node's disk holds answers up.
    link_cut: u8,
    owed: u32,
    /// A repeat that is to be sent once more. Readings are settled in order, so all later ones wait for this receipt.
    double: Option<Ask>,
    /// The last number that an earlier node owed in vain. Those may have to come from a busy disk, and get more time.
    overdue: u64,
    /// How often that time has been doubled, since nodes were left that had it too.
    stalls: u32,
    /// Whether the node has said that it is at work on a request. If not, the link is as likely to be slow as its disk.
    is_searching: bool,
    /// Nothing new is asked for before then.
    rests_until: Duration,
}

/// What is asked about a number.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Question {
    Receipt,
    /// The sensor's sealed state, once the log holds the number.
    State,
}

#[derive(Clone, Copy)]
pub(crate) struct Ask {
    pub(crate) number: u64,
    pub(crate) question: Question,
    /// Its message ID, which a repeat keeps.
    pub(crate) id: u16,
    /// When its answer is due, unless it has been repeated.
    due: Option<Duration>,
    repeat_at: Duration,
    leave_at: Duration,
}

/// The node has not given the receipts in time.
pub(crate) struct Overdue;

impl Collector {
    /// For a thin link, which carries so many `bytes` in an answer's wait. Receipts that it cannot bring in that time would
    /// be asked for again and again, and every other answer would queue behind their copies.
    pub(crate) fn within(bytes: u64) -> Self {
        let cut = ASKS_MAX - (bytes / RECEIPT_BYTES).clamp(1, ASKS_MAX as u64) as usize;
        Self { cut, link_cut: cut as u8, ..Self::default() }
    }

    /// The next node's, after one that had proved this number. If that one was asked in vain, the link may be too full.
    ///
    /// If it had time for its disk in vain, here or `elsewhere`, all disks may be slower than that.
    pub(crate) fn next(&self, proved: u64, elsewhere: bool) -> Self {
        let is_waiting = self.asks.iter().any(Option::is_some);
        let cut = if is_waiting { (self.cut + ASKS_MAX) / 2 } else { self.cut };
        let has_stalled = elsewhere
            || self.is_searching && self.asks.iter().flatten().any(|ask| self.is_overdue(ask.number));
        let stalls = STALLS_MAX.min(self.stalls + u32::from(has_stalled));
        let (cut, link_cut) = (cut.max(self.link_cut.into()), self.link_cut);
        Self { overdue: self.overdue.max(proved), cut, link_cut, stalls, ..Self::default() }
    }

    /// Whether a node's usual 1.5 s for its disk may be too short.
    pub(crate) fn is_patient(&self) -> bool {
        self.stalls > 0
    }

    /// The further time that a node gets for a receipt that may have to come from its disk.
    pub(crate) fn disk_wait(&self) -> Duration {
        SEAL_WAIT * (1 << self.stalls)
    }

    pub(crate) fn is_overdue(&self, number: u64) -> bool {
        number <= self.overdue
    }

    pub(crate) fn has_asked(&self, number: u64) -> bool {
        self.asks.iter().flatten().any(|ask| ask.number == number)
    }

    pub(crate) fn with_id(&self, id: u16) -> Option<Ask> {
        self.asks.iter().flatten().find(|ask| ask.id == id).copied()
    }

    /// From when on one more request may be made.
    pub(crate) fn room_at(&self) -> Option<Duration> {
        (self.asks.iter().flatten().count() + self.cut < ASKS_MAX).then_some(self.rests_until)
    }

    /// When the next repeat is due.
    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.asks.iter().flatten().map(|ask| ask.repeat_at).min()
    }

    /// Notes a new request, if there is room for it.
    pub(crate) fn ask(
        &mut self,
        now: Duration,
        answer_wait: Duration,
        (number, question): (u64, Question),
        id: u16,
    ) -> Option<Ask> {
        let grace =
            if self.is_overdue(number) || self.has_slow_disk() { self.disk_wait() } else { Duration::ZERO };
        let leave_at = now + answer_wait * TRIES_TRUSTED + grace;
        let repeat_at = now + answer_wait;
        let ask = Ask { number, question, id, due: Some(repeat_at), repeat_at, leave_at };
        Some(*self.asks.iter_mut().find(|ask| ask.is_none())?.insert(ask))
    }

    /// A request that is due again.
    pub(crate) fn repeat(&mut self, now: Duration, answer_wait: Duration) -> Result<Option<Ask>, Overdue> {
        if self.double.is_some() {
            return Ok(self.double.take());
        }
        let Some(ask) = self.asks.iter_mut().flatten().find(|ask| ask.repeat_at <= now) else {
            return Ok(None);
        };
        self.owed += 1;
        if now >= ask.leave_at || self.owed > OWED_MAX {
            return Err(Overdue);
        }
        (ask.due, ask.repeat_at) = (None, ask.leave_at.min(now + answer_wait));
        self.double = Some(*ask).filter(|_| self.cut == 0);
        Ok(Some(*ask))
    }

    /// On a thin link the answers to later requests queue behind this one, so they are not repeated at once.
    pub(crate) fn finish(&mut self, now: Duration, answer_wait: Duration, number: u64) {
        self.double.take_if(|ask| ask.number == number);
        let Some(done) = self.asks.iter_mut().find_map(|ask| ask.take_if(|ask| ask.number == number)) else {
            return;
        };
        self.owed = self.owed.saturating_sub(1);
        match done.due {
            Some(due) if now > due => self.cut = (self.cut + 1).min(ASKS_MAX - 1),
            Some(_) => {
                self.cut = self.cut.saturating_sub(1).max(self.link_cut.into());
                self.stalls = self.stalls.saturating_sub(1);
            }
            None => {}
        }
        if self.has_slow_disk() {
            // A receipt that was lost takes the disk's time again. The count of those owed still limits what a liar gains.
            let leave_at = now + answer_wait * TRIES_TRUSTED + self.disk_wait();
            self.asks.iter_mut().flatten().for_each(|ask| ask.leave_at = ask.leave_at.max(leave_at));
        }
        let pause = if self.cut == 0 { answer_wait / 2 } else { answer_wait };
        for later in self.asks.iter_mut().flatten().filter(|ask| ask.repeat_at >= done.repeat_at) {
            later.repeat_at = later.repeat_at.max(now + pause).min(later.leave_at);
        }
    }

    /// The node is still at work on a request, so it is not the link that holds the answers up. A slow disk needs few repeats.
    pub(crate) fn acknowledge(&mut self, now: Duration, id: u16) {
        self.cut = self.cut.saturating_sub(1);
        self.is_searching = true;
        let repeat_at = now + self.disk_wait() / 2;
        if let Some(ask) = self.asks.iter_mut().flatten().find(|ask| ask.id == id && self.stalls > 0) {
            ask.repeat_at = ask.repeat_at.max(repeat_at).min(ask.leave_at);
        }
    }

    pub(crate) fn rest(&mut self, until: Duration) {
        self.rests_until = until;
    }

    fn has_slow_disk(&self) -> bool {
        self.stalls > 0 && self.is_searching
    }
}

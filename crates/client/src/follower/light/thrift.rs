//! When a light follower draws a nonce, and how many nodes get it.
//!
//! Its link may carry little more than one answer a second, so answers that come slowly must not make it ask for more. It asks
//! further nodes only once its own is well past its usual time, and it spaces its requests by their bytes.

use std::time::Duration;

use crate::freshness::{HELPERS, HELPERS_MAX, PERIODS, in_step};

/// What it may spend, both ways. That is 16.8 kbit/s.
const BYTES_PER_S: u32 = 2_100;
/// A request with its packets' headers, and the same for an answer.
pub(super) const OVERHEAD_BYTES: usize = 300;
/// The most spending that is saved up, or owed.
const BALANCE_MAX: Duration = Duration::from_secs(4);

pub(super) struct Thrift {
    period: Duration,
    /// When the last nonce was drawn, and when the next is.
    drawn_at: Duration,
    pub(super) draw_at: Duration,
    /// The draws since the last proof.
    unproved: u32,
    /// What its own node's last proof took.
    usual: Duration,
    /// When all its bytes so far will have been paid for, plus [`BALANCE_MAX`], and the price of the last answer.
    paid_at: Duration,
    price: Duration,
    pub(super) bytes: u64,
}

impl Thrift {
    pub(super) fn new(period: Duration) -> Self {
        let (drawn_at, draw_at, unproved, usual, paid_at, price, bytes) = Default::default();
        Self { period, drawn_at, draw_at, unproved, usual, paid_at, price, bytes }
    }

    /// If a draw is due, the number of further nodes that get it.
    pub(super) fn draw(&mut self, now: Duration, proved_at: Option<Duration>) -> Option<usize> {
        if now < self.draw_at {
            return None;
        }
        let is_fresh = proved_at.is_some_and(|at| now < at + PERIODS * self.period);
        let least = if is_fresh { self.period } else { 2 * self.period };
        self.drawn_at = now;
        self.draw_at = now + (self.usual * 3 / 2).clamp(least, 4 * self.period);
        self.unproved = self.unproved.saturating_add(1);
        Some(match self.unproved {
            1 => 0,
            3 if is_fresh => HELPERS_MAX,
            _ => HELPERS,
        })
    }

    /// A nonce that is newer than all before has been proved.
    pub(super) fn proved(&mut self, now: Duration, drawn_at: Duration) {
        self.unproved = 0;
        let affordable = self.paid_at.saturating_sub(BALANCE_MAX).min(drawn_at + 2 * self.period);
        self.draw_at = in_step(now, drawn_at, self.period).max(affordable).max(self.drawn_at + self.period);
    }

    /// Its own node has brought a proof in this time. Returns whether that is too slow to keep a view fresh.
    pub(super) fn took(&mut self, time: Duration) -> bool {
        self.usual = time;
        time > self.period * 7 / 4
    }

    /// Another node has taken its node's place.
    pub(super) fn hurry(&mut self) {
        if self.unproved > 0 {
            self.draw_at = self.draw_at.min(self.drawn_at + self.usual.max(self.period / 4 * self.unproved));
        }
    }

    pub(super) fn spend(&mut self, now: Duration, bytes: usize) -> Duration {
        self.bytes += bytes as u64;
        let price = Duration::from_secs(bytes as u64) / BYTES_PER_S;
        self.paid_at = (self.paid_at.max(now) + price).min(now + 2 * BALANCE_MAX);
        price
    }

    pub(super) fn answered(&mut self, now: Duration, bytes: usize) {
        self.price = self.spend(now, bytes + OVERHEAD_BYTES).min(BALANCE_MAX);
    }

    /// When it will have saved up for an answer besides those to its nonces.
    pub(super) fn spare_at(&self) -> Duration {
        (self.paid_at + self.price).saturating_sub(BALANCE_MAX)
    }
}

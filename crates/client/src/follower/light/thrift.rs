//! When a light follower draws a nonce, and how many nodes get it.
//!
//! Its link may carry little more than one answer a second, so answers that come slowly must not make it ask for more. It asks
//! further nodes only once its own is well past its usual time, and it spaces its requests by their bytes.

use std::time::Duration;

use crate::freshness::{HELPERS, HELPERS_MAX, HURRIED, PERIODS, in_a_hurry, in_step};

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
    /// What the last proof took.
    usual: Duration,
    excused_until: Duration,
    /// When all its bytes so far will have been paid for, plus [`BALANCE_MAX`], and the price of the last answer.
    paid_at: Duration,
    price: Duration,
    pub(super) bytes: u64,
}

impl Thrift {
    pub(super) fn new(period: Duration) -> Self {
        let (drawn_at, draw_at, unproved, usual, excused_until, paid_at, price, bytes) = Default::default();
        Self { period, drawn_at, draw_at, unproved, usual, excused_until, paid_at, price, bytes }
    }

    /// If a draw is due, the number of further nodes that get it.
    pub(super) fn draw(&mut self, now: Duration, proved_at: Option<Duration>) -> Option<usize> {
        if now < self.draw_at {
            return None;
        }
        let is_fresh = proved_at.is_some_and(|at| now < at + PERIODS * self.period);
        let least = match self.unproved {
            _ if !is_fresh => 2 * self.period,
            // On a link that is no faster than the budget, an answer takes its price.
            0 => (self.price + self.period / 2).clamp(self.period, 2 * self.period),
            _ => self.period,
        };
        self.drawn_at = now;
        // No link explains a long wait for a short answer.
        let most = if is_fresh { 2 * self.price } else { Duration::MAX };
        self.draw_at = now + (self.usual * 3 / 2).min(most).clamp(least, 4 * self.period);
        self.unproved = self.unproved.saturating_add(1);
        Some(match self.unproved {
            1 => 0,
            3 if is_fresh => HELPERS_MAX,
            _ => HELPERS,
        })
    }

    /// A nonce that is newer than all before has been proved.
    pub(super) fn proved(&mut self, now: Duration, drawn_at: Duration) {
        self.usual = now - drawn_at;
        self.unproved = u32::from(drawn_at < self.drawn_at);
        if self.unproved > 0 {
            // If each of two proofs brought on a draw, two would be under way for ever.
            self.draw_at = self.draw_at.max(now + self.price.min(self.period));
            return;
        }
        let wished = in_step(now, drawn_at, self.period).max(self.paid_at.saturating_sub(BALANCE_MAX));
        // A proof that comes late must not make it miss a resting valley's next round.
        self.draw_at = wished.min(drawn_at + 2 * self.period).max(now + self.period / 4);
    }

    /// Whether its own node should be left for bringing a proof so late. The link may be to blame, so that is seldom tried.
    pub(super) fn is_too_slow(&mut self, now: Duration, drawn_at: Duration) -> bool {
        let is_slow = now > drawn_at + self.period * 7 / 4 && now >= self.excused_until;
        if is_slow {
            self.excused_until = now + 10 * self.period;
        }
        is_slow
    }

    /// Another node has taken its node's place.
    pub(super) fn hurry(&mut self) {
        if self.unproved > 0 {
            self.draw_at = self.draw_at.min(self.drawn_at + self.usual.max(self.period / 4 * self.unproved));
        }
    }

    /// Brings the next draw forward as far as its bytes allow, once a proof has shown how quick its link is.
    pub(super) fn draw_soon(&mut self) {
        if !self.usual.is_zero() {
            let soonest = in_a_hurry(self.drawn_at, self.usual, self.unproved);
            self.draw_at = self.draw_at.min(soonest.max(self.paid_at.saturating_sub(BALANCE_MAX)));
        }
    }

    /// How long its own node's proof may come after a helper's.
    pub(super) fn leeway(&self) -> Duration {
        (self.period / 5).min(self.usual.max(HURRIED / 5))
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

    /// When it will have saved up for an answer besides those to its nonces. Two large ones would hold each other up.
    pub(super) fn spare_at(&self) -> Option<Duration> {
        (self.price <= self.period * 2 / 3).then(|| (self.paid_at + self.price).saturating_sub(BALANCE_MAX))
    }
}

#[test]
fn two_nonces_under_way_become_one_again() {
    let (at, mut thrift) = (Duration::from_millis, Thrift::new(Duration::from_secs(1)));
    assert_eq!([0, 2_000].map(|ms| thrift.draw(at(ms), None)), [Some(0), Some(HELPERS)]);
    thrift.answered(at(2_500), 2_100);
    thrift.proved(at(2_500), at(0));
    assert_eq!(thrift.draw(at(3_500), Some(at(0))), None);
    thrift.proved(at(3_600), at(2_000));
    assert_eq!(thrift.draw(at(4_000), Some(at(2_000))), Some(0));
}

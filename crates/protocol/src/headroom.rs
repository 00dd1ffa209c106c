//! How much history this node can serve before its own votes queue behind it.
//!
//! A node is not told its link's rate, and any peer may ask for history without end. But a queue on the
//! link delays every probe, whoever answers it. So the share that is served halves while the last few
//! round trips are all long, and grows while they are not. It starts from what a thin link can spare,
//! and returns there when nobody asks: a full link stalls rounds sooner than probes can tell.
//!
//! While no seals come, the link is idle and the quorum may be waiting for those who ask. The share then *leaps*,
//! but only to half of what last filled the link, so a flood cannot keep a stall going.

use tidewatch_proof::Charter;

use crate::Time;
use crate::schedule::is_one_level;

/// The round trips that must all be long. A late liar or a far peer seldom makes so many in a row.
const SAMPLES: usize = 3;

/// A round trip is long beyond one and a quarter times the usual, plus this.
const QUEUE_MAX: Time = Time::from_millis(50);

/// It is long beyond this in any case: a node that starts under a flood takes the queue for usual.
const ROUND_TRIP_MAX: Time = Time::from_millis(200);

/// The least time between two changes. A stuck node probes faster, which must not hasten them.
const PAUSE: Time = Time::from_millis(150);

/// The usual round trip falls at once, and rises by this part of the difference at each change.
const RISE_DIVISOR: u32 = 128;

const SHARE_MIN: f64 = 1.0 / 64.0;
const SHARE_FIRST: f64 = 0.125;
const SHARE_GROWTH: f64 = 1.07;
const SHARE_DECAY: f64 = 0.98;

/// How many times the share grows in one leap, and how far it may leap on any link.
const LEAP: f64 = 4.0;
const REACH_MIN: f64 = 2.0 * SHARE_FIRST;

/// A queue may have had another cause, so the reach doubles again in about a minute.
const REACH_GROWTH: f64 = 1.002;

pub(crate) struct Headroom {
    latest: [Time; SAMPLES],
    usual: Time,
    share: f64,
    share_min: f64,
    /// The share that leaps go up to.
    reach: f64,
    reach_max: f64,
    /// Whether anything has been served since the last change.
    is_used: bool,
    /// Whether seals have stopped, perhaps until those who ask have caught up.
    pub(crate) is_awaited: bool,
    change_at: Time,
}

impl Headroom {
    /// In a small valley each node must serve more, or a laggard would never gain on the live load.
    /// A large one leaps little, as its stall may come from too much work.
    pub(crate) fn new(charter: &Charter) -> Self {
        let reach_max = if is_one_level(charter) { 1.0 } else { REACH_MIN };
        Self {
            share_min: SHARE_MIN.max(0.5 / charter.nodes as f64),
            reach: reach_max,
            reach_max,
            latest: [Time::MAX; SAMPLES],
            usual: Time::MAX,
            share: SHARE_FIRST,
            is_used: false,
            is_awaited: false,
            change_at: Time::ZERO,
        }
    }

    pub(crate) fn measured(&mut self, round_trip: Time, now: Time) {
        self.latest.rotate_right(1);
        self.latest[0] = round_trip;
        if now < self.change_at {
            return;
        }
        self.change_at = now + PAUSE;
        let quickest = self.latest.into_iter().fold(round_trip, Time::min);
        self.usual = quickest.min(self.usual + quickest.saturating_sub(self.usual) / RISE_DIVISOR);
        let is_used = std::mem::take(&mut self.is_used);
        let is_queued = quickest > (self.usual * 5 / 4 + QUEUE_MAX).min(ROUND_TRIP_MAX);
        let reach = if is_queued && is_used { self.share / 2.0 } else { self.reach * REACH_GROWTH };
        self.reach = reach.clamp(REACH_MIN, self.reach_max);
        let change = match is_queued {
            true => 0.5,
            false if is_used && self.is_awaited && self.share < self.reach => {
                LEAP.min(self.reach / self.share)
            }
            false if is_used || self.share < SHARE_FIRST => SHARE_GROWTH,
            false => SHARE_DECAY,
        };
        self.share = (self.share * change).clamp(self.share_min, 1.0);
    }

    /// What to charge to the budget for sending these bytes.
    pub(crate) fn price(&mut self, bytes: usize) -> usize {
        self.is_used = true;
        (bytes as f64 / self.share) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The price of 100 bytes after each of these round trips, with history in demand all the while.
    fn prices(nodes: usize, is_awaited: bool, round_trips_ms: &[u64]) -> Vec<usize> {
        let charter = Charter { network: [0; 32], epoch: 0, nodes, sensors: 1, lanes: 1, pace_ms: 100 };
        let mut headroom = Headroom { is_awaited, ..Headroom::new(&charter) };
        let mut prices = vec![headroom.price(100)];
        for (step, &ms) in (1..).zip(round_trips_ms) {
            headroom.measured(Time::from_millis(ms), Time::from_millis(200 * step));
            prices.push(headroom.price(100));
        }
        prices
    }

    #[test]
    fn the_price_rises_with_a_queue_but_not_with_a_late_peer_and_falls_again() {
        let prices = prices(100, false, &[[20, 50, 3000].repeat(12), vec![250; 12], vec![30; 150]].concat());
        assert_eq!([0, 36, 48, 198].map(|after| prices[after]), [800, 100, 6400, 100]);
    }

    #[test]
    fn a_stall_makes_the_price_leap_down_until_the_link_has_once_been_full() {
        assert_eq!(prices(7, true, &[20, 20]), [800, 200, 100]);
        assert!(prices(1000, true, &[20, 20])[2] > 350);
        let after_queue = prices(7, true, &[20, 20, 250, 250, 250, 250, 250, 20, 20]);
        assert!(
            after_queue[7] == 800 && after_queue[8..].iter().all(|&price| price > 350),
            "{after_queue:?}"
        );
    }
}

//! How much history this node can serve before its own votes queue behind it.
//!
//! A node is not told its link's rate, and any peer may ask for history without end. But a queue on the
//! link delays every probe, whoever answers it. So the share that is served halves while the last few
//! round trips are all long, and grows while they are not. It starts from what a thin link can spare,
//! and returns there when nobody asks: a full link stalls rounds sooner than probes can tell.

use crate::Time;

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

pub(crate) struct Headroom {
    latest: [Time; SAMPLES],
    usual: Time,
    share: f64,
    share_min: f64,
    leap_max: f64,
    /// Whether anything has been served since the last change.
    is_used: bool,
    /// Whether seals have stopped, perhaps until those who ask have caught up.
    pub(crate) is_awaited: bool,
    change_at: Time,
}

impl Headroom {
    /// In a small valley each node must serve more, or a laggard would never gain on the live load.
    pub(crate) fn new(nodes: usize) -> Self {
        Self {
            share_min: SHARE_MIN.max(0.5 / nodes as f64),
            latest: [Time::MAX; SAMPLES],
            usual: Time::MAX,
            share: SHARE_FIRST,
            leap_max: 1.0,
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
        let change = match quickest > (self.usual * 5 / 4 + QUEUE_MAX).min(ROUND_TRIP_MAX) {
            true => { if is_used { self.leap_max = self.leap_max.min(self.share / 2.0).max(0.25); } 0.5 }
            false if is_used && self.is_awaited && self.share < self.leap_max => (self.leap_max / self.share).min(knob!("LEAP", 4) as f64),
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

    #[test]
    fn the_price_rises_with_a_queue_but_not_with_a_late_peer_and_falls_again() {
        let (mut headroom, mut now) = (Headroom::new(100), Time::ZERO);
        let mut price_after = |round_trips_ms: &[u64], repeats: usize| {
            for ms in round_trips_ms.repeat(repeats) {
                now += Time::from_millis(200);
                headroom.price(1);
                headroom.measured(Time::from_millis(ms), now);
            }
            headroom.price(100)
        };
        assert_eq!(price_after(&[], 0), 800);
        assert_eq!(price_after(&[20, 50, 3000], 12), 100);
        assert_eq!(price_after(&[250], 12), 6400);
        assert_eq!(price_after(&[30], 150), 100);
    }
}

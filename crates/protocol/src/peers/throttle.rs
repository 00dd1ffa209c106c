//! Slows the log while [a queue that many nodes share](crate::peers::bottleneck) is full.
//!
//! A lower sending rate is no cure there. Votes would fill it by themselves, and leave no room for the shards that they
//! wait for. So the node makes less to send. Each queue cuts the bytes a second that a lane may carry, which first makes
//! vertices smaller, and then rounds fewer. The rate grows back, slowly at first and then ever faster, as in CUBIC.

use crate::Time;
use crate::tuning::*;

#[derive(Default)]
pub(crate) struct Throttle {
    cut: Option<Cut>,
    /// The bytes a second that a lane has lately carried, and when that was last noted.
    carried: (f64, Time),
}

#[derive(Clone, Copy)]
struct Cut {
    at: Time,
    /// When the first cut of this run was made.
    first_at: Time,
    /// What it left a lane, and the factor by which that has grown since.
    rate: f64,
    growth: f64,
    /// The room below which no vertex shrinks.
    room_min: f64,
}

impl Throttle {
    /// Whether there has lately been a queue.
    pub(crate) fn is_on(&self) -> bool {
        self.cut.is_some()
    }

    /// Lets the rate grow.
    pub(crate) fn step(&mut self, now: Time) {
        self.cut.take_if(|cut| now > cut.at + THROTTLED_FOR);
        if let Some(cut) = &mut self.cut {
            cut.growth = (now - cut.at).div_duration_f64(REGROWTH).powi(2).exp2();
        }
    }

    /// Notes what a lane carried in a round.
    pub(crate) fn note_round(&mut self, bytes: usize, now: Time) {
        let (rate, at) = self.carried;
        let faded = rate * (-(now - at).div_duration_f64(LANE_RATE_SPAN)).exp();
        self.carried = (faded + bytes as f64 / LANE_RATE_SPAN.as_secs_f64(), now);
    }

    /// Notes a queue. The longer its wait, the deeper the cut.
    pub(crate) fn on_queue(&mut self, wait: Time, room_min: usize, now: Time) {
        if crate::k('t') { return; }
        let room_min = room_min as f64;
        let [most, slow, least] = THROTTLED_PACE.map(|pace| room_min / pace.as_secs_f64());
        let least = if self.carried.0 > least / 2.0 { least } else { slow };
        let allowed = self.cut.map_or(f64::MAX, |cut| cut.rate * cut.growth);
        let rate =
            self.carried.0.max(most).min(allowed) / (1.0 + wait.div_duration_f64(HALVING_WAIT).min(1.0));
        self.cut = Some(Cut {
            at: now,
            first_at: self.cut.map_or(now, |cut| cut.first_at),
            rate: rate.max(least),
            growth: 1.0,
            room_min,
        });
    }

    /// Takes back all cuts.
    pub(crate) fn lift(&mut self) {
        self.cut = None;
    }

    /// Whether it has only just begun, and so may be for a path that has turned longer.
    pub(crate) fn is_new(&self, now: Time) -> bool {
        self.cut.is_some_and(|cut| now < cut.first_at + THROTTLED_SURVEY_EVERY)
    }

    /// The least time from one round to the next.
    pub(crate) fn pace(&self) -> Time {
        let pace = |cut: Cut| {
            Time::from_secs_f64(cut.room_min / cut.rate).max(THROTTLED_PACE[0]).div_f64(cut.growth)
        };
        self.cut.map_or(Time::ZERO, pace)
    }

    /// The most bytes of a vertex in a round of this length.
    pub(crate) fn room(&self, period: Time) -> f64 {
        self.cut.map_or(f64::MAX, |cut| cut.rate * cut.growth * period.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM_MIN: usize = 8_000;

    #[test]
    fn vertices_shrink_before_rounds_grow_fewer_and_both_come_back() {
        let (mut throttle, mut now) = (Throttle::default(), Time::ZERO);
        for _ in 0..100 {
            now += Time::from_millis(100);
            throttle.note_round(10_000, now);
        }
        let cuts = [(); 5].map(|()| {
            throttle.on_queue(HALVING_WAIT, ROOM_MIN, now);
            (throttle.room(throttle.pace()).round() as usize / 1000, throttle.pace().as_millis())
        });
        assert_eq!(cuts, [(20, 400), (10, 400), (8, 628), (8, 1256), (8, 2000)]);
        throttle.step(now + REGROWTH * 2);
        assert_eq!(throttle.pace().as_millis(), 2000 / 16);
        throttle.step(now + THROTTLED_FOR + REGROWTH);
        assert!(!throttle.is_on() && throttle.room(Time::from_millis(100)) > 1e9);
    }
}

//! How long to wait. Every wait follows the median round trip to random peers, which a third of the
//! valley cannot move far; none follows how a lane behaves, which its author controls.

use std::collections::VecDeque;

use tidewatch_proof::{Charter, NodeId};

use crate::Time;

/// The round trip assumed until one has been measured.
const FIRST_GUESS: Time = Time::from_millis(60);

/// The median is over the latest round trip to each of this many peers.
const SAMPLES_MAX: usize = 15;

/// A sample is dropped after this long, or a peer that died in fair weather would speak for ever.
const SAMPLE_LIFE: Time = Time::from_secs(4);

/// The waits for a slot double when rounds keep closing with no commit for this long.
const BARREN_FOR: Time = Time::from_secs(3);
const BARREN_ROUNDS_MIN: u32 = 7;
const DOUBLINGS_MAX: u32 = 4;

/// They halve again after this long.
const CALM_FOR: Time = Time::from_secs(10);

struct Sample {
    peer: NodeId,
    round_trip: Time,
    at: Time,
}

pub(crate) struct Timers {
    pace: Time,
    samples: VecDeque<Sample>,
    round_trip: Time,
    doublings: u32,
    doubled_at: Time,
    barren_since: Time,
    barren_rounds: u32,
    strained_until: Time,
    stretch: f64,
    slip: f64,
}

impl Timers {
    pub(crate) fn new(charter: &Charter, now: Time) -> Self {
        Self {
            pace: Time::from_millis(charter.pace_ms.into()),
            samples: VecDeque::new(),
            round_trip: FIRST_GUESS,
            doublings: 0,
            doubled_at: now,
            barren_since: now,
            barren_rounds: 0,
            strained_until: now,
            stretch: 1.0,
            slip: 0.0,
        }
    }

    pub(crate) fn pace(&self) -> Time {
        self.pace
    }

    pub(crate) fn round_trip(&self) -> Time {
        self.round_trip
    }

    /// Until a request that got no reply is repeated.
    pub(crate) fn retry(&self) -> Time {
        (Time::from_millis(8) + self.r() * 5 / 4).mul_f64(self.stretch)
    }

    /// From a round's start until a node gives up on an author that it has not heard from.
    pub(crate) fn silent(&self) -> Time {
        (Time::from_millis(80) + self.pace / 4 + self.r() * 9 / 2).mul_f64(self.stretch)
            * (1 << self.doublings)
    }

    /// Until it stops holding back its votes in the other lanes for one that it cannot decide. Once nothing
    /// commits it does not hold them, or a far node would always sign after near nodes have given up.
    pub(crate) fn apart(&self) -> Time {
        if self.doublings == 0 { self.silent() } else { Time::ZERO }
    }

    /// Until it gives up on a vertex that has begun to arrive.
    pub(crate) fn late(&self) -> Time {
        self.silent() * 2
    }

    /// Until it gives up on the slot.
    pub(crate) fn lapsed(&self) -> Time {
        self.silent() * 2 + self.retry() * 10 * (1 << self.doublings)
    }

    pub(crate) fn measured(&mut self, peer: NodeId, round_trip: Time, now: Time) {
        self.samples.retain(|sample| sample.peer != peer && now < sample.at + SAMPLE_LIFE);
        self.samples.truncate(SAMPLES_MAX - 1);
        self.samples.push_front(Sample { peer, round_trip, at: now });
        let mut sorted: Vec<_> = self.samples.iter().map(|sample| sample.round_trip).collect();
        sorted.sort_unstable();
        // Liars are at times most of a sample. They can reply late, but cannot slow the quickest replies.
        let quick = sorted.get(1).unwrap_or(&sorted[0]);
        self.round_trip = sorted[sorted.len() / 2].min(*quick * knob("CAP", 3) + Time::from_millis(10));
    }

    fn r(&self) -> Time {
        self.round_trip + Time::from_secs_f64(self.slip * f64::from(knob("SLIP", 0)))
    }
    pub(crate) fn stretch(&self) -> f64 {
        self.stretch
    }
    pub(crate) fn strained(&mut self, now: Time) {
        self.strained_until = (self.strained_until.max(now) + Time::from_secs(knob("STRAIN", 0).into()))
            .min(now + Time::from_secs(knob("STRAIN", 0).into()) * 12);
    }
    pub(crate) fn tick(&mut self, last: Time, due: Time, now: Time) {
        let slip = now.saturating_sub(due.max(last)).as_secs_f64().min(0.5);
        let w = ((now - last).as_secs_f64() / 2.0).min(0.25);
        self.slip += (slip - self.slip) * w;
        if knob("STRAIN", 0) > 0 {
            let strain = self.strained_until.saturating_sub(now).as_secs_f64() / f64::from(knob("STRAIN", 0));
            self.stretch = 1.0 + (strain - 2.0).max(0.0) * 0.5;
        }
    }

    /// Notes that a round closed. An outage closes none, so it does not lengthen the waits.
    pub(crate) fn closed(&mut self, now: Time) {
        self.barren_rounds += 1;
        if self.barren_rounds >= BARREN_ROUNDS_MIN && now >= self.barren_since + BARREN_FOR {
            self.doublings = (self.doublings + 1).min(DOUBLINGS_MAX);
            (self.doubled_at, self.barren_since, self.barren_rounds) = (now, now, 0);
        }
    }

    /// Notes that a slot was committed.
    pub(crate) fn committed(&mut self, now: Time) {
        (self.barren_since, self.barren_rounds) = (now, 0);
        if self.doublings > 0 && now >= self.doubled_at + CALM_FOR {
            (self.doublings, self.doubled_at) = (self.doublings - 1, now);
        }
    }
}

pub(crate) fn knob(name: &str, default: u32) -> u32 {
    static ALL: std::sync::LazyLock<Vec<(String, u32)>> = std::sync::LazyLock::new(|| {
        std::env::vars()
            .filter_map(|(k, v)| Some((k.strip_prefix("K_")?.to_string(), v.parse().ok()?)))
            .collect()
    });
    ALL.iter().find(|(k, _)| k == name).map_or(default, |x| x.1)
}

//! How long the protocol's thread lets input pile up between two wake-ups.
//!
//! A wake-up costs about 30 µs whatever it finds, and every rest adds to every hop. So the rest grows only when
//! the log is slow and the thread has to queue for a core. Either sign alone would cost time: liars can slow the log
//! while cores are idle, and a busy machine can still keep up. See `journal/cpu.md`.

use std::time::Duration;

use tidewatch_proof::Charter;

/// From this many nodes on, input piles up between steps. In a smaller valley a node gets so few
/// datagrams that waiting would add delay to every hop, and save few wake-ups.
const NODES_MIN: usize = 32;

/// The rest grows by so many times the thread's usual wait for a core, and by so many least rests at most.
const STRETCH: u32 = 4;

/// The log counts as slow when rounds take this many paces to reach it. In fair weather they take one or two.
const SLOW_PACES: u32 = 3;

/// The wait for a core is a moving average over about this many sleeps.
const SLEEPS_AVERAGED: u32 = 16;

pub(crate) struct Rest {
    least: Duration,
    slow_lag: Duration,
    oversleep: Duration,
}

impl Rest {
    pub(crate) fn new(charter: &Charter) -> Self {
        let slow_lag = Duration::from_millis(charter.pace_ms.into()) * SLOW_PACES;
        Self { least: wake_gap(charter), slow_lag, oversleep: Duration::ZERO }
    }

    /// The least time from one wake-up to the next, given the engine's lag.
    pub(crate) fn duration(&self, lag: Duration) -> Duration {
        let stretch = if lag > self.slow_lag { STRETCH } else { 0 };
        self.least + self.oversleep.min(self.least) * stretch
    }

    /// Notes how long after its timer the thread got to run. One long pause counts no more than a short one.
    pub(crate) fn overslept(&mut self, by: Duration) {
        let sample = by.min(self.least * STRETCH);
        self.oversleep = (self.oversleep * (SLEEPS_AVERAGED - 1) + sample) / SLEEPS_AVERAGED;
    }
}

/// The least time from one wake-up of the protocol's thread to the next, on a machine with a core to spare.
pub fn wake_gap(charter: &Charter) -> Duration {
    if charter.nodes < NODES_MIN {
        return Duration::ZERO;
    }
    Duration::from_millis(charter.pace_ms.into()) / 100
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rest(nodes: usize) -> Rest {
        Rest::new(&Charter { network: [0; 32], epoch: 1, nodes, sensors: 1, lanes: 5, pace_ms: 200 })
    }

    #[test]
    fn the_rest_grows_within_a_bound_only_while_cores_are_short_and_the_log_is_slow() {
        let (mut large, mut small, ms) = (rest(1000), rest(4), Duration::from_millis);
        large.overslept(ms(60_000));
        assert_eq!(large.duration(ms(1000)), ms(4));
        for _ in 0..200 {
            large.overslept(ms(50));
            small.overslept(ms(50));
        }
        assert_eq!((large.duration(ms(1000)), small.duration(ms(1000))), (ms(10), ms(0)));
        assert_eq!(large.duration(ms(400)), ms(2));
        (0..400).for_each(|_| large.overslept(ms(0)));
        assert_eq!(large.duration(ms(1000)), ms(2));
    }
}

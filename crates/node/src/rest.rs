//! How long the protocol's thread lets input pile up between two wake-ups.
//!
//! A wake-up costs about 30 µs whatever it finds, and every rest adds to every hop. So the rest is short while there
//! is a core to spare, and grows when the thread has to queue for one: see `journal/cpu.md`.

use std::time::Duration;

use tidewatch_proof::Charter;

/// From this many nodes on, input piles up between steps. In a smaller valley a node gets so few
/// datagrams that waiting would add delay to every hop, and save few wake-ups.
const NODES_MIN: usize = 32;

/// The rest grows by so many times the thread's usual wait for a core, and by so many least rests at most.
const STRETCH: u32 = 4;

/// That wait is a moving average over about this many sleeps.
const SLEEPS_AVERAGED: u32 = 16;

pub(crate) struct Rest {
    least: Duration,
    oversleep: Duration,
}

impl Rest {
    pub(crate) fn new(charter: &Charter) -> Self {
        Self { least: wake_gap(charter), oversleep: Duration::ZERO }
    }

    /// The least time from one wake-up to the next.
    pub(crate) fn duration(&self) -> Duration {
        self.least + self.oversleep.min(self.least) * STRETCH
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
    fn the_rest_grows_within_a_bound_while_cores_are_short_and_then_shrinks() {
        let (mut large, mut small, ms) = (rest(1000), rest(4), Duration::from_millis);
        large.overslept(ms(60_000));
        assert_eq!(large.duration(), ms(4));
        for _ in 0..200 {
            large.overslept(ms(50));
            small.overslept(ms(50));
        }
        assert_eq!((large.duration(), small.duration()), (ms(10), ms(0)));
        (0..400).for_each(|_| large.overslept(ms(0)));
        assert_eq!(large.duration(), ms(2));
    }
}

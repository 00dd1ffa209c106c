//! Authors that are never late enough to time out, and yet hold up every round.
//!
//! A timeout must allow for one unlucky vertex, so an author could use all of it in every round, and the log would wait
//! each time. This is the tighter limit on how late an author may usually be. It compares the lanes with each other, so
//! a slow network or a slow node counts against none of them. Only where neither is slow does it need no comparison.

use std::collections::BTreeMap;

use crate::Time;
use crate::timers::Timers;
use crate::tuning::SLOW_WEIGHT;
use crate::wire::vote::{Lane, Slot};

#[derive(Default)]
pub(crate) struct Stragglers {
    /// When the latest vertices came.
    arrivals: BTreeMap<Slot, Time>,
    /// The slow vertices of each lane's author, by their weight, less the timely ones since.
    strikes: BTreeMap<Lane, u32>,
}

impl Stragglers {
    /// Notes that the vertex of an author in office has come, in a round that began at `opened_at`. It is slow if
    /// the straggler timeout has passed, and two other lanes were well ahead of it. One would not
    /// do, since a liar can send its own vertex early. None need be if it `has_no_excuse`, or liars in most lanes would
    /// cover for each other.
    pub(crate) fn note(
        &mut self,
        timers: &Timers,
        slot: Slot,
        opened_at: Time,
        now: Time,
        has_no_excuse: bool,
    ) {
        self.arrivals.insert(slot, now);
        let of_round = self.arrivals.range(Slot { lane: 0, ..slot }..=Slot { lane: Lane::MAX, ..slot });
        let ahead = of_round.filter(|&(_, &at)| at + timers.retry() * 2 < now).count();
        let strikes = self.strikes.entry(slot.lane).or_default();
        *strikes = match (ahead >= 2 || has_no_excuse) && now > opened_at + timers.straggler_timeout() {
            true => (*strikes + SLOW_WEIGHT).min(3 * SLOW_WEIGHT),
            false => strikes.saturating_sub(1),
        };
    }

    /// Whether a lane's author has been slow too often.
    pub(crate) fn contains(&self, lane: Lane) -> bool {
        self.strikes.get(&lane).is_some_and(|&strikes| strikes > 2 * SLOW_WEIGHT)
    }

    /// Gives a lane's new author a fresh start.
    pub(crate) fn new_term(&mut self, lane: Lane) {
        self.strikes.remove(&lane);
    }

    /// Forgets the arrivals before a slot.
    pub(crate) fn prune(&mut self, first: Slot) {
        self.arrivals = self.arrivals.split_off(&first);
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Params, Round};

    use super::*;

    /// The lanes that straggle after 100 rounds whose vertices take so many milliseconds. One is slow after 400.
    fn straggling(took_ms: impl Fn(Round) -> [u64; 4]) -> Vec<Lane> {
        straggling_if(false, took_ms)
    }

    fn straggling_if(has_no_excuse: bool, took_ms: impl Fn(Round) -> [u64; 4]) -> Vec<Lane> {
        let params = Params {
            network: [1; 32],
            epoch: 1,
            seated_in: 0,
            restored_at: 0,
            protocol: Params::PROTOCOL,
            nodes: 13,
            sensors: 1,
            lanes: 4,
            pace_ms: 200,
            allowance: 0,
        };
        let (timers, mut stragglers) = (Timers::new(&params, Time::ZERO), Stragglers::default());
        for round in 1..=100 {
            let (opened_at, mut arrivals) =
                (Time::from_secs(round), Vec::from_iter(took_ms(round).into_iter().zip(0..)));
            arrivals.sort_unstable();
            for (ms, lane) in arrivals {
                stragglers.note(
                    &timers,
                    Slot { round, lane },
                    opened_at,
                    opened_at + Time::from_millis(ms),
                    has_no_excuse,
                );
            }
        }
        (0..params.lanes).filter(|&lane| stragglers.contains(lane)).collect()
    }

    #[test]
    fn authors_that_are_slow_in_every_round_or_in_every_fourth_straggle() {
        assert_eq!(straggling(|round| [100, 150, 450, if round % 4 == 0 { 600 } else { 100 }]), [2, 3]);
    }

    #[test]
    fn an_author_that_is_unlucky_now_and_then_does_not() {
        assert_eq!(straggling(|round| [100, 150, 390, if round % 10 == 0 { 600 } else { 100 }]), [0; 0]);
    }

    #[test]
    fn slow_authors_in_most_lanes_straggle_if_nothing_excuses_them() {
        assert_eq!(straggling_if(true, |_| [100, 600, 650, 700]), [1, 2, 3]);
    }

    #[test]
    fn nobody_does_when_all_are_slow_though_a_liar_is_early() {
        assert_eq!(straggling(|_| [0, 600, 650, 700]), [0; 0]);
    }
}

//! How slow the log is just now. Clients are told, so that they can tell a slow log from a bad node.

use std::collections::VecDeque;

use tidewatch_proof::Round;

use crate::Time;
use crate::tuning::{LAG_MEMORY_MAX, LAG_ROUNDS_MAX};

#[derive(Default)]
pub(crate) struct Lag {
    /// When each unsealed round was entered.
    entered: VecDeque<(Round, Time)>,
    /// How long the last sealed round took.
    last: Time,
    forgotten_at: Time,
}

impl Lag {
    pub(crate) fn entered(&mut self, round: Round, now: Time) {
        if self.entered.len() < LAG_ROUNDS_MAX {
            self.entered.push_back((round, now));
        }
    }

    /// Notes that the log has reached a round.
    pub(crate) fn logged(&mut self, round: Round, now: Time) {
        while let Some((_, since)) = self.entered.pop_front_if(|(entered, _)| *entered <= round) {
            self.last = now.saturating_sub(since);
            self.forgotten_at = self.forgotten_at.max(now + self.last.min(LAG_MEMORY_MAX));
        }
    }

    /// How long ago the node entered the oldest round after this one, as far as it has kept count.
    pub(crate) fn age_after(&self, round: Round, now: Time) -> Time {
        let oldest = self.entered.iter().find(|&&(entered, _)| entered > round);
        oldest.map_or(Time::ZERO, |&(_, since)| now.saturating_sub(since))
    }

    /// The longest of the oldest unsealed round's age, the last sealed round's time, and what is left of a slower one's.
    pub(crate) fn at(&self, now: Time) -> Time {
        let oldest = self.entered.front().map_or(Time::ZERO, |&(_, since)| now.saturating_sub(since));
        oldest.max(self.last).max(self.forgotten_at.saturating_sub(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_shows_while_it_lasts_and_fades_after() {
        let (ms, mut lag) = (Time::from_millis, Lag::default());
        (1..=3).for_each(|round| lag.entered(round, ms(100 * round)));
        assert_eq!(lag.at(ms(1_100)), ms(1_000));
        lag.logged(3, ms(1_100));
        assert_eq!([1_100, 1_700, 2_500].map(|now| lag.at(ms(now))), [1_000, 800, 800].map(ms));
        lag.entered(4, ms(2_500));
        lag.logged(4, ms(2_600));
        assert_eq!(lag.at(ms(3_000)), ms(100));
    }
}

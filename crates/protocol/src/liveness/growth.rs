//! How quickly the log grows, by its seals. Liars cannot pad that, as they can their vertices.
//!
//! It matters only in a valley whose roster allows large vertices. No other logs enough to fill a node's cores.

use tidewatch_proof::{Head, Params};

use crate::Time;
use crate::safety::order::OVERLAP;
use crate::tuning::{ENTRY_BYTES_USUAL, RUSH_ENTRIES_PER_S, RUSH_LAG, STURDY_BYTES_MAX, body_bytes_max};

#[derive(Default)]
pub(crate) struct Growth {
    last: Option<Head>,
    /// For how many more seals the rounds count as brimming.
    brimming: u64,
    /// When the entries so far would all have been logged, at the rate of a rush.
    rush_ends: Time,
}

impl Growth {
    /// Notes a newer seal.
    pub(crate) fn sealed(&mut self, params: &Params, head: Head, now: Time) {
        // One lane or a slow pace has large vertices even with ordinary allowances.
        let is_large = body_bytes_max(params) >= STURDY_BYTES_MAX
            && params.allowance as f64 / 3600.0 > 2.0 * RUSH_ENTRIES_PER_S;
        let Some(last) = self.last.replace(head).filter(|_| is_large) else { return };
        let (entries, rounds) = (head.size.saturating_sub(last.size), head.round.saturating_sub(last.round));
        let room = u64::from(params.lanes) * STURDY_BYTES_MAX as u64 / ENTRY_BYTES_USUAL;
        let per_round = entries / rounds.max(1);
        self.brimming = if per_round > room / 2 { OVERLAP } else { self.brimming.saturating_sub(1) };
        // A node that has been away learns of many rounds at once.
        let worth = (per_round.min(room) * rounds.min(OVERLAP)) as f64 / RUSH_ENTRIES_PER_S;
        self.rush_ends = (self.rush_ends.max(now) + Time::from_secs_f64(worth)).min(now + RUSH_LAG * 2);
    }

    /// Whether a recent round logged over half of what any can on a lossy link. With uneven lanes, longer rounds would then log less.
    pub(crate) fn is_brimming(&self) -> bool {
        self.brimming > 0
    }

    /// The least lag to tell clients.
    pub(crate) fn lag_min(&self, now: Time) -> Time {
        if self.rush_ends > now + RUSH_LAG / 2 { RUSH_LAG } else { Time::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::Valley;

    use super::*;

    /// After each spell of 40 seals, 50 ms apart, that add so many rounds and entries: whether rounds brim, and the least lag.
    fn after<const N: usize>(lanes: u8, allowed_per_s: u64, spells: [(u64, u64); N]) -> [(bool, Time); N] {
        let mut params = Valley::new([1; 32], 4, 1).unwrap().roster.params();
        (params.lanes, params.allowance) = (lanes, 3600 * allowed_per_s);
        let (mut growth, mut now) = (Growth::default(), Time::ZERO);
        let mut head = Head { round: 0, size: 1 << 30, root: [0; 32] };
        spells.map(|(rounds, entries)| {
            for _ in 0..40 {
                head = Head { round: head.round + rounds, size: head.size + entries, ..head };
                now += Time::from_millis(50);
                growth.sealed(&params, head, now);
            }
            (growth.is_brimming(), growth.lag_min(now))
        })
    }

    const CALM: (bool, Time) = (false, Time::ZERO);

    #[test]
    fn a_rush_and_brimming_rounds_last_as_long_as_their_load() {
        let spells = [(1, 1000), (1, 2500), (1, 5000), (2, 5000), (1, 0)];
        let rush = (false, RUSH_LAG);
        assert_eq!(after(3, 400_000, spells), [CALM, rush, (true, RUSH_LAG), rush, CALM]);
    }

    #[test]
    fn an_ordinary_valley_has_neither_even_while_it_drains_a_backlog() {
        for lanes in [1, 3] {
            assert_eq!(after(lanes, 40_000, [(1, 5000)]), [CALM]);
        }
    }
}

//! A cap on the bytes that peers can make a node send, shared so that the greedy cannot starve the modest.

use std::collections::BTreeMap;

use tidewatch_proof::{Charter, NodeId};

use crate::{Rejected, Time};

/// The bucket holds this many seconds of its rate.
const BURST_S: f64 = 0.2;

/// The part of the bucket that the heaviest user must leave for others.
const RESERVE_MAX: f64 = 0.75;

/// A peer's past use fades over about this long.
const MEMORY_S: f64 = 2.0;

/// A token bucket in which the more a peer has lately taken, the more it must leave for others.
/// Heavy users together get the rate and no more; light users also get the reserve.
pub(crate) struct Budget {
    bytes_per_s: f64,
    level: f64,
    filled_at: Time,
    used: Vec<(f64, Time)>,
}

impl Budget {
    pub(crate) fn new(nodes: usize, bytes_per_s: u32) -> Self {
        let bytes_per_s = f64::from(bytes_per_s);
        Self {
            bytes_per_s,
            level: bytes_per_s * BURST_S,
            filled_at: Time::ZERO,
            used: vec![(0.0, Time::ZERO); nodes],
        }
    }

    /// Charges a peer for bytes about to be sent. The bucket may dip below empty by one charge.
    pub(crate) fn spend(&mut self, peer: NodeId, bytes: usize, now: Time) -> Result<(), Rejected> {
        self.admit(peer, now)?;
        self.charge(peer, bytes);
        Ok(())
    }

    /// Charges a peer that has been admitted.
    pub(crate) fn charge(&mut self, peer: NodeId, bytes: usize) {
        self.level -= bytes as f64;
        self.used[peer.index()].0 += bytes as f64;
    }

    /// Whether a peer may spend anything just now.
    pub(crate) fn admit(&mut self, peer: NodeId, now: Time) -> Result<(), Rejected> {
        let capacity = self.bytes_per_s * BURST_S;
        let refill = self.bytes_per_s * now.saturating_sub(self.filled_at).as_secs_f64();
        (self.level, self.filled_at) = ((self.level + refill).min(capacity), now);
        let (used, at) = &mut self.used[peer.index()];
        (*used, *at) = (*used / (1.0 + now.saturating_sub(*at).as_secs_f64() / MEMORY_S), now);
        // It never stops growing with use, so of two heavy users the lighter still goes first.
        let reserve = capacity * RESERVE_MAX * *used / (*used + capacity);
        if self.level > reserve { Ok(()) } else { Err(Rejected::OverBudget) }
    }
}

/// The part of a peer's needs that one node answers for. More than f correct nodes hold whatever was certified,
/// so an asker that goes round them gets all that it needs, and a liar that asks everyone gets it thrice at most.
pub(crate) fn portion(charter: &Charter) -> f64 {
    1.0 / charter.faults().max(1) as f64
}

/// How much of one thing each peer has had. A correct peer needs only so much, so what any asks beyond that
/// comes as a trickle, and a lone liar cannot keep a whole budget busy.
#[derive(Default)]
pub(crate) struct Quota(BTreeMap<NodeId, (f64, Time)>);

impl Quota {
    /// What a peer may still have, if it may have `need` at once and `trickle_per_s` more each second.
    pub(crate) fn left(&mut self, peer: NodeId, need: f64, trickle_per_s: f64, now: Time) -> f64 {
        let (had, at) = self.0.entry(peer).or_insert((0.0, now));
        (*had, *at) = ((*had - trickle_per_s * now.saturating_sub(*at).as_secs_f64()).max(0.0), now);
        need - *had
    }

    /// Charges a peer that had some left.
    pub(crate) fn charge(&mut self, peer: NodeId, amount: f64) {
        self.0.entry(peer).and_modify(|(had, _)| *had += amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_the_rate_and_leaves_room_for_a_modest_peer() {
        let mut budget = Budget::new(20, 100_000);
        let mut flooded = 0;
        for ms in 0..10_000 {
            let now = Time::from_millis(ms);
            flooded += (1..20).filter(|&peer| budget.spend(NodeId(peer), 1000, now).is_ok()).count();
            if ms % 1000 == 999 {
                assert_eq!(budget.spend(NodeId(0), 1000, now), Ok(()), "at {ms} ms");
            }
        }
        assert!((900..=1030).contains(&flooded), "{flooded} kB in 10 s");
    }
}

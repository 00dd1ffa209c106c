//! How much history one node gives one peer.
//!
//! A laggard needs the log once, at the pace of its link, and from the whole valley. So each node answers for a
//! portion of both, and the larger the valley, the less a liar gains by asking all of it. An asker keeps the same
//! account of itself, to go round its peers rather than be refused.

use tidewatch_proof::{Charter, NodeId};

use crate::budget::{Quota, portion};
use crate::{PIECE_ENTRIES, Time};

const PIECE: f64 = PIECE_ENTRIES as f64;

/// A peer may have its portion of the log this many times over, which allows for loss.
const COPIES_MAX: f64 = 1.5;

/// Beyond that it gets a trickle: half a piece a second, and the log once more in this time. A correct peer may have
/// spent its ration on a link that lost everything, and a quorum may be waiting for it.
const COPY_EVERY_S: f64 = 120.0;

/// The trickle is a portion of this many entries a second at most.
const TRICKLE_MAX_PER_S: f64 = 3000.0;

/// The entries a second that fill a laggard's link. A peer may save up its portion of them for a second.
const PACE_PER_S: f64 = 56_000.0;

/// The entries that have gone between this node and each peer, in one direction.
pub(crate) struct Ration {
    portion: f64,
    of_log: Quota,
    of_pace: Quota,
}

impl Ration {
    pub(crate) fn new(charter: &Charter) -> Self {
        Self { portion: portion(charter), of_log: Quota::default(), of_pace: Quota::default() }
    }

    /// The entries that are left of a log of this size. However small the portion, that begins at over a piece.
    pub(crate) fn left(&mut self, peer: NodeId, size: u64, now: Time) -> f64 {
        let (size, pace) = (size as f64, PACE_PER_S * self.portion);
        let trickle = (PIECE / 2.0 + size / COPY_EVERY_S).min(TRICKLE_MAX_PER_S * self.portion);
        let of_log = self.of_log.left(peer, size * COPIES_MAX * self.portion + PIECE, trickle, now);
        of_log.min(self.of_pace.left(peer, pace + PIECE, pace, now))
    }

    pub(crate) fn charge(&mut self, peer: NodeId, entries: f64) {
        self.of_log.charge(peer, entries);
        self.of_pace.charge(peer, entries);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The entries that a peer gets from a whole valley, if it takes every piece that it may.
    fn drawn(nodes: usize, size: u64, seconds: u64) -> f64 {
        let charter = Charter { network: [0; 32], epoch: 0, nodes, sensors: 1, lanes: 1, pace_ms: 100 };
        let (mut ration, mut drawn) = (Ration::new(&charter), 0.0);
        for second in 0..seconds {
            while ration.left(NodeId(0), size, Time::from_secs(second)) > 0.0 {
                ration.charge(NodeId(0), PIECE);
                drawn += PIECE * (nodes - 1) as f64;
            }
        }
        drawn
    }

    #[test]
    fn a_valley_of_any_size_gives_one_peer_about_thrice_what_a_laggard_needs() {
        let (short, long) = (1_200_000, 1 << 40);
        for nodes in [4, 31, 100, 1000] {
            let paces = drawn(nodes, long, 600) / 600.0 / PACE_PER_S;
            assert!((2.9..3.1).contains(&paces), "{paces} times the pace from {nodes} nodes");
            // Half as much again for loss, a minute of the trickle, and up to two pieces from each node.
            let copies = drawn(nodes, short, 60) / short as f64;
            assert!((4.5..5.8).contains(&copies), "{copies} copies from {nodes} nodes");
        }
    }
}

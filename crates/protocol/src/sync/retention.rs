//! How many sealed rounds a node keeps, so that a peer which has just missed one can repair it, and need not fetch the log.
//!
//! A repair takes the peer's round trip, and a small valley can seal dozens of rounds in that time. So beside a fixed
//! number of rounds, the node keeps those that it saw sealed in the last seconds, as far as they take little memory.

use std::collections::VecDeque;

use tidewatch_proof::{Params, Round};

use crate::Time;
use crate::safety::dag::Dag;
use crate::tuning::{KEEP_LIGHT_BYTES_MAX, KEEP_LIGHT_FOR, KEEP_LIGHT_ROUNDS_MAX, KEEP_MS, KEEP_ROUNDS_MAX};

#[derive(Default)]
pub(crate) struct Retention {
    /// The rounds of the latest seals, oldest first, and when each became known.
    seals: VecDeque<(Round, Time)>,
    /// The sealed round when the kept rounds were last weighed. That is too much work for every step.
    weighed: Round,
    /// Every round up to this one has been shed of its decoys and parity.
    pub(crate) shed_to: Round,
}

impl Retention {
    /// Notes a seal that is newer than all before. One that follows a long gap leaves none of the others, so a node that
    /// has been away does not try to repair what its peers have forgotten.
    pub(crate) fn sealed(&mut self, round: Round, now: Time) {
        self.seals.retain(|&(old, at)| old + KEEP_LIGHT_ROUNDS_MAX > round && now < at + KEEP_LIGHT_FOR);
        self.seals.push_back((round, now));
    }

    /// The newest round that may be forgotten.
    pub(crate) fn floor(&mut self, params: &Params, dag: &Dag) -> Round {
        if std::mem::replace(&mut self.weighed, dag.sealed()) == dag.sealed() {
            return dag.floor();
        }
        let usual = usual_floor(params, dag);
        let oldest = self.seals.front().map_or(usual, |&(round, _)| round).max(dag.floor());
        let mut bytes = 0;
        let is_too_much = |&round: &Round| {
            let vertices = dag.slots(round).flat_map(|slot| dag.vertices(slot));
            bytes += vertices.map(|(_, vertex)| vertex.header().entry_bytes as usize).sum::<usize>();
            bytes > KEEP_LIGHT_BYTES_MAX
        };
        (oldest + 1..=usual).rev().find(is_too_much).unwrap_or(oldest.min(usual))
    }
}

/// The newest round that any peer may have forgotten.
pub(crate) fn usual_floor(params: &Params, dag: &Dag) -> Round {
    dag.sealed().saturating_sub(KEEP_ROUNDS_MAX.min(KEEP_MS.div_ceil(params.pace_ms).into()))
}

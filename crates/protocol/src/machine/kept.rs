//! How much of the log is under a seal that a power cut cannot take.
//!
//! The quorum's journals keep a saved reading, so within the fault bound that is of no concern. Beyond it, nodes that had
//! all forgotten a seal would follow a rival log in silence. So a gauge, which deletes its reading, gets its receipt only
//! once the seal is synced: on this node's disk, or on a quorum's if that is sooner. A slow disk thus holds no receipt for long.

use std::collections::VecDeque;

use tidewatch_proof::Head;

use super::Machine;
use crate::safety::dag::Dag;
use crate::safety::order::OVERLAP;
use crate::safety::wal::Position;
use crate::{Log, Time};

pub(super) struct Kept {
    pub(super) size: u64,
    /// Each later growth of the log, oldest first.
    pending: VecDeque<Growth>,
    /// The size that receipts wait for.
    wanted: u64,
}

struct Growth {
    head: Head,
    at: Time,
    /// The end of the records that it rests on.
    position: Position,
    /// The fetches before it, which only a checkpoint makes durable.
    fetches: u64,
}

impl Kept {
    /// Takes the log that a machine starts with as durable.
    pub(super) fn new(log: &dyn Log) -> Self {
        Self { size: log.seal().map_or(0, |seal| seal.head.size), pending: VecDeque::new(), wanted: 0 }
    }

    pub(super) fn want(&mut self, size: u64) {
        self.wanted = self.wanted.max(size);
    }
}

impl Machine {
    /// Finds out how much is kept, and hastens the rest if a receipt waits for it.
    pub(super) fn keep_seals(&mut self) {
        let (cx, kept) = (&mut self.cx, &mut self.kept);
        let noted = kept.pending.back().map_or(kept.size, |growth| growth.head.size);
        if let Some(head) = self.storage.seal().map(|seal| seal.head).filter(|head| head.size > noted) {
            let (position, fetches) = (cx.wal.end(), self.checkpoints.fetches());
            kept.pending.push_back(Growth { head, at: cx.now, position, fetches });
        }
        let is_kept = |growth: &mut Growth| {
            growth.position <= cx.wal.durable() && growth.fetches <= self.checkpoints.covered_fetches()
                || has_quorum_synced(&self.dag, &growth.head)
        };
        while let Some(growth) = kept.pending.pop_front_if(is_kept) {
            kept.size = growth.head.size;
        }
        if let (true, Some(oldest), Some(newest)) =
            (kept.wanted > kept.size, kept.pending.front(), kept.pending.back())
        {
            cx.wal.want(newest.position);
            if cx.is_due(oldest.at + cx.timers.pace()) && self.pace.entered() <= self.dag.sealed() {
                self.demand.call_for_nonces(cx, cx.me, self.dag.sealed() + 1);
            }
        }
    }
}

/// Whether a vertex is certified that builds on this seal or a later one. Each echo followed such a seal in its journal.
fn has_quorum_synced(dag: &Dag, head: &Head) -> bool {
    let rounds = (head.round + OVERLAP).max(dag.floor() + 1)..=dag.top();
    let vouched = |slot| dag.certified_vertex(slot).map(|vertex| vertex.body.edges.vouched(slot.round));
    rounds.flat_map(|round| dag.slots(round)).any(|slot| vouched(slot) >= Some(head.round))
}

//! Whether the disk would let a vote out now. It decides what operators are told, and never a vote.
//!
//! A resting node writes nothing, so it would not learn that its disk hangs. Before it answers a roll call, or counts
//! itself in one, it therefore syncs a record that changes nothing, unless a sync has just ended.

use std::collections::BTreeMap;

use tidewatch_proof::NodeId;

use crate::Time;
use crate::safety::wal::Position;
use crate::tuning::{DISK_TRIAL_AFTER, LIVE_FOR, ROLL_CALL_WAIT};
use crate::wire::message::Probe;

#[derive(Default)]
pub(crate) struct DiskTrial {
    /// How far the journal was durable at the last look, and when that last changed.
    durable: Position,
    synced_at: Time,
    /// When the trial that is under way began.
    began_at: Option<Time>,
    /// The latest question of each peer that waits for it.
    callers: BTreeMap<NodeId, Probe>,
}

impl DiskTrial {
    /// Whether a trial has taken longer than a roll call waits.
    pub(crate) fn is_overdue(&self, now: Time) -> bool {
        self.began_at.is_some_and(|at| now >= at + ROLL_CALL_WAIT)
    }

    /// Whether the last sync is too old to speak for the node, as a peer's vote of that age would be.
    pub(crate) fn is_missing(&self, now: Time) -> bool {
        now >= self.synced_at + LIVE_FOR
    }

    /// Keeps a question until the trial ends. Returns whether it is that peer's first.
    pub(crate) fn hold(&mut self, from: NodeId, probe: &Probe) -> bool {
        self.callers.insert(from, probe.clone()).is_none()
    }

    pub(crate) fn is_under_way(&self) -> bool {
        self.began_at.is_some()
    }

    /// Begins a trial if one is needed, and returns whether it has. The caller then writes a record.
    pub(crate) fn begin(&mut self, now: Time) -> bool {
        let is_needed = self.began_at.is_none() && now >= self.synced_at + DISK_TRIAL_AFTER;
        if is_needed {
            self.began_at = Some(now);
        }
        is_needed
    }

    /// Notes how far the journal is durable. Any sync ends the trial, and releases the questions that waited for it.
    pub(crate) fn synced(&mut self, durable: Position, now: Time) -> BTreeMap<NodeId, Probe> {
        if durable == self.durable {
            return BTreeMap::new();
        }
        std::mem::replace(self, Self { durable, synced_at: now, ..Self::default() }).callers
    }
}

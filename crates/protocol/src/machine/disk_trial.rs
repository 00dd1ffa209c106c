//! Whether the disk would let a vote out now. It decides what operators are told, and never a vote.
//!
//! A resting node writes nothing, so it would not learn that its disk hangs. Before it answers a roll call, or counts
//! itself in one, it therefore syncs a record that changes nothing, unless a sync has just ended.

use std::collections::BTreeMap;

use tidewatch_proof::NodeId;

use super::Machine;
use crate::Time;
use crate::safety::wal::Position;
use crate::tuning::{DISK_TRIAL_AFTER, ROLL_CALL_WAIT, TURNOUT_WINDOW};
use crate::wire::message::Probe;

#[derive(Default)]
pub(super) struct DiskTrial {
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
    pub(super) fn is_overdue(&self, now: Time) -> bool {
        self.began_at.is_some_and(|at| now >= at + ROLL_CALL_WAIT)
    }

    /// Whether the last sync is too old to speak for the node, as a peer's vote of that age would be.
    pub(super) fn is_missing(&self, now: Time) -> bool {
        now >= self.synced_at + TURNOUT_WINDOW
    }

    /// Keeps a question until the trial ends. Returns whether it is that peer's first.
    pub(super) fn hold(&mut self, from: NodeId, probe: &Probe) -> bool {
        self.callers.insert(from, probe.clone()).is_none()
    }
}

impl Machine {
    /// Begins a trial if one is needed, and returns whether one is under way. In a stall there is no margin to count, and
    /// nothing would prune the records.
    pub(super) fn try_disk(&mut self) -> bool {
        let now = self.cx.now;
        if self.turnout.disk_trial.began_at.is_none()
            && now >= self.turnout.disk_trial.synced_at + DISK_TRIAL_AFTER
            && self.is_moving(now)
        {
            self.turnout.disk_trial.began_at = Some(now);
            self.rejoin.record(&mut self.cx, self.dag.sealed());
        }
        self.turnout.disk_trial.began_at.is_some()
    }

    /// Ends the trial if any sync has ended, and answers those who waited for it.
    pub(super) fn end_disk_trial(&mut self) {
        let durable = self.cx.wal.durable();
        if durable != self.turnout.disk_trial.durable {
            let ended = DiskTrial { durable, synced_at: self.cx.now, ..DiskTrial::default() };
            for (from, probe) in std::mem::replace(&mut self.turnout.disk_trial, ended).callers {
                // A question that is malformed, or over its sender's share, gets no answer.
                _ = self.on_roll_call(from, &probe);
            }
        }
    }
}

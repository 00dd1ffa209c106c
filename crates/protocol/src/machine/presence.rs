//! Joins the roll call to the trial of the disk, which stands for this node's own answer.

use tidewatch_proof::NodeId;

use super::Machine;
use crate::sync::probe;
use crate::wire::message::{Message, Probe};
use crate::{Rejected, Time};

impl Machine {
    pub(super) fn call_roll(&mut self, asked_at: Option<Time>) {
        self.health.turnout.roll_call.want_recount(&self.cx, asked_at.unwrap_or_default());
        let now = self.cx.now;
        let is_listed = |&peer: &_| self.seems_live(peer, now) || self.seems_to_vote(peer, now);
        let listed = self.cx.peers.all().filter(is_listed).collect();
        let awaits_disk = self.is_free_to_vote(now)
            && self.try_disk()
            && (asked_at.is_some() || self.health.disk_trial.is_missing(now));
        self.health.turnout.roll_call.call(&mut self.cx, &self.dag, listed, awaits_disk);
    }

    /// Answers as to any probe, if this node's vote would count. A sync that has outlasted a seal may hang, and in a quiet
    /// valley nothing else shows that so soon. If it is only slow, the peer asks again in a moment. A peer that asks again
    /// during a trial of the disk gets an abstention too, which shows that the node runs.
    pub(super) fn on_roll_call(&mut self, from: NodeId, probe: &Probe) -> Result<(), Rejected> {
        if self.is_free_to_vote(self.cx.now)
            && self.hang.syncing_since().is_none_or(|at| at >= self.pace.sealed_at())
        {
            if !self.try_disk() {
                return probe::answer(&mut self.cx, &self.dag, from, probe);
            }
            if self.health.disk_trial.hold(from, probe) {
                return Ok(());
            }
        }
        self.cx.reply(from, [Message::Abstention(probe.nonce)])
    }

    /// Begins a trial if one is needed, and returns whether one is under way. In a stall there is no margin to count, and
    /// nothing would prune the records.
    fn try_disk(&mut self) -> bool {
        if self.is_moving(self.cx.now) && self.health.disk_trial.begin(self.cx.now) {
            self.rejoin.record(&mut self.cx, self.dag.sealed());
        }
        self.health.disk_trial.is_under_way()
    }

    /// Ends the trial if any sync has ended, and answers those who waited for it.
    pub(super) fn end_disk_trial(&mut self) {
        for (from, probe) in self.health.disk_trial.synced(self.cx.wal.durable(), self.cx.now) {
            // A question that is malformed, or over its sender's share, gets no answer.
            _ = self.on_roll_call(from, &probe);
        }
    }
}

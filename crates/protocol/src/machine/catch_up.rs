//! Bringing a log that is behind up to the newest seal.

use std::io;

use super::Machine;
use crate::Time;
use crate::safety::ledger::Ledger;
use crate::safety::order::OVERLAP;
use crate::sync::retention::usual_floor;
use crate::sync::sync_only::Standing;
use crate::tuning::{REPAIR_ROUND_TRIPS, ROUND_TRIP_FIRST};
use crate::wire::vote::{Certificate, Statement};

impl Machine {
    /// Fetches the log when the DAG cannot bring it up to the seal, and takes a starting node through its phases.
    pub(super) fn catch_up(&mut self) -> io::Result<()> {
        let newest = self.dag.seal().and_then(Certificate::to_seal);
        if let Some(since) = self.seals.behind_since(&self.ledger)
            && self.fetch.needs_target(self.cx.now)
            && self.is_past_repair(since)
            && let Some(seal) = newest.clone().filter(|seal| seal.head.size >= self.storage.frontier().size())
        {
            self.fetch.aim(&self.cx, seal);
        }
        let size = self.storage.frontier().size();
        let is_reached = self.fetch.step(&mut self.cx, &mut *self.storage, newest.map(|seal| seal.head))?;
        if self.storage.frontier().size() != size && !self.ledger.needs_sync() {
            self.ledger.discard_tail();
        }
        if let Some(rival) = self.fetch.take_foreign() {
            self.on_foreign_log(rival);
        }
        if is_reached {
            self.ledger = Ledger::new(&self.cx.params, &*self.storage);
            self.seals.restart(&self.ledger, self.cx.now);
            self.checkpoints.note_fetch();
            self.order()?;
            self.cx.after(Time::ZERO);
        }
        if let Some(logged) = self.storage.seal()
            && let Some(&Statement::Seal(newest)) = self.dag.seal().map(Certificate::statement)
        {
            self.behind.step(&self.cx.params, logged.head, newest, self.cx.now);
        }
        self.choose_mode();
        self.rejoin.step(&mut self.cx, &self.dag, &self.pace, &mut self.safety, self.ledger.applied());
        self.rejoin.ask_for_rounds(self.pace.entered().max(self.dag.sealed()), &mut self.demand);
        self.safety.set_fence(self.rejoin.fence());
        Ok(())
    }

    /// The sealed rounds that the log lacks, and of which the node has no vertex at all.
    fn unseen_rounds(&self) -> usize {
        let dag = &self.dag;
        let owed = self.ledger.speculated().max(dag.floor()) + 1..=dag.sealed();
        owed.filter(|&round| dag.slots(round).all(|slot| dag.vertices(slot).next().is_none())).count()
    }

    /// Leaves the rounds in order to fetch, or goes back to them.
    fn choose_mode(&mut self) {
        let dag = &self.dag;
        let owed = self.ledger.applied().max(dag.floor()) + 1..=dag.sealed();
        let is_lacking = |slot| dag.certified_vertex(slot).is_none() && !dag.is_omittable(slot);
        let lacking = owed.clone().filter(|&round| dag.slots(round).any(is_lacking)).count();
        let standing = Standing {
            lacks_most: 2 * lacking > owed.count(),
            owed_since: self.seals.owed_since(),
            sealed_at: self.pace.sealed_at(),
            is_far: self.behind.is_far(),
        };
        if self.sync_only.step(&mut self.cx, standing) {
            self.prober.ask_panel(&mut self.cx);
        }
        // The log would wait for an author that left the rounds, so it resigns first.
        let is_author = dag.slots(self.pace.entered()).any(|slot| dag.author(slot) == Some(self.cx.me));
t!(self.cx, "st node{} on {} far {} applied {} spec {} fetch {:?}", self.cx.me.0, self.sync_only.is_on(), standing.is_far, self.ledger.applied(), self.ledger.speculated(), self.fetch.target().map(|h| h.round)); //TR
        self.cx.is_sync_only = self.sync_only.is_on() && !is_author;
        if self.cx.is_sync_only {
            self.cx.outbox.drop_shards();
        }
    }

    /// Whether to give up on the DAG for a seal that the log has lacked since then. A fetch keeps the node from voting for
    /// seals, so repair gets its round trips first, however many rounds the valley seals meanwhile.
    fn is_past_repair(&mut self, since: Time) -> bool {
        // Seals overtake the vertices of a round trip, and repair is quick for a few more. The log has them in fewer bytes.
        let overtaken = self.cx.timers.round_trip().div_duration_f64(self.cx.timers.pace()) as usize;
        let has_missed_many = self.unseen_rounds() > overtaken + 2 * OVERLAP as usize;
        let (cx, ordered) = (&mut self.cx, self.ledger.speculated());
        // On a short path a fetch costs too little to put it off.
        let repair_time = cx.inflow.path().saturating_sub(ROUND_TRIP_FIRST) * REPAIR_ROUND_TRIPS;
        ordered < self.dag.floor()
            || cx.is_sync_only
            || has_missed_many
            || cx.is_due(since + repair_time)
                && (ordered < usual_floor(&cx.params, &self.dag)
                    || cx.is_due(since + cx.timers.vertex_timeout()))
    }
}

//! Bringing a log that is behind up to the newest seal.

use std::io;

use super::Machine;
use crate::safety::ledger::Ledger;
use crate::sync::gap::Gap;
use crate::sync::sync_only::Standing;
use crate::wire::vote::{Certificate, Statement};
use crate::{Phase, Time};

impl Machine {
    /// Fetches the log when the DAG cannot bring it up to the seal, and takes a starting node through its phases.
    pub(super) fn catch_up(&mut self) -> io::Result<()> {
        let size = self.storage.frontier().size();
        let newest = self.dag.seal().and_then(Certificate::to_seal);
        if let Some(seal) = newest.as_ref().filter(|seal| seal.head.size >= size) {
            let gap = Gap {
                dag: &self.dag,
                ordered: self.ledger.speculated(),
                since: self.seals.behind_since(&self.ledger),
            };
            gap.steer(&mut self.cx, &mut self.fetch, seal);
        }
        self.fetch.set_starting(self.rejoin.phase() != Phase::Serving);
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
        self.rejoin.step(&mut self.cx, &self.dag, &self.pace, &self.safety, self.ledger.applied());
        self.rejoin.ask_for_rounds(self.pace.entered().max(self.dag.sealed()), &mut self.demand);
        self.safety.set_fence(self.rejoin.fence());
        Ok(())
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
        self.cx.is_sync_only = self.sync_only.is_on();
        if self.cx.is_sync_only {
            self.cx.outbox.drop_shards();
        }
    }
}

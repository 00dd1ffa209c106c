//! When a slow disk begins its next sync.
//!
//! A sync ends, and the echoes that waited for it leave. If the quorum needed them, their certificate is back in a round
//! trip, and the vote for the seal follows. Had the next sync begun at once, that vote would just miss it, and wait for two.
//! So a disk that is far slower than the network lingers until those rounds have closed. Syncs only ever begin later.

use std::io;

use super::Machine;
use crate::Time;
use crate::tuning::LINGER_RETRIES;
use crate::wire::vote::Stage;

#[derive(Default)]
pub(super) struct Linger {
    /// When the sync began that is under way.
    began_at: Option<Time>,
    /// Whether the last sync was slow. One alone may be a hiccup.
    was_slow: bool,
    /// The latest that the next may begin.
    until: Time,
}

impl Machine {
    /// Begins a sync if one is wanted, and it is not better left for a moment. Returns whether it has ended already.
    pub(super) fn sync_journal(&mut self) -> io::Result<bool> {
        let (now, longest) = (self.cx.now, self.cx.timers.retry() * LINGER_RETRIES);
        if let Some(began_at) = self.linger.began_at.take_if(|_| self.cx.wal.syncing().is_none()) {
            let took = now - began_at;
            if std::mem::replace(&mut self.linger.was_slow, took > longest) && took > longest {
                self.linger.until = now + longest.min(took / 2);
            }
        }
        if now < self.linger.until && self.awaits_certificate() && !self.cx.is_due(self.linger.until) {
            return Ok(false);
        }
        let has_ended = self.cx.wal.sync(&mut *self.storage)?;
        if self.cx.wal.syncing().is_some() && self.linger.began_at.is_none() {
            (self.linger.began_at, self.linger.until) = (Some(now), Time::ZERO);
        }
        Ok(has_ended)
    }

    /// Whether a round is still open in which all this node's echoes have left.
    fn awaits_certificate(&mut self) -> bool {
        let (dag, safety, wal) = (&self.dag, &self.safety, &mut self.cx.wal);
        (dag.sealed() + 1..=self.pace.entered()).any(|round| {
            !dag.is_closed(round)
                && !safety.is_fenced(round)
                && dag.slots(round).all(|slot| safety.vote(Stage::Echo, slot).is_some())
                && safety.has_synced_echoes(wal, round)
        })
    }
}

//! Stopping at a seal that contradicts one of this node's own.
//!
//! Two such seals take more than f liars or bad disks, and no rule can tell which log should go on. The node may hold the
//! only copy of a saved reading, so it keeps its log and both seals, and stops. Only a seal that verifies can stop it.

use std::collections::VecDeque;
use std::io;

use tidewatch_proof::{Head, NodeId, Round, Seal};

use super::Machine;
use super::shown::Shown;
use crate::safety::wal::{Position, Record};
use crate::sync::reads::{Comparison, is_foreign};
use crate::tuning::{SEAL_SYNC_PACES, SEALS_MAX};
use crate::wire::message::Span;
use crate::wire::vote::{Aggregate, Certificate, Statement};
use crate::{Fork, Time};

#[derive(Default)]
pub(super) struct Forks {
    halt: Option<Halt>,
    pub(super) shown: Shown,
    /// The latest heads that need no second look. Most seals arrive several times.
    agreed: VecDeque<Head>,
    /// The record of the newest round that added entries to the log, and since when it has waited for a sync.
    unsynced: Option<(Position, Time)>,
}

struct Halt {
    fork: Fork,
    recorded: Position,
    has_begun_checkpoint: bool,
}

impl Forks {
    /// Takes back a fork from the journal, so that a restart does not get past it.
    pub(super) fn recall(&mut self, own: Seal, rival: Seal) {
        let fork = Fork { own, rival };
        self.halt = Some(Halt { fork, recorded: Position::default(), has_begun_checkpoint: false });
    }

    pub(super) fn is_halting(&self) -> bool {
        self.halt.is_some()
    }

    /// Notes that a seal has brought entries to the log, and how far the journal must be synced to show that.
    pub(super) fn note_logged(&mut self, position: Position, now: Time) {
        self.unsynced = Some((position, now));
    }

    pub(super) fn note_agreed(&mut self, head: Head) {
        self.agreed.truncate(SEALS_MAX - 1);
        self.agreed.push_front(head);
    }
}

impl Machine {
    /// Goes on with the reads for peers, and acts on the seals that they were to compare.
    pub(super) fn read_for_peers(&mut self) -> io::Result<()> {
        while let Some(comparison) = self.reads.poll(&mut self.cx, &mut *self.storage)? {
            match comparison {
                Comparison::Prefix(head) => self.forks.note_agreed(head),
                Comparison::Fork(seals) => self.on_fork(seals.0, seals.1),
            }
        }
        Ok(())
    }

    /// The seal of this node's that another cannot stand beside, if there is one. The other may be unchecked.
    ///
    /// A longer log cannot be judged yet. If it does not begin with this node's, its first piece will show that. One that
    /// ends in a piece which only the disk has is judged once that is read.
    pub(super) fn contradicted_by(&mut self, from: NodeId, rival: &Aggregate) -> Option<Seal> {
        let Statement::Seal(head) = &rival.statement else { return None };
        if self.forks.agreed.contains(head) {
            return None;
        }
        let newest = self.dag.seal().and_then(Certificate::to_seal);
        let logged = self.storage.seal().cloned();
        if let Some(own) = logged.iter().chain(&newest).find(|own| are_at_odds(&own.head, head)) {
            return Some(own.clone());
        }
        let own =
            logged.filter(|own| head.size < own.head.size && self.cx.shares.may_read(from, self.cx.now))?;
        let span = Span { start: head.size, end: head.size + 1, size: own.head.size };
        if !self.storage.is_at_hand(span.start..span.end, span.size) {
            self.reads.compare(from, span, rival.clone(), own);
            return None;
        }
        let (entries, proof) = self.storage.piece(span.start..span.end, span.size)?;
        if is_foreign(head, &own, &entries, &proof)? {
            return Some(own);
        }
        self.forks.note_agreed(*head);
        None
    }

    /// Takes a seal whose log, as a piece of it has shown, does not begin with this node's.
    pub(super) fn on_foreign_log(&mut self, rival: Seal) {
        // A log that stands between two seals has come from an earlier fetch, whose seal is still pending.
        let size = self.storage.frontier().size();
        let covers = |own: &&Seal| own.head.size >= size && own.head.round < rival.head.round;
        let own = self.storage.seal().into_iter().chain(self.seals.iter()).find(covers).cloned();
        if let Some(own) = own {
            self.on_fork(own, rival);
        }
    }

    /// Journals two checked seals that contradict each other. The node takes no input from now on.
    pub(super) fn on_fork(&mut self, own: Seal, rival: Seal) {
        let recorded = self.cx.wal.record(Round::MAX, &Record::Fork(own.clone(), rival.clone()));
        self.forks.halt.get_or_insert(Halt {
            fork: Fork { own, rival },
            recorded,
            has_begun_checkpoint: false,
        });
        self.cx.after(Time::ZERO);
    }

    /// In place of a step: fails with the fork, once that and the node's own log are on its disk.
    pub(super) fn halt(&mut self) -> io::Result<()> {
        // Just after a start, the newest sealed entries are only in the journal.
        self.order()?;
        let Some(halt) = &mut self.forks.halt else { return Ok(()) };
        self.cx.wal.want(halt.recorded);
        self.cx.wal.sync(&mut *self.storage)?;
        if self.cx.wal.is_durable(halt.recorded) && self.storage.poll_checkpoint()? {
            if std::mem::replace(&mut halt.has_begun_checkpoint, true) {
                return Err(io::Error::other(halt.fork.clone()));
            }
            self.storage.begin_checkpoint()?;
            self.cx.after(Time::ZERO);
        }
        Ok(())
    }

    /// Has the seal of the log's newest entries synced, since a node that forgot it would take a rival for the only
    /// one. While the log is busy, the next round's votes usually do that.
    pub(super) fn sync_seal(&mut self) {
        let cx = &mut self.cx;
        if let Some((position, since)) = self.forks.unsynced
            && (!cx.is_busy || cx.is_due(since + cx.timers.pace() * SEAL_SYNC_PACES))
        {
            cx.wal.want(position);
            self.forks.unsynced = None;
        }
    }
}

/// Whether the heads alone show that they are not of one log.
pub(super) fn are_at_odds(a: &Head, b: &Head) -> bool {
    let (earlier, later) = (a.min(b), a.max(b));
    earlier.size > later.size
        || earlier.size == later.size && earlier.root != later.root
        || earlier.round == later.round && earlier != later
}

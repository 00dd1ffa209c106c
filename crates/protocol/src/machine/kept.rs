//! How much of the log this node would still have after a power cut.
//!
//! The quorum's disks keep a saved reading, so within the fault bound that is of no concern. Beyond it, a node that had
//! forgotten a seal would follow a rival log in silence. So a gauge, which deletes its reading, is answered only from here.

use std::collections::VecDeque;

use super::Machine;
use crate::safety::wal::Position;

/// Each growth of the log that may not be durable, oldest first: the size before it, and what it waits for.
#[derive(Default)]
pub(super) struct Unkept(VecDeque<(u64, Cover)>);

#[derive(Clone, Copy)]
pub(super) enum Cover {
    /// The journal's sync up to here.
    Sync(Position),
    /// A checkpoint that follows so many fetches, since the journal cannot derive what they brought.
    Checkpoint(u64),
}

impl Machine {
    pub(super) fn sealed_size(&self) -> u64 {
        self.storage.seal().map_or(0, |seal| seal.head.size)
    }

    /// Notes what the log waits for, if it has grown from this size.
    pub(super) fn note_growth(&mut self, before: u64, cover: Cover) {
        while self.forks.unkept.0.front().is_some_and(|&(_, cover)| self.is_covered(cover)) {
            self.forks.unkept.0.pop_front();
        }
        if self.sealed_size() > before {
            self.forks.unkept.0.push_back((before, cover));
        }
    }

    pub(super) fn durable_size(&self) -> u64 {
        let first = self.forks.unkept.0.iter().find(|&&(_, cover)| !self.is_covered(cover));
        first.map_or_else(|| self.sealed_size(), |&(before, _)| before)
    }

    /// A checkpoint that covers a fetch is due in any case.
    pub(super) fn sync_growth(&mut self) {
        for &(_, cover) in &self.forks.unkept.0 {
            if let Cover::Sync(position) = cover {
                self.cx.wal.want(position);
            }
        }
    }

    fn is_covered(&self, cover: Cover) -> bool {
        match cover {
            Cover::Sync(position) => position <= self.cx.wal.synced(),
            Cover::Checkpoint(fetches) => fetches <= self.checkpoints.covered_fetches(),
        }
    }
}

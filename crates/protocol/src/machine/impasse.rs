//! Entries that are sealed or certified, and that no peer serves.
//!
//! Within the fault bound some correct node holds them, so a node waits. After a quorum's disks are lost they may be gone,
//! and a gauge may have their receipt, so no node may go on without them. The node that the operator has told to trust
//! its lost journal stops, and says so. It changes nothing on its disk, and tries again at its next start.

use std::io;

use tidewatch_proof::Round;

use super::Machine;
use crate::safety::dag::Dag;
use crate::tuning::{IMPASSE_AFTER, STUCK_AFTER};
use crate::{Impasse, Time};

#[derive(Default)]
pub(super) struct Wait {
    /// What the log lacks next, and since when.
    lacking: Option<(Impasse, Time)>,
    /// The round of the last seal that was synced for that reason.
    synced: Round,
}

impl Wait {
    pub(super) fn has_lasted(&self, time: Time, now: Time) -> bool {
        self.lacking.as_ref().is_some_and(|&(_, since)| now >= since + time)
    }
}

impl Machine {
    /// Times the wait for what the log lacks next, and fails if this node is to give up on it.
    pub(super) fn watch_impasse(&mut self) -> io::Result<()> {
        let (dag, round, now) = (&self.dag, self.ledger.speculated() + 1, self.cx.now);
        // A closed round may wait for a vertex of its own, for its anchor's, or for the seal that its anchor names.
        // It may also wait for votes, which liars can hold back. That is no reason to stop.
        let is_lacking = self.fetch.target().is_some()
            || dag.is_closed(round) && (!self.rejoin.is_rescuing() || lacks_more_than_votes(dag, round));
        // A log that is backed up waits for its own disk, and not for its peers.
        let is_lacking = is_lacking && !self.storage.is_backed_up();
        let lacking = is_lacking.then(|| Impasse { log_size: self.storage.frontier().size(), round });
        let since =
            self.impasse.lacking.filter(|&(earlier, _)| Some(earlier) == lacking).map_or(now, |(_, at)| at);
        self.impasse.lacking = lacking.map(|lacking| (lacking, since));
        // A node that is stuck casts no vote whose sync would take the seal along, and may be the last to know of it.
        if is_lacking && self.impasse.synced < dag.sealed() && self.cx.is_due(since + STUCK_AFTER) {
            self.impasse.synced = dag.sealed();
            self.rejoin.record(&mut self.cx, dag.sealed());
            self.cx.after(Time::ZERO);
        }
        match lacking {
            Some(lacking) if self.rejoin.is_rescuing() && self.cx.is_due(since + IMPASSE_AFTER) => {
                Err(io::Error::other(lacking))
            }
            _ => Ok(()),
        }
    }
}

/// Whether a round has been sealed, as far as a seal or a later vertex tells, or a certified vertex from there on is missing.
fn lacks_more_than_votes(dag: &Dag, round: Round) -> bool {
    let slots = (round..=dag.top()).flat_map(|later| dag.slots(later));
    let mut vertices =
        slots.filter(|&slot| dag.certified(slot).is_some()).map(|slot| dag.certified_vertex(slot));
    dag.sealed() >= round
        || vertices
            .any(|vertex| vertex.is_none_or(|it| it.body.edges.vouched(it.header().slot.round) >= round))
}

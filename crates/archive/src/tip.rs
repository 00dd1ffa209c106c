//! What the entries so far come to.

use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, LogState, Roster, Snapshot, epoch_of};

use crate::{Error, Result};

/// The tree and the state at the end of what has been copied.
#[derive(Debug, Default)]
pub(crate) struct Tip {
    pub(crate) tree: Frontier,
    state: LogState,
    /// The newest mark as it was logged, and the tree before it.
    mark: Option<(Frontier, Entry)>,
    pub(crate) first_mark: Option<u64>,
}

impl Tip {
    /// The tip at a snapshot that has been checked against `tree`.
    pub(crate) fn at(snapshot: &Snapshot, tree: &Frontier) -> Self {
        Self {
            tree: tree.clone(),
            state: snapshot.state_after(tree).expect("the snapshot was checked"),
            mark: snapshot.entries.first().map(|mark| (snapshot.before.clone(), mark.clone())),
            first_mark: snapshot.first_mark.filter(|_| !snapshot.entries.is_empty()),
        }
    }

    pub(crate) fn extend(&mut self, entries: &[Entry]) {
        self.state.extend(self.tree.size(), entries);
        for entry in entries {
            if entry.is_mark() {
                self.first_mark.get_or_insert(self.tree.size());
                self.mark = Some((self.tree.clone(), entry.clone()));
            }
            self.tree.push(entry.leaf());
        }
    }

    /// Fails if the newest mark names another roster for its epoch, as it does if `roster` has a change that a restore undid.
    pub(crate) fn check_roster(&self, roster: &Roster) -> Result<()> {
        let Some((_, mark)) = &self.state.mark else { return Ok(()) };
        let epoch = mark.next_epoch();
        let is_known = roster.edition(epoch).is_none_or(|edition| edition.hash == mark.roster);
        is_known.then_some(()).ok_or(Error::OtherChange(epoch - 1))
    }

    /// The epoch that has logged the newest mark, or 0.
    pub(crate) fn epoch(&self) -> u32 {
        self.state.mark.as_ref().map_or(0, |(_, mark)| epoch_of(mark.round))
    }

    /// Whether a mark bears its states out.
    pub(crate) fn is_proved(&self) -> bool {
        self.mark.is_some() && self.snapshot().state_after(&self.tree).is_ok()
    }

    pub(crate) fn snapshot(&self) -> Snapshot {
        let (before, mark) = self.mark.clone().unzip();
        Snapshot {
            before: before.unwrap_or_else(|| self.tree.clone()),
            entries: mark.into_iter().chain(self.state.undated.iter().cloned()).collect(),
            sensors: self.state.sensors.to_vec(),
            first_mark: self.first_mark,
        }
    }
}

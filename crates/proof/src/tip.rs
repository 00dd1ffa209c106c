//! What the entries so far come to.

use crate::merkle::Frontier;
use crate::{Entry, LogState, Roster, Snapshot, epoch_of};

/// The tree and the state at the end of some entries.
#[derive(Debug, Default)]
pub struct Tip {
    /// The tree of them all.
    pub tree: Frontier,
    state: LogState,
    /// The newest mark as it was logged, and the tree before it.
    mark: Option<(Frontier, Entry)>,
    /// The index of the log's first mark.
    pub first_mark: Option<u64>,
}

impl Tip {
    /// The tip at a snapshot that has been checked against `tree`.
    ///
    /// # Panics
    /// If that check fails.
    pub fn at(snapshot: &Snapshot, tree: &Frontier) -> Self {
        Self {
            tree: tree.clone(),
            state: snapshot.state_after(tree).expect("the snapshot was checked"),
            mark: snapshot.entries.first().map(|mark| (snapshot.before.clone(), mark.clone())),
            first_mark: snapshot.first_mark.filter(|_| !snapshot.entries.is_empty()),
        }
    }

    /// Takes in the next entries.
    pub fn extend(&mut self, entries: &[Entry]) {
        self.state.extend(self.tree.size(), entries);
        for entry in entries {
            if entry.is_mark() {
                self.first_mark.get_or_insert(self.tree.size());
                self.mark = Some((self.tree.clone(), entry.clone()));
            }
            self.tree.push(entry.leaf());
        }
    }

    /// The epoch of the newest mark's roster, if `roster` has another there, as it does with a change that a restore undid.
    pub fn other_roster(&self, roster: &Roster) -> Option<u32> {
        let (_, mark) = self.state.mark.as_ref()?;
        let epoch = mark.next_epoch();
        roster.edition(epoch).filter(|edition| edition.hash != mark.roster).map(|_| epoch)
    }

    /// The epoch that has logged the newest mark, or 0.
    pub fn epoch(&self) -> u32 {
        self.state.mark.as_ref().map_or(0, |(_, mark)| epoch_of(mark.round))
    }

    /// Whether a mark bears its states out.
    pub fn is_proved(&self) -> bool {
        self.mark.is_some() && self.snapshot().state_after(&self.tree).is_ok()
    }

    /// All that is needed to go on from here.
    pub fn snapshot(&self) -> Snapshot {
        let (before, mark) = self.mark.clone().unzip();
        Snapshot {
            before: before.unwrap_or_else(|| self.tree.clone()),
            entries: mark.into_iter().chain(self.state.undated.iter().cloned()).collect(),
            sensors: self.state.sensors.to_vec(),
            first_mark: self.first_mark,
        }
    }
}

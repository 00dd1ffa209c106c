//! Proofs about the log's first entries, for those who go on from there without holding them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{self, Frontier};
use crate::{Entry, Error, Hash, LogState, Result, Roster, Seal, SensorId, SensorState, Transition};

/// Proof that the sealed log begins with some tree, which need not end where a seal does.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Prefix {
    /// That tree.
    pub tree: Frontier,
    /// The consistency proof from there to the seal.
    pub proof: Vec<Hash>,
    /// A seal of a log that is at least as long.
    pub seal: Seal,
}

/// The state of the log after its first entries. Its mark vouches for the sensors' states.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    /// The tree before `entries`.
    pub before: Frontier,
    /// The newest mark and all that follows it, or nothing if the log has had no mark yet.
    pub entries: Vec<Entry>,
    /// The states under that mark, of the sensors that have entries, by rising id.
    pub sensors: Vec<(SensorId, SensorState)>,
    /// The index of the log's first mark. Nothing vouches for it, so it may only guide a search.
    pub first_mark: Option<u64>,
}

impl Prefix {
    /// Checks the proof and the seal.
    pub fn verify(&self, roster: &Roster) -> Result<()> {
        self.verify_path()?;
        self.verify_seal(roster)
    }

    /// Checks the seal alone.
    ///
    /// A restore ends the epoch where an archive's tree does, and so cuts off the later seal that the archive has kept.
    /// That still vouches for a tree from before the closing's order and mark. Retired keys gain nothing by this, since
    /// they could as well seal such a tree in an earlier round.
    pub fn verify_seal(&self, roster: &Roster) -> Result<()> {
        let precedes = |end: &Transition| self.tree.size() < end.closing.mark.index;
        match self.seal.verify(roster) {
            Err(Error::PastClosing(epoch)) if roster.transition(epoch).is_some_and(precedes) => Ok(()),
            verdict => verdict,
        }
    }

    /// Checks the proof alone, for a caller that checks the seal itself.
    pub fn verify_path(&self) -> Result<()> {
        let (tree, head) = (&self.tree, self.seal.head);
        let holds = merkle::verify_consistency(tree.size(), &tree.root(), &self.proof, head.size, &head.root);
        holds.then_some(()).ok_or(Error::NotIncluded)
    }
}

impl Snapshot {
    /// The state after `tree`. If that has a `mark`, it is proved. Before the first mark, nothing proves the sensors' numbers.
    pub fn state_after(&self, tree: &Frontier) -> Result<LogState> {
        let (mut own, index) = (self.before.clone(), self.before.size());
        if index.checked_add(self.entries.len() as u64) != Some(tree.size()) {
            return Err(Error::NotIncluded);
        }
        self.entries.iter().for_each(|entry| own.push(entry.leaf()));
        if own != *tree {
            return Err(Error::NotIncluded);
        }
        let ids = || self.sensors.iter().map(|(id, _)| *id);
        if !ids().chain([SensorId::AUTHORITY]).is_sorted_by(|a, b| a < b) {
            return Err(Error::WrongState);
        }
        let mut state = LogState { sensors: self.sensors.iter().copied().collect(), ..LogState::default() };
        let Some((mark, undated)) = self.entries.split_first() else { return Ok(state) };
        let is_newest = !undated.iter().any(Entry::is_mark) && self.first_mark.is_some_and(|it| it <= index);
        let mark = mark.mark().filter(|_| is_newest).ok_or(Error::WrongMark)?;
        if mark.state != state.sensors.root() {
            return Err(Error::WrongState);
        }
        state.mark = Some((index, mark));
        state.undated = undated.to_vec();
        Ok(state)
    }

    /// A sensor's last number.
    pub fn last_number(&self, sensor: SensorId) -> u64 {
        let undated = self.entries.iter().rfind(|entry| entry.sensor() == sensor).map(Entry::number);
        let dated = || self.sensors.iter().find(|(id, _)| *id == sensor).map(|(_, state)| state.last);
        undated.or_else(dated).unwrap_or(0)
    }
}

//! Working out the sensors' states along a log, for those who write marks and those who read them.

use super::tree::Change;
use super::{SensorState, StateTree};
use crate::{Entry, Error, Hash, LogTime, Mark, Result, sha256};

/// All that the next mark depends on: the newest one, the states under it, and the entries that have come since.
#[derive(Debug, Clone, Default)]
pub struct LogState {
    /// The newest mark and its index.
    pub mark: Option<(u64, Mark)>,
    /// The states as of that mark. Before the first, they hold the last numbers of all entries so far.
    pub sensors: StateTree,
    /// The entries after that mark, which wait for the next to give them their time. There are none at a seal.
    pub undated: Vec<Entry>,
}

impl LogState {
    /// Takes in the log's next entries, of which the first has the index `start`. It believes their marks.
    pub fn extend(&mut self, start: u64, entries: &[Entry]) {
        let mut end = start;
        for run in entries.split_inclusive(Entry::is_mark) {
            end += run.len() as u64;
            let mark = run.last().and_then(Entry::mark);
            let run = &run[..run.len() - usize::from(mark.is_some())];
            if self.mark.is_some() {
                self.undated.extend_from_slice(run);
            } else {
                let numbers = run.iter().map(|entry| (entry.sensor(), entry.number()));
                self.sensors.update(numbers, |states| {
                    states.into_iter().for_each(|(state, numbers)| state.last = numbers[numbers.len() - 1].1)
                });
            }
            if let Some(mark) = mark {
                let undated = std::mem::take(&mut self.undated);
                self.chain(end - 1 - undated.len() as u64, &undated, mark.time);
                self.mark = Some((end - 1, mark));
            }
        }
    }

    /// A copy that has taken those in.
    #[must_use]
    pub fn after(&self, start: u64, entries: &[Entry]) -> Self {
        let mut state = self.clone();
        state.extend(start, entries);
        state
    }

    /// Takes in one entry. If it is a mark, it must name the mark before it, and hold the root of the states.
    pub fn check(&mut self, index: u64, entry: &Entry) -> Result<()> {
        let previous = self.mark.as_ref().map(|(index, _)| *index);
        self.extend(index, std::slice::from_ref(entry));
        match entry.mark() {
            Some(mark) if mark.previous != previous => Err(Error::WrongMark),
            Some(mark) if mark.state != self.sensors.root() => Err(Error::WrongState),
            _ => Ok(()),
        }
    }

    /// Takes in a whole round's entries, which begin at the index `start`, and adds `mark` to them, with its `previous`
    /// and `state` filled in. If the log has no mark yet, one that names `first_roster` is put before them too.
    pub fn end_round(&mut self, start: u64, entries: &mut Vec<Entry>, mark: Mark, first_roster: &Hash) {
        assert!(self.undated.is_empty(), "a round begins where another has ended");
        let opening = self.mark.is_none().then(|| Mark {
            round: mark.round,
            roster: *first_roster,
            state: self.sensors.root(),
            ..Mark::default()
        });
        let first = start + u64::from(opening.is_some());
        self.chain(first, entries, mark.time);
        let mark = Mark { previous: Some(first - 1), state: self.sensors.root(), ..mark };
        entries.splice(..0, opening.map(|opening| opening.to_entry()));
        entries.push(mark.to_entry());
        self.mark = Some((start + entries.len() as u64 - 1, mark));
    }

    fn chain(&mut self, start: u64, entries: &[Entry], time: LogTime) {
        let items = (start..).zip(entries).map(|(index, entry)| (entry.sensor(), (index, entry)));
        // Each link waits for its sensor's last, so all sensors take one step together.
        self.sensors.update(items, |mut states| {
            while !states.is_empty() {
                let links = |(state, items): &Change<_>| {
                    let (_, (index, entry)) = items[0];
                    state.links(index, time, entry)
                };
                let hashes = sha256::all(states.iter().flat_map(links));
                for ((state, items), &chains) in states.iter_mut().zip(hashes.as_chunks().0) {
                    let (_, (index, entry)) = items[0];
                    (**state, *items) = (SensorState::at(index, entry, chains), &items[1..]);
                }
                states.retain(|(_, items)| !items.is_empty());
            }
        });
    }
}

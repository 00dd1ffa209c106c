//! Which row each number was given to, so that rows can be handed in again [after a restore](super::restore).

use borsh::{BorshDeserialize, BorshSerialize};

use super::queue::Run;

/// Each number that is signed elsewhere ends a run, and each run takes room in the head.
const RUNS_MAX: usize = 16;

/// In the order of their numbers.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Given(pub(super) Vec<Run>);

impl Given {
    /// Adds the numbers that are new to it.
    pub(super) fn note(&mut self, run: Run) {
        let next = self.0.last().map_or(0, |last| last.numbers().end);
        if let Some(new) = run.within(next..u64::MAX).filter(|new| !new.is_void())
            && !self.0.last_mut().is_some_and(|last| last.join(new))
        {
            self.0.push(new);
            self.0.drain(..self.0.len().saturating_sub(RUNS_MAX));
        }
    }

    /// The log holds something else for this number.
    pub(super) fn take_back(&mut self, number: u64) {
        let rest = |run: &Run| [run.within(0..number), run.within(number + 1..u64::MAX)];
        self.0 = self.0.iter().flat_map(rest).flatten().collect();
    }
}

//! How a valley came back from an outage.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use super::summary::Wait;
use crate::record::{Fate, Millis, NEVER_MS};

/// What became of the readings that waited when a quorum came together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// How many they were.
    pub backlog: usize,
    /// From that moment until the first of them was saved.
    pub resume_ms: Millis,
    /// From the first until the last was.
    pub drain_ms: Millis,
}

impl Recovery {
    /// A drill in which nothing waited did not test what it meant to, so it counts as never having resumed.
    pub(super) fn measure<'a>(fates: impl Iterator<Item = &'a Fate>, quorum_at: Millis) -> Self {
        let waited = fates.filter(|fate| fate.due < quorum_at && fate.saved >= quorum_at);
        let saves = Vec::from_iter(waited.map(|fate| fate.saved));
        let [first, last] = [saves.iter().min(), saves.iter().max()].map(|at| *at.unwrap_or(&NEVER_MS));
        let since = |from, to| if to == NEVER_MS { NEVER_MS } else { to - from };
        Self { backlog: saves.len(), resume_ms: since(quorum_at, first), drain_ms: since(first, last) }
    }
}

impl Display for Recovery {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let (backlog, first, rest) = (self.backlog, Wait(self.resume_ms), Wait(self.drain_ms));
        write!(out, "{backlog} readings waited; the first was saved after {first}, and all in {rest} more")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_readings_that_waited_for_the_quorum_count() {
        let measure = |fates: &[(Millis, Millis)]| {
            let fates = Vec::from_iter(fates.iter().map(|&(due, saved)| Fate { due, saved, index: 0 }));
            let Recovery { backlog, resume_ms, drain_ms } = Recovery::measure(fates.iter(), 100);
            (backlog, resume_ms, drain_ms)
        };
        assert_eq!(measure(&[(10, 20), (30, 180), (90, 130), (100, 110), (120, 900)]), (2, 30, 50));
        assert_eq!(measure(&[(30, 130), (40, NEVER_MS)]), (2, 30, NEVER_MS));
        assert_eq!(measure(&[(10, 20)]), (0, NEVER_MS, NEVER_MS));
    }
}

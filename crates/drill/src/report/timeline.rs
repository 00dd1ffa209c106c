//! What was saved when, across all machines, and how each node stood against that.

use super::spans::Spans;
use crate::record::{Absence, Fate, Millis, NEVER_MS, NodeRecord, Sample};

/// A node is level once it serves all that was saved this long before.
const LEVEL_LAG_MS: Millis = 3000;

/// All honest readings, in the order of their receipts.
pub(super) struct Timeline {
    fates: Vec<Fate>,
    /// For each of them, the size of a log that holds it and all before it.
    sizes: Vec<u32>,
}

impl Timeline {
    pub(super) fn new(mut fates: Vec<Fate>) -> Self {
        fates.sort_by_key(|fate| fate.saved);
        let mut size = 0;
        let saved = fates.iter().take_while(|fate| fate.saved != NEVER_MS);
        let sizes = saved.map(|fate| {
            size = size.max(fate.index.saturating_add(1));
            size
        });
        Self { sizes: sizes.collect(), fates }
    }

    pub(super) fn signed(&self) -> usize {
        self.fates.len()
    }

    /// The readings saved before `time`.
    pub(super) fn saved_before(&self, time: Millis) -> usize {
        self.fates.partition_point(|fate| fate.saved < time)
    }

    /// The size of the shortest log that holds all that was saved before `time`.
    pub(super) fn size_before(&self, time: Millis) -> u32 {
        self.sizes[..self.saved_before(time)].last().copied().unwrap_or(0)
    }

    /// The longest unexcused time in which some reading waited and none was saved.
    pub(super) fn longest_stall(&self, excused: &Spans) -> Millis {
        let (mut longest, mut waiting_since) = (0, NEVER_MS);
        for (place, fate) in self.fates.iter().enumerate().rev() {
            waiting_since = waiting_since.min(fate.due);
            let previous = place.checked_sub(1).map_or(0, |before| self.fates[before].saved);
            longest = longest.max(excused.outside(previous.max(waiting_since), fate.saved));
        }
        longest
    }

    /// When the node was first level after an absence, even if it had been away again by then.
    pub(super) fn level_at(&self, node: &NodeRecord, absence: &Absence) -> Millis {
        let is_level =
            |sample: &&Sample| sample.size >= self.size_before(sample.at.saturating_sub(LEVEL_LAG_MS));
        samples_after(node, absence).iter().find(is_level).map_or(NEVER_MS, |sample| sample.at)
    }

    /// The longest that the node took to be level again. One that is struck again first has taken
    /// at least until then.
    pub(super) fn longest_catch_up(&self, node: &NodeRecord, excused: &Spans) -> Option<Millis> {
        let returns = node.absences.iter().enumerate().filter(|(_, absence)| absence.until != NEVER_MS);
        let times = returns.map(|(place, absence)| {
            let struck_again = node.absences.get(place + 1).map_or(NEVER_MS, |next| next.from);
            excused.outside(absence.until, self.level_at(node, absence).min(struck_again))
        });
        times.max()
    }
}

/// What the node served from its return on.
pub(super) fn samples_after<'a>(node: &'a NodeRecord, absence: &Absence) -> &'a [Sample] {
    &node.sizes[node.sizes.partition_point(|sample| sample.at < absence.until)..]
}

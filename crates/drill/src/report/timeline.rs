//! What was saved when, across all machines, and how each node stood against that.

use super::spans::Spans;
use crate::record::{Absence, Fate, Millis, NEVER_MS, NodeRecord, Sample};

/// A node is level once it serves all that was saved this long before.
const LEVEL_LAG_MS: Millis = 3000;

/// The log is stalled while more than this many readings fall due for each that is saved.
const STALL_RATIO: i64 = 10;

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

    /// The longest unexcused time in which readings waited, and either none was saved or fewer than a tenth
    /// of those that fell due.
    ///
    /// It keeps a score that rises by one for each reading that falls due, and falls by just over ten for each
    /// that is saved. A stall is then a span that ends on a score no lower than the one that it began on.
    pub(super) fn longest_stall(&self, excused: &Spans) -> Millis {
        let one = self.fates.len() as i64 + 1;
        let mut dues: Vec<_> = self.fates.iter().map(|fate| fate.due.min(fate.saved)).collect();
        dues.sort_unstable();
        let mut dues = dues.into_iter().peekable();
        // The moments at which the score fell to a new low, since readings last began to wait.
        let mut lows: Vec<(i64, Millis)> = Vec::new();
        let (mut score, mut waiting, mut longest) = (0, 0_usize, 0);
        for fate in &self.fates {
            while let Some(due) = dues.next_if(|&due| due <= fate.saved) {
                if waiting == 0 {
                    lows = vec![(score, due)];
                }
                waiting += 1;
                score += if excused.contains(due) { 0 } else { one };
            }
            let (_, began) = lows[lows.partition_point(|&(low, _)| low > score)];
            longest = longest.max(excused.outside(began, fate.saved));
            (score, waiting) = (score - STALL_RATIO * one - 1, waiting - 1);
            if lows.last().is_some_and(|&(low, _)| score < low) {
                lows.push((score, fate.saved));
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// One reading falls due every 10 ms for 20 s, and takes 100 ms to save. But from 5 s to 15 s all
    /// are held back, except one in `spared`.
    fn longest_stall(spared: Millis, excused: &Spans) -> Millis {
        let fate = |count: Millis| {
            let due = count * 10;
            let is_held = (5000..15_000).contains(&due) && !count.is_multiple_of(spared);
            Fate { due, saved: if is_held { 15_100 } else { due + 100 }, index: count }
        };
        Timeline::new((0..2000).map(fate).collect()).longest_stall(excused)
    }

    #[test]
    fn a_trickle_of_receipts_does_not_end_a_stall() {
        assert!((10_000..11_000).contains(&longest_stall(20, &Spans::default())));
        assert!(longest_stall(5, &Spans::default()) < 200);
    }

    #[test]
    fn an_excused_stall_does_not_spill_into_the_time_around_it() {
        assert!(longest_stall(20, &std::iter::once(5000..15_100).collect()) < 200);
    }

    #[test]
    fn a_time_in_which_no_reading_waits_is_no_stall() {
        let fates = [0, 60_000].map(|due| Fate { due, saved: due + 300, index: 0 });
        assert_eq!(Timeline::new(fates.into()).longest_stall(&Spans::default()), 300);
    }
}

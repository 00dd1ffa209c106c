//! How long readings waited: to be saved, and to be seen at the watched nodes.

use super::Percentiles;
use super::spans::Spans;
use super::timeline::Timeline;
use crate::record::{Fate, Millis, NEVER_MS, NodeRecord};

/// The stretches into which the valley is cut to find its worst.
const STRETCHES: usize = 20;

/// The length of the window in which the worst time is sought.
const WINDOW_SECONDS: usize = 10;

/// Waits of one kind, grouped in each way that the report needs.
pub(super) struct Waits {
    /// All of them, by the second in which the reading was due.
    by_second: Vec<Vec<Millis>>,
    /// The same without the excused.
    promised_by_second: Vec<Vec<Millis>>,
    /// Those again, by where in the valley the wait was felt.
    promised_by_stretch: Vec<Vec<Millis>>,
}

impl Waits {
    /// Room for the waits of readings due in the first `seconds`, and at their very end.
    pub(super) fn new(seconds: usize) -> Self {
        Self {
            by_second: vec![Vec::new(); seconds + 1],
            promised_by_second: vec![Vec::new(); seconds.max(1)],
            promised_by_stretch: vec![Vec::new(); STRETCHES],
        }
    }

    /// Adds a wait felt at `place`, from 0 at the valley's top to 1 at its foot.
    pub(super) fn add(&mut self, due: Millis, place: f64, wait: Millis, excused: &Spans) {
        let put = |groups: &mut Vec<Vec<Millis>>, group: usize| {
            let last = groups.len() - 1;
            groups[group.min(last)].push(wait);
        };
        put(&mut self.by_second, due as usize / 1000);
        if !excused.contains(due) {
            put(&mut self.promised_by_second, due as usize / 1000);
            put(&mut self.promised_by_stretch, (place * STRETCHES as f64) as usize);
        }
    }

    /// Adds the waits until a watched node served each reading, less the time in which it was away
    /// or catching up. A wait that lies wholly in such a time says nothing, and is not counted as 0.
    pub(super) fn add_seen(
        &mut self,
        node: &NodeRecord,
        place: f64,
        fates: &[Fate],
        all: &Timeline,
        excused: &Spans,
    ) {
        let away: Spans =
            node.absences.iter().map(|absence| absence.from..all.level_at(node, absence)).collect();
        for fate in fates {
            let serving = node.sizes.get(node.sizes.partition_point(|sample| sample.size <= fate.index));
            let seen = serving.filter(|_| fate.saved != NEVER_MS).map_or(NEVER_MS, |sample| sample.at);
            let wait = away.outside(fate.due, seen);
            if wait > 0 || !away.contains(fate.due) {
                self.add(fate.due, place, wait, excused);
            }
        }
    }

    /// The waits of the readings due in this second.
    pub(super) fn second(&mut self, second: usize) -> &mut [Millis] {
        self.by_second.get_mut(second).map_or(&mut [], |waits| waits)
    }

    pub(super) fn percentiles(&self) -> Percentiles {
        percentiles(&mut self.promised_by_second.concat())
    }

    /// The highest p99 of any window of time, and of any stretch of the valley.
    pub(super) fn worst_p99(&self) -> Millis {
        let windows = self.promised_by_second.windows(WINDOW_SECONDS.min(self.promised_by_second.len()));
        let groups = windows.chain(self.promised_by_stretch.chunks(1));
        groups.map(|group| percentile(&mut group.concat(), 0.99)).max().unwrap_or(0)
    }
}

pub(super) fn percentiles(waits: &mut [Millis]) -> Percentiles {
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|share| percentile(waits, share));
    Percentiles { p50, p99, p999, max }
}

/// The least wait that this share of the waits do not exceed, or 0 if there are none.
pub(crate) fn percentile(waits: &mut [Millis], share: f64) -> Millis {
    let rank = (share * waits.len() as f64).ceil() as usize;
    rank.checked_sub(1).map_or(0, |place| *waits.select_nth_unstable(place).1)
}

pub(super) fn tenths(figure: f64) -> f64 {
    (figure * 10.0).round() / 10.0
}

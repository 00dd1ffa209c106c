//! The times of rows that the spool no longer remembers. A row between two spans of them is surely new.

use borsh::{BorshDeserialize, BorshSerialize};

use super::rows::Span;

/// Each span takes room in the head.
const SPANS_MAX: usize = 16;

/// In their order, and apart.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Forgotten(pub(super) Vec<Span>);

impl Forgotten {
    /// Adds the times of some rows, and the spans of pages that cannot be read. Times are joined if no row is due between
    /// them. Beyond the limit, the nearest spans are too, but those that have grown last: the rows next to them may be coming.
    pub(super) fn add(&mut self, mut times: Vec<u64>, unread: Vec<Span>) {
        times.sort_unstable();
        times.dedup();
        let mut steps = Vec::from_iter(times.windows(2).map(|pair| pair[1] - pair[0]));
        steps.sort_unstable();
        let reach = if steps.len() < 3 { 0 } else { steps[steps.len() / 2] / 2 * 3 };
        let new = times.into_iter().map(|time| Span { first: time, last: time }).chain(unread);
        let mut all =
            Vec::from_iter(self.0.iter().map(|&span| (span, false)).chain(new.map(|span| (span, true))));
        all.sort_by_key(|it| it.0.first);
        let join = |into: &mut (Span, bool), (span, is_new): (Span, bool)| {
            *into = (Span { last: into.0.last.max(span.last), ..into.0 }, into.1 || is_new);
        };
        all.dedup_by(|next, last| {
            let reach = if next.1 || last.1 { reach } else { 0 };
            let is_near = next.0.first <= last.0.last.saturating_add(reach);
            is_near.then(|| join(last, *next)).is_some()
        });
        while all.len() > SPANS_MAX {
            let cost = |&at: &usize| (all[at - 1].1 != all[at].1, all[at].0.first - all[at - 1].0.last);
            let at = (1..all.len()).min_by_key(cost).expect("there are spans");
            let next = all.remove(at);
            join(&mut all[at - 1], next);
        }
        self.0 = all.into_iter().map(|it| it.0).collect();
    }
}

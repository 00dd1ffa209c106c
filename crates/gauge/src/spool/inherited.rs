//! A spool that takes the place of a lost one, and is given rows that the log may have already.
//!
//! They are [set back](super::later), so that nothing waits for them, and are [looked for](crate::look_up) in the log before
//! they get numbers. Those that it has are only remembered.

use std::collections::HashSet;
use std::io;
use std::ops::RangeInclusive;

use tidewatch_proof::{Measurement, Reading};

use super::Spool;
use super::dated::key;
use super::queue::Part;
use super::rows::Leaf;
use super::state::State;
use crate::{digest, encode};

/// The values that the log has, each under its date.
#[derive(Default)]
pub(crate) struct Logged(HashSet<u64>);

impl Logged {
    /// About 30 MB of them.
    const VALUES_MAX: usize = 3_000_000;

    pub(crate) fn add(&mut self, reading: &Reading) {
        if self.0.len() < Self::VALUES_MAX {
            self.0.extend(reading.values().iter().map(|it| mark(reading.time_ms, it)));
        }
    }
}

impl Spool {
    /// The dates of the rows that are to be looked for.
    pub(crate) fn dates_to_look_up(&self) -> Option<RangeInclusive<u64>> {
        let hot = &self.state.hot;
        Some(hot.dated?.first..=hot.inherited_ms?).filter(|_| hot.may_be_logged)
    }

    /// Lets go of those of them that are `logged`, and tells how many. If the log cannot be read, that is none.
    pub(crate) fn pass_over(&mut self, logged: &Logged) -> io::Result<u64> {
        let mut next = self.state.clone();
        next.hot.may_be_logged = false;
        for Part { rows, .. } in std::mem::take(&mut next.hot.later.parts) {
            for (at, row) in self.state.rows_within(&self.mirror, rows) {
                let reading = row.map(|row| self.state.reading(0, row.0.sample));
                if !reading.is_some_and(|it| {
                    it.values().iter().all(|value| logged.0.contains(&mark(it.time_ms, value)))
                }) {
                    next.hot.later.add(at);
                }
            }
        }
        let count = self.state.hot.later.count() - next.hot.later.count();
        self.commit(next, 0).map(|()| count)
    }

    /// The end of the waiting rows that the lost spool has likely had: the log's last reading is the last of them. A long
    /// file may have that among its rows to come.
    pub(super) fn end_of_inherited(&self, state: &State, has_later_rows: bool) -> u64 {
        let (hot, rows) = (&state.hot, state.hot.queue.unnumbered.clone());
        let Some(last_ms) = hot.inherited_ms.filter(|&it| it < u64::MAX) else { return 0 };
        if has_later_rows && hot.dated.is_some_and(|all| all.last < last_ms) {
            return rows.end;
        }
        let is_within =
            |leaf: &&Leaf| leaf.rows.end > rows.start && leaf.dated.is_some_and(|it| it.contains(last_ms));
        let pages = state.cold.leaves.iter().filter(is_within).map(|leaf| leaf.rows.clone());
        let all = pages
            .chain(std::iter::once(state.tail_start()..rows.end))
            .flat_map(|it| state.rows_within(&self.mirror, it));
        let mut same = all.filter(|(_, row)| row.as_ref().and_then(|row| row.date()) == Some(last_ms));
        same.next().map_or(0, |(at, _)| at + 1)
    }
}

fn mark(time_ms: u64, value: &Measurement) -> u64 {
    digest(&[&encode(&(time_ms, key(value)))])
}

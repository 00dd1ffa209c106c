//! A spool that takes the place of a lost one or is an old copy, and is given rows that the log may have already.
//!
//! They are [set back](super::later), so that nothing waits for them, and are [looked for](crate::look_up) in the log before
//! they get numbers. Those that it has are only remembered. While it cannot be read they wait, since silence is no answer.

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
        self.state.hot.may_be_logged.map(|span| span.first..=span.last)
    }

    /// Lets go of those of them that are `logged`, and tells how many. If the log may not be read, that is none.
    pub(crate) fn pass_over(&mut self, logged: &Logged) -> io::Result<u64> {
        let mut next = self.state.clone();
        next.hot.may_be_logged = None;
        let newest = next.hot.dated.map(|all| all.last).filter(|&it| Some(it) == next.hot.inherited.last_ms);
        let mut lacks_newest = false;
        for Part { rows, .. } in std::mem::take(&mut next.hot.later.parts) {
            for (at, row) in self.state.rows_within(&self.mirror, rows) {
                let reading = row.map(|row| self.state.reading(0, row.0.sample));
                if !reading.as_ref().is_some_and(|it| {
                    it.values().iter().all(|value| logged.0.contains(&mark(it.time_ms, value)))
                }) {
                    next.hot.later.add(at);
                    lacks_newest |= reading.is_some_and(|it| Some(it.time_ms) == newest);
                }
            }
        }
        // It corrects the log's last reading, and as an import it moves no gate.
        if lacks_newest {
            next.end_in_gap(&self.mirror);
        }
        let count = self.state.hot.later.count() - next.hot.later.count();
        self.commit(next, 0).map(|()| count)
    }

    /// The end of the waiting rows that another spool has likely had: the log's last reading is the last of them, or the
    /// first if the newest row comes first. A long file may have that among its rows to come.
    pub(super) fn end_of_inherited(&self, state: &mut State, has_later_rows: bool) -> u64 {
        let (hot, rows) = (&state.hot, state.hot.queue.unnumbered.clone());
        let Some(last_ms) = hot.inherited.last_ms.filter(|&it| it < u64::MAX) else { return 0 };
        if hot.inherited.all_ms.is_some() || has_later_rows && hot.dated.is_some_and(|all| all.last < last_ms)
        {
            return rows.end;
        }
        let is_within =
            |leaf: &&Leaf| leaf.rows.end > rows.start && leaf.dated.is_some_and(|it| it.contains(last_ms));
        let pages = state.cold.leaves.iter().filter(is_within).map(|leaf| leaf.rows.clone());
        let dates =
            |rows| state.rows_within(&self.mirror, rows).filter_map(|(at, row)| Some((at, row?.date()?)));
        let all = pages.chain(std::iter::once(state.tail_start()..rows.end)).flat_map(dates);
        let Some((at, _)) = { all }.find(|&(at, date)| date == last_ms && at >= rows.start) else { return 0 };
        // A clock that is reset falls only once.
        let near = Vec::from_iter(dates(at.saturating_sub(1).max(rows.start)..rows.end).take(3));
        if near.len() == 3 && near.is_sorted_by(|one, next| one.1 > next.1) {
            state.hot.inherited.all_ms = Some(last_ms);
            return rows.end;
        }
        at + 1
    }
}

fn mark(time_ms: u64, value: &Measurement) -> u64 {
    digest(&[&encode(&(time_ms, key(value)))])
}

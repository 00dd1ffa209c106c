//! How much of the disk the memory of logged rows may take, and how it gives way to rows that wait.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::queue::Part;
use super::state::State;
use super::{SLACK_PAGES, Spool, dated, is_full};
use crate::{BadInput, Notice};

/// A gauge has no hope of catching up in time for a full disk if so many old rows take its allowance so long.
const LAG_MAX: (u64, Duration) = (4_096, Duration::from_secs(3_600));
/// The most pages that are forgotten for a neighbour at a time, since the spool's own gauge waits meanwhile.
const GIVEN_PAGES_MAX: usize = 256;
/// So many pages beyond its share are forgotten whenever a spool writes a page of new rows.
const SHED_PAGES: usize = 8;

impl Spool {
    /// Frees the pages of logged rows, then those that remember them, and then its neighbours'. A commit cannot use what it frees itself.
    pub(super) fn make_room(&mut self) -> io::Result<bool> {
        let mut next = self.state.clone();
        next.limit_spare_pages(0);
        if next != self.committed {
            return self.commit(next, 0).map(|()| true);
        } else if !dated::forget_earliest(&mut next, &self.mirror) {
            return Ok(self.mirror.neighbours.make_room(self.state.hot.later.count() < LAG_MAX.0));
        }
        self.commit(next, 0).or_else(|error| self.forget_page_after(error)).map(|()| true)
    }

    /// Pages whose dates overlap are forgotten in part, and the rest of their rows may need more pages than are free.
    fn forget_page_after(&mut self, error: io::Error) -> io::Result<()> {
        let mut next = self.state.clone();
        next.limit_spare_pages(0);
        if is_full(&error) && dated::forget_page(&mut next, &self.mirror) {
            self.commit(next, 0)
        } else {
            Err(error)
        }
    }

    /// Forgets half of its logged rows, and gives their room back to the disk. It tells about how many pages that were.
    pub(super) fn give_way(&mut self) -> u32 {
        let used = self.mirror.used();
        let cut = self.forget_and_shrink().unwrap_or_else(|error| {
            self.mirror.failure = (!is_full(&error)).then(|| error.to_string());
            0
        });
        self.mirror.ceiling = None;
        cut.max(used.saturating_sub(self.mirror.used()))
    }

    /// How many rows of a live input are set back, if those are many and take long, and their logger made them faster than the
    /// allowance carries them. Any other backlog is logged in the end. In an outage it is 0, since no room would save a flood.
    pub(super) fn rows_beyond_allowance(&self) -> u64 {
        let (old, State { hot, cold, .. }) = (self.old(), &self.state);
        let is_large = old.rows >= LAG_MAX.0 && old.time.is_some_and(|time| time > LAG_MAX.1);
        let Some(cost) = self.pace.cost.filter(|_| old.has_unstated && is_large) else { return 0 };
        let (mut rows, mut span_ms) = (0, 0);
        for leaf in cold.leaves.iter().filter(|leaf| hot.later.has(&leaf.rows)) {
            rows += leaf.rows.end - leaf.rows.start - 1;
            span_ms += leaf.dated.map_or(0, |it| it.last - it.first);
        }
        let is_hopeless = !cost.carries(rows, span_ms) && hot.credit.is_flowing(cost, (self.pace.clock)());
        if is_hopeless { old.rows } else { 0 }
    }

    /// Loses a quarter of them, for which the log has a gap already. It tells about how many pages that were.
    pub(super) fn drop_oldest(&mut self) -> u32 {
        let (mut next, count) = (self.state.clone(), self.state.hot.later.count().div_ceil(4));
        let mut left = count;
        while let Some(Part { from, rows }) = next.hot.later.parts.pop_front_if(|_| left > 0) {
            let end = rows.end.min(rows.start + left);
            left -= end - rows.start;
            // They are not logged, so they are not remembered either.
            let is_lost = |own: &Range<u64>| !own.is_empty() && rows.start <= own.start && own.end <= end;
            Arc::make_mut(&mut next.cold).leaves.retain(|leaf| !is_lost(&leaf.rows));
            if end < rows.end {
                next.hot.later.parts.push_front(Part { from: from.max(end), rows: end..rows.end });
            }
        }
        let used = self.mirror.used();
        if let Err(error) = self.commit(next, 0) {
            self.mirror.failure = (!is_full(&error)).then(|| error.to_string());
            return 0;
        }
        self.notices
            .push(Notice::Skipped { place: format!("{count} old rows"), why: BadInput::BeyondAllowance });
        used.saturating_sub(self.mirror.used()).max(self.give_way())
    }

    fn forget_and_shrink(&mut self) -> io::Result<u32> {
        let half = dated::remembered(&self.state).count().div_ceil(2).min(GIVEN_PAGES_MAX);
        // The free pages of a full disk may take only a small change of the index.
        self.forget(half).or_else(|error| self.forget_page_after(error))?;
        // The first commit moves the rows down, and the second the index.
        for _ in 0..2 {
            let end = self.mirror.used() + SLACK_PAGES;
            if self.mirror.links().last().is_some_and(|it| it.slot >= end) {
                self.mirror.ceiling = Some(end);
                self.commit(self.state.clone(), 0)?;
            }
        }
        self.mirror.shrink(SLACK_PAGES)
    }

    fn forget(&mut self, pages: usize) -> io::Result<()> {
        let mut next = self.state.clone();
        next.limit_spare_pages(0);
        (0..pages).all(|_| dated::forget_earliest(&mut next, &self.mirror));
        if next == self.state { Ok(()) } else { self.commit(next, 0) }
    }

    /// The memory of logged rows grows into a quarter of the spool's share of the room at most. A saved backlog may leave
    /// more. On a shared disk, that goes as new pages come, so a disk that is full for a moment costs little of it.
    pub(super) fn limit_memory(&self, next: &mut State) -> io::Result<()> {
        let [pages, before] = [&*next, &self.committed].map(|state| dated::remembered(state).count());
        let will_page = self.mirror.neighbours.are_several() && next.is_crowded()?;
        let share = if pages > before || will_page { self.mirror.pages_possible()? / 4 } else { u64::MAX };
        if pages > self.remembered_pages_max || pages as u64 > share {
            let limit =
                if will_page { before.saturating_sub(SHED_PAGES).max(share as usize) } else { before };
            let limit = limit.min(self.remembered_pages_max);
            while dated::remembered(next).count() > limit && dated::forget_earliest(next, &self.mirror) {}
        }
        Ok(())
    }
}

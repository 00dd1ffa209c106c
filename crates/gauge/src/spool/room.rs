//! How much of the disk the memory of logged rows may take, and how it gives way to rows that wait.

use std::io;

use super::state::State;
use super::{SLACK_PAGES, Spool, dated, is_full};

/// The most pages that are forgotten for a neighbour at a time, since the spool's own gauge waits meanwhile.
const GIVEN_PAGES_MAX: usize = 256;
/// So many pages beyond its share are forgotten whenever a spool writes a page of new rows.
const SHED_PAGES: usize = 8;

impl Spool {
    /// Frees the pages of logged rows, then those that remember them, and then its neighbours'. A commit cannot use what it frees itself.
    pub(super) fn make_room(&mut self) -> io::Result<bool> {
        let mut next = self.state.clone();
        next.limit_spare_pages(0);
        if next == self.committed && !dated::forget_earliest(&mut next, &self.mirror) {
            return Ok(self.mirror.neighbours.make_room());
        }
        self.commit(next, 0).map(|()| true)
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

    fn forget_and_shrink(&mut self) -> io::Result<u32> {
        let half = dated::remembered(&self.state).count().div_ceil(2).min(GIVEN_PAGES_MAX);
        // The free pages of a full disk may take only a small change of the index.
        self.forget(half).or_else(|error| if is_full(&error) { self.forget(1) } else { Err(error) })?;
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

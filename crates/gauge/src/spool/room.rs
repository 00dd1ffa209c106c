//! How much of the disk the memory of logged rows may take, and how it gives way to rows that wait.

use std::io;

use super::state::State;
use super::{Spool, dated};

impl Spool {
    /// Frees the pages of logged rows, and then those that remember them. A commit cannot use what it frees itself.
    pub(super) fn make_room(&mut self) -> io::Result<bool> {
        let mut next = self.state.clone();
        next.limit_spare_pages(0);
        if next == self.committed && !dated::forget_earliest(&mut next, &self.mirror) {
            return Ok(false);
        }
        self.commit(next, 0).map(|()| true)
    }

    /// The memory of logged rows grows into a quarter of the room at most.
    pub(super) fn limit_memory(&self, next: &mut State) -> io::Result<()> {
        let pages = dated::remembered(next).count();
        let has_grown = pages > dated::remembered(&self.committed).count();
        if pages > self.remembered_pages_max || has_grown && pages as u64 > self.mirror.pages_possible()? / 4
        {
            let limit = self.remembered_pages_max.min(dated::remembered(&self.committed).count());
            while dated::remembered(next).count() > limit && dated::forget_earliest(next, &self.mirror) {}
        }
        Ok(())
    }
}

//! Where the log's first mark is. Each snapshot says so, but only the entries prove it.

use crate::{Archive, Error, Result};

impl Archive {
    /// Checks that the snapshots name the true first mark.
    pub async fn check_first_mark(&self) -> Result<()> {
        let (size, step) = (self.end().await?.map_or(0, |end| end.tree.size()), self.segment_entries());
        let Some(first) = self.first_mark(size).await? else { return Ok(()) };
        for start in (first.max(self.start()) / step..size / step).map(|number| number * step) {
            if self.snapshot(start).await?.1.first_mark != Some(first) {
                let name = self.name(&self.whole_at(start));
                return Err(Error::damaged(&name)("its snapshot misplaces the log's first mark"));
            }
        }
        Ok(())
    }

    /// Its index, if a whole segment has that very mark.
    pub async fn shown_first_mark(&self) -> Result<Option<u64>> {
        let size = self.end().await?.map_or(0, |end| end.tree.size());
        Ok(self.place_first_mark(size).await?.and_then(|(index, is_shown)| is_shown.then_some(index)))
    }

    /// Its index, if it precedes the end of a whole segment among the first `size` entries.
    pub(crate) async fn first_mark(&self, size: u64) -> Result<Option<u64>> {
        Ok(self.place_first_mark(size).await?.map(|(index, _)| index))
    }

    /// The same, and whether the mark is here. If it is lost, a snapshot's word counts only for a place before all marks that
    /// are here, where it bears on none of their entries. Otherwise it is taken to be at 0, as in any log since 1.0.0.
    async fn place_first_mark(&self, size: u64) -> Result<Option<(u64, bool)>> {
        let step = self.segment_entries();
        // Only a log that began under 0.1.0 has it beyond the first segment.
        let (mut unsearched, mut probe) = (self.start() / step..size / step, self.start() / step);
        while !unsearched.is_empty() {
            if unless_lost(self.snapshot(probe * step).await)?.is_some_and(|(_, it)| it.entries.is_empty()) {
                unsearched.start = probe + 1;
            } else {
                unsearched.end = probe;
            }
            probe = unsearched.start.midpoint(unsearched.end);
        }
        for start in (probe..size / step).map(|number| number * step) {
            let Some(segment) = unless_lost(self.read(self.whole_at(start)).await)? else { continue };
            let snapshot = segment.snapshot.expect("a whole segment has one");
            let mut entries =
                (start..).zip(&segment.entries).chain((snapshot.before.size()..).zip(&snapshot.entries));
            if let Some((index, mark)) = entries.find_map(|(index, entry)| Some((index, entry.mark()?))) {
                let word = |previous| snapshot.first_mark.filter(|&it| it <= previous).unwrap_or(0);
                return Ok(Some(mark.previous.map_or((index, true), |previous| (word(previous), false))));
            }
        }
        Ok(None)
    }
}

fn unless_lost<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Missing(_) | Error::Damaged { .. }) => Ok(None),
        read => read.map(Some),
    }
}

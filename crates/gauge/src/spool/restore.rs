//! Handing in again the rows that a restored valley has lost.
//!
//! They keep their numbers, and so their order and their signatures. Dated rows are kept anyway, as [the memory of
//! them](super::dated). Of the others, the newest are kept while there is room.

use std::io;
use std::ops::Range;

use tidewatch_proof::Reading;

use super::Spool;
use super::queue::Run;
use super::rows::{Span, Stored};
use super::state::State;
use crate::Notice;

const UNCHECKED: Notice = Notice::Misleading(
    "the valley was restored, and this spool cannot tell whether it has lost rows, which a new spool would log again",
);

impl Spool {
    /// The log has been proved to end at `last`, short of numbers that it had. They wait again, as does all that was
    /// handed out. It tells how many of them still have their rows.
    pub(crate) fn go_back(&mut self, last: u64) -> io::Result<u64> {
        let mut next = self.state.clone();
        let lost = last + 1..next.hot.queue.logged + 1;
        let mut runs = Vec::from(std::mem::take(&mut next.hot.queue.numbered));
        for hole in holes(&mut runs, &lost) {
            let given = next.hot.given.0.iter().filter_map(|run| run.within(hole.clone()));
            runs.extend(given.flat_map(|run| next.kept_parts(run)));
        }
        let gone = Vec::from_iter(holes(&mut runs, &lost).into_iter().map(Run::void));
        runs.extend(&gone);
        runs.sort_by_key(|run| run.number);
        runs.into_iter().for_each(|run| next.hot.queue.push(run));
        next.hot.queue.logged = last;
        // The gap below also stands for what cannot be looked for.
        next.hot.unchecked = self.last_given(1..last + 1).map_or(0, |_| next.hot.unchecked.min(last));
        if gone.is_empty() {
            // The log may have lost later numbers too, of which this spool has never heard.
            next.push(Stored::GAP);
        } else {
            next.hot.doubted = Span::widen(next.hot.doubted, self.times_without_numbers(last));
        }
        self.commit(next, 0)?;
        self.handed = 0;
        Ok(lost.end - lost.start - gone.iter().map(|run| run.count).sum::<u64>())
    }

    /// Takes the time of the valley's last restore.
    pub(crate) fn hear_of_restore(&mut self, restored_at: u32) -> io::Result<()> {
        let hot = &mut self.state.hot;
        if restored_at <= hot.restored_at {
            return Ok(());
        }
        (hot.restored_at, hot.unchecked) = (restored_at, hot.queue.logged);
        self.flush()
    }

    /// The last reading that it has signed under one of these numbers, and still has.
    pub(crate) fn last_given(&self, numbers: Range<u64>) -> Option<Reading> {
        let runs = self.state.hot.given.0.iter().filter_map(|run| run.within(numbers.clone()));
        let kept = Vec::from_iter(runs.flat_map(|run| self.state.kept_parts(run)));
        kept.into_iter().rev().flat_map(|run| (0..run.count).rev().map(move |nth| run.after(nth))).find_map(
            |run| {
                let row = self.state.rows_from(&self.mirror, run.row).ok()?.into_iter().next()?;
                Some(self.state.reading(run.number, row.0.sample)).filter(|it| !it.measurements.is_empty())
            },
        )
    }

    /// The unchecked numbers are looked for. Those from `first_lost` on wait again, and so get new ones.
    pub(crate) fn end_check(&mut self, first_lost: Option<u64>) -> io::Result<u64> {
        let mut next = self.state.clone();
        let lost = first_lost.unwrap_or(u64::MAX)..std::mem::take(&mut next.hot.unchecked) + 1;
        let runs = self.state.hot.given.0.iter().filter_map(|run| run.within(lost.clone()));
        runs.flat_map(|run| self.state.kept_parts(run)).for_each(|run| next.hot.queue.push(run));
        let kept = next.hot.queue.waiting() - self.counts().waiting;
        let unchecked = self.state.hot.unchecked;
        let is_unsure =
            unchecked > 0 && self.first_given().0 > 0 && self.last_given(1..unchecked + 1).is_none();
        if first_lost.is_some() || is_unsure {
            next.push(Stored::GAP);
        }
        self.commit(next, 0)?;
        self.notices.extend(is_unsure.then_some(UNCHECKED));
        Ok(kept)
    }

    /// An earlier release noted no numbers. If the log's `last` reading is as many rows back as it is numbers, the rows
    /// since had theirs one by one.
    pub(crate) fn align(&mut self, last: Option<&Reading>) {
        let ((end, next), number) = (self.first_given(), last.map_or(0, |it| it.number));
        let count = next.saturating_sub(number + 1);
        let Some(row) = end.checked_sub(count).filter(|_| count > 0) else { return };
        let before = || self.state.rows_from(&self.mirror, row.checked_sub(1)?).ok()?.into_iter().next();
        if last.map_or(row == 0, |last| {
            before().is_some_and(|it| self.state.reading(number, it.0.sample) == *last)
        }) {
            self.state.hot.given.0.insert(0, Run { row, number: number + 1, count });
        }
    }

    /// Whether some of the rows that it remembers may not be in the log.
    pub(crate) fn doubts_its_memory(&self) -> bool {
        self.state.hot.doubted.is_some()
    }

    /// The first row whose number is known, and that number.
    fn first_given(&self) -> (u64, u64) {
        let hot = &self.state.hot;
        hot.given
            .0
            .first()
            .map_or((hot.queue.unnumbered.start, hot.queue.logged + 1), |run| (run.row, run.number))
    }

    /// The times of remembered rows that may have had a number after `last`, though nothing says which.
    fn times_without_numbers(&self, last: u64) -> Vec<u64> {
        let ((end, number), leaves) = (self.first_given(), &self.state.cold.leaves);
        let gathered = leaves.iter().filter(|leaf| leaf.rows.is_empty()).filter_map(|leaf| leaf.dated);
        let mut times = Vec::from_iter(gathered.flat_map(|span| [span.first, span.last]));
        let mut row = end.saturating_sub(number.saturating_sub(last + 1));
        while row < end {
            let page = self.state.rows_from(&self.mirror, row).unwrap_or_default();
            times.extend(page.iter().take((end - row) as usize).filter_map(Stored::date));
            row = self.state.page_end(row);
        }
        times
    }
}

impl State {
    /// The parts of a run whose rows have not been let go.
    fn kept_parts(&self, run: Run) -> impl Iterator<Item = Run> {
        let pages = self.cold.leaves.iter().map(|leaf| leaf.rows.clone());
        let number_of = move |row: u64| run.number + row.saturating_sub(run.row);
        pages
            .chain(std::iter::once(self.tail_start()..self.hot.queue.unnumbered.end))
            .filter_map(move |rows| run.within(number_of(rows.start)..number_of(rows.end)))
    }
}

/// Those of the numbers that none of the runs has.
fn holes(runs: &mut [Run], numbers: &Range<u64>) -> Vec<Range<u64>> {
    runs.sort_by_key(|run| run.number);
    let (mut holes, mut next) = (Vec::new(), numbers.start);
    for run in runs.iter().filter_map(|run| run.within(numbers.clone())) {
        holes.push(next..run.number);
        next = next.max(run.numbers().end);
    }
    holes.push(next..numbers.end);
    holes.retain(|hole| !hole.is_empty());
    holes
}

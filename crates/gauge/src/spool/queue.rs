//! Which rows wait, and which numbers they have.
//!
//! Rows are counted from 0 as they come, and never move. A signature follows from a row and its number, so to give a
//! number is all that the spool has to do about signing, and it takes no room.

use std::collections::VecDeque;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

/// No row is ever counted this high. A run from here on has numbers for which the spool has no rows.
const VOID_ROW: u64 = 1 << 63;

/// Rows that follow each other, with numbers that do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Run {
    pub(super) row: u64,
    pub(super) number: u64,
    pub(super) count: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Queue {
    /// The rows that may have been signed, in the order in which they are handed in.
    pub(super) numbered: VecDeque<Run>,
    /// The rows that nobody has signed. Its end is the count of all rows so far.
    pub(super) unnumbered: Range<u64>,
    /// Rows that the disk failed to read. A gap has taken their numbers, but the disk may recover.
    pub(super) unread: Vec<Run>,
    /// The highest number that was given or is in the log. `None` until the valley has been asked.
    pub(super) last: Option<u64>,
    /// The log was shown to reach this number, whoever signed it.
    pub(super) logged: u64,
}

/// The rows that are [set back](super::later).
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Later {
    pub(super) parts: VecDeque<Part>,
    /// Whether a gap has been numbered for them since the last live row.
    pub(super) has_gap: bool,
    /// Whether any of them came with a live input.
    pub(super) has_unstated: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Part {
    /// From this row up to the others, all have been stored again.
    pub(super) from: u64,
    pub(super) rows: Range<u64>,
}

impl Queue {
    pub(super) fn numbered_count(&self) -> u64 {
        self.numbered.iter().map(|run| run.count).sum()
    }

    pub(super) fn waiting(&self) -> u64 {
        self.numbered_count() + self.unnumbered.end - self.unnumbered.start
    }

    /// Each numbered row, and its number.
    pub(super) fn rows(&self) -> impl Iterator<Item = (u64, u64)> {
        self.numbered.iter().flat_map(|run| (run.row..run.row + run.count).zip(run.number..))
    }

    /// The lowest number that waits for its receipt.
    pub(super) fn lowest(&self) -> Option<u64> {
        self.numbered.iter().map(|run| run.number).min()
    }

    /// The numbered rows, but for the first so many.
    pub(super) fn runs_after(&self, mut skipped: u64) -> impl Iterator<Item = Run> {
        self.numbered.iter().filter_map(move |run| {
            let count = skipped.min(run.count);
            skipped -= count;
            Some(run.after(count)).filter(|rest| rest.count > 0)
        })
    }

    /// Whether any of these rows has yet to reach the log.
    pub(super) fn needs(&self, rows: &Range<u64>) -> bool {
        let overlaps = |start: u64, end: u64| start.max(rows.start) < end.min(rows.end);
        overlaps(self.unnumbered.start, self.unnumbered.end)
            || self.numbered.iter().chain(&self.unread).any(|run| overlaps(run.row, run.row + run.count))
    }

    pub(super) fn learn(&mut self, logged: u64) {
        self.logged = self.logged.max(logged);
        self.last = self.last.max(Some(self.logged)).max(self.rows().map(|(_, number)| number).max());
    }

    /// Gives numbers, until `limit` rows have one.
    pub(super) fn number(&mut self, limit: u64) {
        let count = self.waiting().min(limit).saturating_sub(self.numbered_count());
        if let Some(last) = self.last.filter(|_| count > 0) {
            self.push(Run { row: self.unnumbered.start, number: last + 1, count });
            self.unnumbered.start += count;
        }
    }

    /// Takes the first row off the queue, now that the log has reached its number.
    pub(super) fn pop(&mut self) -> Run {
        let first = self.numbered.pop_front().expect("only a row that was handed out is settled");
        if first.count > 1 {
            self.numbered.push_front(first.after(1));
        }
        self.logged = self.logged.max(first.number);
        Run { count: 1, ..first }
    }

    pub(super) fn push(&mut self, run: Run) {
        self.last = self.last.map(|last| last.max(run.number + run.count - 1));
        if !self.numbered.back_mut().is_some_and(|last| last.join(run)) {
            self.numbered.push_back(run);
        }
    }

    pub(super) fn keep_unread(&mut self, run: Run) {
        if !self.unread.last_mut().is_some_and(|last| last.join(run)) {
            self.unread.push(run);
        }
    }
}

impl Later {
    pub(super) fn count(&self) -> u64 {
        self.parts.iter().map(|part| part.rows.end - part.rows.start).sum()
    }

    pub(super) fn has(&self, rows: &Range<u64>) -> bool {
        self.parts.iter().any(|part| part.rows.start.max(rows.start) < part.rows.end.min(rows.end))
    }

    pub(super) fn add(&mut self, row: u64) {
        match self.parts.back_mut().filter(|last| last.rows.end == row) {
            Some(last) => last.rows.end += 1,
            None => self.parts.push_back(Part { from: row, rows: row..row + 1 }),
        }
    }
}

impl Run {
    pub(super) fn void(numbers: Range<u64>) -> Self {
        Self { row: VOID_ROW, number: numbers.start, count: numbers.end - numbers.start }
    }

    pub(super) fn is_void(self) -> bool {
        self.row >= VOID_ROW
    }

    pub(super) fn numbers(self) -> Range<u64> {
        self.number..self.number + self.count
    }

    /// The part of it that has any of these numbers.
    pub(super) fn within(self, numbers: Range<u64>) -> Option<Self> {
        let (start, end) = (numbers.start.max(self.number), numbers.end.min(self.numbers().end));
        (start < end).then(|| Self { count: end - start, ..self.after(start - self.number) })
    }

    /// All but its first `count` rows.
    pub(super) fn after(self, count: u64) -> Self {
        Self { row: self.row + count, number: self.number + count, count: self.count - count }
    }

    pub(super) fn join(&mut self, next: Self) -> bool {
        let follows = (self.row + self.count, self.number + self.count) == (next.row, next.number);
        if follows {
            self.count += next.count;
        }
        follows
    }
}

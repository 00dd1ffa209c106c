//! Giving a sensor's entries the times of the marks that follow them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Dated;
use crate::{Entry, LogTime};

/// All of a sensor's entries from some index up to `next`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    /// The entries, oldest first.
    pub entries: Vec<Dated>,
    /// The index to go on from.
    pub next: u64,
}

/// A [`Run`] in the making, which is true as far as it has come.
#[derive(Debug)]
pub struct RunBuilder {
    /// The run so far.
    pub run: Run,
    /// The entries that wait for the next mark.
    undated: Vec<(u64, Entry)>,
    end: u64,
    limit: usize,
    first_mark: u64,
}

impl RunBuilder {
    /// For the first `limit` entries among these indices, in a log whose first mark has that index.
    pub fn new(indices: Range<u64>, limit: usize, first_mark: u64) -> Self {
        let run = Run { entries: Vec::new(), next: indices.start };
        Self { run, undated: Vec::new(), end: indices.end, limit, first_mark }
    }

    /// The indices that the run has yet to cover.
    pub fn left(&self) -> Range<u64> {
        self.run.next..self.end
    }

    /// Whether an entry waits for the next mark.
    pub fn needs_mark(&self) -> bool {
        !self.undated.is_empty()
    }

    /// Takes the sensor's next entry, or a mark.
    pub fn take(&mut self, index: u64, entry: Entry) {
        let mut time = entry.mark().map(|mark| mark.time);
        if entry.is_of_sensor() && self.left().contains(&index) {
            self.undated.push((index, entry));
            time = (index < self.first_mark).then_some(LogTime::NONE);
            if self.run.entries.len() + self.undated.len() >= self.limit {
                self.end = index + 1;
            }
        }
        if let Some(time) = time {
            self.run.entries.extend(self.undated.drain(..).map(|(index, entry)| Dated {
                index,
                time,
                entry,
            }));
            self.skip_to(index + 1);
        }
    }

    /// Notes that the sensor has no further entry before this index.
    pub fn skip_to(&mut self, index: u64) {
        if !self.needs_mark() {
            self.run.next = index.min(self.end).max(self.run.next);
        }
    }
}

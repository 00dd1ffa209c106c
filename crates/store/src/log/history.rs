//! One sensor's entries over a stretch of the log, with their log times.
//!
//! No index lists them. The tables say in which spans the sensor wrote, and the summaries in which pieces. Those are
//! skimmed, without parsing or hashing the other sensors' entries.

use std::ops::Range;

use tidewatch_proof::{Dated, Entry, LogTime, Mark, Point, SensorId};
use tidewatch_protocol::PIECE_ENTRIES;

use super::Reader;
use super::layout::entries_of;
use super::lookup::Lookup;
use crate::error::ReadError;

/// One call skims about this many pieces at most, which takes some 5 ms from the page cache.
const SKIMMED_PIECES_MAX: usize = 512;

/// All of a sensor's entries from some index up to `next`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Run {
    /// The entries, oldest first.
    pub entries: Vec<Dated>,
    /// The index to go on from.
    pub next: u64,
}

/// A [`Run`] in the making.
struct Walk {
    run: Run,
    /// The entries that wait for the next mark.
    undated: Vec<(u64, Entry)>,
    end: u64,
    limit: usize,
    first_mark: u64,
}

impl Reader {
    /// The first of a sensor's sealed entries among these indices: at most `limit`, and as many as bounded work finds.
    /// Unless the range is empty or begins past the seal, `next` is above its start.
    pub fn dated(&self, sensor: SensorId, indices: Range<u64>, limit: usize) -> Result<Run, ReadError> {
        let (size, first_mark) = {
            let view = self.shared.view.lock();
            (view.sealed_size(), view.first_mark.unwrap_or(u64::MAX))
        };
        let run = Run { entries: Vec::new(), next: indices.start };
        let mut walk = Walk { run, undated: Vec::new(), end: indices.end.min(size), limit, first_mark };
        let mut lookup = self.lookup();
        if walk.go(&mut lookup, sensor).is_none() && walk.run.next == indices.start {
            return Err(lookup.failure());
        }
        Ok(walk.run)
    }

    /// The first index whose log time is not before this one. It is the floor at least, and the log's size at most.
    pub fn index_at(&self, time: LogTime) -> Result<u64, ReadError> {
        let (size, before) = (self.size(), LogTime::from_bits(time.to_bits().saturating_sub(1)));
        let found = self.first_mark_after(Point::Time(before))?;
        Ok(found.map_or(size, |(_, mark)| mark.previous.map_or(0, |it| it + 1).max(self.floor())))
    }

    /// The first sealed mark above the floor that lies beyond a point, and its index.
    pub fn first_mark_after(&self, point: Point) -> Result<Option<(u64, Mark)>, ReadError> {
        let Some(first) = self.shared.view.lock().first_mark else { return Ok(None) };
        let (size, mut lookup) = (self.size(), self.lookup());
        let (mut unsearched, mut found) = (first.max(self.floor())..size, None);
        while !unsearched.is_empty() {
            let probe = unsearched.start.midpoint(unsearched.end);
            let (index, mark) = lookup.first_mark(probe..size).ok_or_else(|| lookup.failure())?;
            if point.is_before(index, &mark) {
                unsearched.end = probe;
                found = Some((index, mark));
            } else {
                unsearched.start = index + 1;
            }
        }
        Ok(found)
    }
}

impl Walk {
    /// If it fails, the run is true as far as it has come.
    fn go(&mut self, lookup: &mut Lookup, sensor: SensorId) -> Option<()> {
        let (mut piece, mut skimmed) = (self.run.next / PIECE_ENTRIES, 0);
        while self.run.next < self.end {
            if self.undated.is_empty() {
                piece = lookup.next_piece_of(sensor, piece..self.end.div_ceil(PIECE_ENTRIES))?;
                self.run.next = entries_of(piece).start.clamp(self.run.next, self.end);
                if self.run.next == self.end || skimmed >= SKIMMED_PIECES_MAX {
                    break;
                }
            }
            for (index, entry) in lookup.skim(piece, sensor)? {
                self.take(index, entry);
            }
            piece += 1;
            skimmed += 1;
        }
        Some(())
    }

    fn take(&mut self, index: u64, entry: Entry) {
        let mut time = entry.mark().map(|mark| mark.time);
        if entry.is_of_sensor() && (self.run.next..self.end).contains(&index) {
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
            self.run.next = (index + 1).clamp(self.run.next, self.end);
        }
    }
}

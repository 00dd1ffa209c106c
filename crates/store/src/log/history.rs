//! One sensor's entries over a stretch of the log, with their log times.
//!
//! No index lists them. The tables say in which spans the sensor wrote, and the summaries in which pieces. Those are
//! skimmed, without parsing or hashing the other sensors' entries.

use std::ops::Range;

use tidewatch_proof::{LogTime, Mark, Point, Run, RunBuilder, SensorId};
use tidewatch_protocol::PIECE_ENTRIES;

use super::Reader;
use super::layout::entries_of;
use super::lookup::Lookup;
use crate::error::ReadError;

/// One call skims about this many pieces at most, which takes some 5 ms from the page cache.
const SKIMMED_PIECES_MAX: usize = 512;

impl Reader {
    /// The first of a sensor's sealed entries among these indices: at most `limit`, and as many as bounded work finds.
    /// Unless the range is empty or begins past the seal, `next` is above its start.
    pub fn dated(&self, sensor: SensorId, indices: Range<u64>, limit: usize) -> Result<Run, ReadError> {
        let sealed = indices.start..indices.end.min(self.size());
        let (mut builder, mut lookup) = (RunBuilder::new(sealed, limit, self.first_mark()), self.lookup());
        if walk(&mut builder, &mut lookup, sensor).is_none() && builder.run.next == indices.start {
            return Err(lookup.failure());
        }
        Ok(builder.run)
    }

    /// The index of the log's first mark, or `u64::MAX` while it has none.
    pub fn first_mark(&self) -> u64 {
        self.shared.view.lock().first_mark.unwrap_or(u64::MAX)
    }

    /// The first index whose log time is not before this one. It is the floor at least, and the log's size at most.
    pub fn index_at(&self, time: LogTime) -> Result<u64, ReadError> {
        let (size, before) = (self.size(), LogTime::from_bits(time.to_bits().saturating_sub(1)));
        let found = self.first_mark_after(Point::Time(before))?;
        Ok(found.map_or(size, |(_, mark)| mark.previous.map_or(0, |it| it + 1).max(self.floor())))
    }

    /// The first sealed mark above the floor that lies beyond a point, and its index.
    pub fn first_mark_after(&self, point: Point) -> Result<Option<(u64, Mark)>, ReadError> {
        let (size, mut lookup) = (self.size(), self.lookup());
        let (mut unsearched, mut found) = (self.first_mark().max(self.floor())..size, None);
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

fn walk(builder: &mut RunBuilder, lookup: &mut Lookup, sensor: SensorId) -> Option<()> {
    let (mut piece, mut skimmed) = (builder.left().start / PIECE_ENTRIES, 0);
    while !builder.left().is_empty() {
        if !builder.needs_mark() {
            piece = lookup.next_piece_of(sensor, piece..builder.left().end.div_ceil(PIECE_ENTRIES))?;
            builder.skip_to(entries_of(piece).start);
            if builder.left().is_empty() || skimmed >= SKIMMED_PIECES_MAX {
                break;
            }
        }
        for (index, entry) in lookup.skim(piece, sensor)? {
            builder.take(index, entry);
        }
        piece += 1;
        skimmed += 1;
    }
    Some(())
}

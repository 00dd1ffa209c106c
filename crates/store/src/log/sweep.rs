//! Many sensors' entries in one pass over the log.

use std::ops::Range;

use tidewatch_proof::{Entry, SensorId};
use tidewatch_protocol::PIECE_ENTRIES;

use super::Reader;
use super::layout::entries_of;
use crate::error::ReadError;

/// One call reads at most so many pieces, and looks at so many summaries. Either takes a few milliseconds.
const READ_PIECES_MAX: usize = 32;
const PASSED_PIECES_MAX: usize = 4_096;

impl Reader {
    /// The sealed entries from an index to the end of its piece. Nothing is hashed for them.
    pub fn rest_of_piece(&self, from: u64) -> Result<Vec<(u64, Entry)>, ReadError> {
        let (sealed, mut lookup) = (from..self.size(), self.lookup());
        if sealed.is_empty() {
            return Err(ReadError::NotSealed);
        }
        let mut entries = lookup.skim_for(from / PIECE_ENTRIES, |_| true).ok_or_else(|| lookup.failure())?;
        entries.retain(|(index, _)| sealed.contains(index));
        Ok(entries)
    }

    /// Shows `visit` the first of these sensors' sealed entries among these indices. It gives the index to go on from,
    /// which is above the start unless the range is empty.
    pub fn sweep(
        &self,
        sensors: &[SensorId],
        indices: Range<u64>,
        mut visit: impl FnMut(&Entry),
    ) -> Result<u64, ReadError> {
        if indices.end > self.size() {
            return Err(ReadError::NotSealed);
        }
        let mut wanted = vec![false; sensors.iter().max().map_or(0, |last| last.index() + 1)];
        sensors.iter().for_each(|sensor| wanted[sensor.index()] = true);
        let is_wanted = |writer: SensorId| wanted.get(writer.index()) == Some(&true);
        let (mut lookup, mut next, mut read) = (self.lookup(), indices.start, 0);
        for piece in
            (indices.start / PIECE_ENTRIES..indices.end.div_ceil(PIECE_ENTRIES)).take(PASSED_PIECES_MAX)
        {
            if lookup.may_hold(piece, sensors).ok_or_else(|| lookup.failure())? {
                let entries = lookup.skim_for(piece, is_wanted).ok_or_else(|| lookup.failure())?;
                entries.iter().filter(|(index, _)| indices.contains(index)).for_each(|(_, it)| visit(it));
                read += 1;
            }
            next = entries_of(piece).end.min(indices.end);
            if read == READ_PIECES_MAX {
                break;
            }
        }
        Ok(next)
    }
}

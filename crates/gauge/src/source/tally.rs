//! Knows a download's old rows again where `keep_repeats` makes equal rows all count, wherever it has put its new ones.
//!
//! Up to their newest time, it must have just those rows. Otherwise nothing is passed over.

use std::fs::File;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::file::{Next, OpenFile};
use super::lines::Lines;
use crate::decode::Row;
use crate::digest;

/// It is part of the stored [`Cursor`](super::cursor::Cursor).
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tally {
    /// The rows of this file so far.
    read: Option<Lot>,
    /// Those of the last file that have yet to come again.
    awaited: Option<Lot>,
}

/// Rows in any order.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Lot {
    count: u64,
    /// Of their digests.
    sum: u64,
    newest_ms: u64,
    /// How many have that time.
    newest_count: u64,
}

impl Tally {
    /// Takes the file's next row, and tells whether it is new.
    pub(super) fn admit(&mut self, Row { sample, .. }: &Row) -> bool {
        let (read, own) = (self.read.get_or_insert_default(), digest(&[sample.to_string().as_bytes()]));
        if sample.time_ms > read.newest_ms {
            (read.newest_ms, read.newest_count) = (sample.time_ms, 0);
        }
        (read.count, read.sum) = (read.count + 1, read.sum.wrapping_add(own));
        read.newest_count += u64::from(sample.time_ms == read.newest_ms);

        let has = |old: &&mut Lot| old.count > 0 && sample.time_ms < old.newest_ms + old.newest_count.min(1);
        let Some(old) = self.awaited.as_mut().filter(has) else { return true };
        (old.count, old.sum) = (old.count - 1, old.sum.wrapping_sub(own));
        old.newest_count -= u64::from(sample.time_ms == old.newest_ms);
        false
    }

    /// The rows that are read, and those that were still awaited if the gauge was stopped within the file.
    fn stored(&self) -> Option<Lot> {
        self.read.into_iter().chain(self.awaited).reduce(|read, awaited| {
            let newest_ms = read.newest_ms.max(awaited.newest_ms);
            let newest = [read, awaited].into_iter().filter(|it| it.newest_ms == newest_ms);
            Lot {
                count: read.count + awaited.count,
                sum: read.sum.wrapping_add(awaited.sum),
                newest_ms,
                newest_count: newest.map(|it| it.newest_count).sum(),
            }
        })
    }
}

/// Begins `file` so that the rows which `lines` has read are passed over, if it has them all.
pub(super) fn take_up(file: &File, lines: &mut Lines) -> io::Result<Option<OpenFile>> {
    // Tips that all have one time may be followed by a file of more.
    let Some(old) = lines.tally.stored().filter(|old| old.count > old.newest_count) else { return Ok(None) };
    let mut begun = lines.clone();
    begun.begin();
    begun.tally.awaited = Some(old);
    let (mut trial, mut open) = (begun.clone(), OpenFile::from(file.try_clone()?, 0)?);
    while let Next::Rows(_) = open.next(&mut trial)? {}
    open.finish(&mut trial)?;
    if trial.tally.awaited.is_none_or(|left| (left.count, left.sum) != (0, 0)) {
        return Ok(None);
    }
    let mut open = OpenFile::from(open.file, 0)?;
    (*lines, open.place.is_spent, open.place.has_undated) = (begun, true, true);
    Ok(Some(open))
}

//! Names cannot show whether `LOG8.CSV` follows `LOG7.CSV` or is another logger's, but the dates of their rows can: one
//! logger's files follow each other, and those of several overlap.

use std::fs::File;
use std::io;

use super::Follower;
use super::listing::{Listed, Listing};
use super::names::uncompressed;
use crate::source::file::{Next, OpenFile};
use crate::source::read_at::read_at;

/// A file's last rows are looked for in so many bytes.
const END_BYTES: u64 = 16 << 10;

/// The earliest and the latest date at a file's two ends.
type Span = (u64, u64);

impl Follower {
    /// Counts the files that the link may have passed among the rotated ones, if their rows lead from its last target to
    /// its present one.
    pub(super) fn admit_successors(&self, listing: &mut Listing) {
        let plain = Vec::from_iter(listing.out_of_reach.iter().filter(|it| uncompressed(&it.path).is_none()));
        let (Some(earlier), Some(own), [_, ..]) = (self.trail.target(), &listing.own, &plain[..]) else {
            return;
        };
        let span_of = |file: io::Result<File>| file.and_then(|it| self.span(it)).ok().flatten();
        let is_there = listing.rotated.iter().find(|it| it.path == earlier);
        let Some(from) = is_there.and_then(|it| span_of(it.open())) else { return };
        let to = span_of(own.open()).unwrap_or((u64::MAX, u64::MAX));
        let mut passed =
            Vec::from_iter(plain.into_iter().filter_map(|it| Some((span_of(it.open())?, it.clone()))));
        passed.retain(|&(span, _)| !follows(span, from) && !follows(to, span));
        passed.sort_by_key(|it| it.0);
        let chain = Vec::from_iter([from].into_iter().chain(passed.iter().map(|it| it.0)).chain([to]));
        // Files of one row each may be several loggers' latest.
        if passed.iter().any(|(span, _)| span.0 < span.1) && chain.windows(2).all(|it| follows(it[0], it[1]))
        {
            let passed: Vec<Listed> = passed.into_iter().map(|it| it.1).collect();
            listing.out_of_reach.retain(|file| !passed.iter().any(|it| it.is(&file.about)));
            listing.rotated.extend(passed);
        }
    }

    fn span(&self, file: File) -> io::Result<Option<Span>> {
        let mut lines = self.lines.clone();
        let mut rows = Self::glance(file.try_clone()?, &mut lines)?;
        let mut start = file.metadata()?.len().saturating_sub(END_BYTES);
        if start == 0 {
            lines.begin();
        } else {
            let bytes = read_at(&file, start, END_BYTES as usize)?;
            let Some(end) = bytes.iter().position(|it| b"\r\n".contains(it)) else { return Ok(None) };
            // In UTF-16, that character may end in a zero.
            start += (end
                + 1
                + usize::from(bytes.get(end + 1) == Some(&0) && (start + end as u64).is_multiple_of(2)))
                as u64;
        }
        let (mut open, first_count) = (OpenFile::from(file, start)?, rows.dates().count());
        while let Next::Rows(more) = open.next(&mut lines)? {
            rows.append(more);
        }
        let has_end = start == 0 || rows.dates().count() > first_count;
        Ok(rows.dates().min().zip(rows.dates().max()).filter(|_| has_end))
    }
}

/// A logger may write the row of midnight into both days' files.
fn follows(before: Span, after: Span) -> bool {
    before.1 <= after.0 && before.0 < after.1
}

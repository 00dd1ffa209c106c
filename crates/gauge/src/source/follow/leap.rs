//! A long file takes minutes to read again, and a flood at its end must not wait for that.
//!
//! If the rows that were read last are still in it, the follower leaps to them. It reads all before them whenever it has
//! nothing newer. Until that is done, its stored place fits no file, so the next start reads everything again too.

use std::io;
use std::time::{Duration, Instant};

use super::{At, Follower};
use crate::arrival::{Age, Arrival};
use crate::delivery::Rows;
use crate::now_ms;
use crate::source::cursor::FilePlace;
use crate::source::file::{Next, OpenFile, TAIL_BYTES, tail_of};
use crate::source::lines::Lines;
use crate::source::read_at::read_at;

/// Less than this is read in a moment.
const LEAP_BYTES_MIN: u64 = 1 << 20;
/// How much of a file's end is searched, and how often while it grows.
const SEARCH: (u64, Duration) = (4 << 20, Duration::from_secs(1));
/// So much is read under both the old header and the new.
const SAMPLE_BYTES: u64 = 4096;

/// Where a long file last ended.
pub(super) struct LastEnd {
    tail: u64,
    lines: Lines,
    /// The open file's length when it was last searched for that.
    pub(super) searched: Option<(u64, Instant)>,
}

/// What has been leapt over.
pub(super) type Earlier = (OpenFile, Lines);

impl LastEnd {
    pub(super) fn at(place: &FilePlace, lines: &Lines) -> Option<Self> {
        (place.position >= LEAP_BYTES_MIN).then(|| Self {
            tail: place.tail,
            lines: lines.clone(),
            searched: None,
        })
    }

    /// Where the same bytes lie far ahead in the open file, if they mean there what they did.
    fn find(&mut self, open: &OpenFile, lines: &Lines) -> io::Result<Option<u64>> {
        let length = open.file.metadata()?.len();
        let start = length.saturating_sub(SEARCH.0).max(open.place.position + LEAP_BYTES_MIN);
        if start >= length || self.searched.is_some_and(|it| it.0 == length || it.1.elapsed() < SEARCH.1) {
            return Ok(None);
        }
        let bytes = read_at(&open.file, start, (length - start) as usize)?;
        let is_tail = |it: &[u8]| b"\r\n".contains(&it[TAIL_BYTES - 1]) && tail_of(it) == self.tail;
        let found = bytes.windows(TAIL_BYTES).position(is_tail);
        self.searched = Some((length, Instant::now()));
        let Some(position) = found.map(|at| start + (at + TAIL_BYTES) as u64) else { return Ok(None) };
        let sample = read_at(&open.file, position - SAMPLE_BYTES, SAMPLE_BYTES as usize)?;
        let whole = sample.splitn(2, |byte| b"\r\n".contains(byte)).nth(1).unwrap_or_default();
        let [old, new] = [&self.lines, lines].map(|lines| {
            let (mut lines, mut rows) = (lines.clone(), Rows::default());
            lines.decoder.forget_counters();
            lines.read(whole, false, Arrival::now(Age::Stored), &mut rows);
            rows.rows
        });
        Ok((old == new && !new.is_empty()).then_some(position))
    }
}

impl Follower {
    pub(super) fn leap(&mut self) -> io::Result<()> {
        let (At::File(open), Some(last)) = (&mut self.at, &mut self.last_end) else { return Ok(()) };
        if open.place.has_rows
            && let Some(position) = last.find(open, &self.lines)?
        {
            let lines = self.lines.clone();
            let (earlier, newlines) = open.leap_to(position)?;
            self.lines.line.count += newlines;
            // Of files that replace each other faster than they are read, one is finished, and then the newest.
            self.earlier.truncate(1);
            self.earlier.push((earlier, lines));
        }
        Ok(())
    }

    /// False if nothing is left of what was leapt over.
    pub(super) fn read_earlier(&mut self) -> bool {
        let Some((open, lines)) = self.earlier.first_mut() else { return false };
        // Both count one counter.
        lines.decoder.take_over_counters(&[&self.lines.decoder.state()], now_ms());
        match open.next(lines) {
            Ok(Next::Rows(rows)) => {
                self.lines.decoder.take_over_counters(&[&lines.decoder.state()], now_ms());
                self.deliver(rows);
            }
            Ok(Next::End) => {
                self.earlier.remove(0);
                self.deliver(Rows::default());
            }
            Ok(Next::Changed) | Err(_) => self.doubt(),
        }
        true
    }
}

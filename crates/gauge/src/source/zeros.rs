//! Runs of zeros in a file that is still being written.
//!
//! A power cut leaves them for good, and its logger goes on behind them. But they are also room that was taken in advance,
//! or bytes that a network has yet to bring. So they are passed only once other bytes have followed them for a while.

use std::fs::File;
use std::io;
use std::time::{Duration, Instant};

use super::read_at::read_at;

/// Zeros at a file's end are searched again at this mean rate, while its length stays the same.
const SEARCH_BYTES_PER_S: u32 = 1_000_000;

pub(super) struct Zeros {
    patience: Duration,
    /// Those before this offset are there for good.
    settled: u64,
    /// The same, once the patience has run out.
    followed: Option<(u64, Instant)>,
    /// The file's length when nothing followed them, and when to search again.
    searched: Option<(u64, Instant)>,
}

impl Zeros {
    pub(super) fn new(patience: Duration) -> Self {
        Self { patience, settled: 0, followed: None, searched: None }
    }

    /// Whether the zeros at this offset will never be filled in.
    pub(super) fn are_hole(&mut self, file: &File, at: u64) -> io::Result<bool> {
        let (length, now) = (file.metadata()?.len(), Instant::now());
        self.followed.take_if(|(end, _)| *end <= at);
        let is_searched =
            self.searched.is_some_and(|(then, due)| then == length && now < due && !self.patience.is_zero());
        if at >= self.settled && self.followed.is_none() && !is_searched {
            let end = end_of_bytes(file, at..length)?;
            self.followed = end.map(|end| (end, now + self.patience));
            let pause = Duration::from_secs(length.saturating_sub(at)) / SEARCH_BYTES_PER_S;
            self.searched = end.is_none().then_some((length, now + pause));
        }
        if let Some((end, _)) = self.followed.take_if(|(_, due)| *due <= now) {
            self.settled = end;
        }
        Ok(at < self.settled && read_at(file, at, 2)? == [0; 2])
    }
}

/// Where the last byte that is no zero ends, among these.
pub(super) fn end_of_bytes(file: &File, mut range: std::ops::Range<u64>) -> io::Result<Option<u64>> {
    while !range.is_empty() {
        let from = range.end.saturating_sub(1 << 16).max(range.start);
        if let Some(last) =
            read_at(file, from, (range.end - from) as usize)?.iter().rposition(|&byte| byte != 0)
        {
            return Ok(Some(from + last as u64 + 1));
        }
        range.end = from;
    }
    Ok(None)
}

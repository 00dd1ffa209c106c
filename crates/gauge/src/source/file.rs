//! Regular files. A file keeps its bytes, so its cursor is only a position, with a hash that shows whether it still holds.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use super::cursor::{FilePlace, Place};
use super::lines::Lines;
use super::read_at::read_at;
use super::zeros::Zeros;
use crate::arrival::{Age, Arrival};
use crate::decode::{Lost, Missing};
use crate::delivery::{Progress, Rows};

/// What one message is made of, unless a record is longer. A disk that is nearly full may have room for no more.
const READ_BYTES: usize = 4096;
/// The most rows that are read ahead, and so share a commit.
pub(super) const BATCH_ROWS: usize = 8192;
/// So many of the first and the last bytes that were read are checked again with each read.
const WINDOW_BYTES: u64 = 1024;
/// By so many of the last, the place is found in a file whose beginning has changed.
pub(super) const TAIL_BYTES: usize = 256;
/// A run of so many zeros is a hole, as a power cut leaves, or a logger whose file was emptied under it.
const HOLE_BYTES_MIN: usize = 4;

pub(super) struct OpenFile {
    pub(super) file: File,
    pub(super) place: FilePlace,
    /// It is not read past this.
    end: u64,
    windows: [Vec<u8>; 2],
    /// What the last read found behind the last whole record.
    pub(super) rest: Vec<u8>,
    /// If it is still being written.
    zeros: Option<Zeros>,
}

pub(super) enum Next {
    Rows(Rows),
    End,
    /// It no longer begins with what was read.
    Changed,
}

impl OpenFile {
    pub(super) fn from(file: File, start: u64) -> io::Result<Self> {
        Self::at(file, FilePlace { start, position: start, ..FilePlace::default() })
    }

    pub(super) fn at(file: File, mut place: FilePlace) -> io::Result<Self> {
        let windows = windows(&file, place.position)?;
        (place.inode, place.tail) = (file.metadata()?.ino(), tail_of(&windows[1]));
        Ok(Self { windows, file, place, end: u64::MAX, rest: Vec::new(), zeros: None })
    }

    /// Has it leave zeros for its writer to fill in.
    pub(super) fn growing(self, patience: Duration) -> Self {
        Self { zeros: Some(Zeros::new(patience)), ..self }
    }

    /// Goes on at a cursor of an earlier start, which may have had another declaration.
    pub(super) fn resume(file: File, place: FilePlace, lines: &mut Lines) -> io::Result<Self> {
        if std::mem::take(&mut lines.is_declared_anew) {
            let line = lines.line.clone();
            Self::replay(file.try_clone()?, place.start..place.position, lines)?;
            lines.line = line;
        }
        Self::at(file, place)
    }

    /// Goes on at a later place. It gives what lies between, and the count of newlines in that.
    pub(super) fn leap_to(&mut self, position: u64) -> io::Result<(Self, u64)> {
        let between = Self { end: position, ..Self::at(self.file.try_clone()?, self.place.clone())? };
        let (mut place, mut newlines) = (self.place.clone(), 0);
        scan(&self.file, place.position..position, |bytes| {
            place.advance(bytes);
            newlines += bytes.iter().filter(|&&byte| byte == b'\n').count() as u64;
        })?;
        let later = Self::at(self.file.try_clone()?, place)?;
        *self = Self { zeros: self.zeros.take(), ..later };
        Ok((between, newlines))
    }

    /// Reads the whole records among these bytes only for their header and their counters.
    fn replay(file: File, bytes: Range<u64>, lines: &mut Lines) -> io::Result<()> {
        let mut again = Self { end: bytes.end, ..Self::from(file, bytes.start)? };
        lines.begin();
        while let Next::Rows(_) = again.next(lines)? {}
        Ok(())
    }

    /// Reads the next whole records.
    pub(super) fn next(&mut self, lines: &mut Lines) -> io::Result<Next> {
        let mut rows = Rows { begins_file: self.place.position == 0, ..Rows::of_file() };
        let mut wanted = READ_BYTES;
        loop {
            let mut bytes = read_at(&self.file, self.place.position, wanted)?;
            bytes.truncate((self.end - self.place.position).min(wanted as u64) as usize);
            if windows(&self.file, self.place.position)? != self.windows {
                return Ok(Next::Changed);
            }
            bytes.truncate(self.written_part(&bytes)?);
            let length = match bytes.iter().take_while(|&&byte| byte == 0).count() {
                hole @ 1.. if self.windows[1].ends_with(&[0; HOLE_BYTES_MIN]) => hole,
                // A file that was emptied under its logger begins with zeros, and one with spare room ends with them.
                hole @ HOLE_BYTES_MIN.. => {
                    let lost = Lost { after: 0, time_ms: None, what: Missing::Value };
                    let unread = self.place.position..self.file.metadata()?.len();
                    let is_inner =
                        unread.start > 0 && super::zeros::end_of_bytes(&self.file, unread)?.is_some();
                    rows.losses.extend(is_inner.then_some(lost));
                    hole
                }
                _ => lines.read(&bytes, false, Arrival::now(Age::Stored), &mut rows),
            };
            if length > 0 {
                self.rest = bytes.split_off(length);
                self.advance(&bytes, &rows);
                if self.rest.len() + length >= wanted
                    && let Some(end) = self.end_of_bytes_to_come()?
                {
                    let to_come = (end - self.place.position).saturating_mul(rows.rows.len() as u64);
                    rows.to_come = (to_come / length as u64).max(1);
                }
                return Ok(Next::Rows(rows));
            } else if bytes.len() < wanted {
                self.rest = bytes;
                return Ok(Next::End);
            }
            wanted *= 2;
        }
    }

    /// How many of these bytes at the cursor come before any zeros that may yet be filled in.
    fn written_part(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(zeros) = &mut self.zeros else { return Ok(bytes.len()) };
        let mut at = 0;
        for run in bytes.chunk_by(|one, next| (*one == 0) == (*next == 0)) {
            // In UTF-16, a character may end in a zero.
            let start = at + usize::from(at % 2 == 1 && bytes[..at].contains(&0));
            if run.starts_with(&[0; HOLE_BYTES_MIN])
                && !zeros.are_hole(&self.file, self.place.position + start as u64)?
            {
                return Ok(start);
            }
            at += run.len();
        }
        Ok(bytes.len())
    }

    /// Whether it has anything but zeros that the last read did not take.
    pub(super) fn has_bytes_to_come(&self) -> io::Result<bool> {
        Ok(self.end_of_bytes_to_come()?.is_some())
    }

    fn end_of_bytes_to_come(&self) -> io::Result<Option<u64>> {
        let end = self.place.position + self.rest.len() as u64;
        super::zeros::end_of_bytes(&self.file, end..self.file.metadata()?.len())
    }

    /// What comes of the bytes behind its last newline, if it ends there. The cursor stays before them, since they may grow.
    pub(super) fn last_row(&self, lines: &mut Lines) -> Rows {
        let mut rows = Rows::of_file();
        lines.read_last(&self.rest, Arrival::now(Age::Stored), &mut rows);
        rows
    }

    /// The same for a file that its logger has left. The next one may show that its last row `is_whole`.
    pub(super) fn leave(&mut self, lines: &mut Lines, is_whole: bool) -> Rows {
        let (mut rows, last) = (Rows::of_file(), std::mem::take(&mut self.rest));
        if is_whole {
            lines.record(&last, Arrival::now(Age::Stored), &mut rows);
            self.advance(&last, &rows);
        } else {
            lines.read_last(&last, Arrival::now(Age::Stored), &mut rows);
        }
        rows
    }

    /// Whether `file` is a beginning of what was read, as it is for a moment while it is written anew.
    pub(super) fn began_as(&self, file: &File) -> io::Result<bool> {
        Ok(self.windows[0].starts_with(&read_at(file, 0, WINDOW_BYTES as usize)?))
    }

    pub(super) fn is_readable(&self) -> bool {
        self.file.metadata().is_ok() && read_at(&self.file, self.place.position, 1).is_ok()
    }

    pub(super) fn progress(&self, input: u64, lines: &Lines) -> Progress {
        lines.cursor(Place::File(self.place.clone())).progress(input)
    }

    fn advance(&mut self, bytes: &[u8], rows: &Rows) {
        self.place.advance(bytes);
        // A counter's first total, and one that comes again, leave only a note.
        self.place.has_rows |= !rows.rows.is_empty()
            || rows.skipped.is_empty() && rows.losses.iter().any(|lost| lost.time_ms.is_some());
        self.place.has_refused |= !rows.skipped.is_empty();
        let [first, last] = &mut self.windows;
        first.extend(bytes.iter().take(WINDOW_BYTES as usize - first.len()));
        last.extend(&bytes[bytes.len().saturating_sub(WINDOW_BYTES as usize)..]);
        last.drain(..last.len().saturating_sub(WINDOW_BYTES as usize));
        self.place.tail = tail_of(last);
    }
}

/// Whether the file has the very bytes that were read up to `place`.
pub(super) fn begins_with(file: &File, place: &FilePlace) -> io::Result<bool> {
    let mut found = FilePlace { position: place.start, ..FilePlace::default() };
    scan(file, place.start..place.position, |bytes| found.advance(bytes))?;
    Ok((found.position, found.hash) == (place.position, place.hash))
}

/// Gives as many of these bytes as the file has, in parts.
fn scan(file: &File, mut rest: Range<u64>, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    while let bytes @ [_, ..] = &read_at(file, rest.start, (rest.end - rest.start).min(1 << 16) as usize)?[..]
    {
        rest.start += bytes.len() as u64;
        take(bytes);
    }
    Ok(())
}

pub(super) fn tail_of(bytes: &[u8]) -> u64 {
    crate::digest(&[&bytes[bytes.len().saturating_sub(TAIL_BYTES)..]])
}

/// Whether `file` begins with all of `copy`, as far as both ends of that show.
pub(super) fn extends(file: &File, copy: &File) -> io::Result<bool> {
    let length = copy.metadata()?.len();
    Ok(windows(file, length)? == windows(copy, length)?)
}

pub(super) fn windows(file: &File, position: u64) -> io::Result<[Vec<u8>; 2]> {
    let length = position.min(WINDOW_BYTES);
    Ok([read_at(file, 0, length as usize)?, read_at(file, position - length, length as usize)?])
}

//! Regular files. A file keeps its bytes, so its cursor is only a position, with a hash that shows whether it still holds.

use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use super::cursor::{Cursor, FilePlace, Identity, Place, modified};
use super::glance::Glance;
use super::lines::Lines;
use super::sketch::Sketch;
use super::zeros::Zeros;
use crate::decode::{Lost, Missing};
use crate::delivery::{Progress, Rows};
use crate::now_ms;
use crate::watch::{Arrival, Watch};

/// What one message is made of, unless a record is longer. A disk that is nearly full may have room for no more.
const READ_BYTES: usize = 4096;
/// The most rows that are read ahead, and so share a commit.
pub(super) const BATCH_ROWS: usize = 8192;
/// So many of the first and the last bytes that were read are checked again with each read.
pub(super) const WINDOW_BYTES: u64 = 1024;
/// A run of so many zeros is a hole, as a power cut leaves, or a logger whose file was emptied under it.
const HOLE_BYTES_MIN: usize = 4;

pub(super) struct OpenFile {
    pub(super) file: File,
    pub(super) place: FilePlace,
    /// It is not read past this.
    pub(super) end: u64,
    windows: [Vec<u8>; 2],
    /// What the last read found behind the last whole record.
    pub(super) rest: Vec<u8>,
    /// If it is still being written.
    zeros: Option<Zeros>,
    /// So many bytes were there long before they are read.
    waited: Option<(u64, Arrival)>,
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
        let found = file.metadata()?;
        place.identity = Identity::of(&found);
        place.modified = modified(&found);
        place.is_saved = false;
        Ok(Self {
            windows: windows(&file, place.position)?,
            file,
            place,
            end: u64::MAX,
            rest: Vec::new(),
            zeros: None,
            waited: None,
        })
    }

    /// Has it leave zeros for its writer to fill in.
    pub(super) fn growing(self, patience: Duration) -> Self {
        Self { zeros: Some(Zeros::new(patience)), ..self }
    }

    /// Dates the rows that it has now and that have no time, which came after the `watch` ended. `own` is the followed file.
    pub(super) fn date_waiting_rows(&mut self, watch: Watch, own: Option<&Metadata>) -> io::Result<()> {
        let found = self.file.metadata()?;
        let born = |file: &Metadata| Identity::of(file).birth();
        // A rotation's copy has the times of the rotation.
        let is_copy = own.is_some_and(|own| {
            own.ino() != found.ino() && born(own) < born(&found) && born(&found) <= Some(modified(&found))
        });
        let (made, written) = (born(&found).map(Watch::of_file), Watch::of_file(modified(&found)));
        let lapse = match watch.lapse() {
            lapse @ Some(_) if is_copy => lapse,
            _ => watch.or(made.unwrap_or_default()).lapse_until(written),
        };
        self.waited = lapse.map(|arrival| (found.len(), arrival));
        Ok(())
    }

    /// Cuts the next bytes down to those that came together, and gives their arrival.
    fn arrival(&mut self, bytes: &mut Vec<u8>) -> Arrival {
        let position = self.place.position;
        let Some((end, arrival)) = self.waited.as_mut().filter(|it| it.0 > position) else {
            return Arrival::now();
        };
        bytes.truncate((*end - position).try_into().unwrap_or(usize::MAX));
        arrival.next(position + bytes.len() as u64 == *end)
    }

    /// Goes on at a cursor of an earlier start, which may have had another declaration.
    pub(super) fn resume(file: File, place: FilePlace, lines: &mut Lines) -> io::Result<Self> {
        if !place.is_spent {
            lines.begin();
            return Self::from(file, place.start);
        }
        if std::mem::take(&mut lines.is_declared_anew) {
            let line = lines.line.clone();
            Self::replay(file.try_clone()?, place.start..place.position, lines)?;
            lines.line = line;
        }
        Self::at(file, place)
    }

    /// Reads the whole records among these bytes only for their header and their counters.
    pub(super) fn replay(file: File, bytes: Range<u64>, lines: &mut Lines) -> io::Result<Self> {
        let mut again = Self { end: bytes.end, ..Self::from(file, bytes.start)? };
        lines.begin();
        while let Next::Rows(_) = again.next(lines)? {}
        Ok(Self { end: u64::MAX, ..again })
    }

    /// Reads the next whole records.
    pub(super) fn next(&mut self, lines: &mut Lines) -> io::Result<Next> {
        let (mut rows, mut wanted) = (Rows::default(), READ_BYTES);
        loop {
            let mut bytes = read_at(&self.file, self.place.position, wanted)?;
            bytes.truncate((self.end - self.place.position).min(wanted as u64) as usize);
            if windows(&self.file, self.place.position)? != self.windows {
                return Ok(Next::Changed);
            }
            bytes.truncate(self.written_part(&bytes)?);
            let (found, arrival) = (bytes.len(), self.arrival(&mut bytes));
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
                _ => lines.read(&bytes, false, arrival, &mut rows),
            };
            if length > 0 {
                lines.watched_ms = Some(arrival.last().time_ms);
                self.rest = bytes.split_off(length);
                self.advance(&bytes, &rows);
                self.place.lacks_newline = false;
                return Ok(Next::Rows(rows));
            } else if bytes.len() < found {
                self.waited = None;
            } else if bytes.len() < wanted {
                self.waited = None;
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
        let end = self.place.position + self.rest.len() as u64;
        Ok(super::zeros::end_of_bytes(&self.file, end..self.file.metadata()?.len())?.is_some())
    }

    /// Deals with a last row that has no newline.
    pub(super) fn finish(&mut self, lines: &mut Lines) -> io::Result<Rows> {
        let (mut rows, last) = (Rows::default(), std::mem::take(&mut self.rest));
        if read_last(lines, &last, &mut rows) {
            self.advance(&last, &rows);
            self.place.lacks_newline |= !last.is_empty();
        }
        Ok(rows)
    }

    /// The same for a file that its logger has left. The cursor stays before a row that may go on in the next.
    pub(super) fn leave(&mut self, lines: &mut Lines, is_whole: bool) -> Rows {
        let (mut rows, last) = (Rows::default(), std::mem::take(&mut self.rest));
        if is_whole {
            lines.record(&last, Arrival::now(), &mut rows);
            self.advance(&last, &rows);
        } else {
            lines.cut_short(&last, now_ms(), &mut rows);
        }
        rows
    }

    /// Whether `file` is a beginning of what was read, as it is for a moment while it is written anew.
    pub(super) fn began_as(&self, file: &File) -> io::Result<bool> {
        Ok(self.windows[0].starts_with(&read_at(file, 0, WINDOW_BYTES as usize)?))
    }

    /// Whether `file` has the last bytes that were read in their place, as far as it goes.
    pub(super) fn ends_as(&self, file: &File) -> io::Result<bool> {
        let last = &self.windows[1];
        Ok(last.starts_with(&read_at(file, self.place.position.saturating_sub(WINDOW_BYTES), last.len())?))
    }

    /// How far `file` has the very lines that were read, from an offset among the last of them.
    pub(super) fn end_of_old_lines(&self, file: &File, from: u64) -> io::Result<u64> {
        let last = &self.windows[1];
        let old = &last[last.len().saturating_sub(self.place.position.saturating_sub(from) as usize)..];
        let same =
            old.iter().zip(read_at(file, from, old.len())?).take_while(|(old, new)| *old == new).count();
        Ok(from + old[..same].iter().rposition(|byte| b"\r\n".contains(byte)).map_or(0, |at| at as u64 + 1))
    }

    /// If only the middle of what was read has changed, and rows follow that, this takes the new bytes for read.
    pub(super) fn accept_edit(&mut self, lines: &Lines) -> io::Result<bool> {
        let now = hashed(&self.file, &self.place)?;
        let is_edit = now.position == self.place.position
            && now.hash != self.place.hash
            && windows(&self.file, now.position)? == self.windows
            && Glance::before(now.position, WINDOW_BYTES, &self.file, lines)?.changes() > 0;
        if is_edit {
            self.place.hash = now.hash;
        }
        Ok(is_edit)
    }

    pub(super) fn is_readable(&self) -> bool {
        self.file.metadata().is_ok() && read_at(&self.file, self.place.position, 1).is_ok()
    }

    pub(super) fn progress(&self, input: u64, lines: &Lines) -> Progress {
        Cursor { sketch: self.sketch(), ..lines.cursor(Place::File(self.place.clone())) }.progress(input)
    }

    pub(super) fn sketch(&self) -> Sketch {
        if self.place.has_undated { Sketch::of(&self.windows) } else { Sketch::default() }
    }

    fn advance(&mut self, bytes: &[u8], rows: &Rows) {
        self.place.advance(bytes);
        self.place.modified = self.file.metadata().map_or(self.place.modified, |file| modified(&file));
        self.place.is_spent |= !rows.rows.is_empty();
        self.place.has_undated |= rows.rows.iter().any(|row| !row.is_dated);
        self.place.has_refused |= !rows.skipped.is_empty();
        let [first, last] = &mut self.windows;
        first.extend(bytes.iter().take(WINDOW_BYTES as usize - first.len()));
        last.extend(&bytes[bytes.len().saturating_sub(WINDOW_BYTES as usize)..]);
        last.drain(..last.len().saturating_sub(WINDOW_BYTES as usize));
        // If a power cut took back bytes that the cursor has passed, the file would be read again as a new one.
        if self.place.has_undated {
            self.file.sync_data().ok();
        }
    }
}

/// Reads the end of a file, and tells whether all of it could be taken.
pub(super) fn read_last(lines: &mut Lines, bytes: &[u8], rows: &mut Rows) -> bool {
    let last = &bytes[lines.read(bytes, true, Arrival::now(), rows)..];
    let is_whole = last.is_empty() || lines.looks_whole(last, now_ms());
    if !is_whole {
        lines.cut_short(last, now_ms(), rows);
    } else if !last.is_empty() {
        lines.record(last, Arrival::now(), rows);
    }
    lines.end(rows);
    is_whole
}

/// Whether the file has the very bytes that were read up to `place`.
pub(super) fn begins_with(file: &File, place: &FilePlace) -> io::Result<bool> {
    hashed(file, place).map(|found| (found.position, found.hash) == (place.position, place.hash))
}

pub(super) fn hashed(file: &File, place: &FilePlace) -> io::Result<FilePlace> {
    let mut found = FilePlace { position: place.start, ..FilePlace::default() };
    while let bytes @ [_, ..] =
        &read_at(file, found.position, (place.position - found.position).min(1 << 16) as usize)?[..]
    {
        found.advance(bytes);
    }
    Ok(found)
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

/// Fewer bytes only at the file's end.
pub(super) fn read_at(file: &File, position: u64, length: usize) -> io::Result<Vec<u8>> {
    let (mut bytes, mut filled) = (vec![0; length], 0);
    while filled < length
        && let count @ 1.. = file.read_at(&mut bytes[filled..], position + filled as u64)?
    {
        filled += count;
    }
    bytes.truncate(filled);
    Ok(bytes)
}

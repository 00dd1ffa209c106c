//! An export's file, as a full disk, a kill or a power cut has left it.
//!
//! Half a row of CSV would pass for a whole one if it were merely ended, so it is cut off. The bookmark is never ahead of
//! the file, so what is cut off comes again.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use crate::export::Format;

const BLOCK_BYTES: u64 = 1 << 16;

/// A file that takes back the unfinished line of a write that fails, until a later write succeeds.
pub(super) struct WholeLines {
    file: File,
    /// The bytes since the last line's end, and how many of them the file has.
    unfinished: Vec<u8>,
    written: usize,
    /// If the file may not be read, this one has its inode, and the ends of lines between which the last write lies.
    note: Option<File>,
}

impl WholeLines {
    /// With a path for its note, it goes on from an earlier run if it `resumes`.
    pub(super) fn open(file: File, note: Option<&Path>, resumes: bool, format: Format) -> io::Result<Self> {
        // A shell opens it for writing alone, and a service manager does so with rights of its own.
        let (readable, about) = (File::open(format!("/proc/self/fd/{}", file.as_raw_fd())), file.metadata()?);
        let mut lines = Self { file, unfinished: Vec::new(), written: 0, note: None };
        if resumes && about.len() > 0 {
            // It may not have been opened to append.
            lines.file.seek(SeekFrom::End(0))?;
            let read = readable.as_ref().ok().and_then(|it| end_of_last_line(it, about.len()).ok());
            match read.or_else(|| noted_end(note?, about.ino(), about.len())) {
                Some(end) if end == about.len() || lines.cut_to(end).is_ok() => {}
                // There may be half a line. It must neither swallow the next entry, nor end in a number.
                _ => {
                    lines.unfinished =
                        if matches!(format, Format::Csv | Format::Text) { "?\n" } else { "\n" }.into()
                }
            }
        }
        lines.note = note
            .filter(|_| readable.is_err())
            .and_then(|path| File::options().write(true).create(true).truncate(false).open(path).ok());
        Ok(lines)
    }

    fn cut_to(&mut self, end: u64) -> io::Result<()> {
        self.file.set_len(end)?;
        self.file.seek(SeekFrom::End(0)).map(drop)
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some(note) = &self.note {
            let about = self.file.metadata()?;
            let start = about.len().saturating_sub(self.written as u64);
            let end = start + (self.unfinished.len() + bytes.len()) as u64;
            let whole =
                if self.unfinished.ends_with(b"\n") { start + self.unfinished.len() as u64 } else { start };
            note.write_all_at(&borsh::to_vec(&[about.ino(), whole, end])?, 0).ok();
        }
        while self.written < self.unfinished.len() {
            self.written += self.file.write(&self.unfinished[self.written..])?;
        }
        self.file.write(bytes)
    }
}

impl Write for WholeLines {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let outcome = self.append(bytes);
        if let Ok(count) = outcome {
            self.unfinished.extend(&bytes[..count]);
            let whole = self.unfinished.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
            self.unfinished.drain(..whole);
            self.written = self.unfinished.len();
        } else if self.written > 0 {
            self.cut_to(self.file.metadata()?.len().saturating_sub(self.written as u64))?;
            self.written = 0;
        }
        outcome
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

fn end_of_last_line(file: &File, mut end: u64) -> io::Result<u64> {
    while end > 0 {
        let start = end.saturating_sub(BLOCK_BYTES);
        let mut block = vec![0; (end - start) as usize];
        file.read_exact_at(&mut block, start)?;
        if let Some(last) = block.iter().rposition(|byte| *byte == b'\n') {
            return Ok(start + last as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}

/// The note is not synced, so after a power cut it may be of another write.
fn noted_end(note: &Path, inode: u64, length: u64) -> Option<u64> {
    let [noted, start, end]: [u64; 3] = borsh::from_slice(&fs::read(note).ok()?).ok()?;
    (noted == inode && (start..=end).contains(&length)).then_some(if length == end { end } else { start })
}

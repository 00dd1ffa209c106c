//! An export's file, as a full disk, a kill or a power cut has left it.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

const BLOCK_BYTES: u64 = 1 << 16;

/// A file that takes back the unfinished line of a write that fails. That needs no right to read it.
pub(super) struct WholeLines {
    file: File,
    /// The bytes since the last line's end.
    unfinished: u64,
}

impl WholeLines {
    pub(super) fn new(file: File) -> Self {
        Self { file, unfinished: 0 }
    }
}

impl Write for WholeLines {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let outcome = self.file.write(bytes);
        match &outcome {
            Ok(count) => {
                let after_last = bytes[..*count].iter().rev().position(|byte| *byte == b'\n');
                self.unfinished = after_last.map_or(self.unfinished + *count as u64, |it| it as u64);
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted || self.unfinished == 0 => {}
            Err(_) => self
                .file
                .set_len(self.file.metadata()?.len().saturating_sub(std::mem::take(&mut self.unfinished)))?,
        }
        outcome
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Cuts off what follows its last line's end. Half a row of CSV would pass for a whole one if it were merely ended.
pub(super) fn cut_to_whole_lines(mut file: &File) -> io::Result<()> {
    let length = file.metadata()?.len();
    let mut end = length;
    while end > 0 {
        let start = end.saturating_sub(BLOCK_BYTES);
        let mut block = vec![0; (end - start) as usize];
        // A shell opens it for writing alone.
        File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?.read_exact_at(&mut block, start)?;
        end = start;
        if let Some(last) = block.iter().rposition(|byte| *byte == b'\n') {
            end += last as u64 + 1;
            break;
        }
    }
    if end < length {
        file.set_len(end)?;
        file.seek(SeekFrom::End(0))?;
    }
    Ok(())
}

//! A file's newest record may be one that passes for old: a bad line that has come before, or a row of a forgotten time.
//!
//! Its bytes cannot show that, so its place does. A bad line may be the newest if no row stands beyond it, and the row beside
//! it is the newest that is stored. A forgotten row may be if those have changed, and the file has brought nothing else.

use borsh::{BorshDeserialize, BorshSerialize};

use super::dated::{Verdict, key};
use crate::decode::Sample;
use crate::delivery::Rows;
use crate::{digest, encode};

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LastWord {
    /// Among the new rows of the last file that had any, the latest date and that of the last.
    newest_ms: [u64; 2],
    /// The sum of the forgotten rows' digests when a file last came to rest.
    forgotten: u32,
    file: File,
}

/// What has been read of the present one.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct File {
    /// The date of its last row, and whether a line has been passed over since.
    last_ms: Option<u64>,
    has_line: bool,
    /// The date of its first row, if one was passed over before that.
    top_ms: Option<u64>,
    has_new: bool,
    forgotten: u32,
}

impl LastWord {
    pub(super) fn begin_file(&mut self) {
        self.file = File::default();
    }

    /// Takes a bad line without a date that equals an earlier one.
    pub(super) fn note_line(&mut self) {
        self.file.has_line = true;
    }

    /// Takes a row of this date, of which the decoder may have kept nothing else.
    pub(super) fn note_date(&mut self, time_ms: u64) {
        let is_first = self.file.last_ms.replace(time_ms).is_none();
        if std::mem::take(&mut self.file.has_line) && is_first {
            self.file.top_ms = Some(time_ms);
        }
    }

    pub(super) fn note_row(&mut self, sample: &Sample, verdict: &Verdict) {
        self.note_date(sample.time_ms);
        let (file, time_ms) = (&mut self.file, sample.time_ms);
        match verdict {
            Verdict::New(_) => {
                let latest_ms =
                    if std::mem::replace(&mut file.has_new, true) { self.newest_ms[0] } else { 0 };
                self.newest_ms = [latest_ms.max(time_ms), time_ms];
            }
            Verdict::Unsure(_) => {
                let values = Vec::from_iter(sample.measurements.iter().map(key));
                file.forgotten = file.forgotten.wrapping_add(digest(&[&encode(&(time_ms, values))]) as u32);
            }
            Verdict::Stored => {}
        }
    }

    /// Takes the end of a file's message.
    pub(super) fn may_be_skipped(&mut self, rows: &Rows) -> bool {
        let (file, is_at_rest) = (&mut self.file, rows.to_come == 0);
        let is_on_top = file.top_ms.take() == Some(self.newest_ms[0]);
        let is_last = file.has_line
            && file.last_ms.map_or(is_at_rest, |it| it >= self.newest_ms[0] || it == self.newest_ms[1]);
        file.has_line &= !is_last;
        let is_forgotten = is_at_rest
            && file.forgotten != 0
            && std::mem::replace(&mut self.forgotten, file.forgotten) != file.forgotten
            && !file.has_new;
        is_on_top || is_last || is_forgotten
    }
}

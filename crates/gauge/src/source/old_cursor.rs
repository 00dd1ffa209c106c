//! Cursors of versions 1 to 3, whose releases also took rows without times from files.

use std::io::Read;

use borsh::BorshDeserialize;

use super::cursor::{Cursor, Doubt, FilePlace, Line, Place};
use crate::arrival::{Age, Arrival};

/// One of an earlier version lacks the last fields, and reads as if they were empty.
#[derive(BorshDeserialize)]
pub(crate) struct OldCursor {
    version: u8,
    place: OldPlace,
    line: (u64, bool, Doubt, Ending, u32),
    decoder: Vec<u8>,
    _tips: (Option<(i32, i8)>, Option<u64>, u8),
    watched_ms: Option<u64>,
    _sketch: (Vec<u8>, Option<(u16, u64)>, Option<u64>),
    begun: Option<(u32, u64, u8, Option<u32>)>,
    _was_emptied: bool,
    _footer_lines: u64,
    /// The rows that were read under `keep_repeats`, and those that were to come again. Third is their newest time.
    tally: [Option<[u64; 4]>; 2],
}

#[derive(BorshDeserialize)]
enum OldPlace {
    Stream(Vec<u8>),
    File(OldFile),
}

#[derive(BorshDeserialize)]
struct OldFile {
    _boot: u64,
    inode: u64,
    _born: Option<u64>,
    modified: (i64, i64),
    start: u64,
    position: u64,
    hash: u64,
    is_spent: bool,
    has_undated: bool,
    has_refused: bool,
    lacks_newline: bool,
    _is_saved: bool,
}

#[derive(BorshDeserialize)]
#[expect(dead_code, reason = "it is only read past")]
enum Ending {
    NoNumber,
    Digits(u8),
    Decimals(u8),
}

impl OldCursor {
    pub(crate) fn read(bytes: &[u8]) -> Option<Self> {
        matches!(bytes.first(), Some(1..=3))
            .then(|| Self::deserialize_reader(&mut bytes.chain(&[0; 64][..])).ok())?
    }

    /// The last write to its file. Its gauge was done with the rotated files that are no newer.
    pub(crate) fn modified(&self) -> Option<(i64, i64)> {
        if let OldPlace::File(file) = &self.place { Some(file.modified) } else { None }
    }

    /// The time of the newest row that it may have stored under `keep_repeats`, which had the spool remember none.
    pub(crate) fn unremembered_ms(&self) -> Option<u64> {
        let OldPlace::File(file) = &self.place else { return None };
        let written_ms =
            (self.version == 1 && file.has_undated).then(|| (file.modified.0 + 1).max(0) as u64 * 1_000);
        self.tally.iter().flatten().map(|lot| lot[2]).max().or(written_ms)
    }
}

impl From<OldCursor> for Cursor {
    fn from(old: OldCursor) -> Self {
        let (count, is_after_return, doubt, _, rows_stored) = old.line;
        let mut line = Line { count, is_after_return, doubt, rows_stored };
        let place = match old.place {
            OldPlace::Stream(begun) => Place::Stream(begun),
            OldPlace::File(OldFile {
                inode,
                start,
                position,
                hash,
                is_spent,
                has_refused,
                lacks_newline,
                ..
            }) => {
                if lacks_newline {
                    line.doubt = Doubt::Rest;
                }
                Place::File(FilePlace {
                    inode,
                    start,
                    position,
                    hash,
                    has_rows: is_spent,
                    has_refused,
                    tail: 0,
                })
            }
        };
        let begun = old.begun.map(|(length, time_ms, ..)| (length, Arrival { time_ms, age: Age::Live }));
        Self { place, line, decoder: old.decoder, watched_ms: old.watched_ms, begun, period_ms: None }
    }
}

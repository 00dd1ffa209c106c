//! What a cursor keeps of a file whose rows have no times, to know it again once it is no longer whole.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::file::read_at;
use crate::digest;

pub(super) const END_BYTES: usize = 256;
/// So many different lines do not come again in their order by chance.
const TELLING_LINES: usize = 6;

/// It is part of the stored [`Cursor`](super::cursor::Cursor).
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sketch {
    /// The first bytes that were read.
    pub(super) head: Vec<u8>,
    /// The length and digest of the last ones, if they are telling.
    tail: Option<(u16, u64)>,
    /// The file's length when it was found short of the place.
    pub(super) short_length: Option<u64>,
}

impl Sketch {
    pub(super) fn of([first, last]: &[Vec<u8>; 2]) -> Self {
        let tail = &last[last.len().saturating_sub(END_BYTES)..];
        Self {
            head: first[..first.len().min(END_BYTES)].into(),
            tail: is_telling(tail).then(|| (tail.len() as u16, digest(&[tail]))),
            short_length: None,
        }
    }

    pub(super) fn without_tail(&self) -> Self {
        Self { tail: None, ..self.clone() }
    }

    /// Whether `file` begins as the one that was read, as far as either goes.
    pub(super) fn begins(&self, file: &File) -> io::Result<bool> {
        Ok(!self.head.is_empty() && self.head.starts_with(&read_at(file, 0, self.head.len())?))
    }

    /// Where the rows that were read end in an edited file: behind their last bytes, or where it was seen to be `cut`, or
    /// else behind as many `lines`.
    pub(super) fn find_end(
        &self,
        file: &File,
        lines: Option<u64>,
        cut: Option<u64>,
    ) -> io::Result<Option<u64>> {
        let lines = lines.filter(|_| is_telling(&self.head) && self.begins(file).unwrap_or(false));
        let (mut start, mut bytes, mut count, mut by_count) = (0, Vec::new(), 0, None);
        while (self.tail.is_some() || lines.is_some())
            && let more @ [_, ..] = &read_at(file, start + bytes.len() as u64, 1 << 16)?[..]
        {
            bytes.extend(more);
            for end in
                (bytes.len() - more.len() + 1..=bytes.len()).filter(|end| b"\r\n".contains(&bytes[end - 1]))
            {
                let fits = |(length, tail): (u16, u64)| {
                    digest(&[&bytes[end.saturating_sub(length.into())..end]]) == tail
                };
                if self.tail.is_some_and(fits) {
                    return Ok(Some(start + end as u64));
                }
                count += u64::from(bytes[end - 1] == b'\n');
                let is_end = lines.is_some_and(|lines| count == lines || cut == Some(start + end as u64));
                by_count = by_count.or(is_end.then_some(start + end as u64));
            }
            start += bytes.drain(..bytes.len().saturating_sub(END_BYTES)).len() as u64;
        }
        Ok(by_count)
    }
}

fn is_telling(bytes: &[u8]) -> bool {
    BTreeSet::from_iter(bytes.split(|byte| b"\r\n".contains(byte)).filter(|line| !line.is_empty())).len()
        >= TELLING_LINES
}

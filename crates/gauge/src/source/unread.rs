//! An intake that the disk failed to read at a start. It is put aside, and gives each read at the first start that can read it.
//!
//! It counts as an input of its own. Its cursor is what the decoding of its reads needs, and which of them are stored.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use super::cursor::{Cursor, Place, input_id};
use super::intake::{Intake, read_in_pages};
use super::reads::Reads;
use crate::delivery::{Message, Progress, Rows, Saved};
use crate::encode;

const PREFIX: &str = "intake-unread-";

pub(super) struct Unread {
    path: PathBuf,
    input: u64,
    /// How many reads were stored when it was put aside.
    stored: u64,
}

impl Unread {
    pub(super) fn put_aside(intake: &Path, stored: u64) {
        fs::rename(intake, intake.with_file_name(format!("{PREFIX}{stored}-{:x}", rand::random::<u32>())))
            .ok();
    }

    pub(super) fn all(folder: &Path) -> Vec<Self> {
        let unread = |file: fs::DirEntry| {
            let name = file.file_name().into_string().ok()?;
            let stored = name.strip_prefix(PREFIX)?.split_once('-')?.0.parse().ok()?;
            Some(Self { path: file.path(), input: input_id(&name), stored })
        };
        fs::read_dir(folder).into_iter().flatten().flatten().filter_map(unread).collect()
    }

    /// The rows that can be read and are not stored yet. It is removed once all are.
    pub(super) fn retry(&self, intake: &Intake, now: &Reads) -> Option<Message> {
        let cursor = match now.saved.cursors.get(&self.input) {
            Some(done) if done.is_empty() => return fs::remove_file(&self.path).ok().and(None),
            Some(cursor) => cursor.clone(),
            None => (now.saved.reads == self.stored).then(|| cursor_of(&now.saved))?,
        };
        let progress = |cursor| Progress { cursor: Some((self.input, Some(cursor))), ..Progress::default() };
        let mut rows = Rows::default();
        let mut is_whole = true;
        let note = |_| {
            is_whole = false;
            Ok(())
        };
        let Ok(bytes) = read_in_pages(&self.path, note) else {
            return Some(Message::new(rows, progress(cursor)));
        };
        let (decoder, cursors, mut done): (Vec<u8>, BTreeMap<_, _>, Vec<Range<u64>>) =
            borsh::from_slice(&cursor).ok()?;
        let saved = Saved { decoder, cursors, reads: self.stored, ..Saved::default() };
        let mut then = now.late(saved.clone());
        for (serial, read) in intake.reads_in(&bytes, self.stored).0 {
            if read.is_damaged && !is_whole {
                continue;
            }
            let more = then.decode(read, None).rows;
            if !done.iter().any(|run| run.contains(&serial)) {
                rows.append(more);
                let first = done.pop_if(|run| run.end == serial).map_or(serial, |run| run.start);
                done.push(first..serial + 1);
            }
        }
        let cursor = if is_whole { Vec::new() } else { encode(&(saved.decoder, saved.cursors, done)) };
        Some(Message::new(rows, progress(cursor)))
    }
}

fn cursor_of(saved: &Saved) -> Vec<u8> {
    let is_stream = |input| matches!(Cursor::of(input, saved), Some(Cursor { place: Place::Stream(_), .. }));
    encode(&(
        &saved.decoder,
        BTreeMap::from_iter(saved.cursors.iter().filter(|(input, _)| is_stream(**input))),
        Vec::<Range<u64>>::new(),
    ))
}

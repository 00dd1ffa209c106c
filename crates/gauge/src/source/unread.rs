//! An intake that the disk failed to read at a start. It is put aside, and gives its rows at a start that can read it.
//!
//! It counts as an input of its own. Its cursor is what the decoding of its reads needs, and is emptied with its rows.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use super::cursor::{Cursor, Place, input_id};
use super::intake::Intake;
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

    /// Its rows if it can be read, and else its cursor if that is not stored yet. It is removed once its rows are.
    pub(super) fn retry(&self, intake: &Intake, now: &Reads) -> Option<Message> {
        let cursor = match now.saved.cursors.get(&self.input) {
            Some(done) if done.is_empty() => return fs::remove_file(&self.path).ok().and(None),
            Some(cursor) => cursor.clone(),
            None => (now.saved.reads == self.stored).then(|| cursor_of(&now.saved))?,
        };
        let progress = |cursor| Progress { cursor: Some((self.input, Some(cursor))), ..Progress::default() };
        let mut rows = Rows::default();
        let Ok(bytes) = fs::read(&self.path) else { return Some(Message::new(rows, progress(cursor))) };
        let (decoder, cursors) = borsh::from_slice(&cursor).ok()?;
        let mut then = now.late(Saved { decoder, cursors, reads: self.stored, ..Saved::default() });
        for (_, read) in intake.reads_in(&bytes, self.stored) {
            let more = then.decode(read).rows;
            rows.rows.extend(more.rows);
            rows.skipped.extend(more.skipped);
            rows.kept += &more.kept;
        }
        Some(Message::new(rows, progress(Vec::new())))
    }
}

fn cursor_of(saved: &Saved) -> Vec<u8> {
    let is_stream = |input| matches!(Cursor::of(input, saved), Some(Cursor { place: Place::Stream(_), .. }));
    encode(&(
        &saved.decoder,
        BTreeMap::from_iter(saved.cursors.iter().filter(|(input, _)| is_stream(**input))),
    ))
}

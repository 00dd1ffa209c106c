//! A cursor is stored as a version and then in Borsh, so any change to it needs a new version.

use super::cursor::Cursor;
use super::old_cursor::OldCursor;
use crate::delivery::{Progress, Saved};
use crate::encode;

const VERSION: u8 = 4;

impl Cursor {
    pub(super) fn of(input: u64, saved: &Saved) -> Option<Self> {
        let bytes = saved.cursors.get(&input)?;
        match bytes.split_first()? {
            (&VERSION, cursor) => borsh::from_slice(cursor).ok(),
            _ => OldCursor::read(bytes).map(Self::from),
        }
    }

    pub(crate) fn progress(self, input: u64) -> Progress {
        let cursor = Some((input, Some(encode(&(VERSION, &self)))));
        Progress { cursor, decoder: Some(self.decoder), ..Progress::default() }
    }
}

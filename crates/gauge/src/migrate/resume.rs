//! Where an earlier release's input goes on. Its [bookmark](super::bookmark) and its other files together show that.

use std::collections::BTreeMap;

use super::bookmark::{Bookmark, OldPlace, first, newest};
use super::old::Old;
use super::origin::Key;
use crate::arrival::{Age, Arrival};
use crate::decode::{BadInput, Declaration};
use crate::delivery::{Message, Rows};
use crate::now_ms;
use crate::source::{Doubt, FilePlace, Line, Lines, Place, boot, input_id};

/// At a stop with no room, so many reads behind the pending one were copied, under the keys that follow its own.
const COPIES_MAX: u64 = 4096;

/// The cursors of the last file that was saved and of the last input, with the rows of a port's last read.
pub(super) fn messages(old: &Old, declaration: &Declaration) -> Vec<Message> {
    let saved = first(&old.files.read("input-saved")).map(|saved| saved.convert(old, declaration));
    saved.into_iter().chain(newest(&old.files).map(|last| last.convert(old, declaration))).collect()
}

impl Bookmark {
    fn convert(self, old: &Old, declaration: &Declaration) -> Message {
        let (place, rows_stored, is_past) = self.settle(old);
        let doubt = match place {
            OldPlace { is_torn: true, .. } => Doubt::Torn,
            OldPlace { is_headless: true, .. } => Doubt::Headless,
            _ => Doubt::None,
        };
        let OldPlace { lines: count, is_after_return, .. } = *place;
        let line = Line { count, is_after_return, doubt, rows_stored };
        let (mut lines, mut rows) = (Lines::new(declaration.clone(), &[], line), Rows::default());
        lines.decoder.adopt(place.columns.clone());
        let place = match &self.version {
            Some(version) => Place::File(file_place(version, place)),
            None => {
                let mut begun = place.partial.clone();
                let held = if self.is_device() && !is_past { page(old, "input-read") } else { Vec::new() };
                // After a power cut, that page may be older or newer than the bookmark.
                if !held.is_empty() && self.boot.as_deref().map(str::trim) != Some(boot()) {
                    rows.skip("a read", BadInput::Orphaned, &held, now_ms());
                } else {
                    begun.extend(held);
                    let time_ms = self.pending.as_ref().and_then(|it| it.time_ms).unwrap_or_else(now_ms);
                    begun.drain(
                        ..lines.read(&begun.clone(), false, Arrival { time_ms, age: Age::Live }, &mut rows),
                    );
                }
                if self.stream.starts_with('/') {
                    lines.line.rows_stored = 0;
                }
                Place::Stream(begun)
            }
        };
        Message::new(rows, lines.cursor(place).progress(input_id(&self.stream)))
    }

    /// Where the input goes on, how many rows from there are stored already, and whether that is past the pending read.
    fn settle(&self, old: &Old) -> (&OldPlace, u32, bool) {
        let Some(pending) = &self.pending else { return (&self.place, 0, false) };
        let is_copy = |key| match (key, pending.origin.key) {
            (Key::Lines(key), Key::Lines(own)) => key.wrapping_sub(own) <= COPIES_MAX,
            _ => false,
        };
        let unsigned = old.unsigned(&BTreeMap::new());
        let copies = unsigned.iter().filter(|it| it.origin.is_some_and(|origin| is_copy(origin.key)));
        let copied: usize = copies.map(|it| it.rows.rows.len()).sum();
        let missing = old.missing(pending.origin);
        let signed = missing
            .as_ref()
            .map_or(0, |missing| old.marks[&pending.origin.key].doubtful.len() - missing.len());
        let is_stored = copied > 0 || missing.is_some_and(|missing| missing.is_empty());
        let is_past = if self.version.is_some() {
            is_stored
        } else if self.is_device() {
            is_stored || page(old, "input-read").is_empty()
        } else if self.stream.starts_with("socket:") {
            !page(old, "input-received").is_empty()
        } else {
            // A named pipe usually ends with its reader, and what comes next in it is then new.
            old.files.read("input-taken").len() >= pending.length || is_stored && self.stream.starts_with('/')
        };
        match is_past {
            true => (pending.after_copy.as_ref().unwrap_or(&pending.after), 0, true),
            false => (&self.place, copied.max(signed) as u32, false),
        }
    }

    fn is_device(&self) -> bool {
        self.stream.starts_with("/dev/")
    }
}

fn file_place(version: &str, old: &OldPlace) -> FilePlace {
    let inode = version.split(' ').next().and_then(|inode| inode.parse().ok()).unwrap_or(0);
    let mut place =
        FilePlace { inode, position: old.position, hash: old.hash, has_rows: true, ..FilePlace::default() };
    place.retreat(&old.partial);
    place
}

/// What was read into one of its pages.
fn page(old: &Old, name: &str) -> Vec<u8> {
    let mut bytes = old.files.read(name);
    bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
    bytes
}

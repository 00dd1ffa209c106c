//! Whether the file at the path has the rows that were read, when it is not simply that file grown.
//!
//! Rows that differ speak for themselves. Of equal ones, only the way in which the file came there can tell.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::Instant;

use super::Follower;
use super::rotation::Survey;
use crate::delivery::Rows;
use crate::source::cursor::{Cursor, FilePlace, Identity, Place, modified};
use crate::source::file::{OpenFile, WINDOW_BYTES, begins_with, hashed, read_at};
use crate::source::glance::Glance;
use crate::source::sketch::END_BYTES;
use crate::source::tally::take_up;
use crate::watch::Watch;

/// A rename over a file changes both within so many nanoseconds.
const RENAME_NS: i128 = 20_000_000;
/// A beginning with so many changes of value tells its file from any other.
const TELLING_CHANGES: usize = 6;
/// With so many, a short file is more likely a part of the old one than a new one.
const LIKELY_CHANGES: usize = 3;

#[derive(PartialEq)]
pub(super) enum Kin {
    Same,
    New,
    Unsure,
}

impl Kin {
    /// Of a `new` file whose equal rows reach the place. `old` is the one that was read, if it is in reach.
    pub(super) fn of(
        new: &Metadata,
        place: &FilePlace,
        old: Option<&Metadata>,
        survey: &Survey,
    ) -> io::Result<Self> {
        let (born, is_longer) = (Identity::of(new).birth(), new.len() > place.position);
        if place.identity.is_of(new) {
            return Ok(if is_longer || modified(new).0 <= place.modified.0 + 1 {
                Self::Same
            } else {
                Self::Unsure
            });
        }
        let changed = |file: &Metadata| (file.ctime(), file.ctime_nsec());
        let nanoseconds =
            |(seconds, more): (i64, i64)| i128::from(seconds) * 1_000_000_000 + i128::from(more);
        let has_pushed_out = |old: &Metadata| {
            born.is_some_and(|born| born < changed(old))
                && (nanoseconds(changed(new)) - nanoseconds(changed(old))).abs() <= RENAME_NS
        };
        let has_older_rows = born > Some(modified(new)) && old.is_none_or(|old| old.nlink() == 0);
        let is_download = (is_longer || modified(new) == place.modified)
            && (has_older_rows || old.is_some_and(has_pushed_out));
        let is_kept = old.map_or(Ok(false), |old| survey.is_kept(old))?;
        Ok(match (is_download, is_kept) {
            // A longer one may as well have only new rows.
            (true, false) if !is_longer => Self::Same,
            (false, true) => Self::New,
            (false, false) if !is_longer && old.is_some_and(|old| born > Some(changed(old))) => Self::New,
            _ => Self::Unsure,
        })
    }
}

impl Follower {
    /// Whether the followed file may be in the middle of being written anew.
    pub(super) fn awaits_rewrite(&mut self, own: &File, place: &FilePlace) -> io::Result<bool> {
        let (length, rows) = (own.metadata()?.len(), Glance::at(own, &self.lines)?);
        if length >= place.position {
            // It may have come back since it was looked at.
            let is_back = place.is_spent
                && begins_with(own, place)?
                && (place.identity.is_surely_of(&own.metadata()?) || !rows.are_equal());
            self.seen.stayed.take_if(|_| is_back);
            return Ok(is_back);
        } else if !self.open.as_ref().map_or(Ok(true), |open| open.began_as(own))? {
            return Ok(false);
        }
        // A slow download gets more time while it grows. Equal rows would seem to be coming back for ever.
        let now = Instant::now();
        let was_coming = self.seen.shorter.is_some_and(|(since, _)| now - since < self.patience);
        let is_coming_back = self.open.is_some() && !rows.are_equal();
        self.seen.shorter.take_if(|(_, before)| is_coming_back && *before < length);
        self.seen.stayed = None;
        let is_patient = now - self.seen.shorter.get_or_insert((now, length)).0 < self.patience;

        // To read rows without times again would double them. So it waits until the file may have gained a new one.
        let grown = self.open.as_ref().filter(|_| self.cut.is_some_and(|cut| cut < length));
        let has_other_rows = !grown.map_or(Ok(true), |open| open.ends_as(own))?;
        let has_nothing_new = (rows.changes() == 0 || rows.changes() >= LIKELY_CHANGES && !rows.are_equal())
            && !has_other_rows
            && self.sketch.begins(own)?
            && !Glance::of(self.sketch.head.clone(), &self.lines).are_equal()
            && (was_coming
                || length <= self.sketch.short_length.unwrap_or(length).max(self.sketch.head.len() as u64));
        if has_nothing_new && rows.changes() > 0 {
            let rests =
                !is_patient && matches!(read_at(own, length.saturating_sub(1), 1)?[..], [b'\n' | b'\r']);
            // Only where the old bytes are known can it be seen whether they come back.
            let is_known = self.open.is_some() && place.position - length <= WINDOW_BYTES;
            self.cut = self.cut.into_iter().chain((rests && is_known).then_some(length)).min();
            if self.sketch.short_length.replace(length) != Some(length) {
                let cursor = self.lines.cursor(Place::File(place.clone()));
                self.store(
                    Rows::default(),
                    Cursor { sketch: self.sketch.clone(), ..cursor }.progress(self.input),
                );
            }
        }
        Ok(is_patient || has_nothing_new)
    }

    /// Whether the rows of a short file that it has waited in have gone unread.
    pub(super) fn has_lost_short_rows(&self, own: &File) -> io::Result<bool> {
        let Some(length) = self.sketch.short_length else { return Ok(false) };
        let head = &self.sketch.head[..self.sketch.head.len().min(length as usize)];
        Ok(read_at(own, 0, head.len())? != head)
    }

    /// Begins the followed file anew, if its rows' times show that it has all those that were read.
    pub(super) fn accept_download(&mut self, own: &File) -> io::Result<bool> {
        let Some(open) = take_up(own, &mut self.lines)? else { return Ok(false) };
        (self.open, self.seen.shorter, self.seen.stayed) = (Some(open.growing(self.patience)), None, None);
        Ok(true)
    }

    /// Goes on behind the rows that were read, if the followed file still shows where they end.
    pub(super) fn accept_edit(&mut self, own: &File, place: &FilePlace) -> io::Result<bool> {
        let is_telling = Glance::of(self.sketch.head.clone(), &self.lines).changes() >= TELLING_CHANGES;
        let lines = is_telling.then_some(self.lines.line.count.saturating_sub(self.lines.footer_lines));
        // Equal bytes vouch for a place only in a series. A device's details end each of its status documents.
        let is_series = |end| {
            let first = Glance::up_to(end, own, &self.lines)?;
            io::Result::Ok(
                first.are_series() || Glance::before(end, END_BYTES as u64, own, &self.lines)?.are_series(),
            )
        };
        let cut = self
            .cut
            .zip(self.open.as_ref())
            .map(|(cut, open)| open.end_of_old_lines(own, cut))
            .transpose()?;
        let found = match self.sketch.find_end(own, None, None)? {
            Some(end) if is_series(end)? => Some(end),
            _ => self.sketch.without_tail().find_end(own, lines, cut)?,
        };
        let Some(position) = found else { return Ok(false) };
        let mut place = FilePlace { start: 0, position, ..place.clone() };
        place.hash = hashed(own, &place)?.hash;
        let mut counted = self.lines.clone();
        OpenFile::replay(own.try_clone()?, 0..position, &mut counted)?;
        (self.lines.line, self.lines.footer_lines, self.lines.tally) =
            (counted.line, counted.footer_lines, counted.tally);
        self.open = Some(OpenFile::resume(own.try_clone()?, place, &mut self.lines)?.growing(self.patience));
        (self.seen.shorter, self.seen.stayed) = (None, None);
        // New rows may have come all through the wait.
        if self.sketch.short_length.is_some() {
            self.seen.watch = Some(Watch::resume(self.lines.watched_ms));
        }
        Ok(true)
    }
}

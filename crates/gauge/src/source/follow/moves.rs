//! How a follower finds its place, and gets from one file to the next.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::Duration;

use super::Follower;
use super::kin::Kin;
use super::listing::inode;
use super::rotation::{Later, Survey};
use super::trail::{Done, Gains};
use crate::decode::{BadInput, Lost, Missing};
use crate::delivery::{Delivery, Rows, Saved};
use crate::source::cursor::{FilePlace, Identity, modified};
use crate::source::file::{Next, OpenFile, read_at};
use crate::source::glance::Glance;
use crate::source::lines::{Doubt, Line, Lines};
use crate::watch::Watch;
use crate::{Notice, now_ms};

const MAY_BE_NEW: &str = "has only equal rows without times, so nothing shows whether they were written anew";
const WAS_EDITED: &str =
    "was changed among rows without times that are logged already, which are not read again";
const WAS_SHORT: &str = "had rows that were taken for a broken download, and may have been new";
const MAY_BE_LATER: &str = "may have rows that were never read, but nothing shows that it is next in turn";

impl Follower {
    /// Opens the file that holds the place, or else the one that came after it. False if that must wait.
    pub(super) fn find(&mut self) -> io::Result<bool> {
        if self.open.is_none() && self.lost.is_none() {
            self.adopt_cursor();
        }
        let place = self.open.as_ref().map(|open| &open.place).or(self.lost.as_ref()).cloned();
        let mut survey = Survey::take(&self.path, self.trail.as_ref(), place.as_ref())?;
        let Some(place) = place else {
            let Some(own) = &survey.own else { return Ok(self.wait("it is not there")) };
            // Though it may be empty. From now on, a start looks for what has been rotated away.
            self.begin(own.try_clone()?, &mut survey, Rows::default())?;
            return Ok(true);
        };
        self.saved = Saved::default();
        match survey.holder(&place, self.open.as_ref().map(|open| &open.file))? {
            Some(file) => self.go_on_in(file, &place, &mut survey).map(|()| true),
            None => self.start_over(&place, &mut survey),
        }
    }

    fn go_on_in(&mut self, file: File, place: &FilePlace, survey: &mut Survey) -> io::Result<()> {
        let (found, mut rows) = (file.metadata()?, Rows::default());
        let old = self.open.as_ref().map(|open| open.file.metadata()).transpose()?;
        if survey.is_own(&found)
            && (place.has_undated
                && Kin::of(&found, place, old.as_ref(), survey)? != Kin::Same
                && Glance::up_to(place.position, &file, &self.lines)?.are_equal_rain()
                && Glance::at(&file, &self.lines)?.begins_with_tips()
                || self.was_copied_with_rain(place, survey)? && self.repeats_rain(&file)?)
        {
            rows = self.doubt(&self.path.clone(), MAY_BE_NEW);
        }
        // Where no row was read, nothing would show that the file has been filled and emptied once more.
        if self.lines.was_emptied && !place.is_spent && modified(&found) != place.modified {
            self.doubt_seam(&mut rows);
        }
        match &mut self.open {
            Some(open) if inode(&open.file.metadata()?) == inode(&found) => {
                open.place.modified = modified(&found)
            }
            Some(open) => *open = OpenFile::at(file, place.clone())?.growing(self.patience),
            None => {
                self.open =
                    Some(OpenFile::resume(file, place.clone(), &mut self.lines)?.growing(self.patience));
                if place.is_spent && place.lacks_newline {
                    self.lines.line.doubt = Doubt::Rest;
                }
            }
        }
        (self.seen.shorter, self.seen.stayed) = (None, None);
        if !rows.losses.is_empty()
            || self.sketch.short_length.is_some()
            || !place.identity.is_surely_of(&found)
        {
            self.deliver(rows);
        }
        self.tidy(survey)
    }

    /// No file holds the place.
    fn start_over(&mut self, place: &FilePlace, survey: &mut Survey) -> io::Result<bool> {
        if let Some(open) = self.open.as_mut().filter(|_| place.has_undated)
            && open.accept_edit(&self.lines)?
        {
            return Ok(self.tell_edit());
        }
        let later = survey.later(place, None)?;
        let next = match (later.files.first(), &survey.own) {
            (Some(next), _) => next.open()?,
            (None, Some(own)) if self.awaits_rewrite(own, place)? => return Ok(false),
            (None, Some(own)) if self.accept_download(own)? => return Ok(true),
            (None, Some(own)) if self.accept_edit(own, place)? => return Ok(self.tell_edit()),
            (None, Some(own)) => own.try_clone()?,
            (None, None) => return Ok(self.wait("it is not there")),
        };
        let mut rows = self.doubts(&later, place, survey)?;
        if !std::mem::replace(&mut self.has_told_replacement, true) {
            self.out.push(Delivery::Notice(Notice::Replaced(self.path.clone())));
        }
        if let Some(open) = self.open.as_ref().filter(|open| !open.rest.is_empty()) {
            self.was_cut = true;
            self.lines.cut_short(&open.rest, now_ms(), &mut rows);
        }
        self.doubt_seam(&mut rows);
        self.lines.was_emptied = true;
        // A file that it has waited for got no row before it was made, unless it is a copy with an earlier last write.
        let about = next.metadata()?;
        let made = Identity::of(&about).birth().filter(|it| self.has_told_absence && *it <= modified(&about));
        self.lines.watched_ms = self.lines.watched_ms.max(made.and_then(|it| Watch::of_file(it).time_ms()));
        self.begin(next, survey, rows).map(|()| true)
    }

    /// The open file is read to its end, and the path leads to another. False if the follower stays for now.
    pub(super) fn leave(&mut self) -> io::Result<bool> {
        let Some(open) = &self.open else { return Ok(false) };
        let (old, place) = (open.file.try_clone()?, open.place.clone());
        let (about, mut survey) =
            (old.metadata()?, Survey::take(&self.path, self.trail.as_ref(), Some(&place))?);
        let own = survey.own.as_ref().map(File::try_clone).transpose()?;
        // A download may replace the file with a longer copy.
        if survey.is_own(&about) {
            return Ok(true);
        } else if place.is_spent && !survey.is_rotated(&about) {
            if let Some(copy) = survey.copy(&place, Some(&about))?
                && !(Glance::at(&copy, &self.lines)?.are_equal()
                    && Kin::of(&copy.metadata()?, &place, Some(&about), &survey)? == Kin::New)
            {
                return self.go_on_in(copy, &place, &mut survey).map(|()| true);
            } else if let Some(own) = &own
                && survey.later(&place, Some(&old))?.files.is_empty()
                && self.awaits_rewrite(own, &place)?
            {
                return Ok(false);
            } else if let Some(own) = &own
                && self.accept_download(own)?
            {
                return Ok(true);
            } else if let Some(own) = &own
                && self.accept_edit(own, &place)?
            {
                return Ok(self.tell_edit());
            }
        }
        let later = survey.later(&place, Some(&old))?;
        // A rotation may write the new header itself, long before the logger lets go of the old file.
        let mut has_moved_on = own.as_ref().map_or(Ok(false), |own| self.has_row(own))?;
        for file in &later.files {
            has_moved_on = has_moved_on || self.has_row(&file.open()?)?;
        }
        // No row waits anywhere, so it keeps watch from now on, even if it has only just started.
        if !has_moved_on && later.files.is_empty() && own.as_ref().map_or(Ok(true), ends_between_lines)? {
            let is_read = old.metadata()?.len() == place.position;
            self.seen.watch = is_read.then(Watch::now).or(self.seen.watch);
        }
        let next = later.files.first().map(|next| next.open()).transpose()?.or(own).filter(|_| has_moved_on);
        let Some(next) = next else { return Ok(false) };
        let length = old.metadata()?.len();
        if self.open.as_ref().map_or(Ok(false), OpenFile::has_bytes_to_come)? {
            self.seen.stayed = None;
            return Ok(self.patience.is_zero());
        }
        // Some loggers write each newline together with the row that follows it.
        let is_whole = matches!(read_at(&next, 0, 1)?[..], [b'\n' | b'\r']);
        let (mut rows, doubts) = (Rows::default(), self.doubts(&later, &place, &survey)?);
        if let Some(open) = self.open.as_mut().filter(|open| !open.rest.is_empty()) {
            self.was_cut = !is_whole;
            rows = open.leave(&mut self.lines, is_whole);
        }
        rows.append(doubts);
        if !survey.is_rotated(&about) && self.seen.watch.is_some() {
            self.doubt_seam(&mut rows);
        }
        survey.finish(&about, length, Gains::LateRows);
        for part in &later.parts {
            // One without rows may be a later file that its logger has yet to write to.
            if self.has_row(&part.open()?)? {
                survey.finish(&part.about, part.about.len(), Gains::Copies);
            }
        }
        (self.left, self.lines.was_emptied) = (Some((old, length)), false);
        self.begin(next, &mut survey, rows).map(|()| true)
    }

    /// Moves to the beginning of a file. The trail is stored first, so that a kill in between leaves no file unknown.
    fn begin(&mut self, file: File, survey: &mut Survey, rows: Rows) -> io::Result<()> {
        let mut open = OpenFile::from(file, 0)?.growing(self.patience);
        self.keep_trail(survey, Rows::default());
        self.lines.begin();
        self.began_with_repeat = None;
        if std::mem::take(&mut self.was_cut) {
            self.lines.line.doubt = Doubt::Headless;
            open.place.is_spent = true;
        }
        (self.open, self.seen.shorter, self.seen.stayed) = (Some(open), None, None);
        self.deliver(rows);
        self.tidy(survey)
    }

    /// Brings the trail up to date, with the rows that files have gained since they were left.
    fn tidy(&mut self, survey: &mut Survey) -> io::Result<()> {
        let Some(open) = self.open.as_ref().map(|open| open.file.metadata()).transpose()? else {
            return Ok(());
        };
        let changed =
            survey.changed().filter(|(file, done)| done.gains == Gains::LateRows && !file.is(&open));
        for (file, done) in Vec::from_iter(changed.map(|(file, done)| (file.clone(), done))) {
            if !survey.is_backup(&file)? {
                let (rows, length) = self.late_rows(file.open()?, done)?;
                survey.finish(&file.about, length, Gains::LateRows);
                self.keep_trail(survey, rows);
            }
        }
        let unread = survey.is_own(&open).then(|| survey.finish_all(|file| self.has_row(file))).flatten();
        let rows = unread.map(|file| self.doubt(&file.path, MAY_BE_LATER)).unwrap_or_default();
        self.keep_trail(survey, rows);
        Ok(())
    }

    /// The rows that a file has gained since it was left, and where they end.
    fn late_rows(&self, file: File, Done { length, modified, .. }: Done) -> io::Result<(Rows, u64)> {
        let mut rows = Rows::default();
        let mut lines = Lines::new(self.declaration.clone(), &self.lines.decoder.state(), Line::default());
        let mut late = OpenFile::replay(file, 0..length, &mut lines)?;
        late.date_waiting_rows(Watch::of_file(modified), None)?;
        if late.place.position < length {
            lines.line.doubt = Doubt::Rest;
        }
        while let (from, Next::Rows(more)) = (late.place.position, late.next(&mut lines)?) {
            if self.declaration.has_counter() {
                let bytes = read_at(&late.file, from, (late.place.position - from) as usize)?;
                let why = BadInput::Form("they came after later totals of the counter".into());
                rows.skip("rows at the end of a rotated file", why, &bytes, now_ms());
            } else {
                rows.append(more);
            }
        }
        Ok((rows, length.max(late.place.position)))
    }

    fn keep_trail(&mut self, survey: &Survey, rows: Rows) {
        let trail = survey.trail();
        if self.trail.as_ref() != Some(&trail) {
            self.store(rows, trail.progress(self.input));
            self.trail = Some(trail);
        }
    }

    /// What may be lost on the way to the later files.
    fn doubts(&mut self, later: &Later, place: &FilePlace, survey: &Survey) -> io::Result<Rows> {
        Ok(match (&later.doubted, &survey.own) {
            (_, Some(own)) if self.has_lost_short_rows(own)? => self.doubt(&self.path.clone(), WAS_SHORT),
            (Some(file), _) if later.files.is_empty() => self.doubt(&file.path, MAY_BE_LATER),
            (_, Some(own)) if self.was_copied_with_rain(place, survey)? && self.repeats_rain(own)? => {
                self.doubt(&self.path.clone(), MAY_BE_NEW)
            }
            _ => Rows::default(),
        })
    }

    /// There may have been rows between the old file and the next, unless that begins with a repeat. A follower that has kept
    /// watch has seen them all, unless its files are downloads, which overlap.
    fn doubt_seam(&self, rows: &mut Rows) {
        rows.are_first = true;
        if !self.seen.watch.is_some_and(Watch::is_kept) || self.began_with_repeat == Some(true) {
            rows.losses.push(Lost { after: rows.rows.len(), time_ms: Some(0), what: Missing::Value });
        }
    }

    fn tell_edit(&mut self) -> bool {
        let rows = self.doubt(&self.path.clone(), WAS_EDITED);
        self.deliver(rows);
        true
    }

    fn doubt(&mut self, path: &Path, why: &'static str) -> Rows {
        self.out.push(Delivery::Notice(Notice::Unsure(path.into(), why)));
        Rows { losses: vec![Lost { after: 0, time_ms: None, what: Missing::Value }], ..Rows::default() }
    }

    fn has_row(&self, file: &File) -> io::Result<bool> {
        let (mut lines, mut open) =
            (self.lines.clone(), OpenFile::from(file.try_clone()?, 0)?.growing(Duration::ZERO));
        lines.begin();
        while let Next::Rows(Rows { rows, losses, skipped, .. }) = open.next(&mut lines)? {
            if rows.len() + losses.len() + skipped.len() > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn was_copied_with_rain(&self, place: &FilePlace, survey: &Survey) -> io::Result<bool> {
        survey.backup_since(place)?.map_or(Ok(false), |copy| self.repeats_rain(&copy))
    }

    fn repeats_rain(&self, file: &File) -> io::Result<bool> {
        Ok(Glance::at(file, &self.lines)?.are_equal_rain())
    }
}

fn ends_between_lines(file: &File) -> io::Result<bool> {
    Ok(matches!(read_at(file, file.metadata()?.len().saturating_sub(1), 1)?[..], [] | [b'\n' | b'\r']))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So it is if a rewrite ends just after a look has found the file short.
    #[test]
    fn a_file_that_has_come_back_between_two_looks_is_taken_for_neither_edited_nor_new() {
        for rows in ["rain=1\nrain=1\n", "rain=1\nrain=2\n"] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("rows");
            std::fs::write(&path, rows).unwrap();
            let mut follower =
                Follower::new(&path, crate::Declaration::default(), &Saved::default()).unwrap();
            while follower.step().unwrap() {}
            follower.out.clear();
            let place = follower.open.as_ref().unwrap().place.clone();
            follower.start_over(&place, &mut Survey::take(&path, None, Some(&place)).unwrap()).unwrap();
            assert!(follower.out.is_empty());
        }
    }
}

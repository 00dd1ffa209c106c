//! How a follower finds its place, and gets from one file to the next.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use tidewatch_proof::Kind;

use super::Follower;
use super::listing::inode;
use super::rotation::{Later, Survey};
use super::trail::Gains;
use crate::decode::{BadInput, LINE_BYTES_MAX, Lost};
use crate::delivery::{Delivery, Rows, Saved};
use crate::source::cursor::{FilePlace, modified};
use crate::source::file::{Next, OpenFile, begins_with, read_at};
use crate::source::lines::{Doubt, Line, Lines};
use crate::watch::Watch;
use crate::{Notice, now_ms};

const MAY_BE_NEW: &str = "has only equal rows without times, so nothing shows whether they were written anew";
const WAS_EDITED: &str =
    "was changed among rows without times that are logged already, which are not read again";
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
        let is_rewritten = found.len() == place.position && modified(&found).0 > place.modified.0 + 1;
        if survey.is_own(&found)
            && (place.has_undated && (is_rewritten || !place.identity.is_of(&found))
                || self.was_copied_with_rain(place, survey)?)
            && self.repeats_rain(&file)?
        {
            rows = self.doubt(&self.path.clone(), MAY_BE_NEW);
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
        if !rows.losses.is_empty() || !place.identity.is_surely_of(&found) {
            self.deliver(rows);
        }
        self.tidy(survey)
    }

    /// No file holds the place.
    fn start_over(&mut self, place: &FilePlace, survey: &mut Survey) -> io::Result<bool> {
        if let Some(open) = self.open.as_mut().filter(|_| place.has_undated)
            && open.accept_edit()?
        {
            let rows = self.doubt(&self.path.clone(), WAS_EDITED);
            self.deliver(rows);
            return Ok(true);
        }
        let later = survey.later(place, None)?;
        let next = match (later.files.first(), &survey.own) {
            (Some(next), _) => next.open()?,
            (None, Some(own)) if self.awaits_rewrite(own, place)? => return Ok(false),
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
        if !self.seen.watch.is_some_and(Watch::is_kept) {
            // The old file may have had more rows. A new one that begins with a repeat has them too.
            rows.losses.push(Lost { after: 0, time_ms: Some(0), is_step: false });
        }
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
            // If all rows are equal, a file that was put aside is more likely to be yesterday's than a backup.
            if let Some(copy) = survey.copy(&place, Some(&about))?
                && !(self.has_equal_rows(&copy)? && survey.is_put_aside(&about, &copy.metadata()?)?)
            {
                return self.go_on_in(copy, &place, &mut survey).map(|()| true);
            } else if let Some(own) = &own
                && self.awaits_rewrite(own, &place)?
            {
                return Ok(false);
            }
        }
        let later = survey.later(&place, Some(&old))?;
        // A rotation may write the new header itself, long before the logger lets go of the old file.
        let mut has_moved_on = own.as_ref().map_or(Ok(false), |own| self.has_row(own))?;
        for file in &later.files {
            has_moved_on = has_moved_on || self.has_row(&file.open()?)?;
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
        survey.finish(&about, length, Gains::LateRows);
        for part in &later.parts {
            // One without rows may be a later file that its logger has yet to write to.
            if self.has_row(&part.open()?)? {
                survey.finish(&part.about, part.about.len(), Gains::Copies);
            }
        }
        self.left = Some((old, length));
        self.begin(next, &mut survey, rows).map(|()| true)
    }

    /// Moves to the beginning of a file. The trail is stored first, so that a kill in between leaves no file unknown.
    fn begin(&mut self, file: File, survey: &mut Survey, rows: Rows) -> io::Result<()> {
        let mut open = OpenFile::from(file, 0)?.growing(self.patience);
        self.keep_trail(survey, Rows::default());
        self.lines.begin();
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
        for (file, length) in Vec::from_iter(changed.map(|(file, done)| (file.clone(), done.length))) {
            if !survey.is_backup(&file)? {
                let (rows, length) = self.late_rows(file.open()?, length)?;
                survey.finish(&file.about, length, Gains::LateRows);
                self.keep_trail(survey, rows);
            }
        }
        let unread = survey.is_own(&open).then(|| survey.finish_all(|file| self.has_row(file))).flatten();
        let rows = unread.map(|file| self.doubt(&file.path, MAY_BE_LATER)).unwrap_or_default();
        self.keep_trail(survey, rows);
        Ok(())
    }

    /// The rows behind so many bytes of a file, and where they end.
    fn late_rows(&self, file: File, length: u64) -> io::Result<(Rows, u64)> {
        let mut rows = Rows::default();
        let mut lines = Lines::new(self.declaration.clone(), &self.lines.decoder.state(), Line::default());
        let mut late = OpenFile::replay(file, 0..length, &mut lines)?;
        late.date_waiting_rows(Watch::default(), None)?;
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

    /// Whether the followed file may be in the middle of being written anew.
    fn awaits_rewrite(&mut self, own: &File, place: &FilePlace) -> io::Result<bool> {
        let length = own.metadata()?.len();
        if length >= place.position {
            // It may have come back since it was looked at.
            let is_back = place.is_spent
                && begins_with(own, place)?
                && (place.identity.is_surely_of(&own.metadata()?) || !self.has_equal_rows(own)?);
            self.seen.stayed.take_if(|_| is_back);
            return Ok(is_back);
        } else if !self.open.as_ref().map_or(Ok(true), |open| open.began_as(own))? {
            return Ok(false);
        }
        // A slow download gets more time while it grows. Equal rows would seem to be coming back for ever.
        let is_coming_back = self.open.is_some() && !self.has_equal_rows(own)?;
        self.seen.shorter.take_if(|(_, before)| is_coming_back && *before < length);
        self.seen.stayed = None;
        let now = Instant::now();
        Ok(now - self.seen.shorter.get_or_insert((now, length)).0 < self.patience)
    }

    /// What may be lost on the way to the later files.
    fn doubts(&mut self, later: &Later, place: &FilePlace, survey: &Survey) -> io::Result<Rows> {
        Ok(match (&later.doubted, &survey.own) {
            (Some(file), _) if later.files.is_empty() => self.doubt(&file.path, MAY_BE_LATER),
            (_, Some(own)) if self.was_copied_with_rain(place, survey)? && self.repeats_rain(own)? => {
                self.doubt(&self.path.clone(), MAY_BE_NEW)
            }
            _ => Rows::default(),
        })
    }

    fn doubt(&mut self, path: &Path, why: &'static str) -> Rows {
        self.out.push(Delivery::Notice(Notice::Unsure(path.into(), why)));
        Rows { losses: vec![Lost { after: 0, time_ms: None, is_step: false }], ..Rows::default() }
    }

    fn first_rows(&self, file: &File) -> io::Result<Rows> {
        let (mut lines, mut rows) = (self.lines.clone(), Rows::default());
        let mut bytes = read_at(file, 0, LINE_BYTES_MAX)?;
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 2));
        lines.begin();
        lines.read(&bytes, false, now_ms(), &mut rows);
        Ok(rows)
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

    /// Whether its bytes say nothing of which rows they are, as with the tips of a bucket.
    fn has_equal_rows(&self, file: &File) -> io::Result<bool> {
        let rows = self.first_rows(file)?.rows;
        let (mut first, mut values) = (BTreeMap::new(), rows.iter().flat_map(|row| &row.sample.measurements));
        Ok(rows.iter().all(|row| !row.is_dated)
            && values.all(|it| *first.entry(it.kind.0).or_insert(it) == it))
    }

    fn was_copied_with_rain(&self, place: &FilePlace, survey: &Survey) -> io::Result<bool> {
        survey.backup_since(place)?.map_or(Ok(false), |copy| self.repeats_rain(&copy))
    }

    fn repeats_rain(&self, file: &File) -> io::Result<bool> {
        let mut values = self.first_rows(file)?.rows.into_iter().flat_map(|row| row.sample.measurements);
        Ok(values.any(|it| it.kind == Kind::RAIN && it.value != 0) && self.has_equal_rows(file)?)
    }
}

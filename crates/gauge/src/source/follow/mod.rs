//! A file that its logger adds to, through rotation, truncation and restarts. Its last line waits for its newline.
//!
//! Every row has its own time, and the spool stores a dated value once. So reading too much costs only work, and the
//! follower need not know what has happened to its files. **At any doubt it reads them again, oldest first.** Its place in
//! one file, and the [trail] of those that it is done with, spare it that while the bytes are as they were.

mod leap;
mod listing;
mod names;
mod out_of_reach;
mod survey;
mod trail;

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use self::leap::{Earlier, LastEnd};
use self::listing::{in_resolved_folder, inode, modified};
use self::trail::Trail;
use super::Outlet;
use super::cursor::{Cursor, FilePlace, Place, input_id};
use super::file::{BATCH_ROWS, Next, OpenFile, begins_with};
use super::lines::Lines;
use super::old_cursor::OldCursor;
use crate::decode::Declaration;
use crate::delivery::{Delivery, Message, Progress, Rows, Saved};
use crate::{Notice, blocking};

/// Polling also works on a network's file system, and for more files than a user may have watches.
const POLL_PERIOD: Duration = Duration::from_millis(250);
/// How long a writer has to put back what a file held, or to fill in its zeros.
const WRITER_PATIENCE: Duration = Duration::from_secs(1);
/// A growing file is read through again at this mean rate, for changes in its middle.
const RECHECK_BYTES_PER_S: u32 = 100_000;
/// A file's time may stay the same through changes that are this far apart, as on FAT.
const TIME_STEP: Duration = Duration::from_secs(2);

const AWAITS_NEWLINE: &str =
    "ends in a row that has no newline or is unfinished, which is left for the next run";

pub(super) struct Follower {
    path: PathBuf,
    input: u64,
    lines: Lines,
    at: At,
    trail: Trail,
    /// While the trail is new: the rotated files that are no newer than this are passed over. At a first start, all are.
    passed_until: (i64, i64),
    /// Zero if it reads only to the file's present end.
    pub(super) patience: Duration,
    /// The file that it has left last, which its logger may not have let go of.
    left: Option<File>,
    last_end: Option<LastEnd>,
    earlier: Vec<Earlier>,
    seen: Seen,
    has_told_absence: bool,
    has_told_replacement: bool,
    pub(super) out: Vec<Delivery>,
}

enum At {
    File(OpenFile),
    /// The file no longer has what was read, since this moment.
    Changed(OpenFile, Instant),
    /// No file is open.
    Place(FilePlace),
}

/// What earlier looks have shown, which spares an idle follower all but a few calls of `stat`.
#[derive(Default)]
struct Seen {
    /// What [`Follower::surroundings`] gave before the last survey.
    surveyed: Option<[Option<Stamp>; 3]>,
    /// The open file and the position when the follower was last at its end, and since when both have been so.
    end: Option<(Stamp, u64, Option<Instant>)>,
    recheck_at: Option<Instant>,
}

/// What a change to a file or folder changes.
type Stamp = ((u64, u64), u64, [(i64, i64); 2]);

impl At {
    fn place(&self) -> &FilePlace {
        match self {
            Self::File(open) | Self::Changed(open, _) => &open.place,
            Self::Place(place) => place,
        }
    }
}

impl Follower {
    pub(super) fn new(path: &Path, declaration: Declaration, saved: &Saved) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let input = input_id(&path.to_string_lossy());
        // The same file may have been given without the links in its folder's name.
        let resolved = in_resolved_folder(&path).map(|path| input_id(&path.to_string_lossy()));
        let known = resolved.filter(|_| !saved.cursors.contains_key(&input)).unwrap_or(input);
        let (cursor, old) =
            (Cursor::of(known, saved), saved.cursors.get(&known).and_then(|it| OldCursor::read(it)));
        // Rain that was skipped for want of a period can now be logged. Earlier releases needed none.
        let rain = declaration.rain();
        let starts_over = rain.period_ms.is_some()
            && !rain.is_counter
            && old.is_none()
            && matches!(&cursor, Some(Cursor { place: Place::File(place), period_ms: None, .. }) if place.has_refused);
        let (lines, place) = match &cursor {
            Some(cursor @ Cursor { place: Place::File(place), .. }) if place.has_rows && !starts_over => {
                (Lines::at(declaration, cursor, saved), place.clone())
            }
            // If nothing could be read, this declaration may do better.
            _ => (Lines::after(declaration, saved), FilePlace::default()),
        };
        let old = old.and_then(|it| it.modified());
        let mut follower = Self {
            path,
            input,
            last_end: LastEnd::at(&place, &lines),
            earlier: Vec::new(),
            lines,
            at: At::Place(place),
            trail: Trail::of(known, saved),
            passed_until: old.unwrap_or((i64::MAX, 0)),
            patience: Duration::ZERO,
            left: None,
            seen: Seen::default(),
            has_told_absence: false,
            has_told_replacement: false,
            out: Vec::new(),
        };
        if starts_over {
            follower.trail.forget_read();
        }
        if known != input || starts_over {
            follower.store(Rows::default(), follower.trail.progress(input));
        }
        Ok(follower)
    }

    /// Reads to the file's present end, and with `waits` goes on as it grows.
    pub(super) async fn run(mut self, outlet: Outlet, waits: bool) -> io::Result<()> {
        self.patience = if waits { WRITER_PATIENCE } else { Duration::ZERO };
        while outlet.unless_stopped(outlet.ahead_at_most(BATCH_ROWS)).await.is_some() {
            let has_more;
            (has_more, self) =
                blocking(move || (if waits { self.patient_step() } else { self.step() }, self)).await;
            for delivery in std::mem::take(&mut self.out) {
                outlet.send(delivery).await;
            }
            match has_more {
                Ok(true) => {}
                Ok(false) if !waits => break,
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => _ = outlet.unless_stopped(tokio::time::sleep(POLL_PERIOD)).await,
            }
        }
        if let At::File(open) = &self.at
            && !waits
            && !outlet.is_stopped()
        {
            let mut rows = Rows::default();
            self.lines.end(&mut rows);
            if !open.last_row(&mut self.lines.clone()).skipped.is_empty() {
                outlet.tell(Notice::Unsure(self.path.clone(), AWAITS_NEWLINE)).await;
            }
            outlet.send(Delivery::Message(Message::new(rows, Progress::default()))).await;
        }
        Ok(())
    }

    /// A rotated file may not have its owner yet, and a network's file system may be away, or have dropped a descriptor.
    fn patient_step(&mut self) -> io::Result<bool> {
        match self.step() {
            Err(error) if !matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Interrupted) => {
                // A sound descriptor may be the only way left to a file that has been moved away.
                if !matches!(&self.at, At::File(open) if open.is_readable()) {
                    self.at = At::Place(self.at.place().clone());
                }
                Ok(self.wait(&error.to_string()))
            }
            result => result,
        }
    }

    fn wait(&mut self, why: &str) -> bool {
        if !std::mem::replace(&mut self.has_told_absence, true) {
            self.out.push(Delivery::Notice(Notice::Absent(self.path.clone(), why.into())));
        }
        false
    }

    /// False if there is nothing to do for now.
    pub(super) fn step(&mut self) -> io::Result<bool> {
        Ok(self.read_on().inspect_err(|_| self.seen.surveyed = None)? || self.read_earlier())
    }

    fn read_on(&mut self) -> io::Result<bool> {
        // First, so that all which the logger wrote before it moved on is read below.
        let (around, is_in_own) = self.surroundings();
        let is_surveyed = self.seen.surveyed == Some(around);
        // Where no row has been read, nothing else would show that the file was filled, copied and emptied.
        let surveys_first = !is_surveyed && is_in_own && !self.at.place().is_past_header();
        if matches!(self.at, At::File(_)) && !surveys_first && self.read()? {
            return Ok(true);
        } else if is_surveyed {
            return Ok(false);
        }
        self.seen.surveyed = Some(around);
        Ok(self.survey()? || self.read()?)
    }

    /// The stamps whose change calls for a survey, and whether the path leads to the open file.
    fn surroundings(&self) -> ([Option<Stamp>; 3], bool) {
        let [path, folder] =
            [&*self.path, self.path.parent().unwrap_or(&self.path)].map(|it| it.metadata().ok());
        let is_open = |path: &Metadata| matches!(&self.at, At::File(open) if open.file.metadata().is_ok_and(|it| inode(&it) == inode(path)));
        let is_in_own = path.as_ref().is_some_and(is_open);
        let path = path.filter(|_| !is_in_own || !self.at.place().is_past_header());
        let left = self.left.as_ref().and_then(|left| left.metadata().ok());
        ([path, folder, left].map(|it| it.as_ref().map(stamp)), is_in_own)
    }

    /// Takes the open file's next rows, or finds that it has changed. False at its end.
    fn read(&mut self) -> io::Result<bool> {
        let At::File(open) = &mut self.at else { return Ok(false) };
        let (before, now) = (stamp(&open.file.metadata()?), Instant::now());
        let has_changed = match open.next(&mut self.lines)? {
            Next::Rows(rows) => {
                self.deliver(rows);
                return self.leap().map(|()| true);
            }
            Next::Changed => true,
            Next::End => {
                let (position, last) = (open.place.position, self.seen.end);
                if last.is_none_or(|last| (last.0, last.1) != (before, position)) {
                    let pause = TIME_STEP.max(Duration::from_secs(position) / RECHECK_BYTES_PER_S);
                    self.seen.recheck_at.get_or_insert(now + pause);
                    self.seen.end = Some((before, position, Some(now)));
                    self.last_end = LastEnd::at(&open.place, &self.lines).or(self.last_end.take());
                }
                let is_written_within =
                    open.rest.is_empty() && last.is_some_and(|last| last.0 != before && last.1 == position);
                let is_due = self.seen.recheck_at.take_if(|at| *at <= now).is_some();
                (is_written_within || is_due) && !begins_with(&open.file, &open.place)?
            }
        };
        if has_changed {
            self.doubt();
        }
        Ok(has_changed || self.take_last_row())
    }

    /// A file no longer has what was read.
    fn doubt(&mut self) {
        let place = self.sure_place();
        self.at = match std::mem::replace(&mut self.at, At::Place(place.clone())) {
            At::File(mut open) | At::Changed(mut open, _) => {
                open.place = place;
                At::Changed(open, Instant::now())
            }
            At::Place(_) => At::Place(place),
        };
        self.earlier.clear();
        self.seen = Seen::default();
    }

    fn sure_place(&self) -> FilePlace {
        let mut place = self.at.place().clone();
        if !self.earlier.is_empty() {
            place.void();
        }
        place
    }

    /// Takes a last row that is whole without its newline, once the file has rested. It is read again if the file grows.
    fn take_last_row(&mut self) -> bool {
        let (At::File(open), Some((_, _, since))) = (&self.at, &mut self.seen.end) else { return false };
        if open.rest.is_empty() || since.take_if(|since| since.elapsed() >= self.patience).is_none() {
            return false;
        }
        let mut lines = self.lines.clone();
        let rows = open.last_row(&mut lines);
        let is_whole = rows.skipped.is_empty() && !rows.rows.is_empty();
        if is_whole {
            self.lines.decoder = lines.decoder;
            self.deliver(rows);
        }
        is_whole
    }

    #[cfg(test)]
    pub(super) fn recheck_now(&mut self) {
        self.seen.recheck_at = Some(Instant::now());
    }

    fn deliver(&mut self, mut rows: Rows) {
        rows.to_come = rows.to_come.max(u64::from(!self.earlier.is_empty()));
        self.has_told_absence = false;
        let progress = self.lines.cursor(Place::File(self.sure_place())).progress(self.input);
        self.store(rows, progress);
    }

    fn store(&mut self, rows: Rows, progress: Progress) {
        self.out.push(Delivery::Message(Message::new(rows, progress)));
    }
}

fn stamp(file: &Metadata) -> Stamp {
    (inode(file), file.len(), [modified(file), (file.ctime(), file.ctime_nsec())])
}

//! A file that its logger adds to, through rotation, truncation and restarts. Its last line waits for its newline.
//!
//! **The input is its path, as it was given, and the place in it is the bytes that were read.** Whichever file begins with
//! those bytes goes on from there. After it come the rotated files that are not in the [trail], and then whatever the path
//! leads to now. A descriptor is only a short cut: at any doubt the place is [found](moves) anew, as it is at a start.
//!
//! Inodes, names and times only choose among files that the bytes cannot tell apart, and put files in order. Where they
//! cannot, the follower says so, and counts it as lost rain.

mod kin;
mod listing;
mod moves;
mod names;
mod rotation;
mod trail;

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use self::listing::{in_resolved_folder, inode};
use self::trail::Trail;
use super::Outlet;
use super::cursor::{Cursor, FilePlace, Place, input_id, modified};
use super::file::{BATCH_ROWS, Next, OpenFile, begins_with};
use super::lines::Lines;
use super::sketch::Sketch;
use crate::decode::Declaration;
use crate::delivery::{Delivery, Message, Progress, Rows, Saved};
use crate::pulse::Pulse;
use crate::watch::Watch;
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
    declaration: Declaration,
    lines: Lines,
    open: Option<OpenFile>,
    /// Where it was, while it has no file open.
    lost: Option<FilePlace>,
    trail: Option<Trail>,
    sketch: Sketch,
    /// The least length, just short of the place, at which the file has rested behind a whole line.
    cut: Option<u64>,
    /// The time of the newest dated row, and whether the first of this file was older than the newest before it.
    newest_ms: Option<u64>,
    began_with_repeat: Option<bool>,
    /// What the spool had at the start, until a place is found.
    saved: Saved,
    /// Zero if it reads only to the file's present end.
    pub(super) patience: Duration,
    /// The file that it has left last, and its length then.
    left: Option<(File, u64)>,
    /// Whether the last file ended within a row, whose rest may begin the next.
    was_cut: bool,
    seen: Seen,
    has_told_absence: bool,
    has_told_replacement: bool,
    pub(super) out: Vec<Delivery>,
}

/// What earlier looks have shown, which spares an idle follower all but a few calls of `stat`.
#[derive(Default)]
struct Seen {
    /// When it was last at the end of the followed file.
    watch: Option<Watch>,
    /// The open file at the last look, and when the follower was last at its end.
    file: Option<Stamp>,
    end: Option<(Stamp, u64)>,
    folder: Option<Stamp>,
    /// What the path led to and its folder, when the follower last stayed in an earlier file.
    stayed: Option<[Option<Stamp>; 2]>,
    recheck_at: Option<Instant>,
    /// Since when the followed file has had this length, which is short of the place.
    shorter: Option<(Instant, u64)>,
}

/// What a change to a file or folder changes.
type Stamp = ((u64, u64), u64, [(i64, i64); 2]);

impl Follower {
    pub(super) fn new(path: &Path, declaration: Declaration, saved: &Saved) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let mut follower = Self {
            input: input_id(&path.to_string_lossy()),
            path,
            lines: Lines::after(declaration.clone(), saved),
            declaration,
            open: None,
            lost: None,
            trail: None,
            sketch: Sketch::default(),
            cut: None,
            newest_ms: None,
            began_with_repeat: None,
            saved: saved.clone(),
            patience: Duration::ZERO,
            left: None,
            was_cut: false,
            seen: Seen::default(),
            has_told_absence: false,
            has_told_replacement: false,
            out: Vec::new(),
        };
        follower.take_cursor(follower.input);
        Ok(follower)
    }

    /// Goes on from the cursor of that input, if it is a file's.
    fn take_cursor(&mut self, input: u64) -> Option<Cursor> {
        let cursor = Cursor::of(input, &self.saved)?;
        let Place::File(place) = &cursor.place else { return None };
        self.lines = Lines::at(self.declaration.clone(), &cursor, &self.saved);
        // Earlier releases noted no looks.
        let written = Some(place.modified).filter(|it| it.0 > 0).max(place.identity.birth());
        self.lines.watched_ms = cursor.watched_ms.or_else(|| Watch::of_file(written?).time_ms());
        self.sketch = cursor.sketch.clone();
        (self.lost, self.trail) = (Some(place.clone()), Trail::of(input, &self.saved));
        Some(cursor)
    }

    /// Takes over the cursor that the same file has had under another path. Earlier releases resolved the folder's links.
    fn adopt_cursor(&mut self) {
        let resolved = in_resolved_folder(&self.path);
        let target = self.path.canonicalize().ok().or_else(|| resolved.clone());
        let leads_here = |input: &u64| {
            Trail::of(*input, &self.saved)
                .is_some_and(|it| target.is_some() && it.target() == target.as_deref())
        };
        let mut others = Vec::from_iter(self.saved.cursors.keys().copied().filter(leads_here));
        others.extend(resolved.map(|path| input_id(&path.to_string_lossy())));
        if let Some((other, cursor)) =
            others.into_iter().find_map(|other| Some((other, self.take_cursor(other)?)))
        {
            self.store(Rows::default(), Progress { decoder: None, ..cursor.progress(self.input) });
            self.trail
                .clone()
                .into_iter()
                .for_each(|trail| self.store(Rows::default(), trail.progress(self.input)));
            self.store(Rows::default(), Progress { cursor: Some((other, None)), ..Progress::default() });
        }
    }

    /// Reads to the file's present end, and with `waits` goes on as it grows.
    pub(super) async fn run(mut self, outlet: Outlet, waits: bool) -> io::Result<()> {
        self.patience = if waits { WRITER_PATIENCE } else { Duration::ZERO };
        self.lines.watched_ms = self.lines.watched_ms.max(Pulse::last_ms(self.saved.spool, self.input));
        let mut pulse = Pulse::of(self.saved.spool, self.input);
        while outlet.unless_stopped(outlet.ahead_at_most(BATCH_ROWS)).await.is_some() {
            let has_more;
            (has_more, self) =
                blocking(move || (if waits { self.patient_step() } else { self.step() }, self)).await;
            for delivery in std::mem::take(&mut self.out) {
                outlet.send(delivery).await;
            }
            self.seen.watch.filter(|_| outlet.ahead() == 0).into_iter().for_each(|watch| pulse.note(watch));
            match has_more {
                Ok(true) => {}
                Ok(false) if !waits => break,
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => _ = outlet.unless_stopped(tokio::time::sleep(POLL_PERIOD)).await,
            }
        }
        if let Some(open) = self.open.as_ref().filter(|_| self.sketch.short_length.is_none()) {
            self.lines.watched_ms = self.seen.watch.and_then(Watch::time_ms).or(self.lines.watched_ms);
            let mut rows = Rows::default();
            if !waits && !outlet.is_stopped() {
                self.lines.end(&mut rows);
                if open.rest.iter().any(u8::is_ascii_digit) {
                    outlet.tell(Notice::Unsure(self.path.clone(), AWAITS_NEWLINE)).await;
                }
            }
            let message = Message::new(rows, open.progress(self.input, &self.lines));
            outlet.send(Delivery::Message(message)).await;
        }
        Ok(())
    }

    /// A rotated file may not have its owner yet, and a network's file system may be away, or have dropped a descriptor.
    fn patient_step(&mut self) -> io::Result<bool> {
        match self.step() {
            Err(error) if !matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Interrupted) => {
                // A sound descriptor may be the only way left to a file that has been moved away.
                if let Some(open) = self.open.take_if(|open| !open.is_readable()) {
                    self.lost = Some(open.place);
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
        let has_more =
            self.read_on().inspect_err(|_| self.seen = Seen { watch: self.seen.watch, ..Seen::default() })?;
        // It also keeps watch while it waits for the next file.
        if !has_more && !self.has_told_absence && self.seen.watch.is_some_and(Watch::is_kept) {
            self.seen.watch = Some(Watch::now());
        }
        Ok(has_more)
    }

    fn read_on(&mut self) -> io::Result<bool> {
        // First, so that all which the logger wrote before it moved on is read below.
        let around = [&*self.path, self.path.parent().unwrap_or(&self.path)]
            .map(|it| Some(stamp(&it.metadata().ok()?)));
        if self.is_in_doubt(around[1])? && !self.find()? {
            return Ok(false);
        }
        let Some(open) = &mut self.open else { return Ok(false) };
        let now = stamp(&open.file.metadata()?);
        let (looked, watch) = (Watch::now(), self.seen.watch.unwrap_or(Watch::resume(self.lines.watched_ms)));
        let has_lapsed = !watch.is_kept();
        if has_lapsed {
            open.date_waiting_rows(watch, self.path.metadata().ok().as_ref())?;
        }
        match open.next(&mut self.lines)? {
            Next::Rows(rows) => {
                self.seen.shorter = None;
                // What follows came after these rows.
                if has_lapsed {
                    self.seen.watch = self.seen.watch.and(Some(Watch::resume(self.lines.watched_ms)));
                }
                self.deliver(rows);
            }
            Next::Changed => return self.find(),
            Next::End => {
                let position = open.place.position;
                if self.seen.end.replace((now, position)).is_some_and(|end| end.0 != now && end.1 == position)
                {
                    // It has been written to, and not at its end.
                    return self.find();
                } else if around[0].is_some_and(|own| own.0 == now.0) {
                    (self.seen.watch, self.seen.shorter) = (Some(looked), None);
                    return Ok(false);
                }
                return Ok(self.seen.stayed.replace(around) != Some(around) && self.leave()?);
            }
        }
        Ok(true)
    }

    /// Whether the open file may no longer hold the place, in a way that its next read would not show.
    fn is_in_doubt(&mut self, folder: Option<Stamp>) -> io::Result<bool> {
        let Some(OpenFile { file, place, .. }) = &self.open else { return Ok(true) };
        self.left.take_if(|(left, _)| !left.metadata().is_ok_and(|it| it.nlink() > 0));
        if let Some((left, length)) = &mut self.left
            && let now = left.metadata()?.len()
            && std::mem::replace(length, now) != now
        {
            return Ok(true);
        }
        let now = Some(stamp(&file.metadata()?));
        if std::mem::replace(&mut self.seen.file, now) != now {
            let pause = TIME_STEP.max(Duration::from_secs(place.position) / RECHECK_BYTES_PER_S);
            self.seen.recheck_at.get_or_insert_with(|| Instant::now() + pause);
            // It may have been copied and emptied, and have come to begin as it did.
            let has_new_neighbour = std::mem::replace(&mut self.seen.folder, folder) != folder;
            if !place.is_spent || place.has_undated && has_new_neighbour {
                return Ok(true);
            }
        }
        Ok(self.seen.recheck_at.take_if(|at| *at <= Instant::now()).is_some() && !begins_with(file, place)?)
    }

    fn deliver(&mut self, rows: Rows) {
        self.has_told_absence = false;
        let mut times = rows.rows.iter().filter(|row| row.is_dated).map(|row| row.sample.time_ms);
        let newest_ms = self.newest_ms.max(times.clone().max());
        // A download with its newest row first begins with a new one, whether or not it overlaps.
        let is_repeat = |first| Some(first) <= self.newest_ms && Some(first) < newest_ms;
        self.began_with_repeat = self.began_with_repeat.or(times.next().map(is_repeat));
        self.newest_ms = newest_ms;
        if let Some(open) = &self.open {
            (self.sketch, self.cut) = (open.sketch(), None);
            self.store(rows, open.progress(self.input, &self.lines));
        }
    }

    fn store(&mut self, rows: Rows, progress: Progress) {
        self.out.push(Delivery::Message(Message::new(rows, progress)));
    }
}

fn stamp(file: &Metadata) -> Stamp {
    (inode(file), file.len(), [modified(file), (file.ctime(), file.ctime_nsec())])
}

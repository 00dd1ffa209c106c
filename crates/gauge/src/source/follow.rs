//! A file that its logger adds to, through rotation, truncation and restarts. Its last line waits for its newline.

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::cursor::{Cursor, FilePlace, Place, input_id, modified};
use super::file::{BATCH_ROWS, Next, OpenFile, read_at};
use super::lines::{Doubt, Line, Lines};
use super::{Outlet, rotation};
use crate::decode::{Declaration, Lost};
use crate::delivery::{Delivery, Message, Rows, Saved};
use crate::{Notice, blocking, now_ms};

/// Polling also works on a network's file system, and for more files than a user may have watches.
const POLL_PERIOD: Duration = Duration::from_millis(250);
/// How long a file that has become shorter has to get back what it held, before it counts as a new one.
const REWRITE_PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Follower {
    path: PathBuf,
    input: u64,
    lines: Lines,
    open: Option<OpenFile>,
    /// Where it was, while it has no file open.
    lost: Option<FilePlace>,
    /// Whether the last file ended within a row, whose rest may begin the next.
    was_cut: bool,
    /// Whether it has had a file open since its start, and so has seen what came to it.
    has_watched: bool,
    shorter_since: Option<Instant>,
    has_told_absence: bool,
    has_told_replacement: bool,
    pub(super) out: Vec<Delivery>,
}

impl Follower {
    pub(super) fn new(path: &Path, declaration: Declaration, saved: &Saved) -> io::Result<Self> {
        // The name itself may be a link that is turned to each new file.
        let path = std::path::absolute(path)?;
        let folder = path.parent().and_then(|folder| folder.canonicalize().ok());
        let path = folder.zip(path.file_name()).map_or(path.clone(), |(folder, name)| folder.join(name));
        let input = input_id(&path.to_string_lossy());
        let (lines, lost) = match Cursor::of(input, saved) {
            Some(Cursor { place: Place::File(place), line, decoder }) => {
                (Lines::new(declaration, &decoder, line), Some(place))
            }
            _ => (Lines::new(declaration, &saved.decoder, Line::default()), None),
        };
        let out = Vec::new();
        Ok(Self {
            path,
            input,
            lines,
            open: None,
            lost,
            was_cut: false,
            has_watched: false,
            shorter_since: None,
            has_told_absence: false,
            has_told_replacement: false,
            out,
        })
    }

    /// Reads to the file's present end, and with `waits` goes on as it grows.
    pub(super) async fn run(mut self, outlet: Outlet, waits: bool) -> io::Result<()> {
        while outlet.unless_stopped(outlet.ahead_at_most(BATCH_ROWS)).await.is_some() {
            let has_more;
            (has_more, self) =
                blocking(move || (if waits { self.patient_step() } else { self.step() }, self)).await;
            for delivery in std::mem::take(&mut self.out) {
                outlet.send(delivery).await;
            }
            match has_more? {
                true => {}
                false if waits => _ = outlet.unless_stopped(tokio::time::sleep(POLL_PERIOD)).await,
                false => break,
            }
        }
        Ok(())
    }

    /// A rotated file may not have its owner yet, and a network's file system may be away.
    fn patient_step(&mut self) -> io::Result<bool> {
        match self.step() {
            Err(error) if error.kind() != io::ErrorKind::InvalidInput => Ok(self.wait(&error.to_string())),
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
        // With nothing read, no byte would show that the file has been written to, copied and emptied since the last look.
        let is_touched =
            |open: &OpenFile| open.file.metadata().is_ok_and(|it| modified(&it) != open.place.modified);
        if let Some(open) = self.open.take_if(|open| open.place.position == 0 && is_touched(open)) {
            self.lost = Some(open.place);
            self.find()?;
        }
        let Some(open) = &mut self.open else { return self.find() };
        self.has_watched = true;
        // First, so that all which the logger wrote before it moved on is read below.
        let has_moved_on =
            self.path.metadata().is_ok_and(|file| file.len() > 0 && !open.place.identity.is_of(&file));
        let shorter_since = self.shorter_since.take().unwrap_or_else(Instant::now);
        match open.next(&mut self.lines)? {
            Next::Rows(rows) => self.deliver(rows),
            Next::End if has_moved_on => self.leave()?,
            Next::End => return Ok(false),
            Next::Changed if shorter_since.elapsed() < REWRITE_PATIENCE && open.may_come_back()? => {
                if rotation::find(&self.path, &open.place)?.is_none() {
                    self.shorter_since = Some(shorter_since);
                    return Ok(false);
                }
                self.lose()?;
            }
            Next::Changed => self.lose()?,
        }
        Ok(true)
    }

    /// Opens the file that the cursor is in, or else the one that came after it.
    fn find(&mut self) -> io::Result<bool> {
        let next = match &self.lost {
            None => rotation::open(&self.path)?,
            Some(place) => {
                if let Some(file) = rotation::find(&self.path, place)? {
                    let open = self.open.insert(OpenFile::resume(file, place.clone(), &mut self.lines)?);
                    if open.place.lacks_newline {
                        self.lines.line.doubt = Doubt::Rest;
                    }
                    return Ok(true);
                }
                rotation::successor(&self.path, place)?
            }
        };
        let Some(next) = next else { return Ok(self.wait("it is not there")) };
        if self.lost.is_some() && !std::mem::replace(&mut self.has_told_replacement, true) {
            self.out.push(Delivery::Notice(Notice::Replaced(self.path.clone())));
        }
        self.begin(OpenFile::from(next, 0)?);
        if self.lost.is_none() {
            // Though it may be empty. From now on, a start looks for what has been rotated away.
            self.deliver(Rows::default());
        } else if !self.has_watched {
            // The old file may have had more rows. A new one that begins with a repeat has them too.
            let losses = vec![Lost { after: 0, time_ms: Some(0), is_step: false }];
            self.deliver(Rows { losses, ..Rows::default() });
        }
        Ok(true)
    }

    /// The open file is read to its end, and another has its name.
    fn leave(&mut self) -> io::Result<()> {
        let Some(open) = &mut self.open else { return Ok(()) };
        open.place.modified = modified(&open.file.metadata()?);
        // A download may replace the file with a longer copy.
        if let Some(copy) = rotation::find(&self.path, &open.place)?
            && open.place.position > 0
            && !open.place.identity.is_of(&copy.metadata()?)
            && std::os::unix::fs::MetadataExt::nlink(&open.file.metadata()?) == 0
        {
            *open = OpenFile::at(copy, open.place.clone())?;
        } else if let Some(next) = rotation::successor(&self.path, &open.place)? {
            // Some loggers write each newline together with the row that follows it.
            self.was_cut = !open.rest.is_empty() && !matches!(read_at(&next, 0, 1)?[..], [b'\n' | b'\r']);
            if !open.rest.is_empty() {
                let rows = open.leave(&mut self.lines, !self.was_cut);
                self.deliver(rows);
            }
            self.begin(OpenFile::from(next, 0)?);
        }
        Ok(())
    }

    /// The open file has been emptied or written anew.
    fn lose(&mut self) -> io::Result<()> {
        let Some(open) = &self.open else { return Ok(()) };
        self.was_cut = !open.rest.is_empty();
        if self.was_cut && rotation::find(&self.path, &open.place)?.is_none() {
            let mut rows = Rows::default();
            self.lines.cut_short(&open.rest, now_ms(), &mut rows);
            self.deliver(rows);
        }
        self.lost = self.open.take().map(|open| open.place);
        Ok(())
    }

    fn begin(&mut self, open: OpenFile) {
        let open = self.open.insert(open);
        self.has_told_absence = false;
        self.lines.begin();
        if std::mem::take(&mut self.was_cut) {
            self.lines.line.doubt = Doubt::Headless;
            open.place.is_spent = true;
        }
    }

    fn deliver(&mut self, rows: Rows) {
        self.has_told_absence = false;
        if let Some(open) = &self.open {
            self.out.push(Delivery::Message(Message::new(rows, open.progress(self.input, &self.lines))));
        }
    }
}

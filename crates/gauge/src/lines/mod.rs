//! Values from standard input. A gauge that starts again on the same input goes on exactly where the last one was.
//!
//! Each read is looked at, written down in the spool, stored, and only then taken from the input. What is written
//! down is the header in force and the beginning of an unfinished row, both before and after that read. At the next
//! start, the input itself shows which of the two holds.
//!
//! A read that the gauge is long in storing goes into the spool's reserve instead, and is taken then. The next start
//! delivers all of the reserve again, so no read's mark is forgotten while the reserve holds anything.
//!
//! What a pipe holds at a stop, with the reserve full, is copied to the annex and not taken. Either may outlast the
//! other. The copy is used unless the next start finds the pending read still in its input.

mod bookmark;
mod copied;
mod page;
mod shelf;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use jiff::Timestamp;
use tokio::sync::{mpsc, watch};

use self::bookmark::{Bookmark, Pending};
use self::copied::Copied;
use self::shelf::Shelf;
use self::stream::{PEEK_BYTES_MAX, Stream};
use super::source::{AHEAD_MAX, Delivery, Key, Message, Origin, Rows, digest};
use super::spool::{Reserve, skipped};
use super::{BadInput, Columns, Notice};

const FILE: &str = "input";
/// How often a reader that waits sees whether it should stop.
const POLL_PERIOD: Duration = Duration::from_millis(100);
/// How long lines are left in the input while the gauge stores nothing. After that it is read on into the reserve,
/// or later lines would get the time at which the gauge came to them.
const STORE_PATIENCE: Duration = Duration::from_secs(5);
/// The same on a device, which would overflow, and after a stop.
const SHORT_PATIENCE: Duration = Duration::from_secs(1);
/// A port that is silent for this long after it was opened is between two rows. An adapter may hold bytes back for half of it.
const QUIET_MIN: Duration = Duration::from_millis(500);
/// How many reads are copied at a stop. That is 16 MiB, and a pipe usually holds 64 KiB.
const COPIES_MAX: u64 = 4096;

struct Lines {
    stream: Stream,
    shelf: Shelf,
    bookmark: Bookmark,
    reserve: Reserve,
    /// What the reserve holds of another input, and the spool in which to note that it is stored.
    copied: Option<(Copied, PathBuf)>,
    gauge: mpsc::Sender<Delivery>,
    /// The weight of the messages that are not stored yet, and where the gauge reports those that are.
    ahead: usize,
    stored: (std::sync::mpsc::Sender<usize>, std::sync::mpsc::Receiver<usize>),
    /// Since when the gauge has had a message, and stored none.
    stalled_since: Instant,
    has_let_go: Arc<AtomicBool>,
    stop: watch::Receiver<bool>,
}

pub(super) fn spawn(
    input: File,
    columns: Columns,
    spool: &Path,
    gauge: mpsc::Sender<Delivery>,
    stop: watch::Receiver<bool>,
) -> io::Result<Arc<AtomicBool>> {
    let own = input.metadata()?;
    let mut kept =
        [skipped::FILE, skipped::OVERFLOW_FILE].into_iter().flat_map(|name| spool.join(name).metadata());
    if kept.any(|file| (file.dev(), file.ino()) == (own.dev(), own.ino())) {
        return Err(io::Error::other("the gauge adds to this very file, so move it out of the spool first"));
    }
    let mut stream = Stream::new(input, spool)?;
    let shelf = Shelf::open(spool);
    let mut bookmark = Bookmark::resume(&shelf, &mut stream, columns)?;
    let (mut reserve, mut reserved) = Reserve::open(spool)?;
    // A named pipe may have been emptied, and its next row may look like the pending one.
    let is_gone =
        |pending: &mut Pending| !stream.is_unbroken && lacks_copies(&mut stream, pending, &reserved);
    if let Some(pending) = bookmark.pending.take_if(is_gone) {
        bookmark.place = pending.after_copy.unwrap_or(pending.after);
        bookmark.place.stored_bytes = 0;
    }
    let noted = Copied::in_reserve(spool, &reserved);
    let copied = Copied::settle(spool, noted, &mut bookmark, &mut stream, &mut reserve)?;
    if let Some(pending) = &bookmark.pending {
        let copies = BTreeSet::from_iter(keys_behind(pending.origin));
        if reserved.extract_if(.., |(origin, _)| copies.contains(&origin.key)).count() > 0 {
            // The copies must be gone before that read is taken, or the next start would use them.
            reserve.close();
        }
    }
    let has_let_go = Arc::new(AtomicBool::new(!reserved.is_empty()));
    let mut lines = Lines {
        stream,
        shelf,
        bookmark,
        reserve,
        copied: copied.map(|copied| (copied, spool.into())),
        gauge,
        ahead: 0,
        stored: std::sync::mpsc::channel(),
        stalled_since: Instant::now(),
        has_let_go: has_let_go.clone(),
        stop,
    };
    thread::spawn(move || {
        if let Err(error) = lines.run(reserved) {
            lines.gauge.blocking_send(Delivery::Failed(error.to_string())).ok();
        }
    });
    Ok(has_let_go)
}

/// Before any other sync of a start, since an earlier version may have been killed with its only bookmark unsynced.
pub(super) fn sync_bookmark(spool: &Path) {
    Shelf::open(spool).sync();
}

/// Notes that the last regular file that was read into this spool is saved to its end.
pub(super) fn mark_saved(spool: &Path) {
    Shelf::open(spool).mark_saved();
}

/// Gives a gauge with another source the lines that an earlier one left in the reserve.
pub(super) fn hand_over_reserve(spool: &Path, gauge: &mpsc::Sender<Delivery>) {
    let held = Reserve::is_used(spool).then(|| Reserve::open(spool));
    let Some(Ok((mut reserve, reserved))) = held else { return };
    let message =
        |origin, rows, stored| gauge.try_send(Delivery::Message(Message { origin, rows, stored })).is_ok();
    let (copied, spool) = (Copied::in_reserve(spool, &reserved), spool.to_owned());
    if reserved.into_iter().all(|(origin, rows)| message(Some(origin), rows, Box::new(|| ()))) {
        let clear = move || {
            copied.iter().for_each(|copied| copied.keep(&spool));
            reserve.clear().ok();
        };
        message(None, Rows::default(), Box::new(clear));
    }
}

impl Lines {
    fn run(&mut self, reserved: Vec<(Origin, Rows)>) -> io::Result<()> {
        for (origin, rows) in reserved {
            self.send_message(origin, rows)?;
        }
        if self.join()? {
            // Not before, since a port's silence is timed from its opening.
            if !self.stream.is_unbroken {
                self.shelf.secure(&self.bookmark);
            }
            self.read_on()?;
        }
        while self.ahead > 0 && !(*self.stop.borrow() && self.is_stalled()) {
            self.hear_gauge(POLL_PERIOD)?;
        }
        self.reserve.flush().ok();
        Ok(())
    }

    /// Goes from the last gauge's place to where the input is now. False if the gauge was stopped meanwhile.
    fn join(&mut self) -> io::Result<bool> {
        if self.bookmark.has_passed_over {
            self.send(Delivery::Notice(Notice::Resumed(self.bookmark.place.lines)))?;
        }
        if self.bookmark.has_orphan {
            let mut rows = Rows::default();
            rows.skip("a read", BadInput::Orphaned, &self.stream.held, Timestamp::now());
            if !self.hand_over(new_origin(&self.stream.held), rows)? {
                return Ok(false);
            }
            self.stream.consume(0)?;
        }
        // What the old bookmark calls pending must not be believed once the next read has begun.
        if self.stream.is_file() {
            self.shelf.secure(&self.bookmark)
        } else {
            self.write_bookmark(false)
        }
        let held = self.stream.held.clone();
        if !held.is_empty() && !self.deliver(held)? {
            return Ok(false);
        }
        if !self.stream.is_unbroken && self.bookmark.pending.is_none() {
            self.bookmark.place.tear();
            if self.stream.is_port {
                let Some(quiet) = self.wait_for_port()? else { return Ok(false) };
                // Unless it is set to raw, a port shows no byte of a line before the last.
                self.bookmark.place.is_headless |=
                    quiet + POLL_PERIOD <= QUIET_MIN + self.stream.sending_time();
            }
            self.write_bookmark(false);
        }
        Ok(true)
    }

    /// How long the port surely had nothing to read. `None` if the gauge is stopped before it has something.
    fn wait_for_port(&mut self) -> io::Result<Option<Duration>> {
        let mut quiet = Duration::ZERO;
        while !self.stream.is_ready(POLL_PERIOD).unwrap_or(true) {
            quiet += POLL_PERIOD;
            self.hear_gauge(Duration::ZERO)?;
            if *self.stop.borrow() || self.gauge.is_closed() {
                return Ok(None);
            }
        }
        Ok(Some(quiet))
    }

    fn read_on(&mut self) -> io::Result<()> {
        // A pipe usually ends with its reader, so what is in it at a stop is still taken.
        let mut left = None;
        loop {
            self.hear_gauge(Duration::ZERO)?;
            self.shelf.catch_up(&self.bookmark, self.stream.is_file() || !self.stream.is_unbroken);
            if left.is_none() && *self.stop.borrow() {
                left = Some(self.stream.queued_bytes());
            }
            if left == Some(0) || self.gauge.is_closed() {
                return Ok(());
            }
            let Some(bytes) = self.stream.peek(POLL_PERIOD)? else {
                left = left.and(Some(0));
                continue;
            };
            let length = self.bookmark.pending.as_ref().map_or(bytes.len(), |pending| pending.length);
            if !self.deliver(bytes)? {
                return Ok(());
            }
            if length == 0 {
                // Whatever is written to a named pipe next is a new input. But the logger on a port that was
                // unplugged goes on under its header, and a file's place is needed until its rows are saved.
                if !self.stream.is_device() && !self.stream.is_file() {
                    self.shelf.blank();
                }
                return Ok(());
            }
            left = left.map(|left: usize| left.saturating_sub(length));
        }
    }

    /// No bytes mean that the input has ended. False if they are left in it, since the gauge was stopped.
    fn deliver(&mut self, mut bytes: Vec<u8>) -> io::Result<bool> {
        if !self.wait_for_bookmark()? {
            return Ok(false);
        }
        let (origin, time_ms) = match self.bookmark.pending.take() {
            Some(Pending { origin, length, time_ms, .. }) => {
                bytes.truncate(length);
                (Origin { is_repeat: true, ..origin }, time_ms)
            }
            None => (new_origin(&bytes), None),
        };
        let now = time_ms.and_then(|ms| Timestamp::from_millisecond(ms).ok()).unwrap_or_else(Timestamp::now);
        let mut after = self.bookmark.place.clone();
        let rows =
            if bytes.is_empty() { after.end(self.stream.is_file(), now) } else { after.read(&bytes, now) };
        if self.stream.is_file() {
            after.position += bytes.len() as u64;
        }
        let has_header = !after.columns.are_like(&self.bookmark.place.columns);
        self.stream.begin_read();
        let (time_ms, pipe_bytes) = (Some(now.as_millisecond()), self.stream.mark_pipe());
        self.bookmark.pending = Some(Pending {
            origin,
            length: bytes.len(),
            time_ms,
            pipe_bytes,
            after: after.clone(),
            after_copy: None,
        });
        // A file gives this read again after a power cut, and it must then be known for a repeat.
        if self.stream.is_file() {
            self.shelf.write_copy(&self.bookmark, true);
        }
        self.write_bookmark(self.stream.is_file());

        if !self.wait_for_bookmark()? || !rows.is_empty() && !self.hand_over(origin, rows)? {
            return Ok(false);
        }
        self.stream.consume(bytes.len())?;
        (self.bookmark.place, self.bookmark.pending) = (after, None);
        // A logger on a serial port may outlast a power cut here, and does not print its header again. And a file
        // outlasts one, so its rows would be logged again from an older place.
        let must_keep_header = has_header && !self.stream.is_unbroken;
        self.write_bookmark(must_keep_header || self.stream.is_file());
        if has_header && !self.stream.is_file() {
            self.shelf.write_copy(&self.bookmark, must_keep_header);
        }
        Ok(true)
    }

    /// Waits until these rows are stored, or in the reserve. False if the gauge is stopped before that.
    fn hand_over(&mut self, origin: Origin, rows: Rows) -> io::Result<bool> {
        self.hear_gauge(Duration::ZERO)?;
        if self.ahead == 0 && self.reserve.is_empty() {
            self.send(Delivery::Forget(Box::new(move |key| {
                matches!(key, Key::Lines(_)) && key != origin.key
            })))?;
        }
        self.has_let_go.store(self.ahead > 0 || self.stream.is_device(), Ordering::Relaxed);
        let copy = Rows { samples: rows.samples.clone(), skipped: Vec::new(), kept: rows.kept.clone() };
        self.send_message(origin, rows)?;
        while self.ahead > 0 {
            if self.is_stalled() {
                if !self.stream.is_file() && self.ahead < AHEAD_MAX && self.set_aside(origin, &copy) {
                    break;
                }
                if *self.stop.borrow() {
                    self.copy_input(origin, &copy).ok();
                    return Ok(false);
                }
            }
            self.hear_gauge(POLL_PERIOD)?;
        }
        Ok(true)
    }

    /// Puts rows into the reserve, and tells whether they may now be taken from the input.
    fn set_aside(&mut self, origin: Origin, rows: &Rows) -> bool {
        // Rows that stay in a pipe are lost too if the gauge gives up, since it usually ends with its reader.
        self.has_let_go.store(true, Ordering::Relaxed);
        if self.reserve.put(origin, rows).is_ok() {
            return true;
        }
        // Without room in the reserve, a pipe keeps its rows and holds its logger back. A device would drop them.
        if self.stream.is_device() {
            self.reserve.put_in_annex(origin, rows).ok();
        }
        self.stream.is_device()
    }

    /// Copies the pending read to the annex, and what is behind it in a pipe or socket.
    fn copy_input(&mut self, origin: Origin, rows: &Rows) -> io::Result<()> {
        let Some(pending) = self.bookmark.pending.as_ref().filter(|_| !self.stream.is_file()) else {
            return Ok(());
        };
        self.reserve.put_in_annex(origin, rows)?;
        let (mut place, bytes) = (pending.after.clone(), self.stream.peek_all()?);
        let reads = bytes.get(pending.length..).unwrap_or_default().chunks(PEEK_BYTES_MAX);
        for (read, key) in reads.zip(keys_behind(origin)) {
            let rows = place.read(read, Timestamp::now());
            self.reserve.put_in_annex(Origin { key, ..new_origin(read) }, &rows)?;
        }
        if !(1..=bytes.len()).contains(&pending.length) {
            return Ok(());
        }
        let length = bytes.len().min(pending.length + COPIES_MAX as usize * PEEK_BYTES_MAX);
        // The logger of a named pipe that is emptied goes on from here.
        if let Some(pending) = self.bookmark.pending.as_mut().filter(|_| !self.stream.is_unbroken) {
            pending.after_copy = Some(place);
            self.write_bookmark(false);
        }
        Copied::note(&bytes[..length], &self.bookmark, &self.stream, &mut self.reserve)
    }

    fn is_stalled(&self) -> bool {
        let is_urgent = self.stream.is_device() || *self.stop.borrow();
        self.stalled_since.elapsed() >= if is_urgent { SHORT_PATIENCE } else { STORE_PATIENCE }
    }

    /// Takes note of what the gauge has stored, or stores within `wait`.
    fn hear_gauge(&mut self, wait: Duration) -> io::Result<()> {
        let is_gone = self.gauge.is_closed();
        match self.stored.1.recv_timeout(wait) {
            Ok(weight) => {
                self.ahead -= weight + self.stored.1.try_iter().sum::<usize>();
                self.stalled_since = Instant::now();
            }
            Err(_) if is_gone && self.ahead > 0 => return Err(io::ErrorKind::BrokenPipe.into()),
            Err(_) => {}
        }
        if self.ahead == 0 {
            self.has_let_go.store(false, Ordering::Relaxed);
            self.copied.take().iter().for_each(|(copied, spool)| copied.keep(spool));
            self.reserve.clear().ok();
        }
        Ok(())
    }

    fn send_message(&mut self, origin: Origin, rows: Rows) -> io::Result<()> {
        if self.ahead == 0 {
            self.stalled_since = Instant::now();
        }
        let (weight, report) = (rows.weight(), self.stored.0.clone());
        self.ahead += weight;
        let stored = Box::new(move || _ = report.send(weight));
        self.send(Delivery::Message(Message { origin: Some(origin), rows, stored }))
    }

    fn send(&self, delivery: Delivery) -> io::Result<()> {
        self.gauge.blocking_send(delivery).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn write_bookmark(&mut self, sync: bool) {
        self.shelf.write(&self.bookmark, sync);
        if self.shelf.is_behind() && self.stream.is_device() {
            self.shelf.discard();
        }
    }

    /// Leaves the input alone until the bookmark has found a place. A device cannot wait. False if the gauge is stopped.
    fn wait_for_bookmark(&mut self) -> io::Result<bool> {
        let mut is_told = false;
        while self.shelf.is_behind() && !self.stream.is_device() {
            if *self.stop.borrow() || self.gauge.is_closed() {
                return Ok(false);
            }
            if !std::mem::replace(&mut is_told, true) {
                self.send(Delivery::Notice(Notice::NoBookmark))?;
            }
            self.hear_gauge(POLL_PERIOD)?;
            self.write_bookmark(self.stream.is_file());
        }
        Ok(true)
    }
}

/// Whether the reserve has copies of reads that are no longer behind the pending one in the input.
fn lacks_copies(stream: &mut Stream, pending: &Pending, reserved: &[(Origin, Rows)]) -> bool {
    let digests = BTreeMap::from_iter(reserved.iter().map(|(origin, _)| (origin.key, origin.digest)));
    let Ok(bytes) = stream.peek_all() else { return false };
    let mut reads = bytes.get(pending.length..).unwrap_or_default().chunks(PEEK_BYTES_MAX);
    keys_behind(pending.origin).map_while(|key| digests.get(&key)).any(|&copy| {
        // More may have come since the last one was copied.
        let read = reads.next().unwrap_or_default();
        (1..=read.len()).rev().all(|length| digest(&[&read[..length]]) != copy)
    })
}

/// The keys of the copies of the reads behind this one.
fn keys_behind(origin: Origin) -> impl Iterator<Item = Key> {
    (1..=COPIES_MAX).filter_map(move |count| match origin.key {
        Key::Lines(key) => Some(Key::Lines(key.wrapping_add(count))),
        Key::Packet(_) => None,
    })
}

fn new_origin(bytes: &[u8]) -> Origin {
    Origin { key: Key::Lines(rand::random()), digest: digest(&[bytes]), is_repeat: false }
}

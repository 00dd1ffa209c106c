//! Values from standard input. A gauge that starts again on the same input goes on exactly where the last one was.
//!
//! Each read is looked at, written down in the spool, stored, and only then taken from the input. What is written
//! down is the header in force and the beginning of an unfinished row, both before and after that read. At the next
//! start, the input itself shows which of the two holds.

mod stream;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};

use self::stream::Stream;
use super::source::{AHEAD_MAX, Delivery, INPUT_BYTES_MAX, Key, Message, Origin, Rows, digest};
use super::spool::records;
use super::{BadInput, Columns};

pub(super) const FILE: &str = "input";
/// How often a reader that waits sees whether it should stop.
const POLL_PERIOD: Duration = Duration::from_millis(100);
/// How long lines are left in the input while the gauge does not store them. After that it is read on into
/// memory, or later lines would get the time at which the gauge came to them.
const STORE_PATIENCE: Duration = Duration::from_secs(5);

struct Lines {
    stream: Stream,
    spool: PathBuf,
    bookmark: Bookmark,
    gauge: mpsc::Sender<Delivery>,
    /// The weight of the messages that are not stored yet, and where the gauge reports those that are.
    ahead: usize,
    stored: (std::sync::mpsc::Sender<usize>, std::sync::mpsc::Receiver<usize>),
    has_let_go: Arc<AtomicBool>,
}

#[derive(Serialize, Deserialize)]
struct Bookmark {
    stream: String,
    /// Of a regular file, when the gauge began to read it.
    version: Option<String>,
    /// The columns that the gauge was started with.
    given: Columns,
    place: Place,
    /// The read that is being stored.
    pending: Option<Pending>,
}

#[derive(Serialize, Deserialize)]
struct Pending {
    origin: Origin,
    length: usize,
    after: Place,
}

/// What the input so far means for what follows.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Place {
    columns: Columns,
    /// The beginning of a line, of which at most one byte too many is kept.
    #[serde(with = "hex")]
    partial: Vec<u8>,
    /// Whether a part of that line may be missing.
    is_torn: bool,
    is_after_return: bool,
    lines: u64,
    position: u64,
}

pub(super) fn spawn(
    input: File,
    columns: Columns,
    spool: &Path,
    gauge: mpsc::Sender<Delivery>,
    stop: watch::Receiver<bool>,
) -> io::Result<Arc<AtomicBool>> {
    let mut stream = Stream::new(input, spool)?;
    let bookmark = Bookmark::resume(
        records::read_or_forget(&spool.join(FILE))?.into_iter().next(),
        &mut stream,
        columns,
    )?;
    let (has_let_go, stored) = (Arc::<AtomicBool>::default(), std::sync::mpsc::channel());
    let mut lines = Lines {
        stream,
        spool: spool.into(),
        bookmark,
        gauge,
        ahead: 0,
        stored,
        has_let_go: has_let_go.clone(),
    };
    thread::spawn(move || {
        if let Err(error) = lines.run(&stop) {
            lines.gauge.blocking_send(Delivery::Failed(error.to_string())).ok();
        }
    });
    Ok(has_let_go)
}

impl Lines {
    fn run(&mut self, stop: &watch::Receiver<bool>) -> io::Result<()> {
        // A pipe usually ends with its reader, so what is in it at a stop is still taken.
        let mut left = None;
        loop {
            if left.is_none() && *stop.borrow() {
                left = Some(self.stream.queued_bytes());
            }
            if left == Some(0) || self.gauge.is_closed() {
                return Ok(());
            }
            let Some(mut bytes) = self.stream.peek(POLL_PERIOD)? else {
                left = left.and(Some(0));
                continue;
            };
            let origin = match self.bookmark.pending.take() {
                Some(Pending { origin, length, .. }) => {
                    bytes.truncate(length);
                    Origin { is_repeat: true, ..origin }
                }
                None => {
                    Origin { key: Key::Lines(rand::random()), digest: digest(&[&bytes]), is_repeat: false }
                }
            };
            self.deliver(&bytes, origin)?;
            if bytes.is_empty() {
                // Whatever is written to a named pipe next is a new input. But the logger on a port that was
                // unplugged goes on under its header, and a file's place is needed until its rows are saved.
                if self.stream.can_peek() && !self.stream.is_file() {
                    fs::remove_file(self.spool.join(FILE)).ok();
                }
                return Ok(());
            }
            left = left.map(|left: usize| left.saturating_sub(bytes.len()));
        }
    }

    /// No bytes mean that the input has ended.
    fn deliver(&mut self, bytes: &[u8], origin: Origin) -> io::Result<()> {
        let mut after = self.bookmark.place.clone();
        let rows = if bytes.is_empty() { after.end(self.stream.is_file()) } else { after.read(bytes) };
        if self.stream.is_file() {
            after.position += bytes.len() as u64;
        }
        let has_header = !after.columns.are_like(&self.bookmark.place.columns);
        self.stream.begin_read(&self.spool);
        self.bookmark.pending = Some(Pending { origin, length: bytes.len(), after: after.clone() });
        self.write_bookmark(false);

        if !rows.samples.is_empty() || !rows.skipped.is_empty() {
            let (weight, report) = (rows.weight(), self.stored.0.clone());
            let is_past = move |key| matches!(key, Key::Lines(_)) && key != origin.key;
            let stored = Box::new(move || _ = report.send(weight));
            let message = Message { origin: Some(origin), rows, stored };
            for delivery in [Delivery::Forget(Box::new(is_past)), Delivery::Message(message)] {
                self.gauge.blocking_send(delivery).map_err(|_| io::ErrorKind::BrokenPipe)?;
            }
            self.wait_for_gauge(weight)?;
        }
        self.stream.consume(bytes.len())?;
        (self.bookmark.place, self.bookmark.pending) = (after, None);
        // A logger on a serial port may outlast a power cut here, and does not print its header again.
        self.write_bookmark(has_header && !self.stream.is_unbroken);
        Ok(())
    }

    /// Waits until the newest message is stored, or until reading on is the lesser risk.
    fn wait_for_gauge(&mut self, weight: usize) -> io::Result<()> {
        self.ahead += weight;
        self.ahead -= self.stored.1.try_iter().sum::<usize>();
        let may_leave = self.stream.can_peek() && self.ahead == weight;
        self.has_let_go.store(!may_leave, Ordering::Relaxed);
        let until = Instant::now() + if may_leave { STORE_PATIENCE } else { Duration::ZERO };
        while self.ahead > 0 && (self.stream.is_file() || self.ahead >= AHEAD_MAX || Instant::now() < until) {
            let is_gone = self.gauge.is_closed();
            match self.stored.1.recv_timeout(POLL_PERIOD) {
                Ok(weight) => self.ahead -= weight,
                Err(_) if is_gone => return Err(io::ErrorKind::BrokenPipe.into()),
                Err(_) => {}
            }
        }
        self.has_let_go.store(self.ahead > 0, Ordering::Relaxed);
        Ok(())
    }

    /// It is written in place, which a full disk allows. If even that fails, an old one must not be believed.
    fn write_bookmark(&self, sync: bool) {
        let write = || {
            let file =
                File::options().write(true).create(true).truncate(false).open(self.spool.join(FILE))?;
            file.write_all_at(&records::encode([&self.bookmark])?, 0)?;
            if sync {
                file.sync_data()?;
                File::open(&self.spool)?.sync_all()?;
            }
            io::Result::Ok(())
        };
        write().or_else(|_| fs::remove_file(self.spool.join(FILE))).ok();
    }
}

impl Bookmark {
    /// Where to begin: at the last gauge's place if it read this very input, and else afresh.
    fn resume(last: Option<Self>, stream: &mut Stream, given: Columns) -> io::Result<Self> {
        let mut position = stream.position()?;
        let place = Place { columns: given.clone(), position, ..Place::default() };
        let fresh =
            Self { stream: stream.name.clone(), version: stream.version()?, given, place, pending: None };
        let Some(mut last) = last.filter(|last| last.stream == fresh.stream) else { return Ok(fresh) };
        // A shell opens a file at its beginning for each start.
        let is_same_file = fresh.version.is_some() && last.version == fresh.version;
        if is_same_file && last.given == fresh.given && position < last.place.position {
            position = stream.seek(last.place.position)?;
        }
        if let Some(pending) = last.pending.take() {
            let next = if stream.can_peek() { stream.peek(Duration::ZERO)? } else { None };
            let is_same = |next: Vec<u8>| match pending.length {
                0 => next.is_empty(),
                length => next.get(..length).is_some_and(|next| digest(&[next]) == pending.origin.digest),
            };
            let taken = stream.taken_bytes();
            if taken == 0 && position == last.place.position && next.is_some_and(is_same) {
                last.pending = Some(pending);
            } else {
                if taken > 0 && taken < pending.length && stream.is_unbroken {
                    stream.consume(pending.length - taken)?;
                }
                last.place = pending.after;
            }
        }
        if position != last.place.position {
            return Ok(fresh);
        }
        if last.given != fresh.given {
            (last.place.columns, last.given) = (fresh.given.clone(), fresh.given);
        }
        last.place.is_torn |= !stream.is_unbroken && last.pending.is_none() && !last.place.partial.is_empty();
        Ok(last)
    }
}

impl Place {
    /// A line ends at a newline, at a carriage return, or at both.
    fn read(&mut self, bytes: &[u8]) -> Rows {
        let mut rows = Rows::default();
        for &byte in bytes {
            match byte {
                b'\n' if self.is_after_return => {}
                b'\n' | b'\r' => self.end_line(&mut rows, None),
                _ if self.partial.len() > INPUT_BYTES_MAX => {}
                _ => self.partial.push(byte),
            }
            self.is_after_return = byte == b'\r';
        }
        rows
    }

    /// A regular file is whole. But a pipe also ends if its logger dies, and what is left of `12.5` may be `1`.
    fn end(&mut self, is_file: bool) -> Rows {
        // A comment holds no value, and SenML shows its own end.
        let is_whole = is_file || matches!(self.partial.trim_ascii().first(), None | Some(b'#' | b'['));
        let mut rows = Rows::default();
        self.end_line(&mut rows, (!is_whole).then_some(BadInput::CutShort));
        rows
    }

    fn end_line(&mut self, rows: &mut Rows, doubt: Option<BadInput>) {
        self.lines += 1;
        let (line, place) = (std::mem::take(&mut self.partial), format!("line {}", self.lines));
        match std::mem::take(&mut self.is_torn).then_some(BadInput::Torn).or(doubt) {
            Some(why) => rows.skip(&place, why),
            None => rows.read(&line, &mut self.columns, &place),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If it passed for a new input, the rows before a bad sector would be logged again at every start.
    #[test]
    fn a_file_that_cannot_be_read_through_is_not_taken_for_a_new_one() {
        let folder = tempfile::tempdir().unwrap();
        // Every read fails, since it is open for writing only.
        let file = File::create(folder.path().join("rows.csv")).unwrap();
        file.write_all_at(b"1\n", 0).unwrap();
        let mut stream = Stream::new(file, folder.path()).unwrap();
        assert!(Bookmark::resume(None, &mut stream, Columns::default()).is_err());
    }
}

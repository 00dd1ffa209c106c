//! Moves a stream's bytes through the intake to the gauge.
//!
//! A read usually waits until the one before it is stored. If that takes long, the stream is read on, or its rows would
//! get the time at which the gauge came to them. Once the intake is full too, a pipe holds its logger back. A port
//! cannot, so its bytes are then dropped and counted.

use std::io::{self, ErrorKind, Read as _};
use std::path::Path;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use jiff::Timestamp;
use rustix::io::Errno;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::intake::{About, Intake, Joint, PAGE_READ_BYTES, Read};
use super::named_pipe::NamedPipe;
use super::reads::Reads;
use super::stream::Stream;
use super::unread::Unread;
use super::{Outlet, about};
use crate::decode::BadInput;
use crate::delivery::{AHEAD_MAX, Delivery, Message, Progress, Rows, Saved};
use crate::{Notice, blocking, now_ms};

/// The least and the most that one read asks for. It asks for more while a long record is coming.
const READ_BYTES: (usize, usize) = (PAGE_READ_BYTES, 64 << 10);
/// How long a stream is left unread while the gauge stores nothing.
const STORE_PATIENCE: Duration = Duration::from_millis(200);
/// How often a silent stream is looked at, which shows that its next row has not waited.
const LOOK_PERIOD: Duration = Duration::from_secs(2);
/// How long a pipe's first row waits for a second, if that might show it to be cut. Gauges report every 2 s by default.
const SECOND_ROW_PATIENCE: Duration = Duration::from_secs(3);
const REOPEN_PAUSE: Duration = Duration::from_millis(500);

pub(super) struct Pump {
    intake: Intake,
    reads: Reads,
    outlet: Outlet,
    /// Since when some read has been waiting to be stored.
    busy_since: Instant,
    syncing: Option<JoinHandle<()>>,
    is_synced: bool,
    /// How many of a port's bytes have been dropped, and since when.
    dropped: Option<(usize, Timestamp)>,
    /// Whether the input still held bytes at the stop.
    has_left_bytes: bool,
}

impl Pump {
    /// Delivers the reads that the last gauge did not store.
    pub(super) async fn resume(folder: &Path, mut reads: Reads, outlet: Outlet) -> Self {
        let (folder, Saved { spool, reads: stored, .. }) = (folder.to_owned(), reads.saved.clone());
        let (intake, found, first);
        (intake, found, first, reads) = blocking(move || {
            let ((intake, found, outcome), mut rows) =
                (Intake::open(&folder, spool, stored), Rows::default());
            if let Err(error) = outcome {
                Unread::put_aside(&intake.path, stored);
                reads.name_hole(&error.to_string(), &mut rows);
            }
            let mut first =
                Vec::from_iter(Unread::all(&folder).iter().filter_map(|it| it.retry(&intake, &reads)));
            first.extend((!rows.skipped.is_empty()).then(|| Message::new(rows, Progress::default())));
            (intake, found, first, reads)
        })
        .await;
        for message in first {
            outlet.send(Delivery::Message(message)).await;
        }
        for read in found {
            outlet.send(Delivery::Message(reads.decode(read, None))).await;
        }
        Self {
            intake,
            reads,
            outlet,
            busy_since: Instant::now(),
            syncing: None,
            is_synced: false,
            dropped: None,
            has_left_bytes: false,
        }
    }

    /// Waits until all is stored, and gives what the spool then has. `None` if the gauge is stopped first.
    pub(super) async fn finish(mut self) -> Option<Saved> {
        self.tell_dropped().await;
        if !self.has_left_bytes {
            self.outlet.send(Delivery::Closed).await;
        }
        self.outlet.unless_stopped(self.outlet.ahead_at_most(0)).await;
        if timeout(STORE_PATIENCE, self.outlet.ahead_at_most(0)).await.is_err() {
            blocking(self.intake.syncer()).await;
            return None;
        }
        self.with_intake(Intake::rewind).await;
        Some(self.reads.saved)
    }

    pub(super) async fn read_to_end(
        mut self,
        streams: Vec<Stream>,
        named: Option<NamedPipe>,
    ) -> io::Result<()> {
        let outcome = self.pump(streams, named).await;
        self.has_left_bytes |= outcome.is_err();
        self.finish().await;
        outcome
    }

    pub(super) async fn read_port(mut self, path: &Path, baud: Option<u32>) -> io::Result<()> {
        let mut told = String::new();
        loop {
            let port = path.to_owned();
            let why = match blocking(move || Stream::open_port(&port, baud)).await {
                Ok(port) => {
                    told.clear();
                    self.pump(vec![port], None)
                        .await
                        .map_or_else(|error| error.to_string(), |()| "it has hung up".into())
                }
                Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOTTY | Errno::INVAL)) => {
                    return Err(about(path)(io::Error::other(
                        "it is no serial port, or does not have that speed",
                    )));
                }
                Err(error) => error.to_string(),
            };
            if !self.outlet.is_stopped() && why != told {
                self.outlet.tell(Notice::Absent(path.into(), why.clone())).await;
                told = why;
            }
            if self.outlet.unless_stopped(sleep(REOPEN_PAUSE)).await.is_none() {
                self.finish().await;
                return Ok(());
            }
        }
    }

    /// Of several streams, an earlier one is read first.
    async fn pump(&mut self, mut streams: Vec<Stream>, mut named: Option<NamedPipe>) -> io::Result<()> {
        let outlet = self.outlet.clone();
        loop {
            outlet
                .unless_stopped(timeout_at(self.busy_since + STORE_PATIENCE, outlet.ahead_at_most(0)))
                .await;
            self.tend_intake().await;
            let is_due = |named: &&mut NamedPipe| named.look_at <= Instant::now();
            if let Some(named) =
                named.as_mut().filter(is_due).filter(|_| !streams.iter().any(Stream::is_ready))
            {
                named.look(&mut streams).await?;
            }
            for stream in &mut streams {
                let input = stream.id;
                stream.begin_watch(|| self.reads.watched_ms(input));
                stream.look();
            }
            let look_at = named.as_ref().map_or_else(|| Instant::now() + LOOK_PERIOD, |named| named.look_at);
            let Some(ready) = outlet.unless_stopped(self.wait_for(&mut streams, look_at)).await else {
                break;
            };
            let Some(stream) = ready?.map(|nth| &mut streams[nth]) else { continue };
            if named.is_some() && stream.queued_bytes() == 0 {
                stream.outlast_writers()?;
                continue;
            }
            let cannot_wait = stream.is_device;
            let length =
                if outlet.ahead() < AHEAD_MAX { self.read(stream, cannot_wait).await } else { Ok(None) };
            match length {
                Ok(Some(0)) => return Ok(()),
                Ok(Some(_)) if named.is_some() => stream.outlast_writers()?,
                Ok(Some(_)) => {}
                Ok(None) if stream.is_port => self.drop_bytes(stream)?,
                Ok(None) => _ = outlet.unless_stopped(timeout(REOPEN_PAUSE, outlet.ahead_at_most(0))).await,
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Err(error) => return Err(error),
            }
        }
        // A pipe usually ends with its reader, so what is in it at a stop is still taken.
        for stream in &mut streams {
            let mut left = stream.queued_bytes();
            while left > 0 && stream.is_ready() {
                stream.readable().await?;
                let Some(length @ 1..) = self.read(stream, true).await? else { break };
                left = left.saturating_sub(length);
            }
            stream.look();
            self.has_left_bytes |= stream.queued_bytes() > 0;
            if let Some(message) = self.reads.end_watch(stream.id, stream.watched_ms()) {
                self.outlet.send(Delivery::Message(message)).await;
            }
        }
        Ok(())
    }

    /// Reads that are long in being stored are synced meanwhile. This must not be cancelled.
    async fn tend_intake(&mut self) {
        if self.outlet.ahead() == 0 {
            if !self.intake.is_rewound() {
                self.with_intake(Intake::rewind).await;
            }
            self.is_synced = true;
        } else if !self.is_synced && self.syncing.as_ref().is_none_or(JoinHandle::is_finished) {
            self.syncing = Some(tokio::spawn(blocking(self.intake.syncer())));
            self.is_synced = true;
        }
    }

    /// Which stream can be read, or `None` if something else is due first.
    async fn wait_for(&self, streams: &mut [Stream], look_at: Instant) -> io::Result<Option<usize>> {
        let mut any = FuturesUnordered::from_iter(streams.iter_mut().map(Stream::readable));
        tokio::select! {
            biased;
            () = self.outlet.ahead_at_most(0), if self.intake.is_used() => return Ok(None),
            Some(ready) = any.next() => ready?,
            () = sleep(STORE_PATIENCE), if !self.is_synced => return Ok(None),
            () = sleep_until(look_at) => return Ok(None),
        }
        drop(any);
        Ok(streams.iter().position(Stream::is_ready))
    }

    async fn with_intake<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Intake) -> T + Send + 'static,
    ) -> T {
        let mut intake = self.intake.clone();
        let done;
        (done, self.intake) = blocking(move || (work(&mut intake), intake)).await;
        done
    }

    /// `None` if the intake has no room for so many bytes.
    async fn fill(
        &mut self,
        stream: &mut Stream,
        length: usize,
        cannot_wait: bool,
        serial: u64,
    ) -> Option<io::Result<Read>> {
        let (input, (arrival, length)) = (stream.input.clone(), stream.next_arrival(length));
        let about = About { serial, ..self.reads.next(stream.id, stream.joint, arrival) };
        let fill = move |intake: &mut Intake| {
            let slot = intake.slot(length, cannot_wait)?;
            Some(intake.fill(slot, &input, about))
        };
        Some(self.with_intake(fill).await?.inspect(|read| stream.note_read(read.bytes.len())))
    }

    /// Gives the read's length, or `None` if the intake has no room for one.
    async fn read(&mut self, stream: &mut Stream, cannot_wait: bool) -> io::Result<Option<usize>> {
        let wanted =
            self.reads.begun_bytes().clamp(READ_BYTES.0, READ_BYTES.1).next_multiple_of(READ_BYTES.0);
        let Some(mut read) =
            self.fill(stream, wanted, cannot_wait, self.reads.saved.reads).await.transpose()?
        else {
            return Ok(None);
        };
        stream.joint = Joint::Nothing;
        // Each message parses and stores all of an unfinished record, so a long one may double before the next.
        let (begun, deadline) = (self.reads.begun_bytes(), Instant::now() + STORE_PATIENCE);
        while (READ_BYTES.1..2 * begun).contains(&self.reads.begun_bytes())
            && let Some(next) = self.read_behind(&read, stream, deadline).await
        {
            self.reads.hold(std::mem::replace(&mut read, next));
        }
        let (mut later, deadline) = (Vec::new(), Instant::now() + SECOND_ROW_PATIENCE);
        while self.reads.needs_more_behind(&read) {
            if later.is_empty() && !stream.is_ready() {
                self.syncing = Some(tokio::spawn(blocking(self.intake.syncer())));
            }
            let Some(next) = self.read_behind(later.last().unwrap_or(&read), stream, deadline).await else {
                break;
            };
            self.reads.foreseen.extend(&next.bytes);
            later.push(next);
        }
        if self.outlet.ahead() == 0 {
            self.busy_since = Instant::now();
        }
        self.is_synced = false;
        self.tell_dropped().await;
        let length = later.last().unwrap_or(&read).bytes.len();
        for read in std::iter::once(read).chain(later) {
            self.outlet.send(Delivery::Message(self.reads.decode(read, stream.watched_ms()))).await;
        }
        Ok(Some(length))
    }

    /// The read that goes on from `last`, if it comes in time and has room.
    async fn read_behind(&mut self, last: &Read, stream: &mut Stream, deadline: Instant) -> Option<Read> {
        if last.bytes.is_empty() || last.about.joint != Joint::Nothing {
            return None;
        }
        if !stream.is_ready() {
            self.outlet.unless_stopped(timeout_at(deadline, stream.readable())).await?.ok()?.ok()?;
        }
        self.fill(stream, READ_BYTES.1, false, last.about.serial + 1).await?.ok()
    }

    /// If the kernel dropped them, nothing would show where, and the halves of two rows would pass for one.
    fn drop_bytes(&mut self, stream: &mut Stream) -> io::Result<()> {
        let length @ 1.. = (&*stream.input).read(&mut [0; READ_BYTES.0])? else {
            return Err(ErrorKind::UnexpectedEof.into());
        };
        self.dropped.get_or_insert((0, Timestamp::now())).0 += length;
        stream.note_read(length);
        stream.joint = Joint::WithinRow;
        Ok(())
    }

    async fn tell_dropped(&mut self) {
        if let Some((bytes, since)) = self.dropped.take() {
            let (mut rows, what) =
                (Rows::default(), format!("{bytes} bytes from {since:.0} to {:.0}", Timestamp::now()));
            rows.skip(&what, BadInput::Dropped, what.as_bytes(), now_ms());
            let message = Message { has_gap: true, ..Message::new(rows, Progress::default()) };
            self.outlet.send(Delivery::Message(message)).await;
        }
    }
}

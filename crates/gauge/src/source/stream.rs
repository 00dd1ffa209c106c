//! Pipes, sockets and serial ports: inputs that give each byte once.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::ioctl_fionread;
use rustix::pipe::fcntl_getpipe_size;
use rustix::termios::{ControlModes, OptionalActions, isatty, tcgetattr, tcgetsid, tcsetattr};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::Instant;

use super::cursor::{Identity, boot, input_id, modified};
use super::intake::Joint;
use super::name_of;
use crate::watch::{Arrival, LOOK_PERIOD, Watch};

/// A port that is silent for this long after it was opened is between two rows. An adapter may hold bytes back for half of it.
const QUIET_MIN: Duration = Duration::from_millis(500);

/// How long a writer that has waited for a reader, or for room, may take to write what it had in hand.
const WRITER_PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Stream {
    /// Dropped before the input is closed. A device such as `/dev/null` has none, and is always ready.
    readiness: Option<AsyncFd<RawFd>>,
    pub(super) input: Arc<File>,
    /// What tells this input from any other.
    pub(super) id: u64,
    /// Whether it has next to no room for what is left in it.
    pub(super) is_device: bool,
    /// Whether it is a serial port, which drops what it has no room for. A pseudo-terminal does not.
    pub(super) is_port: bool,
    /// What lies before its next byte.
    pub(super) joint: Joint,
    opened_at: Instant,
    pub(super) is_named_pipe: bool,
    /// When a writer may have been let go on, whose rows are then of any time since the last look.
    pub(super) freed_at: Option<Watch>,
    /// `None` until the spool has been asked.
    pub(super) watch: Option<Watch>,
    /// So many of its next bytes came while nobody looked.
    waiting: Option<(usize, Arrival)>,
}

impl Stream {
    pub(super) fn new(input: File) -> io::Result<Self> {
        let (path, kind) = (name_of(&input), input.metadata()?.file_type());
        let is_device = !kind.is_fifo() && !kind.is_socket();
        let is_pseudo = path.as_ref().is_some_and(|path| path.starts_with("/dev/pts"));
        let is_named_pipe = kind.is_fifo() && path.as_ref().is_some_and(|path| path.is_absolute());
        let opened = if is_device { Joint::PortOpened } else { Joint::PipeOpened };
        let (id, joint) = match path {
            // Somebody is typing, and expects each run to begin afresh.
            Some(_) if is_pseudo && tcgetsid(&input).is_ok() => (rand::random(), opened),
            Some(path) if path.is_absolute() => (input_id(&path.to_string_lossy()), opened),
            // A name such as `pipe:[1234]` may be given to another after the next boot.
            Some(path) => (input_id(&format!("{} {}", path.display(), boot())), Joint::Nothing),
            None => (rand::random(), opened),
        };
        #[expect(unsafe_code, reason = "Tokio has no safe way to wait for a terminal")]
        // SAFETY: The stream owns both, never replaces the input, and drops it last.
        let readiness =
            unsafe { AsyncFd::register_with_interest(input.as_raw_fd(), Interest::READABLE) }.ok();
        let is_port = isatty(&input) && !is_pseudo;
        Ok(Self {
            readiness,
            input: input.into(),
            id,
            is_device,
            is_port,
            joint,
            opened_at: Instant::now(),
            is_named_pipe,
            freed_at: is_named_pipe.then(|| Watch::of_process().unwrap_or_else(Watch::now)),
            watch: None,
            waiting: None,
        })
    }

    /// Opens a port so that it passes on every byte and echoes none. Its parity and stop bits stay as they are.
    pub(super) fn open_port(path: &Path, baud: Option<u32>) -> io::Result<Self> {
        let flags = OFlags::RDONLY | OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let port = rustix::fs::open(path, flags, Mode::empty())?;
        let mut settings = tcgetattr(&port)?;
        let framing = settings.control_modes;
        settings.make_raw();
        settings.control_modes = framing | ControlModes::CLOCAL | ControlModes::CREAD;
        if let Some(baud) = baud {
            settings.set_speed(baud)?;
        }
        tcsetattr(&port, OptionalActions::Now, &settings)?;
        // A port keeps nothing while it is closed.
        Self::new(port.into()).map(|port| Self { watch: port.is_port.then(Watch::now), ..port })
    }

    /// Gives the watch, if the stream is seen to hold nothing.
    pub(super) fn keep_watch(&mut self) -> Option<Watch> {
        let now = Watch::now();
        if self.is_ready() || self.may_be_held(now) {
            return None;
        }
        (self.watch, self.waiting) = (Some(now), None);
        self.watch
    }

    /// Whether what is written at this time may have waited in its writer.
    pub(super) fn may_be_held(&self, written: Watch) -> bool {
        self.freed_at.is_some_and(|freed_at| written.since(freed_at) < WRITER_PATIENCE)
    }

    /// How soon it wants its next look.
    pub(super) fn look_period(&self) -> Duration {
        if self.watch.is_some_and(Watch::is_kept) { LOOK_PERIOD } else { WRITER_PATIENCE / 8 }
    }

    /// The arrival of the next read of up to `length` bytes, and how many may share it.
    pub(super) fn next_arrival(&mut self, length: usize) -> (Arrival, usize) {
        let watch = self.watch.unwrap_or_default();
        if !watch.is_kept() {
            let watch = self.waiting.map_or(watch, |(_, arrival)| Watch::resume(Some(arrival.time_ms)));
            // In this order, a write in between can only have its row dated early.
            let (lapse, bytes) = (self.lapse(watch), self.queued_bytes());
            self.waiting = lapse.map(|arrival| (bytes, arrival));
            // Long writes can leave half of each page empty.
            if fcntl_getpipe_size(&self.input).is_ok_and(|size| bytes >= size / 2) {
                self.freed_at = Some(Watch::now());
            }
        }
        match &mut self.waiting {
            Some((bytes @ 1.., arrival)) => (arrival.next(length >= *bytes), length.min(*bytes)),
            _ => (Arrival::now(), length),
        }
    }

    /// Only a named pipe is sure to have the time of its last write. Any pipe has that of its making or of a read.
    fn lapse(&self, watch: Watch) -> Option<Arrival> {
        let Some(pipe) = self.input.metadata().ok().filter(|it| it.file_type().is_fifo()) else {
            return watch.lapse();
        };
        let made = Identity::of(&pipe).birth().map(Watch::of_file).unwrap_or_default();
        let watch = watch.max(made).or(Watch::of_file((pipe.atime(), pipe.atime_nsec())));
        let written = Watch::of_file(modified(&pipe));
        if self.is_named_pipe && !self.may_be_held(written) {
            watch.lapse_until(written)
        } else {
            watch.lapse()
        }
    }

    /// Notes a read of so many bytes, for which [`Self::next_arrival`] was `asked` at that time.
    pub(super) fn note_read(&mut self, length: usize, asked: Watch) {
        let held = self.waiting.filter(|_| self.may_be_held(asked));
        self.watch = Some(held.map_or(asked, |(_, arrival)| Watch::resume(Some(arrival.last().time_ms))));
        self.waiting =
            self.waiting.filter(|it| it.0 > length).map(|(bytes, arrival)| (bytes - length, arrival));
    }

    /// Returns once a read would not wait. The input may be shared, so it is not made non-blocking.
    pub(super) async fn readable(&mut self) -> io::Result<()> {
        while !self.is_ready() {
            match &self.readiness {
                Some(readiness) => readiness.readable().await?.clear_ready(),
                None => tokio::time::sleep(QUIET_MIN / 10).await,
            }
        }
        // Unless it is set to raw, a port shows no byte of a line before the last.
        if self.is_port
            && self.joint == Joint::PortOpened
            && self.opened_at.elapsed() < QUIET_MIN + self.sending_time()
        {
            self.joint = Joint::WithinRow;
        }
        Ok(())
    }

    pub(super) fn is_ready(&self) -> bool {
        poll(&mut [PollFd::new(&self.input, PollFlags::IN)], Some(&Timespec::default()))
            .is_ok_and(|count| count > 0)
    }

    /// The bytes that have come, and might be lost if they were left.
    pub(super) fn queued_bytes(&self) -> usize {
        ioctl_fionread(&self.input).unwrap_or(0) as usize
    }

    /// How long those bytes took on a serial port's wire, at the most bits that a character can have.
    fn sending_time(&self) -> Duration {
        let baud = tcgetattr(&self.input).map_or(0, |port| port.output_speed());
        Duration::from_secs(12 * self.queued_bytes() as u64).checked_div(baud).unwrap_or_default()
    }
}

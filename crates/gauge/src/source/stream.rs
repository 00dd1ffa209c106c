//! Pipes, sockets and serial ports: inputs that give each byte once.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::ioctl_fionread;
use rustix::termios::{ControlModes, OptionalActions, isatty, tcgetattr, tcgetsid, tcsetattr};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::Instant;

use super::cursor::{Identity, boot, input_id, modified};
use super::intake::Joint;
use super::name_of;
use crate::watch::{Arrival, Watch};

/// A port that is silent for this long after it was opened is between two rows. An adapter may hold bytes back for half of it.
const QUIET_MIN: Duration = Duration::from_millis(500);

/// How long a writer that has waited for a named pipe to be opened may take to write.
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
    /// Whether it is a named pipe that outlasts its writers, and so keeps its watch from start to start.
    pub(super) is_followed: bool,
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
            is_followed: false,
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
        if self.is_ready() || self.may_free_writer() {
            return None;
        }
        (self.watch, self.waiting) = (Some(now), None);
        self.watch
    }

    /// A named pipe's writer waits with its row until a reader has come, and only then writes.
    fn may_free_writer(&self) -> bool {
        self.is_followed && self.joint == Joint::PipeOpened && self.opened_at.elapsed() < WRITER_PATIENCE
    }

    /// The arrival of the next read, and how many bytes may share it.
    pub(super) fn next_arrival(&mut self) -> (Arrival, usize) {
        let watch = self.watch.unwrap_or_default();
        if !watch.is_kept() {
            // A named pipe has the time of its last write. Any other may keep that of its making.
            let (bytes, pipe) = (self.queued_bytes(), self.input.metadata().ok());
            let written = pipe.filter(|it| it.file_type().is_fifo()).and_then(|pipe| {
                let written = Some(Watch::of_file(modified(&pipe)));
                let born = Identity::of(&pipe).birth().map(|born| (Watch::of_file(born), false));
                written
                    .filter(|it| it.lapse().is_some() || !self.may_free_writer())
                    .map(|it| (it, true))
                    .or(born)
            });
            let is_named = name_of(&self.input).is_some_and(|name| name.is_absolute());
            let (written, is_last_write) = written.unwrap_or_default();
            let lapse = self.waiting.map(|it| it.1).or(watch.lapse_of(written, is_named && is_last_write));
            self.waiting = lapse.map(|arrival| (bytes, arrival));
        }
        match &mut self.waiting {
            Some((bytes @ 1.., arrival)) => (arrival.next(), *bytes),
            _ => (Arrival::now(), usize::MAX),
        }
    }

    /// Notes a read of so many bytes, for which [`Self::next_arrival`] was `asked` at that time.
    pub(super) fn note_read(&mut self, length: usize, asked: Watch) {
        self.watch = Some(asked);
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

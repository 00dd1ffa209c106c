//! Pipes, sockets and serial ports: inputs that give each byte once.

use std::fs::{File, TryLockError};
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

use super::cursor::{boot, input_id};
use super::intake::Joint;
use super::name_of;
use super::watch::Watch;
use crate::arrival::{Age, Arrival};
use crate::now_ms;

/// A port that is silent for this long after it was opened is between two rows. An adapter may hold bytes back for half of it.
const QUIET_MIN: Duration = Duration::from_millis(500);

/// A terminal or socket that counts so many bytes may have more behind them. A socket's room goes by its writes.
const COUNTED_MIN: usize = 256;

/// How often a lock is tried, since a gauge that has just been killed may still hold it, and the pause before each try.
const LOCK_TRIES: (u32, Duration) = (20, Duration::from_millis(50));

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
    is_named_pipe: bool,
    /// `None` until the spool has been asked.
    watch: Option<Watch>,
    /// An opening of a named pipe or port that is the gauge's own, and is locked.
    lock: Option<File>,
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
            watch: None,
            lock: None,
        })
    }

    /// Opens a port so that it passes on every byte and echoes none. Its parity and stop bits stay as they are.
    pub(super) fn open_port(path: &Path, baud: Option<u32>) -> io::Result<Self> {
        let flags = OFlags::RDONLY | OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let port = rustix::fs::open(path, flags, Mode::empty())?;
        let mut settings = tcgetattr(&port)?;
        let lock = lock(port.try_clone()?.into())?;
        let framing = settings.control_modes;
        settings.make_raw();
        settings.control_modes = framing | ControlModes::CLOCAL | ControlModes::CREAD;
        if let Some(baud) = baud {
            settings.set_speed(baud)?;
        }
        tcsetattr(&port, OptionalActions::Now, &settings)?;
        let port = Self::new(port.into())?;
        // A port keeps nothing while it is closed.
        Ok(Self { watch: port.is_port.then(|| Watch::since(now_ms())), lock: Some(lock), ..port })
    }

    /// Keeps other gauges from a named pipe, where each would take the other's rows.
    pub(super) fn locked(mut self) -> io::Result<Self> {
        // Standard input's own opening may outlast the gauge, and its lock with it.
        if self.is_named_pipe
            && let Ok(own) = self.open_again()
        {
            self.lock = Some(lock(own)?);
        }
        Ok(self)
    }

    /// Opens a named pipe anew if it is empty and its last writer has gone, who may have died in the middle of a row.
    pub(super) fn outlast_writers(&mut self) -> io::Result<()> {
        if self.is_ready() && self.queued_bytes() == 0 {
            *self = Self { id: self.id, lock: self.lock.take(), ..Self::new(self.open_again()?)? };
        }
        Ok(())
    }

    fn open_again(&self) -> io::Result<File> {
        open_now(Path::new(&format!("/proc/self/fd/{}", self.input.as_raw_fd())))
    }

    /// Takes over the last gauge's watch. With none, a pipe's or pseudo-terminal's bytes are no older than it is, and
    /// others count from now.
    pub(super) fn begin_watch(&mut self, watched_ms: impl FnOnce() -> Option<u64>) {
        let made_ms = || {
            let about = self.input.metadata().ok()?;
            let (seconds, nanoseconds) = match about.file_type().is_fifo() {
                true => (about.atime(), about.atime_nsec()),
                false if isatty(&self.input) && !self.is_port => (about.ctime(), about.ctime_nsec()),
                false => return None,
            };
            u64::try_from(seconds * 1_000 + nanoseconds / 1_000_000).ok()
        };
        self.watch =
            self.watch.or_else(|| Some(Watch::since(watched_ms().or_else(made_ms).unwrap_or_else(now_ms))));
    }

    /// Its next bytes came after this time.
    pub(super) fn watched_ms(&self) -> Option<u64> {
        self.watch.map(Watch::since_ms)
    }

    /// Counts the bytes that it holds now.
    pub(super) fn look(&mut self) {
        let (now_ms, bytes) = (now_ms(), self.queued_bytes());
        // Long writes can leave half of each page empty.
        let is_full =
            bytes > 0 && bytes >= fcntl_getpipe_size(&self.input).map_or(COUNTED_MIN, |size| size / 2);
        self.watch.iter_mut().for_each(|watch| watch.look(now_ms, bytes, is_full));
    }

    /// The arrival of the next read of up to `length` bytes, and how many may share it.
    pub(super) fn next_arrival(&mut self, length: usize) -> (Arrival, usize) {
        self.look();
        match self.watch.and_then(|watch| watch.late_bytes(now_ms())) {
            _ if self.is_named_pipe => (Arrival::now(Age::Stored), length),
            Some(bytes) => (Arrival::now(Age::Waited), length.min(bytes)),
            None => (Arrival::now(Age::Live), length),
        }
    }

    pub(super) fn note_read(&mut self, length: usize) {
        self.watch.iter_mut().for_each(|watch| watch.note_read(length));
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

/// Opens a pipe without waiting for a writer.
pub(super) fn open_now(path: &Path) -> io::Result<File> {
    Ok(rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?.into())
}

fn lock(input: File) -> io::Result<File> {
    for _ in 0..LOCK_TRIES.0 {
        match input.try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_TRIES.1),
            Ok(()) | Err(TryLockError::Error(_)) => return Ok(input),
        }
    }
    let why = "another program reads it, and each would take the other's rows: have both follow a file";
    Err(io::Error::new(io::ErrorKind::ResourceBusy, why))
}

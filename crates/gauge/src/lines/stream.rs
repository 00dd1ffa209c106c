//! Input that can be looked at before it is taken, so that a kill in between leaves it for the next start.

use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter, Read, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, splice, tee};
use rustix::termios::{isatty, tcgetattr, tcgetsid};

use super::page::Page;

/// The most that is looked at at once. Any pipe has room for it.
pub(super) const PEEK_BYTES_MAX: usize = 4096;
/// Twice the size that Linux gives a new pipe.
const MARKED_PIPE_BYTES: usize = 128 << 10;
/// The file in the spool that a pipe's bytes are moved into when they are taken. The kernel does that in one step,
/// so after a kill its length shows whether they were, even if the next bytes in the pipe look alike.
const TAKEN_FILE: &str = "input-taken";
/// The same for a socket, whose bytes are read into a [`Page`].
const RECEIVED_FILE: &str = "input-received";
/// The [`Page`] that holds a device's bytes from when they are looked at until they are taken.
const READ_FILE: &str = "input-read";

pub(super) struct Stream {
    input: File,
    kind: Kind,
    spool: PathBuf,
    taken: Option<File>,
    page: Option<(Page, PathBuf)>,
    /// What has been read from a device and not taken, by this gauge or the one before.
    pub(super) held: Vec<u8>,
    /// What tells this input from any other.
    pub(super) name: String,
    /// Whether it surely keeps what is written while no gauge runs. A port does not, and a named pipe may not.
    pub(super) is_unbroken: bool,
    /// Whether it is a serial port, which drops what comes while it is closed. A pseudo-terminal does not.
    pub(super) is_port: bool,
}

enum Kind {
    File,
    /// With a second pipe, into which the first one's bytes are copied.
    Pipe(PipeReader, PipeWriter),
    Socket,
    /// A terminal or a serial port, from which looking takes the bytes.
    Device,
}

impl Stream {
    pub(super) fn new(input: File, spool: &Path) -> io::Result<Self> {
        let kind = match input.metadata()?.file_type() {
            kind if kind.is_file() => Kind::File,
            kind if kind.is_fifo() => io::pipe().map(|(reader, writer)| Kind::Pipe(reader, writer))?,
            kind if kind.is_socket() => Kind::Socket,
            _ => Kind::Device,
        };
        let path = fs::read_link(format!("/proc/self/fd/{}", input.as_raw_fd())).ok();
        let is_port = isatty(&input) && !path.as_ref().is_some_and(|path| path.starts_with("/dev/pts"));
        let (name, is_unbroken) = match path {
            // Somebody is typing, and expects each run to begin afresh.
            Some(path) if path.starts_with("/dev/pts") && tcgetsid(&input).is_ok() => (None, false),
            Some(path) if path.is_absolute() => {
                (Some(path.display().to_string()), matches!(kind, Kind::File))
            }
            // A name such as `pipe:[1234]` may be given to another after the next boot.
            Some(path) => (boot().map(|boot| format!("{} {}", path.display(), boot.trim())), true),
            None => (None, false),
        };
        let name = name.unwrap_or_else(|| rand::random::<u64>().to_string());
        // Whatever the input is, since the disk may be full at the first start on a device.
        Page::open(&spool.join(READ_FILE)).ok();
        let (spool, held) = (spool.into(), Vec::new());
        let mut stream =
            Self { input, kind, spool, taken: None, page: None, held, name, is_unbroken, is_port };
        stream.open_files();
        if let (Kind::Device, Some((page, _))) = (&stream.kind, &stream.page) {
            stream.held = page.contents();
        }
        Ok(stream)
    }

    pub(super) fn is_file(&self) -> bool {
        matches!(self.kind, Kind::File)
    }

    /// Whether it has next to no room for what is left in it, and cannot hold its logger back.
    pub(super) fn is_device(&self) -> bool {
        matches!(self.kind, Kind::Device)
    }

    pub(super) fn file(&self) -> &File {
        &self.input
    }

    /// Some bytes of a regular file, wherever it has been read to.
    pub(super) fn read_at(&self, position: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length.min(PEEK_BYTES_MAX as u64) as usize];
        let length = self.input.read_at(&mut bytes, position)?;
        bytes.truncate(length);
        Ok(bytes)
    }

    /// Whether there is something to read, or comes to be within `wait`.
    pub(super) fn is_ready(&self, wait: Duration) -> io::Result<bool> {
        let wait = Timespec::try_from(wait).map_err(io::Error::other)?;
        Ok(poll(&mut [PollFd::new(&self.input, PollFlags::IN)], Some(&wait))? > 0)
    }

    /// How far a regular file has been read. For any other input it is 0.
    pub(super) fn position(&self) -> io::Result<u64> {
        if self.is_file() { (&self.input).stream_position() } else { Ok(0) }
    }

    pub(super) fn seek(&self, position: u64) -> io::Result<u64> {
        (&self.input).seek(SeekFrom::Start(position))
    }

    /// What changes whenever a regular file does, even if its times do not. Any other input has none, and nor has a
    /// driver's file, which is a new measurement each time and shows that by a false length.
    pub(super) fn version(&self) -> io::Result<Option<String>> {
        let file = self.input.metadata()?;
        if !self.is_file() || file.len() == 0 {
            return Ok(None);
        }
        let (mut hasher, mut bytes) = (blake3::Hasher::new(), [0; PEEK_BYTES_MAX]);
        while hasher.count() < file.len() {
            let length @ 1.. = self.input.read_at(&mut bytes, hasher.count())? else { return Ok(None) };
            hasher.update(&bytes[..length]);
        }
        Ok(Some(format!("{} {}.{} {}", file.ino(), file.ctime(), file.ctime_nsec(), hasher.finalize())))
    }

    /// The bytes that have come, and might be lost if they were left.
    pub(super) fn queued_bytes(&self) -> usize {
        if self.is_file() { 0 } else { self.held.len() + ioctl_fionread(&self.input).unwrap_or(0) as usize }
    }

    /// The size of a named pipe. For any other input it is 0.
    pub(super) fn pipe_bytes(&self) -> usize {
        let is_named = matches!(self.kind, Kind::Pipe(..)) && !self.is_unbroken;
        if is_named { fcntl_getpipe_size(&self.input).unwrap_or(0) } else { 0 }
    }

    /// Enlarges a named pipe, and gives its size. Once nobody has it open, it loses that size along with its contents,
    /// which shows the next start that rows which look alike are new.
    pub(super) fn mark_pipe(&self) -> usize {
        if (1..MARKED_PIPE_BYTES).contains(&self.pipe_bytes()) {
            fcntl_setpipe_size(&self.input, MARKED_PIPE_BYTES).ok();
        }
        self.pipe_bytes()
    }

    /// How long those bytes took on a serial port's wire, at the most bits that a character can have.
    pub(super) fn sending_time(&self) -> Duration {
        let baud = tcgetattr(&self.input).map_or(0, |port| port.output_speed());
        Duration::from_secs(12 * self.queued_bytes() as u64).checked_div(baud).unwrap_or_default()
    }

    /// The next bytes, which are none at the end of the input, or `None` if they do not come within `wait`.
    pub(super) fn peek(&mut self, wait: Duration) -> io::Result<Option<Vec<u8>>> {
        match self.look(wait) {
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::INTR | Errno::AGAIN)) => {
                Ok(None)
            }
            result => result,
        }
    }

    /// All that a pipe or socket holds now.
    pub(super) fn peek_all(&mut self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.queued_bytes()];
        let length = match &mut self.kind {
            Kind::Pipe(reader, writer) => {
                fcntl_getpipe_size(&self.input).and_then(|size| fcntl_setpipe_size(&*writer, size)).ok();
                let length = tee(&self.input, writer, bytes.len(), SpliceFlags::NONBLOCK)?;
                reader.read_exact(&mut bytes[..length]).map(|()| length)?
            }
            Kind::Socket => recv(&self.input, &mut bytes[..], RecvFlags::PEEK | RecvFlags::DONTWAIT)?.0,
            Kind::File | Kind::Device => 0,
        };
        bytes.truncate(length);
        Ok(bytes)
    }

    /// Takes bytes that have been looked at.
    pub(super) fn consume(&mut self, length: usize) -> io::Result<()> {
        if self.is_device() {
            self.held.clear();
            self.clear_page();
            return Ok(());
        }
        let keep = |file| splice(&self.input, None, file, Some(&mut 0), length, SpliceFlags::NONBLOCK).ok();
        let kept = match &mut self.page {
            Some((page, _)) if length > 0 => page.fill(&self.input, length).and_then(Result::ok),
            _ => self.taken.as_ref().and_then(keep),
        };
        self.input.read_exact(&mut vec![0; length - kept.unwrap_or(0)])
    }

    /// How many of `length` bytes are known to have been taken from a pipe or socket since [`Stream::begin_read`].
    pub(super) fn taken_bytes(&self, length: usize) -> usize {
        match (&self.kind, &self.page) {
            // A socket gives all that it has shown in one read.
            (Kind::Socket, Some((page, _))) if !page.contents().is_empty() => length,
            _ => self
                .taken
                .as_ref()
                .and_then(|file| file.metadata().ok())
                .map_or(0, |file| file.len() as usize),
        }
    }

    /// A file that cannot be emptied is done without, since its contents would mislead the next start.
    pub(super) fn begin_read(&mut self) {
        if !self.is_device() {
            self.open_files();
            self.clear_page();
        }
        if self.taken.take_if(|file| file.set_len(0).is_err()).is_some() {
            fs::remove_file(self.spool.join(TAKEN_FILE)).ok();
        }
    }

    /// Those that it lacks, since the disk may have had no room for them before.
    fn open_files(&mut self) {
        let page = |name| Some((Page::open(&self.spool.join(name)).ok()?, self.spool.join(name)));
        match self.kind {
            Kind::Pipe(..) if self.taken.is_none() => {
                let path = self.spool.join(TAKEN_FILE);
                self.taken = File::options().write(true).create(true).truncate(false).open(path).ok();
            }
            Kind::Socket if self.page.is_none() => self.page = page(RECEIVED_FILE),
            Kind::Device if self.page.is_none() => self.page = page(READ_FILE),
            _ => {}
        }
    }

    fn clear_page(&mut self) {
        if let Some((_, path)) = self.page.take_if(|(page, _)| page.clear().is_err()) {
            fs::remove_file(path).ok();
        }
    }

    fn look(&mut self, wait: Duration) -> io::Result<Option<Vec<u8>>> {
        if !self.held.is_empty() {
            return Ok(Some(self.held.clone()));
        }
        if self.is_device() && self.page.is_none() {
            self.open_files();
            self.clear_page();
        }
        if !self.is_ready(wait)? {
            return Ok(None);
        }
        let (mut bytes, position) = (vec![0; PEEK_BYTES_MAX], self.position()?);
        let length = match &mut self.kind {
            Kind::File => self.input.read_at(&mut bytes, position)?,
            Kind::Pipe(reader, writer) => {
                let length = tee(&self.input, writer, PEEK_BYTES_MAX, SpliceFlags::NONBLOCK)?;
                reader.read_exact(&mut bytes[..length]).map(|()| length)?
            }
            Kind::Socket => recv(&self.input, &mut bytes[..], RecvFlags::PEEK)?.0,
            Kind::Device => {
                let fill = |page: &mut Page| {
                    Some(page.fill(&self.input, PEEK_BYTES_MAX)?.and_then(|length| page.bytes(length)))
                };
                self.held = match self.page.as_mut().and_then(|(page, _)| fill(page)) {
                    Some(read) => read?,
                    None => self.input.read(&mut bytes).map(|length| bytes[..length].to_vec())?,
                };
                return Ok(Some(self.held.clone()));
            }
        };
        bytes.truncate(length);
        Ok(Some(bytes))
    }
}

/// What tells this run of the kernel from any other. What it has not synced ends with it.
pub(super) fn boot() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

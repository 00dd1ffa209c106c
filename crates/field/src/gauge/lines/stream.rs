//! Input that can be looked at before it is taken, so that a kill in between leaves it for the next start.

use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter, Read, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{SpliceFlags, splice, tee};
use rustix::termios::tcgetsid;

/// The most that is looked at at once. Any pipe has room for it.
const PEEK_BYTES_MAX: usize = 4096;
/// The file in the spool that a pipe's bytes are moved into when they are taken. The kernel does that in one step,
/// so after a kill its length shows whether they were, even if the next bytes in the pipe look alike.
const TAKEN_FILE: &str = "input-taken";

pub(super) struct Stream {
    input: File,
    kind: Kind,
    taken: Option<File>,
    /// What tells this input from any other.
    pub(super) name: String,
    /// Whether it surely keeps what is written while no gauge runs. A port does not, and a named pipe may not.
    pub(super) is_unbroken: bool,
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
        // A name such as `pipe:[1234]` may be given to another after the next boot.
        let boot = || fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
        let (name, is_unbroken) = match path {
            // Somebody is typing, and expects each run to begin afresh.
            Some(path) if path.starts_with("/dev/pts") && tcgetsid(&input).is_ok() => (None, false),
            Some(path) if path.is_absolute() => {
                (Some(path.display().to_string()), matches!(kind, Kind::File))
            }
            Some(path) => (boot().map(|boot| format!("{} {}", path.display(), boot.trim())), true),
            None => (None, false),
        };
        let name = name.unwrap_or_else(|| rand::random::<u64>().to_string());
        let open =
            || File::options().write(true).create(true).truncate(false).open(spool.join(TAKEN_FILE)).ok();
        let taken = matches!(kind, Kind::Pipe(..)).then(open).flatten();
        Ok(Self { input, kind, taken, name, is_unbroken })
    }

    pub(super) fn is_file(&self) -> bool {
        matches!(self.kind, Kind::File)
    }

    pub(super) fn can_peek(&self) -> bool {
        !matches!(self.kind, Kind::Device)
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
        if self.is_file() { 0 } else { ioctl_fionread(&self.input).unwrap_or(0) as usize }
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

    /// Takes bytes that have been looked at.
    pub(super) fn consume(&mut self, length: usize) -> io::Result<()> {
        let keep = |file| splice(&self.input, None, file, Some(&mut 0), length, SpliceFlags::NONBLOCK).ok();
        let rest = length - self.taken.as_ref().and_then(keep).unwrap_or(0);
        if self.can_peek() { self.input.read_exact(&mut vec![0; rest]) } else { Ok(()) }
    }

    /// How many bytes are known to have been taken from a pipe since [`Stream::begin_read`].
    pub(super) fn taken_bytes(&self) -> usize {
        self.taken.as_ref().and_then(|file| file.metadata().ok()).map_or(0, |file| file.len() as usize)
    }

    /// A file that cannot be emptied is done without, since its length would mislead the next start.
    pub(super) fn begin_read(&mut self, spool: &Path) {
        if self.taken.take_if(|file| file.set_len(0).is_err()).is_some() {
            fs::remove_file(spool.join(TAKEN_FILE)).ok();
        }
    }

    fn look(&mut self, wait: Duration) -> io::Result<Option<Vec<u8>>> {
        let wait = Timespec::try_from(wait).map_err(io::Error::other)?;
        if poll(&mut [PollFd::new(&self.input, PollFlags::IN)], Some(&wait))? == 0 {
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
            Kind::Device => self.input.read(&mut bytes)?,
        };
        bytes.truncate(length);
        Ok(Some(bytes))
    }
}

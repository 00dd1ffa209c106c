//! The export to standard output or to a command, which waits for a disk that is full.

use std::ffi::OsString;
use std::fs::File;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, Interrupted, QuotaExceeded, StorageFull, WriteZero};
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tokio::time::{Instant, sleep};

use super::export_file::WholeLines;
use super::loader::Loader;
use super::trouble::{REMIND_EVERY, Trouble};
use super::{BEAT, Notify};
use crate::blocking::blocking;
use crate::export::{Format, Logged};

const PIPE_CLOSED: &str = "the export has ended, since its reader has. Gates and alerts go on. To export again, restart \
     the follower, or give the reader as --into, which is started again by itself";

/// Where entries are written. A bookmark passes them only once that has confirmed them.
pub enum Sink {
    /// A regular file, which confirms them by a sync.
    File(File),
    /// A shell command, which gets each batch on its standard input, and confirms it by exiting with 0.
    Command(OsString),
    /// A pipe, a socket or a terminal. Its reader can die with rows that it has read and not stored, and nothing would show
    /// that. So it confirms none.
    Unconfirmed(Box<dyn Write + Send>),
}

pub(super) struct Stream {
    format: Format,
    out: Box<dyn Write + Send>,
    unwritten: Vec<u8>,
    /// Whether it waits through other errors too, since gates depend on its follower. A closed pipe never comes back.
    is_patient: bool,
    /// Whether it goes on without its pipe once that is closed, since gates depend on it and the pipe confirms nothing.
    outlasts_pipe: bool,
    /// When it last said that the pipe is closed.
    told_at: Option<Instant>,
}

impl Sink {
    /// Whichever kind standard output is.
    pub fn standard_output() -> Self {
        match io::stdout().as_fd().try_clone_to_owned().map(File::from) {
            Ok(file) if file.metadata().is_ok_and(|it| it.is_file() && it.nlink() > 0) => Self::File(file),
            _ => Self::Unconfirmed(Box::new(BufWriter::new(io::stdout()))),
        }
    }

    pub(super) fn file(&self) -> Option<&File> {
        if let Self::File(file) = self { Some(file) } else { None }
    }
}

impl Stream {
    /// It `resumes` if its `bookmark` is of an earlier run.
    pub(super) fn open(
        (format, sink): (Format, Sink),
        bookmark: Option<&Path>,
        resumes: bool,
        serves_gates: bool,
    ) -> io::Result<Self> {
        let (mut header, is_patient) = (Vec::new(), serves_gates || matches!(sink, Sink::Command(_)));
        let outlasts_pipe = serves_gates && matches!(sink, Sink::Unconfirmed(_));
        format.write_header(&mut header)?;
        let out: Box<dyn Write + Send> = match sink {
            Sink::File(file) => {
                let note = bookmark.map(|path| path.with_added_extension("export"));
                let lines = WholeLines::open(file.try_clone()?, note.as_deref(), resumes, format)?;
                if resumes && file.metadata()?.len() > 0 {
                    header.clear();
                }
                Box::new(lines)
            }
            Sink::Command(command) => Box::new(Loader::new(command, std::mem::take(&mut header))),
            Sink::Unconfirmed(out) => out,
        };
        Ok(Self { format, out, unwritten: header, is_patient, outlasts_pipe, told_at: None })
    }

    /// Returns once these are written, after any header.
    pub(super) async fn write(mut self, logged: &[Logged<'_>], notify: &Notify) -> io::Result<Self> {
        if let Some(told_at) = &mut self.told_at {
            if told_at.elapsed() >= REMIND_EVERY {
                *told_at = Instant::now();
                notify(PIPE_CLOSED.into());
            }
            return Ok(self);
        }
        logged.iter().try_for_each(|logged| self.format.write(&mut self.unwritten, logged))?;
        let mut trouble = Trouble::default();
        loop {
            let outcome;
            (outcome, self) = blocking(move || (self.drain(), self)).await;
            let Err(error) = outcome else { return Ok(self) };
            let kind = error.kind();
            if self.outlasts_pipe && matches!(kind, BrokenPipe | ConnectionReset) {
                notify(PIPE_CLOSED.into());
                return Ok(Self { unwritten: Vec::new(), told_at: Some(Instant::now()), ..self });
            }
            if !(matches!(kind, StorageFull | QuotaExceeded) || self.is_patient && kind != BrokenPipe) {
                return Err(error);
            }
            trouble.tell(notify, format!("the export waits, since it cannot be written: {error}"));
            sleep(BEAT).await;
        }
    }

    fn drain(&mut self) -> io::Result<()> {
        while !self.unwritten.is_empty() {
            match self.out.write(&self.unwritten) {
                Ok(0) => return Err(WriteZero.into()),
                Ok(count) => _ = self.unwritten.drain(..count),
                Err(error) if error.kind() == Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.out.flush()
    }
}

//! A followed named pipe, which its logger may make anew at each start.
//!
//! The input is the path. So whichever pipe is there gets opened, and the ones before it stay open for their writers.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use tokio::time::Instant;

use super::about;
use super::stream::{Stream, open_now};
use crate::blocking;

const LOOK_PERIOD: Duration = Duration::from_millis(250);
const PIPES_MAX: usize = 4;

pub(super) struct NamedPipe {
    path: PathBuf,
    pub(super) look_at: Instant,
}

impl NamedPipe {
    pub(super) fn new(path: PathBuf) -> Self {
        Self { path, look_at: Instant::now() }
    }

    /// Adds the pipe that is at the path, unless it is among those that are `open`.
    pub(super) async fn look(&mut self, open: &mut Vec<Stream>) -> io::Result<()> {
        let (path, known) = (self.path.clone(), Vec::from_iter(open.iter().map(|it| it.input.clone())));
        let found = blocking(move || {
            let Ok(found) = path.metadata() else { return Ok(None) };
            let is_found = |own: Metadata| (own.dev(), own.ino()) == (found.dev(), found.ino());
            if !found.file_type().is_fifo() {
                return Err(io::Error::other("it is no longer a named pipe"));
            } else if known.iter().any(|pipe| pipe.metadata().is_ok_and(is_found)) {
                return Ok(None);
            }
            match self::open(&path) {
                // A new one may not have its owner yet.
                Err(_) if !known.is_empty() => Ok(None),
                opened => opened.map(Some),
            }
        });
        open.extend(found.await.map_err(about(&self.path))?);
        if open.len() > PIPES_MAX && !open[0].is_ready() {
            open.remove(0);
        }
        self.look_at = Instant::now() + LOOK_PERIOD;
        Ok(())
    }
}

pub(super) fn open(path: &Path) -> io::Result<Stream> {
    Stream::new(open_now(path)?)?.locked()
}

/// A pipe drops what it holds once nobody has it open.
pub(super) fn has_reader(path: &Path) -> bool {
    rustix::fs::open(path, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).is_ok()
}

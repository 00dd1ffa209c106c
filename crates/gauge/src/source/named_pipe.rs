//! A followed named pipe, which its logger may make anew at each start.
//!
//! The input is the path. So whichever pipe is there gets opened, and the ones before it stay open for their writers.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use rustix::pipe::{SpliceFlags, tee};
use tokio::time::Instant;

use super::about;
use super::stream::Stream;
use crate::blocking;
use crate::watch::Watch;

const LOOK_PERIOD: Duration = Duration::from_millis(250);
const PIPES_MAX: usize = 4;

pub(super) struct NamedPipe {
    path: PathBuf,
    pub(super) look_at: Instant,
    /// Its last look at the path.
    watch: Option<Watch>,
}

impl NamedPipe {
    pub(super) fn new(path: PathBuf) -> Self {
        Self { path, look_at: Instant::now(), watch: None }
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
        let watch = self.watch.replace(Watch::now());
        if let Some(mut pipe) = found.await.map_err(about(&self.path))? {
            pipe.watch = pipe.watch.or(watch);
            open.push(pipe);
        }
        if open.len() > PIPES_MAX && !open[0].is_ready() {
            open.remove(0);
        }
        self.look_at = Instant::now() + LOOK_PERIOD;
        Ok(())
    }
}

/// Opens a pipe without waiting for a writer, and sees whether one has been waiting for it.
pub(super) fn open(path: &Path) -> io::Result<Stream> {
    let (had_reader, (_out, scratch), now) = (has_reader(path), io::pipe()?, Watch::now());
    let mut pipe = Stream::new(open_now(path)?)?;
    // This takes nothing, and gives 0 only if the pipe has neither bytes nor a writer.
    let is_unused = tee(&pipe.input, scratch, 1, SpliceFlags::NONBLOCK) == Ok(0);
    (pipe.watch, pipe.freed_at) = (is_unused.then_some(now), (!is_unused && !had_reader).then(Watch::now));
    Ok(pipe)
}

/// Opens a pipe anew if it is empty and its last writer has gone, who may have died in the middle of a row.
pub(super) fn outlast_writers(pipe: &mut Stream) -> io::Result<()> {
    if pipe.is_ready() && pipe.queued_bytes() == 0 {
        let same = Stream::new(open_now(Path::new(&format!("/proc/self/fd/{}", pipe.input.as_raw_fd())))?)?;
        let old = std::mem::replace(pipe, same);
        (pipe.id, pipe.watch, pipe.freed_at) = (old.id, old.watch, old.freed_at);
    }
    Ok(())
}

fn open_now(path: &Path) -> io::Result<File> {
    Ok(rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// A pipe drops what it holds once nobody has it open.
pub(super) fn has_reader(path: &Path) -> bool {
    rustix::fs::open(path, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).is_ok()
}

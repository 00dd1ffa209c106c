//! Output for a program that has work to do, whether or not anybody reads what it prints.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::mpsc;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

/// The most lines that wait for the reader. A receipt in JSON is about a kilobyte.
const QUEUED_MAX: usize = 4096;
/// How long a line waits for a place among them. A reader that is slower than that is not waited for again
/// until it has taken half of them.
const PATIENCE: Duration = Duration::from_millis(100);

/// Writes lines on a thread of its own.
pub(crate) struct Printer {
    lines: mpsc::Sender<String>,
    shared: Arc<(Mutex<Counts>, Condvar)>,
}

#[derive(Default)]
struct Counts {
    queued: usize,
    dropped: usize,
    is_stalled: bool,
}

impl Printer {
    /// It writes through a descriptor of its own, so a write that hangs holds no lock of the standard library's.
    pub(crate) fn new(output: impl AsFd) -> io::Result<Self> {
        let mut output = File::from(output.as_fd().try_clone_to_owned()?);
        let (lines, queue) = mpsc::channel::<String>();
        let shared = Arc::<(Mutex<Counts>, Condvar)>::default();
        let theirs = shared.clone();
        thread::spawn(move || {
            for line in queue {
                output.write_all(line.as_bytes()).ok();
                theirs.0.lock().unwrap_or_else(PoisonError::into_inner).queued -= 1;
                theirs.1.notify_all();
            }
        });
        Ok(Self { lines, shared })
    }

    /// Queues a line, or drops it if the reader has stalled. It gives true for the first that a stall drops.
    pub(crate) fn print(&self, line: String) -> bool {
        let is_full = |counts: &mut Counts| !counts.is_stalled && counts.queued >= QUEUED_MAX;
        let waited = self.shared.1.wait_timeout_while(self.counts(), PATIENCE, is_full);
        let (mut counts, wait) = waited.unwrap_or_else(PoisonError::into_inner);
        counts.is_stalled = wait.timed_out() || counts.is_stalled && counts.queued > QUEUED_MAX / 2;
        if counts.is_stalled {
            counts.dropped += 1;
        } else {
            counts.queued += 1;
            self.lines.send(line + "\n").ok();
        }
        wait.timed_out()
    }

    /// How many lines have yet to be written.
    pub(crate) fn queued(&self) -> usize {
        self.counts().queued
    }

    /// How many never will be.
    pub(crate) fn dropped(&self) -> usize {
        self.counts().dropped
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.shared.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

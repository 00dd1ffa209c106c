//! Writes and syncs that must happen in order, but need not happen on the protocol's thread.
//!
//! The store decides all that a journal sync or a checkpoint does in advance, and lists it in a [`Job`]. A
//! [`Runner`] carries the list out: a thread in a node, and the simulated clock in the simulator. The store
//! may take the job's effects for granted meanwhile, because a job that fails stops the store for good.

use std::collections::VecDeque;
use std::fmt::{self, Debug};
use std::io;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};

use crate::files::{File, Files};

/// Carries out jobs. It is given the next only after the last has ended.
pub trait Runner: Debug + Send {
    /// Starts a job. It may end after this returns.
    fn start(&mut self, job: Job);
}

/// A list of writes and syncs. The first that fails ends it.
#[derive(Debug)]
pub struct Job {
    operations: Operations,
    outcome: Sender<io::Result<()>>,
}

/// The operations of a job that has not begun.
#[derive(Debug)]
pub(crate) struct Operations {
    /// This also keeps the folder locked until the last write is done.
    files: Files,
    list: VecDeque<Operation>,
}

#[derive(Debug)]
enum Operation {
    Write(File, u64, Vec<u8>),
    Resize(File, u64),
    Discard(File, u64),
    Remove(String),
    Sync(File),
    SyncNames,
    Call(Call),
}

/// Work on the log's files that cannot be listed in advance. It does not sync.
struct Call(Box<dyn FnOnce() -> io::Result<()> + Send>);

/// The store's end of a [`Runner`].
#[derive(Debug, Default)]
pub(crate) struct Worker {
    /// With none, a job is done before [`Worker::start`] returns.
    pub(crate) runner: Option<Box<dyn Runner>>,
    awaited: Option<Receiver<io::Result<()>>>,
}

impl Job {
    /// Does the whole job, and waits for each sync.
    pub fn run(self) {
        self.outcome.send(self.operations.run()).ok();
    }

    /// Does the writes before the next sync. Returns `None` if that ended the job.
    pub fn write(mut self) -> Option<Self> {
        while let Some(operation) = self.operations.list.front() {
            if matches!(operation, Operation::Sync(_) | Operation::SyncNames) {
                return Some(self);
            }
            self = self.advance()?;
        }
        self.run();
        None
    }

    /// Does the sync that [`Job::write`] stopped at, and the writes before the next.
    pub fn sync(self) -> Option<Self> {
        self.advance()?.write()
    }

    fn advance(mut self) -> Option<Self> {
        let Err(error) = self.operations.run_next() else { return Some(self) };
        self.outcome.send(Err(error)).ok();
        None
    }
}

impl Runner for Sender<Job> {
    /// If nobody listens the job is dropped, which the store takes for a failure.
    fn start(&mut self, job: Job) {
        self.send(job).ok();
    }
}

impl Operations {
    pub(crate) fn new(files: &Files) -> Self {
        Self { files: files.clone(), list: VecDeque::new() }
    }

    pub(crate) fn write(&mut self, file: &File, offset: u64, bytes: Vec<u8>) {
        self.list.push_back(Operation::Write(file.clone(), offset, bytes));
    }

    pub(crate) fn resize(&mut self, file: &File, size: u64) {
        self.list.push_back(Operation::Resize(file.clone(), size));
    }

    pub(crate) fn discard(&mut self, file: &File, bytes: u64) {
        self.list.push_back(Operation::Discard(file.clone(), bytes));
    }

    pub(crate) fn remove(&mut self, name: String) {
        self.list.push_back(Operation::Remove(name));
    }

    pub(crate) fn sync(&mut self, file: &File) {
        self.list.push_back(Operation::Sync(file.clone()));
    }

    pub(crate) fn sync_names(&mut self) {
        self.list.push_back(Operation::SyncNames);
    }

    pub(crate) fn call(&mut self, call: impl FnOnce() -> io::Result<()> + Send + 'static) {
        self.list.push_back(Operation::Call(Call(Box::new(call))));
    }

    /// Does them all on this thread.
    pub(crate) fn run(mut self) -> io::Result<()> {
        (0..self.list.len()).try_for_each(|_| self.run_next())
    }

    fn run_next(&mut self) -> io::Result<()> {
        self.list.pop_front().map_or(Ok(()), |operation| match operation {
            Operation::Write(file, offset, bytes) => file.write(offset, &bytes),
            Operation::Resize(file, size) => file.resize(size),
            Operation::Discard(file, bytes) => file.discard(bytes),
            Operation::Remove(name) => self.files.remove(&name),
            Operation::Sync(file) => file.sync(),
            Operation::SyncNames => self.files.sync_names(),
            Operation::Call(Call(call)) => call(),
        })
    }
}

impl Debug for Call {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Call")
    }
}

impl Worker {
    /// Starts the job that `plan` lists. The last job must be known to have ended, since the plan builds on it.
    pub(crate) fn start(&mut self, plan: impl FnOnce() -> io::Result<Operations>) -> io::Result<()> {
        assert!(self.is_idle(), "a job was begun before the last had ended");
        let operations = plan()?;
        let Some(runner) = &mut self.runner else { return operations.run() };
        let (outcome, awaited) = channel();
        self.awaited = Some(awaited);
        runner.start(Job { operations, outcome });
        Ok(())
    }

    /// Whether the last job is known to have ended.
    pub(crate) fn is_idle(&self) -> bool {
        self.awaited.is_none()
    }

    /// Finds out whether the last job has ended, and gives its error if it failed.
    pub(crate) fn poll(&mut self) -> io::Result<bool> {
        match self.awaited.as_ref().map(Receiver::try_recv) {
            None => {}
            Some(Ok(outcome)) => {
                outcome?;
                self.awaited = None;
            }
            Some(Err(TryRecvError::Empty)) => {}
            Some(Err(TryRecvError::Disconnected)) => return Err(io::Error::other("a sync was abandoned")),
        }
        Ok(self.is_idle())
    }
}

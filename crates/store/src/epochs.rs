//! The roster's changes: one file for each that is in force, and a few for those that are staged.
//!
//! Each is written whole, with a checksum, and nothing rests on it until it is synced. Peers have them all, so a damaged
//! one counts as missing.

use std::io;
use std::ops::Range;
use std::sync::mpsc::{Receiver, channel};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Closing, Staging, Transition};
use tidewatch_protocol::epoch::Disk;
use tidewatch_protocol::{Changes, EpochStorage, Read, Recovered};

use crate::checksum::Salt;
use crate::files::Files;
use crate::job::{Operations, Runner, Worker};
use crate::{Reader, Store};

/// The version of these files.
const FORMAT: u16 = 1;

#[derive(Debug)]
struct EpochStore {
    log: Reader,
    worker: Worker,
    reading: Option<Receiver<Read>>,
}

impl Store {
    /// The changes of the roster that the folder holds, from the first on.
    pub fn transitions(&self) -> io::Result<Vec<Transition>> {
        let log = self.reader();
        let mut all = Vec::new();
        while let Some(next) = read::<Transition>(log.files(), &transition_name(all.len() as u32 + 1))? {
            all.push(next.packed_after(all.iter()));
        }
        Ok(all)
    }

    /// All that a node needs of its disk across epochs. `runner` saves changes, and reads the log for learners.
    pub fn into_disk(mut self, recovered: Recovered, runner: Option<Box<dyn Runner>>) -> io::Result<Disk> {
        let recovered = self.with_remains(recovered)?;
        let (log, mut changes) =
            (self.reader(), Changes { transitions: self.transitions()?, ..Changes::default() });
        for (slot, staging) in changes.stagings.iter_mut().enumerate() {
            *staging = read(log.files(), &staging_name(slot))?;
        }
        // A killed process may have left the last of them unsynced.
        let last = transition_name(changes.transitions.len() as u32);
        for name in (0..changes.stagings.len()).map(staging_name).chain([last]) {
            if let Some(file) = log.files().open(&name)? {
                file.sync()?;
            }
        }
        let mut epochs = EpochStore { log, worker: Worker::default(), reading: None };
        epochs.worker.runner = runner;
        Ok(Disk { storage: Box::new(self), recovered, epochs: Box::new(epochs), changes })
    }
}

impl EpochStore {
    fn begin_write(&mut self, name: &str, value: &impl BorshSerialize) -> io::Result<()> {
        let (files, mut bytes) = (self.log.files(), Vec::new());
        Salt::new(name.as_bytes()).wrap(&borsh::to_vec(&(FORMAT, value))?, &mut bytes);
        let (file, mut job) = (files.create_later(name), Operations::new(files));
        job.resize(&file, bytes.len() as u64);
        job.write(&file, 0, bytes);
        job.sync(&file);
        job.sync_names();
        self.worker.start(|| Ok(job))
    }
}

impl EpochStorage for EpochStore {
    fn begin_transition(&mut self, epoch: u32, transition: &Transition) -> io::Result<()> {
        self.begin_write(&transition_name(epoch), transition)
    }

    fn begin_staging(&mut self, slot: usize, staging: &Staging) -> io::Result<()> {
        self.begin_write(&staging_name(slot), staging)
    }

    fn begin_read(&mut self, range: Range<u64>, size: u64) -> io::Result<()> {
        let ((reply, reading), log) = (channel(), self.log.clone());
        let mut job = Operations::new(log.files());
        job.call(move || {
            if let Some((entries, proof)) = log.proven(range, size) {
                // It fails only if the store is gone.
                reply.send(Read::Proved(entries, proof)).ok();
            }
            Ok(())
        });
        self.reading = Some(reading);
        self.worker.start(|| Ok(job))
    }

    fn poll(&mut self) -> io::Result<bool> {
        self.worker.poll()
    }

    fn take_read(&mut self) -> Read {
        self.reading.take().and_then(|reading| reading.try_recv().ok()).unwrap_or(Read::Missing)
    }

    fn closing(&self) -> Option<Closing> {
        let order = self.log.size().checked_sub(2)?;
        Some(Closing { order: self.log.receipt(order).ok()?.entry, mark: self.log.receipt(order + 1).ok()? })
    }
}

fn transition_name(epoch: u32) -> String {
    format!("change.{epoch:08}")
}

fn staging_name(slot: usize) -> String {
    format!("staged.{slot}")
}

fn read<T: BorshDeserialize>(files: &Files, name: &str) -> io::Result<Option<T>> {
    let Some(file) = files.open(name)? else { return Ok(None) };
    let wrapped = file.read(0, file.size()? as usize).unwrap_or_default();
    let body = Salt::new(name.as_bytes()).check(&wrapped);
    Ok(body.and_then(|body| borsh::from_slice(body.strip_prefix(&FORMAT.to_le_bytes())?).ok()))
}

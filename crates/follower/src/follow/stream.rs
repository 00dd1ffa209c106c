//! The export to standard output, which waits for a disk that is full.

use std::io::ErrorKind::{BrokenPipe, Interrupted, QuotaExceeded, StorageFull, WriteZero};
use std::io::{self, Write};

use tokio::time::sleep;

use super::outputs::blocking;
use super::trouble::Trouble;
use super::{BEAT, Notify};
use crate::export::{Format, Logged};

pub(super) struct Stream {
    format: Format,
    out: Box<dyn Write + Send>,
    unwritten: Vec<u8>,
    /// Whether it waits through other errors too, since gates depend on its follower. A closed pipe never comes back.
    is_patient: bool,
}

impl Stream {
    pub(super) fn new(format: Format, out: Box<dyn Write + Send>, header: Vec<u8>, is_patient: bool) -> Self {
        Self { format, out, unwritten: header, is_patient }
    }

    /// Returns once these are written, after any header.
    pub(super) async fn write(mut self, logged: &[Logged<'_>], notify: &Notify) -> io::Result<Self> {
        logged.iter().try_for_each(|logged| self.format.write(&mut self.unwritten, logged))?;
        let mut trouble = Trouble::default();
        loop {
            let outcome;
            (outcome, self) = blocking(move || (self.drain(), self)).await;
            let Err(error) = outcome else { return Ok(self) };
            let kind = error.kind();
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

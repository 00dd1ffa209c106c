//! The number of the last batch known to be synced.
//!
//! A later batch proves that the one before it was synced, but the last batch has no such witness.
//! The mark is one. It is written after each sync and not synced itself, so it costs no wait, and it
//! may lag after a power cut but never leads. It has its own file so that one bad block cannot take
//! both a batch and the evidence of it.

use std::io;

use super::batch::BatchNumber;
use crate::checksum::{CHECKSUM_BYTES, Salt};
use crate::files::{File, Files};

const NAME: &str = "journal.mark";

#[derive(Debug)]
pub(super) struct Mark(File);

impl Mark {
    pub(super) fn open(files: &Files) -> io::Result<Self> {
        files.create(NAME).map(Self)
    }

    /// 0 if the mark is missing or torn.
    pub(super) fn get(&self) -> BatchNumber {
        let bytes = self.0.read(0, size_of::<BatchNumber>() + CHECKSUM_BYTES).unwrap_or_default();
        Salt::new(NAME.as_bytes()).check(&bytes).and_then(|body| borsh::from_slice(body).ok()).unwrap_or(0)
    }

    pub(super) fn set(&self, synced: BatchNumber) -> io::Result<()> {
        let mut bytes = Vec::new();
        Salt::new(NAME.as_bytes()).wrap(&synced.to_le_bytes(), &mut bytes);
        self.0.write(0, &bytes)
    }

    /// Clears the mark durably, for a journal that counts from 1 again.
    pub(super) fn reset(&self) -> io::Result<()> {
        self.set(0)?;
        self.0.sync()
    }
}

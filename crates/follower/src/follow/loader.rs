//! A command that stores an export's entries, and confirms them by its exit code.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::process::Command;

use rustix::fs::{MemfdFlags, memfd_create};

/// Each flush runs the command on all that it has not confirmed.
pub(super) struct Loader {
    command: OsString,
    header: Vec<u8>,
    /// It is a file in memory and no pipe, so that a follower's death cannot cut the command's input within a row.
    input: Option<File>,
}

impl Loader {
    pub(super) fn new(command: OsString, header: Vec<u8>) -> Self {
        Self { command, header, input: None }
    }
}

impl Write for Loader {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some(input) = &mut self.input {
            return input.write(bytes);
        }
        let mut input = File::from(memfd_create("entries", MemfdFlags::CLOEXEC)?);
        input.write_all(&self.header)?;
        self.input.insert(input).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        let Some(input) = &mut self.input else { return Ok(()) };
        input.rewind()?;
        let status = Command::new("sh").arg("-c").arg(&self.command).stdin(input.try_clone()?).status()?;
        if !status.success() {
            return Err(io::Error::other(format!("its command has ended with {status}, and is run again")));
        }
        self.input = None;
        Ok(())
    }
}

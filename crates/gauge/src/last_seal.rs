//! The seal of the gauge's last receipt, so that it can show up nodes that have forgotten it, even after its own restart.
//!
//! Any seal from after the state that they were put back to will do. So the file is written in place and never synced, which
//! spares the flash. One that is missing or torn fails its check, and is passed over.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use borsh::BorshDeserialize;
use tidewatch_proof::Seal;

const FILE: &str = "seal";
/// Far more than a seal of the largest valley.
const BYTES_MAX: u64 = 4096;

pub(crate) fn read(spool: &Path) -> io::Result<Seal> {
    Seal::deserialize_reader(&mut File::open(spool.join(FILE))?.take(BYTES_MAX))
}

pub(crate) fn write(spool: &Path, seal: &Seal) -> io::Result<()> {
    File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(spool.join(FILE))?
        .write_all(&crate::encode(seal))
}

//! Handing a node over to the release that speaks its roster's protocol.
//!
//! The program for a protocol N that this release does not speak is `tidewatch-protocol-N`, in the folder of the one that
//! runs. A node stages a change to it only if that program is there, and becomes it once the epoch's end is on its disk.

use std::ops::RangeInclusive;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use tidewatch_protocol::{epoch, link};
use tracing::info;

use crate::{Error, Result};

/// The hidden command that prints the number of a program's newest protocol. Every release must have it.
pub const PROTOCOL_COMMAND: &str = "protocol";

/// The file of a data folder that names the protocol which its node was last handed to.
const NOTE: &str = "protocol";

/// What a node speaks. Only a test that plays a later release needs other than the default.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Release {
    /// The protocols, as rosters name them.
    pub protocols: RangeInclusive<u16>,
    /// The version that its datagrams bear.
    pub wire: u8,
}

impl Default for Release {
    fn default() -> Self {
        Self { protocols: epoch::PROTOCOLS, wire: link::VERSION }
    }
}

/// An installed program that has said which protocol it speaks.
#[derive(Debug)]
pub struct Program {
    path: PathBuf,
    protocol: u16,
}

impl Program {
    /// The program for a protocol.
    pub fn find(protocol: u16) -> Result<Self> {
        let path = env::current_exe()
            .map_err(Error::System)?
            .with_file_name(format!("tidewatch-protocol-{protocol}"));
        let problem = match Command::new(&path).arg(PROTOCOL_COMMAND).stdin(Stdio::null()).output() {
            Ok(said) if said.stdout.trim_ascii() == protocol.to_string().as_bytes() => {
                return Ok(Self { path, protocol });
            }
            Ok(_) => "it is not of a release that speaks it".into(),
            Err(error) => error.to_string(),
        };
        Err(Error::NoProgram { protocol, path, problem })
    }

    /// The other program that a data folder has been handed to, which may have converted it since.
    /// This is only a hint: a node that misses it finds the protocol in its roster.
    pub fn of_folder(data: &Path, own: &Release) -> Option<Self> {
        let protocol = fs::read_to_string(data.join(NOTE)).ok()?.trim().parse().ok();
        Self::find(protocol.filter(|protocol| !own.protocols.contains(protocol))?).ok()
    }

    /// Becomes that program, with the same arguments and process id. The data folder must be closed.
    pub fn take_over(self, data: &Path, diary: impl Sized) -> Error {
        info!("The valley speaks protocol {}, so {} takes over.", self.protocol, self.path.display());
        drop(diary);
        let note = data.join(NOTE);
        // If a stale note stood, two programs would hand the node back and forth.
        if let Err(error) = tidewatch_disk::durable::replace(&note, format!("{}\n", self.protocol).as_bytes())
        {
            return Error::file(&note)(error);
        }
        let problem = Command::new(&self.path).args(env::args_os().skip(1)).exec().to_string();
        Error::NoProgram { protocol: self.protocol, path: self.path, problem }
    }
}

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use clap::CommandFactory;

/// Write a manual page for each command
#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where to put them, such as /usr/local/share/man/man1
    folder: PathBuf,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        fs::create_dir_all(&self.folder)
            .and_then(|()| clap_mangen::generate_to(crate::Cli::command(), &self.folder))
            .with_context(|| format!("cannot write to {}", self.folder.display()))
    }
}

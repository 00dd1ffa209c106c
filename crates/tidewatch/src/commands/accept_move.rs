use std::path::PathBuf;

use tidewatch_node::{Node, install};

use crate::output::say;

/// Declare that a stopped node's data folder was moved, and is the one that it last ran on. Never for a backup
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The node's config file
    #[arg(long, short, default_value = "node.toml", value_name = "FILE")]
    config: PathBuf,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let node = Node::load(&self.config)?;
        install::accept_move(&node)?;
        Ok(say(format!("{} is now this node's folder. Delete the old one.", node.config.data.display()))?)
    }
}

use std::path::PathBuf;

use tidewatch_node::{Node, Parts};

/// Run a node until it is stopped
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The node's config file
    #[arg(long, short, default_value = "node.toml", value_name = "FILE")]
    config: PathBuf,
    /// Write its messages as JSON lines
    #[arg(long)]
    json: bool,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let _flush = tidewatch_node::init_logging(self.json);
        let node = Node::load(&self.config)?;
        let (engine, log) = node.start(node.disk()?)?;
        let transport = node.bind()?;
        Ok(node.run(Parts::new(Box::new(transport), engine, log))?)
    }
}

use std::env;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;
use tidewatch_node::{Error, Node, Outdated, Parts, Program};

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
        let flush = tidewatch_node::init_logging(self.json);
        let node = Node::load(&self.config)?;
        let data = node.config.data.clone();
        let program = match Program::of_folder(&data, node.release) {
            Some(program) => program,
            None => match serve(node) {
                Err(Error::Outdated(Outdated::Protocol(protocol))) => Program::find(protocol)?,
                Err(Error::Restart) => {
                    drop(flush);
                    // It stays the same process, so whatever watches it sees no failure.
                    let failure = Command::new(env::current_exe()?).args(env::args_os().skip(1)).exec();
                    return Err(failure).context(Error::Restart);
                }
                outcome => return Ok(outcome?),
            },
        };
        Err(program.take_over(&data, flush).into())
    }
}

fn serve(node: Node) -> Result<(), Error> {
    let (engine, log) = node.start(node.disk()?)?;
    let transport = node.bind()?;
    node.run(Parts::new(Box::new(transport), engine, log))
}

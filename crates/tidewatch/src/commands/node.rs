use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{self, Command};
use std::time::Duration;
use std::{env, thread};

use anyhow::Context;
use tidewatch_node::{Error, Node, Outdated, Parts, Program};

/// How long a node that has stopped waits for its last messages to be written.
const LAST_WORDS_TIME_MAX: Duration = Duration::from_secs(5);

type Serve = fn(Node) -> Result<(), Error>;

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
        self.run_with(serve)
    }

    pub(super) fn run_with(self, serve: Serve) -> anyhow::Result<()> {
        let mut flush = Some(tidewatch_node::init_logging(self.json));
        let outcome = self.run_logged(serve, &mut flush);
        // Standard error may lead to the very disk that has hung, and a process that never ends is never restarted.
        let code = i32::from(outcome.is_err());
        _ = thread::Builder::new().spawn(move || {
            thread::sleep(LAST_WORDS_TIME_MAX);
            process::exit(code)
        });
        outcome
    }

    /// `flush` is dropped before another program takes this one's place.
    fn run_logged(self, serve: Serve, flush: &mut Option<impl Sized>) -> anyhow::Result<()> {
        // Once an upgrade has replaced the file, the system no longer gives its path.
        let own_path = env::current_exe();
        let node = Node::load(&self.config)?;
        tidewatch_restore::take_up(&node)?;
        let data = node.config.data.clone();
        let program = match Program::of_folder(&data, &node.release) {
            Some(program) => program,
            None => match serve(node) {
                Err(Error::Outdated(Outdated::Protocol(protocol))) => Program::find(protocol)?,
                Err(Error::Restart) => {
                    drop(flush.take());
                    // It stays the same process, so whatever watches it sees no failure.
                    let failure = Command::new(own_path?).args(env::args_os().skip(1)).exec();
                    return Err(failure).context(Error::Restart);
                }
                outcome => return Ok(outcome?),
            },
        };
        Err(program.take_over(&data, flush.take()).into())
    }
}

fn serve(node: Node) -> Result<(), Error> {
    let (engine, log) = node.start(node.disk()?)?;
    let transport = node.bind()?;
    node.run(Parts::new(Box::new(transport), engine, log))
}

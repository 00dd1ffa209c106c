mod propose;
mod vote;

use std::cell::OnceCell;
use std::path::PathBuf;

use indicatif::ProgressBar;
use tidewatch_node::Node;
use tidewatch_restore::{Notice, Offer};

use super::connect::block_on;
use crate::output::{progress, say, warn};

/// Bring back a valley that has lost too many disks, from the disks and archives that are left
///
/// Stop the nodes, and run `offer` for each. Run `propose`, and have the holders sign that change. Then run `node` for each
/// node, and `seal`.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    step: Step,
    /// Go on whatever these nodes answer, such as 0,5. Anything that only they hold is lost
    #[arg(long, value_name = "ID", value_delimiter = ',', global = true)]
    ignore_node: Vec<u16>,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Print what is left in a stopped node's data folder, even if that is empty
    Offer {
        /// The node's config file
        #[arg(long, short, default_value = "node.toml", value_name = "FILE")]
        config: PathBuf,
    },
    /// Work out the longest log, say what may be missing, and write the change that ends the epoch there
    Propose(propose::Args),
    /// Print a node's vote for the signed change
    Node(vote::NodeArgs),
    /// Join a quorum's votes, and add the change to the roster. Start the nodes with that roster
    Seal(vote::SealArgs),
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match self.step {
            Step::Offer { config } => {
                let node = Node::load(&config)?;
                Ok(say(Offer::of(&node, Offer::disk_of(&node)?)?.to_text())?)
            }
            Step::Propose(args) => block_on(args.run(&self.ignore_node)),
            Step::Node(args) => block_on(args.run(&self.ignore_node)),
            Step::Seal(args) => args.run(),
        }
    }
}

/// Prints a restore's notices.
fn teller() -> impl Fn(Notice) {
    let bar = OnceCell::<ProgressBar>::new();
    move |notice| match notice {
        Notice::Warning(line) => warn(line),
        Notice::Copied { done, whole } => {
            let bar = bar.get_or_init(|| progress("restoring", whole));
            if done < whole { bar.set_position(done) } else { bar.finish_and_clear() }
        }
    }
}

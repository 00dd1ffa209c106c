//! Bringing back a valley that has lost more journals than it can spare. `docs/restoring.md` has the steps.
//!
//! The nodes must not simply go on from the best log that is left, since their keys may have sealed more after it. So the only
//! thing that they sign there is the closing of that epoch, under the authority's order. Every seal of the lost stretch
//! contradicts that change on its face, and whoever follows the roster refuses it. The lost stretch may have had further
//! epochs, with the same keys. So the change is dated, and all later epochs begin at a round which those cannot have reached.

mod end;
mod fill;
mod folder;
mod offer;
mod propose;
pub(super) mod survivors;
mod vote;

use std::path::PathBuf;

use tidewatch_node::Node;

pub(super) use self::folder::take_up;
use self::offer::Offer;
use super::connect::block_on;
use crate::output::say;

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

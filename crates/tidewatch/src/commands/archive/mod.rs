mod copy;
mod export;
mod listen;
mod show;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use tidewatch_archive::{Archive, Place};
use tidewatch_proof::Roster;

use super::connect::block_on;
use crate::output::say;

/// Keep the log's history in a folder or in S3, and read it there
///
/// An archive proves itself, and is the valley's backup. `tidewatch audit` checks one. For s3://BUCKET/PREFIX, set
/// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL or AWS_REGION.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Copy(copy::Args),
    Show(show::Args),
    Export(export::Args),
    /// Print the roster that an archive holds, if no other copy is left
    ///
    /// It is only the archive's word. Compare what `tidewatch roster check` prints for it with your records.
    Roster {
        /// The archive: a folder, or s3://BUCKET/PREFIX
        archive: Place,
    },
}

/// An archive that is read without the nodes.
#[derive(clap::Args)]
struct Stored {
    /// The valley's roster: the one thing that is trusted
    #[arg(long, value_name = "FILE", env = "TIDEWATCH_ROSTER")]
    roster: PathBuf,
    /// The archive: a folder, or s3://BUCKET/PREFIX
    archive: Place,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        block_on(async {
            match self.action {
                Action::Copy(args) => args.run().await,
                Action::Show(args) => args.run().await,
                Action::Export(args) => args.run().await,
                Action::Roster { archive } => {
                    let roster = Archive::own_roster(&archive).await.with_context(|| archive.to_string())?;
                    say(roster.to_toml())?;
                    let checked = Archive::open(&archive, roster).await?.check_rosters().await;
                    checked.with_context(|| format!("{archive}: that roster may lack changes"))
                }
            }
        })
    }
}

impl Stored {
    async fn open(&self) -> anyhow::Result<Archive> {
        let roster = Arc::new(Roster::load(&self.roster)?);
        Archive::open(&self.archive, roster).await.with_context(|| self.archive.to_string())
    }
}

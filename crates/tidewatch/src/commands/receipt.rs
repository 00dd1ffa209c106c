use std::time::Duration;

use anyhow::Context;
use tidewatch_client::Reader;
use tokio::time::{Instant, sleep};

use super::connect::{Connect, block_on};
use crate::output::{say, warn};

const PAUSE: Duration = Duration::from_secs(1);

/// Print an entry's receipt, with the proof of when it was logged
///
/// A reading's own time is only its gauge's word. `tidewatch verify` checks this proof offline, and says whether the
/// reading is dated long before or after it was logged.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    connect: Connect,
    /// The entry's index, as `submit`, `tail` and the exports give it
    #[arg(value_parser = parse_index)]
    index: u64,
    /// How long to wait for the log's time to pass a new entry
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = tidewatch_rules::duration::parse)]
    wait: Duration,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        block_on(async {
            let (mut reader, started) = (self.connect.reader(self.connect.roster()?, None)?, Instant::now());
            crate::commands::roster::ask_around(&reader).await?;
            let ask = async |reader: &Reader| {
                reader
                    .time_proof(self.index)
                    .await
                    .with_context(|| format!("cannot prove entry {}", self.index))
            };
            let mut proof = ask(&reader).await?;
            if proof.later.is_none() && !self.wait.is_zero() {
                warn("waiting for the log's time to pass this entry");
            }
            while proof.later.is_none() && started.elapsed() < self.wait {
                // The question has a resting valley seal a round, which can bring a new time.
                _ = tokio::join!(reader.newest(), sleep(PAUSE));
                // A liar may be keeping the later mark back.
                reader = reader.asking_the_next();
                proof = ask(&reader).await?;
            }
            if proof.later.is_none() {
                warn(
                    "the log's time has not passed this entry yet, so this does not prove by when it was logged",
                );
            }
            Ok(say(serde_json::to_string(&proof)?)?)
        })
    }
}

/// A packed reading's row may follow it, and its receipt is the pack's.
fn parse_index(text: &str) -> Result<u64, std::num::ParseIntError> {
    let (index, row) = text.split_once('.').unwrap_or((text, "0"));
    row.parse::<u8>().and(index.parse())
}

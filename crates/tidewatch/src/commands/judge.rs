use std::path::{Path, PathBuf};

use anyhow::Context;
use tidewatch_drill::record::Record;
use tidewatch_drill::report::judge;
use tidewatch_drill::scenario::{Overrides, Scenario};

use super::verdict::Verdict;

/// Judge a drill that spanned several machines, from all their records
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The scenario, which takes the same overrides as it did in the drill
    file: PathBuf,
    /// What each machine wrote with --record
    #[arg(required = true)]
    records: Vec<PathBuf>,
    #[command(flatten)]
    verdict: Verdict,
    #[command(flatten)]
    overrides: Overrides,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let scenario = Scenario::read(&self.file, &self.overrides)?;
        let records = self
            .records
            .iter()
            .map(|path| read(path).with_context(|| format!("cannot read {}", path.display())));
        self.verdict.deliver(&judge(&scenario, &records.collect::<Result<Vec<_>, _>>()?))
    }
}

fn read(path: &Path) -> anyhow::Result<Record> {
    Ok(Record::from_bytes(&std::fs::read(path)?)?)
}

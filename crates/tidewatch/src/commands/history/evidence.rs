use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use tidewatch_client::{Answered, Keep};
use tidewatch_proof::{Evidence, Roster};

use super::report::Report;
use super::{Question, exit_unless_current};
use crate::commands::connect::block_on;
use crate::commands::not_a_key;
use crate::commands::verify::extra_field;
use crate::output::{say, warn};

/// The longest file that is written or verified: about a million entries.
pub(in crate::commands) const BYTES_MAX: u64 = 256 << 20;

/// Write one file that proves what gauges reported in a span, that none of it is left out, and when it was logged
///
/// `tidewatch verify FILE` checks and prints it with no node, under any roster that the valley has had.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    question: Question,
    /// The file to write, which must not exist [default: standard output]
    #[arg(long, value_name = "FILE", value_parser = not_a_key)]
    out: Option<PathBuf>,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        if let Some(path) = self.out.as_ref().filter(|path| path.exists()) {
            bail!("{} exists, and may be earlier evidence: give another --out, or remove it", path.display());
        }
        block_on(async {
            let (reader, Answered { mut evidence, is_current }) = self.question.ask(Keep::Proof).await?;
            for history in &mut evidence.histories {
                reader.add_times(history, &evidence.span).await.context("cannot prove when it was logged")?;
            }
            let roster = reader.roster();
            evidence.changes = roster.transitions().cloned().collect();
            let text = serde_json::to_string(&evidence)?;
            ensure!(
                (text.len() as u64) < BYTES_MAX,
                "the file would be over {} MiB: name fewer gauges, a shorter span, or --logged-by",
                BYTES_MAX >> 20
            );
            match &self.out {
                Some(path) => tidewatch_disk::durable::replace(path, text.as_bytes())
                    .with_context(|| format!("cannot write {}", path.display()))?,
                None => say(text)?,
            }
            warn(Report { is_doubted: false, evidence, roster, is_current: Some(is_current) }.summary());
            exit_unless_current(is_current);
            Ok(())
        })
    }
}

/// Whether a file begins as evidence does, in any order of its fields.
pub(in crate::commands) fn is_evidence(bytes: &[u8]) -> bool {
    matches!(bytes.split(|&byte| byte == b'"').nth(1), Some(b"span" | b"as_of" | b"histories" | b"changes"))
}

pub(in crate::commands) fn verify(text: &str, roster: &Roster) -> anyhow::Result<Report> {
    let evidence: Evidence = serde_json::from_str(text).context("the evidence is malformed")?;
    if let Some(field) = extra_field(&text.parse()?, &serde_json::to_value(&evidence)?) {
        bail!("the evidence has a field {field:?}, which no signature covers");
    }
    let roster = Arc::new(evidence.verify(roster).context("the evidence is false")?);
    Ok(Report { is_doubted: false, evidence, roster, is_current: None })
}

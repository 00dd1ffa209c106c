use std::fs::File;
use std::io::{self, Read, Write};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use tidewatch_field::cap;
use tidewatch_field::export::Logged;
use tidewatch_proof::{Receipt, Roster};

const INPUT_BYTES_MAX: u64 = 64 << 20;

/// Check receipts, or those inside a CAP alert, offline and from the roster alone
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The valley's roster: the one thing that is trusted
    #[arg(long, value_name = "FILE", env = "TIDEWATCH_ROSTER")]
    roster: PathBuf,
    /// One or more receipts in JSON, or an alert in XML [default: standard input]
    file: Option<PathBuf>,
    /// Print each verified entry as JSON
    #[arg(long)]
    json: bool,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let roster = Roster::load(&self.roster)?;
        let receipts = self.read()?;
        ensure!(!receipts.is_empty(), "there is no receipt to verify");
        // Nothing is printed until all hold, so that no script can act on half of a forgery.
        for receipt in &receipts {
            receipt
                .verify(&roster)
                .with_context(|| format!("the receipt for index {} is false", receipt.index))?;
        }
        let mut out = io::stdout().lock();
        for Receipt { entry, index, seal, .. } in &receipts {
            let logged = Logged { roster: &roster, index: *index, entry };
            if self.json {
                writeln!(out, "{}", logged.json())?;
            } else {
                let (signers, nodes, round) = (seal.signers.count(), roster.nodes().len(), seal.head.round);
                writeln!(
                    out,
                    "verified {}  (sealed by {signers} of {nodes} nodes in round {round})",
                    logged.text()
                )?;
            }
        }
        Ok(())
    }

    fn read(&self) -> anyhow::Result<Vec<Receipt>> {
        let input: Box<dyn Read> = match &self.file {
            Some(path) => {
                Box::new(File::open(path).with_context(|| format!("cannot open {}", path.display()))?)
            }
            None => Box::new(io::stdin()),
        };
        let text = io::read_to_string(input.take(INPUT_BYTES_MAX + 1))?;
        ensure!(text.len() as u64 <= INPUT_BYTES_MAX, "the input is over {} MiB", INPUT_BYTES_MAX >> 20);
        if text.trim_start().starts_with('<') {
            return Ok(cap::receipts(&text)?);
        }
        let receipts = serde_json::Deserializer::from_str(&text).into_iter();
        receipts.collect::<Result<_, _>>().context("this is not a receipt")
    }
}

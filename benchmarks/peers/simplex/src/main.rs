//! A log of signed readings on Commonware's Simplex, for the benchmark in the folder above.
//!
//! `simplex-validator SETUP INDEX HOME` is one validator. `simplex-validator SETUP` is the client's check:
//! it reads lines of JSON, each some readings and their receipts, and fails at the first that does not verify.

mod application;
mod block;
mod chain;
mod http;
mod node;
mod receipt;
mod setup;

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use commonware_consensus::simplex::scheme::Scheme;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_runtime::{Runner, tokio};

use crate::receipt::{Hex, Receipt};
use crate::setup::{SchemeName, Setup};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let (setup, index, home) = match &arguments[..] {
        [setup] => (setup, 0, None),
        [setup, index, home] => (setup, index.parse()?, Some(Path::new(home))),
        _ => bail!("usage: simplex-validator SETUP [INDEX HOME]"),
    };
    let setup: Setup = serde_json::from_slice(&std::fs::read(setup)?)?;
    match setup.tuning.scheme {
        SchemeName::Ed25519 => run(setup.ed25519(index), setup, index, home),
        SchemeName::Multisig => run(setup.multisig(index), setup, index, home),
        SchemeName::Threshold => run(setup.threshold(index), setup, index, home),
    }
}

fn run<S>(scheme: Option<S>, setup: Setup, index: usize, home: Option<&Path>) -> Result<()>
where
    S: Scheme<Digest, PublicKey = PublicKey>,
{
    let scheme = scheme.context("there is no such validator")?;
    let Some(home) = home else { return verify_receipts(&scheme) };
    std::fs::create_dir(home)?;
    let runtime = tokio::Config::new().with_worker_threads(setup.tuning.threads);
    tokio::Runner::new(runtime.with_storage_directory(home.join("simplex")))
        .start(|context| node::run(context, setup, scheme, index, home))
}

fn verify_receipts(scheme: &impl Scheme<Digest>) -> Result<()> {
    let mut verified = HashSet::new();
    for line in std::io::stdin().lines() {
        let (bytes, receipts): (Hex, Vec<Receipt>) = serde_json::from_str(&line?)?;
        let (readings, mut proved) = (bytes.0.as_chunks().0, HashSet::new());
        for receipt in receipts {
            proved.extend(receipt.verify(readings, scheme, &mut verified)?);
        }
        ensure!(proved.len() == readings.len(), "a reading has no receipt");
    }
    Ok(())
}

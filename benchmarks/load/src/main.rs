//! Offers real nodes an open load through the ordinary client, and prints a row for each rate.
//!
//! Each rate gets a new valley. The load is calm, surges to that rate, and is calm again until the surge's backlog is saved.
//! Every receipt is verified, and at the end one node's whole log is compared with what was signed.

mod gateway;
mod gauges;
mod nodes;
mod plan;
mod row;

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tidewatch_client::{Http, SealCache};
use tidewatch_proof::{NodeId, Valley};
use tokio::time::sleep;

use crate::gauges::Gauges;
use crate::nodes::Nodes;
use crate::plan::{Plan, WARM_UP_S};
use crate::row::Row;

/// Set once the program runs in a network namespace of its own.
const INSIDE: &str = "TIDEWATCH_LOAD_INSIDE";
/// How long the calm load goes on after the backlog's end.
const AFTERMATH_S: f64 = 6.0;

/// Offers real nodes an open load, and reports what they log.
#[derive(Parser)]
#[command(args_override_self = true)]
struct Options {
    /// The nodes' program.
    #[arg(long, default_value = "target/release/tidewatch")]
    program: PathBuf,
    #[arg(long, default_value_t = 4)]
    nodes: usize,
    #[arg(long, default_value_t = 4000)]
    gauges: usize,
    /// The readings a second of each run's surge.
    #[arg(long, value_delimiter = ',', default_value = "2000", action = clap::ArgAction::Set)]
    rates: Vec<f64>,
    /// The surge's length.
    #[arg(long, default_value_t = 8.0)]
    seconds: f64,
    /// The readings a second before and after it.
    #[arg(long, default_value_t = 500.0)]
    calm: f64,
    /// Offers the surge's rate before and after it too, so that the waits are those of a steady load.
    #[arg(long, conflicts_with = "calm")]
    steady: bool,
    /// Counts the first seconds too, in which the gauges connect and trust no node yet.
    #[arg(long, requires = "steady")]
    cold: bool,
    /// The longest wait for the backlog's end, in seconds after the surge.
    #[arg(long, default_value_t = 30.0)]
    drain: f64,
    /// All gauges report equally often. Otherwise a quarter do twice as often, and one in 200 ten times.
    #[arg(long)]
    even: bool,
    /// Old readings that each of the first `--holders` gauges hands in as the surge begins.
    #[arg(long, default_value_t = 0)]
    backlog: usize,
    #[arg(long, default_value_t = usize::MAX, hide_default_value = true)]
    holders: usize,
    /// Pauses a third of the nodes and one more for the length of the surge.
    #[arg(long)]
    stall: bool,
    /// Gives each gauge connections of its own. Otherwise those of a thread share theirs, as a gateway's do.
    #[arg(long)]
    apart: bool,
    /// Forwards the readings in plain batches, with no client for each gauge, which takes far less of the machine.
    #[arg(long, conflicts_with = "apart")]
    gateway: bool,
    /// Each node's uplink to its peers. It needs `unshare`, `ip` and `tc`.
    #[arg(long)]
    link_mbit: Option<f64>,
    /// Sets of cores for `taskset`, which the nodes take in turn, such as `0-1/2-3`.
    #[arg(long, value_delimiter = '/')]
    node_cores: Vec<String>,
    /// The gauges' cores.
    #[arg(long)]
    gauge_cores: Option<String>,
    /// The gauges' threads.
    #[arg(long, default_value_t = 2)]
    threads: usize,
    #[arg(long)]
    pace_ms: Option<u32>,
    #[arg(long)]
    lanes: Option<u8>,
    /// Each node's `limits.memory_mb`.
    #[arg(long)]
    memory_mb: Option<u32>,
    /// The first node's port.
    #[arg(long, default_value_t = 21000)]
    port: u16,
    /// Also prints the readings saved in each second, and what the nodes said.
    #[arg(long)]
    verbose: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut options = Options::parse();
    if let Some(mbit) = options.link_mbit {
        if std::env::var_os(INSIDE).is_none() {
            let mut unshare = Command::new("unshare");
            unshare.args(["--map-root-user", "--net"]).args(std::env::args_os()).env(INSIDE, "1");
            return Err(unshare.exec()).context("cannot run unshare");
        }
        nodes::shape_links(options.port..options.port + options.nodes as u16, mbit)?;
    }
    tidewatch_node::allow_all_descriptors();
    println!("{}", Row::HEADING);
    for rate in options.rates.clone() {
        options.calm = if options.steady { rate } else { options.calm };
        println!("{}", run(&options, rate).await?);
    }
    Ok(())
}

async fn run(options: &Options, rate: f64) -> Result<Row> {
    let valley = nodes::valley(options, rate)?;
    let plan = Arc::new(Plan::sign(options, rate, &valley)?);
    let mut nodes = Nodes::start(options, &valley).await?;
    let gauges = Gauges::start(options, &valley.roster, &plan)?;
    let until = async |time: f64| sleep(Duration::from_secs_f64((time - gauges.now()).max(0.0))).await;

    let (counted_from, surge_end) = (if options.cold { 0.0 } else { WARM_UP_S }, WARM_UP_S + options.seconds);
    until(counted_from).await;
    let before = nodes.counters().await?;
    until(WARM_UP_S).await;
    nodes.pause_too_many(options.stall)?;
    until(surge_end).await;
    nodes.pause_too_many(false)?;
    while gauges.unsaved_of_surge() > 0 && gauges.now() < surge_end + options.drain {
        sleep(Duration::from_millis(20)).await;
    }
    let (end, is_drained) = (gauges.now(), gauges.unsaved_of_surge() == 0);
    let used = nodes.counters().await?.since(&before);
    if is_drained && end > surge_end + 3.0 {
        until(end + AFTERMATH_S).await;
    }
    let record = gauges.stop()?;
    check_log(&valley, &plan, record.receipts.len()).await?;
    let row = Row::new(rate, counted_from..surge_end, end, is_drained, &plan, &record, &used);
    if options.verbose {
        eprintln!("saved in each second: {:?}\n{}", record.saved_by_second(), nodes.logs()?);
    }
    Ok(row)
}

/// A node's log must hold each gauge's first readings, in order, and at least as many as have receipts.
async fn check_log(valley: &Valley, plan: &Plan, receipts: usize) -> Result<()> {
    let roster = Arc::new(valley.roster.clone());
    let (http, seals) = (Http::new(roster.clone()), SealCache::new(roster));
    let (mut counts, mut from, mut failures) = (vec![0; plan.gauges.len()], 0, 0);
    while counts.iter().sum::<usize>() < receipts {
        let page = http.page(NodeId(0), from, u32::MAX).await;
        let Some(page) = page.ok().filter(|page| !page.entries.is_empty()) else {
            failures += 1;
            ensure!(failures < 30, "node 0's log ends at {from}, short of {receipts} receipts");
            sleep(Duration::from_secs(1)).await;
            continue;
        };
        ensure!(page.from == from && page.verify(&seals).is_some(), "the page at {from} does not verify");
        for entry in page.entries.iter().filter(|entry| entry.is_of_sensor()) {
            let (signed, count) = (&plan.gauges[entry.sensor().index()], &mut counts[entry.sensor().index()]);
            ensure!(signed.get(*count).is_some_and(|it| it.entry == *entry), "{entry:?} is out of place");
            *count += 1;
        }
        from += page.entries.len() as u64;
    }
    Ok(())
}

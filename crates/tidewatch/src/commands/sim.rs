use std::io::IsTerminal;
use std::num::NonZero;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidewatch_drill::check::Progress;
use tidewatch_drill::report::Report;
use tidewatch_drill::scenario::{Overrides, Scenario};
use tidewatch_drill::sim::swarm::{self, Tally, Trial};
use tidewatch_drill::sim::{self, Options, Outcome};

/// Run a drill in simulated time, or hunt for broken promises in a swarm of random ones
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true))]
pub(crate) struct Args {
    /// The scenario
    #[arg(group = "what")]
    file: Option<PathBuf>,
    /// Write the report, or the swarm's tally, here as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Threads to use; the result is the same for any number [default: one a core, or fewer for a small valley]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    #[command(flatten)]
    overrides: Overrides,
    /// Use BLS and Ed25519, not a cheap stand-in
    #[arg(long)]
    real_signatures: bool,
    /// The mean time of a sync
    #[arg(long, value_name = "MS", default_value = "1", value_parser = non_negative)]
    sync_ms: f64,
    /// How many times as slow as a server's core the nodes are; 0 makes work take no time
    #[arg(long, value_name = "X", default_value = "1", value_parser = non_negative)]
    cpu_factor: f64,

    /// Draw valleys and faults from seeds
    #[arg(long, group = "what", help_heading = "Swarm")]
    #[arg(conflicts_with_all = ["Overrides", "real_signatures", "sync_ms", "cpu_factor"])]
    swarm: bool,
    /// FROM..TO, without TO; or one seed, to replay it in full
    #[arg(long, requires = "swarm", default_value = "0..1000", value_parser = seeds, help_heading = "Swarm")]
    seeds: Range<u64>,
    /// Start no more seeds after this long
    #[arg(long, requires = "swarm", value_name = "SECONDS", help_heading = "Swarm")]
    stop_after: Option<u32>,
    /// Add up the tallies that several swarms wrote with --report
    #[arg(long, group = "what", num_args = 1.., value_name = "FILE", help_heading = "Swarm")]
    add: Vec<PathBuf>,
}

/// Below this many nodes a thread, a window is too little work to be worth handing out.
const NODES_PER_THREAD_MIN: usize = 25;

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match &self.file {
            Some(file) => self.simulate(file),
            None if !self.swarm => self.conclude_swarm(&add_up(&self.add)?),
            None if self.seeds.end - self.seeds.start == 1 => self.replay(),
            None => self.hunt(),
        }
    }

    fn simulate(&self, file: &Path) -> anyhow::Result<()> {
        let scenario = Scenario::read(file, &self.overrides)?;
        let options = Options {
            real_signatures: self.real_signatures,
            threads: self.threads(scenario.nodes / NODES_PER_THREAD_MIN),
            sync: Duration::from_secs_f64(self.sync_ms / 1e3),
            cpu_factor: self.cpu_factor,
            ..Options::default()
        };
        let outcome =
            sim::run(&scenario, &options, &mut |at, Progress { signed, saved, recent_p99_ms, .. }| {
                show_progress(&format!(
                    "{} s: {saved} of {signed} saved, p99 {recent_p99_ms} ms",
                    at.as_secs()
                ));
            })?;
        self.conclude(&outcome)
    }

    fn replay(&self) -> anyhow::Result<()> {
        let trial = Trial::draw(self.seeds.start);
        println!("{}\n# {:?}\n", trial.scenario.to_toml()?, trial.options);
        self.conclude(&trial.run()?)
    }

    fn hunt(&self) -> anyhow::Result<()> {
        let usual_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            usual_hook(panic);
            swarm::running_seed().into_iter().for_each(|seed| print_failure(seed, "a panic"));
        }));
        let until = self.stop_after.map(|seconds| Instant::now() + Duration::from_secs(seconds.into()));
        let on_seed = |report: &Report, tally: &Tally| {
            report.violations.first().into_iter().for_each(|first| print_failure(report.seed, first));
            show_progress(&format!("{} seeds, {} failed", tally.seeds, tally.failures.len()));
        };
        self.conclude_swarm(&swarm::hunt(self.seeds.clone(), self.threads(usize::MAX), until, &on_seed)?)
    }

    fn conclude(&self, Outcome { report, traffic }: &Outcome) -> anyhow::Result<()> {
        self.write_report(report)?;
        show_progress("");
        println!("{traffic}\n{report}");
        ensure!(report.passed, "the simulated drill failed");
        Ok(())
    }

    fn conclude_swarm(&self, tally: &Tally) -> anyhow::Result<()> {
        self.write_report(tally)?;
        show_progress("");
        println!("{tally}");
        ensure!(tally.failures.is_empty(), "the swarm found a broken promise");
        Ok(())
    }

    fn write_report(&self, report: &impl serde::Serialize) -> anyhow::Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        let json = serde_json::to_string_pretty(report)? + "\n";
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
    }

    fn threads(&self, useful: usize) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        self.threads.map_or(useful.clamp(1, cores), NonZero::get)
    }
}

fn add_up(files: &[PathBuf]) -> anyhow::Result<Tally> {
    let mut sum = Tally::default();
    for file in files {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(file)?)?);
        sum.add(read().with_context(|| format!("cannot read a tally from {}", file.display()))?);
    }
    sum.failures.iter().for_each(|(seed, first)| print_failure(*seed, first));
    Ok(sum)
}

fn print_failure(seed: u64, why: &str) {
    show_progress("");
    println!("tidewatch sim --swarm --seeds {seed}  # {why}");
}

/// Rewrites the terminal's last line.
fn show_progress(line: &str) {
    if std::io::stderr().is_terminal() {
        eprint!("\r\x1b[K{line}");
    }
}

fn seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((from, to)) => from.parse()?..to.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    ensure!(!seeds.is_empty(), "that range holds no seed");
    Ok(seeds)
}

fn non_negative(text: &str) -> anyhow::Result<f64> {
    let number = text.parse()?;
    ensure!((0.0..=1e6).contains(&number), "it must be from 0 to 1,000,000");
    Ok(number)
}

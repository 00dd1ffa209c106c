//! Hunts for broken promises in many short runs, each drawn from one number.
//!
//! A run has three parts. In the **storm** anything that the fault model allows may happen, and only
//! safety is demanded. In the **freeze** exactly a quorum of correct nodes is left connected, nothing
//! changes any more, and every reading must be saved. Then all is healed, and every correct node must
//! come to serve the whole log.

mod draw;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::draw::Trial;
use super::SetupError;
use crate::report::Report;

thread_local! {
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The seed that this thread is running, so that a panic can say how to replay it.
pub fn running_seed() -> Option<u64> {
    RUNNING.get()
}

/// What some seeds came to. Tallies from many machines add up.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Seeds run.
    pub seeds: u64,
    /// Those of them with BLS and Ed25519. The rest used the stand-in.
    pub real_signatures: u64,
    /// Simulated seconds of load and settling.
    pub seconds: u64,
    /// Honest readings saved.
    pub readings: u64,
    /// Seeds by the size of their valley.
    pub nodes: BTreeMap<usize, u64>,
    /// Seeds by their longest stall from the freeze on, in whole seconds.
    pub stall_s: BTreeMap<u32, u64>,
    /// The longest of those stalls in milliseconds, and its seed.
    pub slowest: (u32, u64),
    /// How often each fault took place.
    pub faults: BTreeMap<String, u64>,
    /// Each seed that failed, with its first violation.
    pub failures: BTreeMap<u64, String>,
}

/// Runs the seeds in order until they or the time run out. `on_seed` hears of each as it ends.
pub fn hunt(
    seeds: Range<u64>,
    threads: usize,
    until: Option<Instant>,
    on_seed: &(dyn Fn(&Report, &Tally) + Sync),
) -> Result<Tally, SetupError> {
    let (next, tally) = (AtomicU64::new(seeds.start), Mutex::new(Tally::default()));
    let work = |_: rayon::BroadcastContext| {
        while until.is_none_or(|until| Instant::now() < until) {
            let seed = next.fetch_add(1, Relaxed);
            if !seeds.contains(&seed) {
                break;
            }
            RUNNING.set(Some(seed));
            let trial = Trial::draw(seed);
            let report = super::run(&trial.scenario, &trial.options, &mut |_| {})?.report;
            let mut tally = tally.lock();
            tally.count(&trial, &report);
            on_seed(&report, &tally);
        }
        Ok(())
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    pool.broadcast(work).into_iter().collect::<Result<(), SetupError>>()?;
    Ok(tally.into_inner())
}

impl Tally {
    /// Takes in the tally of other seeds.
    pub fn add(&mut self, other: Tally) {
        fn merge<K: Ord>(sums: &mut BTreeMap<K, u64>, more: BTreeMap<K, u64>) {
            more.into_iter().for_each(|(key, count)| *sums.entry(key).or_default() += count);
        }
        self.seeds += other.seeds;
        self.real_signatures += other.real_signatures;
        self.seconds += other.seconds;
        self.readings += other.readings;
        merge(&mut self.nodes, other.nodes);
        merge(&mut self.stall_s, other.stall_s);
        self.slowest = self.slowest.max(other.slowest);
        merge(&mut self.faults, other.faults);
        self.failures.extend(other.failures);
    }

    fn count(&mut self, trial: &Trial, report: &Report) {
        self.add(Tally {
            seeds: 1,
            real_signatures: trial.options.real_signatures.into(),
            seconds: report.series.len() as u64,
            readings: report.readings.saved as u64,
            nodes: [(report.nodes, 1)].into(),
            stall_s: [(report.longest_stall_ms / 1000, 1)].into(),
            slowest: (report.longest_stall_ms, report.seed),
            faults: report.faults.clone(),
            failures: report
                .violations
                .first()
                .map(|first| (report.seed, first.clone()))
                .into_iter()
                .collect(),
        });
    }

    /// The least whole number of seconds that this share of the seeds' stalls stayed under.
    fn stall_under_s(&self, share: f64) -> u32 {
        let mut seeds = 0;
        let reached = self.stall_s.iter().find(|(_, count)| {
            seeds += **count;
            seeds as f64 >= share * self.seeds as f64
        });
        reached.map_or(0, |(seconds, _)| seconds + 1)
    }
}

impl Display for Tally {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let Self { seeds, real_signatures, seconds, readings, .. } = self;
        let sizes = || self.nodes.keys().copied();
        let (least, most) = (sizes().min().unwrap_or(0), sizes().max().unwrap_or(0));
        writeln!(out, "swarm: {seeds} seeds, {least} to {most} nodes, {seconds} simulated seconds")?;
        writeln!(out, "  signatures  real in {real_signatures} seeds, a cheap stand-in in the rest")?;
        writeln!(out, "  readings    {readings} saved")?;
        let ([median, most], (longest, seed)) =
            ([0.5, 0.99].map(|share| self.stall_under_s(share)), self.slowest);
        write!(out, "  bare quorum stalls under {median} s in half of the seeds, {most} s in 99%")?;
        writeln!(out, ", {longest} ms at worst (seed {seed})")?;
        let faults: Vec<_> = self.faults.iter().map(|(name, count)| format!("{name} {count}")).collect();
        writeln!(out, "  faults      {}", faults.join(", "))?;
        match self.failures.len() {
            0 => write!(out, "PASSED: no seed broke a promise"),
            failed => write!(out, "FAILED: {failed} seeds"),
        }
    }
}

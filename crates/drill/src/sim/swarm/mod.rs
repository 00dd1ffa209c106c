//! Hunts for broken promises in many short runs, each drawn from one number.
//!
//! A run has three parts. In the **storm** anything that the fault model allows may happen, and only
//! safety is demanded. In the **freeze** exactly a quorum of correct nodes is left connected, nothing
//! changes any more, and every reading must be saved. Then all is healed, and every correct node must
//! come to serve the whole log.

mod dice;
mod lasting;
mod storm;
mod thin;
mod trial;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::trial::{Trial, Valleys};
use super::SetupError;
use crate::report::Report;

/// The seeds that a [`Tail`] names.
const WORST_MAX: usize = 20;

thread_local! {
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The seed that this thread is running, so that a panic can say how to replay it.
pub fn running_seed() -> Option<u64> {
    RUNNING.get()
}

impl Trial {
    /// The same seed always gives the same trial.
    pub fn draw(seed: u64, valleys: Valleys) -> Self {
        match valleys {
            Valleys { lasting: true, .. } => lasting::draw(seed),
            Valleys { thin: true, .. } => thin::draw(seed),
            _ => storm::draw(seed, valleys),
        }
    }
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
    /// The longest stall of each seed from the freeze on.
    pub stalls: Tail,
    /// The time from the freeze until the last reading was saved, rounded up to a second.
    pub drains: Tail,
    /// How often each fault took place.
    pub faults: BTreeMap<String, u64>,
    /// Each seed that failed, with its first violation.
    pub failures: BTreeMap<u64, String>,
}

/// One measure of time over many seeds. A failure is too rare to steer by, but the slowest passes show its cause.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    /// Seeds by seconds, rounded up.
    pub seeds_by_s: BTreeMap<u32, u64>,
    /// The longest times in milliseconds, each with its seed, the worst first.
    pub worst: Vec<(u32, u64)>,
}

/// Runs the seeds in order until they or the time run out. `on_seed` hears of each as it ends.
pub fn hunt(
    (seeds, valleys): (Range<u64>, Valleys),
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
            let trial = Trial::draw(seed, valleys);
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
        self.seeds += other.seeds;
        self.real_signatures += other.real_signatures;
        self.seconds += other.seconds;
        self.readings += other.readings;
        merge(&mut self.nodes, other.nodes);
        self.stalls.add(other.stalls);
        self.drains.add(other.drains);
        merge(&mut self.faults, other.faults);
        self.failures.extend(other.failures);
    }

    fn count(&mut self, trial: &Trial, report: &Report) {
        let last_saved = report.series.iter().rfind(|second| second.saved > 0);
        let drain_s = last_saved.map_or(0, |last| (last.second + 1).saturating_sub(trial.storm_s()));
        self.add(Tally {
            seeds: 1,
            real_signatures: trial.options.real_signatures.into(),
            seconds: report.series.len() as u64,
            readings: report.readings.saved as u64,
            nodes: [(report.nodes, 1)].into(),
            stalls: Tail::of(report.longest_stall_ms, report.seed),
            drains: Tail::of(drain_s * 1000, report.seed),
            faults: report.faults.clone(),
            failures: report
                .violations
                .first()
                .map(|first| (report.seed, first.clone()))
                .into_iter()
                .collect(),
        });
    }
}

impl Tail {
    fn of(ms: u32, seed: u64) -> Self {
        Self { seeds_by_s: [(ms.div_ceil(1000), 1)].into(), worst: vec![(ms, seed)] }
    }

    fn add(&mut self, other: Tail) {
        merge(&mut self.seeds_by_s, other.seeds_by_s);
        self.worst.extend(other.worst);
        self.worst.sort_unstable_by(|a, b| b.cmp(a));
        self.worst.truncate(WORST_MAX);
    }

    /// The least whole number of seconds that this share of the seeds kept to.
    fn within_s(&self, share: f64) -> u32 {
        let (all, mut seeds) = (self.seeds_by_s.values().sum::<u64>(), 0);
        let reached = self.seeds_by_s.iter().find(|(_, count)| {
            seeds += **count;
            seeds as f64 >= share * all as f64
        });
        reached.map_or(0, |(seconds, _)| *seconds)
    }
}

fn merge<K: Ord>(sums: &mut BTreeMap<K, u64>, more: BTreeMap<K, u64>) {
    more.into_iter().for_each(|(key, count)| *sums.entry(key).or_default() += count);
}

impl Display for Tail {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let [median, most, nearly_all] = [0.5, 0.99, 0.999].map(|share| self.within_s(share));
        let (longest, seed) = self.worst.first().copied().unwrap_or_default();
        write!(out, "up to {median} s in half of the seeds, {most} s in 99%, {nearly_all} s in 99.9%")?;
        write!(out, ", {:.1} s at worst (seed {seed})", f64::from(longest) / 1e3)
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
        writeln!(out, "  stalls      {}", self.stalls)?;
        writeln!(out, "  drains      {}", self.drains)?;
        let faults: Vec<_> = self.faults.iter().map(|(name, count)| format!("{name} {count}")).collect();
        writeln!(out, "  faults      {}", faults.join(", "))?;
        match self.failures.len() {
            0 => write!(out, "PASSED: no seed broke a promise"),
            failed => write!(out, "FAILED: {failed} seeds"),
        }
    }
}

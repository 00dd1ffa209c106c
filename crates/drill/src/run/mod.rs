//! A drill on real processes, on one machine or as one of many.
//!
//! The main thread is the `conductor`: it keeps the [`Fleet`] of node processes in line with the plan.
//! Beside it the `sensors` submit and the `readers` read, over HTTP or by `radios`, and all hand what they see
//! to the checker through a `recorder`. Machines meet only on each other's `bulletin`.

mod bulletin;
mod conductor;
mod fleet;
mod folder;
mod followers;
mod gates;
mod host;
mod interrupt;
mod machines;
pub mod node;
mod places;
mod process;
mod progress;
mod radios;
mod readers;
mod recorder;
mod router;
mod sensor_thread;
mod sensors;
mod stamp;
pub mod twin;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use rustix::process::{Resource, getrlimit};
use tidewatch_client::{Http, SealCache};
use tidewatch_proof::{Entry, NodeId, Valley};
use tokio::runtime::Runtime;

use self::bulletin::Bulletin;
pub(crate) use self::conductor::changes::enact;
use self::conductor::{Authority, Conductor};
pub use self::fleet::{Death, Fleet};
pub use self::folder::Scratch;
pub(crate) use self::interrupt::Interrupt;
pub use self::machines::Machines;
use self::places::Places;
use self::progress::Progress;
use self::radios::RadioTasks;
use self::readers::Readers;
use self::recorder::Recorder;
use self::sensor_thread::SensorThread;
pub(crate) use self::sensors::weathered_client;
use self::sensors::{Cues, Errands, Sensors};
use crate::check::Checker;
use crate::follower::Follower;
use crate::gate::Gate;
use crate::load::{Load, Sign};
use crate::plan::{Faults, Plan};
use crate::radio::Radios;
use crate::record::Record;
use crate::scenario::{Effect, Scenario};

/// How long a cold valley may take to serve.
const BOOT_PATIENCE: Duration = Duration::from_secs(240);
/// From the moment when all are ready until the load starts: time for the readers to connect.
const RUN_UP: Duration = Duration::from_millis(500);
/// Threads for readers at most. Sensors get as many, or one for each so many nodes if that is more. A full machine gives each
/// thread no more time than it gives a node, and a node's sensors take about a sixteenth of that.
const WORKERS_MAX: usize = 16;
const NODES_PER_SENSOR_THREAD: usize = 8;
/// What the drill keeps open for a node besides the sensors' connections: its pipes, and a reader's connections.
const FILES_PER_NODE: usize = 4;

/// Where and when a drill runs.
#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    /// Span these machines (NAME or NAME:PORT, by commas), each running this command with its own --index
    #[arg(long, value_name = "LIST", value_delimiter = ',', requires_all = ["index", "record"])]
    pub hosts: Vec<String>,
    /// This machine's place in --hosts, from 0
    #[arg(long, value_name = "N", requires = "hosts")]
    pub index: Option<usize>,
    /// Start the load no sooner than this, in seconds since 1970 [default: once every node serves]
    #[arg(long, value_name = "TIME")]
    pub start: Option<u32>,
    /// Put the nodes' files under this folder, whose disk then takes their syncs
    #[arg(long, value_name = "FOLDER", default_value_os_t = std::env::temp_dir())]
    pub data: PathBuf,
    /// Leave the nodes' files and logs behind
    #[arg(long)]
    pub keep: bool,
}

/// What a drill needs in all its stages.
struct Stage {
    /// These two are declared first, so that no client outlives the nodes and reports their end.
    sensors: Vec<SensorThread>,
    runtime: Runtime,
    fleet: Fleet,
    bulletin: Bulletin,
    interrupt: Interrupt,
    progress: Progress,
    /// This machine's sites, and those of them whose nodes do not lie.
    here: Range<usize>,
    correct: Vec<NodeId>,
}

/// Runs this machine's share of a drill, and returns what it saw. The program must answer to
/// [`node::COMMAND`]. An error means that the drill could not be held, not that a promise was broken.
pub fn run(scenario: &Scenario, options: &Options) -> Result<Record> {
    let has = |is_meant: fn(&Effect) -> bool| scenario.events.iter().any(|event| is_meant(&event.effect));
    ensure!(
        scenario.load.link.is_none() || !has(|it| *it == Effect::Replace),
        "radio gauges cannot follow a `replace`"
    );
    let machines = match options.index {
        Some(index) => Machines::among(&options.hosts, index, scenario.nodes)?,
        None => Machines::alone(scenario.nodes)?,
    };
    let valley = machines.valley(scenario)?;
    let plan = Plan::new(scenario, Some(valley.roster.params()));
    let (mut stage, changes) = Stage::set(scenario, options, &machines, &valley, &plan)?;
    stage.boot(&valley)?;
    let start = stage.await_start(options.start)?;

    let roster = Arc::new(valley.roster.clone());
    let seals = Arc::new(SealCache::new(roster.clone()));
    let (watched, mut finishers) = (plan.watched(), plan.finishers());
    finishers.retain(|site| stage.here.contains(&site.index()));
    let recorder =
        Recorder::spawn(Checker::new(scenario, roster, &finishers, &watched), seals.clone(), start);
    let readers = Readers::new(Places::new(seals.clone(), scenario.nodes), recorder.clone());
    for &node in &stage.correct {
        stage.runtime.spawn(readers.clone().poll(node));
        if watched.contains(&node) {
            stage.runtime.spawn(readers.clone().follow(node));
        }
    }
    let (http, verifier) = (Http::new(seals.roster()).following(&seals), seals.clone() as _);
    let places = Places::new(seals.clone(), scenario.nodes);
    for (_, gate) in fleet::ids(machines.here()).flat_map(|home| Gate::at(home, scenario, &verifier)) {
        stage.runtime.spawn(gates::run(gate, http.clone(), places.clone(), recorder.clone()));
    }
    stage.runtime.spawn(gates::read_plainly(
        scenario.clone(),
        stage.correct.clone(),
        places,
        recorder.clone(),
    ));

    let epoch = since_1970() + start.saturating_duration_since(Instant::now());
    let (sign, cues) = (signer(valley.clone(), scenario.key_seed()), Cues::new(scenario, &plan));
    let followers = followers::Followers {
        places: Places::new(seals.clone(), scenario.nodes),
        network: cues.network.subscribe(),
        liars: plan.acts().iter().map(Option::is_some).collect(),
        recorder: recorder.clone(),
    };
    for home in fleet::ids(machines.here()) {
        for (_, follower) in Follower::at(home, scenario, &verifier) {
            stage.runtime.spawn(followers.clone().run(follower, home));
        }
    }
    let radios = Radios::new(scenario, sign.clone(), seals.clone());
    let mut errands = Errands::default();
    // One stretch for each thread, so that no single one has all the signing to do.
    let wanted = sensor_threads(machines.here().len(), scenario.nodes, getrlimit(Resource::Nofile).current);
    let threads = stage.runtime.metrics().num_workers().max(wanted);
    for stretch in machines.stretches(threads) {
        let inbox = errands.add(stretch.clone());
        let load = Load::new(scenario, stretch, sign.clone(), epoch.as_millis() as u64);
        let (http, network) = (Http::new(seals.roster()).following(&seals), cues.network.subscribe());
        let radios = radios.clone().map(|radios| RadioTasks::new(radios, machines.coap_addresses()));
        let sensors = Sensors::new(scenario, http, seals.clone(), recorder.clone(), network, radios);
        stage.sensors.push(SensorThread::spawn(sensors.run(load, cues.forecast.subscribe(), inbox))?);
    }
    stage.interrupt.sleep(start.saturating_duration_since(Instant::now()))?;

    let authority = Authority::new(scenario, valley, seals, errands, (machines, changes));
    let mut conductor = Conductor::new(scenario, (plan, authority), stage, recorder, readers);
    conductor.inject(&cues)?;
    conductor.conclude()
}

impl Stage {
    /// Also returns the bulletin for changes of the roster.
    fn set(
        scenario: &Scenario,
        options: &Options,
        machines: &Machines,
        valley: &Valley,
        plan: &Plan,
    ) -> Result<(Self, Bulletin)> {
        // Each node costs the drill two pipes, and up to a connection from each thread.
        tidewatch_node::allow_all_descriptors();
        let workers = std::thread::available_parallelism()?.get().min(WORKERS_MAX);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
        let interrupt = Interrupt::listen(&runtime)?;
        let progress = Progress::new(scenario);

        let (here, machine) = (machines.here(), machines.index());
        progress.say(&format!(
            "{}: starting nodes {} to {} on machine {machine}",
            scenario.name,
            here.start,
            here.end - 1
        ));
        let terms = format!("{}{:?}", scenario.to_toml()?, options.hosts);
        let [bulletin, changes] = Bulletin::join(machines, &terms, interrupt.clone())?;

        let acts = plan.acts();
        let correct = fleet::ids(machines.here()).filter(|node| acts[node.index()].is_none()).collect();
        let mut fleet =
            Fleet::new(scenario, valley, machines, acts, Scratch::new(&options.data, options.keep)?)?;
        fleet.trace();
        if options.keep {
            progress.say(&format!("keeping their files in {}", fleet.folder().display()));
        }
        Ok((
            Self { sensors: Vec::new(), runtime, fleet, bulletin, interrupt, progress, here, correct },
            changes,
        ))
    }

    /// Starts the nodes, and waits until the correct ones serve.
    fn boot(&mut self, valley: &Valley) -> Result<()> {
        let http = Http::new(Arc::new(valley.roster.clone()));
        self.fleet.align(&Faults::default())?;
        let (began, mut waiting) = (Instant::now(), self.correct.clone());
        waiting.retain(|&node| valley.roster.node(node).is_some());
        while let Some(node) = waiting.first() {
            ensure!(began.elapsed() < BOOT_PATIENCE, "node {node} has not come to serve");
            self.interrupt.sleep(Duration::from_millis(200))?;
            if let Some(death) = self.fleet.deaths()?.first() {
                bail!("node {} could not start: {}", death.node, death.last_words);
            }
            let answers = self.runtime.block_on(join_all(waiting.iter().map(|&node| http.page(node, 0, 0))));
            let mut answers = answers.iter();
            waiting.retain(|_| answers.next().is_some_and(Result::is_err));
        }
        Ok(())
    }

    /// Returns the load's start. The last machine's note reaches all the others within one real trip,
    /// so their starts agree that closely, whatever their wall clocks say.
    fn await_start(&mut self, earliest: Option<u32>) -> Result<Instant> {
        let earliest = Duration::from_secs(earliest.unwrap_or_default().into());
        self.interrupt.sleep(earliest.saturating_sub(since_1970()))?;
        self.bulletin.exchange("ready".to_owned())?;
        Ok(Instant::now() + RUN_UP)
    }
}

/// The threads for the sensors of the nodes that are `here`. Each may come to hold a connection to every node of the valley,
/// so there are no more than the limit of open `files` allows.
fn sensor_threads(here: usize, nodes: usize, files: Option<u64>) -> usize {
    let files = files.map_or(usize::MAX, |it| it as usize);
    (here / NODES_PER_SENSOR_THREAD).min(files.saturating_sub(here * FILES_PER_NODE) / nodes)
}

fn signer(valley: Valley, seed: [u8; 32]) -> Sign {
    let network = valley.roster.params().network;
    Arc::new(move |payload| {
        let sensor = Entry::new(payload, [0; 64]).expect("the load makes well-formed payloads").sensor();
        let secret = valley
            .sensors
            .get(sensor.index())
            .cloned()
            .unwrap_or_else(|| Valley::sensor_secret(&seed, sensor));
        secret.sign(&network, payload).expect("the load makes well-formed payloads")
    })
}

pub(crate) fn since_1970() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sensors_connections_fit_the_limit_of_open_files() {
        assert_eq!(sensor_threads(1000, 1000, Some(20_000)), 16);
        assert_eq!(sensor_threads(1000, 1000, Some(1024)), 0);
        assert_eq!(sensor_threads(1000, 1000, Some(524_288)), 125);
        assert_eq!(sensor_threads(1000, 1000, None), 125);
    }
}

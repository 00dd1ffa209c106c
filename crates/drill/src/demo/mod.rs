//! A small valley of real processes, for a person to watch and to harm.
//!
//! The nodes are a drill's, behind its shim. The `gauges` report a `flood`, the `server` shows any node's
//! page with controls added, and the main thread carries out their orders as `mischief`.

mod authority;
mod flood;
mod gauges;
mod mischief;
mod server;
mod sniper;
mod terminal;

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tidewatch_client::{Http, Reader, SealCache};
use tidewatch_node::{Config, Layout};
use tidewatch_proof::{Kind, NodeId, RosterFile, SensorId, StatedKind};
use tokio::sync::mpsc;
use tokio::time::timeout;

use self::authority::Authority;
use self::gauges::Gauges;
use self::mischief::Mischief;
use crate::run::{Fleet, Interrupt, Machines, Scratch};
use crate::scenario::{Overrides, Scenario};

/// The first sensors are left idle, with their keys on disk, for the user to sign with.
const SPARE_GAUGES: usize = 3;
/// Slower than a small valley's default, which spares a laptop and lets the eye follow the rounds.
const PACE_MS: u32 = 150;
/// How often the main thread looks for Ctrl-C and for nodes that have died.
const TICK: Duration = Duration::from_millis(100);

/// The demo's size and weather.
#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    /// How many nodes, each a process of its own
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(4..=100))]
    pub nodes: u16,
    /// How many gauges, each signing a reading every 2 s
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u16).range(1..=4000))]
    pub gauges: u16,
    /// The percentage of datagrams that the network loses
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u8).range(..=90))]
    pub loss: u8,
    /// The page's port on loopback. If it is taken, any free one serves
    #[arg(long, default_value_t = 7600)]
    pub port: u16,
    /// Put the valley's files under this folder while it runs
    #[arg(long, value_name = "FOLDER", default_value_os_t = std::env::temp_dir())]
    pub data: PathBuf,
}

/// Runs the demo until SIGINT or SIGTERM. The program must answer to [`crate::run::node::COMMAND`].
pub fn run(options: &Options) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (interrupt, _inside) = (Interrupt::listen(&runtime)?, runtime.enter());
    let scenario = scenario(options)?;
    let machines = Machines::alone(scenario.nodes)?;
    let valley = machines.valley_with(&scenario, name_places)?;
    let scratch = Scratch::new(&options.data, false)?;
    let folder = scratch.path().to_owned();
    let fleet = Fleet::new(&scenario, &valley, &machines, mischief::acts(&scenario), scratch)?;
    for (secret, id) in valley.sensors[..SPARE_GAUGES].iter().zip(0..) {
        Layout::new(&folder).write_sensor(SensorId(id), secret)?;
    }
    std::fs::write(folder.join("rules.toml"), include_str!("rules.toml"))?;
    std::fs::write(folder.join("river.toml"), include_str!("river.toml"))?;
    (0..options.nodes).try_for_each(|node| give_rules(&folder, NodeId(node)))?;

    let roster = Arc::new(valley.roster.clone());
    let seals = Arc::new(SealCache::new(roster.clone()));
    let http = Http::new(roster.clone()).following(&seals);
    let authority = Authority::new(&scenario, valley.clone(), machines, seals.clone());
    let gauges = Arc::new(Gauges::new(&scenario, valley, http.clone(), seals.clone()));
    let mut mischief = Mischief::start(&scenario, fleet, gauges.clone(), authority)?;
    let (orders, mut given) = mpsc::channel(1);
    // The page asks for old readings in an outage, and its headers are not passed on.
    let page = runtime.block_on(server::spawn(options.port, http.clone().taking_old_answers(), orders))?;
    terminal::welcome(options, &scenario, page, &folder)?;
    runtime.spawn(gauges.run());
    let narrator = runtime.spawn(terminal::narrate(Reader::new(http.clone(), seals.clone(), NodeId(0))));

    while interrupt.check().is_ok() {
        mischief.watch_over_nodes()?;
        mischief.snipe(&http, seals.roster().params())?;
        if let Ok(Some((order, reply))) = runtime.block_on(timeout(TICK, given.recv())) {
            reply.send(mischief.obey(order)?).ok();
        }
    }
    narrator.abort();
    drop(mischief);
    terminal::say("\nStopped. Every node has ended, and the valley's files are gone.");
    Ok(())
}

/// The demo is never judged, so its scenario gives only the size, the keys and the weather.
fn scenario(options: &Options) -> Result<Scenario> {
    let text = format!(
        "name = 'demo'\nseconds = 1\nnodes = {}\nseed = {}\npace_ms = {PACE_MS}\nload.sensors = {}\nnetwork.loss = {:.2}",
        options.nodes,
        rand::random::<u32>(),
        usize::from(options.gauges) + SPARE_GAUGES,
        f64::from(options.loss) / 100.0,
    );
    Ok(Scenario::parse(&text, &Overrides::default())?)
}

/// Has a node's page show the rules for the river.
fn give_rules(folder: &Path, node: NodeId) -> Result<()> {
    let path = std::path::absolute(Layout::new(folder).config(node))?;
    Ok(Config { rules: Some("../river.toml".into()), ..Config::load(&path)? }.save(&path)?)
}

fn name_places(roster: &mut RosterFile) {
    roster.name = "Demo valley".into();
    for sensor in &mut roster.sensors {
        (sensor.latitude, sensor.longitude) = Some(flood::place(sensor.km)).unzip();
    }
    for sensor in &mut roster.sensors[SPARE_GAUGES..] {
        sensor.period_s = NonZeroU32::new(2);
        sensor.kinds = vec![StatedKind { kind: Kind::LEVEL, period_s: None }];
    }
    for (id, sensor) in roster.sensors[..SPARE_GAUGES].iter_mut().enumerate() {
        sensor.name = format!("spare-{id}");
    }
}

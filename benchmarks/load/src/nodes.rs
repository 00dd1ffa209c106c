//! The nodes' processes, their links and their counters.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::num::NonZeroU32;
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tidewatch_client::Http;
use tidewatch_node::{Layout, PROTOCOL_COMMAND};
use tidewatch_proof::{NodeId, Valley};
use tokio::time::sleep;

use crate::Options;
use crate::plan::weight;

const PATIENCE: Duration = Duration::from_secs(60);

/// Dropping it kills the nodes, and removes their data unless one has ended by itself.
pub(crate) struct Nodes {
    children: Vec<Child>,
    folder: PathBuf,
    http: Http,
}

/// The nodes' metrics by name, each with a value for every node.
#[derive(Default)]
pub(crate) struct Counters(BTreeMap<String, Vec<f64>>);

/// A valley on this machine, whose gauges are entitled to this rate, and to their backlogs at once.
pub(crate) fn valley(options: &Options, rate: f64) -> Result<Valley> {
    let total: f64 = (0..options.gauges).map(|gauge| weight(options, gauge)).sum();
    // Release 0.1.0 has no such command.
    let said = Command::new(&options.program).arg(PROTOCOL_COMMAND).output().context("the nodes' program")?;
    let protocol = String::from_utf8_lossy(&said.stdout).trim().parse().unwrap_or(1);
    // Nodes with the last rate's keys would take their new folders for lost journals.
    Ok(Valley::with(rand::random(), options.nodes, options.gauges, |file| {
        file.protocol = protocol;
        file.pace_ms = options.pace_ms.unwrap_or(file.pace_ms);
        file.lanes = options.lanes.unwrap_or(file.lanes);
        for (node, port) in file.nodes.iter_mut().zip(options.port..) {
            (node.udp, node.http) = (([127, 0, 0, 1], port).into(), format!("http://127.0.0.1:{port}"));
        }
        for (gauge, record) in file.sensors.iter_mut().enumerate() {
            let per_s = rate.max(options.calm) * weight(options, gauge) / total;
            record.allowance =
                NonZeroU32::new((3600.0 * (10.0 + 2.0 * per_s + options.backlog as f64 / 2.0)) as u32);
        }
    })?)
}

/// Gives the datagrams from each port a link of their own, with a queue of 250 ms.
pub(crate) fn shape_links(ports: Range<u16>, mbit: f64) -> Result<()> {
    let mut script = String::from("ip link set lo up && tc qdisc add dev lo root handle 1: htb");
    for (port, class) in ports.zip(2..) {
        script += &format!(
            " && tc class add dev lo parent 1: classid 1:{class:x} htb rate 10gbit quantum 1514 \
             && tc qdisc add dev lo parent 1:{class:x} tbf rate {mbit}mbit burst 16k latency 250ms \
             && tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip protocol 17 0xff \
                match ip sport {port} 0xffff flowid 1:{class:x}"
        );
    }
    ensure!(Command::new("sh").args(["-c", &script]).status()?.success(), "cannot shape the links");
    Ok(())
}

impl Nodes {
    /// Returns once all are ready.
    pub(crate) async fn start(options: &Options, valley: &Valley) -> Result<Self> {
        let folder = std::env::temp_dir().join(format!("tidewatch-load-{}", std::process::id()));
        let (layout, roster) = (Layout::new(&folder), &valley.roster);
        let http = Http::new(Arc::new(roster.clone())).taking_old_answers();
        let mut nodes = Self { children: Vec::new(), folder, http };
        layout.write_roster(roster)?;
        for (at, (secret, record)) in valley.nodes.iter().zip(roster.nodes()).enumerate() {
            let config = layout.config(NodeId(at as u16));
            layout.write_node(roster, NodeId(at as u16), secret, record.udp, None)?;
            if let Some(mb) = options.memory_mb {
                let text = fs::read_to_string(&config)?;
                fs::write(&config, text.replace("memory_mb = 80", &format!("memory_mb = {mb}")))?;
            }
            let mut command = Command::new("setpriv");
            command.args(["--pdeathsig", "KILL"]);
            if let Some(cores) = options.node_cores.iter().cycle().nth(at) {
                command.args(["taskset", "-c", cores]);
            }
            command.arg(&options.program).args(["node", "--config"]).arg(config).env("RUST_BACKTRACE", "1");
            let log = File::create(nodes.folder.join(format!("{at}.log")))?;
            nodes.children.push(command.stdout(log.try_clone()?).stderr(log).spawn().context("setpriv")?);
        }
        for node in 0..options.nodes {
            nodes.get(node, "/readyz").await?;
        }
        Ok(nodes)
    }

    /// Pauses enough nodes to stop the log, or wakes them.
    pub(crate) fn pause_too_many(&self, is_paused: bool) -> Result<()> {
        let signal = if is_paused { Signal::STOP } else { Signal::CONT };
        let chosen = &self.children[..=(self.children.len() - 1) / 3];
        Ok(chosen.iter().try_for_each(|child| kill_process(Pid::from_child(child), signal))?)
    }

    pub(crate) async fn counters(&mut self) -> Result<Counters> {
        let mut counters = Counters::default();
        for node in 0..self.children.len() {
            let text = self.get(node, "/metrics").await?;
            let samples = text.lines().filter(|line| !line.starts_with('#'));
            for (name, value) in samples.filter_map(|line| line.rsplit_once(' ')) {
                let values = counters.0.entry(name.into()).or_insert(vec![0.0; self.children.len()]);
                values[node] = value.parse()?;
            }
        }
        Ok(counters)
    }

    pub(crate) fn logs(&self) -> Result<String> {
        let log = |node| Ok(fs::read_to_string(self.folder.join(format!("{node}.log")))?);
        (0..self.children.len()).map(log).collect()
    }

    async fn get(&mut self, node: usize, path: &str) -> Result<String> {
        let began = Instant::now();
        loop {
            if let Some(status) = self.children[node].try_wait()? {
                bail!("node {node} ended with {status}:\n{}", self.logs()?);
            }
            match self.http.get_bytes(NodeId(node as u16), path).await {
                Ok(body) => return Ok(String::from_utf8(body.into())?),
                Err(error) => ensure!(began.elapsed() < PATIENCE, "node {node}'s {path}: {error}"),
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        let ended =
            (0..).zip(&mut self.children).filter_map(|(node, child)| Some((node, child.try_wait().ok()??)));
        let ended = Vec::from_iter(ended);
        // These fail only for what is gone already.
        self.children.iter_mut().for_each(|child| _ = child.kill());
        self.children.iter_mut().for_each(|child| _ = child.wait());
        for (node, status) in &ended {
            eprintln!(
                "Node {node} ended with {status}. Its messages and data are in {}.",
                self.folder.display()
            );
        }
        if ended.is_empty() {
            _ = fs::remove_dir_all(&self.folder);
        }
    }
}

impl Counters {
    /// Takes the earlier values off the totals, and leaves the other metrics as they are.
    pub(crate) fn since(mut self, earlier: &Self) -> Self {
        for (name, before) in earlier.0.iter().filter(|(name, _)| name.contains("_total")) {
            self.0.get_mut(name).into_iter().flatten().zip(before).for_each(|(now, before)| *now -= before);
        }
        self
    }

    /// Over all nodes and labels.
    pub(crate) fn sum(&self, name: &str) -> f64 {
        self.values(name).sum::<f64>() + 0.0
    }

    pub(crate) fn mean(&self, name: &str) -> f64 {
        self.sum(name) / self.values(name).count().max(1) as f64
    }

    pub(crate) fn max(&self, name: &str) -> f64 {
        self.values(name).fold(0.0, f64::max)
    }

    fn values(&self, name: &str) -> impl Iterator<Item = f64> {
        self.0.iter().filter(move |(key, _)| key.starts_with(name)).flat_map(|(_, values)| values).copied()
    }
}

use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use serde_json::json;
use tidewatch_node::{HTTP_DEFAULT, Layout, Node, install};
use tidewatch_proof::{NodeId, Valley};

use super::roster::{Settings, describe, summary};
use crate::output::say;

/// Make a valley for one machine: keys, a roster and configs. Or prepare one node for its first start
#[derive(clap::Args)]
pub(crate) struct Args {
    /// A new or empty folder for the valley
    #[arg(required_unless_present = "config")]
    folder: Option<PathBuf>,
    /// How many nodes
    #[arg(long, default_value_t = 4)]
    nodes: u16,
    /// How many sensors
    #[arg(long, default_value_t = 16)]
    sensors: u32,
    /// How many keys the authority has, which may change the roster
    #[arg(long, default_value_t = 1)]
    holders: u8,
    /// The first node's port on loopback, for both UDP and HTTP; the others follow it
    #[arg(long, default_value_t = HTTP_DEFAULT.port(), value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    #[command(flatten)]
    settings: Settings,
    /// Instead, give this config's node its first journal. Only for a node that has never run: after a
    /// disk is lost, just start the node
    #[arg(long, short, value_name = "FILE", conflicts_with_all = ["folder", "nodes", "sensors", "holders", "port", "Settings"])]
    config: Option<PathBuf>,
    /// Then become that node, as `tidewatch node` would. Use that command for every later start
    #[arg(long, requires = "config", conflicts_with = "folder")]
    start: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match (&self.config, &self.folder) {
            (Some(config), _) if self.start => {
                self.prepare_node(config)?;
                // A node that restarts itself repeats its arguments, so it must not keep these.
                let mut node = Command::new(std::env::current_exe()?);
                node.args(["node", "--config"]).arg(config).args(self.json.then_some("--json"));
                Err(node.exec()).context("cannot start the node")
            }
            (Some(config), _) => self.prepare_node(config),
            (None, folder) => self.make_valley(folder.as_deref().context("name a folder")?),
        }
    }

    fn prepare_node(&self, config: &Path) -> anyhow::Result<()> {
        let node = Node::load(config)?;
        install::first_boot(&node)?;
        if self.json {
            say(json!({ "node": node.id(), "data": node.config.data.display().to_string() }))?;
        } else {
            let who = node.id().map_or("A new node".into(), |id| format!("Node {id}"));
            say(format!("{who} of {} is ready for its first start.", node.roster.name()))?;
        }
        Ok(())
    }

    fn make_valley(&self, folder: &Path) -> anyhow::Result<()> {
        let in_use = folder.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        ensure!(!in_use, "{} is not empty, and keys are never overwritten", folder.display());
        ensure!(self.port.checked_add(self.nodes).is_some(), "the nodes' ports would pass 65535");

        let valley = Valley::with(rand::random(), self.nodes.into(), self.sensors as usize, |file| {
            self.settings.apply(file);
            for (node, port) in file.nodes.iter_mut().zip(self.port..) {
                node.udp = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
                node.http = format!("http://{}", node.udp);
            }
        })?;
        let valley = valley.with_authority(&rand::random(), self.holders, self.settings.threshold)?;
        let layout = Layout::new(folder);
        layout.write_valley(&valley)?;

        if self.json {
            say(summary(&valley.roster, &layout.roster()))?;
        } else {
            say(describe(&valley.roster, &layout.roster()))?;
            say(format!(
                "\nStart each node like this:\n  tidewatch node --config {}",
                layout.config(NodeId(0)).display()
            ))?;
        }
        Ok(())
    }
}

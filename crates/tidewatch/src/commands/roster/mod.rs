mod blinded;
pub(super) mod change_file;
pub(super) mod copy;
mod enact;
pub(super) mod list;
mod propose;
mod show;
mod words;

use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use serde_json::json;
use tidewatch_client::Reader;
use tidewatch_client::roster::Currency;
use tidewatch_node::install;
use tidewatch_proof::{Authority, Roster, RosterFile, Salt};

use crate::output::say;

/// Make or check a roster, or change that of a running valley
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a roster from the parts that `tidewatch keygen` printed
    Assemble {
        /// The public parts, in any order
        #[arg(required = true, value_name = "PART")]
        parts: Vec<PathBuf>,
        /// A station list, which then says all but the keys. Each of its rows needs a part
        #[arg(long, value_name = "FILE")]
        list: Option<PathBuf>,
        /// The file to write, which must not exist
        #[arg(long, short, default_value = "roster.toml", value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        settings: Settings,
    },
    /// Check that a roster is sound, and print its network's identity
    Check {
        /// The roster
        #[arg(default_value = "roster.toml")]
        roster: PathBuf,
        /// Leave a note beside it, so that a node need not check its keys again at each start
        #[arg(long)]
        remember: bool,
        /// List the gauges instead, as rules name them, each with its key
        #[arg(long, conflicts_with = "json")]
        gauges: bool,
    },
    #[command(flatten)]
    Propose(propose::Proposal),
    #[command(flatten)]
    Enact(enact::Enactment),
}

#[derive(clap::Args)]
struct RosterPath {
    /// The valley's roster
    #[arg(long, default_value = "roster.toml", value_name = "FILE", env = "TIDEWATCH_ROSTER")]
    roster: PathBuf,
}

impl RosterPath {
    fn load(&self) -> anyhow::Result<Roster> {
        anyhow::ensure!(
            self.roster.try_exists().unwrap_or(true),
            "there is no {}, and this needs the valley's present roster: copy it here, or give --roster",
            self.roster.display()
        );
        Ok(Roster::load(&self.roster)?)
    }
}

/// What a roster holds apart from its devices.
#[derive(clap::Args)]
pub(super) struct Settings {
    /// The valley's name
    #[arg(long, default_value = "valley")]
    name: String,
    /// How many authors write in each round [default: 3 to 5, by the valley's size]
    #[arg(long)]
    lanes: Option<u8>,
    /// About how far apart rounds start [default: 20 to 160, by the valley's size]
    #[arg(long)]
    pace_ms: Option<u32>,
    /// How many of the authority's holders must sign a change [default: a majority]
    #[arg(long)]
    pub(super) threshold: Option<u8>,
}

impl Args {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let (roster, path) = match self.action {
            Action::Propose(proposal) => return proposal.run(self.json),
            Action::Enact(enactment) => return enactment.run(self.json),
            Action::Check { roster: path, remember, gauges } => {
                let roster = Roster::load(&path)?;
                check_families(&roster)?;
                if remember {
                    install::remember_roster(&roster, &path)?;
                }
                if gauges {
                    return Ok(roster.sensors().iter().zip(0..).try_for_each(|(sensor, id): (_, u32)| {
                        let role = if sensor.officer { "officer, " } else { "" };
                        say(format!(
                            "{} = {id}  # {role}key {}",
                            json!(sensor.name),
                            hex::encode(sensor.key.0)
                        ))
                    })?);
                }
                (roster, path)
            }
            Action::Assemble { parts, list, out, settings } => {
                ensure!(
                    !out.exists(),
                    "{} exists already: move it away, or give another --out",
                    out.display()
                );
                let mut file = install::assemble(&settings.name, &parts, settings.threshold)?;
                if let Some(list) = list {
                    file = list::first_roster(&list, file)?;
                }
                settings.apply(&mut file);
                let roster = Roster::new(file)?;
                check_families(&roster)?;
                install::write_roster(&roster, &out)?;
                (roster, out)
            }
        };
        Ok(report(&roster, &path, self.json)?)
    }
}

/// A node sends only to addresses of its own socket's family. After a change, `apply` has seen that enough reach each other.
fn check_families(roster: &Roster) -> anyhow::Result<()> {
    match words::mixed_families(roster.file()).filter(|_| roster.params().epoch == 1) {
        Some(mix) => {
            bail!("{mix}, so they cannot reach each other: give all nodes `udp` addresses of one kind")
        }
        None => Ok(()),
    }
}

fn report(roster: &Roster, path: &Path, json: bool) -> std::io::Result<()> {
    say(if json { summary(roster, path).to_string() } else { describe(roster, path) })
}

impl Settings {
    pub(super) fn apply(&self, file: &mut RosterFile) {
        file.name.clone_from(&self.name);
        file.salt = Some(Salt(rand::random()));
        file.lanes = self.lanes.unwrap_or(file.lanes);
        file.pace_ms = self.pace_ms.unwrap_or(file.pace_ms);
    }
}

pub(super) fn describe(roster: &Roster, path: &Path) -> String {
    let params = roster.params();
    format!(
        "{}: {} has {} nodes and {} sensors.\nIt needs {} nodes to go on, and stays true with up to {} lying.\nRoster: {}\nAuthority: {}\nAllowances: {} readings an hour\nNames: {}\nNetwork: {}",
        path.display(),
        roster.name(),
        params.nodes,
        params.sensors,
        params.quorum(),
        params.faults(),
        params.epoch,
        roster.authority().map_or(
            "none, so this roster cannot be changed (see `tidewatch roster adopt`)".into(),
            describe_authority
        ),
        params.allowance,
        names_digest(roster),
        hex::encode(params.network)
    )
}

/// With a digest, since the network of a roster with no salt does not cover the authority, and all nodes must have the same.
fn describe_authority(authority: &Authority) -> String {
    let digest = blake3::hash(&authority.to_bytes()).to_hex();
    format!("{} of {} keys, {}", authority.threshold, authority.holders.len(), &digest[..32])
}

/// The network's identity does not cover the gauges' names, so two copies of a roster are compared by this as well.
fn names_digest(roster: &Roster) -> String {
    let names: String = roster.sensors().iter().map(|sensor| format!("{}\n", sensor.name)).collect();
    blake3::hash(names.as_bytes()).to_string()
}

pub(super) fn summary(roster: &Roster, path: &Path) -> serde_json::Value {
    let params = roster.params();
    json!({
        "roster": path.display().to_string(),
        "name": roster.name(),
        "network": hex::encode(params.network),
        "names": names_digest(roster),
        "allowances": params.allowance,
        "epoch": params.epoch,
        "authority": roster.authority().map(describe_authority),
        "nodes": params.nodes,
        "sensors": params.sensors,
        "quorum": params.quorum(),
        "faults": params.faults(),
    })
}

/// Has a reader ask for a later roster before it reads, and says so if too few nodes answer.
pub(crate) async fn ask_around(reader: &Reader) -> anyhow::Result<()> {
    let (currency, epoch) = (reader.ask_around().await, reader.roster().params().epoch);
    anyhow::ensure!(
        currency != Currency::Replaced,
        "roster {epoch} has been replaced by one that cannot be fetched: give the valley's present roster"
    );
    if currency == Currency::Unshown {
        warn_of_unshown(reader);
    }
    Ok(())
}

pub(crate) fn warn_of_unshown(reader: &Reader) {
    crate::output::warn(format!(
        "Too few nodes answer to show that roster {} is current. If it is not, its retired keys could forge what follows.",
        reader.roster().params().epoch
    ));
}

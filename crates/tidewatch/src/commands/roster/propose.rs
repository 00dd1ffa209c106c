//! The commands that write a change. Each adds to the same file, until someone has signed it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::num::{NonZeroU8, NonZeroU32};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use tidewatch_gauge::list::Facts;
use tidewatch_node::install::PublicPart;
use tidewatch_proof::{
    Authority, Change, Error, NodeRecord, Params, Retention, Roster, RosterFile, SensorStatus, redact,
};

use super::change_file::ChangeFile;
use super::{RosterPath, blinded, list, show, words};

const VALID_FOR: Duration = Duration::from_hours(30 * 24);
/// A change that has not been added to for this long may have been given up, and must not slip into the next.
const SITTING: Duration = Duration::from_mins(15);

#[derive(clap::Subcommand)]
pub(super) enum Proposal {
    /// Propose to enrol gauges or officers, or to add nodes
    Add {
        /// The public parts that `tidewatch keygen` printed. A file may hold many
        #[arg(required = true, value_name = "PART")]
        parts: Vec<PathBuf>,
        #[command(flatten)]
        draft: Draft,
    },
    /// Propose to revoke gauges or officers, so that their keys log nothing more
    Revoke {
        /// Their names or ids
        #[arg(required = true, value_name = "GAUGE")]
        gauges: Vec<String>,
        #[command(flatten)]
        draft: Draft,
    },
    /// Propose new keys for gauges, officers or nodes. A gauge keeps its id and its numbers, and may log again if it was revoked
    Rekey {
        /// New public parts, with the names of the devices that they are for
        #[arg(required = true, value_name = "PART")]
        parts: Vec<PathBuf>,
        #[command(flatten)]
        draft: Draft,
    },
    /// Propose to remove nodes
    Remove {
        /// Their names, or their ids in the present roster
        #[arg(required = true, value_name = "NODE")]
        nodes: Vec<String>,
        #[command(flatten)]
        draft: Draft,
    },
    /// Propose all that an edited station list adds or changes. It removes nothing, and replaces no key
    SetList {
        /// The list, as CSV
        list: PathBuf,
        /// The public parts that `tidewatch keygen list` printed, if rows are new
        #[arg(value_name = "PART")]
        parts: Vec<PathBuf>,
        #[command(flatten)]
        draft: Draft,
    },
    /// Propose to name or move a node
    SetNode(NodeEdit),
    /// Propose to change what the roster says of a gauge
    SetGauge(GaugeEdit),
    /// Propose that the nodes go over to another release's protocol
    SetProtocol {
        /// Its number, which that release's changelog gives
        #[arg(value_parser = clap::value_parser!(u16).range(1..))]
        protocol: u16,
        #[command(flatten)]
        draft: Draft,
    },
    /// Propose to let nodes DELETE old history that enough archives hold
    SetRetention(RetentionEdit),
    /// Propose to hand the authority to other keys
    SetAuthority {
        /// The public parts of all its holders, including those who stay
        #[arg(required = true, value_name = "PART")]
        parts: Vec<PathBuf>,
        /// How many of them must sign a change [default: a majority]
        #[arg(long)]
        threshold: Option<u8>,
        #[command(flatten)]
        draft: Draft,
    },
}

#[derive(clap::Args)]
pub(super) struct Draft {
    #[command(flatten)]
    roster: RosterPath,
    /// The change to begin, or to add to
    #[arg(long, default_value = "change.toml", value_name = "FILE")]
    change: PathBuf,
    /// How long from now it can be put in force [default: as the change says so far, or 30d]
    #[arg(long, value_name = "TIME", value_parser = tidewatch_rules::duration::parse)]
    valid_for: Option<Duration>,
    /// Add to an unsigned change though it was left over 15 minutes ago
    #[arg(long)]
    resume: bool,
}

#[derive(clap::Args)]
pub(super) struct NodeEdit {
    /// Its name, or its id in the present roster
    node: String,
    /// What people call it
    #[arg(long)]
    name: Option<String>,
    /// Where its peers reach it
    #[arg(long, value_name = "ADDRESS:PORT")]
    udp: Option<SocketAddr>,
    /// Where clients reach it
    #[arg(long, value_name = "URL")]
    http: Option<String>,
    /// How far down the river it stands
    #[arg(long)]
    km: Option<f64>,
    /// The place whose links to the rest of the valley it shares with other nodes, or "" for none
    #[arg(long)]
    site: Option<String>,
    #[command(flatten)]
    draft: Draft,
}

#[derive(clap::Args)]
pub(super) struct GaugeEdit {
    /// Its name or id
    gauge: String,
    /// What people call it. Rules that choose it by name must follow
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    facts: Facts,
    #[command(flatten)]
    draft: Draft,
}

#[derive(clap::Args)]
pub(super) struct RetentionEdit {
    /// The public parts of all archives, including those that stay [default: the present ones]
    #[arg(value_name = "PART")]
    parts: Vec<PathBuf>,
    /// For how many days nodes keep each entry at least
    #[arg(long, value_name = "DAYS")]
    keep_days: Option<NonZeroU32>,
    /// How many archives must hold an entry before a node drops it [default: as now, or 2]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(i64::from(Retention::COPIES_MIN)..))]
    copies: Option<u8>,
    #[command(flatten)]
    draft: Draft,
}

impl Proposal {
    pub(super) fn run(self, json: bool) -> anyhow::Result<()> {
        match &self {
            Self::Add { parts, draft } => draft.edit(json, |_, wanted| {
                let PublicPart { nodes, sensors, .. } = devices(parts)?;
                wanted.nodes.extend(nodes);
                wanted.sensors.extend(sensors);
                Ok(())
            }),
            Self::Revoke { gauges, draft } => draft.edit(json, |_, wanted| {
                for name in gauges {
                    let id = find_gauge(wanted, name)?;
                    wanted.sensors[id].status = SensorStatus::Revoked;
                }
                Ok(())
            }),
            Self::Rekey { parts, draft } => draft.edit(json, |_, wanted| rekey(wanted, devices(parts)?)),
            Self::Remove { nodes, draft } => draft.edit(json, |roster, wanted| {
                for name in nodes {
                    wanted.nodes.remove(find_node(roster, wanted, name)?);
                }
                Ok(())
            }),
            Self::SetList { list, parts, draft } => {
                draft.edit(json, |_, wanted| list::merge(list, PublicPart::read(parts)?, wanted))
            }
            Self::SetNode(edit) => edit.draft.edit(json, |roster, wanted| edit.apply(roster, wanted)),
            Self::SetGauge(edit) => edit.draft.edit(json, |_, wanted| edit.apply(wanted)),
            Self::SetProtocol { protocol, draft } => draft.edit(json, |_, wanted| {
                wanted.protocol = *protocol;
                Ok(())
            }),
            Self::SetRetention(edit) => edit.draft.edit(json, |_, wanted| edit.apply(wanted)),
            Self::SetAuthority { parts, threshold, draft } => draft.edit(json, |_, wanted| {
                wanted.authority = Some(authority(parts, *threshold)?);
                Ok(())
            }),
        }
    }
}

impl Draft {
    fn edit(
        &self,
        json: bool,
        edit: impl FnOnce(&Roster, &mut RosterFile) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let roster = self.roster.load()?;
        roster.authority().ok_or(Error::NoAuthority)?;
        let (mut wanted, begun) = self.so_far(&roster)?;
        let restored_at = begun.as_ref().and_then(ChangeFile::restored_at);
        let size = wanted.nodes.len();
        edit(&roster, &mut wanted)?;
        // A valley that has the usual lanes and pace for its size keeps to those as it grows.
        if (wanted.lanes, wanted.pace_ms) == (Params::default_lanes(size), Params::default_pace_ms(size)) {
            wanted.lanes = Params::default_lanes(wanted.nodes.len());
            wanted.pace_ms = Params::default_pace_ms(wanted.nodes.len());
        }
        ensure!(
            wanted.nodes.len() >= Params::NODES_MIN,
            "a valley needs {} nodes: add the new ones first",
            Params::NODES_MIN
        );
        ensure!(wanted != *roster.file(), "that would change nothing");
        let text = Change { restored_at, ..Change::between(&roster, &wanted) }.to_text()?;
        let now = UNIX_EPOCH.elapsed()?;
        let kept = begun.as_ref().and_then(|it| it.text.expires_at());
        let kept = kept.filter(|&at| at > now.as_secs() && self.valid_for.is_none());
        let expires_at = kept.unwrap_or(now.saturating_add(self.valid_for.unwrap_or(VALID_FOR)).as_secs());
        let mut file = match begun.filter(|_| restored_at.is_some()) {
            Some(restore) => restore.restoring_with(&text)?,
            None => ChangeFile::new(text.expiring_at(expires_at)?),
        };
        let successor = file.successor(&roster)?;
        file.save(&self.change)?;
        show::describe(&roster, &successor, &mut file, &self.change, json)?;
        blinded::warn_of(roster, &successor.file)
    }

    /// The roster that the file leads to, and the file. A change that has been applied is replaced.
    fn so_far(&self, roster: &Roster) -> anyhow::Result<(RosterFile, Option<ChangeFile>)> {
        let file = self.change.exists().then(|| ChangeFile::load(&self.change)).transpose()?;
        let Some(file) = file.filter(|file| roster.transitions().all(|it| it.text != file.text)) else {
            return Ok((roster.file().clone(), None));
        };
        let path = self.change.display();
        let successor = file.successor(roster).with_context(|| path.to_string())?;
        let step = if file.restored_at().is_some() { "finish that restore" } else { "apply it" };
        ensure!(
            !file.is_signed(),
            "{path} has been signed: {step} or delete it first, or give another --change"
        );
        let age = self.change.metadata()?.modified()?.elapsed().unwrap_or_default();
        ensure!(
            self.resume || age < SITTING,
            "{path} has an unsigned change that was left {} minutes ago:\n  {}\nDelete it, or give --resume to add to it",
            age.as_secs() / 60,
            words::effects(roster, &successor).join("\n  ")
        );
        Ok((RosterFile { epoch: roster.file().epoch, ..successor.file }, Some(file)))
    }
}

impl NodeEdit {
    fn apply(&self, roster: &Roster, wanted: &mut RosterFile) -> anyhow::Result<()> {
        let id = find_node(roster, wanted, &self.node)?;
        let node = &mut wanted.nodes[id];
        node.name = self.name.clone().or(node.name.take());
        node.udp = self.udp.unwrap_or(node.udp);
        node.http = self.http.clone().unwrap_or(node.http.clone());
        node.km = self.km.unwrap_or(node.km);
        node.site = self.site.clone().or(node.site.take()).filter(|site| !site.is_empty());
        Ok(())
    }
}

impl GaugeEdit {
    fn apply(&self, wanted: &mut RosterFile) -> anyhow::Result<()> {
        let id = find_gauge(wanted, &self.gauge)?;
        let gauge = &mut wanted.sensors[id];
        gauge.name = self.name.clone().unwrap_or(gauge.name.clone());
        self.facts.apply(gauge);
        Ok(())
    }
}

impl RetentionEdit {
    fn apply(&self, wanted: &mut RosterFile) -> anyhow::Result<()> {
        let (PublicPart { nodes, sensors, holders, archives }, old) =
            (PublicPart::read(&self.parts)?, wanted.retention.take());
        ensure!(
            nodes.len() + sensors.len() + holders.len() == 0,
            "give only parts that `tidewatch keygen archive` printed"
        );
        let copies = self.copies.or(old.as_ref().map(|it| it.copies.get())).unwrap_or(Retention::COPIES_MIN);
        let retention = Retention {
            keep_days: self.keep_days.or(old.as_ref().map(|it| it.keep_days)).context("give --keep-days")?,
            copies: NonZeroU8::try_from(copies)?,
            archives: old.filter(|_| self.parts.is_empty()).map_or(archives, |it| it.archives),
        };
        let needed = retention.copies_needed();
        ensure!(retention.archives.len() >= needed, "give the parts of at least {needed} archives");
        wanted.retention = Some(retention);
        Ok(())
    }
}

pub(super) fn authority(parts: &[PathBuf], threshold: Option<u8>) -> anyhow::Result<Authority> {
    let PublicPart { nodes, sensors, holders, archives } = PublicPart::read(parts)?;
    ensure!(
        nodes.is_empty() && sensors.is_empty() && archives.is_empty(),
        "give only parts that `tidewatch keygen holder` printed"
    );
    Ok(Authority::new(holders, threshold))
}

fn devices(parts: &[PathBuf]) -> anyhow::Result<PublicPart> {
    let part = PublicPart::read(parts)?;
    ensure!(part.holders.is_empty(), "holders are changed by `tidewatch roster set-authority`");
    ensure!(part.archives.is_empty(), "archives are changed by `tidewatch roster set-retention`");
    Ok(part)
}

/// A node with a new key is a new node, so it takes the part's addresses too.
fn rekey(wanted: &mut RosterFile, PublicPart { nodes, sensors, .. }: PublicPart) -> anyhow::Result<()> {
    let ids: HashMap<_, _> =
        wanted.sensors.iter().enumerate().map(|(id, it)| (it.name.clone(), id)).collect();
    for part in sensors {
        let id = *ids
            .get(&part.name)
            .with_context(|| format!("the roster has no gauge {}", redact::quoted(&part.name)))?;
        wanted.sensors[id].key = part.key;
        wanted.sensors[id].status = SensorStatus::Active;
    }
    for part in nodes {
        let Some(node) = wanted.nodes.iter_mut().find(|node| node.name.is_some() && node.name == part.name)
        else {
            bail!(
                "no node has the name in that part: use `tidewatch roster add`, and `remove` the old node by its id"
            );
        };
        *node = NodeRecord { km: node.km, site: part.site.or(node.site.take()), ..part };
    }
    Ok(())
}

fn find_gauge(file: &RosterFile, name: &str) -> anyhow::Result<usize> {
    let named = file.sensors.iter().position(|sensor| sensor.name == name);
    choose("gauge", name, named, name.parse().ok().filter(|&id| id < file.sensors.len()))
}

fn find_node(roster: &Roster, file: &RosterFile, name: &str) -> anyhow::Result<usize> {
    let named = file.nodes.iter().position(|node| node.name.as_deref() == Some(name));
    let keys = name.parse().ok().and_then(|id: usize| roster.nodes().get(id)).map(|node| node.keys);
    choose("node", name, named, file.nodes.iter().position(|node| Some(node.keys) == keys))
}

/// Stations are often named by numbers, and a change cannot always be taken back.
fn choose(what: &str, name: &str, named: Option<usize>, numbered: Option<usize>) -> anyhow::Result<usize> {
    if let Some(other) = named.filter(|_| numbered.is_some() && named != numbered) {
        bail!(
            "{name} is the id of one {what} and the name of another: write +{name} for the first, or +{other} for the second"
        );
    }
    named.or(numbered).with_context(|| format!("the roster has no {what} {}", redact::quoted(name)))
}

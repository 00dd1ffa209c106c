//! A roster as it is written down, and what makes one sound.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::Path;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::params::tagged;
use crate::record::NAME_BYTES_MAX;
use crate::{
    Authority, Error, Hash, NodeRecord, Params, Result, Retention, SensorRecord, Transition, address, redact,
};

const PACE_MS_MAX: u32 = 10_000;
const CHANGE_HEADER: &str = "[[change]]\n";

/// The contents of a roster's TOML file, not yet checked. [`Roster::new`](crate::Roster::new) checks them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterFile {
    /// The valley's name.
    pub name: String,
    /// What sets this valley apart from any other of the same devices. With it, the network covers all that the nodes
    /// must agree on. Rosters of earlier releases have none, and keep their networks.
    pub salt: Option<Salt>,
    /// The roster's edition. A file begins with the first, and its `changes` lead to later ones.
    pub epoch: u32,
    /// The protocol that the nodes speak in this epoch.
    #[serde(default = "first_protocol", skip_serializing_if = "is_first_protocol")]
    pub protocol: u16,
    /// How many authors write in each round.
    pub lanes: u8,
    /// About how far apart rounds start. A slow network stretches it.
    pub pace_ms: u32,
    /// When nodes may drop old history. Without it, they never do.
    pub retention: Option<Retention>,
    /// Who may change the roster. Without it, nobody can.
    pub authority: Option<Authority>,
    /// The nodes. Each one's id is its place here.
    #[serde(rename = "node")]
    pub nodes: Vec<NodeRecord>,
    /// The sensors. Each one's id is its place here.
    #[serde(rename = "sensor", default)]
    pub sensors: Vec<SensorRecord>,
    /// The changes that have been made to all the above, oldest first.
    #[serde(rename = "change", default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<Transition>,
}

/// Random bytes, drawn when a valley is made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(#[serde(with = "hex")] pub [u8; 16]);

impl RosterFile {
    /// A first edition, with the newest protocol and the default lanes and pace.
    pub fn new(name: &str, nodes: Vec<NodeRecord>, sensors: Vec<SensorRecord>) -> Self {
        let pace_ms = Params::default_pace_ms(nodes.len());
        Self {
            name: name.into(),
            salt: None,
            epoch: 1,
            lanes: Params::default_lanes(nodes.len()),
            pace_ms,
            protocol: Params::PROTOCOL,
            retention: None,
            authority: None,
            nodes,
            sensors,
            changes: Vec::new(),
        }
    }

    /// Reads the TOML, and checks nothing more.
    pub fn from_toml(text: &str) -> Result<Self> {
        redact::from_toml(text).map_err(Error::Roster)
    }

    /// Reads a file, and checks nothing more.
    pub fn read(path: &Path) -> Result<Self> {
        let (file, changes) =
            Self::read_keeping(path, |change, earlier| change.packed_after(earlier.iter()))?;
        Ok(Self { changes, ..file })
    }

    /// Reads a file without its changes, and what `keep` makes of each of those, given what it made of the earlier ones.
    ///
    /// The changes may be far larger than the memory that a node has, so they are parsed one by one. Only a file that is unsound, or
    /// not laid out as this program does it, is parsed whole.
    pub fn read_keeping<T>(path: &Path, keep: impl Fn(Transition, &[T]) -> T) -> Result<(Self, Vec<T>)> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Part {
            change: Vec<Transition>,
        }
        let add = |kept: &mut Vec<T>, changes: Vec<Transition>| {
            changes.into_iter().for_each(|change| kept.push(keep(change, kept)));
        };
        let in_parts = || {
            // A pipe could not be read again.
            let file = path.is_file().then(|| File::open(path).ok())??;
            let (mut lines, mut kept) = (BufReader::new(file), Vec::new());
            let mut text = String::new();
            let mut has_more = read_to_next_change(&mut lines, &mut text)?;
            let file = Self::from_toml(&text).ok().filter(|file| file.changes.is_empty())?;
            while has_more {
                text.replace_range(.., CHANGE_HEADER);
                has_more = read_to_next_change(&mut lines, &mut text)?;
                add(&mut kept, toml::from_str::<Part>(&text).ok()?.change);
            }
            Some((file, kept))
        };
        in_parts().map_or_else(
            || {
                let unreadable = |error| Error::Roster(format!("cannot read {}: {error}", path.display()));
                let (mut file, mut kept) =
                    (Self::from_toml(&fs::read_to_string(path).map_err(unreadable)?)?, Vec::new());
                add(&mut kept, std::mem::take(&mut file.changes));
                Ok((file, kept))
            },
            Ok,
        )
    }

    /// Writes the TOML.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a form in TOML")
    }

    /// Makes the cheap checks, and derives the parameters.
    pub(crate) fn params(&self) -> Result<Params> {
        let Self { epoch, lanes, pace_ms, .. } = *self;
        let (nodes, sensors) = (self.nodes.len(), self.sensors.len());
        within("bytes in its name", self.name.len(), 1, NAME_BYTES_MAX)?;
        Self::check_size(nodes, sensors)?;
        within("lanes", lanes.into(), 1, Params::LANES_MAX.into())?;
        within("milliseconds between rounds", pace_ms as usize, 1, PACE_MS_MAX as usize)?;
        self.check_distinct()?;
        self.retention.iter().try_for_each(Retention::check).map_err(Error::Roster)?;
        self.check_addresses().and_then(|()| self.check_records()).map_err(Error::Roster)?;

        let active = self.sensors.iter().filter(|sensor| sensor.is_active());
        Ok(Params {
            network: self.network_with(self.salt),
            epoch,
            seated_in: epoch,
            restored_at: 0,
            protocol: self.protocol,
            nodes,
            sensors,
            lanes,
            pace_ms,
            allowance: active.map(|sensor| u64::from(sensor.allowance_or_default())).sum(),
        })
    }

    /// For a first roster with no salt: a hash of what its nodes act on, and its network does not cover.
    pub fn uncovered(&self) -> Option<Hash> {
        (self.epoch == 1 && self.salt.is_none()).then(|| self.network_with(Some(Salt([0; 16]))))
    }

    /// The network of a valley that has this as its first roster.
    fn network_with(&self, salt: Option<Salt>) -> Hash {
        let mut hasher = Sha256::new_with_prefix(tagged("tidewatch/1/network", &[]));
        hasher.update(tagged(&self.name, &[&[self.lanes], &self.pace_ms.to_le_bytes()]));
        hasher.update((self.nodes.len() as u32).to_le_bytes());
        hasher.update((self.sensors.len() as u32).to_le_bytes());
        for node in &self.nodes {
            hasher.update(node.keys.key);
            hasher.update(node.keys.vote_key);
        }
        self.sensors.iter().for_each(|sensor| hasher.update(sensor.key.0));
        let devices = hasher.finalize();
        let Some(Salt(salt)) = salt else { return devices.into() };

        let authority = Sha256::digest(self.authority.as_ref().map(Authority::to_bytes).unwrap_or_default());
        let fields: [&[u8]; 4] = [&devices, &salt, &self.protocol.to_le_bytes(), &authority];
        let mut hasher = Sha256::new_with_prefix(tagged("tidewatch/2/network", &fields));
        for sensor in &self.sensors {
            hasher.update([u8::from(sensor.is_active()) | u8::from(sensor.officer) << 1]);
            hasher.update(sensor.allowance.map_or(0, u32::from).to_le_bytes());
        }
        hasher.finalize().into()
    }

    /// Checks that it can be a valley's first roster. A later edition has the first one's network, which only that one and the changes since can show.
    pub(crate) fn check_first(&self) -> Result<()> {
        match self.epoch {
            1 if self.salt.is_some() && self.authority.is_none() => Err(Error::Roster(
                "it has no authority, so nobody could ever revoke a stolen key or replace a node. Add the part of at \
                 least one holder, from `tidewatch keygen holder`"
                    .into(),
            )),
            1 if self.salt.is_some() && self.retention.is_some() => Err(Error::Roster(
                "no signed change has set its retention: use `tidewatch roster set-retention`".into(),
            )),
            1 if self.salt.is_none() && self.sensors.iter().any(|it| it.officer) => Err(Error::Roster(
                "it has no salt, so its network does not say who is an officer: enrol officers with `tidewatch roster add`"
                    .into(),
            )),
            1 => Ok(()),
            epoch => Err(Error::Roster(format!(
                "its epoch is {epoch}, and must be 1. Later epochs come from signed changes, which \
                 `tidewatch roster` adds to the end of the file"
            ))),
        }
    }

    pub(crate) fn check_size(nodes: usize, sensors: usize) -> Result<()> {
        within("nodes", nodes, Params::NODES_MIN, Params::NODES_MAX)?;
        within("sensors", sensors, 0, Params::SENSORS_MAX)
    }

    /// Makes the dear checks: a pairing for each node, and a subgroup check for each key.
    pub(crate) fn check_keys(&self) -> Result<()> {
        let check = || {
            NodeRecord::check_keys(self.nodes.iter().enumerate())?;
            self.sensors.iter().enumerate().try_for_each(|(id, sensor)| sensor.check_key(id))
        };
        check().map_err(Error::Roster)
    }

    fn check_addresses(&self) -> Result<(), String> {
        let (mut owners, mut servers) = (HashMap::new(), HashMap::new());
        for (id, node) in self.nodes.iter().enumerate() {
            address::check_udp(node.udp).map_err(|why| format!("the `udp` address of node {id}: {why}"))?;
            address::check_http(&node.http)
                .map_err(|why| format!("the `http` address of node {id}: {why}"))?;
            if let Some(first) = owners.insert(node.udp, id) {
                return Err(format!("node {id} has the same `udp` address as node {first}"));
            }
            if let Some(first) = servers.insert(node.http.trim_end_matches('/'), id) {
                return Err(format!("node {id} has the same `http` address as node {first}"));
            }
        }
        Ok(())
    }

    /// Rules choose gauges by name, and alerts and exports show it, so a name must mean one gauge.
    fn check_records(&self) -> Result<(), String> {
        let nodes = self.nodes.iter().enumerate().map(|(id, it)| ("node", id, it.name.as_ref(), it.check()));
        let sensors =
            self.sensors.iter().enumerate().map(|(id, it)| ("sensor", id, Some(&it.name), it.check()));
        let mut owners = HashMap::new();
        for (role, id, name, soundness) in nodes.chain(sensors) {
            soundness.map_err(|why| format!("{role} {id}: {why}"))?;
            if let Some(name) = name
                && let Some(first) = owners.insert((role, name), id)
            {
                return Err(format!("{role}s {first} and {id} are both named {}", redact::quoted(name)));
            }
        }
        self.authority.as_ref().map_or(Ok(()), Authority::check)
    }

    /// One device under two ids would count twice, in a quorum or among gauges that agree.
    fn check_distinct(&self) -> Result<()> {
        let nodes = self.nodes.iter().enumerate().flat_map(|(id, node)| {
            [(&node.keys.key[..], ("node", id)), (&node.keys.vote_key[..], ("node", id))]
        });
        let sensors = self.sensors.iter().enumerate().map(|(id, sensor)| (&sensor.key.0[..], ("sensor", id)));
        let holders = self.authority.iter().flat_map(|authority| authority.holders.iter().enumerate());
        let holders = holders.map(|(place, holder)| (&holder.key[..], ("holder", place)));
        let mut owners = HashMap::new();
        for (key, (role, id)) in nodes.chain(sensors).chain(holders) {
            if let Some((first_role, first_id)) = owners.insert(key, (role, id)) {
                return Err(Error::Roster(format!(
                    "{role} {id} has the same key as {first_role} {first_id}"
                )));
            }
        }
        Ok(())
    }
}

fn first_protocol() -> u16 {
    1
}

fn is_first_protocol(protocol: &u16) -> bool {
    *protocol == first_protocol()
}

/// Adds the lines before the next change's header to `text`, and returns whether there was one. A cut within a string leaves
/// that unclosed, so no part that parses has been cut wrongly.
fn read_to_next_change(lines: &mut impl BufRead, text: &mut String) -> Option<bool> {
    loop {
        let start = text.len();
        if lines.read_line(text).ok()? == 0 {
            return Some(false);
        }
        if text[start..].trim_end() == CHANGE_HEADER.trim_end() {
            text.truncate(start);
            return Some(true);
        }
    }
}

fn within(what: &str, count: usize, min: usize, max: usize) -> Result<()> {
    if (min..=max).contains(&count) {
        return Ok(());
    }
    Err(Error::Roster(format!("it has {count} {what}, and needs {min} to {max}")))
}

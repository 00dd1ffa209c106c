//! A roster as it is written down, and what makes one sound.

use std::collections::HashMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::params::tagged;
use crate::{Error, NodePublic, Params, Result, SensorPublic, address, bls, redact};

const NAME_BYTES_MAX: usize = 255;
const PACE_MS_MAX: u32 = 10_000;

/// The contents of a roster's TOML file, not yet checked. [`Roster::new`](crate::Roster::new) checks them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterFile {
    /// The valley's name.
    pub name: String,
    /// The roster's edition, which must be 1.
    pub epoch: u32,
    /// How many authors write in each round.
    pub lanes: u8,
    /// About how far apart rounds start. A slow network stretches it.
    pub pace_ms: u32,
    /// The nodes. Each one's id is its place here.
    #[serde(rename = "node")]
    pub nodes: Vec<NodeRecord>,
    /// The sensors. Each one's id is its place here.
    #[serde(rename = "sensor", default)]
    pub sensors: Vec<SensorRecord>,
}

/// What everyone knows of a node.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeRecord {
    /// Its public keys.
    #[serde(flatten)]
    pub keys: NodePublic,
    /// Where its peers reach it.
    pub udp: SocketAddr,
    /// Where clients reach it, such as `http://10.0.0.7:8700`.
    pub http: String,
    /// How far down the river it stands.
    #[serde(default)]
    pub km: f64,
}

/// What everyone knows of a sensor.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SensorRecord {
    /// Its public key.
    pub key: SensorPublic,
    /// What people call it.
    pub name: String,
    /// How far down the river it stands.
    #[serde(default)]
    pub km: f64,
}

impl SensorRecord {
    /// Checks a name, which will stand in exports and alerts.
    pub fn check_name(name: &str) -> Result<(), &'static str> {
        let fits = (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control);
        fits.then_some(()).ok_or("a name has 1 to 255 bytes, and no control characters")
    }
}

impl RosterFile {
    /// A first edition, with the default lanes and pace.
    pub fn new(name: &str, nodes: Vec<NodeRecord>, sensors: Vec<SensorRecord>) -> Self {
        let pace_ms = Params::default_pace_ms(nodes.len());
        Self {
            name: name.into(),
            epoch: 1,
            lanes: Params::default_lanes(nodes.len()),
            pace_ms,
            nodes,
            sensors,
        }
    }

    /// Reads the TOML, and checks nothing more.
    pub fn from_toml(text: &str) -> Result<Self> {
        redact::from_toml(text).map_err(Error::Roster)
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
        self.check_addresses().and_then(|()| self.check_names()).map_err(Error::Roster)?;
        let mut places =
            self.nodes.iter().map(|node| node.km).chain(self.sensors.iter().map(|sensor| sensor.km));
        if !places.all(f64::is_finite) {
            return Err(Error::Roster("every km must be a finite number".into()));
        }

        let mut hasher = Sha256::new_with_prefix(tagged("tidewatch/1/network", &[]));
        hasher.update(tagged(&self.name, &[&[lanes], &pace_ms.to_le_bytes()]));
        hasher.update((nodes as u32).to_le_bytes());
        hasher.update((sensors as u32).to_le_bytes());
        for node in &self.nodes {
            hasher.update(node.keys.key);
            hasher.update(node.keys.vote_key);
        }
        self.sensors.iter().for_each(|sensor| hasher.update(sensor.key.0));
        Ok(Params {
            network: hasher.finalize().into(),
            epoch,
            seated_in: epoch,
            nodes,
            sensors,
            lanes,
            pace_ms,
        })
    }

    /// The network's name does not cover the epoch, and nothing yet leads a valley from one epoch to the next. So
    /// a later one would print the same name as the first, and could neither talk to its nodes nor check its seals.
    pub(crate) fn check_epoch(&self) -> Result<()> {
        match self.epoch {
            1 => Ok(()),
            epoch => Err(Error::Roster(format!(
                "its epoch is {epoch}, and this version knows only epoch 1. A roster with other keys or settings \
                 is a new network, which starts at epoch 1 too"
            ))),
        }
    }

    pub(crate) fn check_size(nodes: usize, sensors: usize) -> Result<()> {
        within("nodes", nodes, Params::NODES_MIN, Params::NODES_MAX)?;
        within("sensors", sensors, 0, Params::SENSORS_MAX)
    }

    /// Makes the dear checks: a pairing for each node, and a subgroup check for each key.
    pub(crate) fn check_keys(&self) -> Result<()> {
        let is_sound = |key: &[u8; 32]| tidewatch_ed25519::Key::new(*key).is_sound();
        let weak = "is not an Ed25519 key of prime order";
        for (id, NodeRecord { keys, .. }) in self.nodes.iter().enumerate() {
            if !is_sound(&keys.key) {
                return Err(Error::Roster(format!("the key of node {id} {weak}")));
            }
            if !bls::is_possessed(&keys.vote_key, &keys.possession) {
                return Err(Error::Roster(format!("node {id} does not prove possession of its vote key")));
            }
        }
        match self.sensors.iter().position(|sensor| !is_sound(&sensor.key.0)) {
            Some(id) => Err(Error::Roster(format!("the key of sensor {id} {weak}"))),
            None => Ok(()),
        }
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
    fn check_names(&self) -> Result<(), String> {
        let mut owners = HashMap::new();
        for (id, SensorRecord { name, .. }) in self.sensors.iter().enumerate() {
            SensorRecord::check_name(name).map_err(|why| format!("sensor {id}: {why}"))?;
            if let Some(first) = owners.insert(name, id) {
                return Err(format!("sensors {first} and {id} are both named {}", redact::quoted(name)));
            }
        }
        Ok(())
    }

    /// One device under two ids would count twice, in a quorum or among gauges that agree.
    fn check_distinct(&self) -> Result<()> {
        let nodes = self.nodes.iter().enumerate().flat_map(|(id, node)| {
            [(&node.keys.key[..], ("node", id)), (&node.keys.vote_key[..], ("node", id))]
        });
        let sensors = self.sensors.iter().enumerate().map(|(id, sensor)| (&sensor.key.0[..], ("sensor", id)));
        let mut owners = HashMap::new();
        for (key, (role, id)) in nodes.chain(sensors) {
            if let Some((first_role, first_id)) = owners.insert(key, (role, id)) {
                return Err(Error::Roster(format!(
                    "{role} {id} has the same key as {first_role} {first_id}"
                )));
            }
        }
        Ok(())
    }
}

fn within(what: &str, count: usize, min: usize, max: usize) -> Result<()> {
    if (min..=max).contains(&count) {
        return Ok(());
    }
    Err(Error::Roster(format!("it has {count} {what}, and needs {min} to {max}")))
}

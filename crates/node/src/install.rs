//! A real installation: each device makes its own key, and only public parts travel.
//!
//! A device's public part is its own table of the roster's TOML, so the parts can be read and corrected
//! by hand before they are put together.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewatch_proof::{
    NodeId, NodeRecord, NodeSecret, Roster, RosterFile, SensorRecord, SensorSecret, redact, secret_file,
};
use tidewatch_store::{FolderDisk, Store};

use crate::node::memo_path;
use crate::{Error, Node, Result};

/// What some devices tell the keeper of the roster.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PublicPart {
    #[serde(rename = "node", skip_serializing_if = "Vec::is_empty")]
    nodes: Vec<NodeRecord>,
    #[serde(rename = "sensor", skip_serializing_if = "Vec::is_empty")]
    sensors: Vec<SensorRecord>,
}

impl PublicPart {
    /// A node's part.
    pub fn of_node(seed: [u8; 32], udp: SocketAddr, http: String, km: f64) -> Self {
        let keys = NodeSecret::from_seed(seed).public();
        Self { nodes: vec![NodeRecord { keys, udp, http, km }], sensors: vec![] }
    }

    /// A sensor's part.
    pub fn of_sensor(seed: [u8; 32], name: String, km: f64) -> Self {
        let key = SensorSecret::from_seed(seed).public();
        Self { nodes: vec![], sensors: vec![SensorRecord { key, name, km }] }
    }

    /// Its text.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a form in TOML")
    }
}

/// The seed in the file `secret`. If there is no such file it is made, durably, with a new seed.
pub fn seed_at(secret: &Path) -> Result<[u8; 32]> {
    if !secret.exists() {
        let folder = secret.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
        let file = secret_file::create(secret, &rand::random()).map_err(Error::Named)?;
        file.sync_all().and_then(|()| fs::File::open(folder)?.sync_all()).map_err(Error::file(secret))?;
    }
    secret_file::read(secret).map_err(Error::Named)
}

/// Puts public parts together, not yet checked. Ids go downstream, whatever the order of the files.
pub fn assemble(name: &str, parts: &[PathBuf]) -> Result<RosterFile> {
    let mut all = PublicPart::default();
    for path in parts {
        let text = fs::read_to_string(path).map_err(Error::file(path))?;
        let part: PublicPart = redact::from_toml(&text)
            .map_err(|error| format!("not a public part: {error}"))
            .map_err(Error::file(path))?;
        all.nodes.extend(part.nodes);
        all.sensors.extend(part.sensors);
    }
    all.nodes.sort_by(|a, b| a.km.total_cmp(&b.km).then(a.keys.key.cmp(&b.keys.key)));
    all.sensors.sort_by(|a, b| a.km.total_cmp(&b.km).then(a.key.0.cmp(&b.key.0)));
    Ok(RosterFile::new(name, all.nodes, all.sensors))
}

/// Writes a roster, and remembers that it is sound.
pub fn write_roster(roster: &Roster, path: &Path) -> Result<()> {
    fs::write(path, roster.to_toml()).map_err(Error::file(path))?;
    remember_roster(roster, path)
}

/// Writes a note beside the roster at `path`, which spares its nodes checking every key at each start.
pub fn remember_roster(roster: &Roster, path: &Path) -> Result<()> {
    fs::write(memo_path(path), roster.memo()).map_err(Error::file(&memo_path(path)))
}

/// Declares that this node has never voted. Without this, an empty folder counts as a lost journal.
pub fn first_boot(node: &Node) -> Result<()> {
    first_journal(&node.roster, node.me, &node.config.data)
}

pub(crate) fn first_journal(roster: &Roster, id: NodeId, data: &Path) -> Result<()> {
    let disk = FolderDisk::open(data).map_err(Error::Named)?;
    Store::create(disk, &roster.params(), id).map(drop).map_err(Error::file(data))
}

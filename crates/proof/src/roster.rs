//! Who is in a valley, and whether they signed something.

use std::path::Path;
use std::sync::OnceLock;
use std::{fmt, fs};

use tidewatch_ed25519::{self as ed25519, Claim};

use crate::{
    Entry, Error, NodeId, NodePublic, NodeRecord, NodeSignature, Params, Result, RosterFile, SensorId,
    SensorPublic, SensorRecord, Signers, VoteSignature, bls, entry,
};

/// A sound list of a valley's nodes and sensors: the one thing that a verifier must trust.
///
/// Keys are decompressed when they are first used, and kept.
#[derive(Clone)]
pub struct Roster {
    file: RosterFile,
    params: Params,
    voters: OnceLock<Option<bls::Voters>>,
    node_keys: Vec<ed25519::Key>,
    sensor_keys: Vec<ed25519::Key>,
}

impl Roster {
    /// Checks everything, which takes about a second for 1,000 nodes.
    pub fn new(file: RosterFile) -> Result<Self> {
        file.check_epoch()?;
        let roster = Self::with_sound_keys(file)?;
        roster.file.check_keys()?;
        Ok(roster)
    }

    /// Reads and checks a roster's TOML.
    pub fn from_toml(text: &str) -> Result<Self> {
        Self::new(RosterFile::from_toml(text)?)
    }

    /// Reads and checks a roster's file.
    pub fn load(path: &Path) -> Result<Self> {
        Self::new(read(path)?)
    }

    /// Like [`Roster::load`], but checks the keys only if `memo` does not say that these very keys
    /// passed before. The memo must be as hard to tamper with as the roster itself.
    pub fn load_remembering(path: &Path, memo: &Path) -> Result<Self> {
        let roster = Self::with_sound_keys(read(path)?)?;
        roster.file.check_epoch()?;
        if !fs::read_to_string(memo).is_ok_and(|text| text == roster.memo()) {
            roster.file.check_keys()?;
            // A memo that cannot be written, or is torn, only costs the next start this check.
            let _ = fs::write(memo, roster.memo());
        }
        Ok(roster)
    }

    /// The text of the memo for [`Roster::load_remembering`]: the network's hash, which covers every key.
    pub fn memo(&self) -> String {
        format!("{}\n", hex::encode(self.params.network))
    }

    /// For keys that were checked before, or have just been made from their secrets.
    pub(crate) fn with_sound_keys(file: RosterFile) -> Result<Self> {
        let params = file.params()?;
        Ok(Self {
            params,
            voters: OnceLock::new(),
            node_keys: file.nodes.iter().map(|node| ed25519::Key::new(node.keys.key)).collect(),
            sensor_keys: file.sensors.iter().map(|sensor| ed25519::Key::new(sensor.key.0)).collect(),
            file,
        })
    }

    /// The same valley with each node's UDP address and HTTP URL replaced. No signature covers those.
    pub fn with_addresses(
        mut self,
        mut address: impl FnMut(NodeId) -> (std::net::SocketAddr, String),
    ) -> Self {
        for (node, id) in self.file.nodes.iter_mut().zip(0..) {
            (node.udp, node.http) = address(NodeId(id));
        }
        self
    }

    /// Writes the roster's TOML.
    pub fn to_toml(&self) -> String {
        self.file.to_toml()
    }

    /// All that it says.
    pub fn file(&self) -> &RosterFile {
        &self.file
    }

    /// The valley's name.
    pub fn name(&self) -> &str {
        &self.file.name
    }

    /// The valley's identity, size and pace.
    pub fn params(&self) -> Params {
        self.params
    }

    /// The nodes, by id.
    pub fn nodes(&self) -> &[NodeRecord] {
        &self.file.nodes
    }

    /// The sensors, by id.
    pub fn sensors(&self) -> &[SensorRecord] {
        &self.file.sensors
    }

    /// One node, if there is such.
    pub fn node(&self, id: NodeId) -> Option<&NodeRecord> {
        self.file.nodes.get(id.index())
    }

    /// One sensor, if there is such.
    pub fn sensor(&self, id: SensorId) -> Option<&SensorRecord> {
        self.file.sensors.get(id.index())
    }

    /// The node that has these keys.
    pub fn find_node(&self, keys: &NodePublic) -> Option<NodeId> {
        self.nodes().iter().position(|node| node.keys == *keys).map(|id| NodeId(id as u16))
    }

    /// The sensor that has this key.
    pub fn find_sensor(&self, key: &SensorPublic) -> Option<SensorId> {
        self.sensors().iter().position(|sensor| sensor.key == *key).map(|id| SensorId(id as u32))
    }

    /// Whether `signature` is the sum of exactly these signers' votes. One signer is enough here.
    pub fn check_votes(&self, signers: &Signers, message: &[u8], signature: &VoteSignature) -> bool {
        let decode = || bls::Voters::decode(self.nodes().iter().map(|node| &node.keys.vote_key));
        self.voters
            .get_or_init(decode)
            .as_ref()
            .is_some_and(|voters| voters.check(signers, message, signature))
    }

    /// Whether this node signed the message.
    pub fn check_node(&self, node: NodeId, message: &[u8], signature: &NodeSignature) -> bool {
        self.node_key(node)
            .and_then(|key| Claim::new(key, message, &signature.0))
            .is_some_and(|claim| claim.holds())
    }

    /// Whether every entry comes from a sensor of this roster and bears its signature.
    pub fn check_entries(&self, entries: &[Entry]) -> bool {
        let claims = entries.iter().map(|entry| {
            let message = entry::message(&self.params.network, entry.payload_bytes());
            Claim::new(self.sensor_keys.get(entry.sensor().index())?, &message, &entry.signature())
        });
        claims.collect::<Option<_>>().is_some_and(ed25519::all_hold)
    }

    pub(crate) fn sensor_key(&self, id: SensorId) -> Option<&ed25519::Key> {
        self.sensor_keys.get(id.index())
    }

    pub(crate) fn node_key(&self, id: NodeId) -> Option<&ed25519::Key> {
        self.node_keys.get(id.index())
    }
}

impl fmt::Debug for Roster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Roster").field("name", &self.name()).field("params", &self.params).finish()
    }
}

fn read(path: &Path) -> Result<RosterFile> {
    let text = fs::read_to_string(path);
    RosterFile::from_toml(
        &text.map_err(|error| Error::Roster(format!("cannot read {}: {error}", path.display())))?,
    )
}

//! A whole valley's keys from one seed. Whoever knows the seed can sign as anyone, so a real
//! installation has each device make its own.

use std::net::{Ipv4Addr, SocketAddr};

use crate::{
    Head, NodeId, NodeRecord, NodeSecret, Result, Roster, RosterFile, Seal, SensorId, SensorRecord,
    SensorSecret, Signers, VoteSignature,
};

const RIVER_KM: f64 = 100.0;
const FIRST_PORT: u16 = 17_000;

/// A roster with all its secrets, for demonstrations, drills and tests.
#[derive(Clone)]
pub struct Valley {
    /// The public part.
    pub roster: Roster,
    /// The nodes' secrets, by id.
    pub nodes: Vec<NodeSecret>,
    /// The sensors' secrets, by id.
    pub sensors: Vec<SensorSecret>,
}

impl Valley {
    /// A valley spread evenly along a river, with its nodes on loopback.
    pub fn new(seed: [u8; 32], nodes: usize, sensors: usize) -> Result<Self> {
        Self::with(seed, nodes, sensors, |_| {})
    }

    /// The same, after `edit` has set its name, lanes, pace, addresses or places.
    ///
    /// # Panics
    /// If `edit` changes a key.
    pub fn with(
        seed: [u8; 32],
        nodes: usize,
        sensors: usize,
        edit: impl FnOnce(&mut RosterFile),
    ) -> Result<Self> {
        RosterFile::check_size(nodes, sensors)?;
        let km =
            |id: usize, count: usize| (1000.0 * RIVER_KM * (id as f64 + 0.5) / count as f64).round() / 1000.0;
        let node_secrets: Vec<_> = (0..nodes).map(|id| Self::node_secret(&seed, NodeId(id as u16))).collect();
        let sensor_secrets: Vec<_> =
            (0..sensors).map(|id| Self::sensor_secret(&seed, SensorId(id as u32))).collect();
        let node_records = node_secrets.iter().enumerate().map(|(id, secret)| {
            let udp = SocketAddr::from((Ipv4Addr::LOCALHOST, FIRST_PORT + id as u16));
            NodeRecord { keys: secret.public(), udp, http: format!("http://{udp}"), km: km(id, nodes) }
        });
        let sensor_records = sensor_secrets.iter().enumerate().map(|(id, secret)| SensorRecord {
            key: secret.public(),
            name: format!("gauge-{id}"),
            km: km(id, sensors),
        });
        let mut file = RosterFile::new("valley", node_records.collect(), sensor_records.collect());
        let keys = |file: &RosterFile| -> (Vec<_>, Vec<_>) {
            (
                file.nodes.iter().map(|node| node.keys).collect(),
                file.sensors.iter().map(|sensor| sensor.key).collect(),
            )
        };
        let made = keys(&file);
        edit(&mut file);
        assert!(keys(&file) == made, "a valley's keys come from its seed");
        Ok(Self { roster: Roster::with_sound_keys(file)?, nodes: node_secrets, sensors: sensor_secrets })
    }

    /// One node's secret, without the cost of the rest.
    pub fn node_secret(seed: &[u8; 32], id: NodeId) -> NodeSecret {
        NodeSecret::from_seed(blake3::derive_key(
            "tidewatch/1/valley-node",
            &[seed, &id.0.to_le_bytes()[..]].concat(),
        ))
    }

    /// One sensor's secret, without the cost of the rest.
    pub fn sensor_secret(seed: &[u8; 32], id: SensorId) -> SensorSecret {
        SensorSecret::from_seed(blake3::derive_key(
            "tidewatch/1/valley-sensor",
            &[seed, &id.0.to_le_bytes()[..]].concat(),
        ))
    }

    /// A seal of any head by the first quorum of nodes, with no protocol behind it.
    pub fn seal(&self, head: Head) -> Seal {
        let params = self.roster.params();
        let message = head.message(&params);
        let votes: Vec<_> =
            self.nodes[..params.quorum()].iter().map(|node| node.sign_vote(&message)).collect();
        let signers = Signers::of(params.nodes, (0..).map(NodeId).take(votes.len()));
        Seal { head, signers, signature: VoteSignature::sum(&votes).expect("fresh votes are points") }
    }
}

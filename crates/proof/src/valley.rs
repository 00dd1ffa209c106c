//! A whole valley's keys from one seed. Whoever knows the seed can sign as anyone, so a real
//! installation has each device make its own.

use std::net::{Ipv4Addr, SocketAddr};

use crate::{
    Authority, Change, Closing, Entry, Head, HolderSecret, Mark, NodeId, NodeRecord, NodeSecret, Order,
    Purpose, Receipt, Result, Roster, RosterFile, Seal, SensorId, SensorRecord, SensorSecret, Signers,
    Successor, Terms, Transition, VoteSignature, merkle,
};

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
    /// The secrets of the authority's holders, if it has one.
    pub holders: Vec<HolderSecret>,
}

impl Valley {
    /// The length of its river.
    pub const RIVER_KM: f64 = 100.0;

    /// Where one of so many devices stands, if they are spread evenly.
    pub fn km(place: usize, count: usize) -> f64 {
        (1000.0 * Self::RIVER_KM * (place as f64 + 0.5) / count as f64).round() / 1000.0
    }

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
        let node_secrets: Vec<_> = (0..nodes).map(|id| Self::node_secret(&seed, NodeId(id as u16))).collect();
        let sensor_secrets: Vec<_> =
            (0..sensors).map(|id| Self::sensor_secret(&seed, SensorId(id as u32))).collect();
        let node_records = node_secrets.iter().enumerate().map(|(id, secret)| {
            let udp = SocketAddr::from((Ipv4Addr::LOCALHOST, FIRST_PORT + id as u16));
            NodeRecord {
                name: None,
                keys: secret.public(),
                udp,
                http: format!("http://{udp}"),
                km: Self::km(id, nodes),
                site: None,
            }
        });
        let sensor_records = sensor_secrets.iter().enumerate().map(|(id, secret)| {
            SensorRecord::new(secret.public(), format!("gauge-{id}"), Self::km(id, sensors))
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
        Ok(Self {
            roster: Roster::with_sound_keys(file)?,
            nodes: node_secrets,
            sensors: sensor_secrets,
            holders: Vec::new(),
        })
    }

    /// The same new valley with an authority, of which `threshold` or else a majority must sign.
    pub fn with_authority(self, seed: &[u8; 32], holders: u8, threshold: Option<u8>) -> Result<Self> {
        let seed_of =
            |place| blake3::derive_key("tidewatch/2/valley-holder", &[&seed[..], &[place]].concat());
        let holders = Vec::from_iter((0..holders).map(seed_of).map(HolderSecret::from_seed));
        let records = holders.iter().enumerate().map(|(place, it)| it.public(format!("holder-{place}")));
        let authority = Some(Authority::new(records.collect(), threshold));
        let roster = Roster::with_sound_keys(RosterFile { authority, ..self.roster.file().clone() })?;
        Ok(Self { roster, holders, ..self })
    }

    /// An order that all its holders have signed.
    ///
    /// # Panics
    /// If it has none.
    pub fn order(&self, purpose: Purpose, terms: Terms) -> Order {
        let network = self.roster.params().network;
        let parts = self.holders.iter().map(|holder| holder.sign(&network, purpose, &terms));
        Order::sum(terms, parts.enumerate()).expect("the valley has an authority")
    }

    /// Ends the epoch with no protocol behind it: appends an order and a closing mark to `log`, seals that, and follows.
    pub fn enact(
        &mut self,
        change: &Change,
        round: crate::Round,
        log: &mut Vec<Entry>,
    ) -> Result<Transition> {
        self.enact_text(change.to_text()?, round, log)
    }

    /// The same for a change that has its text already.
    pub fn enact_text(
        &mut self,
        text: crate::ChangeText,
        round: crate::Round,
        log: &mut Vec<Entry>,
    ) -> Result<Transition> {
        let terms = Successor::new(&self.roster, &text)?.terms;
        let order = self.order(Purpose::Enact, terms).to_entry();
        let entry = Mark { round, is_closing: true, roster: terms.roster, ..Mark::default() }.to_entry();
        log.extend([order.clone(), entry.clone()]);

        let (leaves, size) = (Vec::from_iter(log.iter().map(Entry::leaf)), log.len() as u64);
        let subtree = |range: std::ops::Range<u64>| {
            Some(merkle::root(&leaves[range.start as usize..range.end as usize]))
        };
        let path = merkle::inclusion_path(size - 1, size, subtree).ok_or(crate::Error::NotIncluded)?;
        let seal = self.seal(Head { round, size, root: merkle::root(&leaves) });
        let transition = Transition {
            text,
            closing: Closing { order, mark: Receipt { entry, index: size - 1, path, seal } },
        };
        self.roster = self.roster.follow(&transition)?;
        Ok(transition)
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

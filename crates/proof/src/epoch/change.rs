//! The difference between one roster and the next.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::VoteKeys;
use crate::params::tagged;
use crate::{
    Authority, ChangeText, Error, Hash, NodeId, NodeRecord, Params, Result, Retention, Roster, RosterFile,
    SensorId, SensorRecord, Terms, redact,
};

/// A [`Directory`](crate::Directory) numbers nodes in 16 bits, and needs room for those of staged changes too.
const NODES_EVER_MAX: usize = 30_000;

/// What a change's text says. All that it leaves out stays as it is.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// The epoch that it ends.
    pub epoch: u32,
    /// The hash of that epoch's roster.
    #[serde(with = "hex")]
    pub roster: Hash,
    /// See [`Params::restored_at`]. Only a restore states it.
    pub restored_at: Option<u32>,
    /// See [`RosterFile::protocol`].
    pub protocol: Option<u16>,
    /// See [`RosterFile::lanes`].
    pub lanes: Option<u8>,
    /// See [`RosterFile::pace_ms`].
    pub pace_ms: Option<u32>,
    /// The nodes that leave, after `nodes` has been applied. Later ones move up.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub leavers: BTreeSet<NodeId>,
    /// See [`RosterFile::retention`].
    pub retention: Option<Retention>,
    /// The next authority. The first change must state it, since no hash covers the first roster's.
    pub authority: Option<Authority>,
    /// Whole records, each of which replaces the one with its id, or takes the next free id.
    #[serde(rename = "node", default, skip_serializing_if = "BTreeMap::is_empty")]
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    /// The same for sensors, which never leave.
    #[serde(rename = "sensor", default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sensors: BTreeMap<SensorId, SensorRecord>,
}

/// The sound roster that a change would lead to. It is not in force, so it verifies nothing.
#[derive(Debug, Clone)]
pub struct Successor {
    /// All that it says.
    pub file: RosterFile,
    /// Its size and pace.
    pub params: Params,
    /// What holders must sign to put it in force.
    pub terms: Terms,
    pub(crate) vote_keys: Arc<VoteKeys>,
}

impl Change {
    /// A change to this roster that changes nothing yet.
    pub fn to(roster: &Roster) -> Self {
        let epoch = roster.params().epoch;
        let authority = roster.authority().filter(|_| epoch == 1).cloned();
        Self { epoch, roster: roster.hash(), authority, ..Self::default() }
    }

    /// The change that leads from a roster to `wanted`, but for the order of the nodes. A newcomer takes the id of the
    /// nearest leaver, so that other ids shift only if the valley shrinks.
    pub fn between(roster: &Roster, wanted: &RosterFile) -> Self {
        let (old, mut change) = (roster.file(), Self::to(roster));
        let mut newcomers = Vec::from_iter(&wanted.nodes);
        for (id, node) in (0..).map(NodeId).zip(&old.nodes) {
            match newcomers.iter().position(|it| it.keys.key == node.keys.key).map(|at| newcomers.remove(at))
            {
                Some(kept) if kept == node => {}
                Some(kept) => _ = change.nodes.insert(id, kept.clone()),
                None => _ = change.leavers.insert(id),
            }
        }
        let mut free_ids = (old.nodes.len() as u16..).map(NodeId);
        for node in newcomers {
            let distance = |id: &NodeId| (old.nodes[id.index()].km - node.km).abs();
            let vacant = change.leavers.iter().copied().min_by(|a, b| distance(a).total_cmp(&distance(b)));
            let id = vacant.and_then(|id| change.leavers.take(&id)).or_else(|| free_ids.next());
            change.nodes.extend(id.map(|id| (id, node.clone())));
        }
        let sensors = (0..).map(SensorId).zip(wanted.sensors.iter().cloned());
        Self {
            protocol: Some(wanted.protocol).filter(|&it| it != old.protocol),
            lanes: Some(wanted.lanes).filter(|&it| it != old.lanes),
            pace_ms: Some(wanted.pace_ms).filter(|&it| it != old.pace_ms),
            retention: wanted.retention.clone().filter(|_| wanted.retention != old.retention),
            authority: wanted
                .authority
                .clone()
                .filter(|_| old.epoch == 1 || wanted.authority != old.authority),
            sensors: sensors.filter(|(id, sensor)| old.sensors.get(id.index()) != Some(sensor)).collect(),
            ..change
        }
    }

    /// Reads a text, and checks nothing more.
    pub fn from_text(text: &ChangeText) -> Result<Self> {
        redact::from_toml(&text.to_str()).map_err(Error::Change)
    }

    /// Its text, unless that is too long.
    pub fn to_text(&self) -> Result<ChangeText> {
        ChangeText::new(&toml::to_string(self).expect("every field has a form in TOML"))
    }

    fn apply(&self, mut file: RosterFile) -> Result<RosterFile, String> {
        if file.epoch == 1 && self.authority.is_none() {
            return Err("the first change must state the authority".into());
        }
        if let Some(id) = self.leavers.last().filter(|id| id.index() >= file.nodes.len()) {
            return Err(format!("there is no node {id}"));
        }
        for (id, record) in &self.nodes {
            put(&mut file.nodes, id.index(), record.clone(), "node")?;
        }
        for id in self.leavers.iter().rev() {
            file.nodes.remove(id.index());
        }
        for (id, record) in &self.sensors {
            if file.sensors.get(id.index()).is_some_and(|old| old.officer != record.officer) {
                return Err(format!("sensor {id} cannot change between a gauge and an officer"));
            }
            put(&mut file.sensors, id.index(), record.clone(), "sensor")?;
        }
        Ok(RosterFile {
            epoch: file.epoch + 1,
            protocol: self.protocol.unwrap_or(file.protocol),
            lanes: self.lanes.unwrap_or(file.lanes),
            pace_ms: self.pace_ms.unwrap_or(file.pace_ms),
            retention: self.retention.clone().or(file.retention),
            authority: self.authority.clone().or(file.authority),
            ..file
        })
    }

    /// Makes the dear checks, of the keys that it brings.
    fn check_keys(&self, roster: &Roster) -> Result<(), String> {
        self.authority.as_ref().map_or(Ok(()), Authority::check_keys)?;
        NodeRecord::check_keys(self.nodes.iter().map(|(id, node)| (id.index(), node)))?;
        let present = roster.sensors().iter().map(|sensor| sensor.key);
        let used: HashSet<_> = present.chain(roster.past.spent_keys()).collect();
        for (id, sensor) in &self.sensors {
            let old = roster.sensor(*id);
            if old.is_none_or(|old| old.key != sensor.key) {
                sensor.check_key(id.index())?;
            }
            let gained =
                sensor.active_key().filter(|&key| old.and_then(SensorRecord::active_key) != Some(key));
            if gained.is_some_and(|key| used.contains(&key)) {
                return Err(format!(
                    "the key for sensor {id} was revoked or replaced, so it needs a new one"
                ));
            }
        }
        Ok(())
    }
}

impl Successor {
    /// Applies a change to a roster, and checks the result and each new key. A holder signs, and a node stages, only
    /// what passes this.
    pub fn new(roster: &Roster, text: &ChangeText) -> Result<Self> {
        let change = Change::from_text(text)?;
        let successor = Self::of(roster, &change, text)?;
        change.check_keys(roster).map_err(Error::Change)?;
        // At the epoch's end, the whole valley would wait for this.
        successor.vote_keys.decoded();
        Ok(successor)
    }

    /// What a change that is in force has led to, if it is what these terms say.
    ///
    /// The authority has vouched for its keys, so only those that links are derived from are checked again. A proof of
    /// possession would cost every start of every program a pairing for each node that has ever joined.
    pub fn ordered(roster: &Roster, text: &ChangeText, terms: Terms) -> Result<Self> {
        if terms.text != text.id() {
            return Err(Error::ForgedOrder);
        }
        let change = Change::from_text(text)?;
        change
            .nodes
            .iter()
            .try_for_each(|(id, node)| node.check_link_key(id.index()))
            .map_err(Error::Change)?;
        Self::of(roster, &change, text)?.named_by(terms)
    }

    pub(super) fn named_by(self, terms: Terms) -> Result<Self> {
        if self.terms == terms { Ok(self) } else { Err(Error::ForgedOrder) }
    }

    fn of(roster: &Roster, change: &Change, text: &ChangeText) -> Result<Self> {
        let old = roster.params();
        if change.epoch != old.epoch {
            return Err(Error::OtherEpoch { named: change.epoch, present: old.epoch });
        }
        if change.roster != roster.hash() {
            return Err(Error::Change("it was made for another valley".into()));
        }
        if !change.nodes.is_empty() && roster.directory().peers().len() + change.nodes.len() > NODES_EVER_MAX
        {
            return Err(Error::Change(format!("one log can have had at most {NODES_EVER_MAX} nodes")));
        }
        let file = change.apply(roster.file().clone()).map_err(Error::Change)?;
        let are_nodes_same = file.nodes.iter().map(|it| it.keys).eq(roster.nodes().iter().map(|it| it.keys));
        let seated_in = if are_nodes_same { old.seated_in } else { file.epoch };
        if change.restored_at.is_some_and(|at| at <= old.restored_at) {
            return Err(Error::Change(
                "its restore is dated no later than the last one: check the clock".into(),
            ));
        }
        let restored_at = change.restored_at.unwrap_or(old.restored_at);
        let params = Params { network: old.network, seated_in, restored_at, ..file.params()? };

        // Firmware can follow from these few fields and the keys that have changed, without the text.
        let vote_keys = Vec::from_iter(file.nodes.iter().map(|node| node.keys.vote_key));
        let digests = super::edition::digests(&vote_keys, file.authority.as_ref());
        let fields: [&[u8]; 7] = [
            &params.network,
            &params.epoch.to_le_bytes(),
            &roster.hash(),
            &seated_in.to_le_bytes(),
            digests.as_flattened(),
            &text.id().root,
            &text.id().bytes.to_le_bytes(),
        ];
        let hash = Sha256::digest(tagged("tidewatch/2/roster", &fields)).into();
        let vote_keys = if are_nodes_same { roster.vote_keys.clone() } else { VoteKeys::new(vote_keys) };
        Ok(Self { file, params, vote_keys, terms: Terms { epoch: old.epoch, roster: hash, text: text.id() } })
    }
}

fn put<T>(records: &mut Vec<T>, id: usize, record: T, what: &str) -> Result<(), String> {
    match records.len() {
        next if id > next => return Err(format!("it has a {what} {id}, and the next free id is {next}")),
        next if id == next => records.push(record),
        _ => records[id] = record,
    }
    Ok(())
}

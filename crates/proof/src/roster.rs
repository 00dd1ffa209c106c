//! Who is in a valley, and whether they signed something.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::{fmt, fs};

use tidewatch_ed25519::{self as ed25519, Claim, all_hold};

use crate::epoch::{Past, VoteKeys};
use crate::keys;
use crate::{
    Authority, Change, Closing, Directory, Entry, Error, Hash, NodeId, NodePublic, NodeRecord, NodeSignature,
    Order, Params, Purpose, Result, RosterFile, Round, SensorId, SensorPublic, SensorRecord, Signers,
    Successor, Transition, Unsealed, VoteSignature, entry, epoch_of,
};

/// A sound list of a valley's nodes and sensors: the one thing that a verifier must trust.
///
/// It remembers the rosters before it, so it checks proofs from any epoch up to its own.
/// Keys are decompressed when they are first used, and kept.
#[derive(Clone)]
pub struct Roster {
    file: RosterFile,
    params: Params,
    hash: Hash,
    pub(crate) past: Past,
    directory: Arc<Directory>,
    pub(crate) vote_keys: Arc<VoteKeys>,
    node_keys: Vec<ed25519::Key>,
    sensor_keys: Vec<ed25519::Key>,
    /// Whether each active writer is an officer. Every check asks, and the records are too large to stay in the cache.
    are_officers: Vec<Option<bool>>,
}

impl Roster {
    /// Checks everything, which takes about a second for 1,000 nodes.
    pub fn new(file: RosterFile) -> Result<Self> {
        let roster = Self::with_sound_keys(file)?;
        roster.file.check_first()?;
        roster.file.check_keys()?;
        roster.with_its_changes()
    }

    /// Reads and checks a roster's TOML.
    pub fn from_toml(text: &str) -> Result<Self> {
        Self::new(RosterFile::from_toml(text)?)
    }

    /// Reads and checks a roster's file.
    pub fn load(path: &Path) -> Result<Self> {
        Self::new(RosterFile::read(path)?)
    }

    /// Like [`Roster::load`], but checks the keys only if `memo` does not say that these very keys
    /// passed before. The memo must be as hard to tamper with as the roster itself.
    pub fn load_remembering(path: &Path, memo: &Path) -> Result<Self> {
        let roster = Self::with_sound_keys(RosterFile::read(path)?)?;
        roster.file.check_first()?;
        if !fs::read_to_string(memo).is_ok_and(|text| text == roster.memo()) {
            roster.file.check_keys()?;
            // A memo that cannot be written, or is torn, only costs the next start this check.
            let _ = fs::write(memo, roster.memo());
        }
        roster.with_its_changes()
    }

    /// The next roster, if a transition proves that it has come into force. The transition may come from anyone.
    pub fn follow(&self, transition: &Transition) -> Result<Self> {
        transition.closing.verify(self)?;
        self.follow_verified(transition)
    }

    /// The same, for a caller that has checked the closing's signatures itself.
    pub fn follow_verified(&self, transition: &Transition) -> Result<Self> {
        let ordered = transition.closing.verify_path(self.params.epoch)?.terms;
        Ok(self.succeeded_by(Successor::ordered(self, &transition.text, ordered)?, transition))
    }

    /// The same, for a caller that has also worked out what the transition's text leads to.
    ///
    /// # Panics
    /// If that is not what the closing's order names.
    pub fn succeeded_by(
        &self,
        Successor { file, params, terms, vote_keys }: Successor,
        transition: &Transition,
    ) -> Self {
        assert_eq!(Order::of(&transition.closing.order).map(|order| order.terms), Some(terms));
        let past = Past::after(self, transition.clone(), &file);
        Self { hash: terms.roster, past, vote_keys, ..Self::assemble(file, params, &self.directory) }
    }

    /// The valley's first roster.
    pub fn first(&self) -> Self {
        match (&self.past.first, self.past.epoch(1)) {
            (Some(file), Some(ended)) => {
                Self::assemble(RosterFile::clone(file), ended.params, &Directory::default())
            }
            _ => self.clone(),
        }
    }

    /// The same first roster under another id, for a simulation whose signatures are stand-ins.
    pub fn with_params(self, params: Params) -> Self {
        Self::assemble(self.file, params, &Directory::default())
    }

    /// Checks what a memo does not cover: the authority, and the changes at the file's end.
    fn with_its_changes(mut self) -> Result<Self> {
        self.authority().map_or(Ok(()), Authority::check_keys).map_err(Error::Roster)?;
        std::mem::take(&mut self.file.changes).iter().try_fold(self, |roster, transition| {
            let epoch = roster.params.epoch;
            roster.follow(transition).map_err(|why| Error::Roster(format!("change {epoch}: {why}")))
        })
    }

    /// The text of the memo for [`Roster::load_remembering`]: the network's hash, which covers the first devices' keys.
    pub fn memo(&self) -> String {
        format!("{}\n", hex::encode(self.params.network))
    }

    /// For keys that were checked before, or have just been made from their secrets.
    pub(crate) fn with_sound_keys(file: RosterFile) -> Result<Self> {
        let params = file.params()?;
        Ok(Self::assemble(file, params, &Directory::default()))
    }

    fn assemble(file: RosterFile, params: Params, before: &Directory) -> Self {
        let bytes = file.nodes.iter().map(|node| node.keys.vote_key).collect();
        Self {
            params,
            hash: params.network,
            past: Past::default(),
            directory: Arc::new(before.seating(&file.nodes)),
            vote_keys: VoteKeys::new(bytes),
            node_keys: file.nodes.iter().map(|node| ed25519::Key::new(node.keys.key)).collect(),
            sensor_keys: file.sensors.iter().map(|sensor| ed25519::Key::new(sensor.key.0)).collect(),
            are_officers: file.sensors.iter().map(|it| it.is_active().then_some(it.officer)).collect(),
            file,
        }
    }

    /// The same first roster with each node's UDP address and HTTP URL replaced. No signature covers those.
    pub fn with_addresses(
        mut self,
        mut address: impl FnMut(NodeId) -> (std::net::SocketAddr, String),
    ) -> Self {
        for (node, id) in self.file.nodes.iter_mut().zip(0..) {
            (node.udp, node.http) = address(NodeId(id));
        }
        assert_eq!(self.params.epoch, 1, "later addresses come from changes");
        self.directory = Arc::new(Directory::default().seating(&self.file.nodes));
        self
    }

    /// Writes the roster's TOML: its first edition, and the changes since.
    pub fn to_toml(&self) -> String {
        self.toml_parts().collect()
    }

    /// The same in parts, which need not be in memory together.
    pub fn toml_parts(&self) -> impl Iterator<Item = String> {
        let first = self.past.first.as_deref().unwrap_or(&self.file).to_toml();
        std::iter::once(first).chain(self.transitions().map(Transition::to_toml))
    }

    /// What marks and orders call it. For the first roster, that is the network's id.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// Who may change it.
    pub fn authority(&self) -> Option<&Authority> {
        self.file.authority.as_ref()
    }

    /// What has led to it from the first roster.
    pub fn transitions(&self) -> impl DoubleEndedIterator<Item = &Transition> {
        self.past.epochs.iter().map(|ended| &ended.transition)
    }

    /// For each earlier epoch, the index at which it ended and the number of its sensors.
    pub fn earlier_sensor_counts(&self) -> impl Iterator<Item = (u64, usize)> {
        self.past.epochs.iter().map(|ended| (ended.transition.closing.size(), ended.params.sensors))
    }

    /// What ended an earlier epoch.
    pub fn transition(&self, epoch: u32) -> Option<&Transition> {
        self.past.epoch(epoch).map(|ended| &ended.transition)
    }

    /// Whether it is `earlier`, or that roster's changes have gone on to it.
    pub fn follows_from(&self, earlier: &Self) -> bool {
        self.edition(earlier.params.epoch).is_some_and(|edition| edition.hash == earlier.hash)
    }

    /// Whether whoever holds `other` is to take this roster in its place. That is so if this one follows from it. It is also
    /// so if a later restore has undone the changes in which they differ, and `other`'s own authority has signed that
    /// restore. Holders that have been replaced can thus take nobody back.
    pub fn outranks(&self, other: &Self) -> bool {
        if self.follows_from(other) {
            return self.params.epoch > other.params.epoch;
        }
        let is_signed = |order: Order| {
            other.authority().is_some_and(|own| {
                order.holders.count_ones() >= own.threshold.into()
                    && own.has_signed(&other.params.network, Purpose::Enact, &order)
            })
        };
        let undoes = |Transition { text, closing }: &Transition| {
            Change::from_text(text).is_ok_and(|change| change.restored_at > Some(other.params.restored_at))
                && Order::of(&closing.order).is_some_and(is_signed)
        };
        self.params.restored_at > other.params.restored_at && self.transitions().any(undoes)
    }

    /// The epoch whose keys and closing a seal of this round is judged by. That is its own, unless the round is from a
    /// later epoch of a log that was lost. It is then the one that the restore has ended.
    pub fn epoch_of_seal(&self, round: Round) -> u32 {
        let (epoch, params) =
            (epoch_of(round), |epoch| self.past.epoch(epoch).map_or(self.params, |it| it.params));
        let is_below = |since: Params| (since.restored_at > 0 || epoch > 1) && round <= since.base_of(epoch);
        let earlier = (1..epoch.min(self.params.epoch)).rev();
        earlier.take_while(|ended| is_below(params(ended + 1))).last().unwrap_or(epoch)
    }

    /// The [date](Params::restored_at) of the last restore before the entry at this index, or 0.
    pub fn restored_before(&self, index: u64) -> u32 {
        self.past.epoch_at(index).map_or(self.params, |it| it.params).restored_at
    }

    /// The first epoch that a restore with no date has ended. A closing mark names its round's authors, and a restore's has none.
    pub fn undated_restore(&self) -> Option<u32> {
        let is_one = |Transition { closing, text }: &Transition| {
            closing.mark.entry.mark().is_some_and(|mark| mark.hint.is_empty())
                && Change::from_text(text).is_ok_and(|change| change.restored_at.is_none())
        };
        (1..).zip(self.transitions()).find(|(_, it)| is_one(it)).map(|(epoch, _)| epoch)
    }

    /// Whether a log that was lost may have had seals of this epoch's rounds.
    pub fn may_repeat_lost_rounds(&self) -> bool {
        self.params.restored_at == 0 && self.undated_restore().is_some()
    }

    /// The index of the log from which it is in force.
    pub fn first_index(&self) -> u64 {
        self.transitions().next_back().map(|it| &it.closing).map_or(0, Closing::size)
    }

    /// All that it says, with every change applied.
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

    /// The nodes of this and all earlier epochs.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// The sensors, by id.
    pub fn sensors(&self) -> &[SensorRecord] {
        &self.file.sensors
    }

    /// The sensors that measure, whether or not they are revoked.
    pub fn gauges(&self) -> impl Iterator<Item = (SensorId, &SensorRecord)> {
        (0..).map(SensorId).zip(self.sensors()).filter(|(_, it)| !it.officer)
    }

    /// The ids of the others, who are or were officers.
    pub fn officers(&self) -> impl Iterator<Item = SensorId> {
        (0..).map(SensorId).zip(self.sensors()).filter(|(_, it)| it.officer).map(|(id, _)| id)
    }

    /// One node, if there is such.
    pub fn node(&self, id: NodeId) -> Option<&NodeRecord> {
        self.file.nodes.get(id.index())
    }

    /// One sensor, if there is such.
    pub fn sensor(&self, id: SensorId) -> Option<&SensorRecord> {
        self.file.sensors.get(id.index())
    }

    /// A sensor as it was when the entry at this index was logged, if it was enrolled by then.
    pub fn sensor_at(&self, id: SensorId, index: u64) -> Option<Cow<'_, SensorRecord>> {
        let is_enrolled = self.past.epoch_at(index).is_none_or(|ended| id.index() < ended.params.sensors);
        let records = self.past.records_of(id, self.sensor(id).filter(|_| is_enrolled)?);
        records.take_while(|(end, _)| index < *end).last().map(|(_, record)| record)
    }

    /// Each record that a sensor has had, with the index at which it ceased to hold. That of its newest is `u64::MAX`.
    pub fn sensor_records(&self, id: SensorId) -> impl Iterator<Item = (u64, Cow<'_, SensorRecord>)> {
        let records = self.sensor(id).into_iter().flat_map(|present| self.past.records_of(id, present));
        Vec::from_iter(records).into_iter().rev()
    }

    /// The node that has these keys.
    pub fn find_node(&self, keys: &NodePublic) -> Option<NodeId> {
        self.nodes().iter().position(|node| node.keys == *keys).map(|id| NodeId(id as u16))
    }

    /// The sensor that has this key.
    pub fn find_sensor(&self, key: &SensorPublic) -> Option<SensorId> {
        self.sensors().iter().position(|sensor| sensor.key == *key).map(|id| SensorId(id as u32))
    }

    /// The sensor that has this id or this name. If one has it for its id and another for its name, it fails with both.
    /// An id may have a `+` before it, to tell it from a name.
    pub fn sensor_called(&self, text: &str) -> std::result::Result<Option<SensorId>, [SensorId; 2]> {
        let by_id = text.parse().ok().map(SensorId).filter(|id| self.sensor(*id).is_some());
        let by_name = self.sensors().iter().position(|it| it.name == text).map(|id| SensorId(id as u32));
        match by_id.zip(by_name) {
            Some((id, named)) if id != named => Err([id, named]),
            _ => Ok(by_id.or(by_name)),
        }
    }

    /// Whether `signature` is the sum of exactly these signers' votes. One signer is enough here.
    pub fn check_votes(&self, signers: &Signers, message: &[u8], signature: &VoteSignature) -> bool {
        self.vote_keys.check(signers, message, signature)
    }

    /// Whether this node signed the message.
    pub fn check_node(&self, node: NodeId, message: &[u8], signature: &NodeSignature) -> bool {
        self.node_key(node)
            .and_then(|key| Claim::new(key, message, &signature.0))
            .is_some_and(|claim| claim.holds())
    }

    /// Makes the first check of each sensor's entries as cheap as later ones.
    pub fn prepare_sensor_keys(&self) {
        ed25519::prepare(&self.sensor_keys);
    }

    /// Whether this epoch may log every entry: it is signed by an active sensor, or is the order to end the epoch.
    /// Officers sign sheets of statements and nothing else, and nobody else signs those.
    pub fn check_entries(&self, entries: &[Entry]) -> bool {
        let is_order = |entry| Order::of(entry).is_some_and(|it| it.verify(self, Purpose::Enact).is_ok());
        let of_sensors = entries.iter().filter(|entry| entry.is_of_sensor());
        // Each order costs a pairing, so copies are checked once.
        let others = BTreeSet::from_iter(entries.iter().filter(|entry| !entry.is_of_sensor()));
        let key = |entry: &Entry| {
            let at = entry.sensor().index();
            (*self.are_officers.get(at)? == Some(entry.is_sheet())).then(|| &self.sensor_keys[at])
        };
        self.check_signatures(of_sensors.map(|entry| (entry, key(entry)))) && others.into_iter().all(is_order)
    }

    /// Whether the entries of the log from index `first` on bear their sensors' signatures, each under the key that
    /// held at its index. Marks and orders rest on the seal.
    pub fn check_logged(&self, first: u64, entries: &[Entry]) -> bool {
        self.check_at((0..).map(|offset| first.saturating_add(offset)).zip(entries))
    }

    /// The same for entries at any indices.
    pub fn check_at<'a>(&self, entries: impl Iterator<Item = (u64, &'a Entry)>) -> bool {
        let of_sensors = entries.filter(|(_, entry)| entry.is_of_sensor());
        self.check_signatures(of_sensors.map(|(index, entry)| {
            let (id, present) = (entry.sensor(), self.sensor_key(entry.sensor()));
            let ended = self.past.epoch_at(index);
            (entry, ended.map_or(present, |ended| self.past.sensor_key(&ended.params, id, present)))
        }))
    }

    /// Whether it bears the signature of a key that its sensor has had before, and so may be in the log.
    pub fn has_retired_signature(&self, entry: &Entry) -> bool {
        self.past.keys_of(entry.sensor()).any(|key| self.check_signatures([(entry, Some(key))].into_iter()))
    }

    /// Whether each holds readings, under the present key of an active sensor.
    pub fn check_unsealed(&self, all: &[Unsealed]) -> bool {
        let messages = Vec::from_iter(all.iter().map(|it| it.message(&self.params.network)));
        let claims = all.iter().zip(&messages).map(|(it, message)| {
            let key = self.sensor_key(it.entry().sensor()).filter(|_| it.entry().has_readings())?;
            self.sensor(it.entry().sensor()).filter(|record| !record.officer)?;
            Claim::new(key, message, &it.entry().signature())
        });
        claims.collect::<Option<_>>().is_some_and(ed25519::all_hold)
    }

    fn check_signatures<'a>(
        &self,
        entries: impl Iterator<Item = (&'a Entry, Option<&'a ed25519::Key>)>,
    ) -> bool {
        let prefix = entry::message(&self.params.network, &[]);
        let mut claims = Vec::with_capacity(entries.size_hint().1.unwrap_or(0));
        for (entry, key) in entries {
            let message = [&prefix, entry.payload_bytes()];
            match key.and_then(|key| Claim::of_parts(key, message, &entry.signature())) {
                Some(claim) => claims.push(claim),
                None => return false,
            }
        }
        ed25519::all_hold(claims)
    }

    /// The key of an active sensor.
    pub(crate) fn sensor_key(&self, id: SensorId) -> Option<&ed25519::Key> {
        self.sensor(id)?.is_active().then(|| &self.sensor_keys[id.index()])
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

impl Roster {
    /// Whether an active sensor has [signed this question](crate::SensorSecret::sign_question).
    pub fn check_question(&self, sensor: SensorId, up_to: u64, signature: &[u8; 64]) -> bool {
        let message = keys::question(&self.params().network, sensor, up_to);
        let claim = self.sensor_key(sensor).and_then(|key| Claim::new(key, &message, signature));
        claim.is_some_and(|claim| all_hold(vec![claim]))
    }
}

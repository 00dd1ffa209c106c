//! Who sent a datagram: `version and sender (u16: 4 and 12 bits) | tag (16 bytes) | encrypted payload`.
//!
//! Each pair of nodes derives the keys of `cipher` for each direction from the roster, so there is no handshake, and a
//! datagram cannot be reflected, passed to a third node or carried into another network. It can be replayed: payloads must
//! bear that.
//!
//! A node of the first roster signs as its place there, and a later one as 12 bits of its key. So a node can be reached
//! whichever roster it has. Several may sign alike, and the tag tells them apart.
//!
//! The version says how payloads are encoded and what they mean. The rest of this module must stay the same in all
//! versions, so that a node can tell a peer that runs another from a stranger who says so.

use std::cell::OnceCell;
use std::sync::Arc;

use tidewatch_proof::{Directory, NodeId, NodePublic, NodeSecret, Params, Roster};

use crate::Rejected;
use crate::wire::cipher::{OneWay, TAG_BYTES};
use crate::wire::envelope::is_timeless;

/// What goes before the engine's payload in a frame's datagram.
pub(crate) const PING_BYTES: usize = 14;

/// What a datagram holds beyond its payload.
pub const OVERHEAD_BYTES: usize = 2 + TAG_BYTES;

/// The version of the wire. Nodes of different versions do not work together. Version 0 stands for all programs from
/// before there were versions.
pub const VERSION: u8 = 4;

const SENDER_BITS: u32 = 12;
const _: () = assert!(Params::NODES_MAX <= 1 << SENDER_BITS);

/// One node's keys to all its peers. Each is derived when it is first needed.
pub struct Links {
    /// Those of the first epoch.
    params: Params,
    directory: Arc<Directory>,
    /// Each peer's number, after what it signs as. They are sorted.
    senders: Vec<(NodeId, NodeId)>,
    me: Name,
    version: u8,
    secret: NodeSecret,
    keys: Vec<OnceCell<LinkKeys>>,
}

/// What a node is called in all epochs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Name {
    Founder(NodeId),
    Later([u8; 32]),
}

impl Name {
    fn of(directory: &Directory, number: Option<NodeId>, keys: &NodePublic) -> Self {
        number.filter(|&number| directory.is_founder(number)).map_or(Self::Later(keys.key), Self::Founder)
    }

    fn sender(self) -> NodeId {
        match self {
            Self::Founder(place) => place,
            Self::Later([a, b, ..]) => version_and_sender([a, b]).1,
        }
    }

    fn bytes(self) -> Vec<u8> {
        match self {
            Self::Founder(place) => place.0.to_le_bytes().into(),
            Self::Later(key) => key.into(),
        }
    }
}

#[derive(Clone, Copy)]
struct LinkKeys {
    outward: OneWay,
    inward: OneWay,
    /// What the inward key of each version is derived from.
    inward_root: [u8; 32],
}

impl Links {
    /// The links of the node that holds `secret`, which need not be in the roster yet.
    pub fn new(roster: &Roster, secret: NodeSecret) -> Self {
        let (directory, keys) = (roster.directory(), secret.public());
        let mut links = Self {
            params: Params { seated_in: 1, ..roster.params() },
            directory: Arc::default(),
            senders: Vec::new(),
            me: Name::of(directory, directory.find(&keys), &keys),
            version: VERSION,
            secret,
            keys: Vec::new(),
        };
        links.set_directory(directory.clone());
        links
    }

    /// The same in another version than this program's.
    pub fn in_version(self, version: u8) -> Self {
        Self { version, keys: vec![OnceCell::new(); self.keys.len()], ..self }
    }

    /// Numbers peers as this directory does from now on.
    pub fn set_directory(&mut self, directory: Arc<Directory>) {
        let pairs = self.directory.peers().iter().zip(directory.peers());
        self.keys.truncate(pairs.take_while(|(old, new)| old.record.keys == new.record.keys).count());
        self.keys.resize(directory.peers().len(), OnceCell::new());
        let names = directory
            .iter()
            .map(|(number, peer)| (Name::of(&directory, Some(number), &peer.record.keys), number));
        self.senders = names
            .filter(|(name, _)| *name != self.me)
            .map(|(name, number)| (name.sender(), number))
            .collect();
        self.senders.sort_unstable();
        self.directory = directory;
    }

    /// Appends the datagram that carries `payload` to `to`, which must be in the directory.
    pub fn wrap(&self, to: NodeId, payload: &[u8], datagram: &mut Vec<u8>) {
        datagram
            .extend_from_slice(&(u16::from(self.version) << SENDER_BITS | self.me.sender().0).to_le_bytes());
        self.keys(to).outward.seal(payload, datagram);
    }

    /// The sender and payload of a datagram, if a peer made it for this node. Only a letter or a challenge may be of another version.
    pub fn unwrap<'a>(
        &self,
        datagram: &[u8],
        payload: &'a mut Vec<u8>,
    ) -> Result<(NodeId, &'a [u8]), Rejected> {
        let (from, rest) = datagram.split_first_chunk().ok_or(Rejected::Malformed)?;
        let (claimed, sealed) = rest.split_first_chunk().ok_or(Rejected::Malformed)?;
        let (version, from) = version_and_sender(*from);
        if sealed.len() > crate::PAYLOAD_BYTES_MAX + super::envelope::OVERHEAD_BYTES + PING_BYTES {
            return Err(Rejected::Malformed);
        }
        let has_tagged = |&peer: &NodeId| {
            let keys = self.keys(peer);
            let key =
                if version == self.version { &keys.inward } else { &OneWay::new(keys.inward_root, version) };
            key.open(claimed, sealed, payload)
        };
        let namesakes = self.senders[self.senders.partition_point(|&(sender, _)| sender < from)..].iter();
        let namesakes = namesakes.take_while(|&&(sender, _)| sender == from);
        let from = namesakes.map(|&(_, peer)| peer).find(has_tagged).ok_or(Rejected::Unauthentic)?;
        if version != self.version && !is_timeless(payload) {
            return Err(Rejected::OtherVersion(from, version));
        }
        Ok((from, payload))
    }

    fn keys(&self, number: NodeId) -> &LinkKeys {
        self.keys[number.index()].get_or_init(|| {
            let keys = &self.directory.peers()[number.index()].record.keys;
            let (shared, peer) =
                (self.secret.shared_secret(keys), Name::of(&self.directory, Some(number), keys));
            let root = |from: Name, to: Name| {
                let material = [&shared[..], &from.bytes(), &to.bytes()].concat();
                blake3::derive_key("tidewatch/1/link", &self.params.message("link", &material))
            };
            let inward_root = root(peer, self.me);
            LinkKeys {
                outward: OneWay::new(root(self.me, peer), self.version),
                inward: OneWay::new(inward_root, self.version),
                inward_root,
            }
        })
    }
}

/// What forwarding needs of a node's keys to its peers. A simulator can put something cheaper in their place.
pub trait Keyring {
    /// As [`Links::wrap`].
    fn wrap(&self, to: NodeId, payload: &[u8], datagram: &mut Vec<u8>);
    /// As [`Links::unwrap`].
    fn open<'a>(&self, datagram: &[u8], payload: &'a mut Vec<u8>) -> Result<(NodeId, &'a [u8]), Rejected>;
    /// A short tag that shows a peer that these bytes are from this node. They must be no valid payload.
    fn outward_code(&self, to: NodeId, bytes: &[u8]) -> u32;
    /// The code that a peer makes for this node.
    fn inward_code(&self, from: NodeId, bytes: &[u8]) -> u32;
}

impl Keyring for Links {
    fn wrap(&self, to: NodeId, payload: &[u8], datagram: &mut Vec<u8>) {
        Links::wrap(self, to, payload, datagram);
    }

    fn open<'a>(&self, datagram: &[u8], payload: &'a mut Vec<u8>) -> Result<(NodeId, &'a [u8]), Rejected> {
        self.unwrap(datagram, payload)
    }

    fn outward_code(&self, to: NodeId, bytes: &[u8]) -> u32 {
        self.keys(to).outward.code(bytes)
    }

    fn inward_code(&self, from: NodeId, bytes: &[u8]) -> u32 {
        self.keys(from).inward.code(bytes)
    }
}

/// Whom a datagram names as its sender. Until [`Links::unwrap`] has opened it, that is anyone's word.
/// Most junk claims a version that is yet to come, and names nobody.
pub fn claimed_sender(datagram: &[u8]) -> Option<NodeId> {
    let (version, sender) = version_and_sender(*datagram.first_chunk()?);
    (version <= VERSION).then_some(sender)
}

fn version_and_sender(bytes: [u8; 2]) -> (u8, NodeId) {
    let both = u16::from_le_bytes(bytes);
    ((both >> SENDER_BITS) as u8, NodeId(both % (1 << SENDER_BITS)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidewatch_proof::{NodeRecord, Valley};

    use super::*;

    fn links(name: &str, me: u16) -> Links {
        let valley = Valley::with([1; 32], 4, 1, |file| file.name = name.into()).unwrap();
        Links::new(&valley.roster, valley.nodes[usize::from(me)].clone())
    }

    #[test]
    fn a_datagram_opens_only_unchanged_and_where_it_was_sent() {
        [&b"hello"[..], &[7; 257], &[7; 1001]].into_iter().for_each(check_that_it_opens_only_so);
    }

    fn check_that_it_opens_only_so(payload: &[u8]) {
        let mut datagram = Vec::new();
        links("here", 0).wrap(NodeId(1), payload, &mut datagram);
        let receiver = links("here", 1);
        assert_eq!(receiver.unwrap(&datagram, &mut Vec::new()), Ok((NodeId(0), payload)));
        assert_eq!(links("here", 2).unwrap(&datagram, &mut Vec::new()), Err(Rejected::Unauthentic));
        assert_eq!(links("there", 1).unwrap(&datagram, &mut Vec::new()), Err(Rejected::Unauthentic));
        for at in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[at] ^= 2;
            assert!(receiver.unwrap(&changed, &mut Vec::new()).is_err());
            assert!(receiver.unwrap(&datagram[..at], &mut Vec::new()).is_err());
        }
        let reflected = [&[1], &datagram[1..]].concat();
        assert_eq!(links("here", 0).unwrap(&reflected, &mut Vec::new()), Err(Rejected::Unauthentic));
    }

    #[test]
    #[should_panic(expected = "the thief reads it")]
    fn known_issue_a_key_that_is_stolen_later_opens_no_recorded_datagram() {
        let mut recorded = Vec::new();
        links("here", 0).wrap(NodeId(1), b"hello", &mut recorded);
        assert!(links("here", 1).unwrap(&recorded, &mut Vec::new()).is_err(), "the thief reads it");
    }

    #[test]
    fn payloads_that_differ_in_one_bit_share_no_key_stream() {
        let (mut payload, mut seen) = ([0; 1_000], BTreeSet::new());
        for (to, last) in [(1, 0), (1, 1), (2, 0)] {
            let mut datagram = Vec::new();
            payload[999] = last;
            links("here", 0).wrap(NodeId(to), &payload, &mut datagram);
            assert_eq!(datagram.len(), OVERHEAD_BYTES + payload.len());
            assert!(datagram.windows(8).all(|bytes| seen.insert(bytes.to_vec())));
        }
    }

    #[test]
    fn a_newcomer_is_told_from_a_founder_that_signs_alike() {
        let Valley { roster, nodes, .. } = Valley::new([1; 32], 4, 1).unwrap();
        let secrets = (4..).map(|id| Valley::node_secret(&[2; 32], NodeId(id)));
        let sender = |secret: &NodeSecret| Name::Later(secret.public().key).sender();
        let secret = secrets.into_iter().find(|secret| (1..4).contains(&sender(secret).0)).unwrap();
        let founder = sender(&secret);
        let datagrams = [&secret, &nodes[founder.index()]].map(|secret| {
            let mut datagram = Vec::new();
            Links::new(&roster, secret.clone()).wrap(NodeId(0), b"hello", &mut datagram);
            datagram
        });
        let mut receiver = Links::new(&roster, nodes[0].clone());
        assert_eq!(receiver.unwrap(&datagrams[0], &mut Vec::new()), Err(Rejected::Unauthentic));

        let mut directory = Directory::clone(roster.directory());
        directory.expect(&[NodeRecord { keys: secret.public(), ..roster.nodes()[0].clone() }]);
        receiver.set_directory(directory.into());
        assert_eq!(
            datagrams.map(|datagram| receiver.unwrap(&datagram, &mut Vec::new()).unwrap().0),
            [NodeId(4), founder]
        );
    }

    #[test]
    fn only_a_peer_can_say_that_it_runs_another_version() {
        let receiver = links("here", 1);
        let root = receiver.keys(NodeId(2)).inward_root;
        for (made_in, claimed) in (0..16).flat_map(|made_in| (0..16).map(move |claimed| (made_in, claimed))) {
            let mut datagram = vec![2, claimed << 4];
            OneWay::new(root, made_in).seal(b"hello", &mut datagram);
            assert_eq!(datagram.ends_with(b"hello"), made_in < 3);
            let expected = match claimed {
                _ if claimed != made_in => Err(Rejected::Unauthentic),
                VERSION => Ok((NodeId(2), &b"hello"[..])),
                _ => Err(Rejected::OtherVersion(NodeId(2), claimed)),
            };
            assert_eq!(receiver.unwrap(&datagram, &mut Vec::new()), expected);
        }
    }
}

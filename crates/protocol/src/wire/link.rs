//! Who sent a datagram: `version and sender (u16: 4 and 12 bits) | tag (16 bytes) | payload`.
//!
//! The tag is a keyed BLAKE3 hash of the payload. Each pair of nodes derives one key for each
//! direction from the roster, so there is no handshake, and a datagram cannot be reflected, passed
//! to a third node or carried into another network. It can be replayed: payloads must bear that.
//!
//! A node of the first roster signs as its place there, and a later one as 12 bits of its key. So a node can be reached
//! whichever roster it has. Several may sign alike, and the tag tells them apart.
//!
//! The version says how payloads are encoded and what they mean. The rest of this module must stay the same in all
//! versions, so that a node can tell a peer that runs another from a stranger who says so.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use tidewatch_proof::{Directory, NodeId, NodePublic, NodeSecret, Params, Roster};

use crate::Rejected;

/// What a datagram holds beyond its payload.
pub const OVERHEAD_BYTES: usize = 2 + TAG_BYTES;

/// The version of the wire. Nodes of different versions do not work together. Version 0 stands for all programs from
/// before there were versions.
pub const VERSION: u8 = 3;

const TAG_BYTES: usize = 16;
const SENDER_BITS: u32 = 12;
const _: () = assert!(Params::NODES_MAX <= 1 << SENDER_BITS);

/// One node's keys to all its peers. Each is derived when it is first needed.
pub struct Links {
    /// Those of the first epoch.
    params: Params,
    directory: Arc<Directory>,
    /// Each peer's number, after what it signs as.
    senders: BTreeSet<(NodeId, NodeId)>,
    me: Name,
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
    outward: [u8; 32],
    inward: [u8; 32],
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
            senders: BTreeSet::new(),
            me: Name::of(directory, directory.find(&keys), &keys),
            secret,
            keys: Vec::new(),
        };
        links.set_directory(directory.clone());
        links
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
        self.directory = directory;
    }

    /// Appends the datagram that carries `payload` to `to`, which must be in the directory.
    pub fn wrap(&self, to: NodeId, payload: &[u8], datagram: &mut Vec<u8>) {
        datagram.extend_from_slice(&(u16::from(VERSION) << SENDER_BITS | self.me.sender().0).to_le_bytes());
        datagram.extend_from_slice(&tag(&self.keys(to).outward, payload).to_le_bytes());
        datagram.extend_from_slice(payload);
    }

    /// The sender and payload of a datagram, if a peer made it for this node, in this version.
    pub fn unwrap<'a>(&self, datagram: &'a [u8]) -> Result<(NodeId, &'a [u8]), Rejected> {
        let (from, rest) = datagram.split_first_chunk().ok_or(Rejected::Malformed)?;
        let (claimed, payload) = rest.split_first_chunk().ok_or(Rejected::Malformed)?;
        let (version, from) = version_and_sender(*from);
        if payload.len() > crate::PAYLOAD_BYTES_MAX + super::envelope::OVERHEAD_BYTES {
            return Err(Rejected::Malformed);
        }
        let has_tagged = |&peer: &NodeId| {
            let keys = self.keys(peer);
            let key =
                if version == VERSION { keys.inward } else { key_of_version(keys.inward_root, version) };
            // Compared as one integer, so that timing does not tell how many bytes were right.
            tag(&key, payload) == u128::from_le_bytes(*claimed)
        };
        let namesakes = self.senders.range((from, NodeId(0))..=(from, NodeId(u16::MAX)));
        let from = namesakes.map(|&(_, peer)| peer).find(has_tagged).ok_or(Rejected::Unauthentic)?;
        if version != VERSION {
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
                outward: key_of_version(root(self.me, peer), VERSION),
                inward: key_of_version(inward_root, VERSION),
                inward_root,
            }
        })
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

/// Each version has its own key, so nobody can pass a datagram off as one of another.
fn key_of_version(root: [u8; 32], version: u8) -> [u8; 32] {
    match version {
        0 => root,
        _ => blake3::derive_key("tidewatch/1/link-version", &[&root[..], &[version]].concat()),
    }
}

fn tag(key: &[u8; 32], payload: &[u8]) -> u128 {
    let mut tag = [0; TAG_BYTES];
    tag.copy_from_slice(&blake3::keyed_hash(key, payload).as_bytes()[..TAG_BYTES]);
    u128::from_le_bytes(tag)
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{NodeRecord, Valley};

    use super::*;

    fn links(name: &str, me: u16) -> Links {
        let valley = Valley::with([1; 32], 4, 1, |file| file.name = name.into()).unwrap();
        Links::new(&valley.roster, valley.nodes[usize::from(me)].clone())
    }

    #[test]
    fn a_datagram_opens_only_unchanged_and_where_it_was_sent() {
        let mut datagram = Vec::new();
        links("here", 0).wrap(NodeId(1), b"hello", &mut datagram);
        let receiver = links("here", 1);
        assert_eq!(receiver.unwrap(&datagram), Ok((NodeId(0), &b"hello"[..])));
        assert_eq!(links("here", 2).unwrap(&datagram), Err(Rejected::Unauthentic));
        assert_eq!(links("there", 1).unwrap(&datagram), Err(Rejected::Unauthentic));
        for at in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[at] ^= 2;
            assert!(receiver.unwrap(&changed).is_err());
            assert!(receiver.unwrap(&datagram[..at]).is_err());
        }
        let reflected = [&[1], &datagram[1..]].concat();
        assert_eq!(links("here", 0).unwrap(&reflected), Err(Rejected::Unauthentic));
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
        assert_eq!(receiver.unwrap(&datagrams[0]), Err(Rejected::Unauthentic));

        let mut directory = Directory::clone(roster.directory());
        directory.expect(&[NodeRecord { keys: secret.public(), ..roster.nodes()[0].clone() }]);
        receiver.set_directory(directory.into());
        assert_eq!(datagrams.map(|datagram| receiver.unwrap(&datagram).unwrap().0), [NodeId(4), founder]);
    }

    #[test]
    fn only_a_peer_can_say_that_it_runs_another_version() {
        let receiver = links("here", 1);
        let root = receiver.keys(NodeId(2)).inward_root;
        for (made_in, claimed) in (0..16).flat_map(|made_in| (0..16).map(move |claimed| (made_in, claimed))) {
            let tag = tag(&key_of_version(root, made_in), b"hello").to_le_bytes();
            let expected = match claimed {
                _ if claimed != made_in => Err(Rejected::Unauthentic),
                VERSION => Ok((NodeId(2), &b"hello"[..])),
                _ => Err(Rejected::OtherVersion(NodeId(2), claimed)),
            };
            assert_eq!(receiver.unwrap(&[&[2, claimed << 4], &tag[..], b"hello"].concat()), expected);
        }
    }
}

//! Who sent a datagram: `version and sender (u16: 4 and 12 bits) | tag (16 bytes) | payload`.
//!
//! The tag is a keyed BLAKE3 hash of the payload. Each pair of nodes derives one key for each
//! direction from the roster, so there is no handshake, and a datagram cannot be reflected, passed
//! to a third node or carried into another network or epoch. It can be replayed: payloads must bear that.
//!
//! The version says how payloads are encoded and what they mean. The rest of this module must stay the same in all
//! versions, so that a node can tell a peer that runs another from a stranger who says so.

use std::sync::Arc;

use tidewatch_proof::{NodeId, NodeSecret, Params, Roster};

use crate::Rejected;

/// What a datagram holds beyond its payload.
pub const OVERHEAD_BYTES: usize = 2 + TAG_BYTES;

/// The version of the wire. Nodes of different versions do not work together. Version 0 stands for all programs from
/// before there were versions.
pub const VERSION: u8 = 2;

const TAG_BYTES: usize = 16;
const SENDER_BITS: u32 = 12;
const _: () = assert!(Params::NODES_MAX <= 1 << SENDER_BITS);

/// One node's keys to all its peers. Each is derived when it is first needed.
pub struct Links {
    roster: Arc<Roster>,
    me: NodeId,
    secret: NodeSecret,
    keys: Vec<Option<LinkKeys>>,
}

#[derive(Clone, Copy)]
struct LinkKeys {
    outward: [u8; 32],
    inward: [u8; 32],
    /// What the inward key of each version is derived from.
    inward_root: [u8; 32],
}

impl Links {
    /// The links of node `me`, which holds `secret`.
    pub fn new(roster: Arc<Roster>, me: NodeId, secret: NodeSecret) -> Self {
        let keys = vec![None; roster.params().nodes];
        Self { roster, me, secret, keys }
    }

    /// Appends the datagram that carries `payload` to `to`, which must be in the roster.
    pub fn wrap(&mut self, to: NodeId, payload: &[u8], datagram: &mut Vec<u8>) {
        datagram.extend_from_slice(&(u16::from(VERSION) << SENDER_BITS | self.me.0).to_le_bytes());
        datagram.extend_from_slice(&tag(&self.keys(to).outward, payload).to_le_bytes());
        datagram.extend_from_slice(payload);
    }

    /// The sender and payload of a datagram, if a peer made it for this node, in this version.
    pub fn unwrap<'a>(&mut self, datagram: &'a [u8]) -> Result<(NodeId, &'a [u8]), Rejected> {
        let (from, rest) = datagram.split_first_chunk().ok_or(Rejected::Malformed)?;
        let (claimed, payload) = rest.split_first_chunk().ok_or(Rejected::Malformed)?;
        let (version, from) = version_and_sender(*from);
        if payload.len() > crate::PAYLOAD_BYTES_MAX {
            return Err(Rejected::Malformed);
        }
        if from == self.me || from.index() >= self.keys.len() {
            return Err(Rejected::Unauthentic);
        }
        let keys = self.keys(from);
        let key = if version == VERSION { keys.inward } else { key_of_version(keys.inward_root, version) };
        // Compared as one integer, so that timing does not tell how many bytes were right.
        if tag(&key, payload) != u128::from_le_bytes(*claimed) {
            return Err(Rejected::Unauthentic);
        }
        if version != VERSION {
            return Err(Rejected::OtherVersion(from, version));
        }
        Ok((from, payload))
    }

    fn keys(&mut self, peer: NodeId) -> &LinkKeys {
        self.keys[peer.index()].get_or_insert_with(|| {
            let shared = self.secret.shared_secret(&self.roster, peer);
            let params = self.roster.params();
            let root = |from: NodeId, to: NodeId| {
                let material = [&shared[..], &from.0.to_le_bytes(), &to.0.to_le_bytes()].concat();
                blake3::derive_key("tidewatch/1/link", &params.message("link", &material))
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
    use tidewatch_proof::Valley;

    use super::*;

    fn links(name: &str, me: u16) -> Links {
        links_in_epoch(name, 1, me)
    }

    fn links_in_epoch(name: &str, epoch: u32, me: u16) -> Links {
        let valley =
            Valley::with([1; 32], 4, 1, |file| (file.name, file.epoch) = (name.into(), epoch)).unwrap();
        Links::new(Arc::new(valley.roster), NodeId(me), valley.nodes[usize::from(me)].clone())
    }

    #[test]
    fn a_datagram_opens_only_unchanged_and_where_it_was_sent() {
        let mut datagram = Vec::new();
        links("here", 0).wrap(NodeId(1), b"hello", &mut datagram);
        let mut receiver = links("here", 1);
        assert_eq!(receiver.unwrap(&datagram), Ok((NodeId(0), &b"hello"[..])));
        assert_eq!(links("here", 2).unwrap(&datagram), Err(Rejected::Unauthentic));
        assert_eq!(links("there", 1).unwrap(&datagram), Err(Rejected::Unauthentic));
        // Its votes would be forgeries there, and get their correct sender banned.
        assert_eq!(links_in_epoch("here", 2, 1).unwrap(&datagram), Err(Rejected::Unauthentic));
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
    fn only_a_peer_can_say_that_it_runs_another_version() {
        let mut receiver = links("here", 1);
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

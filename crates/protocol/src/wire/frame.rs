//! What relays pass on, and what nodes say to each other about routes.
//!
//! ```text
//! frame = 0xffff | hops u8 | next hop u8 | source u16 | hops × (node u16 | counter u16 | code u32) | datagram
//! ```
//!
//! The last hop is the receiver, and the [datagram](crate::link) is the source's own for it. Nodes have their numbers in the
//! directory. Each code is made with the key that the source shares with that hop. It covers the whole counter, of which the
//! frame has only the low bits, and the route and the datagram's length and tag. So no relay can change a frame but to spoil it.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::NodeId;

use crate::Rejected;
use crate::wire::link::PING_BYTES;
use crate::wire::{PAYLOAD_BYTES_MAX, envelope, link};

/// The most hops of a route, with which a frame just fits the 1,500 bytes of an Ethernet's IPv4 packet.
pub(crate) const HOPS_MAX: usize = 30;

/// The most that a frame holds.
pub const FRAME_BYTES_MAX: usize = HEAD_BYTES
    + HOPS_MAX * HOP_BYTES
    + link::OVERHEAD_BYTES
    + PING_BYTES
    + envelope::OVERHEAD_BYTES
    + PAYLOAD_BYTES_MAX;

/// A map covers so many numbers of the directory, which are its last. That is twice the largest roster.
pub(crate) const MAP_NODES_MAX: usize = 8192;

/// The first byte of a payload that is a [`Note`], sent straight to its receiver.
pub(crate) const DIRECT: u8 = 0x7b;
/// The first byte of the payload in a frame: a [`Note`], and then the engine's payload, if any. So no relay can unpack a
/// frame, and pass its datagram off as a sign that the two ends hear each other.
pub(crate) const RELAYED: u8 = 0x7a;
/// The first byte of what a code covers, which no payload begins with.
const CODED: u8 = 0x79;

/// No version of the wire begins a datagram so.
const MAGIC: [u8; 2] = [0xff; 2];
const HEAD_BYTES: usize = 6;
const NEXT_AT: usize = 3;
const HOP_BYTES: usize = 8;

/// Whether a datagram is a frame.
pub fn is_frame(datagram: &[u8]) -> bool {
    datagram.starts_with(&MAGIC)
}

/// The node that a frame says it is from.
pub fn frame_source(frame: &[u8]) -> Option<NodeId> {
    Frame::read(frame).ok().map(|frame| frame.source)
}

/// What one node says to another about the way between them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Note {
    /// It is as long as a ping, so that no relay can tell which frames are trials.
    Nothing([u8; PING_BYTES - 2]),
    /// It asks for a pong by the way that it came.
    Ping {
        stamp: u64,
        /// The digest of the receiver's map as the sender has it.
        map: u32,
    },
    Pong {
        stamp: u64,
        /// The highest counter that the sender has taken from the receiver.
        counter: u64,
        /// The sender's map, if the ping had another.
        map: Option<Map>,
    },
}

impl Note {
    pub(crate) const NOTHING: Self = Self::Nothing([0; _]);
}

/// The peers that a node says it hears directly: a bit for each number from `8 × skipped_bytes` on.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Map {
    skipped_bytes: u16,
    bits: Vec<u8>,
}

impl Map {
    pub(crate) fn new(peers: usize, is_heard: impl Fn(NodeId) -> bool) -> Self {
        let bytes = peers.div_ceil(8);
        let skipped_bytes = bytes.saturating_sub(MAP_NODES_MAX / 8);
        let byte = |at: usize| {
            let bits = (0..8).filter(|bit| 8 * at + bit < peers && is_heard(NodeId((8 * at + bit) as u16)));
            bits.fold(0, |byte, bit| byte | 1 << bit)
        };
        Self { skipped_bytes: skipped_bytes as u16, bits: (skipped_bytes..bytes).map(byte).collect() }
    }

    /// The bits of the eight nodes from `8 × at` on.
    pub(crate) fn byte(&self, at: usize) -> u8 {
        at.checked_sub(self.skipped_bytes.into()).and_then(|at| self.bits.get(at)).copied().unwrap_or(0)
    }

    pub(crate) fn has(&self, node: NodeId) -> bool {
        self.byte(node.index() / 8) >> (node.0 % 8) & 1 == 1
    }

    pub(crate) fn digest(&self) -> u32 {
        let hash =
            blake3::Hasher::new().update(&self.skipped_bytes.to_le_bytes()).update(&self.bits).finalize();
        u32::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
    }
}

/// A node on a frame's route.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hop {
    pub(crate) node: NodeId,
    pub(crate) counter: u16,
    pub(crate) code: u32,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Frame<'a> {
    pub(crate) source: NodeId,
    pub(crate) hops: Vec<Hop>,
    /// The place of the hop that it is on its way to.
    pub(crate) next: usize,
    pub(crate) datagram: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Refuses a route that visits a node twice.
    pub(crate) fn read(mut bytes: &'a [u8]) -> Result<Self, Rejected> {
        let is_too_long = bytes.len() > FRAME_BYTES_MAX;
        let (magic, count, next, source) =
            <([u8; 2], u8, u8, NodeId)>::deserialize(&mut bytes).map_err(|_| Rejected::Malformed)?;
        if is_too_long || magic != MAGIC || next >= count || !(2..=HOPS_MAX).contains(&count.into()) {
            return Err(Rejected::Malformed);
        }
        let mut hops = Vec::<Hop>::with_capacity(count.into());
        for _ in 0..count {
            let is_new =
                |hop: &Hop| hop.node != source && hops.iter().all(|earlier| earlier.node != hop.node);
            hops.push(Hop::deserialize(&mut bytes).ok().filter(is_new).ok_or(Rejected::Malformed)?);
        }
        let is_whole = bytes.len() > link::OVERHEAD_BYTES;
        is_whole
            .then_some(Self { source, hops, next: next.into(), datagram: bytes })
            .ok_or(Rejected::Malformed)
    }

    pub(crate) fn write(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(HEAD_BYTES + self.hops.len() * HOP_BYTES + self.datagram.len());
        let head = (MAGIC, self.hops.len() as u8, self.next as u8, self.source).serialize(&mut bytes);
        head.and_then(|()| self.hops.iter().try_for_each(|hop| hop.serialize(&mut bytes)))
            .expect("a vector takes any write");
        bytes.extend_from_slice(self.datagram);
        bytes
    }

    /// A frame's bytes, on their way to another of its hops.
    pub(crate) fn passed_on(bytes: &[u8], next: usize) -> Vec<u8> {
        let mut bytes = bytes.to_vec();
        bytes[NEXT_AT] = next as u8;
        bytes
    }

    /// What the code of a hop with this counter covers.
    pub(crate) fn coded(&self, counter: u64) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(64 + 2 * self.hops.len());
        bytes.push(CODED);
        bytes.extend(counter.to_le_bytes());
        bytes.extend((self.datagram.len() as u16).to_le_bytes());
        bytes.extend(&self.datagram[..link::OVERHEAD_BYTES]);
        bytes.extend(self.hops.iter().flat_map(|hop| hop.node.0.to_le_bytes()));
        bytes
    }

    /// The relays from its receiver back to its source.
    pub(crate) fn way_back(&self) -> Vec<NodeId> {
        self.hops.iter().rev().skip(1).map(|hop| hop.node).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::wire::encode;

    #[test]
    fn the_largest_frame_fits_an_ethernet_and_the_largest_pong_a_payload() {
        assert_eq!(encode(&(RELAYED, Note::Ping { stamp: 0, map: 0 })).len(), PING_BYTES);
        const { assert!(FRAME_BYTES_MAX + 28 <= 1500) };
        let map = Map::new(30_000, |_| true);
        assert!(map.has(NodeId(29_999)) && map.has(NodeId(22_000)) && !map.has(NodeId(21_000)));
        assert!(
            encode(&(RELAYED, Note::Pong { stamp: 0, counter: 0, map: Some(map) })).len() < PAYLOAD_BYTES_MAX
        );
    }

    #[test]
    fn a_frame_that_is_read_is_written_back_the_same_and_visits_no_node_twice() {
        let (mut rng, mut read) = (ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..20_000 {
            let hop = |rng: &mut ChaCha8Rng| Hop {
                node: NodeId(rng.random_range(0..200)),
                counter: rng.random(),
                code: rng.random(),
            };
            let hops = Vec::from_iter((0..rng.random_range(0..34)).map(|_| hop(&mut rng)));
            let frame = Frame { source: NodeId(0), next: rng.random_range(0..9), hops, datagram: &[7; 40] };
            let mut bytes = frame.write();
            let at = rng.random_range(0..bytes.len());
            match rng.random_range(0..3) {
                0 => bytes[at] = rng.random(),
                1 => bytes.truncate(at),
                _ => {}
            }
            if let Ok(frame) = Frame::read(&bytes) {
                let nodes = frame.hops.iter().map(|hop| hop.node).chain([frame.source]);
                assert_eq!(std::collections::BTreeSet::from_iter(nodes).len(), frame.hops.len() + 1);
                assert!(frame.next < frame.hops.len() && !frame.coded(0).is_empty());
                assert_eq!(frame.write(), bytes);
                read += 1;
            }
        }
        assert!(read > 2000, "{read}");
    }
}

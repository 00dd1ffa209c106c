//! The few numbers that all of a valley's nodes must agree on.

use crate::{Hash, Round, SensorId};

/// A round's bits above these count the epochs before its own.
const ROUND_BITS: u32 = 40;
/// No valley seals more rounds than this in a second, over any long time. The usual paces allow at most 50.
const ROUNDS_PER_S_MAX: Round = 1 << (ROUND_BITS - u32::BITS);

/// A valley's identity, size and pace: what the protocol needs of a roster, without the keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Params {
    /// A hash of the first roster, but for its addresses and what it tells people. Every signature covers it.
    pub network: Hash,
    /// The roster's edition, from 1. Every change of the roster ends an epoch.
    pub epoch: u32,
    /// The epoch since which the nodes have been these. Their signatures cover it, so a seal can be checked by anyone
    /// who knows the present nodes, and no vote can be counted towards the quorum of an earlier set.
    pub seated_in: u32,
    /// When the valley was last restored, in seconds since 1970, or 0. Each later epoch begins at a round that goes by
    /// this, and that the log which was lost cannot have reached in any of its own epochs.
    pub restored_at: u32,
    /// The protocol that the nodes speak in this epoch. Whatever changes how a head is derived, or which vertices get
    /// votes, goes by this. So nodes of two releases agree, and so does a node with its own journal after an upgrade.
    pub protocol: u16,
    /// How many nodes vote.
    pub nodes: usize,
    /// How many sensors may write.
    pub sensors: usize,
    /// How many authors write in each round.
    pub lanes: u8,
    /// About how far apart rounds start. A slow network stretches it.
    pub pace_ms: u32,
    /// How many readings an hour the active sensors are entitled to, all together.
    pub allowance: u64,
}

impl Params {
    /// The newest protocol, which new valleys begin with.
    pub const PROTOCOL: u16 = 3;
    /// The most lanes that a round may have.
    pub const LANES_MAX: u8 = 16;
    /// The fewest nodes that can bear one liar.
    pub const NODES_MIN: usize = 4;
    /// The most nodes: their bitmap then fills 512 bytes of a datagram.
    pub const NODES_MAX: usize = 4096;
    /// The most sensors. Every node keeps each one's key and last number in memory.
    pub const SENSORS_MAX: usize = SensorId::AUTHORITY.0 as usize;

    /// The lanes of a valley that asks for no other. More spread the authors' load, and cost more parity.
    pub fn default_lanes(nodes: usize) -> u8 {
        (nodes / 4).clamp(3, 5) as u8
    }

    /// The pace of a valley that asks for no other. A round costs less in a small one.
    pub fn default_pace_ms(nodes: usize) -> u32 {
        (100 * nodes.min(256)).isqrt() as u32
    }

    /// How many nodes may lie: f.
    pub fn faults(&self) -> usize {
        self.nodes.saturating_sub(1) / 3
    }

    /// The fewest nodes such that any two such sets share a correct one. It is 2f+1 of 3f+1.
    pub fn quorum(&self) -> usize {
        (self.nodes + self.faults()) / 2 + 1
    }

    /// The round before this epoch's first. Rounds never go back, so they can be compared across epochs.
    pub fn base(&self) -> Round {
        self.base_of(self.epoch)
    }

    /// The same for a later epoch, unless another restore comes first.
    pub(crate) fn base_of(&self, epoch: u32) -> Round {
        (Round::from(epoch - 1) << ROUND_BITS) + Round::from(self.restored_at) * ROUNDS_PER_S_MAX
    }

    /// Whether a round is one of this epoch's.
    pub fn has_round(&self, round: Round) -> bool {
        round > self.base() && epoch_of(round) == self.epoch
    }

    /// Whether a vertex may carry entries of this writer.
    pub fn has_writer(&self, writer: SensorId) -> bool {
        writer.index() < self.sensors || writer == SensorId::AUTHORITY
    }

    /// What a node signs to say `body`, so that it means nothing under another tag, network or set of nodes.
    pub fn message(&self, tag: &str, body: &[u8]) -> Vec<u8> {
        tagged(tag, &[&self.network, &self.seated_in.to_le_bytes(), body])
    }
}

/// The epoch that a round belongs to.
pub fn epoch_of(round: Round) -> u32 {
    (round >> ROUND_BITS) as u32 + 1
}

/// The tag, after its length, and then the parts. All that is ever signed starts this way.
pub(crate) fn tagged(tag: &str, parts: &[&[u8]]) -> Vec<u8> {
    let length = u8::try_from(tag.len()).expect("tags are short constants");
    let mut message = Vec::with_capacity(1 + tag.len() + parts.iter().map(|part| part.len()).sum::<usize>());
    message.push(length);
    message.extend_from_slice(tag.as_bytes());
    parts.iter().for_each(|part| message.extend_from_slice(part));
    message
}

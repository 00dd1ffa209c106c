//! What a gauge asks of its keys, and what it knows of its valley's.

use sha2::{Digest, Sha256};

const PLACE_TAG: &[u8] = b"\x11tidewatch/2/place";

/// The tag for the node at this place in the gauge's list. It names that place, modulo 16, and nodes keep each place's
/// allowance apart. So a liar that passes another node's challenge off as its own gets a tag that takes nothing from the gauge.
pub fn tag_for(keys: &impl Keys, node: u16, node_key: &[u8; 32], echo: [u8; 8]) -> Option<[u8; 8]> {
    let place = (node % 16) as u8;
    let bound = Sha256::new().chain_update(PLACE_TAG).chain_update([place]).chain_update(echo).finalize();
    let mut tag = keys.tag(node_key, *bound.first_chunk()?)?;
    tag[0] = place;
    Some(tag)
}

/// A gauge's signatures. [`SoftwareKeys`](crate::SoftwareKeys) does all of it; a secure element or a simulator can take its place.
pub trait Keys {
    /// How many nodes the valley has.
    fn nodes(&self) -> usize;

    /// The sensor's signature of an entry with this payload.
    fn sign(&self, payload: &[u8]) -> [u8; 64];

    /// Whether a quorum of the valley's nodes signed this.
    fn verify(&self, seal: &Seal) -> bool;

    /// The sensor's tag of an Echo value, under a crowded node's X25519 key. Without it the gauge is one of the crowd.
    fn tag(&self, _node_key: &[u8; 32], _echo: [u8; 8]) -> Option<[u8; 8]> {
        None
    }

    /// Where the nodes' keys are, if the gauge is to follow changes of the roster. [`Self::verify`] must use those.
    fn store(&mut self) -> Option<&mut dyn KeyStore> {
        None
    }
}

/// Where a gauge keeps the nodes' keys. A [`Valley`] is one that cannot change. One that can needs room for two sets.
pub trait KeyStore {
    /// The keys that are in force. Its `epoch` is the edition's `seated_in`.
    fn valley(&self) -> Valley<'_>;

    /// The edition that is in force. `None` if the store cannot change.
    fn edition(&self) -> Option<Edition>;

    /// Writes one of the next roster's keys beside the present ones, and returns whether it could. They come in order,
    /// and may begin again at 0.
    fn stage(&mut self, node: usize, key: &VoteKey) -> bool;

    /// Puts an edition in force with so many staged keys, or with the present ones if that is 0. Returns whether it could.
    /// A power cut must leave the old edition and its keys, or the new one and its keys.
    fn commit(&mut self, edition: &Edition, staged: usize) -> bool;
}

/// What a gauge needs of a roster, beside its nodes' keys, to check the change that ends it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(C)]
pub struct Edition {
    /// The roster's epoch.
    pub epoch: u32,
    /// The epoch since which the nodes have been the same.
    pub seated_in: u32,
    /// The hash of the threshold and the holders' keys.
    pub authority: [u8; 32],
}

/// A head of the log, and who is said to have signed it.
#[derive(Debug, Clone, Copy)]
pub struct Seal<'a> {
    /// The round that it ends.
    pub round: u64,
    /// The entries in the log.
    pub size: u64,
    /// The root of their Merkle tree.
    pub root: [u8; 32],
    /// The sum of the signers' votes.
    pub signature: &'a [u8; 48],
    /// One bit for each node.
    pub signers: &'a [u8],
}

/// A node's vote key, uncompressed. Expanding a quorum's keys for each receipt would cost far more than its pairings.
pub type VoteKey = [u8; 192];

/// What a gauge needs of the roster. It is trusted, so take it from a roster that `tidewatch roster check` has passed.
#[derive(Debug, Clone, Copy)]
pub struct Valley<'a> {
    /// The network's hash.
    pub network: [u8; 32],
    /// The epoch since which the nodes have been these. It is 1 in a valley's first roster.
    pub epoch: u32,
    /// Every node's key, in the roster's order. They can stay in flash.
    pub vote_keys: &'a [VoteKey],
}

impl Edition {
    pub(crate) const NO_AUTHORITY: [u8; 32] = [0; 32];

    /// That of a valley's first roster. If that names no holders, its nodes alone vouch for the first change.
    pub fn first(threshold: u8, holders: &[[u8; 96]]) -> Self {
        let hash = Sha256::new_with_prefix([threshold]).chain_update(holders.as_flattened()).finalize();
        Self {
            epoch: 1,
            seated_in: 1,
            authority: if holders.is_empty() { Self::NO_AUTHORITY } else { hash.into() },
        }
    }
}

impl KeyStore for Valley<'_> {
    fn valley(&self) -> Valley<'_> {
        *self
    }

    fn edition(&self) -> Option<Edition> {
        None
    }

    fn stage(&mut self, _: usize, _: &VoteKey) -> bool {
        false
    }

    fn commit(&mut self, _: &Edition, _: usize) -> bool {
        false
    }
}

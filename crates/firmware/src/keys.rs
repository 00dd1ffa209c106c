//! Signing entries and checking seals, as sections 3 and 5 of `docs/formats.md` require.

use core::marker::PhantomData;

use bls12_381::hash_to_curve::{ExpandMsgXmd, HashToCurve};
use bls12_381::{G1Affine, G1Projective, G2Affine, G2Projective, pairing};
use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{Signer, SigningKey};
use sha2::{Digest, Sha256};

use crate::Entry;

const ENTRY_TAG: &[u8] = b"\x11tidewatch/1/entry";
const ECHO_TAG: &[u8] = b"\x10tidewatch/1/echo";
const PLACE_TAG: &[u8] = b"\x11tidewatch/2/place";
const SEAL_TAG: &[u8] = b"\x10tidewatch/1/seal";
const SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// The tag for the node at this place in the gauge's list. It names that place, modulo 16, and nodes keep each place's
/// allowance apart. So a liar that passes another node's challenge off as its own gets a tag that takes nothing from the gauge.
pub fn tag_for(keys: &impl Keys, node: u16, node_key: &[u8; 32], echo: [u8; 8]) -> Option<[u8; 8]> {
    let place = (node % 16) as u8;
    let bound = Sha256::new().chain_update(PLACE_TAG).chain_update([place]).chain_update(echo).finalize();
    let mut tag = keys.tag(node_key, *bound.first_chunk()?)?;
    tag[0] = place;
    Some(tag)
}

/// A gauge's signatures. [`SoftwareKeys`] does all of it; a secure element or a simulator can take its place.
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

/// A sensor's secret key and its valley's public ones.
pub struct SoftwareKeys<'a, V = Valley<'a>> {
    store: V,
    key: SigningKey,
    borrows: PhantomData<&'a V>,
}

/// Expands a roster's `vote_key`. Do this once, when the gauge is fitted. `None` if it is not a key.
pub fn expand_key(key: &[u8; 96]) -> Option<VoteKey> {
    G2Affine::from_compressed(key).into_option().map(|key| key.to_uncompressed())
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

impl<V: KeyStore> SoftwareKeys<'_, V> {
    /// `secret` is what the sensor's key file holds.
    pub fn new(valley: V, secret: &[u8; 32]) -> Self {
        Self { store: valley, key: SigningKey::from_bytes(secret), borrows: PhantomData }
    }

    /// The nodes' keys, for the firmware's own use.
    pub fn valley(&self) -> &V {
        &self.store
    }

    /// The sum of the signers' keys, if they are a quorum of this valley's nodes.
    fn quorum_key(&self, signers: &[u8]) -> Option<G2Affine> {
        let nodes = self.nodes();
        let mut signers = (0..8 * signers.len()).filter(|node| signers[node / 8] >> (node % 8) & 1 == 1);
        if signers.clone().count() <= (nodes + nodes.saturating_sub(1) / 3) / 2 {
            return None;
        }
        let key = |node| {
            G2Affine::from_uncompressed_unchecked(self.store.valley().vote_keys.get(node)?).into_option()
        };
        signers
            .try_fold(G2Projective::identity(), |sum, node: usize| Some(sum.add_mixed(&key(node)?)))
            .map(Into::into)
    }
}

impl<V: KeyStore> Keys for SoftwareKeys<'_, V> {
    fn store(&mut self) -> Option<&mut dyn KeyStore> {
        self.store.edition().and(Some(&mut self.store))
    }

    fn nodes(&self) -> usize {
        self.store.valley().vote_keys.len()
    }

    fn sign(&self, payload: &[u8]) -> [u8; 64] {
        // The tag and the network are shorter than a signature, so the message fits in an entry's room.
        self.key.sign(Entry::of(&[ENTRY_TAG, &self.store.valley().network, payload]).bytes()).to_bytes()
    }

    fn tag(&self, node_key: &[u8; 32], echo: [u8; 8]) -> Option<[u8; 8]> {
        let shared = MontgomeryPoint(*node_key).mul_clamped(self.key.to_scalar_bytes());
        let hash = Sha256::new().chain_update(ECHO_TAG).chain_update(shared.0).chain_update(echo).finalize();
        hash.first_chunk().copied()
    }

    fn verify(&self, seal: &Seal) -> bool {
        let (Valley { network, epoch, .. }, Seal { round, size, root, .. }) = (&self.store.valley(), seal);
        let message =
            [SEAL_TAG, network, &epoch.to_le_bytes(), &round.to_le_bytes(), &size.to_le_bytes(), root];
        self.quorum_key(seal.signers).is_some_and(|key| is_signed(&key, &message, seal.signature))
    }
}

/// Whether `key` has signed these parts, laid end to end. That takes two pairings.
pub(crate) fn is_signed(key: &G2Affine, message: &[&[u8]], signature: &[u8; 48]) -> bool {
    let Some(signature) = G1Affine::from_compressed(signature).into_option() else { return false };
    let hash = <G1Projective as HashToCurve<ExpandMsgXmd<Sha256>>>::hash_to_curve(message, SUITE);
    let is_signed = pairing(&signature, &G2Affine::generator()) == pairing(&hash.into(), key);
    is_signed && !bool::from(signature.is_identity())
}

//! Signing entries and checking seals, as sections 3 and 5 of `docs/formats.md` require.

use bls12_381::hash_to_curve::{ExpandMsgXmd, HashToCurve};
use bls12_381::{G1Affine, G1Projective, G2Affine, G2Projective, pairing};
use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{Signer, SigningKey};
use sha2::{Digest, Sha256};

use crate::Entry;

const ENTRY_TAG: &[u8] = b"\x11tidewatch/1/entry";
const ECHO_TAG: &[u8] = b"\x10tidewatch/1/echo";
const SEAL_TAG: &[u8] = b"\x10tidewatch/1/seal";
const SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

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
    /// The roster's epoch.
    pub epoch: u32,
    /// Every node's key, in the roster's order. They can stay in flash.
    pub vote_keys: &'a [VoteKey],
}

/// A sensor's secret key and its valley's public ones.
pub struct SoftwareKeys<'a> {
    valley: Valley<'a>,
    key: SigningKey,
}

/// Expands a roster's `vote_key`. Do this once, when the gauge is fitted. `None` if it is not a key.
pub fn expand_key(key: &[u8; 96]) -> Option<VoteKey> {
    G2Affine::from_compressed(key).into_option().map(|key| key.to_uncompressed())
}

impl<'a> SoftwareKeys<'a> {
    /// `secret` is what the sensor's key file holds.
    pub fn new(valley: Valley<'a>, secret: &[u8; 32]) -> Self {
        Self { valley, key: SigningKey::from_bytes(secret) }
    }

    /// The sum of the signers' keys, if they are a quorum of this valley's nodes.
    fn quorum_key(&self, signers: &[u8]) -> Option<G2Affine> {
        let nodes = self.nodes();
        let mut signers = (0..8 * signers.len()).filter(|node| signers[node / 8] >> (node % 8) & 1 == 1);
        if signers.clone().count() <= (nodes + nodes.saturating_sub(1) / 3) / 2 {
            return None;
        }
        let key =
            |node| G2Affine::from_uncompressed_unchecked(self.valley.vote_keys.get(node)?).into_option();
        signers
            .try_fold(G2Projective::identity(), |sum, node: usize| Some(sum.add_mixed(&key(node)?)))
            .map(Into::into)
    }
}

impl Keys for SoftwareKeys<'_> {
    fn nodes(&self) -> usize {
        self.valley.vote_keys.len()
    }

    fn sign(&self, payload: &[u8]) -> [u8; 64] {
        // The tag and the network are shorter than a signature, so the message fits in an entry's room.
        self.key.sign(Entry::of(&[ENTRY_TAG, &self.valley.network, payload]).bytes()).to_bytes()
    }

    fn tag(&self, node_key: &[u8; 32], echo: [u8; 8]) -> Option<[u8; 8]> {
        let shared = MontgomeryPoint(*node_key).mul_clamped(self.key.to_scalar_bytes());
        let hash = Sha256::new().chain_update(ECHO_TAG).chain_update(shared.0).chain_update(echo).finalize();
        hash.first_chunk().copied()
    }

    fn verify(&self, seal: &Seal) -> bool {
        let signature = G1Affine::from_compressed(seal.signature).into_option();
        let Some((signature, key)) = signature.zip(self.quorum_key(seal.signers)) else { return false };
        let (Valley { network, epoch, .. }, Seal { round, size, root, .. }) = (&self.valley, seal);
        let message =
            [SEAL_TAG, network, &epoch.to_le_bytes(), &round.to_le_bytes(), &size.to_le_bytes(), root];
        let hash = <G1Projective as HashToCurve<ExpandMsgXmd<Sha256>>>::hash_to_curve(message, SUITE);
        let is_signed = pairing(&signature, &G2Affine::generator()) == pairing(&hash.into(), &key);
        is_signed && !bool::from(signature.is_identity())
    }
}

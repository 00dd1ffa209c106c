//! Signing entries and checking seals in software, as sections 3 and 5 of `docs/formats.md` require.

use core::marker::PhantomData;

use bls12_381::hash_to_curve::{ExpandMsgXmd, HashToCurve};
use bls12_381::{G1Affine, G1Projective, G2Affine, G2Projective, pairing};
use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{Signer, SigningKey};
use sha2::{Digest, Sha256};

use crate::{Entry, KeyStore, Keys, Seal, Valley, VoteKey};

const ENTRY_TAG: &[u8] = b"\x11tidewatch/1/entry";
const ECHO_TAG: &[u8] = b"\x10tidewatch/1/echo";
const SEAL_TAG: &[u8] = b"\x10tidewatch/1/seal";
const SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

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

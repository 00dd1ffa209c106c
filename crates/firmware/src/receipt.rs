//! Checking a proof, as sections 4 and 5 of `docs/formats.md` require.

use bls12_381::hash_to_curve::{ExpandMsgXmd, HashToCurve};
use bls12_381::{G1Affine, G1Projective, G2Affine, G2Projective, pairing};
use sha2::{Digest, Sha256};

use crate::Entry;

const TAG: &[u8] = b"\x10tidewatch/1/seal";
const SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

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

/// Expands a roster's `vote_key`. Do this once, when the gauge is fitted. `None` if it is not a key.
pub fn expand_key(key: &[u8; 96]) -> Option<VoteKey> {
    G2Affine::from_compressed(key).into_option().map(|key| key.to_uncompressed())
}

impl Valley<'_> {
    /// Whether `proof`, as `docs/coap.md` lays it out, shows that a quorum has sealed a log that holds `entry`.
    pub fn verify(&self, entry: &Entry, proof: &[u8]) -> bool {
        self.check(entry, proof).unwrap_or(false)
    }

    fn check(&self, entry: &Entry, proof: &[u8]) -> Option<bool> {
        let (index, rest) = proof.split_first_chunk()?;
        let (round, rest) = rest.split_first_chunk::<8>()?;
        let (size, rest) = rest.split_first_chunk()?;
        let (signature, rest) = rest.split_first_chunk()?;
        let (signers, path) = rest.split_at_checked(self.vote_keys.len().div_ceil(8))?;
        let root = root(entry, u64::from_le_bytes(*index), u64::from_le_bytes(*size), path)?;
        let signature = G1Affine::from_compressed(signature).into_option()?;
        let key = self.quorum_key(signers)?;
        let message = [TAG, &self.network, &self.epoch.to_le_bytes(), round, size, &root];
        let hash = <G1Projective as HashToCurve<ExpandMsgXmd<Sha256>>>::hash_to_curve(message, SUITE);
        let is_signed = pairing(&signature, &G2Affine::generator()) == pairing(&hash.into(), &key);
        Some(is_signed && !bool::from(signature.is_identity()))
    }

    /// The sum of the signers' keys, if they are a quorum of this valley's nodes.
    fn quorum_key(&self, signers: &[u8]) -> Option<G2Affine> {
        let nodes = self.vote_keys.len();
        let mut signers = (0..8 * signers.len()).filter(|node| signers[node / 8] >> (node % 8) & 1 == 1);
        if signers.clone().count() <= (nodes + nodes.saturating_sub(1) / 3) / 2 {
            return None;
        }
        let key = |node| G2Affine::from_uncompressed_unchecked(self.vote_keys.get(node)?).into_option();
        signers
            .try_fold(G2Projective::identity(), |sum, node: usize| Some(sum.add_mixed(&key(node)?)))
            .map(Into::into)
    }
}

/// The root that an audit path leads to, by the algorithm of RFC 9162, section 2.1.3.2.
fn root(entry: &Entry, mut index: u64, size: u64, path: &[u8]) -> Option<[u8; 32]> {
    let (path, []) = path.as_chunks::<32>() else { return None };
    let mut last = size.checked_sub(1).filter(|&last| index <= last)?;
    let mut hash = Sha256::new_with_prefix([0]).chain_update(entry.bytes()).finalize().into();
    for &sibling in path {
        if last == 0 {
            return None;
        }
        // A node at the tree's right edge with no sibling moves up unchanged.
        while index == last && index.is_multiple_of(2) {
            (index, last) = (index / 2, last / 2);
        }
        let pair = if index.is_multiple_of(2) { [hash, sibling] } else { [sibling, hash] };
        hash = Sha256::new_with_prefix([1]).chain_update(pair.as_flattened()).finalize().into();
        (index, last) = (index / 2, last / 2);
    }
    (last == 0).then_some(hash)
}

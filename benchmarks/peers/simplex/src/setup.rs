//! What the harness tells the validators, and their keys.

use std::num::NonZeroU32;

use commonware_consensus::simplex::scheme::{bls12381_multisig, bls12381_threshold, ed25519};
use commonware_cryptography::Signer;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::ops::keypair;
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_utils::ordered::Set;
use commonware_utils::{N3f1, TestRng};
use serde::Deserialize;

use crate::receipt::Hex;

pub const NAMESPACE: &[u8] = b"valley";

#[derive(Deserialize)]
pub struct Setup {
    pub nodes: NonZeroU32,
    pub first_peer_port: u16,
    pub first_http_port: u16,
    pub network: Hex,
    pub sensor_keys: Vec<Hex>,
    pub tuning: Tuning,
}

/// The harness's simplex.go explains each of these.
#[derive(Clone, Copy, Deserialize)]
pub struct Tuning {
    pub scheme: SchemeName,
    pub term_views: NonZeroU32,
    pub optimistic_views: u64,
    pub forward_views: u64,
    pub pace_ms: u64,
    pub threads: usize,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SchemeName {
    Ed25519,
    Multisig,
    Threshold,
}

/// Every process derives all the keys from fixed seeds, which is fit for a benchmark only.
impl Setup {
    /// In the order of their public keys, by which Simplex numbers its participants.
    pub fn identities(&self) -> Vec<PrivateKey> {
        let mut keys: Vec<_> = (0..self.nodes.get().into()).map(PrivateKey::from_seed).collect();
        keys.sort_by_cached_key(Signer::public_key);
        keys
    }

    pub fn participants(&self) -> Set<PublicKey> {
        Set::from_iter_dedup(self.identities().iter().map(Signer::public_key))
    }

    pub fn ed25519(&self, index: usize) -> Option<ed25519::Scheme> {
        ed25519::Scheme::signer(NAMESPACE, self.participants(), self.identities().get(index)?.clone())
    }

    pub fn multisig(&self, index: usize) -> Option<bls12381_multisig::Scheme<PublicKey, MinSig>> {
        let mut random = TestRng::new(0);
        let (secrets, keys): (Vec<_>, Vec<_>) =
            (0..self.nodes.get()).map(|_| keypair::<_, MinSig>(&mut random)).unzip();
        let participants: Vec<_> = self.participants().into_iter().zip(keys).collect();
        bls12381_multisig::Scheme::signer(
            NAMESPACE,
            participants.try_into().ok()?,
            secrets.get(index)?.clone(),
        )
    }

    pub fn threshold(&self, index: usize) -> Option<bls12381_threshold::standard::Scheme<PublicKey, MinSig>> {
        let (sharing, shares) =
            deal_anonymous::<MinSig, N3f1>(TestRng::new(0), Mode::NonZeroCounter, self.nodes);
        bls12381_threshold::standard::Scheme::signer(
            NAMESPACE,
            self.participants(),
            sharing,
            shares.get(index)?.clone(),
        )
    }
}

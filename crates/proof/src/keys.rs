//! The secrets of sensors and nodes, and their public parts. Each device keeps one 32-byte seed.

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signer, SigningKey};
use serde::{Deserialize, Serialize};

use crate::params::tagged;
use crate::{Entry, Hash, Payload, Reading, Result, SensorId, Signable, Unsealed, VoteSignature, bls, entry};

/// A sensor's Ed25519 secret.
#[derive(Clone)]
pub struct SensorSecret(SigningKey);

/// A sensor's Ed25519 public key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SensorPublic(#[serde(with = "hex")] pub [u8; 32]);

impl SensorSecret {
    /// The seed is the private key of RFC 8032.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// The seed, to be kept secret.
    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// What the roster holds for this sensor.
    pub fn public(&self) -> SensorPublic {
        SensorPublic(self.0.verifying_key().to_bytes())
    }

    /// Signs a payload or a pack for one network. It fails only if that breaks a limit.
    pub fn sign(&self, network: &Hash, payload: &dyn Signable) -> Result<Entry> {
        Entry::new(payload, self.0.sign(&entry::message(network, &payload.encode()?)).to_bytes())
    }

    /// Signs a reading as a [preview](Unsealed::Preview).
    pub fn sign_preview(&self, network: &Hash, reading: Reading) -> Result<Unsealed> {
        self.sign_as_preview(network, &Payload::Reading(reading))
    }

    /// The same for a reading or a pack.
    pub fn sign_as_preview(&self, network: &Hash, payload: &dyn Signable) -> Result<Unsealed> {
        let message = Unsealed::Preview(Entry::new(payload, [0; 64])?).message(network);
        Entry::new(payload, self.0.sign(&message).to_bytes()).map(Unsealed::Preview)
    }

    /// Signs the question where this sensor's entries end, which a private log answers if that is not past `up_to`.
    pub fn sign_question(&self, network: &Hash, sensor: SensorId, up_to: u64) -> [u8; 64] {
        self.0.sign(&question(network, sensor, up_to)).to_bytes()
    }
}

pub(crate) fn question(network: &Hash, sensor: SensorId, up_to: u64) -> Vec<u8> {
    tagged("tidewatch/2/question", &[network, &sensor.0.to_le_bytes(), &up_to.to_le_bytes()])
}

/// A node's secrets: Ed25519 for its headers and links, and BLS for its votes.
#[derive(Clone)]
pub struct NodeSecret {
    seed: [u8; 32],
    identity: SigningKey,
    vote: bls::Secret,
}

/// A node's public keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodePublic {
    /// Its Ed25519 key.
    #[serde(with = "hex")]
    pub key: [u8; 32],
    /// Its BLS key.
    #[serde(with = "hex")]
    pub vote_key: [u8; 96],
    /// The proof that it knows the secret of its BLS key.
    #[serde(with = "hex")]
    pub possession: [u8; 48],
}

/// A node's Ed25519 signature.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct NodeSignature(#[serde(with = "hex")] pub [u8; 64]);

impl NodeSecret {
    /// Derives both secrets from one seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self {
            seed,
            identity: SigningKey::from_bytes(&blake3::derive_key("tidewatch/1/node-key", &seed)),
            vote: bls::Secret::from_seed(&blake3::derive_key("tidewatch/1/vote-key", &seed)),
        }
    }

    /// The seed, to be kept secret.
    pub fn seed(&self) -> [u8; 32] {
        self.seed
    }

    /// What the roster holds for this node.
    pub fn public(&self) -> NodePublic {
        let (vote_key, possession) = self.vote.public();
        NodePublic { key: self.identity.verifying_key().to_bytes(), vote_key, possession }
    }

    /// Signs a message from [`Params::message`](crate::Params::message) in this node's name alone.
    pub fn sign(&self, message: &[u8]) -> NodeSignature {
        NodeSignature(self.identity.sign(message).to_bytes())
    }

    /// Signs such a message so that it can be summed with other nodes' votes.
    pub fn sign_vote(&self, message: &[u8]) -> VoteSignature {
        self.vote.sign(message)
    }

    /// What only this node and `peer` can compute. Derive keys from it; it is not one itself.
    ///
    /// # Panics
    /// If `peer` has a key that no sound roster could hold.
    pub fn shared_secret(&self, peer: &NodePublic) -> [u8; 32] {
        let shared = tidewatch_ed25519::Key::new(peer.key).agree(self.identity.to_scalar_bytes());
        shared.expect("the peer is in a roster, whose keys are sound")
    }
}

//! Who may change a roster: any `threshold` of a few holders, whose keys can stay offline.

use serde::{Deserialize, Serialize};

use crate::{Hash, NodeId, Order, Purpose, SensorRecord, Signers, Terms, VoteSignature, bls};

/// The holders of a valley, and how many of them must agree.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Authority {
    /// How many must sign a change.
    pub threshold: u8,
    /// The holders. An order names them by their places here.
    #[serde(rename = "holder")]
    pub holders: Vec<Holder>,
}

/// What everyone knows of one holder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Holder {
    /// What people call them.
    pub name: String,
    /// Their BLS key.
    #[serde(with = "hex")]
    pub key: [u8; 96],
    /// The proof that they know its secret, without which one holder could sign for all.
    #[serde(with = "hex")]
    pub possession: [u8; 48],
}

/// A holder's BLS secret.
#[derive(Clone)]
pub struct HolderSecret {
    seed: [u8; 32],
    secret: bls::Secret,
}

impl Authority {
    /// The most holders, since an order names them in 16 bits.
    pub const HOLDERS_MAX: usize = u16::BITS as usize;

    /// An authority that needs `threshold` signatures, or by default a majority.
    pub fn new(holders: Vec<Holder>, threshold: Option<u8>) -> Self {
        Self { threshold: threshold.unwrap_or((holders.len() / 2 + 1) as u8), holders }
    }

    /// The place of the holder of this secret.
    pub fn find(&self, secret: &HolderSecret) -> Option<usize> {
        let (key, _) = secret.secret.public();
        self.holders.iter().position(|holder| holder.key == key)
    }

    /// The threshold and the keys, which alone decide whether an order holds.
    pub fn to_bytes(&self) -> Vec<u8> {
        std::iter::once(self.threshold).chain(self.holders.iter().flat_map(|holder| holder.key)).collect()
    }

    /// Whether the holders that an order names have signed it, however few they are.
    pub fn has_signed(&self, network: &Hash, purpose: Purpose, order: &Order) -> bool {
        let count = self.holders.len();
        let named = (0..count as u16).filter(|place| order.holders >> place & 1 == 1).map(NodeId);
        let (signers, message) = (Signers::of(count, named), order.terms.message(network, purpose));
        signers.count() == order.holders.count_ones() as usize
            && bls::Voters::decode(self.holders.iter().map(|holder| &holder.key))
                .is_some_and(|keys| keys.check(&signers, &message, &order.signature))
    }

    /// Makes the cheap checks.
    pub(crate) fn check(&self) -> Result<(), String> {
        let (count, threshold) = (self.holders.len(), usize::from(self.threshold));
        if !(1..=Self::HOLDERS_MAX).contains(&count) {
            return Err(format!("its authority has {count} holders, and needs 1 to {}", Self::HOLDERS_MAX));
        }
        if !(1..=count).contains(&threshold) {
            return Err(format!("its authority's threshold is {threshold}, and must be 1 to {count}"));
        }
        for (place, Holder { name, .. }) in self.holders.iter().enumerate() {
            SensorRecord::check_name(name).map_err(|why| format!("holder {place}: {why}"))?;
            if let Some(first) = self.holders[..place].iter().position(|other| other.name == *name) {
                return Err(format!("holders {first} and {place} have the same name"));
            }
        }
        Ok(())
    }

    /// Makes the dear check: a pairing for each holder.
    pub(crate) fn check_keys(&self) -> Result<(), String> {
        let claims = Vec::from_iter(self.holders.iter().map(|holder| (&holder.key, &holder.possession)));
        match bls::possession::first_unproved(&claims) {
            Some(place) => Err(format!("holder {place} does not prove possession of their key")),
            None => Ok(()),
        }
    }
}

impl HolderSecret {
    /// Derives the secret from a seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { seed, secret: bls::Secret::from_seed(&blake3::derive_key("tidewatch/2/holder-key", &seed)) }
    }

    /// The seed, to be kept secret.
    pub fn seed(&self) -> [u8; 32] {
        self.seed
    }

    /// What the roster holds for this holder.
    pub fn public(&self, name: String) -> Holder {
        let (key, possession) = self.secret.public();
        Holder { name, key, possession }
    }

    /// This holder's part of an [`Order`].
    pub fn sign(&self, network: &Hash, purpose: Purpose, terms: &Terms) -> VoteSignature {
        self.secret.sign(&terms.message(network, purpose))
    }
}

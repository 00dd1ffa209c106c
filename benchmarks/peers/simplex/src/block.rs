//! Readings, their signatures, and the blocks that carry them.

use std::sync::OnceLock;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::ed25519::{PublicKey, Signature};
use commonware_cryptography::sha256::Digest;
use commonware_cryptography::{BatchEntry, BatchVerifier, Hasher, Sha256, Verifier};
use commonware_parallel::Sequential;
use commonware_storage::bmt::{Builder, Tree};

const PAYLOAD_BYTES: usize = 34;
const READING_BYTES: usize = PAYLOAD_BYTES + 64;
/// Commonware puts a namespace and its length before each message, exactly as Tidewatch does with its tag.
const NAMESPACE: &[u8] = b"tidewatch/1/entry";

/// A signed reading with two measurements, as in docs/formats.md.
pub type Reading = [u8; READING_BYTES];

/// A reading's sensor and number.
pub type Slot = (u32, u64);

pub fn slot_of(reading: &Reading) -> Slot {
    let sensor = u32::from_le_bytes(std::array::from_fn(|i| reading[1 + i]));
    (sensor, u64::from_le_bytes(std::array::from_fn(|i| reading[5 + i])))
}

/// The sensors' keys, kept decompressed.
pub struct Sensors {
    pub network: Vec<u8>,
    pub keys: Vec<PublicKey>,
}

impl Sensors {
    /// The readings that these bytes consist of, if all are signed.
    pub fn authentic<'a>(&self, bytes: &'a [u8]) -> Option<&'a [Reading]> {
        let (readings, rest) = bytes.as_chunks();
        (rest.is_empty() && self.signed(readings)).then_some(readings)
    }

    /// Whether every reading has its sensor's signature. Several are checked as one batch.
    pub fn signed(&self, readings: &[Reading]) -> bool {
        let parts = readings.iter().map(|reading| {
            let (payload, signature) = reading.split_at(PAYLOAD_BYTES);
            let key = self.keys.get(slot_of(reading).0 as usize)?;
            Some((key, [&self.network, payload].concat(), Signature::decode(Copying(signature)).ok()?))
        });
        let Some(parts) = parts.collect::<Option<Vec<_>>>() else { return false };
        match &parts[..] {
            [] => true,
            [(key, message, signature)] => key.verify(NAMESPACE, message, signature),
            _ => PublicKey::verify_batch(
                &mut commonware_utils::sys_rng(),
                &parts,
                |_, (public_key, message, signature)| BatchEntry {
                    namespace: NAMESPACE,
                    message,
                    public_key: *public_key,
                    signature,
                },
                &Sequential,
            ),
        }
    }
}

/// What a block's digest covers. Simplex orders these digests.
#[derive(Clone, Copy)]
pub struct Header {
    pub view: u64,
    pub parent: Digest,
    pub root: Digest,
}

impl Header {
    pub fn to_bytes(self) -> Vec<u8> {
        [&self.view.to_le_bytes()[..], &self.parent, &self.root].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (view, rest) = bytes.split_first_chunk()?;
        let (parent, root) = rest.split_first_chunk()?;
        Some(Self {
            view: u64::from_le_bytes(*view),
            parent: Digest(*parent),
            root: Digest(root.try_into().ok()?),
        })
    }

    pub fn digest(self) -> Digest {
        Sha256::hash(&[&self.to_bytes()])
    }
}

pub struct Block {
    pub header: Header,
    pub readings: Vec<Reading>,
    pub tree: Tree<Digest>,
    /// Whether all its signatures hold, once this validator has checked them.
    pub signed: OnceLock<bool>,
    /// Set once it is on this validator's disk.
    pub synced: OnceLock<()>,
}

impl Block {
    pub fn new(view: u64, parent: Digest, readings: Vec<Reading>) -> Self {
        let mut leaves = Builder::<Sha256>::new(readings.len());
        for reading in &readings {
            leaves.add(&Sha256::hash(&[reading]));
        }
        let tree = leaves.build();
        let header = Header { view, parent, root: tree.root() };
        Self { header, readings, tree, signed: OnceLock::new(), synced: OnceLock::new() }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.header.view.to_le_bytes()[..], &self.header.parent, self.readings.as_flattened()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (view, rest) = bytes.split_first_chunk()?;
        let (parent, rest) = rest.split_first_chunk()?;
        let (readings, []) = rest.as_chunks() else { return None };
        Some(Self::new(u64::from_le_bytes(*view), Digest(*parent), readings.to_vec()))
    }

    pub fn is_checked_and_synced(&self) -> bool {
        self.signed.get().is_some() && self.synced.get().is_some()
    }
}

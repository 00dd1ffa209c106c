//! Signatures of the right sizes and the right algebra that cost nanoseconds. Anyone could forge
//! them, so they are sound only among nodes that sign through their own [`Keys`] and nothing else.
//!
//! A vote is its signer's weight times the message's digest. So votes add up as BLS signatures do,
//! and a sum verifies for exactly its signers: not with one left out, nor with one counted twice.

use std::sync::Arc;

use tidewatch_proof::{
    Entry, NodeId, NodeSignature, Params, Roster, Seal, SensorRecord, Signable, Signers, VoteSignature,
};
use tidewatch_protocol::Keys;

use crate::check;

/// The checks, which anyone can make.
#[derive(Clone)]
pub(super) struct StandIn {
    roster: Arc<Roster>,
    params: Params,
    weights: Arc<[u64]>,
}

/// One node's means to sign as well.
pub(super) struct StandInKeys {
    public: StandIn,
    weight: u64,
}

impl StandInKeys {
    /// The keys of the node that has this number in the directory.
    pub(super) fn new(roster: Arc<Roster>, number: NodeId) -> Self {
        Self { weight: weight(&roster, number), public: StandIn::new(roster) }
    }
}

impl StandIn {
    pub(super) fn new(roster: Arc<Roster>) -> Self {
        let weights = roster.directory().seated().iter().map(|&number| weight(&roster, number)).collect();
        Self { params: roster.params(), roster, weights }
    }

    pub(super) fn sign_entry(payload: &dyn Signable) -> tidewatch_proof::Result<Entry> {
        Entry::new(payload, spread(digest(0, Entry::new(payload, [0; 64])?.payload_bytes())))
    }

    fn check_votes(&self, signers: &Signers, message: &[u8], signature: &VoteSignature) -> bool {
        let weight = || signers.iter().fold(0u64, |sum, node| sum.wrapping_add(self.weights[node.index()]));
        signers.fits(self.params.nodes)
            && signers.count() > 0
            && *signature == vote(weight().wrapping_mul(digest(0, message)))
    }

    fn check_entry(&self, entry: &Entry) -> bool {
        if !entry.is_of_sensor() {
            return self.roster.check_entries(std::slice::from_ref(entry));
        }
        self.roster.sensor(entry.sensor()).is_some_and(SensorRecord::is_active)
            && entry.signature() == spread(digest(0, entry.payload_bytes()))
    }
}

impl Keys for StandInKeys {
    fn sign_vote(&self, message: &[u8]) -> VoteSignature {
        vote(self.weight.wrapping_mul(digest(0, message)))
    }

    fn sum_votes(&self, parts: &[VoteSignature]) -> Option<VoteSignature> {
        let add = |sum: u64, part: &VoteSignature| {
            let value = u64::from_le_bytes(*part.0.first_chunk()?);
            (*part == vote(value)).then_some(sum.wrapping_add(value))
        };
        parts.iter().try_fold(0, add).filter(|_| !parts.is_empty()).map(vote)
    }

    fn check_votes(&self, signers: &Signers, message: &[u8], signature: &VoteSignature) -> bool {
        self.public.check_votes(signers, message, signature)
    }

    fn sign_header(&self, message: &[u8]) -> NodeSignature {
        NodeSignature(spread(digest(self.weight, message)))
    }

    fn check_header(&self, author: NodeId, message: &[u8], signature: &NodeSignature) -> bool {
        self.public
            .weights
            .get(author.index())
            .is_some_and(|&weight| signature.0 == spread(digest(weight, message)))
    }

    fn check_entries(&self, entries: &[Entry]) -> bool {
        check::Verifier::entries(&self.public, entries)
    }
}

impl check::Verifier for StandIn {
    fn seal(&self, seal: &Seal) -> bool {
        self.check_votes(&seal.signers, &seal.head.message(&self.params), &seal.signature)
    }

    fn entries(&self, entries: &[Entry]) -> bool {
        entries.iter().all(|entry| self.check_entry(entry))
    }
}

impl tidewatch_client::Verifier for StandIn {
    fn seal(&self, seal: &Seal) -> Option<Seal> {
        (seal.signers.count() >= self.params.quorum() && check::Verifier::seal(self, seal))
            .then(|| seal.clone())
    }

    fn params(&self) -> Option<Params> {
        Some(self.params)
    }

    fn entry(&self, entry: &Entry) -> bool {
        self.check_entry(entry)
    }
}

fn weight(roster: &Roster, number: NodeId) -> u64 {
    digest(number.0.into(), &roster.params().network)
}

/// Always odd, so that multiplying by it loses nothing.
fn digest(key: u64, bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(bytes, key) | 1
}

/// Bytes of any other shape stand for what is not a point of the curve.
fn vote(value: u64) -> VoteSignature {
    VoteSignature(spread(value))
}

fn spread<const BYTES: usize>(value: u64) -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    bytes.as_chunks_mut().0.fill(value.to_le_bytes());
    bytes
}

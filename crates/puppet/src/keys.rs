//! Signatures that a script or a fuzzer can make for anyone: one is valid if its first byte is zero.

use tidewatch_proof::{Entry, NodeId, NodeSignature, Signers, VoteSignature};
use tidewatch_protocol::{Keys, Verdict};

use crate::PARAMS;

pub(crate) const VOTE: VoteSignature = VoteSignature([0; 48]);

/// The keys of every node in the puppet's valley.
pub struct Credulous;

impl Keys for Credulous {
    fn sign_vote(&self, _: &[u8]) -> VoteSignature {
        VOTE
    }

    fn sum_votes(&self, parts: &[VoteSignature]) -> Option<VoteSignature> {
        parts.iter().copied().max_by_key(|part| part.0[0])
    }

    fn check_votes(&self, signers: &Signers, _: &[u8], signature: &VoteSignature) -> bool {
        signers.fits(PARAMS.nodes) && signers.count() > 0 && signature.0[0] == 0
    }

    fn sign_header(&self, _: &[u8]) -> NodeSignature {
        NodeSignature([0; 64])
    }

    fn check_header(&self, _: NodeId, _: &[u8], signature: &NodeSignature) -> bool {
        signature.0[0] == 0
    }

    fn check_entries(&self, entries: &[Entry]) -> bool {
        let is_known =
            |entry: &Entry| entry.sensor().index() < PARAMS.sensors || entry.order_body().is_some();
        entries.iter().all(|entry| is_known(entry) && entry.signature()[0] == 0)
    }

    /// The slowest host there can be. The simulator's is the quickest.
    fn check_ahead(&self, _: Vec<Entry>) -> Verdict {
        Verdict::default()
    }
}

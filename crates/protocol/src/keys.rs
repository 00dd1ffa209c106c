//! The signatures that the protocol makes and checks.

use std::sync::{Arc, OnceLock};

use tidewatch_proof::{Entry, NodeId, NodeSecret, NodeSignature, Roster, Signers, VoteSignature};

/// Whether some entries all bear their sensors' signatures, once that is known. To drop it calls the check off.
pub type Verdict = Arc<OnceLock<bool>>;

/// One node's means to sign and to check. A real node always uses [`RosterKeys`]; the trait lets a
/// simulator of thousands of nodes put something cheaper in its place.
///
/// Messages are complete: they already hold their tag and the network's identity.
pub trait Keys: Send + Sync {
    /// Signs a vote, which can be summed with others on the same message.
    fn sign_vote(&self, message: &[u8]) -> VoteSignature;
    /// Adds up signatures on one message. `None` if one of them is not a point of the curve.
    fn sum_votes(&self, parts: &[VoteSignature]) -> Option<VoteSignature>;
    /// Whether this is the sum of exactly these signers' votes, however few they are.
    fn check_votes(&self, signers: &Signers, message: &[u8], signature: &VoteSignature) -> bool;
    /// Signs a vertex's header.
    fn sign_header(&self, message: &[u8]) -> NodeSignature;
    /// Whether `author` signed this header.
    fn check_header(&self, author: NodeId, message: &[u8], signature: &NodeSignature) -> bool;
    /// Whether every entry comes from a known sensor and bears its signature.
    fn check_entries(&self, entries: &[Entry]) -> bool;
    /// Begins that check. A host that does it on other threads steps the node once the verdict is in.
    fn begin_check(&self, entries: Vec<Entry>) -> Verdict {
        Arc::new(self.check_entries(&entries).into())
    }
    /// Begins a check that nothing waits for. If its verdict is not in when it is needed, the caller checks again.
    fn check_ahead(&self, entries: Vec<Entry>) -> Verdict {
        self.begin_check(entries)
    }
}

/// BLS votes and Ed25519 headers and entries, under the keys of a roster.
pub struct RosterKeys {
    roster: Arc<Roster>,
    secret: NodeSecret,
}

impl RosterKeys {
    /// The keys of the node that holds `secret`.
    pub fn new(roster: Arc<Roster>, secret: NodeSecret) -> Self {
        Self { roster, secret }
    }
}

impl Keys for RosterKeys {
    fn sign_vote(&self, message: &[u8]) -> VoteSignature {
        crate::trial::count("signs", 1);
        self.secret.sign_vote(message)
    }

    fn sum_votes(&self, parts: &[VoteSignature]) -> Option<VoteSignature> {
        crate::trial::count("summed", parts.len() as u64);
        VoteSignature::sum(parts)
    }

    fn check_votes(&self, signers: &Signers, message: &[u8], signature: &VoteSignature) -> bool {
        crate::trial::count("pairings", 1);
        self.roster.check_votes(signers, message, signature)
    }

    fn sign_header(&self, message: &[u8]) -> NodeSignature {
        self.secret.sign(message)
    }

    fn check_header(&self, author: NodeId, message: &[u8], signature: &NodeSignature) -> bool {
        self.roster.check_node(author, message, signature)
    }

    fn check_entries(&self, entries: &[Entry]) -> bool {
        crate::trial::count("checked", entries.len() as u64);
        crate::trial::count("batches", 1);
        self.roster.check_entries(entries)
    }
}

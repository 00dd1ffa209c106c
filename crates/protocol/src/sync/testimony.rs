//! A seal that a client has shown in the way out of lost journals, and what its signers say of it.
//!
//! It may be all that is left of a saved reading, or it may be of a log that an earlier way out gave up. A signer that still
//! has its journal can tell. If that one has not come so far, it signed the seal in another log.

use std::collections::BTreeSet;

use tidewatch_proof::{NodeId, Round, Seal};

#[derive(Default)]
pub(super) struct Testimony {
    pub(super) seal: Option<Seal>,
    /// Who has said that its journal is lost. One that is then trusted calls itself sound, and still knows nothing.
    pub(super) lost: BTreeSet<NodeId>,
}

impl Testimony {
    /// Whether any of these sound nodes has signed the seal, and names a height below it.
    pub(super) fn is_denied_by(&self, mut heights: impl Iterator<Item = (NodeId, Round)>) -> bool {
        self.seal.as_ref().is_some_and(|seal| {
            heights.any(|(node, height)| {
                height < seal.head.round && seal.signers.contains(node) && !self.lost.contains(&node)
            })
        })
    }

    /// Whether no signer is left that could deny it.
    pub(super) fn is_beyond_denial(&self) -> bool {
        self.seal.as_ref().is_some_and(|seal| seal.signers.iter().all(|node| self.lost.contains(&node)))
    }
}

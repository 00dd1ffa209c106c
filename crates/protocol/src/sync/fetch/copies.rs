//! Mending a piece that nobody can prove.
//!
//! A proof needs the hash of every other piece, so a node that has lost one piece and its index can prove no old piece.
//! If that befalls all nodes, each still holds most pieces, with their checksums. So a damaged piece is also taken once
//! f + 1 peers have sent the same entries for it, since one of those peers is correct. Catch-up never does this.

use std::collections::BTreeMap;

use tidewatch_proof::{Entry, Hash, NodeId, Params, merkle};

use crate::tuning::{MEND_PROOF_TRIES, MEND_TRIES, MEND_TRIES_MAX};
use crate::{PIECE_ENTRIES, Rejected};

/// What peers have answered for one damaged piece, short of proving it.
#[derive(Default)]
pub(super) struct Copies {
    /// The root of each peer's entries.
    roots: BTreeMap<NodeId, Hash>,
    /// The answers since the last from a peer that had sent no copy yet.
    fruitless: u32,
}

/// Entries, with their leaf hashes.
type Agreed = (Vec<Entry>, Vec<Hash>);

impl Copies {
    pub(super) fn note_refusal(&mut self) {
        self.fruitless += 1;
    }

    /// Takes a peer's whole answer, which is not proved. Gives its entries if enough peers agree on them.
    pub(super) fn add(
        &mut self,
        params: &Params,
        peer: NodeId,
        bytes: &[u8],
    ) -> Result<Option<Agreed>, Rejected> {
        let (entries, proof): (Vec<Entry>, Vec<Hash>) = borsh::from_slice(bytes).or(Err(Rejected::Forged))?;
        if entries.len() as u64 != PIECE_ENTRIES || !proof.is_empty() {
            return Err(Rejected::Forged);
        }
        let leaves = Vec::from_iter(entries.iter().map(Entry::leaf));
        let root = merkle::root(&leaves);
        self.fruitless = if self.roots.insert(peer, root).is_none() { 0 } else { self.fruitless + 1 };
        let agreeing = self.roots.values().filter(|&&other| other == root).count();
        Ok((agreeing > params.faults()).then_some((entries, leaves)))
    }

    pub(super) fn has_one_from(&self, peer: NodeId) -> bool {
        self.roots.contains_key(&peer)
    }

    /// Whether to ask for the piece even without its proof.
    pub(super) fn are_wanted(&self) -> bool {
        self.fruitless >= MEND_PROOF_TRIES || !self.roots.is_empty()
    }

    /// Whether other damaged pieces should have their turns first. On a thin link refusals come between the parts of
    /// a piece, so one that is partly here gets longer. Not for ever, since a liar can always send a part.
    pub(super) fn is_hopeless(&self, is_partly_here: bool) -> bool {
        self.fruitless >= if is_partly_here { MEND_TRIES_MAX } else { MEND_TRIES }
    }
}

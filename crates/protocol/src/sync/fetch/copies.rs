//! Mending a piece that nobody can prove.
//!
//! A proof needs the hash of every other piece, so a node that has lost one piece and its index can prove no old piece.
//! If that befalls all nodes, each still holds most pieces, with their checksums. So a damaged piece is also taken once
//! f + 1 peers have sent the same entries for it, since one of those peers is correct. Catch-up never does this.
//!
//! One copy is enough if the node's own log proves it. That can take long, so each peer has only its first copy tried.

use std::collections::BTreeMap;

use tidewatch_proof::{Entry, Hash, NodeId, Params, merkle};

use crate::tuning::{MEND_PROOF_TRIES, MEND_TRIES, MEND_TRIES_MAX};
use crate::wire::message::Excerpt;
use crate::{Basis, PIECE_ENTRIES, Rejected};

/// What peers have answered for one damaged piece, short of proving it.
#[derive(Default)]
pub(super) struct Copies {
    /// The root of each peer's entries.
    roots: BTreeMap<NodeId, Hash>,
    /// The answers since the last from a peer that had sent no copy yet.
    fruitless: u32,
    /// Whether enough peers agree on the latest copy.
    is_agreed: bool,
    /// Whether they are wanted from the first request on.
    is_retry: bool,
}

/// Entries, with their leaf hashes.
type Candidate = (Vec<Entry>, Vec<Hash>);

impl Copies {
    /// Peers take turns, so the one holder of a piece could be among the first to be asked at every try.
    pub(super) fn new(is_retry: bool) -> Self {
        Self { is_retry, ..Self::default() }
    }

    pub(super) fn note_refusal(&mut self) {
        self.fruitless += 1;
    }

    /// Takes a peer's whole answer, which is not proved. Gives its entries if they are worth putting to the log.
    pub(super) fn add(
        &mut self,
        params: &Params,
        peer: NodeId,
        Excerpt(entries, proof): Excerpt,
    ) -> Result<Option<Candidate>, Rejected> {
        if entries.len() as u64 != PIECE_ENTRIES || !proof.is_empty() {
            return Err(Rejected::Forged);
        }
        let leaves = Vec::from_iter(entries.iter().map(Entry::leaf));
        let root = merkle::root(&leaves);
        let is_first = self.roots.insert(peer, root).is_none();
        self.fruitless = if is_first { 0 } else { self.fruitless + 1 };
        let agreeing = self.roots.values().filter(|&&other| other == root).count();
        self.is_agreed = agreeing > params.faults();
        Ok((self.is_agreed || is_first && agreeing == 1).then_some((entries, leaves)))
    }

    /// What the latest copy rests on.
    pub(super) fn basis(&self) -> Basis {
        if self.is_agreed { Basis::Agreement } else { Basis::Hearsay }
    }

    pub(super) fn has_one_from(&self, peer: NodeId) -> bool {
        self.roots.contains_key(&peer)
    }

    /// Whether to ask for the piece even without its proof.
    pub(super) fn are_wanted(&self) -> bool {
        self.is_retry || self.fruitless >= MEND_PROOF_TRIES || !self.roots.is_empty()
    }

    /// Whether other damaged pieces should have their turns first. On a thin link refusals come between the parts of
    /// a piece, so one that is partly here gets longer. Not for ever, since a liar can always send a part.
    pub(super) fn is_hopeless(&self, is_partly_here: bool) -> bool {
        self.fruitless >= if is_partly_here { MEND_TRIES_MAX } else { MEND_TRIES }
    }
}

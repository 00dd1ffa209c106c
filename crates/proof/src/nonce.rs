//! Proof that a seal is new, with no clock and no trust.
//!
//! A client draws a nonce. Its node hashes that into a tree with others, a lane's author does the same with the nodes'
//! roots, and a round's mark holds the root of the authors'. So that mark was made after the draw, and whatever was saved
//! before the draw stands before the mark.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::node_hash;
use crate::{Error, Hash, Head, Mark, Receipt, Result, Roster};

/// One step of the way from a nonce to a mark: the sibling, and the side on which it stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum NonceStep {
    /// The sibling comes first.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    Left(#[serde(with = "hex")] Hash),
    /// The sibling comes second.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    Right(#[serde(with = "hex")] Hash),
}

impl NonceStep {
    /// The most steps in a proof.
    pub const COUNT_MAX: usize = 64;

    /// Where these steps lead from a nonce, or from the root of some.
    pub fn climb(start: &Hash, steps: &[Self]) -> Hash {
        steps.iter().fold(*start, |hash, step| match step {
            Self::Left(sibling) => node_hash(sibling, &hash),
            Self::Right(sibling) => node_hash(&hash, sibling),
        })
    }

    /// Whether these steps lead from a nonce to this mark.
    pub(crate) fn lead_to(nonce: &Hash, steps: &[Self], mark: &Mark) -> bool {
        // A round without nonces has zeros, which a broken source of randomness could draw.
        steps.len() <= Self::COUNT_MAX
            && mark.nonces != Hash::default()
            && mark.nonces == Self::climb(nonce, steps)
    }
}

/// A Merkle tree of the log's shape, whose leaves are nonces or the roots of other such trees.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NonceTree {
    /// The leaves first, and the root alone last.
    levels: Vec<Vec<Hash>>,
}

impl NonceTree {
    /// The tree of these leaves, unless there are none.
    pub fn new(leaves: Vec<Hash>) -> Option<Self> {
        let join = |pair: &[Hash]| pair.get(1).map_or(pair[0], |right| node_hash(&pair[0], right));
        let above = |level: &Vec<Hash>| (level.len() > 1).then(|| level.chunks(2).map(join).collect());
        (!leaves.is_empty()).then(|| Self { levels: std::iter::successors(Some(leaves), above).collect() })
    }

    /// Its root.
    pub fn root(&self) -> Hash {
        self.levels[self.levels.len() - 1][0]
    }

    /// Its leaves.
    pub fn leaves(&self) -> &[Hash] {
        &self.levels[0]
    }

    /// The steps from the leaf at this place to the root.
    pub fn steps(&self, place: usize) -> impl Iterator<Item = NonceStep> {
        self.levels.iter().enumerate().filter_map(move |(height, level)| {
            let own = place >> height;
            let sibling = *level.get(own ^ 1)?;
            Some(if own % 2 == 1 { NonceStep::Left(sibling) } else { NonceStep::Right(sibling) })
        })
    }
}

/// Proof that a mark was made after a nonce was drawn. It is worth something only to whoever drew that nonce.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FreshProof {
    /// The way from the nonce to the mark's root of nonces.
    pub steps: Vec<NonceStep>,
    /// The mark's receipt.
    pub mark: Receipt,
}

impl FreshProof {
    /// Checks the steps, the mark's path and the seal, and returns the mark.
    pub fn verify(&self, nonce: &Hash, roster: &Roster) -> Result<Mark> {
        let mark = self.verify_paths(nonce)?;
        self.mark.seal.verify(roster)?;
        if self.mark.seal.is_outdated(roster) { Err(Error::NotFresh) } else { Ok(mark) }
    }

    /// The same, for a caller that checks the seal itself.
    pub fn verify_paths(&self, nonce: &Hash) -> Result<Mark> {
        self.mark.verify_path()?;
        let mark = self.mark.entry.mark().ok_or(Error::WrongMark)?;
        NonceStep::lead_to(nonce, &self.steps, &mark).then_some(mark).ok_or(Error::NotFresh)
    }

    /// The proof for a nonce from which these steps lead to the one that this proves.
    #[must_use]
    pub fn preceded_by(mut self, steps: impl IntoIterator<Item = NonceStep>) -> Self {
        self.steps.splice(..0, steps);
        self
    }

    /// Whether a sealed head takes in the mark, and so all that was saved before the nonce was drawn. Its size alone
    /// would not do, since a log that was lost can be longer than the restored one.
    pub fn is_covered_by(&self, head: &Head) -> bool {
        head.size > self.mark.index && head.round >= self.mark.entry.number()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_leaf_of_every_small_tree_leads_to_the_root_that_the_log_would_have() {
        assert_eq!(NonceTree::new(Vec::new()), None);
        for count in 1..=33 {
            let tree = NonceTree::new((0..count).map(|byte| [byte; 32]).collect()).unwrap();
            assert_eq!(tree.root(), crate::merkle::root(tree.leaves()));
            for (place, leaf) in tree.leaves().iter().enumerate() {
                assert_eq!(NonceStep::climb(leaf, &Vec::from_iter(tree.steps(place))), tree.root());
            }
        }
    }
}

//! Checking a proof, as `docs/coap.md` lays it out.

use sha2::{Digest, Sha256};

use crate::{Entry, Keys, Seal};

type Hash = [u8; 32];

/// Checks proofs, and keeps the hashes of the newest entry's that the next may leave out.
///
/// The top of a path is the log's old, complete subtrees, of which there are more as it grows. They are the same from
/// one receipt to the next. A seal has signed the root that they lead to, so they prove earlier entries too.
pub struct Verifier {
    index: Option<u64>,
    /// The siblings to the left of that entry's path, by their height.
    left: [Hash; 64],
}

impl Default for Verifier {
    fn default() -> Self {
        Self { index: None, left: [[0; 32]; 64] }
    }
}

impl Verifier {
    /// The index of the newest entry whose proof held.
    pub fn index(&self) -> Option<u64> {
        self.index
    }

    /// The seal in `proof`, if that shows that a quorum has sealed a log that holds `entry`.
    pub fn verify<'a>(&mut self, keys: &impl Keys, entry: &Entry, proof: &'a [u8]) -> Option<Seal<'a>> {
        let (seal, index, path) = self.check(keys, entry, proof)?;
        if self.index < Some(index) {
            let lefts = siblings(index, seal.size - 1).zip(path).filter(|((_, is_left), _)| *is_left);
            for ((height, _), hash) in lefts {
                self.left[height] = *hash;
            }
            self.index = Some(index);
        }
        Some(seal)
    }

    /// Whether `proof` shows `entry` to lie before the newest entry whose proof held. That takes no pairing.
    ///
    /// The siblings to the left of that entry's path are the complete subtrees that hold all before it. The start of
    /// this path must lead to one of them.
    pub(crate) fn precedes(&self, keys: &impl Keys, entry: &Entry, proof: &[u8]) -> bool {
        let Some((index, path)) = proof.first_chunk().zip(proof.get(24 + 48 + keys.nodes().div_ceil(8)..))
        else {
            return false;
        };
        let index = u64::from_le_bytes(*index);
        let Some(known) = self.index.filter(|&known| index < known) else { return false };
        let height = (index ^ known).ilog2() as usize;
        let last = (1 << height) - 1;
        let path = path.as_chunks().0.get(..height);
        path.and_then(|path| self.root(entry, index & last, last, path)) == Some(self.left[height])
    }

    /// The same check, which keeps no hashes. Returns the entry's index and path too.
    pub(crate) fn check<'a>(
        &self,
        keys: &impl Keys,
        entry: &Entry,
        proof: &'a [u8],
    ) -> Option<(Seal<'a>, u64, &'a [Hash])> {
        let (numbers, rest) = proof.split_first_chunk::<24>()?;
        let [index, round, size] = core::array::from_fn(|at| u64::from_le_bytes(numbers.as_chunks().0[at]));
        let (signature, rest) = rest.split_first_chunk()?;
        let (signers, path) = rest.split_at_checked(keys.nodes().div_ceil(8))?;
        let (path, []) = path.as_chunks() else { return None };
        let last = size.checked_sub(1).filter(|&last| index <= last)?;
        let seal = Seal { round, size, root: self.root(entry, index, last, path)?, signature, signers };
        keys.verify(&seal).then_some((seal, index, path))
    }

    /// The root that an audit path leads to (RFC 9162, section 2.1.3.2). Where it ends early, the kept hashes go on.
    fn root(&self, entry: &Entry, index: u64, last: u64, mut path: &[Hash]) -> Option<Hash> {
        let mut hash = Sha256::new_with_prefix([0]).chain_update(entry.bytes()).finalize().into();
        for (height, is_left) in siblings(index, last) {
            let sibling = *path.split_off_first().or(is_left.then_some(&self.left[height]))?;
            let pair = if is_left { [sibling, hash] } else { [hash, sibling] };
            hash = Sha256::new_with_prefix([1]).chain_update(pair.as_flattened()).finalize().into();
        }
        path.is_empty().then_some(hash)
    }
}

/// The height of each sibling on a leaf's path, and whether it is to the left. A node at the tree's right edge may have none.
fn siblings(index: u64, last: u64) -> impl Iterator<Item = (usize, bool)> {
    let sides = (0..64).map(move |height| (height, index >> height & 1 == 1));
    sides.filter(move |&(height, is_left)| is_left || index >> height < last >> height)
}

//! Checking a proof, as `docs/coap.md` lays it out.

use sha2::{Digest, Sha256};

use crate::chain::{Hash, Link};
use crate::kept_seal::KeptSeal;
use crate::{Entry, Keys, Seal};

/// The first byte of a mark's entry.
pub(crate) const MARK: u8 = 4;
/// The height of the tree of the sensors' states.
const STATES_HEIGHT: usize = 20;

/// A mark's entry and its proof, as yet unchecked.
#[derive(Clone, Copy)]
pub(crate) struct Mark<'a> {
    entry: &'a [u8],
    proof: &'a [u8],
}

/// A sensor's state and its path to a mark, as yet unchecked. Section 8 of `docs/formats.md` defines them.
#[derive(Clone, Copy)]
pub(crate) struct State<'a> {
    leaf: &'a [u8; 80],
    path: &'a [Hash],
    mark: Mark<'a>,
}

impl<'a> Mark<'a> {
    pub(crate) fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (entry, proof) = bytes.split_at_checked(22 + usize::from(*bytes.get(21)?))?;
        (entry[0] == MARK && entry.len() >= 135).then_some(Self { entry, proof })
    }

    /// The hash of the roster that holds from the next index on.
    pub(crate) fn roster(&self) -> &[u8] {
        &self.entry[39..71]
    }

    fn states_root(&self) -> &[u8] {
        &self.entry[71..103]
    }
}

impl<'a> State<'a> {
    pub(crate) fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (leaf, rest) = bytes.split_first_chunk()?;
        let (&count, rest) = rest.split_first().filter(|(count, _)| usize::from(**count) <= STATES_HEIGHT)?;
        let (path, rest) = rest.split_at_checked(32 * usize::from(count))?;
        Some(Self { leaf, path: path.as_chunks().0, mark: Mark::parse(rest.strip_prefix(&[3])?)? })
    }

    pub(crate) fn link(&self) -> Link {
        let number = u64::from_le_bytes(self.leaf.as_chunks().0[0]);
        Link { number, hash: self.leaf.as_rchunks().1[1] }
    }

    fn root(&self, sensor: u32) -> Hash {
        let leaf = Sha256::new_with_prefix([0]).chain_update(self.leaf).finalize().into();
        (0..STATES_HEIGHT).fold(leaf, |hash, height| {
            parent(hash, self.path.get(height).copied().unwrap_or_default(), sensor >> height & 1 == 1)
        })
    }
}

/// Checks proofs, and keeps the hashes of the newest entry's that the next may leave out.
///
/// The top of a path is the log's old, complete subtrees, of which there are more as it grows. They are the same from
/// one receipt to the next. A seal has signed the root that they lead to, so they prove earlier entries too.
pub struct Verifier {
    index: Option<u64>,
    /// The siblings to the left of that entry's path, by their height.
    left: [Hash; 64],
    pub(crate) kept: KeptSeal,
}

impl Default for Verifier {
    fn default() -> Self {
        Self { index: None, left: [[0; 32]; 64], kept: KeptSeal::NONE }
    }
}

impl Verifier {
    /// The index of the newest entry whose proof held.
    pub fn index(&self) -> Option<u64> {
        self.index
    }

    /// The next proof must come whole.
    pub(crate) fn forget(&mut self) {
        self.index = None;
    }

    /// The seal in `proof`, if that shows that a quorum has sealed a log that holds `entry`.
    pub fn verify<'a>(&mut self, keys: &impl Keys, entry: &Entry, proof: &'a [u8]) -> Option<Seal<'a>> {
        self.verify_leaf(keys, entry.bytes(), proof)
    }

    pub(crate) fn verify_mark<'a>(&mut self, keys: &impl Keys, mark: Mark<'a>) -> Option<Seal<'a>> {
        self.verify_leaf(keys, mark.entry, mark.proof)
    }

    /// Whether a quorum has sealed this as that sensor's state. A sensor with no entry has none.
    pub(crate) fn verify_state(&mut self, keys: &impl Keys, sensor: u32, state: State) -> bool {
        state.root(sensor) == state.mark.states_root() && self.verify_mark(keys, state.mark).is_some()
    }

    fn verify_leaf<'a>(&mut self, keys: &impl Keys, entry: &[u8], proof: &'a [u8]) -> Option<Seal<'a>> {
        let (numbers, rest) = proof.split_first_chunk::<24>()?;
        let [index, round, size] = core::array::from_fn(|at| u64::from_le_bytes(numbers.as_chunks().0[at]));
        let (signature, rest) = rest.split_first_chunk()?;
        let (signers, path) = rest.split_at_checked(keys.nodes().div_ceil(8))?;
        let (path, []) = path.as_chunks() else { return None };
        let last = size.checked_sub(1).filter(|&last| index <= last)?;
        let seal = Seal { round, size, root: self.root(entry, index, last, path)?, signature, signers };
        if !keys.verify(&seal) {
            return None;
        }
        self.kept = KeptSeal::of(&seal).unwrap_or(KeptSeal::NONE);
        if self.index < Some(index) {
            let lefts = siblings(index, last).zip(path).filter(|((_, is_left), _)| *is_left);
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
        path.and_then(|path| self.root(entry.bytes(), index & last, last, path)) == Some(self.left[height])
    }

    /// The root that an audit path leads to (RFC 9162, section 2.1.3.2). Where it ends early, the kept hashes go on.
    fn root(&self, entry: &[u8], index: u64, last: u64, mut path: &[Hash]) -> Option<Hash> {
        let mut hash = Sha256::new_with_prefix([0]).chain_update(entry).finalize().into();
        for (height, is_left) in siblings(index, last) {
            let sibling = *path.split_off_first().or(is_left.then_some(&self.left[height]))?;
            hash = parent(hash, sibling, is_left);
        }
        path.is_empty().then_some(hash)
    }
}

fn parent(hash: Hash, sibling: Hash, is_sibling_left: bool) -> Hash {
    let pair = if is_sibling_left { [sibling, hash] } else { [hash, sibling] };
    Sha256::new_with_prefix([1]).chain_update(pair.as_flattened()).finalize().into()
}

/// The height of each sibling on a leaf's path, and whether it is to the left. A node at the tree's right edge may have none.
fn siblings(index: u64, last: u64) -> impl Iterator<Item = (usize, bool)> {
    let sides = (0..64).map(move |height| (height, index >> height & 1 == 1));
    sides.filter(move |&(height, is_left)| is_left || index >> height < last >> height)
}

//! The sparse Merkle tree of the sensors' states.
//!
//! It has a leaf for every id that a sensor can have, and a subtree without entries hashes to zeros. So neither its
//! root nor a proof depends on the roster, and enrolling a sensor changes nothing here.

use std::sync::Arc;

use super::SensorState;
use crate::{Hash, Params, SensorId, merkle, sha256};

pub(super) const EMPTY: Hash = [0; 32];
const HEIGHT: u32 = Params::SENSORS_MAX.ilog2();
/// So many levels share one allocation. With one each, a node spent longer on pointers than on hashes.
const BLOCK_HEIGHT: u32 = 4;
const WIDTH: usize = 1 << BLOCK_HEIGHT;

/// Every sensor's state. A clone costs nothing and shares all blocks that later changes leave alone, hashes included.
/// So each unsealed round, the store and its readers keep their own.
#[derive(Debug, Clone, Default)]
pub struct StateTree(Subtree);

#[derive(Debug, Clone, Default)]
enum Subtree {
    #[default]
    Empty,
    Leaves(Arc<Block<SensorState>>),
    Inner(Arc<Block<Subtree>>),
}

#[derive(Debug, Clone, Default)]
struct Block<T> {
    children: [T; WIDTH],
    /// The root is at 1, and the two below `i` are at `2i` and `2i + 1`. So the children's begin at `WIDTH`.
    hashes: [Hash; 2 * WIDTH],
}

impl StateTree {
    /// The root, as a mark holds it.
    pub fn root(&self) -> Hash {
        self.0.hashes()[1]
    }

    /// One sensor's state.
    pub fn get(&self, sensor: SensorId) -> SensorState {
        match self.descent(sensor).last() {
            Some((Subtree::Leaves(block), place)) if has_leaf(sensor) => block.children[place],
            _ => SensorState::default(),
        }
    }

    /// The states of the sensors that have entries, by rising id.
    pub fn to_vec(&self) -> Vec<(SensorId, SensorState)> {
        let mut states = Vec::new();
        self.0.collect(0, &mut states);
        states
    }

    /// The siblings on the way from a sensor's leaf to the root, without the empty ones at the end.
    pub fn path(&self, sensor: SensorId) -> Vec<Hash> {
        let siblings = self.descent(sensor).flat_map(|(subtree, place)| {
            (0..BLOCK_HEIGHT).rev().map(move |level| subtree.hashes()[(WIDTH + place) >> level ^ 1])
        });
        let mut path: Vec<_> = siblings.skip_while(|hash| *hash == EMPTY).collect();
        path.reverse();
        path
    }

    /// The root of the tree in which a sensor has this state and this [`StateTree::path`].
    pub fn root_by_path(sensor: SensorId, state: &SensorState, path: &[Hash]) -> Option<Hash> {
        let mut siblings = Vec::from_iter(path.iter().copied().map(Some));
        siblings.resize(path.len().max(HEIGHT as usize), None);
        Self::root_by_siblings(&[(sensor, *state)], &siblings)
    }

    /// What joins some sensors' leaves to the root, level by level and from left to right. `None` stands for an empty subtree.
    /// Their ids must rise.
    pub fn siblings(&self, sensors: &[SensorId]) -> Vec<Option<Hash>> {
        let mut siblings = Vec::new();
        let note = |level, position: u32| {
            let mut blocks = self.descent(SensorId(position << level));
            let (block, place) = blocks.nth(((HEIGHT - 1 - level) / BLOCK_HEIGHT) as usize)?;
            let hash = block.hashes()[(WIDTH + place) >> (level % BLOCK_HEIGHT)];
            siblings.push((hash != EMPTY).then_some(hash));
            Some(())
        };
        climb_together(sensors.iter().map(|sensor| (sensor.0, ())).collect(), note, |(), ()| ());
        siblings
    }

    /// The root of the tree in which these sensors have these states and these [`StateTree::siblings`].
    pub fn root_by_siblings(states: &[(SensorId, SensorState)], siblings: &[Option<Hash>]) -> Option<Hash> {
        if !states.is_sorted_by(|a, b| a.0 < b.0) || !has_leaf(states.last()?.0) {
            return None;
        }
        let leaves = states.iter().map(|(sensor, state)| (sensor.0, state.leaf())).collect();
        let mut siblings = siblings.iter().map(|hash| hash.unwrap_or(EMPTY));
        climb_together(leaves, |_, _| siblings.next(), join).filter(|_| siblings.next().is_none())
    }

    /// Folds each item into its sensor's state, in their order. Items of writers that are no sensors are left out.
    pub(super) fn update<T>(
        &mut self,
        items: impl Iterator<Item = (SensorId, T)>,
        fold: impl Fn(SensorState, &T) -> SensorState,
    ) {
        let mut items: Vec<_> = items.filter(|(sensor, _)| has_leaf(*sensor)).collect();
        items.sort_by_key(|(sensor, _)| *sensor);
        if !items.is_empty() {
            self.0.update(HEIGHT - BLOCK_HEIGHT, &items, &fold);
        }
    }

    /// The blocks above a sensor from the top down, each with the place of the child that leads there.
    fn descent(&self, sensor: SensorId) -> impl Iterator<Item = (&Subtree, usize)> {
        (0..HEIGHT).step_by(BLOCK_HEIGHT as usize).rev().scan(&self.0, move |next, level| {
            let (subtree, place) = (*next, place(sensor, level));
            if let Subtree::Inner(block) = subtree {
                *next = &block.children[place];
            }
            Some((subtree, place))
        })
    }
}

impl FromIterator<(SensorId, SensorState)> for StateTree {
    fn from_iter<I: IntoIterator<Item = (SensorId, SensorState)>>(states: I) -> Self {
        let mut tree = Self::default();
        tree.update(states.into_iter().filter(|(_, state)| *state != SensorState::default()), |_, state| {
            *state
        });
        tree
    }
}

impl Subtree {
    fn hashes(&self) -> &[Hash; 2 * WIDTH] {
        match self {
            Self::Empty => &[EMPTY; 2 * WIDTH],
            Self::Leaves(block) => &block.hashes,
            Self::Inner(block) => &block.hashes,
        }
    }

    /// `position` is its place among the blocks of its level.
    fn collect(&self, position: u32, states: &mut Vec<(SensorId, SensorState)>) {
        let positions = position * WIDTH as u32..;
        match self {
            Self::Empty => {}
            Self::Leaves(block) => {
                let all = positions.map(SensorId).zip(block.children);
                states.extend(all.filter(|(_, state)| *state != SensorState::default()));
            }
            Self::Inner(block) => {
                for (position, child) in positions.zip(&block.children) {
                    child.collect(position, states);
                }
            }
        }
    }

    /// Its children are at this level. The items are sorted by sensor, and all lie under it.
    fn update<T>(
        &mut self,
        level: u32,
        items: &[(SensorId, T)],
        fold: &impl Fn(SensorState, &T) -> SensorState,
    ) {
        match self {
            Self::Empty => {
                *self = if level == 0 { Self::Leaves(Arc::default()) } else { Self::Inner(Arc::default()) };
                self.update(level, items, fold);
            }
            Self::Leaves(block) => {
                let (Block { children, hashes }, mut changed) = (Arc::make_mut(block), 0);
                for (sensor, item) in items {
                    let place = place(*sensor, level);
                    children[place] = fold(children[place], item);
                    changed |= 1 << place;
                }
                // No entry leaves a state at its default, so none of these is empty.
                sha256::each(
                    ones(changed),
                    |at| children[at].message(),
                    |at, hash| hashes[WIDTH + at] = hash,
                );
                hash_above(hashes, changed);
            }
            Self::Inner(block) => {
                let (Block { children, hashes }, mut changed) = (Arc::make_mut(block), 0);
                for run in items.chunk_by(|a, b| place(a.0, level) == place(b.0, level)) {
                    let place = place(run[0].0, level);
                    children[place].update(level - BLOCK_HEIGHT, run, fold);
                    hashes[WIDTH + place] = children[place].hashes()[1];
                    changed |= 1 << place;
                }
                hash_above(hashes, changed);
            }
        }
    }
}

/// Hashes all of a block above the children whose bits are set, none of which is empty.
fn hash_above(hashes: &mut [Hash; 2 * WIDTH], mut changed: u32) {
    for width in (0..BLOCK_HEIGHT).rev().map(|level| 1 << level) {
        changed = ones(changed).fold(0, |parents, at| parents | 1 << (at / 2));
        let (above, below) = hashes.split_at_mut(2 * width);
        let message = |at: usize| merkle::node_message(&below[2 * at], &below[2 * at + 1]);
        sha256::each(ones(changed), message, |at, hash| above[width + at] = hash);
    }
}

/// The places of the bits that are set.
fn ones(bits: u32) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(bits), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

/// Joins the nodes at these rising positions up to the root, and asks for each sibling that is not among them.
fn climb_together<T>(
    mut nodes: Vec<(u32, T)>,
    mut sibling: impl FnMut(u32, u32) -> Option<T>,
    join: impl Fn(&T, &T) -> T,
) -> Option<T> {
    for level in 0..HEIGHT {
        let parents = nodes.chunk_by(|a, b| a.0 / 2 == b.0 / 2).map(|children| {
            let (position, first) = &children[0];
            let parent = match children.get(1) {
                Some((_, second)) => join(first, second),
                None if position % 2 == 0 => join(first, &sibling(level, position + 1)?),
                None => join(&sibling(level, position - 1)?, first),
            };
            Some((position / 2, parent))
        });
        nodes = parents.collect::<Option<_>>()?;
    }
    nodes.pop().map(|(_, root)| root)
}

fn has_leaf(sensor: SensorId) -> bool {
    sensor.index() < Params::SENSORS_MAX
}

/// The low bits of the position of a sensor's ancestor at this level. Leaves are at level 0.
fn place(sensor: SensorId, level: u32) -> usize {
    (sensor.index() >> level) % WIDTH
}

fn join(left: &Hash, right: &Hash) -> Hash {
    if *left == EMPTY && *right == EMPTY { EMPTY } else { merkle::node_hash(left, right) }
}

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

/// A sensor's state, and its items, of which there is at least one.
pub(super) type Change<'a, T> = (&'a mut SensorState, &'a [(SensorId, T)]);

/// A block of leaves, and the items that lie under it.
type Opened<'a, T> = (&'a mut Block<SensorState>, &'a [(SensorId, T)]);

/// A block's hashes, and a bit for each child that has changed.
type Stale<'a> = (&'a mut [Hash; 2 * WIDTH], u32);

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

    /// Has `change` fold the items into their sensors' states, all at once. Each sensor's stay in their order. Items of
    /// writers that are no sensors are left out.
    pub(super) fn update<T>(
        &mut self,
        items: impl Iterator<Item = (SensorId, T)>,
        change: impl FnOnce(Vec<Change<T>>),
    ) {
        let mut items: Vec<_> = items.filter(|(sensor, _)| has_leaf(*sensor)).collect();
        items.sort_by_key(|(sensor, _)| *sensor);
        if items.is_empty() {
            return;
        }
        let mut blocks = Vec::new();
        self.0.open(HEIGHT - BLOCK_HEIGHT, &items, &mut blocks);
        let mut changes = Vec::with_capacity(items.len());
        for (block, items) in &mut blocks {
            changes.extend(with_items(&mut block.children, 0, items).map(|(_, state, items)| (state, items)));
        }
        change(changes);
        // No entry leaves a state at its default, so none of these is empty.
        let places = |items: &[(SensorId, T)]| items.iter().fold(0, |all, it| all | 1 << place(it.0, 0));
        let blocks = Vec::from_iter(blocks.into_iter().map(|(block, items)| (block, places(items))));
        let states = blocks.iter().flat_map(|(block, changed)| ones(*changed).map(|at| &block.children[at]));
        let mut leaves = sha256::all(states.map(SensorState::message)).into_iter();
        let mut stale =
            Vec::from_iter(blocks.into_iter().map(|(block, changed)| (&mut block.hashes, changed)));
        for (hashes, changed) in &mut stale {
            ones(*changed).zip(&mut leaves).for_each(|(at, leaf)| hashes[WIDTH + at] = leaf);
        }
        hash_above(&mut stale);
        self.0.hash_inner(HEIGHT - BLOCK_HEIGHT, &items);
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
        tree.update(states.into_iter().filter(|(_, state)| *state != SensorState::default()), |states| {
            states.into_iter().for_each(|(state, given)| *state = given[given.len() - 1].1)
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

    /// Lists the blocks of leaves that the items fall in, which it first makes its own. Its children are at this level.
    /// The items are sorted by sensor, and all lie under it.
    fn open<'a, T>(&'a mut self, level: u32, items: &'a [(SensorId, T)], blocks: &mut Vec<Opened<'a, T>>) {
        match self {
            Self::Empty => {
                *self = if level == 0 { Self::Leaves(Arc::default()) } else { Self::Inner(Arc::default()) };
                self.open(level, items, blocks);
            }
            Self::Leaves(block) => blocks.push((Arc::make_mut(block), items)),
            Self::Inner(block) => {
                for (_, child, items) in with_items(&mut Arc::make_mut(block).children, level, items) {
                    child.open(level - BLOCK_HEIGHT, items, blocks);
                }
            }
        }
    }

    /// Hashes the blocks above those, once they have been hashed themselves.
    fn hash_inner<T>(&mut self, level: u32, items: &[(SensorId, T)]) {
        let Self::Inner(block) = self else { return };
        let (Block { children, hashes }, mut changed) = (Arc::make_mut(block), 0);
        for (place, child, items) in with_items(children, level, items) {
            child.hash_inner(level - BLOCK_HEIGHT, items);
            hashes[WIDTH + place] = child.hashes()[1];
            changed |= 1 << place;
        }
        hash_above(&mut [(hashes, changed)]);
    }
}

/// Those of a block's children, which are at this level, that some of the sorted items lie under. Each comes with its
/// place and its items.
fn with_items<'a, C, T>(
    children: &'a mut [C; WIDTH],
    level: u32,
    items: &'a [(SensorId, T)],
) -> impl Iterator<Item = (usize, &'a mut C, &'a [(SensorId, T)])> {
    let mut children = children.iter_mut().enumerate();
    items.chunk_by(move |a, b| place(a.0, level) == place(b.0, level)).map(move |run| {
        let (at, child) = children.find(|(at, _)| *at == place(run[0].0, level)).expect("the places rise");
        (at, child, run)
    })
}

/// Hashes all of these blocks above the children that have changed, none of which is empty.
fn hash_above(blocks: &mut [Stale]) {
    for width in (0..BLOCK_HEIGHT).rev().map(|level| 1 << level) {
        for (_, changed) in &mut *blocks {
            *changed = ones(*changed).fold(0, |parents, at| parents | 1 << (at / 2));
        }
        let pairs =
            blocks.iter().flat_map(|(hashes, changed)| ones(*changed).map(|at| &hashes[2 * (width + at)..]));
        let mut parents = sha256::all(pairs.map(|pair| merkle::node_message(&pair[0], &pair[1]))).into_iter();
        for (hashes, changed) in &mut *blocks {
            ones(*changed).zip(&mut parents).for_each(|(at, parent)| hashes[width + at] = parent);
        }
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

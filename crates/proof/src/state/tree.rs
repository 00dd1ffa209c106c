//! The sparse Merkle tree of the sensors' states.
//!
//! It has a leaf for every id that a sensor can have, and a subtree without entries hashes to zeros. So neither its
//! root nor a proof depends on the roster, and enrolling a sensor changes nothing here.

use std::sync::{Arc, OnceLock};

use super::SensorState;
use crate::{Hash, Params, SensorId, merkle};

pub(super) const EMPTY: Hash = [0; 32];
const HEIGHT: u32 = Params::SENSORS_MAX.ilog2();

/// Every sensor's state. A clone costs nothing and shares all that later changes leave alone, hashes included.
/// So each unsealed round, the store and its readers keep their own, and a node is hashed once, when first needed.
#[derive(Debug, Clone, Default)]
pub struct StateTree(Subtree);

#[derive(Debug, Clone, Default)]
enum Subtree {
    #[default]
    Empty,
    Leaf(Arc<Hashed<SensorState>>),
    Inner(Arc<Hashed<[Subtree; 2]>>),
}

#[derive(Debug)]
struct Hashed<T> {
    value: T,
    hash: OnceLock<Hash>,
}

impl StateTree {
    /// The root, as a mark holds it.
    pub fn root(&self) -> Hash {
        self.0.hash()
    }

    /// One sensor's state.
    pub fn get(&self, sensor: SensorId) -> SensorState {
        if !has_leaf(sensor) {
            return SensorState::default();
        }
        (0..HEIGHT).rev().fold(&self.0, |node, level| &node.children()[side(sensor, level)]).state()
    }

    /// The states of the sensors that have entries, by rising id.
    pub fn to_vec(&self) -> Vec<(SensorId, SensorState)> {
        let (mut states, mut stack) = (Vec::new(), vec![(0, &self.0)]);
        while let Some((position, node)) = stack.pop() {
            match node {
                Subtree::Empty => {}
                Subtree::Leaf(leaf) => states.push((SensorId(position), leaf.value)),
                Subtree::Inner(inner) => {
                    stack.extend([(2 * position + 1, &inner.value[1]), (2 * position, &inner.value[0])]);
                }
            }
        }
        states
    }

    /// The siblings on the way from a sensor's leaf to the root, without the empty ones at the end.
    pub fn path(&self, sensor: SensorId) -> Vec<Hash> {
        let mut node = &self.0;
        let siblings = (0..HEIGHT).rev().map(|level| {
            let (children, side) = (node.children(), side(sensor, level));
            node = &children[side];
            children[1 - side].hash()
        });
        let mut path: Vec<_> = siblings.skip_while(|hash| *hash == EMPTY).collect();
        path.reverse();
        path
    }

    /// The root of the tree in which a sensor has this state and this [`StateTree::path`].
    pub fn root_by_path(sensor: SensorId, state: &SensorState, path: &[Hash]) -> Option<Hash> {
        let climb = |hash, level| {
            let sibling = path.get(level as usize).unwrap_or(&EMPTY);
            if side(sensor, level) == 0 { join(&hash, sibling) } else { join(sibling, &hash) }
        };
        (has_leaf(sensor) && path.len() <= HEIGHT as usize).then(|| (0..HEIGHT).fold(state.leaf(), climb))
    }

    /// Folds each item into its sensor's state, in their order. Items of writers that are no sensors are left out.
    pub(super) fn update<T>(
        &mut self,
        items: impl Iterator<Item = (SensorId, T)>,
        fold: impl Fn(SensorState, &T) -> SensorState,
    ) {
        let mut items: Vec<_> = items.filter(|(sensor, _)| has_leaf(*sensor)).collect();
        items.sort_by_key(|(sensor, _)| *sensor);
        self.0 = self.0.updated(HEIGHT, &items, &fold);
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
    fn hash(&self) -> Hash {
        match self {
            Self::Empty => EMPTY,
            Self::Leaf(leaf) => *leaf.hash.get_or_init(|| leaf.value.leaf()),
            Self::Inner(inner) => {
                *inner.hash.get_or_init(|| join(&inner.value[0].hash(), &inner.value[1].hash()))
            }
        }
    }

    fn children(&self) -> &[Self; 2] {
        match self {
            Self::Inner(inner) => &inner.value,
            _ => &[Self::Empty, Self::Empty],
        }
    }

    fn state(&self) -> SensorState {
        match self {
            Self::Leaf(leaf) => leaf.value,
            _ => SensorState::default(),
        }
    }

    /// The items are sorted by sensor, and all lie under this subtree.
    fn updated<T>(
        &self,
        height: u32,
        items: &[(SensorId, T)],
        fold: &impl Fn(SensorState, &T) -> SensorState,
    ) -> Self {
        if items.is_empty() {
            return self.clone();
        }
        let Some(level) = height.checked_sub(1) else {
            let value = items.iter().fold(self.state(), |state, (_, item)| fold(state, item));
            return Self::Leaf(Arc::new(Hashed { value, hash: OnceLock::new() }));
        };
        let (low, high) = items.split_at(items.partition_point(|(sensor, _)| side(*sensor, level) == 0));
        let [left, right] = self.children();
        let value = [left.updated(level, low, fold), right.updated(level, high, fold)];
        Self::Inner(Arc::new(Hashed { value, hash: OnceLock::new() }))
    }
}

fn has_leaf(sensor: SensorId) -> bool {
    sensor.index() < Params::SENSORS_MAX
}

/// 0 if the sensor's ancestor at this level is a left child, and 1 if it is a right one. Leaves are at level 0.
fn side(sensor: SensorId, level: u32) -> usize {
    sensor.index() >> level & 1
}

fn join(left: &Hash, right: &Hash) -> Hash {
    if *left == EMPTY && *right == EMPTY { EMPTY } else { merkle::node_hash(left, right) }
}

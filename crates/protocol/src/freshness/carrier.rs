//! An author's part: one root for its vertex, and a path for each node that asks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewatch_proof::{Hash, NodeId, NonceStep, NonceTree, Round};

use crate::Time;
use crate::context::Context;
use crate::tuning::{NONCE_VERTICES_MAX, PATHS_BURST, nonce_pause};
use crate::wire::message::Path;

#[derive(Default)]
pub(crate) struct Carrier {
    /// Each node's newest root, for the next vertex.
    offered: BTreeMap<NodeId, Hash>,
    /// Oldest first.
    carried: VecDeque<Carried>,
    /// The nodes that get their next path unasked.
    waiting: BTreeSet<NodeId>,
    /// For each node, the time until which its allowance of paths is spent.
    spent_until: BTreeMap<NodeId, Time>,
}

/// The roots in one of this node's vertices.
struct Carried {
    round: Round,
    /// Whose each leaf is, in order.
    nodes: Vec<NodeId>,
    tree: NonceTree,
    /// Once the vertex is logged: the index of its mark, and the steps from the tree's root to there.
    mark: Option<(u64, Vec<NonceStep>)>,
}

impl Carried {
    fn path(&self, node: NodeId) -> Option<Path> {
        let (mark, last_steps) = self.mark.as_ref()?;
        let place = self.nodes.binary_search(&node).ok()?;
        let steps = self.tree.steps(place).chain(last_steps.iter().copied()).collect();
        Some(Path { root: self.tree.leaves()[place], mark: *mark, steps })
    }
}

impl Carrier {
    pub(crate) fn on_offer(&mut self, from: NodeId, root: Hash) {
        self.offered.insert(from, root);
    }

    /// The root for this node's vertex in a round.
    pub(crate) fn write(&mut self, round: Round) -> Option<Hash> {
        let (nodes, roots) = std::mem::take(&mut self.offered).into_iter().unzip();
        let tree = NonceTree::new(roots)?;
        let root = tree.root();
        if self.carried.len() == NONCE_VERTICES_MAX {
            self.carried.pop_front();
        }
        self.carried.push_back(Carried { round, nodes, tree, mark: None });
        Some(root)
    }

    /// A node's newest path, unless that is from before the round `first`. The node then gets the next one.
    pub(crate) fn on_want(&mut self, from: NodeId, first: Round) -> Option<Path> {
        let path = self.carried.iter().rev().filter(|it| it.round >= first).find_map(|it| it.path(from));
        if path.is_none() {
            self.waiting.insert(from);
        }
        path
    }

    /// Whether a node may have another path now, which this then counts. It gets as many as it may make offers.
    pub(crate) fn may_send(&mut self, cx: &Context, to: NodeId) -> bool {
        let (spent_until, pause) = (self.spent_until.entry(to).or_default(), nonce_pause(&cx.params));
        let has_room = *spent_until < cx.now + pause * PATHS_BURST;
        if has_room {
            *spent_until = cx.now.max(*spent_until) + pause;
        }
        has_room
    }

    /// Takes the roots of a logged round's vertices and the index of its mark, and returns the paths that nodes wait for.
    pub(crate) fn logged(&mut self, round: Round, roots: &[Hash], mark: u64) -> Vec<(NodeId, Path)> {
        let mut paths = Vec::new();
        for carried in self.carried.iter_mut().filter(|it| it.round == round) {
            let Some(place) = roots.iter().position(|root| *root == carried.tree.root()) else { continue };
            carried.mark = NonceTree::new(roots.to_vec()).map(|tree| (mark, tree.steps(place).collect()));
            self.waiting.retain(|&node| carried.path(node).map(|path| paths.push((node, path))).is_none());
        }
        paths
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_gets_one_leaf_however_much_it_offers_and_its_path_once_the_vertex_is_logged() {
        let mut carrier = Carrier::default();
        (0..=255).for_each(|byte| carrier.on_offer(NodeId(1), [byte; 32]));
        carrier.on_offer(NodeId(2), [7; 32]);
        let (skipped, _) = (carrier.write(5).unwrap(), carrier.on_want(NodeId(2), 5));
        assert_eq!((carrier.write(6), carrier.logged(5, &[[9; 32]], 40)), (None, Vec::new()));

        carrier.on_offer(NodeId(1), [255; 32]);
        carrier.on_offer(NodeId(2), [7; 32]);
        assert_eq!(carrier.write(7), Some(skipped));
        let roots = vec![[9; 32], skipped];
        let [(NodeId(2), path)] = &carrier.logged(7, &roots, 41)[..] else { panic!("only node 2 has asked") };
        assert_eq!((path.mark, path.steps.len()), (41, 2));
        assert_eq!(NonceStep::climb(&[7; 32], &path.steps), NonceTree::new(roots).unwrap().root());
        assert_eq!(carrier.on_want(NodeId(1), 7).map(|path| path.root), Some([255; 32]));
        assert_eq!(carrier.on_want(NodeId(1), 8), None);
    }
}

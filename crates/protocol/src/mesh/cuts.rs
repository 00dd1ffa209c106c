//! Which single nodes and links hold the valley together, by the maps. Only the status asks.

use tidewatch_proof::NodeId;

use super::{Mesh, spare};
use crate::Time;
use crate::tuning::{CHARTING_TIME, RELAYING_FOR, TRIAL_TICKS};

/// A node or a link whose loss would part the voters. Nodes have their ids in the present roster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cut {
    /// The node, or one end of the link.
    pub node: NodeId,
    /// The link's other end.
    pub other_end: Option<NodeId>,
    /// The most voters that would still be joined.
    pub voters_left: usize,
}

/// What the links between the voters can bear.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Frailty {
    /// The single nodes and links that hold them together.
    pub cuts: Vec<Cut>,
    /// How many nodes can be lost, whichever they are, with a quorum still joined. It is `None` if all hear each other.
    pub spare_nodes: Option<usize>,
}

impl Mesh {
    /// Asks for all maps anew, since they are otherwise kept fresh only while a peer is missing. Returns whether
    /// [`Mesh::frailty`] had better wait for them.
    pub fn refresh(&mut self, now: Time) -> bool {
        if !self.is_sparse(now) {
            return false;
        }
        let began = self.refreshed_at.filter(|&at| now < at + self.tick * 2 * TRIAL_TICKS).unwrap_or(now);
        if began == now {
            (self.refreshed_at, self.search.0) = (Some(now), true);
            self.wanted_until = now + self.tick * TRIAL_TICKS;
        }
        now < began + CHARTING_TIME
    }

    /// What joins these voters. A node that neither needs a relay nor is one knows of no missing link.
    pub fn frailty(&self, voters: &[NodeId], quorum: usize, now: Time) -> Frailty {
        let Some(me) = self.me.filter(|_| self.is_sparse(now)) else { return Frailty::default() };
        let seated = self.directory.iter().filter_map(|(number, peer)| Some((number, peer.seat?)));
        let mut nodes = Vec::from_iter(seated.filter(|&(it, _)| it == me || self.standing(it).is_in_reach));
        nodes.sort_by_key(|&(number, _)| number != me);
        let maps = Vec::from_iter(nodes.iter().map(|&(number, _)| self.chart.map(number)));
        let hears = |a: usize, b: usize| match nodes[a].0 == me {
            true => self.neighbours.has(nodes[b].0),
            false => maps[a].is_none_or(|map| map.has(nodes[b].0)),
        };
        let votes = Vec::from_iter(nodes.iter().map(|(_, seat)| voters.contains(seat)));
        let cut = |(a, b, voters_left): (usize, Option<usize>, usize)| {
            let (a, b) = (nodes[a].1, b.map(|b| nodes[b].1));
            Cut { node: b.map_or(a, |b| a.min(b)), other_end: b.map(|b| a.max(b)), voters_left }
        };
        let is_linked = |a, b| hears(a, b) && hears(b, a);
        let mut cuts = Vec::from_iter(find(&votes, is_linked).into_iter().map(cut));
        cuts.sort_unstable();
        Frailty { cuts, spare_nodes: Some(spare::count(&votes, quorum, is_linked)) }
    }

    fn is_sparse(&self, now: Time) -> bool {
        self.routes(now).next().is_some() || self.forwarded_at.is_some_and(|at| now < at + RELAYING_FOR)
    }
}

/// A node in a depth-first search.
#[derive(Clone, Copy, Default)]
struct Visit {
    parent: usize,
    /// Its place in the search, and the earliest place to which its subtree has a link.
    place: usize,
    low: usize,
    /// The voters in its subtree; in the subtrees that hang on it alone; and in the largest of those.
    voters: usize,
    hanging: usize,
    largest: usize,
}

/// Tarjan's search for cut vertices and bridges, among the nodes that are joined to node 0. Each comes with the most voters
/// that stay joined without it, and only if voters are left on two sides.
fn find(votes: &[bool], is_linked: impl Fn(usize, usize) -> bool) -> Vec<(usize, Option<usize>, usize)> {
    let mut visits = vec![None; votes.len()];
    let (mut stack, mut places, mut bridges) = (Vec::new(), 0.., Vec::new());
    let mut enter = |node: usize, parent| {
        let place = places.next().unwrap_or_default();
        Some(Visit { parent, place, low: place, voters: votes[node].into(), ..Visit::default() })
    };
    if let Some(root) = visits.first_mut() {
        *root = enter(0, 0);
        stack.push((0, 0..votes.len()));
    }
    while let Some((node, others)) = stack.last_mut() {
        let (node, next) = (*node, others.find(|&other| other != *node && is_linked(*node, other)));
        let Some(own) = visits[node] else { break };
        match next.map(|other| (other, visits[other])) {
            Some((other, None)) => {
                visits[other] = enter(other, node);
                stack.push((other, 0..votes.len()));
            }
            Some((other, Some(_))) if other == own.parent => {}
            Some((_, Some(seen))) => visits[node] = Some(Visit { low: own.low.min(seen.place), ..own }),
            None => {
                stack.pop();
                let Some(parent) = visits[own.parent].as_mut().filter(|_| node != 0) else { continue };
                (parent.low, parent.voters) = (parent.low.min(own.low), parent.voters + own.voters);
                if own.low >= parent.place {
                    (parent.hanging, parent.largest) =
                        (parent.hanging + own.voters, parent.largest.max(own.voters));
                }
                bridges.extend((own.low > parent.place).then_some((own.parent, node, own.voters)));
            }
        }
    }
    let all = visits.first().copied().flatten().map_or(0, |root| root.voters);
    let nodes = visits.iter().enumerate().filter_map(|(node, visit)| {
        let (Visit { hanging, largest, .. }, others) = ((*visit)?, all - usize::from(votes[node]));
        Some((node, None, largest.max(others - hanging))).filter(|it| it.2 < others)
    });
    let links = bridges.into_iter().map(|(a, b, beyond)| (a, Some(b), beyond.max(all - beyond)));
    nodes.chain(links.filter(|it| it.2 < all)).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The nodes that these links join to one.
    fn joined(first: usize, links: &[(usize, usize)]) -> BTreeSet<usize> {
        let mut found = BTreeSet::from([first]);
        while let Some(&(a, b)) = links.iter().find(|(a, b)| found.contains(a) != found.contains(b)) {
            found.extend([a, b]);
        }
        found
    }

    #[test]
    fn the_search_agrees_with_taking_out_each_node_and_link_in_turn() {
        for seed in 0..300 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (count, density) = (rng.random_range(1..12), rng.random_range(0.1..0.6));
            let votes = Vec::from_iter((0..count).map(|_| rng.random_bool(0.8)));
            let pairs = (0..count).flat_map(|b| (0..b).map(move |a| (a, b)));
            let links = Vec::from_iter(pairs.filter(|_| rng.random_bool(density)));
            let nodes = joined(0, &links);
            let cut = |node: usize, other_end: Option<usize>| {
                let is_kept = |&(a, b): &(usize, usize)| {
                    other_end.map_or(a != node && b != node, |end| (a, b) != (node, end))
                };
                let kept = Vec::from_iter(links.iter().copied().filter(is_kept));
                let rest = || nodes.iter().copied().filter(|&it| other_end.is_some() || it != node);
                let voters = |first| joined(first, &kept).into_iter().filter(|&it| votes[it]).count();
                let most = rest().map(voters).max()?;
                (most < rest().filter(|&it| votes[it]).count()).then_some((node, other_end, most))
            };
            let expected = nodes.iter().map(|&node| cut(node, None));
            let expected = expected.chain(links.iter().map(|&(a, b)| cut(a, Some(b)))).flatten();
            let found = find(&votes, |a, b| links.contains(&(a.min(b), a.max(b))));
            let found =
                found.into_iter().map(|(a, b, left)| (a.min(b.unwrap_or(a)), b.map(|b| b.max(a)), left));
            assert_eq!(BTreeSet::from_iter(found), BTreeSet::from_iter(expected), "seed {seed}");
        }
    }
}

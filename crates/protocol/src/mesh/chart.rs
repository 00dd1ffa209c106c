//! What a node has learned of the mesh: who says that it hears whom, and who seems to lose what it is given.
//!
//! A trial shows only that something on a route was lost. Its blame is shared out in proportion to what each node already has,
//! and an answer clears them all a little. That is expectation maximisation, so over many routes the blame gathers where the
//! loss is. A liar can blame others only by not answering, which its own share soon explains.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use rand::Rng;
use tidewatch_proof::NodeId;

use crate::Time;
use crate::tuning::{BLAME, BLAME_HALF_LIFE, BLAME_STEP};
use crate::wire::frame::{HOPS_MAX, Map};

/// What a node that is about to leave the roster costs as a relay. It is more than any blame does.
const LEAVER_COST: f64 = 20.0;

/// A receiver may explain no more of a miss than this, or a swallower before it would never be found out.
const END_BLAME_MAX: f64 = 0.5;

#[derive(Default)]
pub(super) struct Chart {
    nodes: BTreeMap<NodeId, Charted>,
}

#[derive(Default)]
struct Charted {
    map: Option<(Map, u32)>,
    as_relay: Blame,
    as_end: Blame,
}

/// The share of trials that a node is thought to lose.
#[derive(Clone, Copy, Default)]
struct Blame {
    share: f64,
    at: Time,
}

/// The cheapest route to each node that the maps lead to: the relay before it, or the node itself for a neighbour.
#[derive(Default)]
pub(super) struct Tree(Vec<Option<NodeId>>);

/// What only the chart's owner knows of a peer.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub(super) is_neighbour: bool,
    /// Whether it answers, directly or through relays. Otherwise its map is old news.
    pub(super) is_in_reach: bool,
    pub(super) is_leaving: bool,
}

impl Blame {
    fn at(&self, now: Time) -> f64 {
        let faded = self.share * (-now.saturating_sub(self.at).div_duration_f64(BLAME_HALF_LIFE)).exp2();
        faded.clamp(*BLAME.start(), *BLAME.end())
    }

    /// `odds` is how likely the trial was to miss, if it did.
    fn learn(&mut self, odds: Option<f64>, most: f64, now: Time) {
        let share = self.at(now);
        let own = odds.map_or(0.0, |odds| share / odds);
        *self = Self { share: (share + BLAME_STEP * (own - share)).min(most), at: now };
    }
}

impl Chart {
    pub(super) fn forget_from(&mut self, first: NodeId) {
        self.nodes.split_off(&first);
    }

    pub(super) fn set_map(&mut self, node: NodeId, map: Map) {
        let digest = map.digest();
        self.nodes.entry(node).or_default().map = Some((map, digest));
    }

    pub(super) fn digest(&self, node: NodeId) -> u32 {
        self.nodes.get(&node).and_then(|it| it.map.as_ref()).map_or(0, |&(_, digest)| digest)
    }

    pub(super) fn map(&self, node: NodeId) -> Option<&Map> {
        Some(&self.nodes.get(&node)?.map.as_ref()?.0)
    }

    /// Learns from the trial of a route.
    pub(super) fn learn(&mut self, relays: &[NodeId], end: NodeId, has_missed: bool, now: Time) {
        let mut passes = 1.0 - self.nodes.entry(end).or_default().as_end.at(now);
        relays
            .iter()
            .for_each(|&relay| passes *= 1.0 - self.nodes.entry(relay).or_default().as_relay.at(now));
        let odds = has_missed.then_some(1.0 - passes);
        self.nodes.entry(end).or_default().as_end.learn(odds, END_BLAME_MAX, now);
        relays.iter().for_each(|&relay| self.nodes.entry(relay).or_default().as_relay.learn(odds, 1.0, now));
    }

    /// Dijkstra's search among so many peers. Costs vary at random, so that a route which fails is not chosen for ever,
    /// and equal relays share the work. A link counts only if both its ends attest it, where both can be asked.
    pub(super) fn tree(
        &self,
        (me, peers): (NodeId, usize),
        standing: impl Fn(NodeId) -> Standing,
        now: Time,
        rng: &mut impl Rng,
    ) -> Tree {
        let (mut before, mut open) = (vec![None; peers], BinaryHeap::new());
        let mut unreached =
            Vec::from_iter((0..peers.div_ceil(8)).map(|at| u8::MAX >> (8 * at + 8).saturating_sub(peers)));
        unreached[me.index() / 8] &= !(1 << (me.0 % 8));
        let mut reach = |node: NodeId,
                         (cost, hops, relay): (f64, usize, NodeId),
                         unreached: &mut [u8],
                         open: &mut BinaryHeap<_>| {
            before[node.index()] = Some(relay);
            unreached[node.index() / 8] &= !(1 << (node.0 % 8));
            let Standing { is_in_reach, is_leaving, .. } = standing(node);
            if let Some(Charted { map: Some(_), as_relay, .. }) = self.nodes.get(&node)
                && is_in_reach
                && hops < HOPS_MAX
            {
                let own = -(1.0 - as_relay.at(now)).ln() * rng.random_range(-1.0..1.0_f64).exp2();
                // Positive floats are in the order of their bits.
                open.push(Reverse((
                    (cost + own + f64::from(is_leaving) * LEAVER_COST).to_bits(),
                    hops,
                    node,
                )));
            }
        };
        for node in (0..peers as u16).map(NodeId).filter(|&node| standing(node).is_neighbour) {
            reach(node, (0.0, 1, node), &mut unreached, &mut open);
        }
        while let Some(Reverse((cost, hops, relay))) = open.pop() {
            let Some(map) = self.map(relay) else { continue };
            for at in 0..unreached.len() {
                let mut bits = unreached[at] & map.byte(at);
                while bits != 0 {
                    let node = NodeId(8 * at as u16 + bits.trailing_zeros() as u16);
                    bits &= bits - 1;
                    if self.map(node).is_none_or(|its| its.has(relay) || !standing(node).is_in_reach) {
                        reach(node, (f64::from_bits(cost), hops + 1, relay), &mut unreached, &mut open);
                    }
                }
            }
        }
        Tree(before)
    }
}

impl Tree {
    /// The nodes that it leads to.
    pub(super) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().zip(0..).filter_map(|(before, node)| before.map(|_| NodeId(node)))
    }

    /// The relays on the way to a node, which are none for a neighbour.
    pub(super) fn relays(&self, mut node: NodeId) -> Option<Vec<NodeId>> {
        let mut relays = Vec::new();
        loop {
            let before = (*self.0.get(node.index())?)?;
            if before == node {
                relays.reverse();
                return Some(relays);
            }
            relays.push(before);
            node = before;
        }
    }
}

//! Who does what: groups and samples, which every node draws alike from the network's identity.
//!
//! Nothing here bears on safety. A bad draw costs time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_proof::{NodeId, Params, Round, Sites};

use crate::tuning::*;
use crate::wire::encode;
use crate::wire::vote::{Slot, Stage, Statement, Topic};

/// The draws of one valley.
#[derive(Debug, Clone)]
pub struct Schedule {
    params: Params,
    sites: Arc<Sites>,
    layouts: BTreeMap<u64, Arc<Layout>>,
}

impl Schedule {
    /// The schedule of a valley that is one site.
    pub fn new(params: Params) -> Self {
        Self::with_sites(params, Arc::new(Sites::numbered(vec![0; params.nodes])))
    }

    /// The schedule of any valley.
    pub fn with_sites(params: Params, sites: Arc<Sites>) -> Self {
        Self { params, sites, layouts: BTreeMap::new() }
    }

    /// The groups and samples of a round.
    pub fn layout(&mut self, round: Round) -> Arc<Layout> {
        if self.layouts.len() > LAYOUTS_MAX {
            self.layouts.pop_first();
        }
        let draw = || Arc::new(Layout::new(shuffle(&self.params, "round", round), Arc::clone(&self.sites)));
        Arc::clone(self.layouts.entry(round).or_insert_with(draw))
    }

    /// The way that a statement's votes take.
    pub fn route(&mut self, statement: &Statement) -> Route {
        let layout = self.layout(statement.topic().round());
        let turn = match statement.topic() {
            Topic::Slots(Stage::Echo, _) => 0,
            Topic::Slots(Stage::Ready, _) | Topic::Timeout(_) | Topic::Tick(_) => 1,
            Topic::Seal(_) => 2,
        };
        let [a, b, c, d, ..] = *blake3::hash(&encode(statement)).as_bytes();
        let first_root = u32::from_le_bytes([a, b, c, d]) as usize % self.params.nodes;
        let is_one_group = (!layout.has_sites() || crate::k('v')) && self.params.nodes <= ONE_HOP_NODES_MAX;
        Route { layout, is_one_group, turn, first_root }
    }
}

/// One shuffle of the valley. Each site's part of it is dealt out in turn into groups, so no group spans two sites.
#[derive(Debug)]
pub struct Layout {
    order: Vec<NodeId>,
    sites: Arc<Sites>,
    /// Each site's part of the order, and each node's place there.
    homes: Vec<Vec<NodeId>>,
    place: Vec<u16>,
    /// How many groups each site has.
    groups: Vec<usize>,
    /// The same parts for each *reach*, which is a run of about √s of the s sites.
    reaches: Vec<Vec<NodeId>>,
}

impl Layout {
    fn new(order: Vec<NodeId>, sites: Arc<Sites>) -> Self {
        let count = sites.count();
        let mut reaches = vec![Vec::new(); reaches(count)];
        let (mut homes, mut place) = (vec![Vec::new(); count], vec![0; order.len()]);
        for &node in &order {
            let (site, reach) = (sites.of(node), sites.of(node) * reaches.len() / count);
            place[node.index()] = homes[site].len() as u16;
            homes[site].push(node);
            reaches[reach].push(node);
        }
        // With several sites, each group costs the links between them its own copies, so groups are few.
        let groups_in = |nodes: usize| match count {
            1 => (nodes / GROUP_NODES_MIN).clamp(1, nodes.isqrt()),
            _ => nodes.div_ceil(ONE_HOP_NODES_MAX),
        };
        let groups = homes.iter().map(|home| groups_in(home.len())).collect();
        Self { order, sites, homes, place, groups, reaches }
    }

    /// Whether the valley has several sites.
    pub fn has_sites(&self) -> bool {
        self.homes.len() > 1
    }

    /// All the groups.
    pub fn groups(&self) -> Vec<Group<'_>> {
        self.groups_of(0..self.homes.len())
    }

    /// A node's group.
    pub fn group_of(&self, node: NodeId) -> Group<'_> {
        self.group(self.sites.of(node), self.place(node))
    }

    /// The groups from each of which an author takes one first relay for a shard: every reach, or with no sites, a few groups
    /// that the author alone knows.
    pub fn first_groups(&self, rng: &mut impl Rng) -> Vec<Group<'_>> {
        match self.has_sites() {
            true => self.reaches.iter().map(|order| Group { order, step: 1 }).collect(),
            false => self.groups().into_iter().choose_multiple(rng, FIRST_RELAYS),
        }
    }

    /// A node's reach as one group, and the groups that it consists of.
    pub fn reach_of(&self, node: NodeId) -> (Group<'_>, Vec<Group<'_>>) {
        let (sites, reaches) = (self.homes.len(), self.reaches.len());
        let reach = self.sites.of(node) * reaches / sites;
        let first = |reach: usize| (reach * sites).div_ceil(reaches);
        (Group { order: &self.reaches[reach], step: 1 }, self.groups_of(first(reach)..first(reach + 1)))
    }

    /// A site's nodes, in the order of the shuffle.
    pub fn home(&self, site: usize) -> &[NodeId] {
        &self.homes[site]
    }

    /// A node's place among those of its site.
    pub fn place(&self, node: NodeId) -> usize {
        self.place[node.index()].into()
    }

    /// The peers of its own site to which a node forwards each new certificate. They lie at the same offsets in the shuffle
    /// for all nodes, so every node hears from equally many, which independent samples would not give.
    pub fn neighbours(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let home = self.home(self.sites.of(node));
        offsets(home).map(move |offset| home[(self.place(node) + offset) % home.len()])
    }

    fn groups_of(&self, sites: Range<usize>) -> Vec<Group<'_>> {
        sites.flat_map(|site| (0..self.groups[site]).map(move |number| self.group(site, number))).collect()
    }

    fn group(&self, site: usize, place: usize) -> Group<'_> {
        let step = self.groups[site];
        Group { order: &self.homes[site][place % step..], step }
    }
}

/// One offset from each equal part of a shuffle, which also serves as the source of randomness.
/// The first is 1, since offsets with a common factor would split the nodes into parts.
fn offsets(order: &[NodeId]) -> impl Iterator<Item = usize> + '_ {
    let peers = order.len() - 1;
    let count = sample_size(order.len()).min(peers);
    let bound = move |part: usize| part * peers / count;
    let draw = move |part: usize| order[part].index() % (bound(part + 1) - bound(part));
    (0..count).map(move |part| if part == 0 { 1 } else { 1 + bound(part) + draw(part) })
}

/// The members of one group.
#[derive(Debug, Clone, Copy)]
pub struct Group<'a> {
    order: &'a [NodeId],
    step: usize,
}

impl<'a> Group<'a> {
    /// How many they are.
    pub fn size(self) -> usize {
        self.order.len().div_ceil(self.step)
    }

    /// All of them.
    pub fn members(self) -> impl Iterator<Item = NodeId> + 'a {
        self.order.iter().step_by(self.step).copied()
    }

    /// The member that hands a shard to the others: the first that is live, from the shard's own place on.
    pub fn relay(self, slot: Slot, index: u16, is_live: impl Fn(NodeId) -> bool) -> NodeId {
        self.candidates(slot, index)
            .find(|&member| is_live(member))
            .unwrap_or(self.member(self.first(slot, index)))
    }

    /// All members, from a shard's own place on.
    pub fn candidates(self, slot: Slot, index: u16) -> impl Iterator<Item = NodeId> + 'a {
        let first = self.first(slot, index);
        (first..first + self.size()).map(move |rank| self.member(rank))
    }

    fn first(self, slot: Slot, index: u16) -> usize {
        usize::from(index) + usize::from(slot.lane) * (self.size() / 6).max(11)
    }

    fn member(self, rank: usize) -> NodeId {
        self.order[rank % self.size() * self.step]
    }
}

/// The way of one statement's votes: to aggregators in the voter's group, and from them to root aggregators.
#[derive(Debug, Clone)]
pub struct Route {
    layout: Arc<Layout>,
    is_one_group: bool,
    /// Which of a round's three topics this is. Each burdens different aggregators.
    turn: usize,
    /// It comes from the statement's hash, so the root aggregators of votes for vertices are unknown until those are.
    first_root: usize,
}

impl Route {
    /// Whether all nodes are one group, whose aggregators make the certificate themselves.
    pub fn is_one_group(&self) -> bool {
        self.is_one_group
    }

    /// The number of a node's group.
    pub fn group_number(&self, node: NodeId) -> usize {
        let Layout { sites, groups, .. } = &*self.layout;
        let site = sites.of(node);
        if self.is_one_group { 0 } else { site * Params::NODES_MAX + self.layout.place(node) % groups[site] }
    }

    /// A node's group.
    pub fn group_of(&self, node: NodeId) -> Group<'_> {
        if self.is_one_group {
            Group { order: &self.layout.order, step: 1 }
        } else {
            self.layout.group_of(node)
        }
    }

    /// The aggregators of a voter's attempt, counted from 0. Two attempts in three go to the group's first
    /// sample, where voters meet however often each has tried. The rest go through its other samples in turn.
    pub fn aggregators(&self, voter: NodeId, attempt: usize) -> impl Iterator<Item = NodeId> + '_ {
        let group = self.group_of(voter);
        let others = group.size().div_ceil(self.sample_size()) - 1;
        self.sample(group, if attempt % 3 < 2 || others == 0 { 0 } else { 1 + attempt / 3 % others })
    }

    /// The voter's whole group, from its first sample on.
    pub fn all_aggregators(&self, voter: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let group = self.group_of(voter);
        (0..group.size()).map(move |rank| group.member(self.first_rank(group) + rank))
    }

    /// The sample that an aggregator belongs to.
    pub fn fellows(&self, aggregator: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let group = self.group_of(aggregator);
        let rank = self.layout.place(aggregator) / group.step;
        self.sample(group, (rank + group.size() - self.first_rank(group)) % group.size() / self.sample_size())
    }

    /// The root aggregators in one sample.
    pub fn roots_each(&self) -> usize {
        if self.layout.has_sites() { ROOT_AGGREGATORS_OF_SITES } else { ROOT_AGGREGATORS }
    }

    /// The root aggregators in these samples, counted from 0. The samples go through the whole valley, and round again.
    pub fn roots(&self, samples: Range<usize>) -> impl Iterator<Item = NodeId> + '_ {
        let ranks = samples.start * self.roots_each()..samples.end * self.roots_each();
        ranks.map(|rank| self.layout.order[(self.first_root + rank) % self.layout.order.len()])
    }

    /// The root aggregators that a repeated aggregate goes to as well. Anyone can work them out and cut them off, so
    /// they double from the third attempt to the fifth. Each attempt has new ones.
    pub fn further_roots(&self, attempt: usize) -> impl Iterator<Item = NodeId> + '_ {
        let doublings = if self.layout.has_sites() { 2 } else { 4 };
        let samples = 1 << attempt.min(doublings);
        let first = samples * attempt.saturating_sub(doublings - 1).max(1);
        self.roots(first..first + samples)
    }

    fn sample<'a>(&self, group: Group<'a>, number: usize) -> impl Iterator<Item = NodeId> + use<'a> {
        let (size, first) = (self.sample_size(), self.first_rank(group));
        (number * size..group.size().min((number + 1) * size)).map(move |rank| group.member(first + rank))
    }

    fn first_rank(&self, group: Group) -> usize {
        self.turn * group.size() / 3
    }

    fn sample_size(&self) -> usize {
        sample_size(self.layout.order.len())
    }
}

/// Each lane's author in its first term. They write from the first round on, so there is nothing to keep secret.
pub fn first_authors(params: &Params) -> Vec<NodeId> {
    let (order, lanes) = (shuffle(params, "rota", 0), usize::from(params.lanes));
    (0..lanes).map(|lane| order[lane * params.nodes / lanes]).collect()
}

/// How many reaches so many sites form.
pub(crate) fn reaches(sites: usize) -> usize {
    if sites < REACHES_FROM_SITES { sites } else { sites.isqrt() }
}

/// The peers that a message goes to at once. With a third of them faulty and a fifth of the datagrams lost, each
/// fails a little less than half the time, so all of them fail for fewer than one node in every 4n.
pub fn sample_size(nodes: usize) -> usize {
    nodes.ilog2() as usize + 2
}

/// Fisher and Yates, spelled out because every build on every machine must draw the same order.
fn shuffle(params: &Params, purpose: &str, draw: u64) -> Vec<NodeId> {
    let mut noise = vec![0; 4 * params.nodes];
    let seed = params.message(purpose, &draw.to_le_bytes());
    blake3::Hasher::new().update(&seed).finalize_xof().fill(&mut noise);
    let mut order: Vec<_> = (0..params.nodes as u16).map(NodeId).collect();
    for (last, word) in noise.as_chunks().0.iter().enumerate() {
        let pick = (u64::from(u32::from_le_bytes(*word)) * (last as u64 + 1)) >> 32;
        order.swap(last, pick as usize);
    }
    order
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn cutting_off_a_hundred_collectors_holds_up_a_complaint_for_four_attempts_at_most() {
        let params = Params {
            network: [1; 32],
            epoch: 1,
            seated_in: 0,
            restored_at: 0,
            protocol: Params::PROTOCOL,
            nodes: 1000,
            sensors: 1,
            lanes: 1,
            pace_ms: 100,
            allowance: 0,
        };
        let route = Schedule::new(params).route(&Statement::Timeout { lane: 0, term: 0, round: 1 });
        let tried = BTreeSet::from_iter((2..5).flat_map(|attempt| route.further_roots(attempt)));
        assert!(tried.len() > 100);
    }

    #[test]
    fn reaches_and_groups_hold_every_node_once_and_no_group_spans_two_sites() {
        for (nodes, count) in [(4, 4), (7, 2), (100, 10), (100, 40), (700, 3), (300, 17)] {
            let site = |node: usize| if node < count { node } else { node * node % count } as u16;
            let sites = Arc::new(Sites::numbered((0..nodes).map(site)));
            let layout = Layout::new((0..nodes as u16).rev().map(NodeId).collect(), Arc::clone(&sites));
            let mut served = Vec::new();
            for first in
                layout.first_groups(&mut <rand_chacha::ChaCha8Rng as rand::SeedableRng>::seed_from_u64(1))
            {
                for group in layout.reach_of(first.member(0)).1 {
                    assert!(group.size() <= ONE_HOP_NODES_MAX);
                    assert!(group.members().all(|node| sites.distance(node, group.member(0)) == 0));
                    served.extend(group.members());
                }
            }
            served.sort_unstable();
            assert_eq!(served, Vec::from_iter((0..nodes as u16).map(NodeId)));
        }
    }

    #[test]
    fn a_forwarded_certificate_can_reach_every_node_in_every_round() {
        for nodes in 4..=40 {
            let params = Params {
                network: [1; 32],
                epoch: 1,
                seated_in: 0,
                restored_at: 0,
                protocol: Params::PROTOCOL,
                nodes,
                sensors: 1,
                lanes: 1,
                pace_ms: 100,
                allowance: 0,
            };
            let mut schedule = Schedule::new(params);
            for round in 0..200 {
                let layout = schedule.layout(round);
                let (mut reached, mut senders) = (BTreeSet::from([NodeId(0)]), vec![NodeId(0)]);
                while let Some(sender) = senders.pop() {
                    senders.extend(layout.neighbours(sender).filter(|&node| reached.insert(node)));
                }
                assert_eq!(reached.len(), nodes, "round {round}");
            }
        }
    }
}

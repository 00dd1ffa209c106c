//! Who does what: authors, groups and samples, which every node draws alike from the network's identity.
//!
//! Nothing here bears on safety. A bad draw costs time.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_proof::{Charter, NodeId, Round};

use crate::vote::{Slot, Stage, Term, Topic};

/// An author serves this long at most, at the charter's pace.
const SHIFT_MS: u64 = 120_000;

/// Up to this size an author sends its shards to everyone itself, which saves a hop.
const DIRECT_NODES_MAX: usize = 8;

/// More shards than this in all go by relays even so. They would overflow a thin link's queue, and the loss
/// would call for yet more parity. Only in the very smallest valley do relays spare the author nothing.
const DIRECT_SHARDS_MAX: usize = 64;
const ALWAYS_DIRECT_NODES_MAX: usize = 4;

/// Up to this size votes are gathered in one level, which saves two hops.
const ONE_LEVEL_NODES_MAX: usize = 128;

/// Smaller groups would spend more on reaching their porters than they save.
const GROUP_NODES_MIN: usize = 24;

/// Each shard starts from this many feeders, so that one dead node does not lose it for everyone.
const FEEDERS: usize = 2;

/// The most collectors that a topic ever tries.
const COLLECTORS_MAX: usize = 32;

/// Layouts kept ready. An evicted one is drawn again.
const LAYOUTS_MAX: usize = 24;

/// The draws of one valley.
#[derive(Debug, Clone)]
pub struct Schedule {
    charter: Charter,
    rota: Vec<NodeId>,
    layouts: BTreeMap<u64, Arc<Layout>>,
}

impl Schedule {
    /// The schedule of a valley.
    pub fn new(charter: Charter) -> Self {
        Self { charter, rota: shuffle(&charter, "rota", 0), layouts: BTreeMap::new() }
    }

    /// A slot's author. Lanes stand evenly along one shuffled rota. Each moves a place on at every
    /// dismissal, so f + 1 of those must reach a correct node, and at the end of every shift.
    pub fn author(&self, slot: Slot, term: Term) -> NodeId {
        let (nodes, lanes) = (self.rota.len() as u64, u64::from(self.charter.lanes));
        let shift_rounds = (u64::from(knob!("SHIFT", SHIFT_MS as u32)) / u64::from(self.charter.pace_ms)).max(lanes);
        let lane = u64::from(slot.lane);
        let shift = (slot.round + lane * shift_rounds / lanes) / shift_rounds;
        self.rota[((lane * nodes / lanes + shift + u64::from(term)) % nodes) as usize]
    }

    /// The groups and samples of a round.
    pub fn layout(&mut self, round: Round) -> Arc<Layout> {
        if self.layouts.len() > LAYOUTS_MAX {
            self.layouts.pop_first();
        }
        let draw = || Arc::new(Layout::new(shuffle(&self.charter, "round", round)));
        Arc::clone(self.layouts.entry(round).or_insert_with(draw))
    }

    /// The way that a topic's votes take.
    pub fn route(&mut self, topic: Topic) -> Route {
        let (layout, turn) = match topic {
            Topic::Slots(Stage::Echo, round) => (self.layout(round), 0),
            Topic::Slots(Stage::Ready, round) => (self.layout(round), 1),
            Topic::Seal(round) => (self.layout(round), 2),
            Topic::Dismiss(lane, term) => {
                let draw = u64::from(term) << 8 | u64::from(lane);
                (Arc::new(Layout::new(shuffle(&self.charter, "dismissal", draw))), 0)
            }
        };
        let groups = if is_one_level(&self.charter) { 1 } else { layout.groups };
        Route { layout, groups, turn }
    }
}

/// One shuffle of the valley, dealt out in turn into about √n groups.
#[derive(Debug)]
pub struct Layout {
    order: Vec<NodeId>,
    place: Vec<u16>,
    groups: usize,
}

impl Layout {
    fn new(order: Vec<NodeId>) -> Self {
        let mut place = vec![0; order.len()];
        for (at, node) in (0..).zip(&order) {
            place[node.index()] = at;
        }
        let groups = (order.len() / GROUP_NODES_MIN).clamp(1, order.len().isqrt());
        Self { order, place, groups }
    }

    /// Whether the valley is so small that an author uses no relays for a vertex that needs this many shards.
    pub fn is_direct(&self, shards: u16) -> bool {
        let nodes = self.order.len();
        nodes <= ALWAYS_DIRECT_NODES_MAX
            || nodes <= DIRECT_NODES_MAX && nodes * usize::from(shards) <= DIRECT_SHARDS_MAX
    }

    /// A node's group.
    pub fn group_of(&self, node: NodeId) -> Group<'_> {
        self.group(usize::from(self.place[node.index()]), self.groups)
    }

    /// The groups that get a shard straight from its author. Their porters are its feeders.
    pub fn feeding(&self, slot: Slot, index: u16) -> impl Iterator<Item = Group<'_>> {
        self.groups_for(slot, index).take(FEEDERS)
    }

    /// The groups that get a shard from its feeders.
    pub fn fed(&self, slot: Slot, index: u16) -> impl Iterator<Item = Group<'_>> {
        self.groups_for(slot, index).skip(FEEDERS)
    }

    fn groups_for(&self, slot: Slot, index: u16) -> impl Iterator<Item = Group<'_>> {
        let first = usize::from(index) * FEEDERS + usize::from(slot.lane) * 7;
        (0..self.groups).map(move |step| self.group(first + step, self.groups))
    }

    fn group(&self, place: usize, groups: usize) -> Group<'_> {
        Group { order: &self.order[place % groups..], step: groups }
    }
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

    /// The one that hands a shard to the others: the first that is live, from the shard's own place on.
    pub fn porter(self, slot: Slot, index: u16, is_live: impl Fn(NodeId) -> bool) -> NodeId {
        let first = usize::from(index) + usize::from(slot.lane) * 11;
        let mut candidates = (first..first + self.size()).map(|rank| self.member(rank));
        candidates.find(|&member| is_live(member)).unwrap_or(self.member(first))
    }

    fn member(self, rank: usize) -> NodeId {
        self.order[rank % self.size() * self.step]
    }
}

/// The way of one topic's votes: to gatherers in the voter's group, then to collectors.
#[derive(Debug, Clone)]
pub struct Route {
    layout: Arc<Layout>,
    groups: usize,
    /// Which of a round's three topics this is. Each burdens different nodes.
    turn: usize,
}

impl Route {
    /// The number of groups. With one, the gatherers finish the certificate themselves.
    pub fn groups(&self) -> usize {
        self.groups
    }

    /// The number of a node's group.
    pub fn group_of(&self, node: NodeId) -> usize {
        usize::from(self.layout.place[node.index()]) % self.groups
    }

    /// A whole group, in the order in which its members are called on to gather.
    pub fn gatherers(&self, group: usize) -> impl ExactSizeIterator<Item = NodeId> + Clone + '_ {
        let group = self.layout.group(group, self.groups);
        (0..group.size()).map(move |rank| group.member(self.turn * group.size() / 3 + rank))
    }

    /// The collectors, in the order in which they are called on.
    pub fn collectors(&self) -> impl ExactSizeIterator<Item = NodeId> + Clone + '_ {
        self.layout.order.iter().rev().skip(self.turn * COLLECTORS_MAX).take(COLLECTORS_MAX).copied()
    }
}

/// Whether each gatherer hears the whole valley.
pub(crate) fn is_one_level(charter: &Charter) -> bool {
    charter.nodes <= ONE_LEVEL_NODES_MAX
}

/// Fisher and Yates, spelled out because every build on every machine must draw the same order.
fn shuffle(charter: &Charter, purpose: &str, draw: u64) -> Vec<NodeId> {
    let mut noise = vec![0; 4 * charter.nodes];
    let seed = charter.message(purpose, &draw.to_le_bytes());
    blake3::Hasher::new().update(&seed).finalize_xof().fill(&mut noise);
    let mut order: Vec<_> = (0..charter.nodes as u16).map(NodeId).collect();
    for (last, word) in noise.as_chunks().0.iter().enumerate() {
        let pick = (u64::from(u32::from_le_bytes(*word)) * (last as u64 + 1)) >> 32;
        order.swap(last, pick as usize);
    }
    order
}

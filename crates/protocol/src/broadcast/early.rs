//! Bare shards that came before their vertex's header. Nothing vouches for them, so each sender has its own share of the room.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::{NodeId, Round};

use crate::tuning::EARLY_SHARDS_MAX;
use crate::wire::message::Bare;
use crate::wire::vote::Slot;

#[derive(Default)]
pub(super) struct Early(BTreeMap<NodeId, VecDeque<Bare>>);

impl Early {
    /// Keeps a shard, in place of its sender's oldest if need be.
    pub(super) fn add(&mut self, from: NodeId, bare: Bare, nodes: usize) {
        let held = self.0.entry(from).or_default();
        held.truncate(EARLY_SHARDS_MAX.div_ceil(nodes) - 1);
        held.push_front(bare);
    }

    /// Hands over those of a slot.
    pub(super) fn take(&mut self, slot: Slot) -> Vec<(NodeId, Bare)> {
        let mut taken = Vec::new();
        self.0.retain(|&from, held| {
            let (ours, others): (VecDeque<_>, _) = held.drain(..).partition(|bare| bare.slot == slot);
            taken.extend(ours.into_iter().map(|bare| (from, bare)));
            *held = others;
            !held.is_empty()
        });
        taken
    }

    pub(super) fn prune(&mut self, floor: Round) {
        self.0.retain(|_, held| {
            held.retain(|bare| bare.slot.round > floor);
            !held.is_empty()
        });
    }
}

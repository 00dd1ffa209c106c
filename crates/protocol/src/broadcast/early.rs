//! Bare shards that came before their vertex's header. Nothing vouches for them, so each sender has its own share of the room.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::{NodeId, Round};

use crate::Time;
use crate::tuning::EARLY_SHARDS_MAX;
use crate::wire::message::Bare;
use crate::wire::vote::Slot;

#[derive(Default)]
pub(super) struct Early(BTreeMap<NodeId, VecDeque<(Bare, Time)>>);

impl Early {
    /// Keeps a shard, in place of its sender's oldest if need be.
    pub(super) fn add(&mut self, from: NodeId, bare: Bare, nodes: usize, now: Time) {
        let held = self.0.entry(from).or_default();
        held.truncate(EARLY_SHARDS_MAX.div_ceil(nodes) - 1);
        held.push_front((bare, now));
    }

    /// When the first of a slot's came.
    pub(super) fn first_at(&self, slot: Slot) -> Option<Time> {
        self.0.values().flatten().filter(|(bare, _)| bare.slot == slot).map(|&(_, at)| at).min()
    }

    /// Hands over those of a slot.
    pub(super) fn take(&mut self, slot: Slot) -> Vec<(NodeId, Bare)> {
        let mut taken = Vec::new();
        self.0.retain(|&from, held| {
            let (ours, others): (VecDeque<_>, _) = held.drain(..).partition(|(bare, _)| bare.slot == slot);
            taken.extend(ours.into_iter().map(|(bare, _)| (from, bare)));
            *held = others;
            !held.is_empty()
        });
        taken
    }

    pub(super) fn prune(&mut self, floor: Round) {
        self.0.retain(|_, held| {
            held.retain(|(bare, _)| bare.slot.round > floor);
            !held.is_empty()
        });
    }
}

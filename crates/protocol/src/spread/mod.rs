//! How a vertex reaches everyone.
//!
//! It is pushed as shards, each by its own way ([`relay`]). A dead or lying relay thus costs each
//! receiver one shard, which parity covers. The author sets the parity by the share of shards that
//! reach it, and whoever still falls short asks random peers for the rest ([`repair`]). This file
//! keeps what arrives, and catches an author that signs two headers.

mod relay;
mod repair;

use std::collections::BTreeMap;

use tidewatch_proof::{NodeId, Round};

pub(crate) use self::relay::is_direct;
use crate::Rejected;
use crate::assembly::Assembly;
use crate::coding::{Coded, Shard, total_for};
use crate::context::Context;
use crate::lots::Name;
use crate::message::Hop;
use crate::vertex::{SignedHeader, Vertex};
use crate::vote::Slot;

/// The yield is measured over about this many shards. One vertex counts for a tenth of them at most, since its
/// author chooses how many it has, and how many of them arrive.
const YIELD_SHARDS: f64 = 150.0;
const YIELD_SHARDS_EACH_MAX: f64 = YIELD_SHARDS / 10.0;
const YIELD_MIN: f64 = 0.3;

/// Below this yield the links count as lossy.
const YIELD_CLEAN: f64 = 0.95;

pub(crate) struct Spread {
    slots: BTreeMap<Slot, Arrival>,
    /// Slots that have had a shard since the last step.
    stirred: Vec<Slot>,
    /// The vertices that a cut names and this node lacks, and how it has asked for each that it lacks.
    wanted: Vec<Name>,
    asking: BTreeMap<Name, repair::Asking>,
    /// Of relayed vertices, and of those that came straight from their authors, up to round `measured`.
    yields: [Yield; 2],
    measured: Round,
}

/// Decaying sums of the shards that arrived and that were pushed.
#[derive(Clone, Copy)]
struct Yield {
    arrived: f64,
    pushed: f64,
}

/// What has come for one slot: a vertex for each term at most, and the certified one.
#[derive(Default)]
struct Arrival {
    assemblies: Vec<Assembly>,
}

impl Spread {
    pub(crate) fn new() -> Self {
        Self {
            slots: BTreeMap::new(),
            stirred: Vec::new(),
            wanted: Vec::new(),
            asking: BTreeMap::new(),
            yields: [Yield { arrived: 6.0, pushed: 10.0 }; 2],
            measured: 0,
        }
    }

    /// The share of pushed shards that lately reached this node.
    pub(crate) fn shard_yield(&self, is_direct: bool) -> f64 {
        let Yield { arrived, pushed } = self.yields[usize::from(is_direct)];
        (arrived / pushed).clamp(YIELD_MIN, 1.0)
    }

    /// Sends this node's own vertex on its way.
    pub(crate) fn push(&mut self, cx: &mut Context, vertex: &Vertex, coded: Coded, is_direct: bool) {
        let mut assembly = Assembly::whole(vertex, Some(coded), cx.now);
        relay::launch(cx, &mut assembly, is_direct);
        self.slots.entry(vertex.header().slot).or_default().assemblies.push(assembly);
    }

    /// Takes a header, and perhaps a shard. `has_won` says that its author's anchor has been seen.
    pub(crate) fn on_shard(
        &mut self,
        cx: &mut Context,
        (from, has_won): (NodeId, bool),
        signed: SignedHeader,
        shard: Option<(Hop, Shard)>,
    ) -> Result<(), Rejected> {
        let (slot, shard_yield) = (signed.header.slot, self.shard_yield(false));
        if !signed.header.fits(&cx.charter) {
            return Err(Rejected::Malformed);
        }
        let assemblies = &mut self.slots.entry(slot).or_default().assemblies;
        let at = match assemblies.iter().position(|held| held.signed.header == signed.header) {
            Some(at) => at,
            None => {
                let name = Name { slot, digest: signed.header.digest() };
                if !(has_won && assemblies.is_empty() || self.wanted.contains(&name)) {
                    return Ok(());
                }
                if !cx.keys.check_header(
                    NodeId(slot.lane),
                    &signed.header.message(&cx.charter),
                    &signed.signature,
                ) {
                    return Err(Rejected::Forged);
                }
                if shard.is_none() {
                    self.asking.entry(name).or_default().holder = Some(from);
                }
                assemblies.push(Assembly::new(signed, cx.now));
                assemblies.len() - 1
            }
        };
        let (assembly, Some((hop, shard))) = (&mut assemblies[at], shard) else { return Ok(()) };
        let index = shard.index;
        assembly.add(shard, cx.now)?;
        if index < worth_pushing(assembly, shard_yield) {
            relay::pass_on(cx, assembly, index, hop, from);
        }
        if !self.stirred.contains(&slot) {
            self.stirred.push(slot);
        }
        Ok(())
    }

    /// The vertices that have become whole. Their bodies are still unchecked.
    pub(crate) fn finish(&mut self) -> Vec<Vertex> {
        let mut whole = Vec::new();
        for slot in self.stirred.drain(..) {
            let assemblies =
                self.slots.get_mut(&slot).into_iter().flat_map(|arrival| &mut arrival.assemblies);
            whole.extend(assemblies.filter_map(Assembly::finish));
        }
        whole
    }

    /// The share of a vertex's shards that came by their proper route.
    pub(crate) fn pushed_share(&self, name: &Name) -> f64 {
        let held = self
            .slots
            .get(&name.slot)
            .and_then(|it| it.assemblies.iter().find(|it| it.digest == name.digest));
        held.map_or(0.0, |held| f64::from(held.pushed.count()) / f64::from(held.signed.header.shape.total))
    }

    /// Notes that a vertex failed its checks.
    pub(crate) fn condemn(&mut self, vertex: &Vertex) {
        let held =
            self.slots.get_mut(&vertex.header().slot).into_iter().flat_map(|arrival| &mut arrival.assemblies);
        held.filter(|held| held.signed.header == *vertex.header()).for_each(Assembly::condemn);
    }

    /// Measures the yield on the whole vertices of a round whose shards have had time to arrive.
    pub(crate) fn measure(&mut self, cx: &mut Context, round: Round) {
        if round <= self.measured {
            return;
        }
        self.measured = round;
        for (_, arrival) in self.slots.range(Slot { round, lane: 0 }..Slot { round: round + 1, lane: 0 }) {
            let held = arrival.assemblies.iter().find(|held| held.shortfall().is_none());
            // Shards leave in order, so those past the last to arrive may be late, or never sent, rather than lost.
            let Some((held, last)) = held.and_then(|held| Some((held, held.pushed.last()?))) else {
                continue;
            };
            let Yield { arrived, pushed } = &mut self.yields[usize::from(held.is_direct)];
            let counted = f64::from(last).min(YIELD_SHARDS_EACH_MAX);
            let memory = 1.0 - counted / YIELD_SHARDS;
            *arrived =
                *arrived * memory + counted * f64::from(held.pushed.count() - 1) / f64::from(last.max(1));
            *pushed = *pushed * memory + counted;
            cx.lossy = *arrived < *pushed * YIELD_CLEAN;
        }
    }

    pub(crate) fn prune(&mut self, floor: Round) {
        self.asking.retain(|name, _| name.slot.round > floor);
        while self.slots.first_key_value().is_some_and(|(slot, _)| slot.round <= floor) {
            self.slots.pop_first();
        }
    }
}

/// The shards of a vertex that would be needed if the yield were a good deal worse than it is here.
fn worth_pushing(assembly: &Assembly, shard_yield: f64) -> u16 {
    let shape = assembly.signed.header.shape;
    shape.total.min(total_for(shape.needed.into(), shard_yield * 0.7) as u16)
}

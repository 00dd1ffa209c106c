//! Asking random peers for the shards that did not come, and answering those who ask.
//!
//! An answer costs far more than its request, so it comes out of three allowances: the node's budget, the
//! peer's quota over all vertices, and its quota for this one.

use std::ops::RangeInclusive;

use rand::Rng;
use tidewatch_proof::{NodeId, Round};

use super::{Arrival, Spread};
use crate::assembly::{Assembly, Bits};
use crate::budget::portion;
use crate::context::Context;
use crate::dag::Dag;
use crate::message::{Hop, Message, Want};
use crate::vote::{Choice, Slot};
use crate::{PAYLOAD_BYTES_MAX, Rejected, Time};

pub(super) const REPAIR_BYTES_PER_S: u32 = 400_000;

/// A peer may have a vertex once over, and these shards besides. Each second it may have as many more, or
/// this share of the vertex.
const SPARE_SHARDS: f64 = 8.0;
const SPARE_SHARE: f64 = 0.25;

/// Of all the vertices that are held, it may have a portion, and as much again in about the time that they are held.
const HELD_FOR_S: f64 = 2.0;

/// With few vertices held, the portion is of this many shards, so that repair never stops.
const HELD_SHARDS_MIN: f64 = 128.0;

/// Peers asked at once for missing shards.
const REPAIR_PEERS: usize = 3;

/// If every node lacks a vertex, about this many ask its author too.
const AUTHOR_ASKERS: usize = 10;

/// Slots under repair at once. The oldest go first, since the log waits for them.
const REPAIR_SLOTS_MAX: usize = 24;

impl Spread {
    /// Asks for what is missing in these rounds. `awaited` names slots worth asking for unseen.
    pub(crate) fn repair(
        &mut self,
        cx: &mut Context,
        (dag, rounds): (&Dag, RangeInclusive<Round>),
        awaited: &[Slot],
    ) {
        let mut repairs = 0;
        for slot in rounds.flat_map(|round| dag.slots(round)) {
            let certified = dag.certified(slot);
            let is_moot = certified.is_none() && dag.is_omittable(slot);
            let is_expected = certified.is_some() || awaited.contains(&slot);
            if is_moot || !is_expected && !self.slots.contains_key(&slot) {
                continue;
            }
            repairs += usize::from(self.slots.entry(slot).or_default().ask(cx, dag, slot, is_expected));
            if repairs == REPAIR_SLOTS_MAX {
                break;
            }
        }
    }

    pub(crate) fn on_want(
        &mut self,
        cx: &mut Context,
        dag: &Dag,
        from: NodeId,
        want: Want,
    ) -> Result<(), Rejected> {
        self.repair.admit(from, cx.now)?;
        let its_portion = self.held_shards().max(HELD_SHARDS_MIN) * portion(&cx.charter);
        let of_all = self.served.left(from, its_portion + SPARE_SHARDS, its_portion / HELD_FOR_S, cx.now);
        if of_all <= 0.0 {
            return Err(Rejected::OverBudget);
        }
        let Some(arrival) = self.slots.get_mut(&want.slot) else { return Ok(()) };
        let Some(assembly) = arrival.position(dag, want.digest).map(|at| &arrival.assemblies[at]) else {
            return Ok(());
        };
        let (shape, skip) = (assembly.signed.header.shape, Bits(want.held));
        let needed = f64::from(shape.needed);
        let left =
            arrival.served.left(from, needed + SPARE_SHARDS, SPARE_SHARDS.max(needed * SPARE_SHARE), cx.now);
        let count = want.count.min(shape.needed).min(left as u16);
        // Several peers are asked at once. Each starts somewhere else, so that they seldom overlap.
        let first = cx.rng.random_range(0..shape.total);
        let lacking = (first..shape.total).chain(0..first).filter(|&index| !skip.contains(index));
        for shard in lacking.filter_map(|index| assembly.shard(index)).take(count.into()) {
            self.repair.spend(from, shard.data.len().max(PAYLOAD_BYTES_MAX / 2), cx.now)?;
            arrival.served.charge(from, 1.0);
            self.served.charge(from, 1.0);
            cx.outbox.send(from, &Message::Shard(Hop::Repair, assembly.signed.clone(), shard));
        }
        Ok(())
    }

    /// The shards that it takes to rebuild every vertex here.
    fn held_shards(&self) -> f64 {
        let held = self.slots.values().flat_map(|arrival| &arrival.assemblies);
        held.map(|held| f64::from(held.signed.header.shape.needed)).sum()
    }
}

impl Arrival {
    /// Where the assembly with this digest is, or with none given, that of the author in office.
    fn position(&self, dag: &Dag, digest: Choice) -> Option<usize> {
        let is_it =
            |held: &Assembly| digest.map_or(dag.is_in_office(&held.signed.header), |it| it == held.digest);
        self.assemblies.iter().position(is_it)
    }

    /// Asks peers for shards once they have stopped coming. Returns whether any are missing.
    fn ask(&mut self, cx: &mut Context, dag: &Dag, slot: Slot, is_expected: bool) -> bool {
        let (retry, certified) = (cx.timers.nth(self.asks < knob!("REAGER", 0)), dag.certified(slot));
        self.is_certified = certified.is_some();
        let assembly = self.position(dag, certified).map(|at| &self.assemblies[at]);
        let (quiet_at, missing) = match assembly {
            Some(held) => {
                let Some((missing, _)) = held.shortfall() else { return false };
                ((held.first_at + retry * 5 / 4).max(held.latest_at + retry / 2), missing)
            }
            None if is_expected => (Time::ZERO, 4),
            None => return false,
        };
        if cx.is_due(quiet_at.max(self.asked_at + self.pause(cx))) {
            let held: Bits =
                assembly.and_then(Assembly::shortfall).into_iter().flat_map(|(_, held)| held).collect();
            let digest = assembly.map(|held| held.digest).or(certified);
            let width = if assembly.is_some() && (knob!("RFROM", 1)..4).contains(&self.asks) { knob!("RW", 3) as usize } else { 3 };
            let want = Want { slot, digest, count: (missing * if width > 3 { 3 } else { 2 }).div_ceil(width) as u16, held: held.0 };
            let mut peers: Vec<_> = (0..width).map(|_| cx.pick_peer()).collect();
            // At worst only the author has the shards.
            if cx.rng.random_range(0..cx.charter.nodes) < AUTHOR_ASKERS {
                peers.push(cx.author_in(dag, slot));
            }
            peers.sort_unstable();
            peers.dedup();
            cx.outbox.send_all(peers, &Message::Want(want));
            (self.asks, self.asked_at) = (self.asks + 1, cx.now);
            cx.after(self.pause(cx));
        }
        true
    }

    /// From one request to the next.
    fn pause(&self, cx: &Context) -> Time {
        if knob!("RBACK", 0) > 0 && self.asks > 0 && !self.is_certified {
            return cx.timers.nth(self.asks < knob!("REAGER", 0)) * (1 << self.asks.saturating_sub(knob!("RBACK", 0)).min(knob!("RMAX", 2)));
        }
        if self.asks == 0 { Time::ZERO } else { cx.timers.nth(self.asks < knob!("REAGER", 0)) * (self.asks / 6).clamp(1, 8) }
    }
}

//! How a vertex reaches everyone.
//!
//! Each shard takes its own way: from the author to two feeders, from them to one porter in every
//! group, and from each porter to its group. Relays pass a shard on as it comes, without waiting for
//! the vertex. A dead or lying relay thus costs each receiver one shard, which parity covers. The
//! author sets the parity by the share of shards that reach it, and whoever still falls short asks
//! random peers for the rest.
//!
//! Nodes that have not been heard of lately are neither used as relays nor sent to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use rand::Rng;
use tidewatch_proof::{NodeId, Round};

use crate::assembly::{Assembly, Bits};
use crate::budget::{Budget, Quota, portion};
use crate::coding::{Coded, Shard, total_for};
use crate::context::Context;
use crate::dag::Dag;
use crate::message::{Hop, Message, Want};
use crate::schedule::Group;
use crate::vertex::{SignedHeader, Vertex};
use crate::vote::{Choice, Slot, Stage, Statement, Term};
use crate::{PAYLOAD_BYTES_MAX, Rejected, Time};

const REPAIR_BYTES_PER_S: u32 = 400_000;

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

/// Peers told of an author's two headers. With a third lying and a fifth lost, 98 in 100 nodes hear of it.
const DENOUNCE_PEERS: usize = 8;

/// If every node lacks a vertex, about this many ask its author too.
const AUTHOR_ASKERS: usize = 10;

/// Slots under repair at once. The oldest go first, since the log waits for them.
const REPAIR_SLOTS_MAX: usize = 24;

/// The weight that the measured yield keeps at each new round.
const YIELD_MEMORY: f64 = 0.6;
const YIELD_MIN: f64 = 0.3;

pub(crate) struct Spread {
    slots: BTreeMap<Slot, Arrival>,
    /// Slots that have had a shard since the last step.
    stirred: Vec<Slot>,
    repair: Budget,
    /// The shards that peers have had on request, of any vertex.
    served: Quota,
    /// Decaying sums of the shards that arrived and that were pushed, up to round `measured`.
    arrived: f64,
    pushed: f64,
    measured: Round,
}

/// What has come for one slot: a vertex for each term at most, and the certified one.
#[derive(Default)]
struct Arrival {
    assemblies: Vec<Assembly>,
    /// The terms whose authors signed two vertices here.
    equivocated: BTreeSet<Term>,
    asks: u32,
    asked_at: Time,
    /// The shards that peers have had on request.
    served: Quota,
}

/// What a node has seen of an author in a slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sighting {
    Nothing,
    Header,
    /// Two vertices, or an invalid one.
    Lie,
}

impl Spread {
    pub(crate) fn new(nodes: usize) -> Self {
        Self {
            slots: BTreeMap::new(),
            stirred: Vec::new(),
            repair: Budget::new(nodes, REPAIR_BYTES_PER_S),
            served: Quota::default(),
            arrived: 6.0,
            pushed: 10.0,
            measured: 0,
        }
    }

    /// The share of pushed shards that lately reached this node.
    pub(crate) fn shard_yield(&self) -> f64 {
        (self.arrived / self.pushed).clamp(YIELD_MIN, 1.0)
    }

    /// Sends this node's own vertex on its way.
    pub(crate) fn push(&mut self, cx: &mut Context, vertex: &Vertex, coded: Coded) {
        let slot = vertex.header().slot;
        let layout = cx.schedule.layout(slot.round);
        let mut assembly = Assembly::whole(vertex, Some(coded), cx.now);
        for index in 0..vertex.header().shape.total {
            if layout.is_direct(vertex.header().shape.needed) {
                send(cx, &assembly, index, Hop::Push, live_members(cx, layout.group_of(cx.me)));
            } else {
                send(cx, &assembly, index, Hop::Feed, porters(cx, layout.feeding(slot, index), slot, index));
                if cx.lossy && layout.feeding(slot, index).count() == 1 {
                    send(
                        cx,
                        &assembly,
                        index,
                        Hop::Feed,
                        porters(cx, layout.feeding(slot, index), slot, index),
                    );
                }
                relay(cx, &mut assembly, index, Hop::Feed, cx.me);
            }
        }
        self.slots.entry(slot).or_default().assemblies.push(assembly);
    }

    /// Takes back a vertex from the journal, to serve its shards.
    pub(crate) fn recall(&mut self, vertex: &Vertex, now: Time) {
        self.slots
            .entry(vertex.header().slot)
            .or_default()
            .assemblies
            .push(Assembly::whole(vertex, None, now));
    }

    pub(crate) fn on_shard(
        &mut self,
        cx: &mut Context,
        (dag, rounds): (&Dag, RangeInclusive<Round>),
        from: NodeId,
        (hop, signed, shard): (Hop, SignedHeader, Shard),
    ) -> Result<(), Rejected> {
        let (slot, index) = (signed.header.slot, shard.index);
        if !signed.header.fits(&cx.charter) || index >= signed.header.shape.total {
            return Err(Rejected::Malformed);
        }
        if !rounds.contains(&slot.round) {
            return Ok(());
        }
        let shard_yield = self.shard_yield();
        let Some(assembly) = self.slots.entry(slot).or_default().admit(cx, dag, signed)? else {
            return Ok(());
        };
        assembly.add(shard, cx.now)?;
        // Only a vertex that can be echoed is worth everyone's bandwidth, and only with the parity that it needs.
        if dag.was_in_office(&assembly.signed.header) && index < worth_pushing(assembly, shard_yield) {
            relay(cx, assembly, index, hop, from);
        }
        if !self.stirred.contains(&slot) {
            self.stirred.push(slot);
        }
        Ok(())
    }

    pub(crate) fn on_header(
        &mut self,
        cx: &mut Context,
        (dag, rounds): (&Dag, RangeInclusive<Round>),
        signed: SignedHeader,
    ) -> Result<(), Rejected> {
        let slot = signed.header.slot;
        if !signed.header.fits(&cx.charter) {
            return Err(Rejected::Malformed);
        }
        if rounds.contains(&slot.round) {
            self.slots.entry(slot).or_default().admit(cx, dag, signed)?;
        }
        Ok(())
    }

    /// Shows this node's header to a peer that votes for another vertex. So an author is found out even
    /// if it told each node only one story.
    pub(crate) fn contest(&self, cx: &mut Context, voter: NodeId, statement: &Statement) {
        let Statement::Slots { stage: Stage::Echo, round, ref choices } = *statement else { return };
        for &(lane, choice) in choices {
            if let Some(arrival) = self.slots.get(&Slot { round, lane })
                && let Some(held) = arrival.assemblies.last().filter(|_| arrival.equivocated.is_empty())
                && choice.is_some_and(|digest| arrival.assemblies.iter().all(|held| held.digest != digest))
            {
                _ = cx.reply(voter, &Message::Header(held.signed.clone()));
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

    /// Notes that a vertex failed its checks.
    pub(crate) fn condemn(&mut self, vertex: &Vertex) {
        let held =
            self.slots.get_mut(&vertex.header().slot).into_iter().flat_map(|arrival| &mut arrival.assemblies);
        held.filter(|held| held.signed.header == *vertex.header()).for_each(Assembly::condemn);
    }

    pub(crate) fn sighting(&self, slot: Slot, term: Term) -> Sighting {
        let Some(arrival) = self.slots.get(&slot) else { return Sighting::Nothing };
        match arrival.assemblies.iter().find(|held| held.signed.header.term == term) {
            Some(held) if held.is_broken() || arrival.equivocated.contains(&term) => Sighting::Lie,
            Some(_) => Sighting::Header,
            None => Sighting::Nothing,
        }
    }

    /// Asks for what is missing in these rounds. `overdue` names slots worth asking for unseen.
    pub(crate) fn repair(
        &mut self,
        cx: &mut Context,
        (dag, rounds): (&Dag, RangeInclusive<Round>),
        overdue: &[Slot],
    ) {
        let mut repairs = 0;
        for slot in rounds.flat_map(|round| dag.slots(round)) {
            let certified = dag.certified(slot);
            let is_moot = certified.is_none() && dag.known_in(slot.round).omittable() >> slot.lane & 1 == 1;
            let is_expected = certified.is_some() || overdue.contains(&slot);
            if is_moot || !is_expected && !self.slots.contains_key(&slot) {
                continue;
            }
            repairs += usize::from(self.slots.entry(slot).or_default().ask(cx, dag, slot, is_expected));
            if repairs == REPAIR_SLOTS_MAX {
                break;
            }
        }
    }

    /// Measures the yield on the certified vertices of a round whose shards have had time to arrive.
    pub(crate) fn measure(&mut self, cx: &mut Context, dag: &Dag, round: Round) {
        if round <= self.measured || !dag.is_closed(round) {
            return;
        }
        self.measured = round;
        let held = dag.slots(round).filter_map(|slot| {
            let (certified, arrival) = (dag.certified(slot)?, self.slots.get(&slot)?);
            let held = arrival.assemblies.iter().find(|held| held.digest == certified)?;
            (cx.schedule.author(slot, held.signed.header.term) != cx.me).then_some(held)
        });
        let counts = held
            .map(|held| (f64::from(held.pushed.count()), f64::from(worth_pushing(held, self.shard_yield()))));
        if let Some((arrived, pushed)) = counts.reduce(|a, b| (a.0 + b.0, a.1 + b.1)) {
            // A few shards say little, so they displace less of what is known.
            let memory = YIELD_MEMORY.max(1.0 - pushed / 100.0);
            (self.arrived, self.pushed) = (self.arrived * memory + arrived, self.pushed * memory + pushed);
            cx.lossy = self.shard_yield() < 0.95;
        }
    }

    pub(crate) fn prune(&mut self, floor: Round) {
        while self.slots.first_key_value().is_some_and(|(slot, _)| slot.round <= floor) {
            self.slots.pop_first();
        }
    }

    /// The shards that it takes to rebuild every vertex here.
    fn held_shards(&self) -> f64 {
        let held = self.slots.values().flat_map(|arrival| &arrival.assemblies);
        held.map(|held| f64::from(held.signed.header.shape.needed)).sum()
    }
}

impl Arrival {
    /// The assembly for a header, begun if the header is its author's first, or is the certified one.
    fn admit(
        &mut self,
        cx: &mut Context,
        dag: &Dag,
        signed: SignedHeader,
    ) -> Result<Option<&mut Assembly>, Rejected> {
        let header = &signed.header;
        if let Some(at) = self.assemblies.iter().position(|held| held.signed.header == *header) {
            return Ok(self.assemblies.get_mut(at));
        }
        let is_certified = dag.certified(header.slot) == Some(header.digest());
        // The next author's vertex may overtake the dismissal that entitles it.
        let is_current =
            dag.was_in_office(header) || header.term.checked_sub(1) == Some(dag.term(header.slot.lane));
        if !is_certified && (!is_current || self.equivocated.contains(&header.term)) {
            return Ok(None);
        }
        let author = cx.schedule.author(header.slot, header.term);
        if !cx.keys.check_header(author, &header.message(&cx.charter), &signed.signature) {
            return Err(Rejected::Forged);
        }
        if let Some(rival) = self.assemblies.iter().find(|held| held.signed.header.term == header.term) {
            if self.equivocated.insert(header.term) {
                denounce(cx, [&rival.signed, &signed]);
            }
            if !is_certified {
                return Ok(None);
            }
        }
        self.assemblies.push(Assembly::new(signed, cx.now));
        Ok(self.assemblies.last_mut())
    }

    /// Where the assembly with this digest is, or with none given, that of the author in office.
    fn position(&self, dag: &Dag, digest: Choice) -> Option<usize> {
        let is_it =
            |held: &Assembly| digest.map_or(dag.is_in_office(&held.signed.header), |it| it == held.digest);
        self.assemblies.iter().position(is_it)
    }

    /// Asks peers for shards once they have stopped coming. Returns whether any are missing.
    fn ask(&mut self, cx: &mut Context, dag: &Dag, slot: Slot, is_expected: bool) -> bool {
        let (retry, certified) = (cx.timers.retry(), dag.certified(slot));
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
            let want = Want { slot, digest, count: (missing * 2).div_ceil(3) as u16, held: held.0 };
            let mut peers: Vec<_> = (0..REPAIR_PEERS).map(|_| cx.pick_peer()).collect();
            // At worst only the author has the shards.
            if cx.rng.random_range(0..cx.charter.nodes) < AUTHOR_ASKERS {
                peers.push(cx.schedule.author(slot, dag.term(slot.lane)));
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
        if self.asks == 0 { Time::ZERO } else { cx.timers.retry() * (self.asks / 6).clamp(1, 8) }
    }
}

/// Tells random peers, once, of two headers for one slot. Each does the same.
fn denounce(cx: &mut Context, headers: [&SignedHeader; 2]) {
    let peers: Vec<_> = (0..DENOUNCE_PEERS).map(|_| cx.pick_peer()).collect();
    for signed in headers {
        cx.outbox.send_all(peers.iter().copied(), &Message::Header(signed.clone()));
    }
}

/// Tells this node's group in a coming round that it is live, if certificates no longer do.
pub(crate) fn greet(cx: &mut Context, round: Round) {
    if cx.peers.is_fading() {
        let layout = cx.schedule.layout(round);
        cx.outbox.send_all(layout.group_of(cx.me).members(), &Message::Here);
    }
}

/// The shards of a vertex that would be needed if the yield were a good deal worse than it is here.
fn worth_pushing(assembly: &Assembly, shard_yield: f64) -> u16 {
    let shape = assembly.signed.header.shape;
    shape.total.min(total_for(shape.needed.into(), shard_yield * 0.7) as u16)
}

/// Plays this node's part on a shard's route. It judges for itself what that part is, and plays it
/// once, so nobody can use it to multiply traffic.
fn relay(cx: &mut Context, assembly: &mut Assembly, index: u16, hop: Hop, from: NodeId) {
    let (slot, term) = (assembly.signed.header.slot, assembly.signed.header.term);
    let layout = cx.schedule.layout(slot.round);
    let group = layout.group_of(cx.me);
    let is_direct = layout.is_direct(assembly.signed.header.shape.needed);
    let porter = match is_direct {
        true => cx.schedule.author(slot, term),
        false => group.porter(slot, index, |member| cx.is_relay(member)),
    };
    match hop {
        Hop::Feed | Hop::Port if porter == cx.me && !is_direct && assembly.ported.insert(index) => {
            if porters(cx, layout.feeding(slot, index), slot, index).contains(&cx.me) {
                send(cx, assembly, index, Hop::Port, porters(cx, layout.fed(slot, index), slot, index));
            }
            assembly.pushed.insert(index);
            send(cx, assembly, index, Hop::Push, live_members(cx, group));
        }
        Hop::Push if porter == from => _ = assembly.pushed.insert(index),
        _ => {}
    }
}

fn porters<'a>(cx: &Context, groups: impl Iterator<Item = Group<'a>>, slot: Slot, index: u16) -> Vec<NodeId> {
    groups.map(|group| group.porter(slot, index, |member| cx.is_relay(member))).collect()
}

fn live_members(cx: &Context, group: Group) -> Vec<NodeId> {
    group.members().filter(|&member| cx.is_in_play(member)).collect()
}

fn send(cx: &mut Context, assembly: &Assembly, index: u16, hop: Hop, to: Vec<NodeId>) {
    if let Some(shard) = assembly.shard(index) {
        cx.outbox.send_all(to, &Message::Shard(hop, assembly.signed.clone(), shard));
    }
}

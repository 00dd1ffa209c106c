//! An author's work: taking offers, and writing a vertex. It only batches entries, and orders nothing.

use rand::Rng;
use tidewatch_proof::{Entry, NodeId, Round, SensorId};

use crate::budget::Budget;
use crate::coding::Coded;
use crate::context::Context;
use crate::dag::Dag;
use crate::ledger::Ledger;
use crate::link::OVERHEAD_BYTES;
use crate::message::{Message, encode};
use crate::order::{Edges, Known};
use crate::pool::{Outlook, Pool};
use crate::vertex::{Body, EVIDENCE_MAX, Vertex, body_bytes_max, crowded_bytes, unsealed_rounds_max};
use crate::vote::Slot;
use crate::{Rejected, Time};

/// Offers wait unchecked until there are this many or a vertex is due, since a batch is checked faster.
const BATCH_ENTRIES: usize = 256;

/// The range of the load that all lanes together carry. Its floor fits links of 10 Mbit/s.
const BYTES_PER_S_MIN: f64 = 320e3;
const BYTES_PER_S_MAX: f64 = 1600e3;

/// Rounds that take longer than this to close are taken as a sign of full links. It does not follow
/// the timers, since a full link lengthens those too.
const CLOSING_SLOW: Time = Time::from_millis(600);

/// The cap on replies to offers, so that they never crowd out the vertex itself.
const REPLY_BYTES_PER_S: u32 = 150_000;

/// A round without a vertex halves the largest vertex, down to this share. 15 good rounds restore it.
const CEILING_MIN: f64 = 0.25;

pub(crate) struct Author {
    offered: Vec<(NodeId, Entry)>,
    /// The valley's load that this node takes its share of. It grows while entries are left over, and
    /// shrinks while rounds are slow to close.
    bytes_per_s: f64,
    was_full: bool,
    wrote_at: Time,
    /// The share of the largest vertex that it dares to send, since rounds in which none got through.
    ceiling: f64,
    replies: Budget,
}

impl Author {
    pub(crate) fn new(nodes: usize) -> Self {
        let replies = Budget::new(nodes, REPLY_BYTES_PER_S);
        Self {
            offered: Vec::new(),
            bytes_per_s: BYTES_PER_S_MIN,
            was_full: false,
            wrote_at: Time::ZERO,
            ceiling: 1.0,
            replies,
        }
    }

    /// Learns from a round that has closed. Every node does, in office or not: an author whose vertices
    /// choke its link is dismissed at once, and its successor must not begin with the same mistake.
    pub(crate) fn note_closed(&mut self, known: Known) {
        let factor = if known.certified == 0 { 0.5 } else { 1.1 };
        self.ceiling = (self.ceiling * factor).clamp(CEILING_MIN, 1.0);
    }

    /// Takes entries for the vertex of round `next`.
    pub(crate) fn on_offer(
        &mut self,
        cx: &mut Context,
        (pool, ledger): (&mut Pool, &Ledger),
        from: NodeId,
        (next, entries): (Round, Vec<Entry>),
    ) -> Result<(), Rejected> {
        if entries.iter().any(|entry| entry.sensor().index() >= cx.charter.sensors) {
            return Err(Rejected::Forged);
        }
        let taken = entries.iter().map(|entry| (entry.sensor(), entry.number())).collect();
        for entry in entries {
            let last = ledger.last(entry.sensor());
            trace!(cx, "S {} {} offered by {from} for {next}", entry.sensor(), entry.number());
            let is_new = entry.number() > last
                && !pool.holds(&entry)
                && self.offered.iter().all(|(_, held)| *held != entry);
            if is_new && pool.admits_offer(&entry, last) {
                self.offered.push((from, entry));
            }
            if self.offered.len() >= BATCH_ENTRIES {
                self.check_offers(cx, pool, ledger);
            }
        }
        let reply = Message::Taken(next, taken);
        self.replies.spend(from, encode(&reply).len() + OVERHEAD_BYTES, cx.now)?;
        cx.outbox.send(from, &reply);
        Ok(())
    }

    /// This node's vertex for a slot, unless it lacks the certificates for its edges.
    pub(crate) fn write(
        &mut self,
        cx: &mut Context,
        (dag, pool, ledger): (&Dag, &mut Pool, &Ledger),
        slot: Slot,
        (shard_yield, closing_took): (f64, Time),
    ) -> Option<(Vertex, Coded)> {
        let edges = Edges::choose(dag, slot.round, dag.sealed())?;
        let certificates =
            dag.seal().into_iter().chain(edges.rounds(slot.round).flat_map(|round| dag.certificates(round)));
        let evidence = certificates.take(EVIDENCE_MAX).map(|held| held.sum().clone()).collect();
        let mut body = Body { edges, evidence, entries: Vec::new() };

        let bytes_max = self.allowance(cx, closing_took);
        self.check_offers(cx, pool, ledger);
        if slot.round - edges.base <= unsealed_rounds_max(&cx.charter) {
            // A random start gives every sensor its turn. Authors may hold the same backlog, so each
            // takes a different share of the sensors first.
            let first = SensorId(cx.rng.random_range(0..cx.charter.sensors.max(1) as u32));
            let lanes = u64::from(cx.charter.lanes);
            let is_own =
                |sensor: SensorId| (u64::from(sensor.0) + slot.round) % lanes == u64::from(slot.lane);
            let room = bytes_max.saturating_sub(encode(&body).len());
            body.entries = pool.pick(&Outlook::new(dag, ledger), (first, is_own), room);
            body.entries.iter().for_each(|e| trace!(cx, "S {} {} carry {} {}", e.sensor(), e.number(), slot.round, slot.lane));
            self.was_full =
                body.entries.iter().map(|entry| entry.bytes().len()).sum::<usize>() + Entry::BYTES_MAX > room;
        }
        Some(Vertex::build((slot, dag.term(slot.lane)), body, shard_yield, &cx.charter, &*cx.keys))
    }

    /// The size of the next vertex. It goes by time, so that slow rounds do not also carry less.
    fn allowance(&mut self, cx: &Context, closing_took: Time) -> usize {
        let factor = match (closing_took > CLOSING_SLOW, self.was_full) {
            (true, _) => 0.8,
            (false, true) => 1.3,
            (false, false) => 0.99,
        };
        self.bytes_per_s = (self.bytes_per_s * factor).clamp(BYTES_PER_S_MIN, BYTES_PER_S_MAX);
        let elapsed = cx.now - std::mem::replace(&mut self.wrote_at, cx.now);
        // A pause is not made up for in one burst, but however slow the rounds, the floor is kept.
        let burst = self.bytes_per_s * elapsed.min(CLOSING_SLOW / 2).as_secs_f64();
        let share = burst.max(BYTES_PER_S_MIN * elapsed.as_secs_f64()) / f64::from(cx.charter.lanes);
        let ceiling = self.ceiling * body_bytes_max(&cx.charter) as f64;
        (share.min(ceiling) as usize).max(crowded_bytes(&cx.charter))
    }

    /// Moves the offers with valid signatures to the pool, and bans whoever sent the others.
    fn check_offers(&mut self, cx: &mut Context, pool: &mut Pool, ledger: &Ledger) {
        let offered = std::mem::take(&mut self.offered);
        let entries: Vec<_> = offered.iter().map(|(_, entry)| entry.clone()).collect();
        let all_valid = cx.keys.check_entries(&entries);
        for (from, entry) in offered {
            let last = ledger.last(entry.sensor());
            if !all_valid
                && (cx.peers.is_banned(from, cx.now) || !cx.keys.check_entries(std::slice::from_ref(&entry)))
            {
                cx.peers.ban(from, cx.now);
            } else if pool.admits_offer(&entry, last) {
                pool.insert(entry, last, false, cx.now);
            }
        }
    }
}

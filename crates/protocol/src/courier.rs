//! Getting a client's entries to an author.
//!
//! A sensor keeps to one lane, so that its entries travel in order. If that lane's author does not
//! reply, or leaves an entry out of the vertex that it promised, the node shuns it for a while and
//! uses the next lane. Only the log tells it that it is done.
//!
//! Offers from the whole valley converge on a few authors, so repeats are rationed: they follow the
//! rate at which entries come in, never the size of a backlog.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use tidewatch_proof::{Entry, NodeId, Round, SensorId};

use crate::context::Context;
use crate::dag::Dag;
use crate::ledger::Ledger;
use crate::message::Message;
use crate::pool::{Offer, Outlook, Pool, Waiting, chain};
use crate::vote::{Lane, Slot};
use crate::{PAYLOAD_BYTES_MAX, Time};

/// Unanswered sends after which an author is taken to be gone.
const SENDS_MAX: u32 = 3;

/// How long an author is shunned for silence, and for leaving an entry out.
const SHUN_SILENT: Time = Time::from_millis(600);
const SHUN_CENSOR: Time = Time::from_secs(10);

/// Further rounds that an author gets while its vertices are crowded.
const CROWDED_ROUNDS: Round = 4;

/// Entries offered in one pass, in all and of one sensor.
const PASS_ENTRIES_MAX: usize = 512;
const PASS_SENSOR_ENTRIES_MAX: usize = 128;

/// The repeats that each new entry earns, and those that the whole valley earns each second besides.
const REPEATS_PER_ENTRY: f64 = 2.0;
const VALLEY_REPEATS_PER_S: f64 = 6000.0;

/// The repeats that a node can save up beyond those of its waiting entries.
const REPEATS_SAVED_MAX: f64 = 32.0;

#[derive(Default)]
pub(crate) struct Courier {
    /// Sensors with an entry that has not been looked at.
    fresh: BTreeSet<SensorId>,
    review_at: Time,
    shunned: BTreeMap<NodeId, Time>,
    /// The entries that may be offered again, as of when.
    repeats: f64,
    repeats_at: Time,
}

impl Courier {
    /// Notes that a client has handed in an entry of this sensor.
    pub(crate) fn hurry(&mut self, sensor: SensorId) {
        self.fresh.insert(sensor);
    }

    pub(crate) fn on_taken(
        pool: &mut Pool,
        entered: Round,
        from: NodeId,
        round: Round,
        taken: &[(SensorId, u64)],
    ) {
        for &(sensor, number) in taken {
            let held = pool
                .run_mut(sensor)
                .into_iter()
                .flat_map(|run| run.range_mut((number, false)..=(number, true)));
            for offer in held.filter_map(|(_, held)| held.offer.as_mut()).filter(|offer| offer.author == from)
            {
                offer.unanswered = 0;
                offer.taken_for.get_or_insert(round.clamp(entered, entered + 2));
            }
        }
    }

    /// Offers new entries at once, and now and then reviews all the others, unless the log is stalled.
    pub(crate) fn step(
        &mut self,
        cx: &mut Context,
        pool: &mut Pool,
        (dag, ledger): (&Dag, &Ledger),
        (entered, is_stalled): (Round, bool),
    ) {
        let mut sensors = Vec::from_iter(std::mem::take(&mut self.fresh));
        if pool.len() > 0 && !is_stalled && cx.is_due(self.review_at) {
            sensors = pool.runs().map(|(sensor, _)| sensor).collect();
            let first = cx.rng.random_range(0..sensors.len().max(1));
            sensors.rotate_left(first);
            self.shunned.retain(|_, until| cx.now < *until);
            self.review_at =
                cx.after(cx.timers.retry() * 3 / 4 + Time::from_micros(20) * sensors.len() as u32);
        }
        let authors = || dag.slots(entered + 1).map(|slot| cx.schedule.author(slot, dag.term(slot.lane)));
        if sensors.is_empty() || authors().any(|author| author == cx.me) {
            return;
        }
        let (authors, outlook) = (Vec::from_iter(authors()), Outlook::new(dag, ledger));
        let mut parcels = BTreeMap::<NodeId, Vec<Entry>>::new();
        let mut room = PASS_ENTRIES_MAX;
        self.earn(cx, pool.len());
        for sensor in sensors {
            let Some(run) = pool.run_mut(sensor).filter(|run| run.values().any(|held| held.is_mine)) else {
                continue;
            };
            for held in chain(run.values_mut(), outlook.last(sensor)).take(PASS_SENSOR_ENTRIES_MAX.min(room))
            {
                let may_send = held.offer.is_none() || self.repeats >= 1.0;
                if may_send && self.is_due(cx, (dag, entered), &authors, held) {
                    self.repeats += if held.offer.is_none() { REPEATS_PER_ENTRY } else { -1.0 };
                    let (lane, author) = self.lane_for(cx, &authors, held);
                    let unanswered = held.offer.map_or(0, |offer| offer.unanswered) + 1;
                    held.offer = Some(Offer { lane, author, sent_at: cx.now, unanswered, taken_for: None });
                    parcels.entry(author).or_default().push(held.entry.clone());
                    room -= 1;
                }
            }
        }
        parcels.into_iter().for_each(|(author, entries)| send(cx, author, &entries));
    }

    fn earn(&mut self, cx: &Context, waiting: usize) {
        let elapsed = cx.now - std::mem::replace(&mut self.repeats_at, cx.now);
        let earned = elapsed.as_secs_f64() * VALLEY_REPEATS_PER_S / cx.charter.nodes as f64;
        self.repeats = (self.repeats + earned).min(REPEATS_SAVED_MAX + REPEATS_PER_ENTRY * waiting as f64);
    }

    /// Whether an entry that no vertex carries should be offered now. Shuns an author that has failed it.
    fn is_due(
        &mut self,
        cx: &Context,
        (dag, entered): (&Dag, Round),
        authors: &[NodeId],
        held: &Waiting,
    ) -> bool {
        let Some(offer) = held.offer.filter(|offer| authors[usize::from(offer.lane)] == offer.author) else {
            return true;
        };
        let Some(round) = offer.taken_for else {
            let pause = cx.timers.retry() * (1 << (offer.unanswered / (2 * SENDS_MAX)).min(4));
            let is_due = cx.now >= offer.sent_at + pause;
            if is_due && offer.unanswered % SENDS_MAX == 0 {
                self.shun(offer.author, cx.now + SHUN_SILENT);
            }
            return is_due;
        };
        let vertex = dag.likely_vertex(Slot { round, lane: offer.lane });
        let has_failed = match vertex {
            Some(vertex) if vertex.is_crowded(&cx.charter) => entered > round + CROWDED_ROUNDS,
            Some(_) => true,
            None => entered > round + 1 || dag.known_in(round).omittable() >> offer.lane & 1 == 1,
        };
        if has_failed {
            // An entry that was carried after all, but behind a predecessor that failed, shows no ill will.
            let is_left_out =
                vertex.is_some_and(|vertex| !vertex.entries_of(held.entry.sensor()).contains(&held.entry));
            let is_censor = is_left_out && vertex.is_some_and(|vertex| !vertex.is_crowded(&cx.charter));
            self.shun(offer.author, cx.now + if is_censor { SHUN_CENSOR } else { SHUN_SILENT });
        }
        has_failed
    }

    fn shun(&mut self, author: NodeId, until: Time) {
        let shunned = self.shunned.entry(author).or_default();
        *shunned = until.max(*shunned);
    }

    /// The sensor's own lane, or the next whose author is neither gone nor shunned, or the one shunned longest ago.
    fn lane_for(&self, cx: &Context, authors: &[NodeId], held: &Waiting) -> (Lane, NodeId) {
        let home = held.entry.sensor().index();
        let lanes = (home..home + authors.len()).map(|lane| lane % authors.len());
        let shunned_until =
            |lane: &usize| self.shunned.get(&authors[*lane]).map_or(cx.now, |&until| until.max(cx.now));
        let is_gone = |lane: &usize| cx.peers.is_gone(authors[*lane], cx.now);
        let lane = lanes.min_by_key(|lane| (shunned_until(lane), is_gone(lane))).unwrap_or(0);
        (lane as Lane, authors[lane])
    }
}

fn send(cx: &mut Context, author: NodeId, entries: &[Entry]) {
    let largest = entries.iter().map(|entry| entry.bytes().len()).max().unwrap_or(1);
    let per_datagram = (PAYLOAD_BYTES_MAX - 5) / largest;
    for chunk in entries.chunks(per_datagram) {
        let offer = Message::Offer(chunk.to_vec());
        cx.outbox.send(author, &offer);
        if cx.lossy && entries.len() <= per_datagram {
            cx.outbox.send_copy([author], &offer);
        }
    }
}

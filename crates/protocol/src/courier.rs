//! Getting a client's entries to an author.
//!
//! A sensor keeps to one lane, so that its entries travel in order. If that lane's author does not
//! reply, or leaves an entry out of the vertex that it promised, the node shuns it for a while and
//! uses the next lane. It also leaves a lane that lags behind the others, before the slot is given up, so that the
//! entry is saved when that stall ends and not a few rounds after. Only the log tells it that it is done.
//!
//! An author can carry no entry before its predecessor. So only a run's first entry chooses an author
//! and judges it. The rest follow, and one lost datagram costs one repeat, not a change of lane.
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
use crate::pool::{Outlook, Pool};
use crate::run::{Offer, Waiting};
use crate::vertex::SENSOR_ENTRIES_MAX;
use crate::vote::{Lane, Slot};
use crate::{PAYLOAD_BYTES_MAX, Time};

/// Unanswered sends after which an author is taken to be gone.
const SENDS_MAX: u32 = 3;

/// How long an author is shunned for silence, and for leaving an entry out.
const SHUN_SILENT: Time = Time::from_millis(600);
const SHUN_PADDER: Time = Time::from_secs(10);
const SHUN_CENSOR: Time = Time::from_secs(60);

/// Further rounds that an author gets while its vertices are crowded.
const CROWDED_ROUNDS: Round = 4;

/// Entries offered in one pass.
const PASS_ENTRIES_MAX: usize = 512;

/// A sensor's offers run ahead of the vertices by what the log takes of it in this many rounds, within a range. So a
/// backlog gathers speed for as long as authors have room, and once they do not, it is offered no faster than it is carried.
const AHEAD_ROUNDS: usize = 8;
const AHEAD_MIN: usize = 2 * SERVED_ENTRIES;
const AHEAD_MAX: usize = 4 * SENSOR_ENTRIES_MAX;

/// An author whose vertex carries this many new entries of a sensor is serving it, whatever it left for the next.
const SERVED_ENTRIES: usize = 16;

/// The repeats that each new entry earns, and those that the whole valley earns each second besides.
const REPEATS_PER_ENTRY: f64 = 2.0;
const VALLEY_REPEATS_PER_S: f64 = 6000.0;

/// The repeats that a node can save up beyond those of its waiting entries.
const REPEATS_SAVED_MAX: f64 = 32.0;

/// How long after most lanes were mute readings go to the benches, and how many of one sensor.
const SIEGE_FOR: Time = Time::from_secs(1);
const BENCHED_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Courier {
    /// Sensors with an entry that has not been looked at.
    fresh: BTreeSet<SensorId>,
    /// When the last review was, plus a pause for its work.
    rested_at: Time,
    shunned: BTreeMap<NodeId, Time>,
    /// The entries that may be offered again, as of when.
    repeats: f64,
    repeats_at: Time,
    /// Until when readings also go to the benches, and when they last did.
    siege_until: Time,
    briefed_at: Time,
}

/// One look at the waiting entries.
struct Pass<'a> {
    dag: &'a Dag,
    entered: Round,
    /// The next round's, by lane.
    authors: Vec<NodeId>,
    /// By lane too.
    is_lagging: Vec<bool>,
    parcels: BTreeMap<NodeId, Vec<Entry>>,
    room: usize,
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
            let offers = pool.run_mut(sensor).into_iter().flat_map(|run| run.offers_mut(number));
            for offer in offers.filter(|offer| offer.author == from) {
                offer.unanswered = 0;
                offer.taken_for.get_or_insert(round.clamp(entered, entered + 2));
            }
        }
    }

    /// While authors are failing, sends what no vertex carries to all who may be next, and waits for no reply.
    pub(crate) fn brief_bench(
        &mut self,
        cx: &mut Context,
        pool: &mut Pool,
        (dag, ledger): (&Dag, &Ledger),
        is_besieged: bool,
    ) {
        if is_besieged {
            self.siege_until = cx.now + SIEGE_FOR;
        }
        if cx.now >= self.siege_until || !cx.is_due(self.briefed_at + cx.timers.retry() / 2) {
            return;
        }
        self.briefed_at = cx.now;
        let (outlook, lanes) = (Outlook::new(dag, ledger), usize::from(cx.charter.lanes));
        let mut parcels = vec![Vec::new(); lanes];
        let sensors = Vec::from_iter(pool.runs().filter(|(_, run)| run.has_mine()).map(|(sensor, _)| sensor));
        for sensor in sensors {
            let Some(run) = pool.run_mut(sensor) else { continue };
            let mut chain = Vec::from_iter(run.chain_mut(outlook.last(sensor)).take(BENCHED_MAX));
            let is_due =
                |held: &&mut Waiting| held.benched.0 == 0 || cx.now >= held.benched.1 + cx.timers.late();
            if chain.iter().any(is_due) {
                let lane = (sensor.index() + chain[0].benched.0) % lanes;
                for held in &mut chain {
                    held.benched = (held.benched.0 + 1, cx.now);
                    parcels[lane].push(held.entry.clone());
                }
            }
        }
        for (lane, entries) in (0..).zip(parcels) {
            let largest = entries.iter().map(|entry| entry.bytes().len()).max().unwrap_or(1);
            let bench = Vec::from_iter(cx.schedule.bench(lane).iter().copied().filter(|&node| cx.is_active(node)));
            for chunk in entries.chunks((PAYLOAD_BYTES_MAX - 5) / largest) {
                cx.outbox.send_all(bench.iter().copied(), &Message::Offer(chunk.to_vec()));
            }
        }
    }

    /// Offers new entries at once, and now and then reviews all the others.
    pub(crate) fn step(
        &mut self,
        cx: &mut Context,
        pool: &mut Pool,
        (dag, ledger): (&Dag, &Ledger),
        entered: Round,
    ) {
        let mut sensors = Vec::from_iter(std::mem::take(&mut self.fresh));
        let pause = cx.timers.retry() * 3 / 4;
        if pool.len() > 0 && !cx.outbox.is_offering() && cx.is_due(self.rested_at + pause) {
            sensors = pool.runs().map(|(sensor, _)| sensor).collect();
            let first = cx.rng.random_range(0..sensors.len().max(1));
            sensors.rotate_left(first);
            self.shunned.retain(|_, until| cx.now < *until);
            // The pause grows with the work, so that reviews never take more than a sliver of the time.
            let work = Time::from_micros(20 * sensors.len() as u64 + 2 * pool.len() as u64);
            self.rested_at = cx.after(pause + work) - pause;
        }
        let authors = || dag.slots(entered + 1).map(|slot| cx.author_in(dag, slot));
        if sensors.is_empty()
            || authors().any(|author| author == cx.me)
            || (0..cx.charter.lanes).all(|lane| !dag.is_revealed(lane))
        {
            return;
        }
        let (authors, outlook) = (Vec::from_iter(authors()), Outlook::new(dag, ledger));
        let is_lagging = lagging(cx, dag, entered);
        let mut pass =
            Pass { dag, entered, authors, is_lagging, parcels: BTreeMap::new(), room: PASS_ENTRIES_MAX };
        self.earn(cx, pool.len());
        for sensor in sensors {
            if let Some(run) = pool.run_mut(sensor).filter(|run| pass.room > 0 && run.has_mine()) {
                let ahead = (AHEAD_ROUNDS * run.per_round()).clamp(AHEAD_MIN, AHEAD_MAX);
                let chain = run.chain_mut(outlook.last(sensor)).take(ahead);
                self.offer(cx, &mut pass, ledger.last(sensor), chain);
            }
        }
        pass.parcels.into_iter().for_each(|(author, entries)| send(cx, author, &entries));
    }

    /// Offers those of a sensor's entries that are due. The log has those up to `logged`.
    fn offer<'a>(
        &mut self,
        cx: &Context,
        pass: &mut Pass,
        logged: u64,
        chain: impl Iterator<Item = &'a mut Waiting>,
    ) {
        let mut before = None;
        for held in chain {
            let may_send = held.offer.is_none() || self.repeats >= 1.0;
            let is_due = match before {
                None => may_send && self.is_due(cx, pass, held),
                Some(before) => follow(cx, pass.entered, before, held) && may_send,
            };
            if is_due {
                self.repeats += if held.offer.is_none() { REPEATS_PER_ENTRY } else { -1.0 };
                let (lane, author) =
                    before.map_or_else(|| self.lane_for(cx, pass, held), |to| (to.lane, to.author));
                let unanswered = held.offer.map_or(0, |offer| offer.unanswered) + 1;
                held.offer =
                    Some(Offer { lane, author, sent_at: cx.now, unanswered, taken_for: None, spent: logged });
                pass.parcels.entry(author).or_default().push(held.entry.clone());
                pass.room -= 1;
            }
            let is_placed =
                held.offer.is_some_and(|offer| pass.authors[usize::from(offer.lane)] == offer.author);
            if pass.room == 0 || !is_placed {
                return;
            }
            before = held.offer;
        }
    }

    fn earn(&mut self, cx: &Context, waiting: usize) {
        let elapsed = cx.now - std::mem::replace(&mut self.repeats_at, cx.now);
        let earned = elapsed.as_secs_f64() * VALLEY_REPEATS_PER_S / cx.charter.nodes as f64;
        self.repeats = (self.repeats + earned).min(REPEATS_SAVED_MAX + REPEATS_PER_ENTRY * waiting as f64);
    }

    /// Whether the first entry that no vertex carries should be offered now. Shuns an author that has failed it.
    fn is_due(&mut self, cx: &Context, pass: &Pass, held: &mut Waiting) -> bool {
        let &Pass { dag, entered, ref authors, .. } = pass;
        let Some(offer) = held.offer.filter(|offer| authors[usize::from(offer.lane)] == offer.author) else {
            return true;
        };
        let Some(round) = offer.taken_for else {
            let is_due = cx.now >= repeat_at(cx, offer);
            if is_due && offer.unanswered % SENDS_MAX == 0 {
                self.shun(offer.author, cx.now + SHUN_SILENT);
            }
            return is_due;
        };
        let slot = Slot { round, lane: offer.lane };
        let vertex = dag.likely_vertex(slot);
        let carried = vertex.into_iter().flat_map(|vertex| vertex.entries_of(held.entry.sensor()));
        let served =
            carried.map(Entry::number).filter(|&number| offer.spent < number && number < held.entry.number());
        if let Some(spent) = served.skip(SERVED_ENTRIES - 1).last() {
            held.offer = Some(Offer { taken_for: Some(round + 1), spent, ..offer });
            return false;
        }
        // A full vertex is no excuse while another lane has room, since a liar can pad it.
        let is_roomy = |other: Slot| dag.likely_vertex(other).is_some_and(|it| !it.is_crowded(&cx.charter));
        let is_padded = crate::on!("TW_NO_EXCUSE")
            && vertex.is_some_and(|it| it.is_crowded(&cx.charter) && it.entries_of(held.entry.sensor()).is_empty())
            && dag.slots(round).any(is_roomy);
        if is_padded {
            self.shun(offer.author, cx.now + SHUN_PADDER);
            return true;
        }
        let has_failed = match vertex {
            Some(vertex) if vertex.is_crowded(&cx.charter) => entered > round + CROWDED_ROUNDS,
            Some(_) => true,
            None => entered > round + 1 || pass.is_lagging[usize::from(offer.lane)] || dag.is_omittable(slot),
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

    /// The sensor's own lane, or the next whose author is not shunned, gone or lagging, or the one shunned longest ago.
    fn lane_for(&self, cx: &Context, pass: &Pass, held: &Waiting) -> (Lane, NodeId) {
        let Pass { authors, is_lagging, .. } = pass;
        let home = held.entry.sensor().index();
        let lanes = (home..home + authors.len()).map(|lane| lane % authors.len());
        let shunned_until =
            |lane: &usize| self.shunned.get(&authors[*lane]).map_or(cx.now, |&until| until.max(cx.now));
        let is_gone = |lane: &usize| cx.peers.is_gone(authors[*lane], cx.now);
        let is_secret = |lane: &usize| !pass.dag.is_revealed(*lane as Lane);
        let lane = lanes
            .min_by_key(|lane| (is_secret(lane), shunned_until(lane), is_gone(lane), is_lagging[*lane]))
            .unwrap_or(0);
        (lane as Lane, authors[lane])
    }
}

/// Which lanes have shown no vertex in this round or the last, though most others showed one with room in the last.
/// Crowded vertices do not count, so that a full valley's readings are not carried twice.
fn lagging(cx: &Context, dag: &Dag, entered: Round) -> Vec<bool> {
    let vertices = |round| dag.slots(round).map(|slot| dag.likely_vertex(slot));
    let last = || vertices(entered.saturating_sub(1));
    let roomy = last().flatten().filter(|vertex| !vertex.is_crowded(&cx.charter)).count();
    let is_most = 2 * roomy >= usize::from(cx.charter.lanes);
    last().zip(vertices(entered)).map(|(last, this)| is_most && last.or(this).is_none()).collect()
}

/// Whether an entry should be sent after its predecessor. Its author's word does not fall due before that one's.
fn follow(cx: &Context, entered: Round, before: Offer, held: &mut Waiting) -> bool {
    let Some(offer) = held.offer.as_mut().filter(|offer| offer.author == before.author) else { return true };
    offer.lane = before.lane;
    let Some(round) = &mut offer.taken_for else { return cx.now >= repeat_at(cx, *offer) };
    *round = before.taken_for.unwrap_or(entered + 1).max(*round);
    false
}

fn repeat_at(cx: &Context, offer: Offer) -> Time {
    offer.sent_at + cx.timers.retry() * (1 << (offer.unanswered / (2 * SENDS_MAX)).min(4))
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

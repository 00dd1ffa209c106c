//! Getting rid of bad authors. The complaints of nearly a quorum are a dismissal, which ends a term;
//! no grudge outlasts it.
//!
//! A node complains of an author whose slot failed, and of all of them when every lane keeps leaving out
//! an entry that the log could take, and then *pleads* that entry to random peers, so that they can
//! see the same for themselves.
//!
//! Censors can keep peers from seeing it: they can drown a plea in their own, or carry just what is
//! pleaded. Either way pleas keep coming, so that alone gets one lane a new author every few seconds.

use std::collections::BTreeMap;

use tidewatch_proof::{Entry, Round, SensorId};

use crate::Time;
use crate::aggregation::Aggregation;
use crate::ballot::Sight;
use crate::context::Context;
use crate::dag::Dag;
use crate::ledger::{Ledger, Logged, Room};
use crate::message::Message;
use crate::pool::Pool;
use crate::spread::Sighting;
use crate::vote::{Lane, Slot, Statement, Term, Topic};

/// An entry has been wronged when it is left out for this long, and for this many rounds with room for it.
const WRONGED_AFTER: Time = Time::from_secs(2);
const WRONGED_ROUNDS: u32 = 8;

/// Of a sensor's waiting entries, this many must be logged in that time, unless a round is crowded.
const OWED_ENTRIES_MAX: usize = 16;

/// Pleas that go on for this long, with no pause as long, cost an author its lane. Liars can plead
/// without cause, so this is also how often they can have a correct author dismissed.
const UNREST_FOR: Time = Time::from_secs(5);

/// A crowded round counts this many times less, since its authors may be honest.
const CROWDED_DISCOUNT: u32 = 8;

/// The peers that a plea is passed to, and the least time between two pleas that a node takes up.
const PLEA_PEERS: usize = 6;
const PLEA_PAUSE: Time = Time::from_millis(250);

#[derive(Default)]
pub(crate) struct Blame {
    /// Until when the complaint against each term is repeated. A lone one is not repeated for ever.
    standing: BTreeMap<(Lane, Term), Time>,
    grievances: BTreeMap<SensorId, Grievance>,
    plea_at: Time,
    /// The first and the latest of the pleas that have kept coming under these authors.
    unrest: Option<(Time, Time)>,
}

/// How long a sensor has been passed over. Any entries of its that are logged count, whichever wait here.
struct Grievance {
    last: u64,
    /// The number that ends it.
    owed: u64,
    since: Time,
    /// Only rounds after this one could have carried it.
    entered: Round,
    weight: u32,
}

impl Blame {
    /// Notes that a lane has a new author, who gets a fresh hearing.
    pub(crate) fn new_term(&mut self) {
        self.grievances.clear();
        self.unrest = None;
    }

    /// Complains of the author who failed a slot, if it is still in office.
    pub(crate) fn complain(
        &mut self,
        cx: &mut Context,
        dag: &Dag,
        gather: &mut Aggregation,
        entered: Round,
        (slot, term): (Slot, Term),
    ) {
        let in_office = cx.author_in(dag, Slot { round: entered, ..slot });
        if term == dag.term(slot.lane) && cx.schedule.author(slot, term) == in_office {
            self.standing.insert((slot.lane, term), cx.now + cx.timers.overdue());
            gather.cast(cx, dag, Statement::Dismiss { lane: slot.lane, term });
        }
    }

    /// In a stall, complains of the authors that are inactive without waiting for their slots to fail.
    /// Several dead nodes in a row on the rota then cost a round trip each, and not a timer.
    pub(crate) fn complain_of_absent(
        &mut self,
        cx: &mut Context,
        sight: Sight,
        gather: &mut Aggregation,
        entered: Round,
    ) {
        if !cx.timers.is_hasty() {
            return;
        }
        for slot in sight.dag.slots(entered) {
            let term = sight.dag.term(slot.lane);
            if sight.dag.is_revealed(slot.lane)
                && !cx.is_active(cx.schedule.author(slot, term))
                && sight.spread.sighting(slot, term) == Sighting::Nothing
            {
                self.complain(cx, sight.dag, gather, entered, (slot, term));
            }
        }
    }

    /// Whether this node has a standing complaint against a term.
    pub(crate) fn stands_against(&self, lane: Lane, term: Term) -> bool {
        self.standing.contains_key(&(lane, term))
    }

    /// Withdraws the complaints that have brought no dismissal.
    pub(crate) fn step(&mut self, cx: &Context, gather: &mut Aggregation) {
        self.standing.retain(|&(lane, term), until| {
            if cx.now >= *until {
                gather.withdraw(Topic::Dismiss(lane, term));
            }
            cx.now < *until
        });
    }

    /// Weighs a logged round against the entries that this node answers for. Returns whether one has
    /// been wronged, having pleaded it.
    pub(crate) fn weigh(
        &mut self,
        cx: &mut Context,
        pool: &Pool,
        ledger: &Ledger,
        entered: Round,
        Logged { round, room, .. }: Logged,
    ) -> bool {
        let weight = match room {
            Room::NoVertex => 0,
            Room::Crowded => 1,
            Room::Plenty => CROWDED_DISCOUNT,
        };
        let mut earlier = std::mem::take(&mut self.grievances);
        let mut wronged = None;
        for (sensor, run) in pool.runs() {
            let last = ledger.last(sensor);
            let Some(next) = run.chain(last).next().filter(|held| held.is_mine) else { continue };
            let owed = last.saturating_add(run.chain(last).take(OWED_ENTRIES_MAX).count() as u64);
            let fresh = Grievance { last, owed, since: cx.now, entered, weight: 0 };
            let stands = |held: &Grievance| last < held.owed && (last == held.last || room != Room::Crowded);
            let mut grievance = Grievance { last, ..earlier.remove(&sensor).filter(stands).unwrap_or(fresh) };
            grievance.weight += if round > grievance.entered { weight } else { 0 };
            if grievance.weight >= WRONGED_ROUNDS * CROWDED_DISCOUNT
                && cx.now >= grievance.since + WRONGED_AFTER
            {
                wronged = Some(next.entry.clone());
            }
            self.grievances.insert(sensor, grievance);
        }
        if let Some(entry) = &wronged
            && self.hears_pleas(cx.now)
        {
            self.plead(cx, entry.clone());
        }
        wronged.is_some()
    }

    /// The lane to dismiss because pleas keep coming. One correct author is enough to end them, so lanes take turns.
    pub(crate) fn scapegoat(&self, cx: &Context, dag: &Dag) -> Option<Lane> {
        self.unrest
            .filter(|&(first, latest)| latest >= first + UNREST_FOR && cx.now < latest + UNREST_FOR)?;
        let dismissals: u64 = (0..cx.charter.lanes).map(|lane| u64::from(dag.term(lane))).sum();
        Some((dismissals % u64::from(cx.charter.lanes)) as Lane)
    }

    /// Whether the node may take up another plea. Each costs every node some work, so they are rationed.
    pub(crate) fn hears_pleas(&self, now: Time) -> bool {
        now >= self.plea_at
    }

    pub(crate) fn plead(&mut self, cx: &mut Context, entry: Entry) {
        self.plea_at = cx.now + PLEA_PAUSE;
        let unrest = self.unrest.filter(|&(_, latest)| cx.now < latest + UNREST_FOR);
        self.unrest = Some((unrest.map_or(cx.now, |(first, _)| first), cx.now));
        let peers = cx.pick_peers(PLEA_PEERS);
        cx.outbox.send_all(peers, &Message::Plea(entry));
    }
}

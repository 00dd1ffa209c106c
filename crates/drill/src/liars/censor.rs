//! `censor`: behaves well, but keeps some sensors' readings out of the log.
//!
//! The band agrees on its victims. A censor takes their entries from sensors and peers, promises to
//! carry them, and drops them, while it carries all others so as to stay in office.
//!
//! One that holds a good ticket for the last, the present or the next term also signs *decoys*: vertices that hold the
//! victims' entries and that nobody will echo. A node that takes a decoy for the slot's vertex leaves
//! those entries out of its own, and may never ask for the real one.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::{Entry, NodeId, Round};
use tidewatch_protocol::election::Ticket;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::order::{Edges, OVERLAP};
use tidewatch_protocol::vertex::{Body, Seat, sort_key};
use tidewatch_protocol::vote::{Lane, Slot, Term};
use tidewatch_protocol::{Refusal, Time};

use super::{Draft, Kit, Trick};

/// The share of sensors that the band censors.
const VICTIM_SHARE: f64 = 0.5;

/// A censor signs decoys for the terms in which its ticket ranks this well.
const DECOY_RANK_MAX: f64 = 2.0;

/// The dropped entries that are kept for decoys.
const DROPPED_MAX: usize = 32;

#[derive(Default)]
pub(super) struct Censor {
    dropped: VecDeque<Entry>,
    /// The round in which the last decoys were sent.
    decoyed: Round,
    /// The ranks of its tickets.
    ranks: BTreeMap<(Lane, Term), f64>,
}

impl Trick for Censor {
    fn hear(&mut self, kit: &mut Kit, from: NodeId, message: &Message) -> bool {
        let entries = match message {
            Message::Offer(entries) => entries.as_slice(),
            Message::Plea(entry) => std::slice::from_ref(entry),
            _ => return true,
        };
        if kit.band.is_liar(from) || !entries.iter().any(|entry| is_victim(kit, entry)) {
            return true;
        }
        entries.iter().for_each(|entry| self.drop(kit, entry));
        // The later the promised round, the longer the peer waits before it tries another lane.
        let promise = entries.iter().map(|entry| (entry.sensor(), entry.key_number())).collect();
        kit.send(from, &Message::Taken(kit.status.round + OVERLAP, promise));
        false
    }

    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        kit.send_unless_own_header(to, &message);
    }

    /// It must hear calls to know when to write, and its engine keeps their entries.
    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        let has_victim = draft.entries().iter().any(|entry| is_victim(kit, entry));
        if has_victim {
            let censored = draft.rewrite(kit, |body| body.entries.retain(|entry| !is_victim(kit, entry)));
            censored.spread(kit, kit.now, censored.all_shards());
            kit.lied();
        }
        has_victim
    }

    fn answer(&mut self, kit: &mut Kit, entry: &Entry) -> Option<Result<(), Refusal>> {
        is_victim(kit, entry).then(|| self.drop(kit, entry)).map(Ok)
    }

    fn tick(&mut self, kit: &mut Kit) -> Time {
        let round = kit.status.round;
        if std::mem::replace(&mut self.decoyed, round) == round {
            return Time::MAX;
        }
        // In turn, one gets ahead of the slot's real vertex, and one comes just behind it.
        let round = if round.is_multiple_of(2) { round + OVERLAP - 1 } else { round };
        for (lane, term) in (0..).zip(kit.status.terms.clone()) {
            let mut near = term.saturating_sub(1)..=term + 1;
            let is_candidate = |&term: &Term| {
                let rank = || Ticket::draw(&kit.params, &*kit.keys, kit.me, lane, term).rank(&kit.params);
                *self.ranks.entry((lane, term)).or_insert_with(rank) < DECOY_RANK_MAX
            };
            if kit.status.authors[usize::from(lane)] != Some(kit.me)
                && let Some(term) = near.find(is_candidate)
            {
                let seat = Seat { slot: Slot { round, lane }, term, author: kit.me };
                let decoy = Draft::sign(kit, seat, self.decoy_body(kit));
                decoy.spread(kit, kit.now + kit.round_trip() / 2, decoy.all_shards());
                kit.lied();
            }
        }
        Time::MAX
    }
}

impl Censor {
    fn drop(&mut self, kit: &Kit, entry: &Entry) {
        kit.lied();
        if !self.dropped.contains(entry) && kit.keys.check_entries(std::slice::from_ref(entry)) {
            self.dropped.truncate(DROPPED_MAX - 1);
            self.dropped.push_front(entry.clone());
        }
    }

    fn decoy_body(&self, kit: &Kit) -> Body {
        let mut entries = Vec::from(self.dropped.clone());
        entries.sort_by_key(sort_key);
        entries.dedup_by_key(|entry| sort_key(entry));
        Body::new(Edges { base: kit.status.sealed_round, links: None }, entries, false)
    }
}

fn is_victim(kit: &Kit, entry: &Entry) -> bool {
    kit.band.draw("victim", [entry.sensor().0.into(), 0]) < VICTIM_SHARE
}

//! `worst`: the most harmful strategy that is known against the present protocol.
//!
//! Whoever changes the protocol owes a new one. At present the liars keep every lane that they win, and make each round
//! as slow as they can. An author gives its vertex only to its *favourites*, who are just too many for a dismissal to
//! do without, and only as their timers are about to run out. All other nodes must ask for it. Liars cast no votes,
//! relay nothing, answer probes late to stretch the timers, and drop their own sensors' readings. They are also
//! `burst`, `overwork` and `false-clock`, since real nodes are short of processor time.
//!
//! While they hold every lane they carry no new reading at all, and hide that behind a [`Hoard`].

use std::collections::BTreeSet;

use tidewatch_proof::{Entry, NodeId};
use tidewatch_protocol::coding::Shard;
use tidewatch_protocol::message::{Hop, Message};
use tidewatch_protocol::vertex::{Body, SignedHeader, Vertex};
use tidewatch_protocol::vote::{Slot, Statement};
use tidewatch_protocol::{Refusal, Time};

use super::burst::Burst;
use super::false_clock::FalseClock;
use super::hoard::Hoard;
use super::late::favourites;
use super::overwork::Overwork;
use super::{Draft, Kit, Trick};

/// The share of the wait for a late vertex after which the favourites get it.
const RELEASE_AT: f64 = 0.85;

/// The round trips for which the reply to a probe is held. A node takes no more than about this for its estimate.
const PROBE_HELD_TRIPS: u32 = 3;

/// A favourite that misses the header or a shard complains, so headers go several times, and parity is generous.
const HEADER_COPIES: usize = 3;
const SHARD_YIELD: f64 = 0.5;

/// Relays are so many fellows apart. Neighbours share a machine in a drill, and would overload it.
const RELAY_STRIDE: usize = 47;

/// The relayed shards that are remembered.
const RELAYED_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Worst {
    relayed: BTreeSet<(Slot, u16)>,
    hoard: Option<Hoard>,
    burst: Burst,
    overwork: Overwork,
}

impl Trick for Worst {
    fn hear(&mut self, kit: &mut Kit, from: NodeId, message: &Message) -> bool {
        match message {
            Message::Shard(Hop::FirstRelay, signed, shard) if kit.band.is_liar(from) => {
                self.relay(kit, signed, shard)
            }
            Message::Offer(entries) if holds_every_lane(kit) => {
                if !kit.band.is_liar(from) {
                    kit.status.authors.clone().into_iter().flatten().for_each(|to| kit.send(to, message));
                }
                let hoard = self.hoard.get_or_insert_default();
                entries.iter().for_each(|entry| hoard.add(entry));
            }
            Message::Plea(_) => {}
            _ => return true,
        }
        false
    }

    fn say(&mut self, kit: &mut Kit, to: NodeId, mut message: Message) {
        FalseClock::falsify(kit, to, &mut message);
        let is_fellow = kit.band.is_liar(to);
        let is_sent = match &message {
            // The engine's header is a rival of the one that the favourites have.
            Message::Header(_)
            | Message::Offer(_)
            | Message::Aggregate(_)
            | Message::UnverifiedAggregate(_) => false,
            Message::Vote(statement, _) => matches!(statement, Statement::Timeout { .. }),
            Message::Ticket(ticket) => is_fellow || kit.band.is_liar(ticket.holder),
            Message::Probed { .. } if !is_fellow => {
                return kit.send_at(kit.now + kit.round_trip() * PROBE_HELD_TRIPS, to, &message);
            }
            Message::Want(_)
            | Message::Probe(_)
            | Message::Hello(_)
            | Message::Fetch(..)
            | Message::Taken(..) => true,
            _ => is_fellow,
        };
        if is_sent { kit.send(to, &message) } else { kit.lied() }
    }

    /// Shows the favourites a header, so that they wait their longest, and hands the shards to the fellows that relay them.
    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        let seat = draft.header().seat();
        self.hoard.take_if(|_| !holds_every_lane(kit));
        let padding = self.hoard.as_mut().map(|hoard| hoard.padding(&kit.params, seat.slot.round));
        let mut body = draft.body().clone();
        if let Some(entries) = padding {
            body = Body { entries, is_full: true, ..body };
        }
        let (Vertex { signed, .. }, coded) = Vertex::build(seat, body, SHARD_YIELD, &kit.params, &*kit.keys);
        let header = Message::Header(signed.clone());
        favourites(kit).repeat(HEADER_COPIES).into_iter().for_each(|to| kit.send(to, &header));

        let fellows = Vec::from_iter(kit.band.liars().filter(|&liar| liar != kit.me));
        let first = seat.slot.round as usize * usize::from(kit.params.lanes) + usize::from(seat.slot.lane);
        let shards = (0..signed.header.shape.total).filter_map(|index| coded.shard(index));
        // Each goes twice, since a shard that misses its relay is lost to everyone.
        for shard in shards.clone().chain(shards) {
            match fellows.get((first + usize::from(shard.index) * RELAY_STRIDE) % fellows.len().max(1)) {
                Some(&relay) => kit.send(relay, &Message::Shard(Hop::FirstRelay, signed.clone(), shard)),
                None => self.relay(kit, &signed, &shard),
            }
        }
        kit.lied();
        true
    }

    fn answer(&mut self, kit: &mut Kit, _entry: &Entry) -> Option<Result<(), Refusal>> {
        kit.lied();
        Some(Ok(()))
    }

    fn tick(&mut self, kit: &mut Kit) -> Time {
        self.burst.tick(kit).min(self.overwork.tick(kit))
    }
}

impl Worst {
    /// Hands a shard to the favourites at the last moment, as a repair, which nobody passes on.
    fn relay(&mut self, kit: &mut Kit, signed: &SignedHeader, shard: &Shard) {
        if self.relayed.insert((signed.header.slot, shard.index)) {
            let wait = Time::from_millis(kit.status.patience.late_ms).mul_f64(RELEASE_AT);
            let at = kit.began(signed.header.slot.round) + wait;
            let copy = Message::Shard(Hop::Repair, signed.clone(), shard.clone());
            favourites(kit).into_iter().for_each(|to| kit.send_at(at, to, &copy));
        }
        if self.relayed.len() > RELAYED_MAX {
            self.relayed.pop_first();
        }
    }
}

fn holds_every_lane(kit: &Kit) -> bool {
    kit.status.authors.iter().all(|author| author.is_some_and(|it| kit.band.is_liar(it)))
}

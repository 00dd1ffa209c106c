//! `late`: does everything, at the worst moment.
//!
//! As an author it mostly delivers just in time, which slows every round and keeps it in office. Now
//! and then it aims at the deadline itself, so that some echo its vertex and some nil. Its own echo
//! goes to its fellows at once and to the rest as the slot lapses, and so do the certificates that it
//! makes, while it readies nil. That leaves slots both certified and passed, for an anchor to settle.
//! It also answers probes late, to stretch the timers that follow the round trip.

use tidewatch_proof::{NodeId, Round};
use tidewatch_protocol::Time;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Stage, Statement, Topic};

use super::{Draft, Kit, Trick};

/// The odds that a vertex is aimed at the deadline, and not just before it.
const SPLIT_ODDS: f64 = 0.2;

/// How long a probe's reply and a sensor's entry are held.
const PROBE_HELD: Time = Time::from_secs(3);
const ENTRY_HELD: Time = Time::from_secs(1);

pub(super) struct Late;

impl Trick for Late {
    fn say(&mut self, kit: &mut Kit, to: NodeId, mut message: Message) {
        if let Message::Vote(Statement::Slots { stage: Stage::Ready, round, choices }, _) = &message {
            let choices = choices.iter().map(|&(lane, _)| (lane, None)).collect();
            message = kit.vote(Statement::Slots { stage: Stage::Ready, round: *round, choices });
            return kit.send(to, &message);
        }
        let patience = kit.status.patience;
        let topic = match &message {
            Message::Vote(statement, _) => Some(statement.topic()),
            Message::Sum(sum) | Message::Certificate(sum) => Some(sum.statement.topic()),
            _ => None,
        };
        let at = match (&message, topic) {
            _ if kit.band.is_liar(to) => kit.now,
            (_, Some(Topic::Slots(_, round))) => straddle(kit, round, patience.lapsed_ms, to),
            (Message::Shard(_, signed, _), _) => {
                straddle(kit, signed.header.slot.round, patience.late_ms, to)
            }
            (Message::Probed(_), _) => kit.now + PROBE_HELD,
            (Message::Offer(_) | Message::Plea(_), _) => kit.now + ENTRY_HELD,
            // Its own requests, and its promises to carry entries, go at once.
            (Message::Want(_) | Message::Probe(_) | Message::Hello(_) | Message::Fetch(..), _) => kit.now,
            (Message::Taken(..), _) => kit.now,
            _ => kit.now + Time::from_millis(patience.silent_ms),
        };
        if at > kit.now {
            kit.lied();
        }
        kit.send_at(at, to, &message);
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        let (slot, shape, patience) = (draft.header().slot, draft.header().shape, kit.status.patience);
        // A node that has seen the header waits longer, so all shards but the last needed one go at once.
        let deadline =
            Time::from_millis(if shape.needed > 1 { patience.late_ms } else { patience.silent_ms });
        let is_split = kit.band.draw("split", [slot.round, slot.lane.into()]) < SPLIT_ODDS;
        let lead = if is_split { kit.round_trip() * 3 / 4 } else { deadline / 4 + kit.round_trip() };
        let at = kit.began(slot.round) + deadline.saturating_sub(lead);
        draft.spread(kit, kit.now, 0..shape.needed - 1);
        draft.spread(kit, at, shape.needed - 1..shape.total);
        kit.lied();
        true
    }
}

/// When to send so that it arrives just before a deadline at some peers, and just after it at others.
fn straddle(kit: &mut Kit, round: Round, deadline_ms: u64, to: NodeId) -> Time {
    let lead = kit.round_trip().mul_f64(1.5 * kit.band.draw("straddle", [round, to.0.into()]));
    (kit.began(round) + Time::from_millis(deadline_ms)).saturating_sub(lead)
}

//! `late`: does everything, at the worst moment.
//!
//! As an author it mostly delivers just in time, which slows every round and keeps it in office. Now
//! and then it aims at the deadline itself, so that some echo its vertex and some nil. Its own echo
//! goes to its fellows at once and to the rest as the slot lapses, and so do the certificates that it
//! makes, while it readies nil. That leaves slots both certified and passed, for an anchor to settle.
//! Its votes for seals come as late, so that nodes fall back on their readies.
//! It also answers probes late, to stretch the timers that follow the round trip.

use tidewatch_proof::{NodeId, Round};
use tidewatch_protocol::Time;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Stage, Statement, Topic};

use super::kit::GATHERERS;
use super::{Draft, Kit, Trick};

/// The odds that a vertex is aimed at the deadline, and not just before it.
const SPLIT_ODDS: f64 = 0.2;

/// How long a probe's reply and a sensor's entry are held.
const PROBE_HELD: Time = Time::from_secs(3);
const ENTRY_HELD: Time = Time::from_secs(1);

#[derive(Default)]
pub(super) struct Late {
    /// The last round in which it has readied nil.
    passed: Round,
}

impl Trick for Late {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        if matches!(message, Message::Vote(Statement::Slots { stage: Stage::Ready, .. }, _)) {
            return;
        }
        let patience = kit.status.patience;
        let topic = match &message {
            Message::Vote(statement, _) => Some(statement.topic()),
            Message::Sum(sum) | Message::Draft(sum) | Message::Certificate(sum) => {
                Some(sum.statement.topic())
            }
            _ => None,
        };
        let at = match (&message, topic) {
            _ if kit.band.is_liar(to) => kit.now,
            (_, Some(Topic::Slots(_, round) | Topic::Seal(round))) => {
                straddle(kit, round, patience.lapsed_ms, to)
            }
            (Message::Shard(_, signed, _), _) => {
                straddle(kit, signed.header.slot.round, patience.late_ms, to)
            }
            (Message::Probed(_), _) => kit.now + PROBE_HELD,
            (Message::Offer(_) | Message::Plea(_), _) => kit.now + ENTRY_HELD,
            // Its own requests, and its promises to carry entries, go at once.
            (Message::Want(_) | Message::Probe(_) | Message::Hello(_) | Message::Fetch(..), _) => kit.now,
            (Message::Taken(..) | Message::Here, _) => kit.now,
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

    /// Readies nil in every slot, so that the fewest correct nodes that give up can pass it.
    fn tick(&mut self, kit: &mut Kit) -> Time {
        let round = kit.status.round;
        if std::mem::replace(&mut self.passed, round) < round {
            let route = kit.schedule.route(Topic::Slots(Stage::Ready, round));
            for lane in 0..kit.charter.lanes {
                let nil =
                    kit.vote(Statement::Slots { stage: Stage::Ready, round, choices: vec![(lane, None)] });
                route.gatherers(route.group_of(kit.me)).take(GATHERERS).for_each(|to| kit.send(to, &nil));
            }
        }
        Time::MAX
    }
}

/// When to send so that it arrives just before a deadline at some peers, and just after it at others.
fn straddle(kit: &mut Kit, round: Round, deadline_ms: u64, to: NodeId) -> Time {
    let lead = kit.round_trip().mul_f64(1.5 * kit.band.draw("straddle", [round, to.0.into()]));
    (kit.began(round) + Time::from_millis(deadline_ms)).saturating_sub(lead)
}

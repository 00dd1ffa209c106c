//! `late`: does everything, at the worst moment.
//!
//! As an author it keeps to one [`Aim`] for a whole term. Its own echo goes to its fellows at once and
//! to the rest as they ready nil, and so do the certificates that it makes, while it readies nil.
//! That leaves slots both certified and passed, for an anchor to settle.
//! Its votes for seals come as late, so that nodes fall back on their readies.
//! It also answers probes late, to stretch the timers that follow the round trip.

use tidewatch_proof::{NodeId, Round};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Stage, Statement, Topic};
use tidewatch_protocol::{Patience, Time};

use super::{Draft, Kit, Trick};

/// The odds that a vertex is aimed at the deadline, and not just before it.
const SPLIT_ODDS: f64 = 0.2;

/// How long a probe's reply and a sensor's entry are held.
const PROBE_HELD: Time = Time::from_secs(3);
const ENTRY_HELD: Time = Time::from_secs(1);

/// The timers move with every seal, so a kept vertex's moment is worked out afresh this often.
const WATCH_EVERY: Time = Time::from_millis(10);

/// What an author times its vertices for.
#[derive(Clone, Copy, PartialEq)]
enum Aim {
    /// Mostly just in time for all, which slows every round. Now and then at the deadline itself. It soon counts as
    /// a straggler, unless the liars hold nearly every lane.
    Deadline,
    /// Just within this wait for its favourites, who are enough to keep it in office. The rest must ask them. The
    /// longer of the two waits makes it a straggler all the same.
    Office(Time),
    /// While the complaints against it are being added up, so that some echo the vertex and some nil.
    Orphan,
}

impl Aim {
    fn of(kit: &Kit, draft: &Draft) -> Self {
        let header = draft.header();
        let draw = kit.band.draw("aim", [header.slot.lane.into(), header.term.into()]);
        let Patience { silent_ms, late_ms, .. } = kit.status.patience;
        let [silent, late] = [silent_ms, late_ms].map(|ms| Self::Office(Time::from_millis(ms)));
        [Self::Deadline, silent, late, Self::Orphan][(draw * 4.0) as usize]
    }
}

#[derive(Default)]
pub(super) struct Late {
    /// The vertices that wait for their moment.
    kept: Vec<Draft>,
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
            Message::Aggregate(sum) | Message::UnverifiedAggregate(sum) | Message::Certificate(sum) => {
                Some(sum.statement.topic())
            }
            _ => None,
        };
        let at = match (&message, topic) {
            _ if kit.band.is_liar(to) => kit.now,
            (_, Some(Topic::Slots(_, round))) => {
                let nil_ms = patience.late_ms + 3 * kit.status.round_trip_ms as u64 + patience.together_ms;
                straddle(kit, round, nil_ms, to)
            }
            (_, Some(Topic::Seal(round))) => straddle(kit, round, patience.late_ms + patience.stuck_ms, to),
            (Message::Shard(_, signed, _), _) => {
                straddle(kit, signed.header.slot.round, patience.late_ms, to)
            }
            (Message::Bare(bare), _) => straddle(kit, bare.slot.round, patience.late_ms, to),
            (Message::Probed { .. }, _) => kit.now + PROBE_HELD,
            (Message::Offer(_) | Message::Plea(_), _) => kit.now + ENTRY_HELD,
            // Its own requests, its promises to carry entries, and its fellows' tickets go at once.
            (
                Message::Want(_)
                | Message::Probe(_)
                | Message::RollCall(_)
                | Message::Hello(_)
                | Message::Fetch(..),
                _,
            ) => kit.now,
            (Message::Taken(..), _) => kit.now,
            (Message::Ticket(ticket), _) if kit.band.is_liar(ticket.holder) => kit.now,
            _ => kit.now + Time::from_millis(patience.silent_ms),
        };
        if at > kit.now {
            kit.lied();
        }
        kit.send_at(at, to, &message);
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        if Aim::of(kit, &draft) == Aim::Deadline {
            aim_at_deadline(kit, &draft);
        } else {
            draft.tease(kit);
            self.kept.push(draft);
        }
        kit.lied();
        true
    }

    /// Readies nil in every slot, so that the fewest correct nodes that give up can pass it.
    fn tick(&mut self, kit: &mut Kit) -> Time {
        self.kept.retain(|draft| !release(kit, draft) && draft.header().slot.round > kit.status.sealed_round);
        let round = kit.status.round;
        if std::mem::replace(&mut self.passed, round) < round {
            for lane in 0..kit.params.lanes {
                let nil = Statement::Slots { stage: Stage::Ready, round, choices: vec![(lane, None)] };
                let (aggregators, vote) = (kit.aggregators(&nil), kit.vote(nil));
                aggregators.into_iter().for_each(|to| kit.send(to, &vote));
            }
        }
        if self.kept.is_empty() { Time::MAX } else { kit.now + WATCH_EVERY }
    }
}

/// Hands a kept vertex to the favourites if its moment has come, and returns whether it has.
fn release(kit: &mut Kit, draft: &Draft) -> bool {
    let (slot, patience) = (draft.header().slot, kit.status.patience);
    let wait = match Aim::of(kit, draft) {
        _ if kit.status.terms[usize::from(slot.lane)] > draft.header().term => Time::ZERO,
        Aim::Office(wait) => wait * 3 / 4,
        _ => Time::from_millis(patience.late_ms) + kit.round_trip(),
    };
    if kit.began(slot.round) + wait > kit.now {
        return false;
    }
    let favourites = favourites(kit);
    draft.complete(kit, &favourites);
    true
}

fn aim_at_deadline(kit: &mut Kit, draft: &Draft) {
    let (slot, shape, patience) = (draft.header().slot, draft.header().shape, kit.status.patience);
    // A node that has seen the header waits longer, so all shards but the last needed one go at once.
    let deadline = Time::from_millis(if shape.needed > 1 { patience.late_ms } else { patience.silent_ms });
    let is_split = kit.band.draw("split", [slot.round, slot.lane.into()]) < SPLIT_ODDS;
    let lead = if is_split { kit.round_trip() * 3 / 4 } else { deadline / 4 + kit.round_trip() };
    let at = kit.began(slot.round) + deadline.saturating_sub(lead);
    draft.spread(kit, kit.now, 0..shape.needed - 1);
    draft.spread(kit, at, shape.needed - 1..shape.total);
}

/// Twice as many correct nodes as a dismissal can do without, since some will complain all the same.
pub(super) fn favourites(kit: &Kit) -> Vec<NodeId> {
    let needed = Statement::Timeout { lane: 0, term: 0, round: 1 }.signers_needed(&kit.params);
    let spared = kit.band.correct().len().saturating_sub(needed);
    kit.band.correct().iter().copied().take(2 * spared + 1).collect()
}

/// When to send so that it arrives just before a deadline at some peers, and just after it at others.
fn straddle(kit: &mut Kit, round: Round, deadline_ms: u64, to: NodeId) -> Time {
    let lead = kit.round_trip().mul_f64(1.5 * kit.band.draw("straddle", [round, to.0.into()]));
    (kit.began(round) + Time::from_millis(deadline_ms)).saturating_sub(lead)
}

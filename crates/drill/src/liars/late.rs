//! `late`: does everything, at the worst moment.
//!
//! As an author it keeps to one [`Aim`] for a whole term. Its own echo goes to its fellows at once and
//! to the rest as the slot lapses, and so do the certificates that it makes, while it readies nil.
//! That leaves slots both certified and passed, for an anchor to settle.
//! Its votes for seals come as late, so that nodes fall back on their readies.
//! It also answers probes late, to stretch the timers that follow the round trip.

use tidewatch_proof::{NodeId, Round};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::order::{OVERLAP, lane_order};
use tidewatch_protocol::vote::{Stage, Statement, Topic};
use tidewatch_protocol::{Patience, Time, knob};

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
    /// Mostly just in time for all, which slows every round. Now and then at the deadline itself.
    Deadline,
    /// Just within this wait for its favourites, who are enough to keep it in office. The rest must ask them.
    Office(Time),
    /// Only once it is dismissed, as nodes abandon the orphan, so that some echo the vertex and some nil.
    Orphan,
    /// To a few nodes, just as the complaints are cast. It is dismissed, but no slot of its can be empty.
    Split,
    /// On time until its lane is the first anchor, and then as `Split`, so that each liar holds up the last one's anchor.
    Chain,
}

impl Aim {
    fn of(kit: &Kit, draft: &Draft) -> Self {
        let header = draft.header();
        let draw = kit.band.draw("aim", [header.slot.lane.into(), header.term.into()]);
        let fixed = knob!("TW_LIAR_AIM", -1);
        let Patience { silent_ms, late_ms, .. } = kit.status.patience;
        let [silent, late] = [silent_ms, late_ms].map(|ms| Self::Office(Time::from_millis(ms)));
        [Self::Deadline, silent, late, Self::Orphan, Self::Split, Self::Chain][if fixed < 0.0 { draw * 4.0 } else { fixed } as usize]
    }
}

#[derive(Default)]
pub(super) struct Late {
    /// The vertices that wait for their moment.
    kept: Vec<Draft>,
    /// The last round in which it has readied nil.
    passed: Round,
    /// The term in which its turn in a chain has come.
    struck: Option<u32>,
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
            (Message::Probed { .. }, _) => kit.now + PROBE_HELD,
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
        let (slot, term) = (draft.header().slot, draft.header().term);
        if slot.round % OVERLAP == 0 && lane_order(slot.round, kit.charter.lanes).next() == Some(slot.lane) {
            self.struck = Some(term);
        }
        let is_biding = Aim::of(kit, &draft) == Aim::Chain && self.struck != Some(term);
        // Against a rule that counts late rounds, it is late in only two of five.
        if is_biding || knob!("TW_LIAR_RATIONS", 0) != 0.0 && [1, 3, 4].contains(&(slot.round % 5)) {
            draft.spread(kit, kit.now, draft.all_shards());
        } else if Aim::of(kit, &draft) == Aim::Deadline {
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
        if let Some(first) = self.kept.first().filter(|it| matches!(Aim::of(kit, it), Aim::Split | Aim::Chain)) {
            let late = Time::from_millis(kit.status.patience.late_ms);
            let lead = kit.round_trip() / 2 + Time::from_millis(knob!("TW_LIAR_LEAD_MS", 0) as u64);
            if kit.now + lead >= kit.began(first.header().slot.round) + late {
                let few = Vec::from_iter(kit.band.correct().iter().copied().step_by(kit.band.correct().len() / 4));
                self.kept.drain(..).for_each(|draft| draft.confide(kit, &few));
            }
        }
        self.kept.retain(|draft| !release(kit, draft) && draft.header().slot.round > kit.status.sealed_round);
        let round = kit.status.round;
        if std::mem::replace(&mut self.passed, round) < round {
            for lane in 0..kit.charter.lanes {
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
    let (late, grace) = (Time::from_millis(patience.late_ms), Time::from_millis(patience.grace_ms));
    let began = kit.began(slot.round);
    let at = if kit.status.terms[usize::from(slot.lane)] > draft.header().term {
        (began + late).max(kit.now + grace) - grace / 2
    } else if matches!(Aim::of(kit, draft), Aim::Office(wait) if kit.now >= began + wait * 3 / 4) {
        kit.now
    } else {
        return false;
    };
    draft.complete(kit, at, &favourites(kit));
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
fn favourites(kit: &Kit) -> Vec<NodeId> {
    let needed = Statement::Dismiss { lane: 0, term: 0 }.signers_needed(&kit.charter);
    let spared = kit.band.correct().len().saturating_sub(needed);
    kit.band.correct().iter().copied().take(2 * spared + 1).collect()
}

/// When to send so that it arrives just before a deadline at some peers, and just after it at others.
fn straddle(kit: &mut Kit, round: Round, deadline_ms: u64, to: NodeId) -> Time {
    let lead = kit.round_trip().mul_f64(1.5 * kit.band.draw("straddle", [round, to.0.into()]));
    (kit.began(round) + Time::from_millis(deadline_ms)).saturating_sub(lead)
}

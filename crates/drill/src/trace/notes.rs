//! What one node's messages say of its rounds, and of the readings that pass through it.

use std::collections::BTreeMap;

use tidewatch_proof::{Entry, NodeId, Round};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Choice, Lane, Lanes, Stage, Statement};

use super::sample::Sample;
use super::{Moment, Passage, Phase, RoundTrace, Slip, Spent, WHOLE, Way};

/// A node that is far behind sees more rounds than it ever seals. It forgets the oldest beyond so many.
const OPEN_ROUNDS_MAX: usize = 256;

/// How far a message can be believed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    /// The node sent it.
    Own,
    Correct,
    /// A liar sent it, and the node did not reject it. It may add to a round, but cannot begin one.
    Liar,
}

/// Tells the time, and what the node has spent until then. Few messages are news, so it is asked only for those.
pub(super) trait Now {
    fn moment(&self) -> Moment;
    fn spent(&mut self) -> Spent;
}

pub(super) struct Notes {
    node: NodeId,
    /// Its id in the roster.
    seat: Option<NodeId>,
    pub(super) sample: Sample,
    sealed: Round,
    open: BTreeMap<Round, Open>,
    pub(super) slip: Slip,
}

/// A round that is not sealed yet.
struct Open {
    passage: Passage,
    spent: Spent,
    size: u64,
    has_nil: bool,
    echoed: Lanes,
    closed: Lanes,
}

impl Notes {
    pub(super) fn new(node: NodeId, seat: Option<NodeId>, sample: Sample) -> Self {
        Self { node, seat, sample, sealed: 0, open: BTreeMap::new(), slip: Slip::default() }
    }

    pub(super) fn see(&mut self, message: &Message, source: Source, now: &mut impl Now) {
        let is_own = source == Source::Own;
        match message {
            Message::Offer(entries) if source != Source::Liar => {
                entries.iter().for_each(|entry| self.offered(entry, is_own, now))
            }
            Message::Vote(statement, _) if is_own => self.voted(statement, now),
            Message::Certificate(votes) => self.certified(&votes.statement, source, now),
            Message::Want(want) if is_own => {
                self.open.entry(want.slot.round).and_modify(|it| it.passage.has_asked = true);
            }
            _ => {
                let is_written = is_own
                    && matches!(message, Message::Shard(_, it, _) if Some(it.header.author) == self.seat);
                if let Some(open) = message.shard_slot().and_then(|slot| self.round(slot.round, source, now))
                    && is_written
                {
                    open.reach_once(Phase::Written, now);
                }
            }
        }
    }

    fn offered(&mut self, entry: &Entry, is_own: bool, now: &impl Now) {
        for reading in self.sample.of(entry) {
            let (at, blank) = (Some(now.moment()), Way::default());
            let way =
                if is_own { Way { offered: at, offers: 1, ..blank } } else { Way { arrived: at, ..blank } };
            self.slip.ways.push((reading, way));
        }
    }

    fn voted(&mut self, statement: &Statement, now: &mut impl Now) {
        match statement {
            Statement::Slots { stage: Stage::Echo, round, choices } => {
                if let Some(open) = self.round(*round, Source::Own, now)
                    && cover(&mut open.echoed, choices)
                {
                    open.reach(Phase::Echoed, now);
                }
            }
            Statement::Seal(head) => {
                self.open.entry(head.round).and_modify(|it| it.size = head.size);
                self.open.range_mut(..=head.round).for_each(|(_, it)| it.reach_once(Phase::Ordered, now));
            }
            _ => {}
        }
    }

    fn certified(&mut self, statement: &Statement, source: Source, now: &mut impl Now) {
        match statement {
            Statement::Slots { round, choices, .. } => {
                let Some(open) = self.round(*round, source, now) else { return };
                open.has_nil |= source != Source::Liar && choices.iter().any(|(_, choice)| choice.is_none());
                if cover(&mut open.closed, choices) {
                    open.reach(Phase::Closed, now);
                }
            }
            Statement::Seal(head) if head.round > self.sealed => {
                match self.open.get_mut(&head.round) {
                    Some(open) if source != Source::Liar => open.size = head.size,
                    None if source == Source::Liar => return,
                    _ => {}
                }
                self.sealed = head.round;
                while let Some(open) = self.open.first_entry().filter(|it| *it.key() <= head.round) {
                    self.slip.rounds.push((*open.key(), open.remove().seal(now)));
                }
            }
            _ => {}
        }
    }

    fn round(&mut self, round: Round, source: Source, now: &mut impl Now) -> Option<&mut Open> {
        if round > self.sealed && source != Source::Liar && !self.open.contains_key(&round) {
            let phases = [u16::MAX; Phase::ALL.len()];
            let passage =
                Passage { node: self.node, began: now.moment(), phases, shares: [0; 4], has_asked: false };
            self.open.insert(
                round,
                Open { passage, spent: now.spent(), size: 0, has_nil: false, echoed: 0, closed: 0 },
            );
            if self.open.len() > OPEN_ROUNDS_MAX {
                self.open.pop_first();
            }
        }
        self.open.get_mut(&round)
    }
}

impl Open {
    fn reach(&mut self, phase: Phase, now: &impl Now) {
        let after = now.moment().wrapping_sub(self.passage.began);
        self.passage.phases[phase as usize] = after.clamp(0, (u16::MAX - 1).into()) as u16;
    }

    fn reach_once(&mut self, phase: Phase, now: &impl Now) {
        if self.passage.phases[phase as usize] == u16::MAX {
            self.reach(phase, now);
        }
    }

    fn seal(mut self, now: &mut impl Now) -> RoundTrace {
        self.reach(Phase::Sealed, now);
        let (spent, took_us) =
            (now.spent(), f64::from(now.moment().wrapping_sub(self.passage.began).max(1)) * 1e3);
        self.passage.shares = std::array::from_fn(|it| {
            (spent[it].saturating_sub(self.spent[it]) as f64 / took_us * WHOLE) as u16
        });
        RoundTrace { size: self.size, has_nil: self.has_nil, passages: vec![self.passage] }
    }
}

/// Adds the lanes of some votes to a set, and says whether any was new.
fn cover(lanes: &mut Lanes, choices: &[(Lane, Choice)]) -> bool {
    let all =
        choices.iter().fold(*lanes, |all, &(lane, _)| all | Lanes::checked_shl(1, lane.into()).unwrap_or(0));
    std::mem::replace(lanes, all) != all
}

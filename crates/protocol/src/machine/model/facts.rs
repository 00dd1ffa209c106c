//! What certificates and nodes claim about the log. No two claims in one execution may contradict each other.

use std::collections::BTreeMap;
use std::fmt;

use borsh::BorshSerialize;
use tidewatch_proof::{Head, Params, Round};

use super::sensor;
use crate::safety::order::OVERLAP;
use crate::wire::vote::{Choice, Slot, Stage, Statement};

/// A set of slots, with one bit for each slot's sensor.
pub(super) type Slots = u64;

/// Among the slots under a head: the last of them has ended the epoch, so the head says nothing of later ones.
pub(super) const CLOSED: Slots = 1 << 63;

pub(super) fn only(params: &Params, slot: Slot) -> Slots {
    1 << sensor(params, slot).0
}

pub(super) fn up_to(params: &Params, round: Round) -> Slots {
    (1 << (round * Round::from(params.lanes))) - 1
}

/// One vote, or a certificate for it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub(super) enum Vote {
    Slot(Stage, Slot, Choice),
    /// A head, and the slots whose entries are under it.
    Head(Head, Slots),
}

impl Vote {
    pub(super) fn round(self) -> Round {
        match self {
            Self::Slot(_, slot, _) => slot.round,
            Self::Head(head, _) => head.round,
        }
    }

    pub(super) fn statement(self) -> Statement {
        match self {
            Self::Slot(stage, Slot { round, lane }, choice) => {
                Statement::Slots { stage, round, choices: vec![(lane, choice)] }
            }
            Self::Head(head, _) => Statement::Seal(head),
        }
    }

    /// Whether the two give different answers to one question.
    pub(super) fn conflicts_with(self, other: Self) -> bool {
        match (self, other) {
            (Self::Slot(stage, slot, ours), Self::Slot(its_stage, its_slot, its)) => {
                (stage, slot) == (its_stage, its_slot) && ours != its
            }
            (Self::Head(ours, _), Self::Head(its, _)) => ours.round == its.round && ours != its,
            _ => false,
        }
    }
}

impl fmt::Debug for Vote {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Slot(stage, slot, None) => write!(f, "{stage:?} nil in {}.{}", slot.round, slot.lane),
            Self::Slot(stage, slot, Some([a, b, ..])) => {
                write!(f, "{stage:?} {a:02x}{b:02x} in {}.{}", slot.round, slot.lane)
            }
            Self::Head(head, kept) => write!(f, "Head of round {} keeping {kept:b}", head.round),
        }
    }
}

/// The slots and heads that have been decided.
#[derive(Clone, Default)]
pub(super) struct Decisions {
    kept: Slots,
    skipped: Slots,
    heads: BTreeMap<Round, Head>,
    /// The earliest head whose log is closed.
    end: Option<Head>,
}

impl Decisions {
    /// Whether a vote is for a head that keeps a slot which has been skipped.
    pub(super) fn refute(&self, vote: Vote) -> bool {
        matches!(vote, Vote::Head(_, kept) if kept & self.skipped != 0)
    }

    pub(super) fn add_slots(&mut self, kept: Slots, skipped: Slots) {
        (self.kept, self.skipped) = (self.kept | kept, self.skipped | skipped);
        assert!(
            self.kept & self.skipped == 0,
            "slots {:b} are both kept and skipped",
            self.kept & self.skipped
        );
    }

    pub(super) fn add_head(&mut self, params: &Params, head: Head, kept: Slots) {
        let (is_closed, kept) = (kept & CLOSED != 0, kept & !CLOSED);
        let last =
            if is_closed { Round::from(kept.ilog2()) / Round::from(params.lanes) + 1 } else { head.round };
        self.add_slots(kept, up_to(params, last) & !kept);
        self.end = self.end.into_iter().chain(is_closed.then_some(head)).min();
        self.add_root(head);
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.add_slots(other.kept, other.skipped);
        self.end = self.end.into_iter().chain(other.end).min();
        other.heads.values().for_each(|&head| self.add_root(head));
    }

    /// Takes in a new certificate, which must agree with the earlier ones too.
    pub(super) fn add_certificate(&mut self, params: &Params, vote: Vote, earlier: &[Vote]) {
        for &other in earlier {
            assert!(!other.conflicts_with(vote), "certificates for both {other:?} and {vote:?}");
            check_foresight(params, vote, other, earlier);
            check_foresight(params, other, vote, earlier);
        }
        match vote {
            Vote::Slot(Stage::Ready, slot, Some(_)) => self.add_slots(only(params, slot), 0),
            Vote::Slot(Stage::Echo, slot, None) => self.add_slots(0, only(params, slot)),
            Vote::Slot(..) => {}
            Vote::Head(head, kept) => self.add_head(params, head, kept),
        }
    }

    fn add_root(&mut self, head: Head) {
        assert_eq!(*self.heads.entry(head.round).or_insert(head), head, "two heads for one round");
        if let Some(end) = self.end {
            assert!(
                self.heads.range(end.round..).all(|(_, it)| it.root == end.root),
                "the log goes on after {end:?}"
            );
        }
    }
}

/// A correct node readies only a vertex that is certified.
pub(super) fn check_ready(signed: Vote, certificates: &[Vote]) {
    if let Vote::Slot(Stage::Ready, slot, choice @ Some(_)) = signed {
        let is_certified = certificates.contains(&Vote::Slot(Stage::Echo, slot, choice));
        assert!(is_certified, "a node signs {signed:?}, whose vertex is not certified");
    }
}

/// A seal may keep a passed slot only on the word of an anchor. Without one, the next vertex may yet omit the slot.
fn check_foresight(params: &Params, seal: Vote, pass: Vote, certificates: &[Vote]) {
    if let (Vote::Head(_, kept), Vote::Slot(Stage::Ready, slot, None)) = (seal, pass)
        && kept & only(params, slot) != 0
    {
        let is_later = |round: Round| round > slot.round && (round - slot.round).is_multiple_of(OVERLAP);
        let is_anchor =
            |vote: &Vote| matches!(vote, Vote::Slot(Stage::Ready, it, Some(_)) if is_later(it.round));
        assert!(certificates.iter().any(is_anchor), "certificates for {seal:?} and {pass:?}, with no anchor");
    }
}

//! This node's own votes: at most one echo and one ready in each slot and one head for each round, ever,
//! each durable before it is signed. A [`Ballot`] decides those of one round.

use std::collections::BTreeMap;

use tidewatch_proof::{Head, Round};

use crate::Time;
use crate::aggregation::Aggregation;
use crate::ballot::{Ballot, Findings, Opening, Sight};
use crate::context::Context;
use crate::dag::Dag;
use crate::pace::Pace;
use crate::vote::{Choice, Lanes, Slot, Stage, Term};
use crate::wal::Record;

#[derive(Default)]
pub(crate) struct Voter {
    ballots: BTreeMap<Round, Ballot>,
    /// The last round in which each lane was found to be later than its rivals.
    accused: BTreeMap<crate::vote::Lane, Round>,
}

impl Voter {
    /// Takes back a vote from the journal.
    pub(crate) fn recall(&mut self, stage: Stage, slot: Slot, choice: Choice) {
        self.ballots.entry(slot.round).or_default().votes(stage).choices.insert(slot.lane, choice);
    }

    /// Takes back a vote for a seal from the journal.
    pub(crate) fn recall_head(&mut self, head: Head) {
        self.ballots.entry(head.round).or_default().head = Some(head);
    }

    /// Votes for this head if the node is free to. Returns whether it is the node's vote for its round, and
    /// durable. After a wrong guess it never is, and the seal of a later round must cover this one.
    pub(crate) fn choose_head(&mut self, cx: &mut Context, head: Head) -> bool {
        let Some(ballot) = self.ballots.get_mut(&head.round) else { return false };
        if ballot.head.is_none() && ballot.opening.is_some() {
            (ballot.head, ballot.head_at) = (Some(head), Some(cx.now));
            ballot.head_record = cx.wal.record(head.round, &Record::Head(head));
        }
        ballot.head == Some(head) && cx.wal.is_durable(ballot.head_record)
    }

    /// When it voted for a round's seal, if it did so in this life.
    pub(crate) fn head_voted_at(&self, round: Round) -> Option<Time> {
        self.ballots.get(&round)?.head_at
    }

    /// When a round closed here.
    pub(crate) fn closed_at(&self, round: Round) -> Option<Time> {
        self.ballots.get(&round)?.closed_at
    }

    /// This node's vote, if it has cast one.
    pub(crate) fn vote(&self, stage: Stage, slot: Slot) -> Option<Choice> {
        let ballot = self.ballots.get(&slot.round)?;
        let votes = if stage == Stage::Echo { &ballot.echo } else { &ballot.ready };
        votes.choices.get(&slot.lane).copied()
    }

    /// The lanes of a round whose vertices it has readied.
    pub(crate) fn readied(&self, round: Round) -> Lanes {
        let readies = self.ballots.get(&round).into_iter().flat_map(|ballot| &ballot.ready.choices);
        readies.fold(0, |lanes, (lane, choice)| lanes | Lanes::from(choice.is_some()) << lane)
    }

    /// The newest round that it has voted in.
    pub(crate) fn voted(&self) -> Round {
        let voted = |ballot: &Ballot| !ballot.echo.choices.is_empty() || !ballot.ready.choices.is_empty();
        self.ballots.iter().rfind(|(_, ballot)| voted(ballot)).map_or(0, |(&round, _)| round)
    }

    /// Frees the node to cast new votes in a round, and starts its timers.
    pub(crate) fn open(&mut self, round: Round, dag: &Dag, now: Time) {
        let ballot = self.ballots.entry(round).or_default();
        ballot.opening.get_or_insert_with(|| Opening { at: now, terms: dag.terms().to_vec() });
    }

    /// Whether a vertex written now for this round would still reach voters in time.
    pub(crate) fn is_young(&self, cx: &Context, round: Round) -> bool {
        let opening = self.ballots.get(&round).and_then(|ballot| ballot.opening.as_ref());
        opening.is_some_and(|opening| cx.now < opening.at + cx.timers.silent() / 3)
    }

    /// A lane's term when the node opened this slot's round.
    pub(crate) fn opening_term(&self, slot: Slot) -> Option<Term> {
        Some(self.ballots.get(&slot.round)?.opening.as_ref()?.terms[usize::from(slot.lane)])
    }

    /// Takes that freedom back from every round, and drops the votes that still wait for the disk.
    pub(crate) fn close_all(&mut self) {
        for ballot in self.ballots.values_mut() {
            ballot.opening = None;
            ballot.held.clear();
        }
    }

    /// Echoes this node's own vertex. The echo is also its record of having used the slot.
    pub(crate) fn echo_own(&mut self, cx: &mut Context, slot: Slot, choice: Choice) {
        self.ballots.entry(slot.round).or_default().decide(cx, Stage::Echo, slot, choice);
    }

    /// Decides and signs what is due in every unsealed round.
    pub(crate) fn step(
        &mut self,
        cx: &mut Context,
        sight: Sight,
        gather: &mut Aggregation,
        pace: &mut Pace,
    ) -> Findings {
        let mut findings = Findings::default();
        for (&round, ballot) in self.ballots.range_mut(sight.dag.sealed() + 1..) {
            let known = sight.dag.known_in(round);
            if let Some(opening) = &ballot.opening
                && !ballot.is_closed
                && known.is_closed(cx.charter.lanes)
            {
                (ballot.is_closed, ballot.closed_at) = (true, Some(cx.now));
                pace.closed(round, cx.now - opening.at);
                cx.timers.closed(cx.now);
            }
            ballot.consider(cx, (sight, gather), round, &mut findings);
            for statement in ballot.sign(cx, sight, round) {
                gather.cast(cx, sight.dag, statement);
            }
        }
        // A lane that was later than its rivals in three of the last five rounds has failed.
        if let Some((&round, _)) = self.ballots.last_key_value().filter(|_| crate::on!("TW_RIVALS")) {
            for slot in sight.dag.slots(round) {
                let term = sight.dag.term(slot.lane);
                let is_strike = |ballot: &&Ballot| {
                    ballot.struck >> slot.lane & 1 == 1
                        && ballot.opening.as_ref().is_some_and(|it| it.terms[usize::from(slot.lane)] == term)
                };
                if self.ballots.values().rev().take(5).filter(is_strike).count() >= 3
                    && self.accused.insert(slot.lane, round) != Some(round)
                {
                    findings.failed.push((slot, term));
                }
            }
        }
        findings
    }

    pub(crate) fn prune(&mut self, floor: Round) {
        while self.ballots.first_key_value().is_some_and(|(&round, _)| round <= floor) {
            self.ballots.pop_first();
        }
    }
}

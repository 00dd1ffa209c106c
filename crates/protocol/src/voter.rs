//! This node's own votes: at most one echo and one ready in each slot and one head for each round, ever,
//! each journalled before it is signed.
//!
//! Deciding a vote and signing it are separate. A round's votes are signed together when all are
//! decided, which takes one certificate however many lanes there are. Only if that does not come is
//! each signed alone, so that one bad lane cannot hold up the others.
//!
//! Readies are seldom signed at all. A node that has readied a whole round votes for its seal at once,
//! and a quorum of those votes proves as much as the readies would. They are signed if no seal comes.

use std::collections::BTreeMap;

use tidewatch_proof::{Head, Round};

use crate::Time;
use crate::context::Context;
use crate::dag::Dag;
use crate::gather::Gather;
use crate::order::{Known, OVERLAP};
use crate::outbox::Record;
use crate::pace::Pace;
use crate::spread::{Sighting, Spread};
use crate::vote::{Choice, Lane, Lanes, Slot, Stage, Statement, Term};

/// Retries that a seal gets, before the readies behind it are signed.
const SEAL_RETRIES: u32 = 8;

#[derive(Default)]
pub(crate) struct Voter {
    ballots: BTreeMap<Round, Ballot>,
}

/// This node's part in one round.
#[derive(Default)]
struct Ballot {
    echo: Votes,
    ready: Votes,
    head: Option<Head>,
    /// Set when the node becomes free to cast new votes here. Its timers run from then.
    opening: Option<Opening>,
    is_closed: bool,
    /// The lanes whose authors it has blamed for this round.
    blamed: Lanes,
}

struct Opening {
    at: Time,
    terms: Vec<Term>,
}

/// One stage's votes in one round.
#[derive(Default)]
struct Votes {
    choices: BTreeMap<Lane, Choice>,
    /// When the last of them was decided.
    complete_at: Option<Time>,
    signed_together_at: Option<Time>,
    signed_alone: Lanes,
}

/// What a vote depends on.
#[derive(Clone, Copy)]
pub(crate) struct Sight<'a> {
    pub(crate) dag: &'a Dag,
    pub(crate) spread: &'a Spread,
    /// The round up to which the order is known or foreseen.
    pub(crate) foreseen: Round,
}

/// What a step of voting leaves for others to do.
#[derive(Default)]
pub(crate) struct Findings {
    /// Slots whose author, in that term, has failed.
    pub(crate) failed: Vec<(Slot, Term)>,
    /// Slots whose vertex should have begun to arrive.
    pub(crate) overdue: Vec<Slot>,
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

    /// Votes for this head if the node is free to. Returns whether it is the node's vote for its round.
    /// After a wrong guess it is not, and the seal of a later round must cover this one.
    pub(crate) fn choose_head(&mut self, cx: &mut Context, head: Head) -> bool {
        let Some(ballot) = self.ballots.get_mut(&head.round) else { return false };
        if ballot.head.is_none() && ballot.opening.is_some() {
            ballot.head = Some(head);
            cx.outbox.record(head.round, &Record::Head(head));
        }
        ballot.head == Some(head)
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

    /// Takes that freedom back from every round.
    pub(crate) fn close_all(&mut self) {
        self.ballots.values_mut().for_each(|ballot| ballot.opening = None);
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
        gather: &mut Gather,
        pace: &mut Pace,
    ) -> Findings {
        let mut findings = Findings::default();
        for (&round, ballot) in self.ballots.range_mut(sight.dag.sealed() + 1..) {
            let known = sight.dag.known_in(round);
            if let Some(opened_at) = ballot.opening.as_ref().map(|opening| opening.at) {
                if !ballot.is_closed && known.is_closed(cx.charter.lanes) {
                    ballot.is_closed = true;
                    pace.closed(round, cx.now - opened_at);
                    cx.timers.closed(cx.now);
                }
                for slot in sight.dag.slots(round) {
                    ballot.consider(cx, (sight, gather), (slot, known), pace.entered(), &mut findings);
                }
            }
            let holds = [(Stage::Echo, Time::ZERO), (Stage::Ready, ballot.ready_hold(cx, sight, round))];
            for (stage, hold) in holds {
                for choices in ballot.sign(cx, (stage, hold), known) {
                    gather.cast(cx, sight.dag, Statement::Slots { stage, round, choices });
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

impl Ballot {
    fn votes(&mut self, stage: Stage) -> &mut Votes {
        if stage == Stage::Echo { &mut self.echo } else { &mut self.ready }
    }

    fn decide(&mut self, cx: &mut Context, stage: Stage, slot: Slot, choice: Choice) {
        let earlier = self.votes(stage).choices.insert(slot.lane, choice);
        assert!(earlier.is_none(), "a node votes once in each stage of a slot");
        cx.outbox.record(slot.round, &Record::Vote(stage, slot, choice));
    }

    /// Casts whichever of a slot's two votes can be decided now.
    fn consider(
        &mut self,
        cx: &mut Context,
        (sight, gather): (Sight, &Gather),
        (slot, known): (Slot, Known),
        entered: Round,
        findings: &mut Findings,
    ) {
        let Some(Opening { at, terms }) = &self.opening else { return };
        let (opened_at, term, bit) = (*at, terms[usize::from(slot.lane)], 1 << slot.lane);
        let mut failed = known.omittable() & bit != 0;
        let (echoes, readies) = (gather.poll(Stage::Echo, slot), gather.poll(Stage::Ready, slot));
        let is_forsaken = readies.is_some_and(|poll| poll.is_lost(&cx.charter));
        if !self.echo.choices.contains_key(&slot.lane) {
            let is_lost = is_forsaken || echoes.is_some_and(|poll| poll.is_lost(&cx.charter));
            match echo(cx, sight, slot, (opened_at, term)).or(is_lost.then_some(None)) {
                Some(choice) => {
                    failed |= choice.is_none() && known.certified & bit == 0;
                    self.decide(cx, Stage::Echo, slot, choice);
                }
                None if cx.is_due(opened_at + cx.timers.silent() / 2) => findings.overdue.push(slot),
                None => {}
            }
        }
        if !self.ready.choices.contains_key(&slot.lane) && known.empty & bit == 0 {
            let certified = sight.dag.certified(slot);
            let is_split = echoes.is_some_and(|poll| poll.is_split(&cx.charter));
            let patience = if is_split { cx.timers.split() } else { cx.timers.lapsed() };
            if certified.is_some() || is_forsaken || cx.is_due(opened_at + patience) {
                failed |= certified.is_none();
                self.decide(cx, Stage::Ready, slot, certified);
            }
        }
        // A slot that is certified but never committed makes others wait for an anchor.
        if known.committed & bit == 0 && entered >= slot.round + OVERLAP {
            failed |= cx.is_due(opened_at + cx.timers.lapsed() + cx.timers.silent());
        }
        if failed && self.blamed & bit == 0 {
            self.blamed |= bit;
            findings.failed.push((slot, term));
        }
    }

    /// How long a round's readies wait for the seal that would make them needless.
    fn ready_hold(&self, cx: &Context, sight: Sight, round: Round) -> Time {
        let is_doubtful = sight.dag.known_in(sight.foreseen + 1).passed != 0
            || self.ready.choices.values().any(Option::is_none);
        match (is_doubtful, round <= sight.foreseen) {
            (true, _) => Time::ZERO,
            (false, true) => cx.timers.retry() * SEAL_RETRIES,
            (false, false) => cx.timers.retry() * SEAL_RETRIES / 2,
        }
    }

    /// The sets of votes that should be signed now. A complete set is held back for `hold`.
    fn sign(
        &mut self,
        cx: &mut Context,
        (stage, hold): (Stage, Time),
        known: Known,
    ) -> Vec<Vec<(Lane, Choice)>> {
        let opened_at = self.opening.as_ref().map_or(Time::ZERO, |opening| opening.at);
        let votes = self.votes(stage);
        let mut sets = Vec::new();
        // An empty slot needs no ready. Leaving it out keeps the statement alike at all nodes.
        let counted =
            (0..cx.charter.lanes).filter(|lane| stage == Stage::Echo || known.empty >> lane & 1 == 0);
        if votes.signed_together_at.is_none() && counted.clone().all(|lane| votes.choices.contains_key(&lane))
        {
            if !cx.is_due(*votes.complete_at.get_or_insert(cx.now) + hold) {
                return sets;
            }
            votes.signed_together_at = Some(cx.now);
            sets.push(counted.map(|lane| (lane, votes.choices[&lane])).collect());
        }
        let is_unsigned = |lane: Lane| known.is_open(stage, lane) && votes.signed_alone >> lane & 1 == 0;
        let alone: Vec<_> = votes.choices.iter().filter(|(lane, _)| is_unsigned(**lane)).collect();
        let waiting_since = votes.signed_together_at.unwrap_or(Time::MAX);
        let alone_at = match stage {
            Stage::Echo => waiting_since.min(opened_at + cx.timers.apart()),
            Stage::Ready => votes.signed_together_at.unwrap_or(opened_at + cx.timers.apart()),
        } + cx.timers.together();
        if !alone.is_empty() && (votes.signed_alone != 0 || cx.is_due(alone_at)) {
            votes.signed_alone |= alone.iter().fold(0, |lanes, (lane, _)| lanes | 1 << **lane);
            sets.extend(alone.into_iter().map(|(&lane, &choice)| vec![(lane, choice)]));
        }
        sets
    }
}

/// A slot's echo, or `None` while it is too early to say. `term` is the lane's at the round's opening.
fn echo(
    cx: &mut Context,
    Sight { dag, spread, .. }: Sight,
    slot: Slot,
    (opened_at, term): (Time, Term),
) -> Option<Choice> {
    let terms = [term, dag.term(slot.lane)];
    let sightings = terms.map(|term| spread.sighting(slot, term));
    if sightings.contains(&Sighting::Lie) {
        return Some(None);
    }
    let mut vertices = dag.vertices(slot).filter(|(_, vertex)| terms.contains(&vertex.header().term));
    if let Some((digest, _)) =
        vertices.find(|(_, vertex)| vertex.body.edges.are_justified(dag, slot.round, dag.sealed()))
    {
        return Some(Some(digest));
    }
    // Giving up just before the vertex comes splits the vote, which costs far more than waiting. So
    // the short timers are only for an author that shows no sign of life. A successor writes at once or never.
    let (author, halfway) = (cx.schedule.author(slot, terms[1]), cx.timers.silent() / 2);
    let is_alive = sightings.contains(&Sighting::Header)
        || terms[0] == terms[1] && cx.peers.is_heard_since(author, opened_at + halfway);
    let patience = match is_alive {
        true => cx.timers.late(),
        false if cx.peers.is_gone(author, cx.now) => halfway,
        false => cx.timers.silent(),
    };
    cx.is_due(opened_at + patience).then_some(None)
}

//! Each round's timeline, and a reading's walk along them.
//!
//! A stage of a round ends when the last node that mattered was through it: the last correct signer of the
//! certificate that came next. Nodes that no certificate waited for are not on the critical path.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_proof::{NodeId, Params, Round, Signers};
use tidewatch_protocol::order::OVERLAP;
use tidewatch_protocol::vote::{Choice, Lane, Slot, Stage, Statement};

use super::{Reading, Trace, Votes};
use crate::report::Cause;

/// About how long a reading takes from a node to an author. It cannot be expected in a round that begins sooner.
const OFFER_TRIP: Duration = Duration::from_millis(30);

/// The timelines of the sealed rounds, in order.
pub(super) struct Rounds {
    rounds: Vec<Timeline>,
    pace: Duration,
}

struct Timeline {
    round: Round,
    /// The size of the log after it.
    size: u64,
    /// When its first vertex appeared.
    begun: Duration,
    /// What it waited for until it could be ordered, and when each of those waits ended.
    stages: Vec<(Cause, Duration)>,
    /// Whether one of its slots was given up.
    has_nil: bool,
    /// Whether one of its slots was passed, and so needed an anchor.
    is_in_doubt: bool,
    /// When the last vote that its seal needed was cast.
    voted: Duration,
    /// When the median node served that seal, or a later one.
    sealed: Duration,
}

/// A certificate for some slots of a round.
struct Certificate<'a> {
    stage: Stage,
    choices: &'a [(Lane, Choice)],
    made: Duration,
    signers: &'a Signers,
    votes: &'a Votes,
}

/// The certificates of a run, by kind.
#[derive(Default)]
struct Certificates<'a> {
    /// For each round, in the order of their making.
    slots: BTreeMap<Round, Vec<Certificate<'a>>>,
    seals: BTreeMap<Round, (Duration, &'a Signers, &'a Votes)>,
    dismissals: Vec<Duration>,
}

/// A wait, as far as it has been accounted for.
pub(super) struct Wait {
    now: Duration,
    end: Duration,
    pub(super) spent: [Duration; Cause::ALL.len()],
}

impl Rounds {
    pub(super) fn new(trace: &Trace, params: &Params) -> Self {
        let certificates = Certificates::new(trace);
        let last = certificates.seals.keys().last().copied().unwrap_or(0);
        // Going backwards, this is when each node first served the seal of the round or of a later one.
        let mut served = vec![None; params.nodes];
        let mut rounds = Vec::new();
        // Rounds leap at the end of an epoch.
        let known =
            std::collections::BTreeSet::from_iter(trace.served.keys().chain(trace.heads.keys()).copied());
        for &round in known.range(..=last).rev() {
            for (earliest, at) in served.iter_mut().zip(trace.served.get(&round).iter().flat_map(|it| &it.0))
            {
                *earliest = at.or(*earliest);
            }
            let mut times = Vec::from_iter(served.iter().flatten().copied());
            times.sort();
            let sealed = times.get(times.len() / 2).copied().unwrap_or_default();
            rounds.extend(certificates.timeline(trace, params, round, sealed));
        }
        rounds.reverse();
        Self { rounds, pace: Duration::from_millis(params.pace_ms.into()) }
    }

    /// Accounts for a saved reading's whole wait.
    pub(super) fn split(&self, reading: &Reading) -> Option<Wait> {
        let (end, index) = reading.saved?;
        let place = self.rounds.partition_point(|round| round.size <= index);
        let own = self.rounds.get(place)?;
        let mut wait = Wait { now: reading.signed, end, spent: Default::default() };
        // If no correct node had it in time, a liar passed it on.
        wait.charge(Cause::Submit, reading.accepted.filter(|&at| at < own.begun).unwrap_or_default());

        let offered = wait.now + OFFER_TRIP;
        let first = self.rounds[..place].partition_point(|round| round.begun < offered);
        for next in first..=place {
            // A reading stays with a failed author until the dismissal, and so misses the rounds that lose a slot.
            let cause = match self.rounds[first..next].last().map(|missed| missed.has_nil) {
                None => Cause::Pace,
                Some(true) => Cause::Dismissal,
                Some(false) => Cause::Offers,
            };
            self.await_beginning(&mut wait, next, cause);
        }

        // Its own round comes first, and then any earlier round that is still holding up the log.
        let unsealed = self.rounds[..=place].iter().rev().take_while(|round| round.voted > own.begun);
        unsealed.clone().for_each(|round| wait.follow(round, own.voted));
        let is_in_doubt = unsealed.clone().any(|round| round.is_in_doubt && round.voted > wait.now);
        wait.charge(if is_in_doubt { Cause::Anchor } else { Cause::Seal }, own.voted);
        wait.charge(Cause::Seal, own.sealed);
        wait.charge(Cause::Receipt, end);
        Some(wait)
    }

    /// Waits for a round to begin. Once it is due, the time goes to the round that it builds on, until that closes.
    fn await_beginning(&self, wait: &mut Wait, place: usize, cause: Cause) {
        let (next, earlier) = (&self.rounds[place], &self.rounds[..place]);
        if let Some(previous) = earlier.last()
            && let Some(parent) = earlier.iter().rfind(|it| it.round + OVERLAP <= next.round)
        {
            wait.charge(cause, next.begun.min(previous.begun + self.pace));
            for &(stage, end) in parent.stages.iter().filter(|(stage, _)| *stage != Cause::Repair) {
                wait.charge(stage, end.min(next.begun));
            }
        }
        wait.charge(cause, next.begun);
    }
}

impl<'a> Certificates<'a> {
    fn new(trace: &'a Trace) -> Self {
        let mut all = Self::default();
        for (statement, votes) in &trace.statements {
            let Some((made, ref signers)) = votes.certified else { continue };
            match *statement {
                Statement::Slots { stage, round, ref choices } => {
                    let certificate = Certificate { stage, choices, made, signers, votes };
                    all.slots.entry(round).or_default().push(certificate);
                }
                Statement::Seal(head) => _ = all.seals.insert(head.round, (made, signers, votes)),
                Statement::Timeout { .. } | Statement::Tick(_) => all.dismissals.push(made),
            }
        }
        all.slots.values_mut().for_each(|round| round.sort_by_key(|certificate| certificate.made));
        all
    }

    /// `None` for a round in which nobody wrote, or whose head no correct node voted for.
    fn timeline(&self, trace: &Trace, params: &Params, round: Round, sealed: Duration) -> Option<Timeline> {
        let (size, certificates) = (trace.heads.get(&round)?.0, self.slots.get(&round)?);
        let (_, (_, sealers, seal)) = self.seals.range(round..).min_by_key(|(_, (made, ..))| made)?;
        let vertices = trace.written.range(Slot { round, lane: 0 }..=Slot { round, lane: Lane::MAX });
        let (begun, written) = (*vertices.clone().map(|it| it.1).min()?, *vertices.map(|it| it.1).max()?);

        let covering = |lane| certificates.iter().filter(move |it| it.choices.iter().any(|it| it.0 == lane));
        let lanes = || (0..params.lanes).map(covering);
        let closer = lanes().filter_map(|mut lane| lane.next()).max_by_key(|it| it.made)?;
        let closed_at = |node: NodeId| {
            lanes().filter_map(|lane| lane.filter_map(|it| it.votes.held.get(node)).min()).max()
        };
        let closed = sealers.iter().filter_map(closed_at).fold(closer.made, Duration::max);

        let nil = || certificates.iter().filter(|it| it.choices.iter().any(|(_, choice)| choice.is_none()));
        let has_nil = nil().next().is_some();
        let mut stages = if has_nil {
            vec![(Cause::Dismissal, closed)]
        } else {
            // A successor may have taken over the slot, and then the wait for it was the dismissal's.
            let dismissed = self.dismissals.iter().copied().filter(|&at| at < written).max();
            let echoed = closer.votes.cast.latest(closer.signers).min(closer.made);
            vec![
                (Cause::Dismissal, dismissed.filter(|&at| at > begun).unwrap_or_default()),
                (Cause::Author, written.min(echoed)),
                (Cause::Spread, echoed),
                (Cause::Echo, closed),
            ]
        };
        stages.extend(trace.repaired.get(&round).map(|times| (Cause::Repair, times.latest(sealers))));
        let is_in_doubt = nil().any(|it| it.stage == Stage::Ready);
        Some(Timeline {
            round,
            size,
            begun,
            stages,
            has_nil,
            is_in_doubt,
            voted: seal.cast.latest(sealers),
            sealed,
        })
    }
}

impl Wait {
    /// Charges the time from now until `until`, if that is ahead.
    fn charge(&mut self, cause: Cause, until: Duration) {
        let until = until.min(self.end).max(self.now);
        self.spent[cause as usize] += until - std::mem::replace(&mut self.now, until);
    }

    /// Charges what is left of a round's stages, up to `limit`.
    fn follow(&mut self, round: &Timeline, limit: Duration) {
        round.stages.iter().for_each(|&(cause, end)| self.charge(cause, end.min(limit)));
    }
}

//! How votes become certificates with no all-to-all step.
//!
//! A voter sends to a sample of gatherers in its group. They send their sums to a sample of
//! collectors, any of which can finish the certificate, and that returns the same way. Samples only
//! carry votes: an exact quorum decides, so a bad sample costs a retry, which widens it.

use std::collections::BTreeMap;

use tidewatch_proof::{NodeId, Round, VoteSignature};

use crate::context::Context;
use crate::dag::Dag;
use crate::message::Message;
use crate::poll::Poll;
use crate::schedule::{Route, is_one_level};
use crate::tally::{Collected, Gathered, Part, Proof};
use crate::vote::{Certificate, Lane, Slot, Stage, Statement, Sum, Topic};
use crate::{Rejected, Time};

/// The gatherers or collectors that are tried first.
const SAMPLE: usize = 4;

/// The sends after which a sample is doubled, and after which a further sample rotates through the rest.
const SENDS_NARROW: usize = 3;
const SENDS_STEADY: usize = 7;

/// The longest pause between sends, in retries.
const BACKOFF_MAX: u32 = 8;

/// A gatherer drops a tally that no voter has repeated for this long.
const FORGET: Time = Time::from_secs(10);

/// The open topics that this node votes on, gathers or collects.
#[derive(Default)]
pub(crate) struct Gather {
    desks: BTreeMap<Topic, Desk>,
}

struct Desk {
    route: Route,
    /// This node's own votes.
    cast: Vec<(Statement, VoteSignature)>,
    sends: Sends,
    gathering: BTreeMap<Statement, Gathering>,
    collecting: BTreeMap<Statement, Collected>,
    /// Kept only where one group is the whole valley.
    polls: BTreeMap<Lane, Poll>,
}

struct Gathering {
    votes: Gathered,
    opened_at: Time,
    heard_at: Time,
    sends: Sends,
}

/// The repeats of one message.
#[derive(Default)]
struct Sends {
    count: usize,
    last_at: Time,
}

impl Gather {
    /// Signs a statement, and repeats the vote until it is needless. Casting it again changes nothing.
    pub(crate) fn cast(&mut self, cx: &mut Context, dag: &Dag, statement: Statement) {
        if !dag.is_open(&statement) {
            return;
        }
        let desk = self.desk(cx, statement.topic());
        if desk.cast.iter().all(|(cast, _)| *cast != statement) {
            let signature = cx.keys.sign_vote(&statement.message(&cx.charter));
            desk.cast.push((statement, signature));
            desk.sends.count = if desk.sends.count < SENDS_NARROW { 0 } else { SENDS_NARROW };
            desk.sends.last_at = Time::ZERO;
            desk.vote(cx);
        }
    }

    /// Stops repeating this node's votes on a topic.
    pub(crate) fn withdraw(&mut self, topic: Topic) {
        if let Some(desk) = self.desks.get_mut(&topic) {
            desk.cast.clear();
        }
    }

    /// How the valley has voted in a slot, if this node has gathered any of it.
    pub(crate) fn poll(&self, stage: Stage, slot: Slot) -> Option<&Poll> {
        self.desks.get(&Topic::Slots(stage, slot.round))?.polls.get(&slot.lane)
    }

    pub(crate) fn on_vote(
        &mut self,
        cx: &mut Context,
        (dag, horizon): (&Dag, Round),
        from: NodeId,
        (statement, signature): (Statement, VoteSignature),
    ) -> Result<(), Rejected> {
        let Some(desk) = self.admit(cx, (dag, horizon), from, &statement)? else { return Ok(()) };
        if desk.route.group_of(from) != desk.route.group_of(cx.me) {
            return Err(Rejected::Malformed);
        }
        // A correct node signs all lanes together, the undoubted ones, and each alone, and no more.
        let others =
            desk.gathering.iter().filter(|(held, tally)| **held != statement && tally.votes.has(from));
        if others.count() <= usize::from(cx.charter.lanes) + 1 {
            desk.gather(cx, from, statement, signature);
        }
        Ok(())
    }

    pub(crate) fn on_sum(
        &mut self,
        cx: &mut Context,
        (dag, horizon): (&Dag, Round),
        from: NodeId,
        (sum, proof): (Sum, Proof),
    ) -> Result<(), Rejected> {
        if proof == Proof::Draft && !cx.wariness.takes_drafts(cx.now) {
            return cx.reply(from, &cx.wariness.warning(cx.now));
        }
        let Some(desk) = self.admit(cx, (dag, horizon), from, &sum.statement)? else { return Ok(()) };
        let group = desk.route.group_of(from);
        let in_order = sum.signers.fits(cx.charter.nodes)
            && sum.signers.iter().all(|signer| desk.route.group_of(signer) == group)
            && desk.route.groups() > 1
            && desk.route.collectors().any(|collector| collector == cx.me);
        if !in_order {
            return Err(Rejected::Malformed);
        }
        let others =
            desk.collecting.iter().filter(|(held, tally)| **held != sum.statement && tally.has(from));
        if others.count() <= 2 * usize::from(cx.charter.lanes) {
            desk.collect(from, sum, proof);
        }
        Ok(())
    }

    /// Repeats what is due, and returns the certificates that this node could finish.
    pub(crate) fn step(&mut self, cx: &mut Context, dag: &Dag) -> Vec<Certificate> {
        let mut finished = Vec::new();
        self.desks.retain(|_, desk| {
            desk.cast.retain(|(statement, _)| dag.is_open(statement));
            desk.gathering
                .retain(|statement, tally| dag.is_open(statement) && cx.now < tally.heard_at + FORGET);
            desk.collecting.retain(|statement, _| dag.is_open(statement));
            desk.vote(cx);
            desk.forward(cx);
            desk.finish(cx, &mut finished);
            !(desk.cast.is_empty() && desk.gathering.is_empty() && desk.collecting.is_empty())
        });
        finished
    }

    /// Hands a new certificate down to this node's group, if it is one of those that the group counts on.
    /// The group may take it for voting though its own certificates say otherwise.
    pub(crate) fn announce(&self, cx: &mut Context, certificate: &Certificate) {
        let Some(Desk { route, .. }) = self.desks.get(&certificate.statement().topic()) else { return };
        let group = route.gatherers(route.group_of(cx.me));
        let ahead = group.clone().take_while(|&member| member != cx.me);
        if sample(cx, ahead).count() < SAMPLE {
            let members: Vec<_> = group.filter(|&member| cx.is_in_play(member)).collect();
            cx.outbox.send_all(members, &Message::Certificate(certificate.sum().clone()));
        }
    }

    /// The desk for a peer's statement. A peer that is behind gets the certificates that it lacks instead.
    fn admit(
        &mut self,
        cx: &mut Context,
        (dag, horizon): (&Dag, Round),
        from: NodeId,
        statement: &Statement,
    ) -> Result<Option<&mut Desk>, Rejected> {
        if !statement.fits(&cx.charter) {
            return Err(Rejected::Malformed);
        }
        if !dag.is_open(statement) {
            return cx.reply_with(from, dag.settling(statement)).map(|()| None);
        }
        let is_near = match statement.topic() {
            Topic::Slots(_, round) | Topic::Seal(round) => round <= horizon,
            Topic::Dismiss(lane, term) => term == dag.term(lane),
        };
        Ok(is_near.then(|| self.desk(cx, statement.topic())))
    }

    fn desk(&mut self, cx: &mut Context, topic: Topic) -> &mut Desk {
        self.desks.entry(topic).or_insert_with(|| Desk {
            route: cx.schedule.route(topic),
            cast: Vec::new(),
            sends: Sends::default(),
            gathering: BTreeMap::new(),
            collecting: BTreeMap::new(),
            polls: BTreeMap::new(),
        })
    }
}

impl Desk {
    /// As a voter: sends this node's votes to its gatherers.
    fn vote(&mut self, cx: &mut Context) {
        if self.cast.is_empty() || !self.sends.is_due(cx) {
            return;
        }
        let gatherers = self.sends.take(cx, self.route.gatherers(self.route.group_of(cx.me)));
        for (statement, signature) in self.cast.clone() {
            cx.outbox.send_all(gatherers.iter().copied(), &Message::Vote(statement.clone(), signature));
            if gatherers.contains(&cx.me) {
                self.gather(cx, cx.me, statement, signature);
            }
        }
    }

    fn gather(&mut self, cx: &Context, from: NodeId, statement: Statement, signature: VoteSignature) {
        if let Statement::Slots { choices, .. } = &statement
            && self.route.groups() == 1
        {
            for &(lane, choice) in choices {
                self.polls.entry(lane).or_insert_with(|| Poll::new(&cx.charter)).add(from, choice);
            }
        }
        let opened = || Gathering {
            votes: Gathered::default(),
            opened_at: cx.now,
            heard_at: cx.now,
            sends: Sends::default(),
        };
        let tally = self.gathering.entry(statement).or_insert_with(opened);
        tally.heard_at = cx.now;
        if !tally.votes.has(from) {
            tally.votes.add(cx, from, signature);
        }
    }

    /// As a gatherer: sends the group's sums to the collectors.
    fn forward(&mut self, cx: &mut Context) {
        if self.route.groups() == 1 || self.gathering.is_empty() {
            return;
        }
        let group = self.route.gatherers(self.route.group_of(cx.me));
        let members = (group.len(), group.filter(|&member| cx.is_voting(member)).count());
        let mut kept = Vec::new();
        for (statement, tally) in &mut self.gathering {
            let agrees = self.cast.iter().any(|(cast, _)| cast == statement);
            if !tally.is_ripe(cx, members, agrees) {
                continue;
            }
            let collectors = tally.sends.take(cx, self.route.collectors());
            if let Some((sum, proof)) = tally.votes.sum(cx, statement) {
                kept.extend(collectors.contains(&cx.me).then(|| (sum.clone(), proof)));
                let message = if proof == Proof::Draft { Message::Draft(sum) } else { Message::Sum(sum) };
                cx.outbox.send_all(collectors, &message);
            }
        }
        kept.into_iter().for_each(|(sum, proof)| self.collect(cx.me, sum, proof));
    }

    fn collect(&mut self, from: NodeId, Sum { statement, signers, signature }: Sum, proof: Proof) {
        let tally = self.collecting.entry(statement).or_default();
        tally.add(self.route.group_of(from), Part { from, signers, signature }, proof);
    }

    /// At the top of the route: makes certificates, and starts them on their way down.
    fn finish(&mut self, cx: &mut Context, finished: &mut Vec<Certificate>) {
        if self.route.groups() == 1 {
            let tallies = self.gathering.iter_mut();
            finished.extend(tallies.filter_map(|(statement, tally)| tally.votes.certify(cx, statement)));
        }
        for (statement, tally) in &mut self.collecting {
            if let Some(certificate) = tally.certify(cx, statement) {
                let groups = (0..self.route.groups()).map(|group| self.route.gatherers(group));
                let gatherers: Vec<_> = groups.flat_map(|group| sample(cx, group)).collect();
                cx.outbox.send_all(gatherers, &Message::Certificate(certificate.sum().clone()));
                finished.push(certificate);
            }
        }
    }
}

impl Gathering {
    /// Whether to send the sum now. Each new sum costs the collectors work, so the first waits for most of
    /// the group, and none is made of a minority's statement unless this node `agrees` with it.
    fn is_ripe(&self, cx: &mut Context, (members, voting): (usize, usize), agrees: bool) -> bool {
        let count = self.votes.count();
        if !agrees && 2 * count <= members {
            return false;
        }
        // If every group brought this share of its voting members, that would make a quorum with a little to spare.
        let share = cx.charter.quorum() as f64 / cx.peers.voting().max(1) as f64;
        let enough = ((voting as f64 * share).ceil() as usize + 1).min(voting);
        match self.sends.count {
            0 => count >= enough || cx.is_due(self.opened_at + cx.timers.retry() * 3 / 4),
            1..SENDS_NARROW if self.votes.has_grown(cx) => {
                cx.is_due(self.sends.last_at + cx.timers.retry() / 4)
            }
            _ if self.votes.has_grown(cx) => cx.is_due(self.sends.last_at + cx.timers.retry()),
            _ => self.sends.is_due(cx),
        }
    }
}

impl Sends {
    fn is_due(&self, cx: &mut Context) -> bool {
        self.last_at.is_zero() || cx.is_due(self.last_at + self.pause(cx))
    }

    /// Counts a send, and chooses its receivers from a ranking that all senders share. The first
    /// voting nodes in it always get it, since only a node that hears from nearly everyone is of use.
    fn take(
        &mut self,
        cx: &mut Context,
        ranking: impl ExactSizeIterator<Item = NodeId> + Clone,
    ) -> Vec<NodeId> {
        let width = if self.count < SENDS_NARROW { SAMPLE } else { 2 * SAMPLE };
        let is_rotating = self.count >= SENDS_STEADY;
        let mut chosen: Vec<_> =
            ranking.clone().filter(|&peer| is_rotating || cx.is_voting(peer)).take(width).collect();
        if is_rotating {
            let turn = ranking.clone().cycle().skip(self.count * SAMPLE % ranking.len()).take(SAMPLE);
            let further: Vec<_> = turn.filter(|peer| !chosen.contains(peer)).collect();
            chosen.extend(further);
        }
        (self.count, self.last_at) = (self.count + 1, cx.now.max(Time::from_nanos(1)));
        cx.after(self.pause(cx));
        chosen
    }

    /// By the time that the sample rotates, loss is seldom what holds a topic up. In two levels every
    /// repeat is repeated again above, and may be what the links are full of, so there it backs off sooner.
    fn pause(&self, cx: &Context) -> Time {
        let rotations = (self.count as u32).saturating_sub(SENDS_STEADY as u32 - 1);
        let retries = if is_one_level(&cx.charter) {
            rotations.saturating_sub(1) / 2
        } else {
            2_u32.saturating_pow(rotations)
        };
        match self.count {
            1 if cx.lossy => cx.timers.retry() / 8,
            _ => cx.timers.retry() * retries.clamp(1, BACKOFF_MAX),
        }
    }
}

/// The nodes of a ranking that are tried first.
fn sample(cx: &Context, ranking: impl Iterator<Item = NodeId>) -> impl Iterator<Item = NodeId> {
    ranking.filter(|&node| cx.is_voting(node)).take(SAMPLE)
}

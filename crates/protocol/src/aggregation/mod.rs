//! How votes become certificates, and certificates reach everyone, with no all-to-all step.
//!
//! Each message is sent once along many paths, so that nothing depends on knowing which relays are honest:
//!
//! 1. A voter sends its vote to a sample of *aggregators* in its group.
//! 2. Each of them sends the group's sum to a sample of *collectors*, and again when it grows. One that has missed
//!    many votes also sends it to its fellow aggregators, who add the votes that it lacks.
//! 3. Whoever holds a quorum's votes makes the certificate, and sends it to many nodes.
//! 4. Every node forwards a new certificate to its *neighbours*.
//!
//! Samples only carry votes. An exact quorum decides, so a bad sample costs a further attempt and nothing else.

mod poll;
mod tally;
mod wariness;

use std::collections::BTreeMap;

use rand::seq::IteratorRandom;
use tidewatch_proof::{NodeId, Round, VoteSignature};

pub(crate) use self::poll::Poll;
pub(crate) use self::tally::Check;
use self::tally::Tally;
pub(crate) use self::wariness::Wariness;
use crate::context::Context;
use crate::dag::Dag;
use crate::message::Message;
use crate::schedule::{ONE_HOP_NODES_MAX, Route};
use crate::vote::{Certificate, Slot, Stage, Statement, Sum, Topic};
use crate::{Rejected, Time};

/// A statement that nobody has voted for in this long is forgotten.
const FORGET: Time = Time::from_secs(10);

/// The statements that all peers together may have opened here. Each peer has an equal share.
const OPENED_MAX: usize = 4096;

/// An aggregator that lacks more than this share of its live group shows its sum to its fellows.
const MISSING_MAX: f64 = 0.3;

/// The statements that this node votes for, aggregates or collects.
#[derive(Default)]
pub(crate) struct Aggregation {
    tracks: BTreeMap<Statement, Track>,
    /// How many of them each peer was the first to name.
    opened: BTreeMap<NodeId, usize>,
    /// Kept only where one group is the whole valley.
    polls: BTreeMap<(Slot, Stage), Poll>,
}

/// One statement on its way to a certificate.
struct Track {
    route: Route,
    tally: Tally,
    opener: NodeId,
    heard_at: Time,
    /// The last moment at which the statement still needed votes.
    open_at: Time,
    /// This node's own vote, and its attempts to deliver it.
    vote: Option<VoteSignature>,
    attempts: usize,
    attempted_at: Time,
    /// As an aggregator: when the first vote came, and what it has sent on.
    first_vote_at: Option<Time>,
    sent: Option<Sent>,
    /// Whether there may be a better sum to send, and whether one is owed even if there is not.
    has_news: bool,
    owes_repeat: bool,
}

#[derive(Clone, Copy)]
struct Sent {
    at: Time,
    times: u32,
    count: usize,
    check: Check,
    /// The single votes that it held when it last sent its sum to its fellows.
    shared: usize,
}

impl Aggregation {
    /// Signs a statement, and repeats the vote until it is needless. Casting it again changes nothing.
    pub(crate) fn cast(&mut self, cx: &mut Context, dag: &Dag, statement: Statement) {
        if dag.is_open(&statement) && self.tracks.get(&statement).is_none_or(|track| track.vote.is_none()) {
            let signature = cx.keys.sign_vote(&statement.message(&cx.charter));
            trace!(
                cx,
                "cast {:?} {}",
                statement.topic(),
                if let Statement::Slots { choices, .. } = &statement { choices.len() } else { 0 }
            );
            self.note_in_polls(cx, cx.me, &statement);
            let track = self.track(cx, cx.me, &statement);
            (track.vote, track.attempts) = (Some(signature), 0);
            track.attempt(cx, &statement);
        }
    }

    /// Stops repeating this node's votes on a topic.
    pub(crate) fn withdraw(&mut self, topic: Topic) {
        let tracks = self.tracks.iter_mut().filter(|(statement, _)| statement.topic() == topic);
        tracks.for_each(|(_, track)| track.vote = None);
    }

    /// How the valley has voted in a slot, if this node has aggregated any of it.
    pub(crate) fn poll(&self, stage: Stage, slot: Slot) -> Option<&Poll> {
        self.polls.get(&(slot, stage))
    }

    /// Takes a peer's own vote, for a statement that [`Aggregation::admits`].
    pub(crate) fn on_vote(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        statement: Statement,
        signature: VoteSignature,
    ) -> Result<(), Rejected> {
        self.note_in_polls(cx, from, &statement);
        let track = self.track(cx, from, &statement);
        if track.route.group_number(from) != track.route.group_number(cx.me) {
            return Err(Rejected::Malformed);
        }
        track.add_vote(cx.now, from, signature);
        Ok(())
    }

    /// Takes an aggregator's sum, for a statement that [`Aggregation::admits`].
    pub(crate) fn on_sum(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        sum: Sum,
        check: Check,
    ) -> Result<(), Rejected> {
        if check == Check::Unverified && !cx.wariness.takes_unverified(cx.now) {
            return cx.reply(from, [cx.wariness.warning(cx.now)]);
        }
        let track = self.track(cx, from, &sum.statement);
        let group = track.route.group_number(from);
        if !sum.signers.fits(cx.charter.nodes)
            || sum.signers.iter().any(|signer| track.route.group_number(signer) != group)
        {
            return Err(Rejected::Malformed);
        }
        // Whatever else it is, a sum with a vote that this node has not cast is nothing to build on.
        if sum.signers.contains(cx.me) && track.vote.is_none() {
            return Ok(());
        }
        track.has_news |= group == track.route.group_number(cx.me);
        track.tally.add_sum(group, from, sum, check);
        Ok(())
    }

    /// Whether to count a peer's votes for a statement. A peer that is behind gets the certificates that it lacks,
    /// unless they are so new that they are probably on their way to it.
    pub(crate) fn admits(
        &self,
        cx: &mut Context,
        dag: &Dag,
        horizon: Round,
        from: NodeId,
        statement: &Statement,
    ) -> Result<bool, Rejected> {
        if !statement.fits(&cx.charter) {
            return Err(Rejected::Malformed);
        }
        let track = self.tracks.get(statement);
        if !dag.is_open(statement) {
            if track.is_none() {
                cx.reply_with(from, dag.settling(statement))?;
            }
            return Ok(false);
        }
        let is_near = match statement.topic() {
            Topic::Slots(_, round) | Topic::Seal(round) => round <= horizon,
            Topic::Dismiss(lane, term) => term == dag.term(lane),
        };
        let has_room =
            self.opened.get(&from).is_none_or(|&count| count < OPENED_MAX.div_ceil(cx.charter.nodes));
        Ok(is_near && (track.is_some() || has_room))
    }

    /// Sends what is due, and returns the certificates that this node has made.
    pub(crate) fn step(&mut self, cx: &mut Context, dag: &Dag) -> Vec<Certificate> {
        let mut made = Vec::new();
        self.tracks.retain(|statement, track| {
            if dag.is_open(statement) {
                track.open_at = cx.now;
                made.extend(track.step(cx, statement));
            }
            let is_wanted = track.vote.is_some() || cx.now < track.heard_at + FORGET;
            let is_kept = is_wanted && cx.now < track.open_at + cx.timers.retry();
            if !is_kept {
                self.opened.entry(track.opener).and_modify(|count| *count -= 1);
            }
            is_kept
        });
        while let Some(sealed) = self.polls.first_entry().filter(|poll| poll.key().0.round <= dag.sealed()) {
            sealed.remove();
        }
        made
    }

    fn track(&mut self, cx: &mut Context, from: NodeId, statement: &Statement) -> &mut Track {
        if !self.tracks.contains_key(statement) {
            *self.opened.entry(from).or_default() += 1;
            self.tracks.insert(statement.clone(), Track::new(cx, from, statement));
        }
        let track = self.tracks.get_mut(statement).expect("it has just been made sure of");
        track.heard_at = cx.now;
        track
    }

    fn note_in_polls(&mut self, cx: &Context, voter: NodeId, statement: &Statement) {
        if let &Statement::Slots { stage, round, ref choices } = statement
            && !without!("NO_POLL")
            && cx.charter.nodes <= ONE_HOP_NODES_MAX
        {
            for &(lane, choice) in choices {
                let poll = self.polls.entry((Slot { round, lane }, stage));
                poll.or_insert_with(|| Poll::new(&cx.charter)).add(voter, choice);
            }
        }
    }
}

/// Passes a certificate that is new here on to this node's neighbours. Its maker also sends it to a random
/// sample, so that it starts from many places at once.
pub(crate) fn forward(cx: &mut Context, certificate: &Certificate, from: NodeId) {
    let layout = cx.schedule.layout_for(certificate.statement().topic());
    let mut peers = Vec::from_iter(layout.neighbours(cx.me));
    if from == cx.me {
        let live = cx.peers.all().filter(|&peer| cx.peers.is_active(peer, cx.now));
        peers.extend(live.choose_multiple(&mut cx.rng, knob!("SEEDS", 128.0) as usize));
        peers.sort_unstable();
        peers.dedup();
    }
    peers.retain(|&peer| peer != from && cx.is_active(peer));
    cx.outbox.send_all(peers, &Message::Certificate(certificate.sum().clone()));
}

impl Track {
    fn new(cx: &mut Context, opener: NodeId, statement: &Statement) -> Self {
        let route = cx.schedule.route(statement);
        Self {
            tally: Tally::new(statement.clone(), route.group_number(cx.me)),
            route,
            opener,
            heard_at: cx.now,
            open_at: cx.now,
            vote: None,
            attempts: 0,
            attempted_at: cx.now,
            first_vote_at: None,
            sent: None,
            has_news: false,
            owes_repeat: false,
        }
    }

    fn add_vote(&mut self, now: Time, voter: NodeId, signature: VoteSignature) {
        self.tally.add_vote(voter, signature);
        self.first_vote_at.get_or_insert(now);
        self.has_news = true;
    }

    fn step(&mut self, cx: &mut Context, statement: &Statement) -> Option<Certificate> {
        if self.vote.is_some() && cx.is_due(self.attempted_at + self.patience(cx)) {
            self.attempt(cx, statement);
        }
        let certificate = self.tally.certify(cx);
        if certificate.is_none() && self.is_sum_due(cx) {
            self.send_sum(cx);
        }
        certificate
    }

    /// As a voter: sends this node's vote to the aggregators of its next attempt. A repeat goes even to those
    /// that seem dead, since after an outage they all do.
    fn attempt(&mut self, cx: &mut Context, statement: &Statement) {
        let Some(signature) = self.vote else { return };
        let aggregators = self.route.aggregators(cx.me, self.attempts);
        let aggregators = Vec::from_iter(aggregators.filter(|&peer| self.attempts > 0 || cx.is_active(peer)));
        if aggregators.contains(&cx.me) {
            self.add_vote(cx.now, cx.me, signature);
            self.owes_repeat = self.sent.is_some()
                && (self.attempts > 1 || knob!("REPEAT1", 0.0) > 0.0 || self.route.groups() == 1);
        }
        let vote = Message::Vote(statement.clone(), signature);
        if self.route.groups() == 1 && cx.lossy && knob!("COPIES", 1.0) > 0.0 {
            cx.outbox.send_copy(aggregators.iter().copied(), &vote);
        }
        cx.outbox.send_all(aggregators, &vote);
        (self.attempts, self.attempted_at) = (self.attempts + 1, cx.now);
        cx.after(self.patience(cx));
    }

    /// How long an attempt gets: a little more than a certificate takes, and after some failures a few times that.
    fn patience(&self, cx: &Context) -> Time {
        let retries =
            if self.route.groups() == 1 { knob!("PATIENCE1", 2.0) } else { knob!("PATIENCE2", 3.5) };
        cx.timers.retry().mul_f64(retries) * (self.attempts as u32 / 2).clamp(1, 4)
    }

    /// As an aggregator: whether to send the group's sum now. The first waits until the group has had time to
    /// vote, and each later one a little longer than the last, so that stragglers cannot make many.
    fn is_sum_due(&mut self, cx: &mut Context) -> bool {
        let Some(first_vote_at) = self.first_vote_at else { return false };
        let must_verify = self.sent.is_some_and(|sent| sent.check < cx.wariness.check(cx.now));
        if self.owes_repeat || must_verify {
            return true;
        }
        // Liars could otherwise have every aggregator send sums for statements of their own.
        if !self.has_news
            || self.vote.is_none() && 2 * self.tally.votes() <= self.route.group_of(cx.me).size()
        {
            return false;
        }
        let (count, retry) = (self.tally.group_count(cx), cx.timers.retry());
        match self.sent {
            None => {
                count >= self.enough(cx)
                    || cx.is_due(
                        first_vote_at.max(if knob!("HOLD_OWN", 0.0) > 0.0 && self.attempts == 1 {
                            self.attempted_at
                        } else {
                            Time::ZERO
                        }) + retry.mul_f64(knob!("HOLD", 0.7)),
                    )
            }
            Some(sent) if count > sent.count => cx.is_due(
                sent.at + retry.mul_f64(knob!("GAP", 0.25)) * sent.times.min(knob!("GAP_MAX", 4.0) as u32),
            ),
            Some(_) => {
                self.has_news = false;
                false
            }
        }
    }

    fn send_sum(&mut self, cx: &mut Context) {
        let is_repeat = std::mem::take(&mut self.owes_repeat);
        self.has_news = false;
        let Some((sum, check)) = self.tally.group_sum(cx) else { return self.sent = None };
        let (count, votes, attempt) =
            (sum.signers.count(), self.tally.votes(), self.attempts.saturating_sub(1));
        // One or two late votes have probably reached a fellow that had all the rest.
        let shared = self.sent.map_or(0, |sent| sent.shared);
        let is_shared = self.route.groups() == 1
            || (attempt > 0 || self.is_short(cx, count))
                && (votes > shared + knob!("SHARE_NEW", 2.0) as usize || is_repeat && attempt > 1);
        let mut peers = Vec::from_iter(self.route.fellows(cx.me).filter(|_| is_shared));
        if self.route.groups() > 1 {
            peers.extend(self.route.collectors(0..1 + usize::from(attempt > 1)));
            peers.extend(self.route.collectors(2 * attempt..2 * attempt + 2).filter(|_| is_repeat));
        }
        peers.retain(|&peer| attempt > 0 || cx.is_active(peer));
        cx.outbox
            .send_all(peers, &if check == Check::Verified { Message::Sum(sum) } else { Message::Draft(sum) });
        let times = self.sent.map_or(1, |sent| sent.times + 1);
        self.sent =
            Some(Sent { at: cx.now, times, count, check, shared: if is_shared { votes } else { shared } });
    }

    /// If every group brought this many votes, they would make a quorum with a little to spare.
    fn enough(&self, cx: &Context) -> usize {
        let live = self.live_members(cx);
        ((live * cx.charter.quorum()).div_ceil(cx.peers.active()) + 1).min(live)
    }

    /// Whether a sum lacks so many votes that the best of the group's sums may be too small. The fewer nodes the
    /// valley can spare, the fewer it may lack.
    fn is_short(&self, cx: &Context, count: usize) -> bool {
        let spare = 1.0 - cx.charter.quorum() as f64 / cx.peers.active() as f64;
        (count as f64) < self.live_members(cx) as f64 * (1.0 - knob!("MISSING", MISSING_MAX).min(3.0 * spare))
    }

    fn live_members(&self, cx: &Context) -> usize {
        self.route.group_of(cx.me).members().filter(|&member| cx.is_active(member)).count()
    }
}

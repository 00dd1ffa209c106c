//! One statement on its way to a certificate: when this node sends its vote, and its group's aggregate, and to whom.

use tidewatch_proof::{NodeId, VoteSignature};

use super::tally::Tally;
use crate::context::Context;
use crate::peers::budget::Errand;
use crate::peers::schedule::{Route, sample_size};
use crate::peers::wariness::Check;
use crate::tuning::*;
use crate::wire::message::Message;
use crate::wire::vote::{Aggregate, Certificate, Stage, Statement, Topic};
use crate::{Rejected, Time};

/// This node's part, as a voter, an aggregator and a root aggregator, in certifying one statement.
pub(super) struct Track {
    route: Route,
    tally: Tally,
    /// This node's own vote, and its attempts to deliver it.
    pub(super) vote: Option<VoteSignature>,
    attempts: usize,
    attempted_at: Time,
    /// Whether one of its site's first aggregators has shown a sum with that vote in it.
    is_carried: bool,
    /// As an aggregator: when the first vote came, and what it has sent on.
    first_vote_at: Option<Time>,
    sent: Option<Sent>,
    /// The last sum, if it went to other sites as that of a first aggregator.
    exported: Option<(Aggregate, Check)>,
    /// Whether there may be a better aggregate to send, and whether one is owed even if there is not.
    has_news: bool,
    owes_repeat: bool,
}

#[derive(Clone, Copy)]
struct Sent {
    at: Time,
    times: u32,
    count: usize,
    check: Check,
    /// The single votes that it held when it last sent its aggregate to its fellows.
    shared: usize,
}

/// Whether a statement's first attempt and its certificate take fewer ways. Echoes and heads come in every round, and are half
/// of a node's datagrams. Any other statement is a sign of trouble, and so is a second attempt.
pub(super) fn is_thrifty(cx: &Context, statement: &Statement) -> bool {
    // With two levels votes have no copies, so fewer aggregators miss more of them. Full processors are the greater delay.
    let can_afford =
        cx.params.nodes <= ONE_HOP_NODES_MAX || can_spare_a_fifth(cx) || !cx.timers.slack.is_zero();
    matches!(statement.topic(), Topic::Slots(Stage::Echo, _) | Topic::Seal(_))
        && can_afford
        && cx.params.nodes >= THRIFTY_NODES_MIN
        && cx.is_busy
        && !cx.has_sites()
        && !cx.peers.is_bare(cx.params.quorum())
}

/// Timeout votes may be cast in vain for a long time, and must not spend what the rounds need.
fn errand(statement: &Statement) -> Errand {
    match statement {
        Statement::Slots { .. } | Statement::Seal(_) => Errand::Votes,
        Statement::Timeout { .. } | Statement::Tick(_) => Errand::Gossip,
    }
}

fn message_of(aggregate: Aggregate, check: Check) -> Message {
    match check {
        Check::Verified => Message::Aggregate(aggregate),
        Check::Unverified => Message::UnverifiedAggregate(aggregate),
    }
}

fn can_spare_a_fifth(cx: &Context) -> bool {
    cx.peers.voting() * 4 / 5 >= cx.params.quorum()
}

impl Track {
    pub(super) fn new(cx: &mut Context, statement: &Statement) -> Self {
        let route = cx.schedule.route(statement);
        Self {
            tally: Tally::new(statement.clone(), route.group_number(cx.me)),
            route,
            vote: None,
            attempts: 0,
            attempted_at: cx.now,
            is_carried: false,
            first_vote_at: None,
            sent: None,
            exported: None,
            has_news: false,
            owes_repeat: false,
        }
    }

    /// Sends this node's vote, and goes on repeating it.
    pub(super) fn cast(&mut self, cx: &mut Context, statement: &Statement, signature: VoteSignature) {
        (self.vote, self.attempts) = (Some(signature), 0);
        self.attempt(cx, statement, signature);
    }

    pub(super) fn on_vote(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        signature: VoteSignature,
    ) -> Result<(), Rejected> {
        if self.route.group_number(from) == self.route.group_number(cx.me) {
            // The sum tells a voter which repeats itself that the delay lies abroad, so that it need not go there too.
            if let Some((sum, check)) = self.exported.as_ref().filter(|it| it.0.signers.contains(from)) {
                _ = cx.reply(from, [message_of(sum.clone(), *check)]);
            }
            self.add_vote(cx.now, from, signature);
        } else if !cx.has_sites() {
            return Err(Rejected::Malformed);
        } else if self.vote.is_some() {
            // Liars could otherwise have every node hold a vote of each for every statement that they open.
            self.tally.add_stray(from, signature);
        }
        Ok(())
    }

    pub(super) fn on_aggregate(
        &mut self,
        cx: &Context,
        from: NodeId,
        aggregate: Aggregate,
        check: Check,
    ) -> Result<(), Rejected> {
        let group = self.route.group_number(from);
        let is_of_group = |signer| self.route.group_number(signer) == group;
        if !aggregate.signers.fits(cx.params.nodes) || !aggregate.signers.iter().all(is_of_group) {
            return Err(Rejected::Malformed);
        }
        // An aggregate that claims a vote which this node has not cast is nothing to build on.
        if self.vote.is_some() || !aggregate.signers.contains(cx.me) {
            self.has_news |= group == self.route.group_number(cx.me);
            self.is_carried |=
                aggregate.signers.contains(cx.me) && self.first_aggregators(cx).contains(&from);
            self.tally.add_aggregate(group, from, aggregate, check);
        }
        Ok(())
    }

    /// Sends what is due, and returns the certificate if this node can make it.
    pub(super) fn step(&mut self, cx: &mut Context, statement: &Statement) -> Option<Certificate> {
        if let Some(signature) = self.vote
            && cx.is_due(self.attempted_at + self.patience(cx))
        {
            self.attempt(cx, statement, signature);
        }
        let certificate = self.tally.certify(cx);
        if certificate.is_none() && self.is_aggregate_due(cx) {
            self.send_aggregate(cx);
        }
        certificate
    }

    fn add_vote(&mut self, now: Time, voter: NodeId, signature: VoteSignature) {
        self.tally.add_vote(voter, signature);
        self.first_vote_at.get_or_insert(now);
        self.has_news = true;
    }

    /// As a voter: sends this node's vote to the aggregators of its next attempt. A repeat goes even to those
    /// that seem dead, since after an outage they all do.
    fn attempt(&mut self, cx: &mut Context, statement: &Statement, signature: VoteSignature) {
        let aggregators = self.route.aggregators(cx.me, self.attempts);
        let mut aggregators =
            Vec::from_iter(aggregators.filter(|&peer| self.attempts > 0 || cx.is_active(peer)));
        if self.attempts == 0 && is_thrifty(cx, statement) {
            aggregators.truncate(sample_size(cx.params.nodes).div_ceil(2));
        }
        if cx.has_sites() && self.attempts == 0 {
            aggregators = self.first_aggregators(cx);
        }
        let is_one_level = self.route.is_one_group();
        if aggregators.contains(&cx.me) {
            self.add_vote(cx.now, cx.me, signature);
            // An aggregate takes so many paths to the root aggregators that the second attempt is left to look for lost
            // votes.
            self.owes_repeat =
                self.sent.is_some() && (self.attempts > 1 || is_one_level || self.is_small(cx));
        }
        // A distant peer that holds the votes can make the certificate a hop before an aggregator's could reach it.
        let is_distant = |&peer: &NodeId| cx.is_worth_a_shortcut(peer) && cx.is_active(peer);
        let distant = Vec::from_iter(cx.peers.all().take(SHORTCUT_NODES_MAX).filter(is_distant));
        if !distant.is_empty() {
            self.tally.add_vote(cx.me, signature);
            aggregators.retain(|peer| !distant.contains(peer));
            aggregators.extend(distant);
        }
        let vote = Message::Vote(statement.clone(), signature);
        // An aggregator that must make the certificate alone needs nearly every vote. A quiet valley saves the copy if
        // it can spare a fifth of them.
        let is_copied = match is_one_level {
            true => cx.lossy && (cx.is_busy || !can_spare_a_fifth(cx)),
            false if cx.has_sites() => cx.lossy,
            false => self.attempts == 0 && cx.needs_the_unlucky(),
        };
        if is_copied && !(is_one_level && cx.is_throttled()) {
            cx.outbox.send_copy(aggregators.iter().copied(), &vote);
        }
        cx.outbox.send_all(aggregators, &vote);
        if cx.has_sites() && self.strays(cx) {
            let further = self.route.further_roots(self.attempts).take(self.route.roots_each());
            cx.outbox.send_all(self.first_roots(cx).into_iter().chain(further), &vote);
        }
        (self.attempts, self.attempted_at) = (self.attempts + 1, cx.now);
        cx.after(self.patience(cx));
    }

    /// Whether this attempt also goes straight to root aggregators. A liar may show a sum and keep it, so even a vote that
    /// seems to be carried does, ever more seldom.
    fn strays(&self, cx: &Context) -> bool {
        let (trusted, rest) = (self.attempts / TRUSTED_ATTEMPTS, self.attempts % TRUSTED_ATTEMPTS);
        match self.is_carried {
            true => rest == 0 && trusted.is_power_of_two(),
            false => self.attempts >= STRAY_FROM_ATTEMPT || cx.peers.is_shunned_at_home(),
        }
    }

    /// The aggregators at which a site's votes first meet.
    fn first_aggregators(&self, cx: &Context) -> Vec<NodeId> {
        let carriers = self.route.all_aggregators(cx.me).filter(|&peer| cx.is_carrier(peer));
        carriers.take(AGGREGATORS_OF_SITES).collect()
    }

    /// The root aggregators at which a valley's sites first meet.
    fn first_roots(&self, cx: &Context) -> Vec<NodeId> {
        self.route.roots(0..4).filter(|&it| cx.is_carrier(it)).take(self.route.roots_each()).collect()
    }

    /// How long an attempt gets: a little more than a certificate takes, and after some failures a few times that.
    fn patience(&self, cx: &Context) -> Time {
        let retry = cx.timers.retry();
        let usual = match self.route.is_one_group() {
            true if cx.congestion.has_headroom() => (retry * 2).min(VOTE_REPEAT_PAUSE + retry / 4),
            true => retry * 2,
            false if cx.has_sites() => retry * 5 / 2,
            false => retry * 7 / 2,
        };
        // Under overload a vote is more likely to wait in a queue than to be lost. Liars can slow the quorum, hence the cap.
        let queued = usual.max((cx.timers.voting() * 3 / 2).min(retry * 8)) + cx.timers.lateness() * 2;
        let first = if cx.is_overloaded() { queued } else { usual };
        // With two levels, a third attempt costs several times what the first did, and a slow voter is the likelier cause.
        // With sites, the first attempt is thrifty, so bad luck is.
        let failures = if self.route.is_one_group() || cx.has_sites() {
            self.attempts / 2
        } else {
            (2 * self.attempts).saturating_sub(1)
        };
        first * (failures as u32).clamp(1, 4)
    }

    /// As an aggregator: whether to send the group's aggregate now. The first waits until the group has had time to
    /// vote, and each later one a little longer than the last, so that stragglers cannot make many.
    fn is_aggregate_due(&mut self, cx: &mut Context) -> bool {
        let Some(first_vote_at) = self.first_vote_at else { return false };
        if self.owes_repeat || self.sent.is_some_and(|sent| sent.check < cx.wariness.check(cx.now)) {
            return true;
        }
        // Its own vote is here only if it is an aggregator for a statement that it agrees with. Liars could
        // otherwise have any node send aggregates, and for statements of their own.
        let is_backed = self.vote.is_some() && self.tally.has_vote_of(cx.me)
            || 2 * self.tally.votes() > self.route.group_of(cx.me).size();
        if !self.has_news || !is_backed {
            return false;
        }
        let (count, retry) = (self.tally.group_count(cx), cx.timers.retry());
        self.has_news = self.sent.is_none_or(|sent| count > sent.count);
        match self.sent {
            None => count >= self.enough(cx) || cx.is_due(first_vote_at + retry * 7 / 10),
            Some(sent) => self.has_news && cx.is_due(sent.at + retry / 4 * sent.times.min(4)),
        }
    }

    fn send_aggregate(&mut self, cx: &mut Context) {
        let is_repeat = std::mem::take(&mut self.owes_repeat);
        self.has_news = false;
        let Some((aggregate, check)) = self.tally.group_aggregate(cx) else { return self.sent = None };
        let (count, votes, attempt) =
            (aggregate.signers.count(), self.tally.votes(), self.attempts.saturating_sub(1));
        let (times, shared) = self.sent.map_or((0, 0), |sent| (sent.times, sent.shared));
        // One or two late votes have probably reached a fellow that had all the rest.
        let is_worth_sharing = (attempt > 0 || self.is_short(cx, count)) && votes > shared + 2;
        let is_shared = self.route.is_one_group() || is_repeat || is_worth_sharing;
        let is_first = cx.has_sites() && self.first_aggregators(cx).contains(&cx.me);
        self.exported = is_first.then(|| (aggregate.clone(), check));
        let (errand, message) = (errand(&aggregate.statement), message_of(aggregate, check));
        let mut peers = Vec::from_iter(self.route.fellows(cx.me).filter(|_| is_shared));
        // Later attempts use a second sample of root aggregators, and their repeats go through all the others in turn.
        let further = self.route.further_roots(attempt).filter(|_| is_repeat);
        if cx.has_sites() {
            // The first aggregators always reach two samples, since one may have no correct root.
            let (free, crowd) = match is_first {
                true => (2 * self.route.roots_each(), AGGREGATORS_OF_SITES),
                false => (0, sample_size(cx.params.nodes)),
            };
            let mut roots = self.first_roots(cx).into_iter().chain(further);
            peers.extend(roots.by_ref().take(free));
            peers.extend(cx.affordable(errand, &message, crowd, roots));
        } else if !self.route.is_one_group() {
            peers.extend(self.route.roots(0..1 + usize::from(attempt > 1)).chain(further));
        }
        peers.retain(|&peer| attempt > 0 || cx.is_active(peer));
        // A small group has few aggregators to make up for a lost sum.
        if cx.needs_the_unlucky() && self.is_small(cx) {
            cx.outbox.send_copy(peers.iter().copied(), &message);
        }
        cx.outbox.send_all(peers, &message);
        let shared = if is_shared { votes } else { shared };
        self.sent = Some(Sent { at: cx.now, times: times + 1, count, check, shared });
    }

    /// If every group brought this many votes, they would make a quorum with a little to spare.
    fn enough(&self, cx: &Context) -> usize {
        let live = self.live_members(cx);
        ((live * cx.params.quorum()).div_ceil(cx.peers.active()) + 1).min(live)
    }

    /// Whether an aggregate lacks so many votes that the best of the group's aggregates may be too small. The fewer
    /// nodes the valley can spare, the fewer it may lack.
    fn is_short(&self, cx: &Context, count: usize) -> bool {
        let spare = 1.0 - cx.params.quorum() as f64 / cx.peers.voting() as f64;
        (count as f64) < self.live_members(cx) as f64 * (1.0 - MISSING_SHARE_MAX.min(3.0 * spare))
    }

    /// Whether a site has fewer aggregators than a first attempt would take.
    fn is_small(&self, cx: &Context) -> bool {
        cx.has_sites() && self.live_members(cx) < AGGREGATORS_OF_SITES
    }

    fn live_members(&self, cx: &Context) -> usize {
        self.route.group_of(cx.me).members().filter(|&member| cx.is_carrier(member)).count()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidewatch_proof::{Head, Signers, Sites};

    use super::*;
    use crate::aggregation::forward;
    use crate::peers::outbox::Outbox;
    use crate::wire::message::Hop;
    use crate::wire::vertex::{Body, Edges, Seat, Vertex};
    use crate::wire::vote::Slot;

    const SEAL: Statement = Statement::Seal(Head { round: 1, size: 0, root: [0; 32] });
    const TIMEOUT: Statement = Statement::Timeout { lane: 0, term: 0, round: 1 };

    /// A node of a busy valley, of which so many vote.
    fn node(nodes: usize, voting: u16) -> Context {
        let mut cx = Context { is_busy: true, ..Context::first_of(nodes, Time::ZERO) };
        cx.peers.voted(&Signers::of(nodes, (0..voting).map(NodeId)));
        cx
    }

    fn reached(cx: &mut Context) -> BTreeSet<NodeId> {
        let mut sent = Vec::new();
        cx.outbox.flush(cx.now, Time::ZERO, &mut cx.congestion, &mut sent);
        sent.into_iter().map(|(to, _): (NodeId, Vec<u8>)| to).collect()
    }

    /// The aggregators of a vote's first two attempts, and the peers to which its certificate is forwarded.
    fn ways(cx: &mut Context, statement: &Statement) -> [usize; 3] {
        // A node sends nothing to itself, so this one is no aggregator.
        let route = cx.schedule.route(statement);
        cx.me = cx.peers.all().find(|&it| route.aggregators(it, 0).all(|peer| peer != it)).unwrap();
        cx.outbox = Outbox::new(cx.me, Default::default(), cx.now);
        let (mut track, signature) = (Track::new(cx, statement), VoteSignature([0; 48]));
        let [first, second] = [(); 2].map(|()| {
            track.attempt(cx, statement, signature);
            reached(cx)
        });
        assert!(first.is_subset(&second));
        let layout = cx.schedule.layout(1);
        let from = cx.peers.all().find(|&it| it != cx.me && layout.neighbours(cx.me).all(|peer| peer != it));
        let signers = Signers::of(cx.params.nodes, []);
        let certificate =
            Message::Certificate(Aggregate { statement: statement.clone(), signers, signature });
        forward(cx, 1, &certificate, from.unwrap(), ONE_HOP_NODES_MAX);
        [first.len(), second.len(), reached(cx).len()]
    }

    #[test]
    fn only_the_first_attempts_of_a_busy_valley_with_voters_to_spare_take_fewer_ways() {
        assert_eq!(ways(&mut node(64, 48), &SEAL), [4, 8, 2]);
        assert_eq!(ways(&mut node(64, 48), &TIMEOUT), [8; 3]);
        assert_eq!(ways(&mut node(64, 43), &SEAL), [8; 3]);
        assert_eq!(ways(&mut Context { is_busy: false, ..node(64, 48) }, &SEAL), [8; 3]);
        assert_eq!(ways(&mut node(31, 31), &SEAL), [6; 3]);
    }

    /// It waited out two attempts at the liars, by when the valley had dismissed its correct authors.
    #[test]
    fn the_first_vote_of_a_node_that_its_site_shuns_leaves_the_site() {
        let leaves = |feeders: &[u16]| {
            let mut cx = node(40, 40);
            cx.set_sites(Sites::numbered((0..40).map(|node| node / 10)).into());
            let body = Body::new(Edges { base: 0, links: None }, Vec::new(), true);
            let seat = Seat { slot: Slot { round: 1, lane: 0 }, term: 0, author: cx.me };
            let (vertex, coded) = Vertex::build(seat, body, 1.0, &cx.params, &*cx.keys);
            let shard = Message::Shard(Hop::Push, vertex.signed, coded.shard(0).unwrap());
            for &peer in feeders {
                cx.now += AUTHOR_TIMEOUT_MIN * 2 / 3;
                cx.peers.said(NodeId(peer), &shard, cx.now);
            }
            Track::new(&mut cx, &SEAL).attempt(&mut cx, &SEAL, VoteSignature([0; 48]));
            reached(&mut cx).into_iter().any(|peer| !cx.is_home(peer))
        };
        assert_eq!(
            [&[1, 20, 20][..], &[20, 1, 20], &[20, 20, 1], &[1, 1, 1]].map(leaves),
            [true, false, false, false]
        );
    }

    /// The attempts, of 25, in which a vote leaves its site after this member of the site has shown a sum with that vote in it.
    fn strays_after_sum_from(rank: usize) -> Vec<usize> {
        let mut cx = node(40, 40);
        cx.set_sites(Sites::numbered((0..40).map(|node| node / 20)).into());
        let (mut track, signature) = (Track::new(&mut cx, &SEAL), VoteSignature([0; 48]));
        track.vote = Some(signature);
        let from = track.route.all_aggregators(cx.me).filter(|&it| it != cx.me).nth(rank).unwrap();
        let sum = Aggregate { statement: SEAL, signers: Signers::of(40, [cx.me, from]), signature };
        track.on_aggregate(&cx, from, sum, Check::Unverified).unwrap();
        let leaves = |_: &usize| {
            track.attempt(&mut cx, &SEAL, signature);
            reached(&mut cx).into_iter().any(|peer| !cx.is_home(peer))
        };
        (0..25).filter(leaves).collect()
    }

    #[test]
    fn a_vote_that_a_first_aggregator_carries_leaves_its_site_ever_more_seldom() {
        assert_eq!(strays_after_sum_from(0), [6, 12, 24]);
        assert_eq!(strays_after_sum_from(AGGREGATORS_OF_SITES), Vec::from_iter(2..25));
    }

    #[test]
    fn two_levels_take_fewer_ways_with_a_fifth_to_spare_or_with_full_processors() {
        assert_eq!(ways(&mut node(130, 130), &SEAL), [5, 9, 5]);
        let mut depleted = node(130, 98);
        assert_eq!(ways(&mut depleted, &SEAL), [9; 3]);
        depleted.timers.slack = Time::from_millis(100);
        assert_eq!(ways(&mut depleted, &SEAL), [5, 9, 5]);
    }
}

//! Adding up the votes for one statement, and finding whoever spoiled the aggregate.
//!
//! Two aggregates can be added only if they have no signer in common. So a tally takes one aggregate from each group, and
//! extends that of its own group by the single votes that it lacks, or any by its strays. Every part then has one sender who answers for it.
//!
//! A pairing costs a millisecond, so parts are verified together. Only a total that fails is searched, by halves,
//! and the sender of each bad part is banned. An unverified aggregate is nobody's fault: see [`crate::peers::wariness`].

use std::collections::BTreeMap;

use tidewatch_proof::{NodeId, Signers, VoteSignature};

use crate::context::Context;
use crate::peers::wariness::Check;
use crate::wire::vote::{Aggregate, Certificate, Statement};

/// The votes for one statement that have reached this node.
pub(super) struct Tally {
    statement: Statement,
    /// The number of this node's group.
    group: usize,
    /// The single votes of that group.
    votes: BTreeMap<NodeId, VoteSignature>,
    /// Single votes of other groups, whose own sites have not passed them on.
    strays: BTreeMap<NodeId, VoteSignature>,
    /// Each aggregator's best aggregate, this node's included, by group. All are kept, since the largest may be a lie.
    aggregates: BTreeMap<(usize, NodeId), Part>,
    /// Whether anything has come since the tally last fell short of a certificate.
    has_changed: bool,
}

/// Some votes, and who handed them in.
#[derive(Clone)]
struct Part {
    from: NodeId,
    signers: Signers,
    count: usize,
    signature: VoteSignature,
    check: Check,
}

impl Tally {
    pub(super) fn new(statement: Statement, group: usize) -> Self {
        let (votes, strays, aggregates) = Default::default();
        Self { statement, group, votes, strays, aggregates, has_changed: false }
    }

    /// The single votes that have come here.
    pub(super) fn votes(&self) -> usize {
        self.votes.len()
    }

    /// Whether they include this voter's.
    pub(super) fn has_vote_of(&self, voter: NodeId) -> bool {
        self.votes.contains_key(&voter)
    }

    /// Takes the vote of a member of this node's group.
    pub(super) fn add_vote(&mut self, voter: NodeId, signature: VoteSignature) {
        self.has_changed |= self.votes.insert(voter, signature).is_none();
    }

    /// Takes the vote of a member of another group.
    pub(super) fn add_stray(&mut self, voter: NodeId, signature: VoteSignature) {
        self.has_changed |= self.strays.insert(voter, signature).is_none();
    }

    /// Takes an aggregate whose sender and signers all belong to `group`.
    pub(super) fn add_aggregate(&mut self, group: usize, from: NodeId, aggregate: Aggregate, check: Check) {
        let (count, key) = (aggregate.signers.count(), (group, from));
        if self.aggregates.get(&key).is_none_or(|held| (held.check, held.count) < (check, count)) {
            self.aggregates.insert(
                key,
                Part { from, signers: aggregate.signers, count, signature: aggregate.signature, check },
            );
            self.has_changed = true;
        }
    }

    /// The votes that [`Tally::group_aggregate`] would hold, if all are valid.
    pub(super) fn group_count(&self, cx: &Context) -> usize {
        self.base(cx, cx.wariness.check(cx.now)).map_or(self.votes.len(), |base| self.reach(base))
    }

    /// The largest aggregate that this node can make of its group's votes. A wary node verifies it.
    pub(super) fn group_aggregate(&mut self, cx: &mut Context) -> Option<(Aggregate, Check)> {
        let mut check = cx.wariness.check(cx.now);
        loop {
            let parts = self.group_parts(cx, check);
            let aggregate = match &parts[..] {
                [] => return None,
                [own] if own.from == cx.me => {
                    return Some((own.clone().into_aggregate(&self.statement), own.check));
                }
                _ if check == Check::Unverified => add_up(cx, &parts, check),
                _ => self.sift(cx, &parts),
            };
            match aggregate {
                Some(aggregate) => _ = self.aggregates.insert((self.group, cx.me), aggregate),
                None => check = Check::Verified,
            }
        }
    }

    /// The certificate, if the largest valid aggregates of the groups are enough for one.
    pub(super) fn certify(&mut self, cx: &mut Context) -> Option<Certificate> {
        while std::mem::take(&mut self.has_changed) {
            let foreign = self.largest_of_other_groups(cx);
            let own = self.base(cx, Check::Unverified).map_or(self.votes.len(), |base| self.reach(base));
            let is_lacking = |voter| !foreign.iter().any(|part| part.signers.contains(voter));
            let strays = Vec::from_iter(self.strays.iter().filter(|&(&voter, _)| is_lacking(voter)));
            if own + strays.len() + foreign.iter().map(|part| part.count).sum::<usize>()
                < self.statement.signers_needed(&cx.params)
            {
                break;
            }
            let mut parts = self.group_parts(cx, Check::Unverified);
            parts.extend(foreign.into_iter().cloned());
            parts.extend(strays.into_iter().map(|(&from, &signature)| Part::single(cx, from, signature)));
            let total =
                add_up(cx, &parts, Check::Unverified).map(|total| total.into_aggregate(&self.statement));
            if let Some(Ok(certificate)) =
                total.map(|aggregate| Certificate::verify(aggregate, &cx.params, &*cx.keys))
            {
                return Some(certificate);
            }
            if parts.iter().any(|part| part.check == Check::Unverified) {
                self.return_unverified(cx);
                self.has_changed = true;
            } else {
                self.sift(cx, &parts);
                self.has_changed = parts.iter().any(|part| cx.peers.is_banned(part.from, cx.now));
            }
        }
        None
    }

    /// The aggregate of this node's group that its single votes extend furthest. Of equals, its own is the cheapest.
    fn base(&self, cx: &Context, least: Check) -> Option<&Part> {
        let group =
            self.aggregates.range((self.group, NodeId(0))..(self.group + 1, NodeId(0))).map(|(_, part)| part);
        let usable = group.filter(|part| part.check >= least && !cx.peers.is_banned(part.from, cx.now));
        usable.max_by_key(|part| (self.reach(part), part.from == cx.me, part.count))
    }

    fn reach(&self, base: &Part) -> usize {
        base.count + self.votes.keys().filter(|&&voter| !base.signers.contains(voter)).count()
    }

    fn group_parts(&self, cx: &Context, least: Check) -> Vec<Part> {
        let base = self.base(cx, least);
        let lacking =
            self.votes.iter().filter(|&(&voter, _)| !base.is_some_and(|base| base.signers.contains(voter)));
        let singles = lacking.map(|(&from, &signature)| Part::single(cx, from, signature));
        base.cloned().into_iter().chain(singles).collect()
    }

    fn largest_of_other_groups(&self, cx: &Context) -> Vec<&Part> {
        let mut largest: Vec<(usize, &Part)> = Vec::new();
        for (&(group, from), part) in &self.aggregates {
            if group == self.group || cx.peers.is_banned(from, cx.now) {
                continue;
            }
            match largest.last_mut().filter(|(last, _)| *last == group) {
                Some((_, best)) if part.count > best.count => *best = part,
                Some(_) => {}
                None => largest.push((group, part)),
            }
        }
        largest.into_iter().map(|(_, part)| part).collect()
    }

    /// Drops all unverified aggregates, and has their senders verify them.
    fn return_unverified(&mut self, cx: &mut Context) {
        cx.wariness.raise(cx.now);
        let dropped = self.aggregates.extract_if(.., |_, part| part.check == Check::Unverified);
        cx.outbox.send_all(dropped.map(|(_, part)| part.from), &cx.wariness.warning(cx.now));
        cx.after(crate::Time::ZERO);
    }

    /// The sum of the valid parts. The senders of the others are banned, and all that they sent is dropped.
    fn sift(&mut self, cx: &mut Context, parts: &[Part]) -> Option<Part> {
        let mut valid = Vec::new();
        search(cx, &self.statement.message(&cx.params), parts, &mut valid);
        self.votes.retain(|&voter, _| !cx.peers.is_banned(voter, cx.now));
        self.strays.retain(|&voter, _| !cx.peers.is_banned(voter, cx.now));
        if valid.len() == 1 { valid.pop() } else { add_up(cx, &valid, Check::Verified) }
    }
}

impl Part {
    fn single(cx: &Context, from: NodeId, signature: VoteSignature) -> Self {
        Self {
            from,
            signers: Signers::of(cx.params.nodes, [from]),
            count: 1,
            signature,
            check: Check::Verified,
        }
    }

    fn into_aggregate(self, statement: &Statement) -> Aggregate {
        Aggregate { statement: statement.clone(), signers: self.signers, signature: self.signature }
    }
}

/// Adds parts that have no signer in common. `None` if there are none, or one is not a point of the curve.
fn add_up(cx: &Context, parts: &[Part], check: Check) -> Option<Part> {
    let mut signers = parts.first()?.signers.clone();
    parts.iter().for_each(|part| signers.union_with(&part.signers));
    let signature = cx.keys.sum_votes(&Vec::from_iter(parts.iter().map(|part| part.signature)))?;
    Some(Part { from: cx.me, count: signers.count(), signers, signature, check })
}

/// Puts aggregates of the valid parts in `valid`, and bans the senders of the rest.
fn search(cx: &mut Context, message: &[u8], parts: &[Part], valid: &mut Vec<Part>) {
    let aggregate = add_up(cx, parts, Check::Verified);
    match (
        aggregate.filter(|aggregate| cx.keys.check_votes(&aggregate.signers, message, &aggregate.signature)),
        parts,
    ) {
        (Some(aggregate), _) => valid.push(aggregate),
        (None, []) => {}
        (None, [bad]) => cx.peers.ban(bad.from, cx.now),
        (None, _) => {
            let (left, right) = parts.split_at(parts.len() / 2);
            search(cx, message, left, valid);
            search(cx, message, right, valid);
        }
    }
}

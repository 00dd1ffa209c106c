//! Adding up the votes for one statement, and finding whoever spoiled the sum.
//!
//! A pairing costs a millisecond, so votes are checked as a sum. Only a sum that fails is searched,
//! by halves, and the sender of each bad part is banned. A draft is nobody's fault: see [`crate::wariness`].

use std::collections::BTreeMap;

use tidewatch_proof::{NodeId, Signers, VoteSignature};

use crate::Time;
use crate::context::Context;
use crate::vote::{Certificate, Statement, Sum};

/// Some votes, and who handed them in.
#[derive(Clone)]
pub(crate) struct Part {
    pub(crate) from: NodeId,
    pub(crate) signers: Signers,
    pub(crate) signature: VoteSignature,
}

/// Whether a gatherer answers for its sum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Proof {
    Draft,
    Checked,
}

/// A gatherer's tally: the single votes of its group.
#[derive(Default)]
pub(crate) struct Gathered {
    checked: Option<Part>,
    unchecked: Vec<Part>,
    /// The last sum, checked or not.
    summed: Option<Part>,
}

impl Gathered {
    pub(crate) fn has(&self, voter: NodeId) -> bool {
        self.parts().any(|part| part.signers.contains(voter))
    }

    pub(crate) fn count(&self) -> usize {
        self.checked.as_ref().map_or(0, |part| part.signers.count()) + self.unchecked.len()
    }

    /// Whether the next sum would be better than the last.
    pub(crate) fn has_grown(&self, cx: &Context) -> bool {
        let is_better = |vote| !cx.wariness.sends_drafts(cx.now) || !self.is_summed(vote);
        self.unchecked.last().is_some_and(is_better)
    }

    /// Takes the vote of a node that has not voted here yet.
    pub(crate) fn add(&mut self, cx: &Context, from: NodeId, signature: VoteSignature) {
        let mut signers = Signers::new(cx.charter.nodes);
        signers.insert(from);
        self.unchecked.push(Part { from, signers, signature });
    }

    /// The sum of all votes so far, or at a wary node of all valid ones.
    pub(crate) fn sum(&mut self, cx: &mut Context, statement: &Statement) -> Option<(Sum, Proof)> {
        if self.has_grown(cx) && cx.wariness.sends_drafts(cx.now) {
            let fresh = self.unchecked.iter().filter(|vote| !self.is_summed(vote));
            self.summed = add_up(cx, &Vec::from_iter(self.summed.iter().chain(fresh).cloned()));
            if self.summed.is_none() {
                cx.wariness.raise(cx.now);
            }
        }
        if self.has_grown(cx) {
            self.check(cx, statement);
        }
        let proof = if self.unchecked.is_empty() { Proof::Checked } else { Proof::Draft };
        self.summed.clone().map(|part| (part.into_sum(statement), proof))
    }

    /// The certificate, if the valid votes make a quorum.
    pub(crate) fn certify(&mut self, cx: &mut Context, statement: &Statement) -> Option<Certificate> {
        while self.count() >= statement.signers_needed(&cx.charter) {
            let parts: Vec<_> = self.parts().cloned().collect();
            let certificate = certify(cx, statement, &parts);
            if certificate.is_some() || self.unchecked.is_empty() {
                return certificate;
            }
            self.check(cx, statement);
        }
        None
    }

    fn check(&mut self, cx: &mut Context, statement: &Statement) {
        let unchecked = std::mem::take(&mut self.unchecked);
        let mut good = Vec::from_iter(self.checked.take());
        sift(cx, &statement.message(&cx.charter), &unchecked, &mut good);
        self.checked = add_up(cx, &good);
        self.summed = self.checked.clone();
    }

    fn is_summed(&self, vote: &Part) -> bool {
        self.summed.as_ref().is_some_and(|summed| summed.signers.contains(vote.from))
    }

    fn parts(&self) -> impl Iterator<Item = &Part> {
        self.checked.iter().chain(&self.unchecked)
    }
}

/// A collector's tally: each gatherer's best sum. It keeps them all, since the largest may be a lie.
#[derive(Default)]
pub(crate) struct Collected {
    by_gatherer: BTreeMap<NodeId, Handed>,
    grown: bool,
}

struct Handed {
    part: Part,
    proof: Proof,
    group: usize,
    votes: usize,
}

impl Collected {
    pub(crate) fn has(&self, gatherer: NodeId) -> bool {
        self.by_gatherer.contains_key(&gatherer)
    }

    /// Takes a sum whose signers all belong to `group`.
    pub(crate) fn add(&mut self, group: usize, part: Part, proof: Proof) {
        let votes = part.signers.count();
        if self.by_gatherer.get(&part.from).is_none_or(|held| held.votes < votes || held.proof < proof) {
            self.by_gatherer.insert(part.from, Handed { part, proof, group, votes });
            self.grown = true;
        }
    }

    /// The certificate, if the largest valid sums of the groups make a quorum.
    pub(crate) fn certify(&mut self, cx: &mut Context, statement: &Statement) -> Option<Certificate> {
        while std::mem::take(&mut self.grown) {
            let largest = self.largest(cx);
            if largest.iter().map(|held| held.votes).sum::<usize>() < statement.signers_needed(&cx.charter) {
                break;
            }
            let parts: Vec<_> = largest.iter().map(|held| held.part.clone()).collect();
            if let Some(certificate) = certify(cx, statement, &parts) {
                return Some(certificate);
            }
            if largest.iter().any(|held| held.proof == Proof::Draft) {
                self.return_drafts(cx);
            } else {
                sift(cx, &statement.message(&cx.charter), &parts, &mut Vec::new());
                self.grown = parts.iter().any(|part| cx.peers.is_banned(part.from, cx.now));
            }
        }
        None
    }

    /// The largest sum of each group.
    fn largest(&self, cx: &Context) -> Vec<&Handed> {
        let mut by_group = Vec::new();
        for held in self.by_gatherer.values().filter(|held| !cx.peers.is_banned(held.part.from, cx.now)) {
            by_group.resize(by_group.len().max(held.group + 1), None);
            let best: &mut &Handed = by_group[held.group].get_or_insert(held);
            if held.votes > best.votes {
                *best = held;
            }
        }
        by_group.into_iter().flatten().collect()
    }

    /// Drops all drafts, and has their gatherers check them.
    fn return_drafts(&mut self, cx: &mut Context) {
        cx.wariness.raise(cx.now);
        let drafts = self.by_gatherer.extract_if(.., |_, held| held.proof == Proof::Draft);
        cx.outbox.send_all(drafts.map(|(gatherer, _)| gatherer), &cx.wariness.warning(cx.now));
        self.grown = true;
        cx.after(Time::ZERO);
    }
}

impl Part {
    fn into_sum(self, statement: &Statement) -> Sum {
        Sum { statement: statement.clone(), signers: self.signers, signature: self.signature }
    }
}

fn certify(cx: &Context, statement: &Statement, parts: &[Part]) -> Option<Certificate> {
    Certificate::verify(add_up(cx, parts)?.into_sum(statement), &cx.charter, &*cx.keys).ok()
}

/// Adds parts with no signer in common.
fn add_up(cx: &Context, parts: &[Part]) -> Option<Part> {
    let mut signers = parts.first()?.signers.clone();
    parts.iter().for_each(|part| signers.union_with(&part.signers));
    let signatures: Vec<_> = parts.iter().map(|part| part.signature).collect();
    Some(Part { from: cx.me, signers, signature: cx.keys.sum_votes(&signatures)? })
}

/// Puts valid sums of the parts in `good`, and bans the senders of the rest.
fn sift(cx: &mut Context, message: &[u8], parts: &[Part], good: &mut Vec<Part>) {
    let valid = add_up(cx, parts).filter(|sum| cx.keys.check_votes(&sum.signers, message, &sum.signature));
    match (valid, parts) {
        (Some(sum), _) => good.push(sum),
        (None, []) => {}
        (None, [bad]) => cx.peers.ban(bad.from, cx.now),
        (None, _) => {
            let (left, right) = parts.split_at(parts.len() / 2);
            sift(cx, message, left, good);
            sift(cx, message, right, good);
        }
    }
}

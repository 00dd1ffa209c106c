//! Adding up the votes for one statement, and finding whoever spoiled the sum.
//!
//! A pairing costs a millisecond, so votes are checked as a sum. Only a sum that fails is searched,
//! by halves, and the sender of each bad part is banned.

use std::collections::BTreeMap;

use tidewatch_proof::{NodeId, Signers, VoteSignature};

use crate::context::Context;
use crate::vote::{Certificate, Statement, Sum};

/// Some votes, and who handed them in.
#[derive(Clone)]
pub(crate) struct Part {
    pub(crate) from: NodeId,
    pub(crate) signers: Signers,
    pub(crate) signature: VoteSignature,
}

/// A gatherer's tally: the single votes of its group.
#[derive(Default)]
pub(crate) struct Gathered {
    checked: Option<Part>,
    unchecked: Vec<Part>,
}

impl Gathered {
    pub(crate) fn has(&self, voter: NodeId) -> bool {
        self.parts().any(|part| part.signers.contains(voter))
    }

    pub(crate) fn count(&self) -> usize {
        self.checked.as_ref().map_or(0, |part| part.signers.count()) + self.unchecked.len()
    }

    /// Whether votes have come since the last sum.
    pub(crate) fn has_grown(&self) -> bool {
        !self.unchecked.is_empty()
    }

    /// Takes the vote of a node that has not voted here yet.
    pub(crate) fn add(&mut self, cx: &Context, from: NodeId, signature: VoteSignature) {
        let mut signers = Signers::new(cx.charter.nodes);
        signers.insert(from);
        self.unchecked.push(Part { from, signers, signature });
    }

    /// The sum of all valid votes so far.
    pub(crate) fn sum(&mut self, cx: &mut Context, statement: &Statement) -> Option<Sum> {
        if self.has_grown() {
            let unchecked = std::mem::take(&mut self.unchecked);
            let mut good = Vec::from_iter(self.checked.take());
            sift(cx, &statement.message(&cx.charter), &unchecked, &mut good);
            self.checked = add_up(cx, &good);
        }
        self.checked.clone().map(|part| part.into_sum(statement))
    }

    /// The certificate, if the valid votes make a quorum.
    pub(crate) fn certify(&mut self, cx: &mut Context, statement: &Statement) -> Option<Certificate> {
        while self.count() >= cx.charter.quorum() {
            let parts: Vec<_> = self.parts().cloned().collect();
            let certificate = certify(cx, statement, &parts);
            if certificate.is_some() || !self.has_grown() {
                return certificate;
            }
            self.sum(cx, statement);
        }
        None
    }

    fn parts(&self) -> impl Iterator<Item = &Part> {
        self.checked.iter().chain(&self.unchecked)
    }
}

/// A collector's tally: each gatherer's newest sum. It keeps them all, since the largest may be a lie.
#[derive(Default)]
pub(crate) struct Collected {
    by_group: BTreeMap<usize, Vec<Part>>,
    grown: bool,
}

impl Collected {
    pub(crate) fn has(&self, gatherer: NodeId) -> bool {
        self.by_group.values().flatten().any(|part| part.from == gatherer)
    }

    /// Takes a sum whose signers all belong to `group`.
    pub(crate) fn add(&mut self, group: usize, part: Part) {
        let parts = self.by_group.entry(group).or_default();
        match parts.iter_mut().find(|held| held.from == part.from) {
            Some(held) if held.signers.count() >= part.signers.count() => return,
            Some(held) => *held = part,
            None => parts.push(part),
        }
        self.grown = true;
    }

    /// The certificate, if the largest valid sums of the groups make a quorum.
    pub(crate) fn certify(&mut self, cx: &mut Context, statement: &Statement) -> Option<Certificate> {
        while std::mem::take(&mut self.grown) {
            let largest = self.by_group.values().filter_map(|parts| {
                let trusted = parts.iter().filter(|part| !cx.peers.is_banned(part.from, cx.now));
                trusted.max_by_key(|part| part.signers.count())
            });
            if largest.clone().map(|part| part.signers.count()).sum::<usize>() < cx.charter.quorum() {
                break;
            }
            let parts: Vec<_> = largest.cloned().collect();
            if let Some(certificate) = certify(cx, statement, &parts) {
                return Some(certificate);
            }
            sift(cx, &statement.message(&cx.charter), &parts, &mut Vec::new());
            self.grown = parts.iter().any(|part| cx.peers.is_banned(part.from, cx.now));
        }
        None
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

//! One piece of the log on its way in: the peer that has been asked, the fragments that have come, and their check.

use tidewatch_proof::merkle::prefix_root;
use tidewatch_proof::{Entry, Hash, Head, NodeId};

use super::copies::Copies;
use crate::context::Context;
use crate::peers::inflow::Subject;
use crate::sync::serve::usual_fragments;
use crate::tuning::{QUEUE_MIN, TAIL_FRAGMENTS_MAX, TARGET_EXPIRY};
use crate::wire::message::{Excerpt, Fragment, Message, Span};
use crate::{Rejected, Time};

pub(super) struct Piece {
    pub(super) span: Span,
    pub(super) root: Hash,
    /// The peers that have timed out on it.
    pub(super) failures: u32,
    /// The peers in a row that have sent none of it.
    misses: u32,
    /// What has come so far. It is kept when the piece goes to another peer.
    fragments: Vec<Option<Vec<u8>>>,
    /// Whether some of that came from an earlier peer, so that nobody can be blamed if it is false.
    is_mixed: bool,
    /// Only a piece that is being mended has these.
    pub(super) copies: Option<Copies>,
    pub(super) state: State,
}

pub(super) enum State {
    Unassigned,
    Asked(Transfer),
    /// Its entries, their leaf hashes, and the root of all that comes before it, if it came with a proof.
    Checked(Vec<Entry>, Vec<Hash>, Option<Hash>),
}

#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub(super) peer: NodeId,
    pub(super) has_answered: bool,
    /// Since when the piece has waited for this peer, and not for the window.
    pub(super) since: Time,
    /// The same, or when the peer last sent a fragment of any piece.
    pub(super) heard_at: Time,
    /// The fragments of the latest request.
    wanted: u128,
}

impl Piece {
    pub(super) fn new(start: u64, end: u64, head: Head, copies: Option<Copies>) -> Self {
        Self {
            span: Span { start, end, size: head.size },
            root: head.root,
            failures: 0,
            misses: 0,
            fragments: Vec::new(),
            is_mixed: false,
            copies,
            state: State::Unassigned,
        }
    }

    pub(super) fn transfer(&self) -> Option<Transfer> {
        if let State::Asked(transfer) = self.state { Some(transfer) } else { None }
    }

    pub(super) fn has_begun(&self) -> bool {
        !self.fragments.is_empty()
    }

    /// How many fragments to ask for, if a request is due.
    pub(super) fn need(&self, cx: &mut Context) -> Option<usize> {
        let is_due = match self.state {
            State::Unassigned => true,
            State::Asked(Transfer { peer, .. }) => cx
                .inflow
                .due_at(Subject::Fragments(peer, self.span.start), &cx.timers)
                .is_none_or(|at| cx.is_due(at)),
            State::Checked(..) => false,
        };
        is_due.then(|| self.missing().count())
    }

    /// The fragments that have yet to arrive. Their number is a guess until one has.
    fn missing(&self) -> impl Iterator<Item = usize> {
        let count = if self.has_begun() { self.fragments.len() } else { usual_fragments(self.span) };
        (0..count).filter(|&index| self.fragments.get(index).is_none_or(Option::is_none))
    }

    /// Gives the piece to a peer. If none of it is here it follows the `target`, in case nobody serves the old one.
    pub(super) fn assign(&mut self, peer: NodeId, target: Option<Head>, now: Time) {
        if let Some(head) = target.filter(|_| !self.has_begun() && self.copies.is_none()) {
            (self.span.size, self.root) = (head.size, head.root);
        }
        self.state =
            State::Asked(Transfer { peer, has_answered: false, since: now, heard_at: now, wanted: 0 });
    }

    /// Frees the piece for another peer.
    pub(super) fn unassign(&mut self) {
        if let State::Asked(Transfer { has_answered, .. }) = self.state {
            self.misses = if has_answered { 0 } else { self.misses + 1 };
        }
        // Once nothing is kept, the piece can move to a newer target.
        if self.misses > 3 {
            self.fragments.clear();
        }
        (self.is_mixed, self.state) = (self.has_begun(), State::Unassigned);
    }

    /// Notes that the window holds back its next request, which is no fault of its peer.
    pub(super) fn hold(&mut self, now: Time) {
        if let State::Asked(transfer) = &mut self.state {
            (transfer.since, transfer.heard_at) = (now, now);
        }
    }

    /// Gives up on a peer that lied, is silent or drips. Failures give the next peer longer, since the fault may be this
    /// node's own link.
    pub(super) fn expire(&mut self, cx: &mut Context) -> Option<Transfer> {
        let transfer = self.transfer()?;
        let retry = cx.inflow.retry(&cx.timers);
        let patience = |retries| (retry * retries + QUEUE_MIN) * (1 + (self.failures / 2).min(8));
        let mut ends_at = (transfer.since + patience(12)).min(transfer.heard_at + patience(4));
        if !cx.timers.trip.is_measured() {
            // On long links the first guess of the round trip would fail every peer before any could answer.
            ends_at = ends_at.max(transfer.since + TARGET_EXPIRY);
        }
        if cx.peers.is_banned(transfer.peer, cx.now) {
            self.fragments.clear();
        } else if !cx.is_due(ends_at) {
            return None;
        }
        d!(cx, "expired {} at {}", self.span.start, transfer.peer); // X
        self.failures += 1;
        self.unassign();
        Some(transfer)
    }

    /// Asks its peer for the first `count` of the missing fragments.
    pub(super) fn ask(&mut self, cx: &mut Context, count: usize) {
        let missing = Vec::from_iter(self.missing());
        let State::Asked(transfer) = &mut self.state else { return };
        let wanted = match self.fragments.is_empty() && count >= missing.len() {
            true => u128::MAX,
            false => missing.iter().take(count).fold(0, |wanted, index| wanted | 1 << index),
        };
        // A liar may have given a false count, and left only fragments to ask for that do not exist.
        transfer.wanted = wanted | u128::from(!transfer.has_answered);
        let request = match self.copies.as_ref().is_some_and(Copies::are_wanted) {
            true => Message::Mend(self.span, transfer.wanted),
            false => Message::Fetch(self.span, transfer.wanted),
        };
        d!(cx, "ask {} of {} for {count}/{} win {} retry {:?} q {}", self.span.start, transfer.peer, missing.len(), cx.inflow.window(), cx.inflow.retry(&cx.timers).as_millis(), cx.inflow.has_queue(&cx.timers)); // X
        cx.outbox.send(transfer.peer, &request);
        let has_room = cx.inflow.has_headroom(cx.now)
            && !cx.inflow.was_full_since(cx.now.saturating_sub(cx.timers.retry()));
        let tail = TAIL_FRAGMENTS_MAX * if has_room { 3 } else { 1 };
        if missing.len() <= tail && (k!("FIRSTCOPY", 1) == 1.0 || !self.fragments.is_empty()) {
            cx.outbox.send_copy([transfer.peer], &request);
        }
        cx.inflow.asked(Subject::Fragments(transfer.peer, self.span.start), count, cx.now);
    }

    /// Takes a fragment from its peer, and checks the piece if that was the last.
    pub(super) fn add(&mut self, cx: &mut Context, fragment: Fragment) -> Result<(), Rejected> {
        let State::Asked(transfer) = &mut self.state else { return Ok(()) };
        if fragment.index >= fragment.count || u32::from(fragment.count) > u128::BITS {
            return Err(Rejected::Forged);
        }
        transfer.has_answered = true;
        let Transfer { peer, wanted, .. } = *transfer;
        if self.fragments.len() != usize::from(fragment.count) {
            (self.fragments, self.is_mixed) = (vec![None; fragment.count.into()], false);
        }
        self.fragments[usize::from(fragment.index)] = Some(fragment.bytes);
        let awaited = self.missing().filter(|index| wanted >> index & 1 == 1).count();
        cx.inflow.revise(Subject::Fragments(peer, self.span.start), 1 + awaited);
        if self.fragments.iter().any(Option::is_none) {
            return Ok(());
        }
        let bytes = Vec::from_iter(std::mem::take(&mut self.fragments).into_iter().flatten()).concat();
        d!(cx, "whole {}", self.span.start); // X
        match self.verify(&bytes) {
            Some(checked) => self.state = checked,
            None if self.is_mixed => (self.state, self.is_mixed) = (State::Unassigned, false),
            None => {
                let agreed = self.copies.as_mut().ok_or(Rejected::Forged)?.add(&cx.params, peer, &bytes)?;
                let checked = |(entries, leaves)| State::Checked(entries, leaves, None);
                self.state = agreed.map_or(State::Unassigned, checked);
            }
        }
        Ok(())
    }

    fn verify(&self, bytes: &[u8]) -> Option<State> {
        let Excerpt(entries, proof) = borsh::from_slice(bytes).ok()?;
        let leaves: Vec<_> = entries.iter().map(Entry::leaf).collect();
        let Span { start, end, size } = self.span;
        let before = prefix_root(start, &leaves, &proof, size, &self.root)?;
        (leaves.len() as u64 == end - start).then_some(State::Checked(entries, leaves, Some(before)))
    }
}

//! One piece of the log on its way in: the peer that has been asked, the fragments that have come, and their check.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use tidewatch_proof::merkle::prefix_root;
use tidewatch_proof::{Entry, Hash, Head, NodeId};

use super::copies::Copies;
use crate::context::Context;
use crate::peers::inflow::Subject;
use crate::sync::serve::usual_fragments;
use crate::tuning::{PEER_READS_MAX, QUEUE_MIN, TARGET_EXPIRY};
use crate::wire::fragments::{join, parity_for, with_parity};
use crate::wire::message::{Excerpt, Fragment, Message, Span};
use crate::{Rejected, Time};

pub(super) struct Piece {
    pub(super) span: Span,
    pub(super) root: Hash,
    /// The peers that have timed out on it.
    pub(super) failures: u32,
    /// The peers in a row that have sent none of it.
    misses: u32,
    /// What has come so far, by index, and from whom. It is kept when the piece goes to another peer.
    fragments: BTreeMap<usize, (NodeId, Vec<u8>)>,
    /// How many of them it takes. That is a guess until one has come.
    count: usize,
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
    /// When the peer was first asked.
    pub(super) asked_at: Time,
    /// The fragments of the latest request.
    wanted: u128,
}

impl Piece {
    pub(super) fn new(start: u64, end: u64, head: Head, copies: Option<Copies>) -> Self {
        let span = Span { start, end, size: head.size };
        Self {
            span,
            root: head.root,
            failures: 0,
            misses: 0,
            fragments: BTreeMap::new(),
            count: usual_fragments(span),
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
        is_due.then(|| self.count - self.fragments.len())
    }

    /// How many fragments of parity to ask for, if the window has so many to spare. After a loss there are always a few.
    pub(super) fn parity(&self, need: usize, spare: usize) -> usize {
        let (least, most) = (self.awaited().div_ceil(4), parity_for(need).min(self.lacking().count() - need));
        if self.copies.is_some() { 0 } else { spare.max(least).min(most) }
    }

    /// How many fragments of the latest request have yet to come.
    pub(super) fn awaited(&self) -> usize {
        let wanted = self.transfer().map_or(0, |transfer| transfer.wanted);
        self.lacking().filter(|index| wanted >> index & 1 == 1).count()
    }

    fn lacking(&self) -> impl Iterator<Item = usize> {
        (0..with_parity(self.count)).filter(|index| !self.fragments.contains_key(index))
    }

    /// Gives the piece to a peer. If none of it is here it follows the `target`, in case nobody serves the old one.
    pub(super) fn assign(&mut self, peer: NodeId, target: Option<Head>, now: Time) {
        if let Some(head) = target.filter(|_| !self.has_begun() && self.copies.is_none()) {
            (self.span.size, self.root) = (head.size, head.root);
        }
        let (since, heard_at, asked_at) = (now, now, now);
        self.state =
            State::Asked(Transfer { peer, has_answered: false, since, heard_at, asked_at, wanted: 0 });
    }

    /// Frees the piece for another peer.
    pub(super) fn unassign(&mut self) {
        if let State::Asked(Transfer { has_answered, .. }) = self.state {
            self.misses = if has_answered { 0 } else { self.misses + 1 };
        }
        // Once nothing is kept, the piece can move to a newer target.
        if self.misses > 3 {
            self.forget();
        }
        self.state = State::Unassigned;
    }

    fn forget(&mut self) {
        self.fragments.clear();
        self.count = usual_fragments(self.span);
    }

    /// Notes that the window holds back its next request, which is no fault of its peer.
    pub(super) fn hold(&mut self, now: Time) {
        if let State::Asked(transfer) = &mut self.state {
            (transfer.since, transfer.heard_at) = (now, now);
        }
    }

    /// Gives up on a peer that lied, is silent or drips. Failures give the next peer longer, since the fault may be this
    /// node's own link. Each read that may wait at the peer's disk gets `slack` more.
    pub(super) fn expire(&mut self, cx: &mut Context, slack: Time) -> Option<Transfer> {
        let transfer = self.transfer()?;
        // Where links are full, the answer may be waiting at its peer, and a second peer's would add to the load.
        let retry = cx.inflow.retry(&cx.timers) * if cx.inflow.has_headroom(cx.now) { 1 } else { 3 };
        let patience = |wait: Time| (wait + QUEUE_MIN) * (1 + (self.failures / 2).min(8));
        let mut ends_at = (transfer.since + patience(retry * 5) + slack * PEER_READS_MAX as u32)
            .min(transfer.heard_at + patience(retry * 5 / 4) + slack);
        if !cx.timers.trip.is_measured() {
            // On long links the first guess of the round trip would fail every peer before any could answer.
            ends_at = ends_at.max(transfer.since + TARGET_EXPIRY);
        }
        if cx.peers.is_banned(transfer.peer, cx.now) {
            self.forget();
        } else if !cx.is_due(ends_at) {
            return None;
        }
        self.failures += 1;
        self.unassign();
        Some(transfer)
    }

    /// Asks its peer for so many of the fragments that it lacks.
    pub(super) fn ask(&mut self, cx: &mut Context, count: usize) {
        let wanted = match count >= with_parity(self.count) {
            true => u128::MAX,
            false => self.lacking().take(count).fold(0, |wanted, index| wanted | 1 << index),
        };
        let State::Asked(transfer) = &mut self.state else { return };
        // A liar may have given a false count, and left only fragments to ask for that do not exist.
        transfer.wanted = wanted | u128::from(!transfer.has_answered);
        let request = match self.copies.as_ref().is_some_and(Copies::are_wanted) {
            true => Message::Mend(self.span, transfer.wanted),
            false => Message::Fetch(self.span, transfer.wanted),
        };
        cx.outbox.send(transfer.peer, &request);
        cx.outbox.send_copy([transfer.peer], &request);
        cx.inflow.asked(Subject::Fragments(transfer.peer, self.span.start), count, cx.now);
    }

    /// Takes a fragment from its peer, and checks the piece if that makes enough.
    pub(super) fn add(&mut self, cx: &mut Context, fragment: Fragment) -> Result<(), Rejected> {
        let State::Asked(transfer) = &mut self.state else { return Ok(()) };
        let (index, count) = (usize::from(fragment.index), usize::from(fragment.count));
        if index.max(count - 1) >= with_parity(count) {
            return Err(Rejected::Forged);
        }
        transfer.has_answered = true;
        let peer = transfer.peer;
        if std::mem::replace(&mut self.count, count) != count {
            self.fragments.clear();
        }
        // A peer may regain its proof between two requests to mend a piece, and the parity of those does not fit together.
        if index < count || self.copies.is_none() {
            self.fragments.insert(index, (peer, fragment.bytes));
        }
        cx.inflow.revise(Subject::Fragments(peer, self.span.start), 1 + self.awaited());
        if self.fragments.len() < count { Ok(()) } else { self.check(cx, peer) }
    }

    /// Checks the piece that this peer has completed. It is blamed only for one that is all its own.
    fn check(&mut self, cx: &Context, peer: NodeId) -> Result<(), Rejected> {
        let parts = self.fragments.iter().map(|(&index, (_, bytes))| (index, bytes.as_slice())).collect();
        let bytes = join(self.count, &parts).unwrap_or_default();
        let excerpt = Excerpt::deserialize(&mut bytes.as_slice()).ok();
        if let Some(checked) = excerpt.as_ref().and_then(|excerpt| self.verify(excerpt)) {
            self.fragments.clear();
            self.state = checked;
            return Ok(());
        }
        self.fragments.retain(|_, (sender, _)| *sender == peer);
        if self.fragments.len() == self.count {
            self.forget();
            let (copies, excerpt) = self.copies.as_mut().zip(excerpt).ok_or(Rejected::Forged)?;
            let checked = |(entries, leaves)| State::Checked(entries, leaves, None);
            self.state = copies.add(&cx.params, peer, excerpt)?.map_or(State::Unassigned, checked);
        }
        Ok(())
    }

    fn verify(&self, Excerpt(entries, proof): &Excerpt) -> Option<State> {
        let leaves: Vec<_> = entries.iter().map(Entry::leaf).collect();
        let Span { start, end, size } = self.span;
        let before = prefix_root(start, &leaves, proof, size, &self.root)?;
        (leaves.len() as u64 == end - start).then(|| State::Checked(entries.clone(), leaves, Some(before)))
    }
}

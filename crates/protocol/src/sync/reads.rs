//! Reads of the log for peers. What is in memory is used at once, and the rest waits its turn for the disk, so that a
//! slow or hung read holds up only other reads.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use tidewatch_proof::merkle::prefix_root;
use tidewatch_proof::{Entry, Hash, Head, NodeId, Seal};

use crate::context::Context;
use crate::sync::serve::{Proof, Request, usual_fragments};
use crate::tuning::PEER_READS_MAX;
use crate::wire::message::Span;
use crate::wire::vote::{Aggregate, Certificate, Statement};
use crate::{Read, Rejected, Storage, Time};

#[derive(Default)]
pub(crate) struct Reads {
    /// What waits for the disk. The first is being read, and the rest are oldest first.
    errands: VecDeque<Errand>,
    /// How many reads have ended, and how many had at the end of each peer's last.
    turns: u64,
    last_turns: BTreeMap<NodeId, u64>,
    /// The requests that have just been admitted, oldest first, and when. A copy gets no second answer, unless
    /// that is one datagram.
    admitted: VecDeque<(Request, Time)>,
}

enum Errand {
    Serve(Request),
    /// To hold the unchecked seal of a shorter log against this seal of the node's own, by the entry that follows it.
    Compare(NodeId, Span, Box<(Aggregate, Seal)>),
}

/// How the seal of a shorter log stands to this node's.
pub(crate) enum Comparison {
    Prefix(Head),
    /// This node's seal, and its verified rival.
    Fork(Box<(Seal, Seal)>),
}

impl Reads {
    pub(crate) fn is_idle(&self) -> bool {
        self.errands.is_empty()
    }

    /// Sends a peer the piece that it asks for, now or once that is read, or declines.
    pub(crate) fn serve(
        &mut self,
        cx: &mut Context,
        storage: &mut dyn Storage,
        request: Request,
    ) -> Result<(), Rejected> {
        let Request { from, span, .. } = request;
        for errand in &mut self.errands {
            if let Errand::Serve(earlier) = errand
                && (earlier.from, earlier.span) == (from, span)
            {
                *earlier = request;
                return Ok(());
            }
        }
        let (admitted, now) = (&mut self.admitted, cx.now);
        while admitted.pop_front_if(|(_, at)| *at + cx.timers.retry() / 2 < now).is_some() {}
        if admitted.iter().any(|(earlier, _)| *earlier == request) {
            return Ok(());
        }
        request.admit(cx)?;
        if usual_fragments(span) > 1 {
            admitted.push_back((request, now));
        }
        if request.proof == Proof::Needed && span.size > storage.frontier().size() {
            return request.answer(cx, Read::Missing);
        }
        if storage.is_at_hand(span.start..span.end, span.size) {
            return request.answer(cx, request.read(storage));
        }
        if !self.has_room(from) {
            return request.put_off(cx);
        }
        self.errands.push_back(Errand::Serve(request));
        Ok(())
    }

    /// Uses the reads that have ended, and begins the next. It stops at one that settles a comparison.
    pub(crate) fn poll(
        &mut self,
        cx: &mut Context,
        storage: &mut dyn Storage,
    ) -> io::Result<Option<Comparison>> {
        while let Some((from, span)) = self.errands.front().map(Errand::key)
            && let Some(read) = storage.poll_read(span.start..span.end, span.size)?
            && let Some(errand) = self.pop()
        {
            match errand.finish(cx, read) {
                Ok(Some(finding)) => return Ok(Some(finding)),
                Err(Rejected::Forged) => cx.peers.ban(from, cx.now),
                _ => {}
            }
        }
        Ok(None)
    }

    fn has_room(&self, peer: NodeId) -> bool {
        self.errands.iter().filter(|errand| errand.key().0 == peer).count() < PEER_READS_MAX
    }

    /// Queues the comparison of a seal with this node's. A seal that finds no room is dropped, as if it had been lost.
    pub(crate) fn compare(&mut self, from: NodeId, span: Span, rival: Aggregate, own: Seal) {
        if self.has_room(from) && self.errands.iter().all(|errand| errand.key() != (from, span)) {
            self.errands.push_back(Errand::Compare(from, span, Box::new((rival, own))));
        }
    }

    /// Takes the errand that has been read. The peer that has gone longest without a read is next, so that each liar
    /// puts at most one ahead of a correct peer's.
    fn pop(&mut self) -> Option<Errand> {
        let done = self.errands.pop_front()?;
        self.turns += 1;
        self.last_turns.insert(done.key().0, self.turns);
        let next = (0..self.errands.len()).min_by_key(|&at| self.last_turns.get(&self.errands[at].key().0));
        if let Some(next) = next.and_then(|at| self.errands.remove(at)) {
            self.errands.push_front(next);
        }
        Some(done)
    }
}

impl Errand {
    fn key(&self) -> (NodeId, Span) {
        match *self {
            Self::Serve(Request { from, span, .. }) | Self::Compare(from, span, _) => (from, span),
        }
    }

    fn finish(self, cx: &mut Context, read: Read) -> Result<Option<Comparison>, Rejected> {
        match self {
            // Those that waited before it may have used up the peer's share.
            Self::Serve(request) if !request.is_allowed(cx) => request.put_off(cx).map(|()| None),
            Self::Serve(request) => request.answer(cx, read).map(|()| None),
            Self::Compare(_, _, seals) => {
                let (rival, own) = *seals;
                let (Statement::Seal(head), Read::Proved(entries, proof)) = (&rival.statement, read) else {
                    return Ok(None);
                };
                Ok(match is_foreign(head, &own, &entries, &proof) {
                    Some(true) => {
                        let rival = Certificate::verify(rival, &cx.params, &*cx.keys)?.to_seal();
                        rival.map(|rival| Comparison::Fork(Box::new((own, rival))))
                    }
                    Some(false) => Some(Comparison::Prefix(*head)),
                    None => None,
                })
            }
        }
    }
}

/// Whether the log of `own` does not begin with that of a shorter head, going by the entry that follows that.
/// `None` if the entry's proof is false, so that damage to the disk cannot pass for a fork.
pub(crate) fn is_foreign(head: &Head, own: &Seal, entries: &[Entry], proof: &[Hash]) -> Option<bool> {
    let leaves = Vec::from_iter(entries.iter().map(Entry::leaf));
    Some(prefix_root(head.size, &leaves, proof, own.head.size, &own.head.root)? != head.root)
}

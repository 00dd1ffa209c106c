//! Reads of the log for peers. What is in memory is used at once, and the rest waits its turn for the disk, so that a
//! slow or hung read holds up only other reads.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use tidewatch_proof::{NodeId, Seal};

use super::Machine;
use super::fork::is_foreign;
use crate::sync::serve::{Proof, Request};
use crate::tuning::PEER_READS_MAX;
use crate::wire::message::Span;
use crate::wire::vote::{Aggregate, Certificate, Statement};
use crate::{Read, Rejected};

#[derive(Default)]
pub(super) struct Reads {
    /// What waits for the disk. The first is being read, and the rest are oldest first.
    errands: VecDeque<Errand>,
    /// How many reads have ended, and how many had at the end of each peer's last.
    turns: u64,
    last_turns: BTreeMap<NodeId, u64>,
}

enum Errand {
    Serve(Request),
    /// To hold the unchecked seal of a shorter log against this seal of the node's own, by the entry that follows it.
    Compare(NodeId, Span, Box<(Aggregate, Seal)>),
}

impl Reads {
    fn has_room(&self, peer: NodeId) -> bool {
        self.errands.iter().filter(|errand| errand.key().0 == peer).count() < PEER_READS_MAX
    }

    /// Queues the comparison of a seal with this node's. A seal that finds no room is dropped, as if it had been lost.
    pub(super) fn compare(&mut self, from: NodeId, span: Span, rival: Aggregate, own: Seal) {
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
}

impl Machine {
    /// Sends a peer the piece that it asks for, now or once that is read, or declines.
    pub(super) fn serve(&mut self, request: Request) -> Result<(), Rejected> {
        let Request { from, span, .. } = request;
        for errand in &mut self.reads.errands {
            if let Errand::Serve(earlier) = errand
                && (earlier.from, earlier.span) == (from, span)
            {
                *earlier = request;
                return Ok(());
            }
        }
        request.admit(&mut self.cx)?;
        if request.proof == Proof::Needed && span.size > self.storage.frontier().size() {
            return request.answer(&mut self.cx, Read::Missing);
        }
        if self.storage.is_at_hand(span.start..span.end, span.size) {
            return request.answer(&mut self.cx, request.read(&mut *self.storage));
        }
        if !self.reads.has_room(from) {
            return request.put_off(&mut self.cx);
        }
        self.reads.errands.push_back(Errand::Serve(request));
        Ok(())
    }

    /// Uses the read that has ended, if one has, and begins the next.
    pub(super) fn read_for_peers(&mut self) -> io::Result<()> {
        while let Some((from, span)) = self.reads.errands.front().map(Errand::key)
            && let Some(read) = self.storage.poll_read(span.start..span.end, span.size)?
            && let Some(errand) = self.reads.pop()
        {
            if self.finish(errand, read) == Err(Rejected::Forged) {
                self.cx.peers.ban(from, self.cx.now);
            }
        }
        Ok(())
    }

    fn finish(&mut self, errand: Errand, read: Read) -> Result<(), Rejected> {
        let cx = &mut self.cx;
        match errand {
            // Those that waited before it may have used up the peer's share.
            Errand::Serve(request) if !request.is_allowed(cx) => request.put_off(cx),
            Errand::Serve(request) => request.answer(cx, read),
            Errand::Compare(_, _, seals) => {
                let (rival, own) = *seals;
                let (Statement::Seal(head), Read::Proved(entries, proof)) = (&rival.statement, read) else {
                    return Ok(());
                };
                match is_foreign(head, &own, &entries, &proof) {
                    Some(true) => {
                        let rival = Certificate::verify(rival, &cx.params, &*cx.keys)?.to_seal();
                        rival.into_iter().for_each(|rival| self.on_fork(own.clone(), rival));
                    }
                    Some(false) => self.forks.note_agreed(*head),
                    None => {}
                }
                Ok(())
            }
        }
    }
}

//! Reads of the log for peers. What is in memory is used at once, and the rest waits its turn for the disk, so that a
//! slow or hung read holds up only other reads.

use std::collections::VecDeque;
use std::io;

use tidewatch_proof::{NodeId, Seal};

use super::Machine;
use super::fork::is_foreign;
use crate::sync::fetch::{Proof, Request};
use crate::tuning::PEER_READS_MAX;
use crate::wire::message::Span;
use crate::wire::vote::{Aggregate, Certificate, Statement};
use crate::{Read, Rejected};

/// What waits for the disk, oldest first. The first is being read.
#[derive(Default)]
pub(super) struct Reads(VecDeque<Errand>);

enum Errand {
    Serve(Request),
    /// To hold the unchecked seal of a shorter log against this seal of the node's own, by the entry that follows it.
    Compare(NodeId, Span, Box<(Aggregate, Seal)>),
}

impl Reads {
    fn has_room(&self, peer: NodeId) -> bool {
        self.0.iter().filter(|errand| errand.key().0 == peer).count() < PEER_READS_MAX
    }

    /// Queues the comparison of a seal with this node's. A seal that finds no room is dropped, as if it had been lost.
    pub(super) fn compare(&mut self, from: NodeId, span: Span, rival: Aggregate, own: Seal) {
        if self.has_room(from) && self.0.iter().all(|errand| errand.key() != (from, span)) {
            self.0.push_back(Errand::Compare(from, span, Box::new((rival, own))));
        }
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
        for errand in &mut self.reads.0 {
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
        self.reads.0.push_back(Errand::Serve(request));
        Ok(())
    }

    /// Uses the read that has ended, if one has, and begins the next.
    pub(super) fn read_for_peers(&mut self) -> io::Result<()> {
        while let Some((from, span)) = self.reads.0.front().map(Errand::key)
            && let Some(read) = self.storage.poll_read(span.start..span.end, span.size)?
            && let Some(errand) = self.reads.0.pop_front()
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

//! Serving subjects to peers. Closings and seals are short, and leave at once. The rest go one after another, in the room
//! that the rounds leave on the link.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::NodeId;

use super::Post;
use crate::peers::congestion::Congestion;
use crate::tuning::*;
use crate::wire::envelope::{Letter, PART_BYTES, Part, Subject};
use crate::{Rejected, Time};

#[derive(Default)]
pub(super) struct Uploads {
    queue: VecDeque<Request>,
    /// The request whose subject is being read, and the earliest time for the next.
    taken: Option<Request>,
    take_at: Time,
    /// What is left to send of the last one.
    parts: VecDeque<(NodeId, Part)>,
    /// The bytes that each peer has had since the node's start.
    served: BTreeMap<NodeId, u64>,
}

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub(super) from: NodeId,
    pub(super) subject: Subject,
    pub(super) wanted: u128,
    pub(super) at: Time,
}

impl Uploads {
    /// Queues a request, unless the peer has had all that it could need of a log of this size.
    pub(super) fn on_ask(&mut self, request: Request, log_size: u64) -> Result<(), Rejected> {
        let key = (request.from, request.subject);
        let sending = self.parts.front().map(|(to, part)| (*to, part.subject));
        if sending.or(self.taken.map(|it| (it.from, it.subject))) == Some(key) {
            return Ok(());
        }
        let allowance = LOG_COPIES as u64 * log_size * ENTRY_BYTES_USUAL
            + UPLOAD_BYTES_FIRST
            + TRICKLE_BYTES_PER_S as u64 * request.at.as_secs();
        if let Some(earlier) = self.queue.iter_mut().find(|it| (it.from, it.subject) == key) {
            *earlier = request;
        } else if self.queue.iter().filter(|it| it.from == request.from).count() < PEER_UPLOADS_MAX
            && self.served.get(&request.from).is_none_or(|&served| served < allowance)
        {
            self.queue.push_back(request);
        } else {
            return Err(Rejected::OverBudget);
        }
        Ok(())
    }

    /// Takes out the requests for closings and seals.
    pub(super) fn take_short(&mut self) -> Vec<Request> {
        let is_short = |request: &Request| matches!(request.subject, Subject::Closing(_) | Subject::Seal);
        let short = self.queue.iter().copied().filter(is_short).collect();
        self.queue.retain(|request| !is_short(request));
        short
    }

    pub(super) fn answer_short(&mut self, post: &mut Post, request: Request, bytes: Option<Vec<u8>>) {
        for part in self.cut(request, bytes) {
            post.send(request.from, Letter::Part(part));
        }
    }

    /// Sends what the link has room for. Once all is out, returns the next subject, which the caller must
    /// [`Uploads::answer`]. Pieces come last, and only if `can_read`.
    pub(super) fn step(&mut self, post: &mut Post, link: &mut Congestion, can_read: bool) -> Option<Subject> {
        while let Some((to, part)) = self.parts.pop_front_if(|_| post.is_due(link.clear_at(UPLOAD_QUEUE_MAX)))
        {
            link.on_sent(part.bytes.len(), post.now);
            post.send(to, Letter::Part(part));
        }
        // A peer repeats its request while it waits. To serve one that has given up would only keep others waiting too long.
        self.queue.retain(|request| post.now < request.at + DATAGRAM_EXPIRY);
        if self.taken.is_some()
            || !self.parts.is_empty()
            || self.queue.is_empty()
            || !post.is_due(self.take_at)
        {
            return None;
        }
        let at_hand = self.queue.iter().position(|it| !matches!(it.subject, Subject::Piece { .. }));
        self.taken = self.queue.remove(at_hand.or(can_read.then_some(0))?);
        self.take_at = post.now + UPLOAD_PAUSE;
        self.taken.map(|request| request.subject)
    }

    /// Takes no further request until then.
    pub(super) fn rest_until(&mut self, at: Time) {
        self.take_at = at;
    }

    pub(super) fn is_reading(&self) -> bool {
        self.taken.is_some()
    }

    /// Takes the bytes of the last subject, or `None` to decline it.
    pub(super) fn answer(&mut self, bytes: Option<Vec<u8>>) {
        if let Some(request) = self.taken.take() {
            self.parts = self.cut(request, bytes).into_iter().map(|part| (request.from, part)).collect();
        }
    }

    /// The parts that a request wants, for which its peer is charged. Even one part of a piece costs reading it all.
    fn cut(&mut self, Request { from, subject, wanted, .. }: Request, bytes: Option<Vec<u8>>) -> Vec<Part> {
        let bytes = bytes.unwrap_or_default();
        let count = bytes.len().div_ceil(PART_BYTES) as u8;
        let chunks =
            (0..u128::BITS as u8).zip(bytes.chunks(PART_BYTES)).filter(|(index, _)| wanted >> index & 1 == 1);
        let mut parts = Vec::from_iter(chunks.map(|(index, bytes)| Part {
            subject,
            index,
            count,
            bytes: bytes.to_vec(),
        }));
        if parts.is_empty() {
            parts.push(Part { subject, index: 0, count: 0, bytes: Vec::new() });
        }
        // A subject is of no use without its last parts, and each loss among them costs a round trip.
        if parts.len() <= UPLOAD_DOUBLED_PARTS_MAX {
            parts.extend_from_within(..);
        }
        let read = if matches!(subject, Subject::Piece { .. }) { READING_COST_BYTES } else { 0 };
        let sent: usize = parts.iter().map(|part| part.bytes.len().max(REPLY_BYTES_MIN)).sum();
        *self.served.entry(from).or_default() += (read + sent) as u64;
        parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tells whether a peer that has had its copies of the log gets a piece in a given second.
    fn spent_peer() -> impl FnMut(u64) -> bool {
        let (mut uploads, size) = (Uploads::default(), crate::PIECE_ENTRIES);
        let mut fetch = move |seconds| {
            let (subject, at) = (Subject::Piece { start: 0, size }, Time::from_secs(seconds));
            uploads.on_ask(Request { from: NodeId(1), subject, wanted: u128::MAX, at }, size).ok();
            uploads.taken = uploads.queue.pop_front();
            uploads.answer(Some(vec![0; (size * ENTRY_BYTES_USUAL) as usize]));
            uploads.parts.drain(..).count() > 0
        };
        while fetch(0) {}
        fetch
    }

    /// It may have lost its disk several times while this node ran.
    #[test]
    fn a_peer_that_has_had_its_copies_of_the_log_still_gets_a_piece_a_second() {
        assert!((1..100).all(spent_peer()));
    }

    /// A node must fetch 1.2 million readings in 30 s, which is a third from each of three peers.
    #[test]
    #[should_panic(expected = "it gets a trickle")]
    fn known_issue_a_peer_that_has_lost_its_disk_many_times_fetches_at_the_full_rate() {
        let (mut fetch, pieces) = (spent_peer(), 400_000 / crate::PIECE_ENTRIES);
        assert!((0..pieces).all(|_| fetch(30)), "it gets a trickle");
    }

    #[test]
    fn a_request_for_no_part_of_a_piece_is_charged_for_the_read() {
        let (mut uploads, size) = (Uploads::default(), crate::PIECE_ENTRIES);
        let (subject, bytes) = (Subject::Piece { start: 0, size }, size * ENTRY_BYTES_USUAL);
        let request = Request { from: NodeId(1), subject, wanted: 0, at: Time::ZERO };
        let paid_for = (LOG_COPIES as u64 * bytes + UPLOAD_BYTES_FIRST).div_ceil(READING_COST_BYTES as u64);
        let mut reads = 0;
        while uploads.on_ask(request, size).is_ok()
            && let Some(taken) = uploads.queue.pop_front()
        {
            uploads.taken = Some(taken);
            uploads.answer(Some(vec![0; bytes as usize]));
            // A request is ignored until its last answer has left.
            uploads.parts.clear();
            reads += 1;
            assert!(reads <= paid_for, "more pieces were read than the peer's allowance pays for");
        }
    }
}

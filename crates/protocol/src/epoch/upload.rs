//! Serving subjects to peers, one after another, within a share of the link.

use std::collections::VecDeque;

use tidewatch_proof::NodeId;

use super::Post;
use crate::tuning::{PEER_UPLOADS_MAX, UPLOAD_BURST};
use crate::wire::envelope::{Letter, PART_BYTES, Part, Subject};
use crate::{Rejected, Time};

#[derive(Default)]
pub(super) struct Uploads {
    queue: VecDeque<Request>,
    /// The request whose subject is being read.
    taken: Option<Request>,
    /// What is left to send of the last one.
    parts: VecDeque<(NodeId, Part)>,
    /// When all that was sent so far will have been paid for.
    paid_at: Time,
}

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub(super) from: NodeId,
    pub(super) subject: Subject,
    pub(super) wanted: u128,
}

impl Uploads {
    pub(super) fn on_ask(&mut self, request: Request) -> Result<(), Rejected> {
        let key = (request.from, request.subject);
        let sending = self.parts.front().map(|(to, part)| (*to, part.subject));
        if sending.or(self.taken.map(|it| (it.from, it.subject))) == Some(key) {
            return Ok(());
        }
        if let Some(earlier) = self.queue.iter_mut().find(|it| (it.from, it.subject) == key) {
            *earlier = request;
        } else if self.queue.iter().filter(|it| it.from == request.from).count() < PEER_UPLOADS_MAX {
            self.queue.push_back(request);
        } else {
            return Err(Rejected::OverBudget);
        }
        Ok(())
    }

    /// Sends what the rate allows. Once all is out, returns the next subject, which the caller must [`Uploads::answer`].
    /// Pieces come last, and only if `can_read`.
    pub(super) fn step(&mut self, post: &mut Post, rate: f64, can_read: bool) -> Option<Subject> {
        self.paid_at = self.paid_at.max(post.now.saturating_sub(UPLOAD_BURST));
        while let Some((to, part)) = self.parts.pop_front_if(|_| post.is_due(self.paid_at)) {
            self.paid_at += Time::from_secs_f64(PART_BYTES as f64 / rate);
            post.send(to, Letter::Part(part));
        }
        if self.taken.is_some() || !self.parts.is_empty() {
            return None;
        }
        let at_hand = self.queue.iter().position(|it| !matches!(it.subject, Subject::Piece { .. }));
        self.taken = self.queue.remove(at_hand.or(can_read.then_some(0))?);
        self.taken.map(|request| request.subject)
    }

    pub(super) fn is_reading(&self) -> bool {
        self.taken.is_some()
    }

    /// Takes the bytes of the last subject, or `None` to decline it.
    pub(super) fn answer(&mut self, bytes: Option<Vec<u8>>) {
        let Some(Request { from, subject, wanted }) = self.taken.take() else { return };
        let bytes = bytes.unwrap_or_default();
        let count = bytes.len().div_ceil(PART_BYTES) as u8;
        let parts =
            (0..u128::BITS as u8).zip(bytes.chunks(PART_BYTES)).filter(|(index, _)| wanted >> index & 1 == 1);
        self.parts.extend(
            parts.map(|(index, bytes)| (from, Part { subject, index, count, bytes: bytes.to_vec() })),
        );
        if self.parts.is_empty() {
            self.parts.push_back((from, Part { subject, index: 0, count: 0, bytes: Vec::new() }));
        }
    }
}

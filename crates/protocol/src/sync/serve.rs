//! Serving pieces of the log to peers, each within its share. A node that cannot serve a piece says so.

use tidewatch_proof::NodeId;

use crate::context::Context;
use crate::peers::outbox::Reply;
use crate::tuning::{ENTRY_BYTES_USUAL, READING_COST_BYTES};
use crate::wire::encode;
use crate::wire::fragments::{self, FRAGMENT_BYTES};
use crate::wire::message::{Excerpt, Fragment, Message, Span};
use crate::{Log, PAYLOAD_BYTES_MAX, PIECE_ENTRIES, Read, Rejected};

/// A peer's request for the fragments of a piece whose bits are set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Request {
    pub(crate) from: NodeId,
    pub(crate) span: Span,
    pub(crate) wanted: u128,
    pub(crate) proof: Proof,
}

/// Whether a piece is of use to a peer without its proof.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Proof {
    Needed,
    IfAny,
}

impl Request {
    /// Whether the peer's share allows this, and there is time to read the piece. If not, it is declined.
    pub(crate) fn admit(&self, cx: &mut Context) -> Result<(), Rejected> {
        let Self { from, span, .. } = *self;
        if span.start >= span.end || span.end > span.size || span.end > piece_end(span.start) {
            return Err(Rejected::Malformed);
        }
        if !self.is_allowed(cx) || !cx.shares.may_read(from, cx.now) {
            return self.put_off(cx);
        }
        Ok(())
    }

    /// Whether the peer's share and the link have room for the answer now.
    pub(crate) fn is_allowed(&self, cx: &mut Context) -> bool {
        let Self { from, span, wanted, .. } = *self;
        let whole = ((span.end - span.start) * ENTRY_BYTES_USUAL) as usize;
        let unwanted = (0..usual_fragments(span)).filter(|index| wanted >> index & 1 == 0).count();
        let bytes = whole.saturating_sub(unwanted * FRAGMENT_BYTES);
        // A piece that queues for long is asked of another peer meanwhile, and then wastes the link and the share. But
        // a peer that has had nothing lately goes to the front, so that liars who fill the queue cannot shut it out.
        let rate = cx.congestion.rate();
        let would_queue = bytes > PAYLOAD_BYTES_MAX
            && cx.outbox.history_bytes() as f64 > rate * (cx.timers.retry() * 2).as_secs_f64()
            && cx.shares.has_backlog(from, rate, cx.now);
        !would_queue && bytes < cx.allowance(from, Reply::History(span.start))
    }

    /// Declines for want of room, unless an earlier answer is still on its way.
    pub(crate) fn put_off(&self, cx: &mut Context) -> Result<(), Rejected> {
        if !cx.outbox.holds_reply(self.from, Reply::History(self.span.start)) {
            self.decline(cx)?;
        }
        Err(Rejected::OverBudget)
    }

    /// Reads a piece that is at hand.
    pub(crate) fn read(&self, log: &mut dyn Log) -> Read {
        let Span { start, end, size } = self.span;
        match log.piece(start..end, size) {
            Some((entries, proof)) => Read::Proved(entries, proof),
            None if self.proof == Proof::Needed => Read::Missing,
            None => log.unproved_piece(start..end).map_or(Read::Missing, Read::Unproved),
        }
    }

    /// Sends the fragments, or declines if what was read is of no use to the peer.
    pub(crate) fn answer(&self, cx: &mut Context, read: Read) -> Result<(), Rejected> {
        let Self { from, span, wanted, .. } = *self;
        let kind = Reply::History(span.start);
        let piece = match read {
            Read::Proved(entries, proof) => Excerpt(entries, proof),
            Read::Unproved(entries) if self.proof == Proof::IfAny => Excerpt(entries, Vec::new()),
            Read::Unproved(_) | Read::Missing => {
                cx.serve(from, kind, READING_COST_BYTES, std::iter::empty());
                return self.decline(cx);
            }
        };
        let fragments = fragments::cut(span, &encode(&piece), wanted);
        cx.serve(from, kind, READING_COST_BYTES, fragments.map(Message::Fragment));
        Ok(())
    }

    /// Sends a fragment of none, so that the peer need not wait to find out.
    fn decline(&self, cx: &mut Context) -> Result<(), Rejected> {
        let none = Fragment { span: self.span, index: 0, count: 0, bytes: Vec::new() };
        cx.reply(self.from, [Message::Fragment(none)])
    }
}

/// The index after the piece that holds this one.
pub(super) fn piece_end(start: u64) -> u64 {
    (start - start % PIECE_ENTRIES).saturating_add(PIECE_ENTRIES)
}

/// About how many fragments a span takes.
pub(super) fn usual_fragments(span: Span) -> usize {
    (((span.end - span.start) * ENTRY_BYTES_USUAL) as usize).div_ceil(FRAGMENT_BYTES)
}

//! Showing the last seal to a node that has started without it.
//!
//! Nodes that were all put back to an earlier state cannot tell each other so, and would fork the log. A node that has just
//! started therefore names its newest round in each challenge.

use super::Gauge;
use crate::coap::{self, Answer, Response};
use crate::{Keys, Spool};

impl<K: Keys, S: Spool> Gauge<K, S> {
    /// Only the challenge to the present request counts, so a liar draws one seal for each request at most.
    pub(super) fn hear_of_start(&mut self, node: u16, response: &Response) {
        if let (Answer::Challenge(_), Some(echo), Some(sealed)) =
            (&response.answer, response.echo, response.sealed)
            && (node, response.id) == (self.retry.node(), self.id)
            && self.request.is_some()
            && !self.retry.has_left()
            && sealed < self.verifier.kept.round()
        {
            self.show_to = Some((node, echo));
        }
    }

    pub(super) fn poll_witness(&mut self, datagram: &mut [u8]) -> Option<(u16, usize)> {
        let ((node, echo), id) = (self.show_to.take()?, self.next_id());
        Some((node, coap::write_seal(datagram, id, echo, self.verifier.kept.bytes())))
    }
}

//! Walking forward through the changes of the roster, beside the gauge's other requests.
//!
//! A walk begins at the start, and whenever a proof does not verify. It stays with one node until that has no further
//! change, is silent or lies. Each walk takes the next node of the list, so no liar can keep them all for itself.

use core::time::Duration;

use super::Gauge;
use crate::coap::{self, Answer, Echo, Response};
use crate::succession::Succession;
use crate::{Keys, REQUEST_BYTES_MAX, Spool};

/// A walk ends after so many requests for one part. At 20% loss each way, one part in 27,000 needs more.
const TRIES_MAX: u8 = 10;

#[derive(Default)]
pub(super) struct Walk {
    node: u16,
    /// When the next request is due, if a walk is under way.
    pub(super) due: Option<Duration>,
    id: u16,
    tries: u8,
    echo: Option<Echo>,
    succession: Succession,
}

impl<K: Keys, S: Spool> Gauge<K, S> {
    pub(super) fn begin_walk(&mut self) {
        if self.keys.store().is_some() {
            self.walk.due.get_or_insert_default();
        }
    }

    pub(super) fn poll_walk(
        &mut self,
        now: Duration,
        datagram: &mut [u8; REQUEST_BYTES_MAX],
    ) -> Option<(u16, usize)> {
        self.walk.due.filter(|&due| due <= now)?;
        let edition = self.keys.store().and_then(|store| store.edition());
        let Some(edition) = edition.filter(|_| self.walk.tries < TRIES_MAX) else {
            self.end_walk();
            return None;
        };
        if self.walk.tries == 0 {
            self.walk.id = self.next_id();
        }
        let walk = &mut self.walk;
        (walk.tries, walk.due) = (walk.tries + 1, Some(now + self.settings.answer_wait));
        Some((
            walk.node,
            coap::write_get(datagram, walk.id, walk.echo, edition.epoch, walk.succession.part()),
        ))
    }

    /// Returns whether this answers the walk's request.
    pub(super) fn take_walked(&mut self, now: Duration, node: u16, response: &Response) -> bool {
        let walk = &mut self.walk;
        if walk.tries == 0 || (node, response.id) != (walk.node, walk.id) {
            return false;
        }
        let goes_on = match response.answer {
            Answer::Content(part) => walk.succession.take(&mut self.keys, &mut self.verifier, part).is_some(),
            Answer::Challenge(_) => walk.echo.is_none(),
            _ => false,
        };
        (walk.echo, walk.tries, walk.due) = (response.echo.or(walk.echo), 0, Some(now));
        if !goes_on {
            self.end_walk();
        }
        true
    }

    fn end_walk(&mut self) {
        self.walk = Walk { node: (self.walk.node + 1) % self.settings.addresses.max(1), ..Walk::default() };
    }
}

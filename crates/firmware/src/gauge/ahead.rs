//! Sending the newest readings ahead of a backlog, so that a siren which is cut off with its gauge still hears of a flood.
//!
//! In an outage the gauge asks one node after another for the same old receipt. Each that shows itself to be alive also
//! gets the newest readings, which it passes on to followers. That request counts towards the outage's pace.

use core::time::Duration;

use super::Gauge;
use crate::coap::Head;
use crate::{Keys, REQUEST_BYTES_MAX, Spool};

/// So many readings of any size fit in a request. A thin link takes only the newest.
const READINGS: u64 = 5;

impl<K: Keys, S: Spool> Gauge<K, S> {
    pub(super) fn poll_ahead(
        &mut self,
        now: Duration,
        datagram: &mut [u8; REQUEST_BYTES_MAX],
    ) -> Option<(u16, usize)> {
        let (sent, last) = (self.request.as_ref()?.number(), self.queue.last());
        let is_alive = self.session.echo.is_some() && !self.retry.has_left();
        if !(self.retry.is_in_outage() && is_alive && sent < last) || self.session.has_had_newest {
            return None;
        }
        self.session.has_had_newest = true;
        self.retry.pace(now);
        let count = if self.is_thin() { 1 } else { READINGS.min(last - sent) };
        let newest = (last + 1 - count..=last).filter_map(|number| Some((number, self.reading(number)?)));
        let (_, bytes) = super::write(newest, datagram);
        let head = Head { id: self.next_id(), receipt: None, echo: self.session.echo, is_spare: false };
        (bytes > 0).then(|| (self.retry.node(), head.prepend(datagram, bytes)))
    }
}

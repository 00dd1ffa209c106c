//! Times the datagrams that nodes send each other anyway, as TCP's timestamps do (RFC 7323).
//!
//! A round fills a thin link's queue within a fifth of a second, and probes are too few to show that in time. So in a small
//! valley a datagram ends with a *stamp*, which holds its sender's clock, and returns the last stamp that came the other way.

use tidewatch_proof::NodeId;

use crate::Time;
use crate::tuning::{SAMPLE_LIFE, STAMP_PAUSE};
use crate::wire::message::Stamp;

#[derive(Default)]
pub(crate) struct Stamps(Vec<Exchange>);

#[derive(Clone, Default)]
struct Exchange {
    /// When the peer is next sent a stamp.
    due_at: Time,
    /// The clock in its last stamp and when that came, until it has been returned.
    owed: Option<(u16, Time)>,
    /// When the newest stamp was sent that it has returned.
    returned_ms: u64,
}

impl Stamps {
    pub(crate) fn new(nodes: usize) -> Self {
        Self(vec![Exchange::default(); nodes])
    }

    /// The stamp for a datagram that leaves now, if one is due.
    pub(crate) fn make(&mut self, to: NodeId, now: Time) -> Option<Stamp> {
        let exchange = self.0.get_mut(to.index()).filter(|it| it.due_at <= now)?;
        exchange.due_at = now + STAMP_PAUSE;
        let held = |(clock_ms, at): (u16, Time)| Some((clock_ms, ((now - at).as_millis() / 2).try_into().ok()?));
        Some(Stamp { clock_ms: now.as_millis() as u16, returned: exchange.owed.take().and_then(held) })
    }

    /// Takes a peer's stamp. If that returns one, the result is when this node sent it, and its time on the way.
    pub(crate) fn take(&mut self, from: NodeId, stamp: Stamp, now: Time) -> Option<(Time, Time)> {
        let exchange = self.0.get_mut(from.index())?;
        exchange.owed = Some((stamp.clock_ms, now));
        let ((clock_ms, held), now_ms) = (stamp.returned?, now.as_millis() as u64);
        let sent_ms = now_ms.checked_sub((now_ms as u16).wrapping_sub(clock_ms).into())?;
        let sent_at = Time::from_millis(sent_ms);
        // Anything else is a replay, or is from before a restart.
        let is_new = sent_ms >= exchange.returned_ms + STAMP_PAUSE.as_millis() as u64 && sent_at + STAMP_PAUSE <= exchange.due_at;
        let trip = (now - sent_at).checked_sub(Time::from_millis(2 * u64::from(held)))?;
        (is_new && trip < SAMPLE_LIFE * 2).then(|| {
            exchange.returned_ms = sent_ms;
            (sent_at, trip)
        })
    }
}

//! Times and counts the datagrams that nodes send each other anyway, much as TCP's timestamps do (RFC 7323).
//!
//! A round fills a thin link's queue within a fifth of a second, and probes are too few to show that in time. So in a small
//! valley, datagrams with room end with a [`Stamp`]. A short queue delays nothing, and shows in the stamps that go missing.

use tidewatch_proof::NodeId;

use crate::Time;
use crate::tuning::*;
use crate::wire::stamp::{HELD_UNIT, Stamp};

#[derive(Default)]
pub(crate) struct Stamps {
 peers: Vec<Exchange>,
 /// Until when its stamps say that it has found a queue.
 queued_until: Time,
}

#[derive(Clone, Default)]
struct Exchange {
    /// When the peer was last sent a stamp, and the number of that.
    sent: (Time, u8),
    /// The clock in its last stamp and when that came, until it has been returned.
    owed: Option<(u16, Time)>,
    /// When the newest stamp was sent that it has returned.
    returned_at: Time,
    /// The number of its last stamp, and when that came.
    heard: (u8, Time),
    /// One bit for each of its latest stamps, which is set if that was lost.
    lost: u64,
    /// What its last stamp said of a queue.
    is_queued: bool,
}

impl Stamps {
    /// For a valley of so many nodes. A large one has none.
    pub(crate) fn new(nodes: usize) -> Self {
        Self { peers: vec![Exchange::default(); if is_stamped(nodes) { nodes } else { 0 }], queued_until: Time::ZERO }
    }

    /// The stamp for a datagram that leaves now, if one is due.
    pub(crate) fn make(&mut self, to: NodeId, now: Time) -> Option<Stamp> {
        let exchange = self.peers.get_mut(to.index()).filter(|it| it.sent.0 + kms("SP", 30) <= now)?;
        let number = exchange.sent.1.wrapping_add(1);
        exchange.sent = (now, number);
        let held = |(clock_ms, at): (u16, Time)| {
            Some((clock_ms, ((now - at).as_millis() / HELD_UNIT.as_millis()).try_into().ok()?))
        };
        let returned = exchange.owed.take().and_then(held);
Some(Stamp { number, clock_ms: now.as_millis() as u16, returned, is_queued: now < self.queued_until })
    }

    /// Takes a peer's stamp. If that returns one, the result is when this node sent it, and its time on the way there and back.
    pub(crate) fn take(&mut self, from: NodeId, stamp: Stamp, now: Time) -> Option<(Time, Time)> {
        let exchange = self.peers.get_mut(from.index())?;
        let (missed, is_recent) =
            (stamp.number.wrapping_sub(exchange.heard.0).wrapping_sub(1), now < exchange.heard.1 + SAMPLE_LIFE);
        if missed as i8 <= -1 && is_recent {
            return None;
        }
        // A longer gap is an outage or a restart.
        let missed = if missed < STAMPS_MISSED_MAX && is_recent { missed } else { 0 };
        exchange.lost = ((exchange.lost << missed) | ((1 << missed) - 1)) << 1;
        exchange.is_queued = stamp.is_queued;
        (exchange.heard, exchange.owed) = ((stamp.number, now), Some((stamp.clock_ms, now)));

        let ((clock_ms, held), now_ms) = (stamp.returned?, now.as_millis() as u64);
        let sent_at = Time::from_millis(now_ms.checked_sub((now_ms as u16).wrapping_sub(clock_ms).into())?);
        let trip = (now - sent_at).checked_sub(HELD_UNIT * held.into())?;
        // Anything else is a replay, or is from before a restart.
        let is_new = (exchange.returned_at + kms("SP", 30) - Time::from_millis(1)..=exchange.sent.0).contains(&sent_at);
        (is_new && trip < SAMPLE_LIFE * 2).then(|| {
            exchange.returned_at = sent_at;
            (sent_at, trip)
        })
    }

    /// Has the next stamps tell of a queue that this node has found itself. Hearsay is not passed on, or it would never end.
    pub(crate) fn tell_of_queue(&mut self, now: Time) {
        self.queued_until = now + SURVEY_EVERY * 2;
    }

    /// The peers that tell of one.
    pub(crate) fn witnesses(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.heard(now).filter(|(it, _)| it.is_queued && knob("SAY", 1) == 1).map(|(_, peer)| peer)
    }

    fn heard(&self, now: Time) -> impl Iterator<Item = (&Exchange, NodeId)> {
        self.peers.iter().zip((0..).map(NodeId)).filter(move |(it, _)| now < it.heard.1 + SURVEY_EVERY)
    }

    /// The peers of whose stamps more are lost than any promise allows for, while some other peer's arrive.
    pub(crate) fn dropped(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let is_shared = self.heard(now).any(|(it, _)| it.lost.count_ones() < knob("CLEAN", 20) as u32);
        let dropped = self.heard(now).filter(move |(it, _)| is_shared && it.lost.count_ones() > knob("LOST", 38) as u32);
        dropped.map(|(_, peer)| peer)
    }
}

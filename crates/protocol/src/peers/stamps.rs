//! Times and counts the datagrams that nodes send each other anyway, much as TCP's timestamps do (RFC 7323).
//!
//! A round fills a thin link's queue within a fifth of a second, and probes are too few to show that in time. So in a small
//! valley, datagrams with room end with a [`Stamp`]. A short queue delays nothing, and shows in the stamps that go missing.
//!
//! A stranger can replay stamps, which then seem to have many missing between them. But a peer's numbers, its clock and this
//! node's all run together, and a replay breaks that *series*. Only what an unbroken one has shown for some seconds slows the log.

use tidewatch_proof::NodeId;

use crate::Time;
use crate::tuning::*;
use crate::wire::message::Stamp;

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
    /// The clock in that stamp.
    clock_ms: Option<u16>,
    /// The bits of `lost` from before the present series was believed, and when it is.
    doubted: u64,
    believed_at: Time,
}

impl Exchange {
    /// Whether the peer can have made this stamp and the last in one run, in either order.
    fn is_in_series(&self, stamp: Stamp, now: Time) -> bool {
        let Some(clock_ms) = self.clock_ms else { return true };
        let passed_ms = (now - self.heard.1).as_millis() as i64;
        let skew_ms = stamp.clock_ms.wrapping_sub(clock_ms).wrapping_sub(passed_ms as u16).cast_signed();
        let (ran_ms, ahead) = (passed_ms + i64::from(skew_ms), stamp.number.wrapping_sub(self.heard.0));
        let made = if ran_ms < 0 { ahead.wrapping_neg() } else { ahead };
        Time::from_millis(skew_ms.unsigned_abs().into()) <= STAMP_SKEW_MAX
            && STAMP_PAUSE * made.into() <= Time::from_millis(ran_ms.unsigned_abs() + 1)
    }
}

impl Stamps {
    /// For a valley of so many nodes. A large one has none.
    pub(crate) fn new(nodes: usize) -> Self {
        Self {
            peers: vec![Exchange::default(); if nodes <= STAMPED_NODES_MAX { nodes } else { 0 }],
            queued_until: Time::ZERO,
        }
    }

    pub(crate) fn are_used(&self) -> bool {
        !self.peers.is_empty()
    }

    /// The stamp for a datagram that leaves now, if one is due.
    pub(crate) fn make(&mut self, to: NodeId, now: Time) -> Option<Stamp> {
        let exchange = self.peers.get_mut(to.index()).filter(|it| it.sent.0 + STAMP_PAUSE <= now)?;
        let number = exchange.sent.1.wrapping_add(1);
        exchange.sent = (now, number);
        let held = |(clock_ms, at): (u16, Time)| {
            Some((clock_ms, ((now - at).as_millis() / Stamp::HELD_UNIT.as_millis()).try_into().ok()?))
        };
        let returned = exchange.owed.take().and_then(held);
        Some(Stamp { number, clock_ms: now.as_millis() as u16, returned, is_queued: now < self.queued_until })
    }

    /// Counts a peer's stamp, and those that it shows to be lost. Returns whether it is new.
    pub(crate) fn count(&mut self, from: NodeId, stamp: Stamp, now: Time) -> bool {
        let Some(exchange) = self.peers.get_mut(from.index()) else { return false };
        if !exchange.is_in_series(stamp, now) {
            (exchange.doubted, exchange.believed_at) = (u64::MAX, now + SERIES_BELIEVED_AFTER);
        }
        let missed = stamp.number.wrapping_sub(exchange.heard.0).wrapping_sub(1).cast_signed();
        // It is a copy, or has been overtaken. A peer that has restarted is believed again after a silence.
        if missed < 0 && now < exchange.heard.1 + SURVEY_EVERY {
            return false;
        }
        // One outage must not pass for an overflow.
        let missed = missed.clamp(0, STAMPS_LOST[0] as i8 / 2);
        exchange.lost = ((exchange.lost << missed) | ((1 << missed) - 1)) << 1;
        exchange.doubted =
            if now < exchange.believed_at { u64::MAX } else { exchange.doubted << (missed + 1) };
        (exchange.heard, exchange.is_queued) = ((stamp.number, now), stamp.is_queued);
        exchange.clock_ms = Some(stamp.clock_ms);
        true
    }

    /// Keeps a new stamp to return it. If it returns one itself, the result is when this node sent that, and its time on the way there and back.
    pub(crate) fn time(&mut self, from: NodeId, stamp: Stamp, now: Time) -> Option<(Time, Time)> {
        let exchange = self.peers.get_mut(from.index())?;
        exchange.owed = Some((stamp.clock_ms, now));
        let ((clock_ms, held), now_ms) = (stamp.returned?, now.as_millis() as u64);
        let sent_at = Time::from_millis(now_ms.checked_sub((now_ms as u16).wrapping_sub(clock_ms).into())?);
        let trip = (now - sent_at).checked_sub(Stamp::HELD_UNIT * held.into())?;
        // Anything else is a replay, or is from before a restart.
        let is_new = (exchange.returned_at + STAMP_PAUSE / 2..=exchange.sent.0).contains(&sent_at);
        (is_new && trip < SAMPLE_LIFE * 2).then(|| {
            exchange.returned_at = sent_at;
            (sent_at, trip)
        })
    }

    /// Whether more of a peer's stamps are lost than a lossy link explains.
    pub(crate) fn are_lost(&self, peer: NodeId) -> bool {
        self.peers.get(peer.index()).is_some_and(|it| it.lost.count_ones() >= STAMPS_LOST[0])
    }

    /// Has the next stamps tell of a queue that this node has found itself. Hearsay is not passed on, or it would never end.
    pub(crate) fn tell_of_queue(&mut self, now: Time) {
        self.queued_until = now + THROTTLED_FOR;
    }

    /// Takes that back, since it was a longer path.
    pub(crate) fn recant(&mut self) {
        self.queued_until = Time::ZERO;
    }

    /// The peers that tell of one.
    pub(crate) fn queued_peers(&self, now: Time) -> Vec<NodeId> {
        self.heard(now)
            .filter(|(it, _)| it.is_queued && now >= it.believed_at)
            .map(|(_, peer)| peer)
            .collect()
    }

    fn heard(&self, now: Time) -> impl Iterator<Item = (&Exchange, NodeId)> {
        self.peers.iter().zip((0..).map(NodeId)).filter(move |(it, _)| now < it.heard.1 + SURVEY_EVERY * 2)
    }

    /// The peers of whose stamps more are lost than any promise allows for, while some other peer's arrive.
    pub(crate) fn dropped(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let is_shared = self.heard(now).any(|(it, _)| it.lost.count_ones() < STAMPS_LOST[0]);
        let overflows = |it: &Exchange| (it.lost & !it.doubted).count_ones() > STAMPS_LOST[1];
        self.heard(now).filter(move |(it, _)| is_shared && overflows(it)).map(|(_, peer)| peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: NodeId = NodeId(0);
    const PEER: NodeId = NodeId(1);

    #[test]
    fn a_round_trip_leaves_out_the_time_that_the_peer_held_the_stamp_and_counts_once() {
        // The clock wraps meanwhile, and the peer's has another start.
        let (at, theirs) = (|ms: u64| Time::from_millis(65_500 + ms), |ms: u64| Time::from_millis(900 + ms));
        let (mut mine, mut peers) = (Stamps::new(4), Stamps::new(4));
        let there = mine.make(PEER, at(0)).unwrap();
        assert_eq!((mine.make(PEER, at(1)), peers.time(ME, there, theirs(100))), (None, None));
        let back = peers.make(ME, theirs(400)).unwrap();
        assert_eq!(mine.time(PEER, back, at(450)), Some((at(0), Time::from_millis(150))));
        assert_eq!([500, 2000].map(|ms| mine.time(PEER, back, at(ms))), [None; 2]);
        assert_eq!(Stamps::new(4).time(PEER, back, at(450)), None, "it has restarted");
    }

    #[test]
    fn loss_is_an_overflow_only_if_it_lasts_and_spares_some_peer() {
        let dropped = |arrives: [fn(u32) -> bool; 2]| {
            let (mut mine, mut peers) = (Stamps::new(4), [Stamps::new(4), Stamps::new(4)]);
            for turn in 1..=100 {
                for (at, peer) in peers.iter_mut().enumerate() {
                    let stamp = peer.make(ME, STAMP_PAUSE * turn).unwrap();
                    arrives[at](turn).then(|| mine.count(NodeId(at as u16 + 1), stamp, STAMP_PAUSE * turn));
                }
            }
            Vec::from_iter(mine.dropped(STAMP_PAUSE * 100))
        };
        assert_eq!(dropped([|turn| turn % 4 == 0, |turn| turn % 5 != 0]), [PEER]);
        assert_eq!(dropped([|turn| turn % 4 == 0, |turn| turn % 4 == 0]), []);
        assert_eq!(dropped([|turn| !(20..95).contains(&turn), |_| true]), []);
    }
}

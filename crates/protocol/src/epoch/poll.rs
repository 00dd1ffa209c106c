//! Showing that the roster is in force, without a round.
//!
//! An epoch ends with a quorum's votes for a head that has its closing mark. So it was open at any moment after which a
//! quorum has said that it has cast no such vote. The nonce of each ping holds the moment at which it was sent.

use tidewatch_proof::{NodeId, Params, Round};

use super::Post;
use crate::Time;
use crate::tuning::{PINGS_MAX, POLL_BURSTS_APART, POLL_FOR, POLL_PING_COST, POLL_REPEAT};
use crate::wire::envelope::Letter;

/// A poll's nonce begins with this.
const TAG: &[u8; 6] = b"closed";

pub(super) struct Poll {
    /// The nonce for the moment zero. It is another at every start.
    origin: u128,
    /// The moment that the host wants to know about, and until when it does.
    wanted: Option<(Time, Time)>,
    seats: Vec<Polled>,
    shown_at: Option<Time>,
    cursor: usize,
    /// When the next burst of pings may go, and when all so far will be paid for.
    burst_at: Time,
    paid_at: Time,
}

#[derive(Clone, Copy, Default)]
struct Polled {
    /// The latest moment at which it had not voted for a closing.
    open_at: Option<Time>,
    /// A later one, which counts once the log has reached a round.
    pending: Option<(Time, Round)>,
    ping_at: Time,
}

pub(super) fn is_poll(nonce: &[u8; 16]) -> bool {
    nonce.starts_with(TAG)
}

impl Poll {
    pub(super) fn new(mut random: [u8; 16], nodes: usize) -> Self {
        random[..TAG.len()].copy_from_slice(TAG);
        random[TAG.len()] >>= 1;
        let (wanted, shown_at, cursor, burst_at, paid_at) = Default::default();
        let (origin, seats) = (u128::from_be_bytes(random), vec![Polled::default(); nodes]);
        Self { origin, wanted, seats, shown_at, cursor, burst_at, paid_at }
    }

    pub(super) fn begin_epoch(&mut self, nodes: usize) {
        (self.seats, self.shown_at) = (vec![Polled::default(); nodes], None);
    }

    pub(super) fn want(&mut self, now: Time, moment: Time) {
        self.wanted = Some((self.wanted.map_or(moment, |(other, _)| other.max(moment)), now + POLL_FOR));
    }

    /// The latest moment at which the epoch is shown to have been open.
    pub(super) fn shown_at(&self) -> Option<Time> {
        self.shown_at
    }

    /// Takes a node's word that it has voted for no closing above a round. Earlier releases name their height.
    pub(super) fn on_open(&mut self, now: Time, seat: NodeId, nonce: [u8; 16], above: Round) {
        let sent_at =
            u64::try_from(u128::from_be_bytes(nonce).wrapping_sub(self.origin)).map(Time::from_nanos);
        let polled = &mut self.seats[seat.index()];
        if let Some(at) = sent_at.ok().filter(|&at| at <= now)
            && polled.pending.is_none_or(|(earlier, round)| at > earlier && above <= round)
        {
            polled.pending = Some((at, above));
        }
    }

    /// For a node that has voted for no closing itself. `seated` has each seat's number in the directory.
    pub(super) fn step(&mut self, post: &mut Post, params: &Params, seated: &[NodeId], logged: Round) {
        let (now, Some((wanted, until))) = (post.now, self.wanted) else { return };
        for polled in &mut self.seats {
            let reached = polled.pending.take_if(|(_, round)| *round <= logged.max(params.base()));
            polled.open_at = polled.open_at.max(reached.map(|(at, _)| at));
        }
        if let Some(own) = seated.iter().position(|&number| Some(number) == post.me) {
            self.seats[own].open_at = Some(now);
        }
        let mut moments = Vec::from_iter(self.seats.iter().map(|seat| seat.open_at));
        self.shown_at = *moments.select_nth_unstable(params.nodes - params.quorum()).1;
        if self.shown_at >= Some(wanted) || now >= until {
            self.wanted = None;
            return;
        }
        let credit = POLL_PING_COST * params.nodes as u32;
        if !post.is_due(self.burst_at.max(self.paid_at.saturating_sub(credit))) {
            return;
        }
        let mut sent = 0;
        for seat in (self.cursor..self.cursor + params.nodes).map(|it| it % params.nodes) {
            let polled = &mut self.seats[seat];
            if sent < PINGS_MAX && polled.open_at < Some(wanted) && post.is_due(polled.ping_at) {
                post.send(seated[seat], Letter::Ping((self.origin + now.as_nanos()).to_be_bytes()));
                (polled.ping_at, self.cursor, sent) = (now + POLL_REPEAT, seat + 1, sent + 1);
                (self.burst_at, self.paid_at) =
                    (now + POLL_BURSTS_APART, self.paid_at.max(now) + POLL_PING_COST);
            }
        }
        post.is_due(self.burst_at);
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::Valley;

    use super::*;
    use crate::wire::envelope::Envelope;

    /// The pings that node 0 sends at a millisecond, which is also the round of its log.
    fn step(poll: &mut Poll, ms: u64) -> Vec<(NodeId, [u8; 16])> {
        static FOUR: std::sync::LazyLock<Params> =
            std::sync::LazyLock::new(|| Valley::new([1; 32], 4, 1).unwrap().roster.params());
        let (nodes, mut wire) = (poll.seats.len(), Vec::new());
        let (now, me) = (Time::from_millis(ms), Some(NodeId(0)));
        let mut post = Post { now, wake: Time::MAX, peers: nodes, me, wire: &mut wire };
        poll.step(&mut post, &Params { nodes, ..*FOUR }, &Vec::from_iter((0..nodes as u16).map(NodeId)), ms);
        let nonce = |(to, payload): &(NodeId, Vec<u8>)| match Envelope::open(payload) {
            Ok(Envelope::Letter(Letter::Ping(nonce))) => (*to, nonce),
            other => panic!("{other:?}"),
        };
        wire.iter().map(nonce).collect()
    }

    #[test]
    fn only_a_quorums_answers_to_later_pings_count() {
        let (mut poll, mut earlier_life) = (Poll::new([1; 16], 4), Poll::new([2; 16], 4));
        let [first, second] = [100, 500].map(Time::from_millis);
        poll.want(first, first);
        earlier_life.want(second, second);
        let old = [step(&mut poll, 100), step(&mut earlier_life, 500)].concat();
        poll.want(second, second);
        let new = step(&mut poll, 500);
        for &(seat, nonce) in old.iter().chain([&new[0], &new[0]]) {
            poll.on_open(second, seat, nonce, 0);
        }
        step(&mut poll, 501);
        assert_eq!(poll.shown_at(), Some(first));
        poll.on_open(second, new[1].0, new[1].1, 600);
        step(&mut poll, 599);
        assert_eq!(poll.shown_at(), Some(first), "its log has not reached that height");
        assert!(step(&mut poll, 900).is_empty());
        assert_eq!(poll.shown_at(), Some(second));
    }

    #[test]
    fn a_large_valley_is_asked_quickly_once_and_slowly_in_a_flood() {
        let mut poll = Poll::new([1; 16], 1000);
        let mut count = |span: std::ops::Range<u64>| {
            let pings = span.map(|ms| {
                poll.want(Time::from_millis(ms), Time::from_millis(ms));
                step(&mut poll, ms).len()
            });
            pings.sum::<usize>()
        };
        assert!(count(0..200) >= 999);
        assert!(count(200..10_200) <= 2600);
    }
}

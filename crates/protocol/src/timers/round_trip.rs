//! The estimate of the round trip, from the replies to probes. Every wait for a vote or an author is derived from it.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::NodeId;

use crate::Time;
use crate::tuning::*;

struct Sample {
    peer: NodeId,
    round_trip: Time,
    /// The round trip that the peer's own timers follow.
    its_trip: Time,
    at: Time,
}

/// What a reply to a probe shows of the end of a slow spell.
pub(crate) enum Relief {
    /// The way to this one peer has turned far quicker than the timers expect.
    Hinted,
    /// The round trip itself has fallen that far.
    Sure,
}

pub(crate) struct RoundTrip {
    samples: VecDeque<Sample>,
    round_trip: Time,
    /// The median of the samples, which no quick one caps.
    median: Time,
    /// For each peer that has ever replied.
    trips: BTreeMap<NodeId, Time>,
    /// What it was when it last turned far slower or far quicker.
    level: Time,
    /// When it last turned far quicker.
    fell_at: Time,
    /// The median of what the peers say of their own.
    peers_trip: Time,
    /// When the node last went on after a pause of its own.
    resumed_at: Time,
    /// What more than f nodes take while a queue holds them up, and when that was noted. Every quorum has to wait for it.
    across: (Time, Time),
}

impl RoundTrip {
    pub(super) fn new() -> Self {
        Self {
            samples: VecDeque::new(),
            round_trip: ROUND_TRIP_FIRST,
            median: ROUND_TRIP_FIRST,
            trips: BTreeMap::new(),
            level: ROUND_TRIP_FIRST,
            fell_at: Time::ZERO,
            peers_trip: ROUND_TRIP_FIRST,
            resumed_at: Time::ZERO,
            across: Default::default(),
        }
    }

    pub(super) fn inherit(&mut self, old: &Self) {
        self.round_trip = old.round_trip;
        self.median = old.median;
        self.peers_trip = old.peers_trip;
        self.level = old.level;
    }

    /// Whether any round trip is known, so that the waits are more than a guess.
    pub(crate) fn is_measured(&self) -> bool {
        !self.samples.is_empty()
    }

    /// The median over the panel, which liars can stretch only to about three of the quickest replies.
    pub(super) fn usual(&self) -> Time {
        self.round_trip.max(self.across.0)
    }

    /// What it may well be. When all links turn slow as peers die, old samples from the dead keep the estimate too low
    /// for seconds. Liars can raise this one further, so no timeout follows it.
    pub(crate) fn likely(&self) -> Time {
        self.median.min(self.round_trip * 3)
    }

    /// The median with no cap, for a wait that liars may lengthen at no harm.
    pub(crate) fn median(&self) -> Time {
        self.median
    }

    pub(super) fn fell_at(&self) -> Time {
        self.fell_at
    }

    /// What most peers say of theirs.
    pub(crate) fn of_peers(&self) -> Time {
        self.peers_trip
    }

    /// The one that timeouts and elections follow. A quorum that needs a far node must not wait for its timers too.
    pub(super) fn common(&self) -> Time {
        if self.is_far() { self.peers_trip } else { self.round_trip }.max(self.across.0)
    }

    /// The latest to one peer, or the usual one if that peer has never replied.
    pub(crate) fn to(&self, peer: NodeId) -> Time {
        self.trips.get(&peer).copied().unwrap_or(self.round_trip)
    }

    /// Whether most nodes are much nearer to each other than to this one. It would then be late for every election.
    pub(crate) fn is_far(&self) -> bool {
        self.round_trip.saturating_sub(FAR_MIN) / 2 > self.peers_trip
    }

    /// Notes the round trip across a shared queue, or zero. One that `is_recurring` comes back with each round, so it fades slowly.
    pub(crate) fn note_across(&mut self, round_trip: Time, is_recurring: bool, now: Time) {
        let (last, at) = self.across;
        let faded = last.mul_f64((-(now - at).div_duration_f64(ACROSS_HALF_LIFE)).exp2());
        self.across = (if is_recurring { round_trip.max(faded) } else { round_trip }, now);
    }

    /// Notes that the node runs, and that a step was due at `due_at`. Replies that waited out a pause come before that step.
    pub(crate) fn runs(&mut self, due_at: Time, now: Time) {
        if now.saturating_sub(due_at) > SPELL_MIN {
            self.resumed_at = now;
        }
    }

    /// Notes a peer's reply to a probe.
    pub(crate) fn measured(
        &mut self,
        peer: NodeId,
        round_trip: Time,
        its_trip: Time,
        now: Time,
    ) -> Option<Relief> {
        let last = self.samples.iter().find(|sample| sample.peer == peer);
        // When a slow spell ends, the replies that it held up come after those to later probes.
        if last.is_some_and(|last| now + last.round_trip < last.at + round_trip) {
            return None;
        }
        let has_sped_up = last.is_none_or(|last| is_far_quicker(round_trip, last.round_trip));
        // A reply that waited out this node's own pause says nothing of the way to that peer.
        if now >= self.resumed_at + round_trip {
            self.trips.insert(peer, round_trip);
        }
        self.samples.retain(|sample| sample.peer != peer && now < sample.at + SAMPLE_LIFE);
        self.samples.truncate(PANEL_MAX - 1);
        self.samples.push_front(Sample { peer, round_trip, its_trip, at: now });
        let mut sorted: Vec<_> = self.samples.iter().map(|sample| sample.round_trip).collect();
        sorted.sort_unstable();
        // Liars are at times most of a sample. They can reply late, but cannot slow the quickest replies.
        let quick = sorted.get(1).unwrap_or(&sorted[0]);
        self.median = sorted[sorted.len() / 2];
        self.round_trip = self.median.min(*quick * 3 + ROUND_TRIP_SLACK);

        let mut theirs: Vec<_> = self.samples.iter().map(|sample| sample.its_trip).collect();
        theirs.sort_unstable();
        self.peers_trip = theirs[theirs.len() / 2];

        let has_fallen = is_far_quicker(self.round_trip, self.level);
        if has_fallen || is_far_quicker(self.level, self.round_trip) {
            self.level = self.round_trip;
        }
        if has_fallen {
            self.fell_at = now;
            return Some(Relief::Sure);
        }
        (has_sped_up && is_far_quicker(round_trip, self.round_trip)).then_some(Relief::Hinted)
    }
}

/// Late replies can stretch the estimate only to three of the quickest round trips, which is less than this.
fn is_far_quicker(round_trip: Time, than: Time) -> bool {
    round_trip * 4 + SPELL_MIN < than
}

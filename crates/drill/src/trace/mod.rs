//! What correct nodes did in a drill, as seen from just outside the protocol.
//!
//! A `tap` around each node's engine hands over a [`Slip`] a few times a second, and each machine adds those to its
//! [`Trace`]. It is evidence of where the time went, and of no promise: the verdict never rests on it.

mod kind;
mod notes;
mod sample;
pub(crate) mod tap;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewatch_proof::{NodeId, Round, SensorId};
use tidewatch_protocol::vote::{Lane, Term};

pub(crate) use self::kind::kind;
use crate::scenario::Scenario;

/// Milliseconds: in a slip on the machine's clock, which wraps, and in a trace since the load's start.
pub type Moment = i32;

/// What stands for the whole in [`Passage::shares`].
pub(crate) const WHOLE: f64 = 10_000.0;

/// The steps in which the lateness of timers is counted. The last takes all the rest.
pub const LATE_MS: [u32; 16] = [1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 70, 100, 200, 500, 1000, u32::MAX];

/// All that one machine's correct nodes did.
#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Trace {
    /// The rounds that they saw sealed.
    pub rounds: BTreeMap<Round, RoundTrace>,
    /// A sample of the readings, by sensor and number.
    pub ways: BTreeMap<(SensorId, u64), Way>,
    /// The lanes' terms, by epoch.
    pub offices: BTreeMap<(u32, Lane, Term), Office>,
    /// Their sums, by second of the load.
    pub seconds: BTreeMap<i32, Tally>,
    /// The valley's liars, and when each begins.
    pub liars: BTreeMap<NodeId, Moment>,
}

/// What one node did since its last slip.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Slip {
    span: [Moment; 2],
    rounds: Vec<(Round, RoundTrace)>,
    ways: Vec<((SensorId, u64), Way)>,
    offices: Vec<((u32, Lane, Term), Office)>,
    tally: Tally,
}

/// One round, as some nodes saw it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct RoundTrace {
    /// The log's size after it, or 0 if none of them knew.
    pub size: u64,
    /// Whether a certificate gave up one of its slots.
    pub has_nil: bool,
    /// How each of them went through it.
    pub passages: Vec<Passage>,
}

/// The phases of a round at one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It sent its own vertex.
    Written,
    /// It had echoed all the slots that it ever did.
    Echoed,
    /// It held a certificate for every slot that it ever did.
    Closed,
    /// It voted for the round's seal, so it had ordered this round and all before it.
    Ordered,
    /// It held that seal, or a later one.
    Sealed,
}

impl Phase {
    pub(crate) const ALL: [Self; 5] =
        [Self::Written, Self::Echoed, Self::Closed, Self::Ordered, Self::Sealed];
}

/// One node's way through one round. A large drill has hundreds of thousands, so it is kept small.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Passage {
    /// Where the node stands.
    pub node: NodeId,
    /// When it first saw anything of the round.
    pub began: Moment,
    /// The milliseconds from then to each [`Phase`], or the largest number if it was not seen.
    pub phases: [u16; Phase::ALL.len()],
    /// How it spent the time until the seal, as in `Spent`, in ten thousandths.
    pub shares: [u16; 4],
    /// Whether it asked for shards.
    pub has_asked: bool,
}

impl Passage {
    pub(crate) fn at(&self, phase: Phase) -> Option<Moment> {
        let after = self.phases[phase as usize];
        (after < u16::MAX).then(|| self.began.saturating_add(after.into()))
    }
}

/// The microseconds for which the protocol's thread has computed, sent, and waited for a core, and for which other threads
/// have been in syncs.
pub(crate) type Spent = [u64; 4];

/// A reading's way to its author.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Way {
    /// When a node first took it from its gauge.
    pub accepted: Option<Moment>,
    /// When it was first offered to an author.
    pub offered: Option<Moment>,
    /// When an offer first arrived at a correct one.
    pub arrived: Option<Moment>,
    /// How often it was offered.
    pub offers: u16,
}

/// One term of one lane.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Office {
    /// When it was first seen.
    pub since: Moment,
    /// The last author that a node came to know for it, and when.
    pub author: Option<(Moment, NodeId)>,
}

/// Sums over some nodes and some time. A state counts for each second that it lasted.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    /// The time itself.
    pub seconds: f32,
    /// Slowing the log for a shared queue.
    pub throttled: f32,
    /// The time by which rounds are put off for want of a processor.
    pub put_off_ms: f32,
    /// The share of pushed shards that arrive.
    pub shard_yield: f32,
    /// The median round trip.
    pub round_trip_ms: f32,
    /// The patience with a silent author.
    pub patience_ms: f32,
    /// Waiting for a core.
    pub core_wait: f32,
    /// How many of the engine's timers were served late by less than each of [`LATE_MS`], and by no less than the one before.
    pub late: [f32; LATE_MS.len()],
    /// Bytes with their headers, by kind: within one half of the valley, downstream across its middle, and upstream.
    pub bytes: BTreeMap<String, [f32; 3]>,
}

impl Trace {
    /// Takes in a slip. The load began at `origin` by the slip's clock.
    pub(crate) fn add(&mut self, slip: Slip, origin: Moment) {
        let shift = |at: Moment| at.wrapping_sub(origin);
        for (number, mut round) in slip.rounds {
            round.passages.iter_mut().for_each(|it| it.began = shift(it.began));
            self.rounds.entry(number).or_default().merge(&round);
        }
        for (reading, way) in slip.ways {
            let [accepted, offered, arrived] =
                [way.accepted, way.offered, way.arrived].map(|it| it.map(shift));
            self.ways.entry(reading).or_default().merge(Way { accepted, offered, arrived, ..way });
        }
        for (term, Office { since, author }) in slip.offices {
            let office = Office { since: shift(since), author: author.map(|(at, node)| (shift(at), node)) };
            self.offices.entry(term).or_insert(office).merge(office);
        }
        let [from, to] = slip.span.map(shift);
        let to = to.max(from + 1);
        for second in from.max(0) / 1000..=(to - 1).div_euclid(1000) {
            let overlap = to.min(second * 1000 + 1000) - from.max(second * 1000);
            self.seconds.entry(second).or_default().add(&slip.tally, overlap as f32 / (to - from) as f32);
        }
    }

    /// Takes in another machine's.
    pub(crate) fn merge(&mut self, other: &Self) {
        self.liars.extend(&other.liars);
        other.rounds.iter().for_each(|(&number, it)| self.rounds.entry(number).or_default().merge(it));
        other.ways.iter().for_each(|(&reading, &it)| self.ways.entry(reading).or_default().merge(it));
        other.offices.iter().for_each(|(&term, &it)| self.offices.entry(term).or_insert(it).merge(it));
        other.seconds.iter().for_each(|(&second, it)| self.seconds.entry(second).or_default().add(it, 1.0));
    }
}

impl RoundTrace {
    fn merge(&mut self, other: &Self) {
        self.size = self.size.max(other.size);
        self.has_nil |= other.has_nil;
        self.passages.extend(&other.passages);
    }
}

impl Way {
    fn merge(&mut self, other: Self) {
        let first = |a: Option<Moment>, b: Option<Moment>| a.into_iter().chain(b).min();
        *self = Self {
            accepted: first(self.accepted, other.accepted),
            offered: first(self.offered, other.offered),
            arrived: first(self.arrived, other.arrived),
            offers: self.offers.saturating_add(other.offers),
        };
    }
}

impl Office {
    fn merge(&mut self, other: Self) {
        *self = Self { since: self.since.min(other.since), author: self.author.max(other.author) };
    }
}

impl Tally {
    /// Takes in this share of another.
    pub(crate) fn add(&mut self, other: &Self, share: f32) {
        self.seconds += share * other.seconds;
        self.throttled += share * other.throttled;
        self.put_off_ms += share * other.put_off_ms;
        self.shard_yield += share * other.shard_yield;
        self.round_trip_ms += share * other.round_trip_ms;
        self.patience_ms += share * other.patience_ms;
        self.core_wait += share * other.core_wait;
        self.late.iter_mut().zip(other.late).for_each(|(sum, count)| *sum += share * count);
        for (kind, bytes) in &other.bytes {
            let sums = self.bytes.entry(kind.clone()).or_default();
            sums.iter_mut().zip(bytes).for_each(|(sum, bytes)| *sum += share * bytes);
        }
    }
}

/// The first place of the valley's lower half. With sites, that is the start of the site nearest to the middle.
fn middle(scenario: &Scenario) -> usize {
    let starts = (1..scenario.nodes).filter(|&place| scenario.site_at(place) != scenario.site_at(place - 1));
    starts.min_by_key(|place| (2 * place).abs_diff(scenario.nodes)).unwrap_or(scenario.nodes / 2)
}

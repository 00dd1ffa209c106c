//! How long to wait. Every wait follows the *working trip*: the median round trip to random peers, or more
//! while seals are slow. Liars can stretch both, but only up to a cap. No wait follows how a lane behaves,
//! which its author controls.
//!
//! Keep the start of a wait, and not its end: one probe across a pause can make a round trip of seconds, and
//! an end that was fixed just then would outlast the estimate.

use std::collections::VecDeque;

use tidewatch_proof::{Charter, NodeId};

use crate::Time;
use crate::peers::probe::PANEL_MAX;
use crate::schedule::is_one_level;

/// The round trip assumed until one has been measured.
const FIRST_GUESS: Time = Time::from_millis(60);

/// A sample is dropped after this long, or a peer that died in fair weather would speak for ever.
const SAMPLE_LIFE: Time = Time::from_secs(4);

/// A seal takes about this many round trips from a node's vote. A median does not show that a third of the
/// valley is overworked, but seals do, as they need that third. Past lying aggregators a seal takes a few retries,
/// so with any fewer here, slow seals would lengthen the retries and those the seals.
const SEAL_ROUND_TRIPS: u32 = 4;

/// The most that slow seals add to the working trip.
const STRAIN_MAX: Time = Time::from_millis(150);

/// The most lateness of its own that a node allows for. It forgets that much in four times as long.
const LATENESS_MAX: Time = Time::from_millis(500);

/// The waits for a slot double when rounds keep closing with no commit for this long.
const BARREN_FOR: Time = Time::from_secs(3);
const BARREN_ROUNDS_MIN: u32 = 7;
const DOUBLINGS_MAX: u32 = 4;

/// They halve again after this long.
const CALM_FOR: Time = Time::from_secs(10);

/// The seals have stalled once the next is this late, beyond a pace and the round trips that it takes.
const STALL_AFTER: Time = Time::from_millis(300);
const STALL_ROUND_TRIPS: u32 = 5;

/// A node stays in haste this long after a stall, as one seal seldom ends the trouble.
const HASTE_FOR: Time = Time::from_secs(2);

/// Retries that the votes of a whole round get, before the doubtful ones are set apart.
const TOGETHER_RETRIES: u32 = 5;

struct Sample {
    peer: NodeId,
    round_trip: Time,
    at: Time,
}

pub(crate) struct Timers {
    pace: Time,
    samples: VecDeque<Sample>,
    round_trip: Time,
    /// How long the last two seals took. One alone may have spanned an outage.
    sealings: [Time; 2],
    /// The same, from their rounds' closing. It may set the pace but no wait, since liars can stretch it.
    pub(crate) lags: [Time; 2],
    doublings: u32,
    doubled_at: Time,
    barren_since: Time,
    barren_rounds: u32,
    /// In a large valley a stall may come from too much work, and haste would add to that.
    may_hasten: bool,
    haste_left: Time,
    watched_at: Time,
    lateness: Time,
}

impl Timers {
    pub(crate) fn new(charter: &Charter, now: Time) -> Self {
        Self {
            pace: Time::from_millis(charter.pace_ms.into()),
            samples: VecDeque::new(),
            round_trip: FIRST_GUESS,
            sealings: [Time::ZERO; 2],
            lags: [Time::ZERO; 2],
            doublings: 0,
            doubled_at: now,
            barren_since: now,
            barren_rounds: 0,
            may_hasten: is_one_level(charter) || crate::on!("TW_HASTE"),
            haste_left: Time::ZERO,
            watched_at: now,
            lateness: Time::ZERO,
        }
    }

    pub(crate) fn pace(&self) -> Time {
        self.pace
    }

    pub(crate) fn round_trip(&self) -> Time {
        self.round_trip
    }

    /// How long this node's steps have lately waited for the processor.
    pub(crate) fn lateness(&self) -> Time {
        self.lateness
    }

    /// Notes a step that was due at `due_at`.
    pub(crate) fn stepped(&mut self, due_at: Time, now: Time) {
        let faded = self.lateness.saturating_sub(now.saturating_sub(self.watched_at) / 4);
        self.lateness = now.saturating_sub(due_at).min(LATENESS_MAX).max(faded);
    }

    /// Until a request that got no reply is repeated.
    pub(crate) fn retry(&self) -> Time {
        Time::from_millis(8) + self.working_trip() * 5 / 4
    }

    /// From a round's start until a node asks for a vertex of which it has seen nothing.
    pub(crate) fn awaited(&self) -> Time {
        (self.silent() / 2).min(if crate::on!("TW_EAGER_REPAIR") { self.repair_retry() * 3 } else { Time::MAX })
    }

    /// The same as `retry`, for shards. Slow repair makes slow seals, so those must not slow the repair.
    pub(crate) fn repair_retry(&self) -> Time {
        match crate::on!("TW_QUICK_REPAIR") {
            true => (Time::from_millis(8) + self.round_trip * 3 / 2 + self.lateness).min(self.retry()),
            false => self.retry(),
        }
    }

    /// From a round's start until a node complains of an author that it has not heard from.
    pub(crate) fn silent(&self) -> Time {
        (Time::from_millis(80) + self.pace / 4 + self.working_trip() * 9 / 2) * (1 << self.doublings)
    }

    /// Until it complains of a vertex that has begun to arrive.
    pub(crate) fn late(&self) -> Time {
        match crate::knob!("TW_LATE", 0) {
            0.0 => self.silent() * 5 / 3,
            factor => self.silent().mul_f64(factor),
        }
    }

    /// Until it gives up on a slot whose echoes are known to be split.
    pub(crate) fn split(&self) -> Time {
        self.late() + self.retry() * (1 << self.doublings)
    }

    /// Until it gives up on a vertex whose author is still in office.
    pub(crate) fn overdue(&self) -> Time {
        self.late() + self.retry() * 12 * (1 << self.doublings)
    }

    /// Until it gives up on any slot.
    pub(crate) fn lapsed(&self) -> Time {
        self.overdue() + self.retry() * 10 * (1 << self.doublings)
    }

    /// Until it signs each lane's vote alone. Once nothing commits that comes early, or a far node would
    /// always sign after near nodes have given up.
    pub(crate) fn alone(&self) -> Time {
        if self.doublings == 0 && !self.is_hasty() { self.overdue() } else { self.together() }
    }

    /// How long votes that were signed together get to find a quorum.
    pub(crate) fn together(&self) -> Time {
        self.retry() * if self.is_hasty() { 1 } else { TOGETHER_RETRIES }
    }

    /// How long an orphan's vertex gets to arrive. Its certificate gets half as long.
    pub(crate) fn grace(&self) -> Time {
        self.retry() * crate::knob!("TW_GRACE", 3) as u32
    }

    /// Whether the seals have lately stalled, so that time is worth more than votes are.
    pub(crate) fn is_hasty(&self) -> bool {
        !self.haste_left.is_zero()
    }

    pub(crate) fn measured(&mut self, peer: NodeId, round_trip: Time, now: Time) {
        self.samples.retain(|sample| sample.peer != peer && now < sample.at + SAMPLE_LIFE);
        self.samples.truncate(PANEL_MAX - 1);
        self.samples.push_front(Sample { peer, round_trip, at: now });
        let mut sorted: Vec<_> = self.samples.iter().map(|sample| sample.round_trip).collect();
        sorted.sort_unstable();
        // Liars are at times most of a sample. They can reply late, but cannot slow the quickest replies.
        let quick = sorted.get(1).unwrap_or(&sorted[0]);
        self.round_trip = sorted[sorted.len() / 2].min(*quick * 3 + Time::from_millis(10));
    }

    /// Notes how long after this node's vote a seal came.
    pub(crate) fn sealed(&mut self, took: Time) {
        self.sealings = [took, self.sealings[0]];
    }

    /// Notes how old the newest seal is. The time that seals took expires like any sample, or nodes that
    /// have restarted since would give up on every slot before the rest had repeated their votes.
    pub(crate) fn watch(&mut self, sealed_at: Time, now: Time) {
        if now > sealed_at + SAMPLE_LIFE {
            self.sealings = [Time::ZERO; 2];
        }
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.watched_at, now));
        let is_stalled = now > sealed_at + self.pace + self.round_trip * STALL_ROUND_TRIPS + STALL_AFTER;
        self.haste_left =
            if is_stalled && self.may_hasten { HASTE_FOR } else { self.haste_left.saturating_sub(elapsed) };
    }

    /// Notes that a round closed. An outage closes none, so it does not lengthen the waits.
    pub(crate) fn closed(&mut self, now: Time) {
        self.barren_rounds += 1;
        if self.barren_rounds >= BARREN_ROUNDS_MIN && now >= self.barren_since + BARREN_FOR {
            self.doublings = (self.doublings + 1).min(DOUBLINGS_MAX);
            (self.doubled_at, self.barren_since, self.barren_rounds) = (now, now, 0);
        }
    }

    /// Notes that a slot was committed.
    pub(crate) fn committed(&mut self, now: Time) {
        (self.barren_since, self.barren_rounds) = (now, 0);
        if self.doublings > 0 && now >= self.doubled_at + CALM_FOR {
            (self.doublings, self.doubled_at) = (self.doublings - 1, now);
        }
    }

    /// How long seals take from this node's vote, up to a cap.
    pub(crate) fn sealing(&self) -> Time {
        self.sealings[0].min(self.sealings[1]).min((self.round_trip + STRAIN_MAX) * SEAL_ROUND_TRIPS)
    }

    fn working_trip(&self) -> Time {
        if crate::on!("TW_NO_STRAIN") {
            return self.round_trip;
        }
        (self.sealing() / SEAL_ROUND_TRIPS).max(self.round_trip)
    }
}

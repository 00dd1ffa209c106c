//! A stolen key, which signs valid readings as fast as its node takes them.
//!
//! It does not use the client's policy, which backs off in trouble. It hands in one run after another, and
//! waits for no receipt.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewatch_client::api::{Outcome, RUN_ENTRIES_MAX, Reason, Submitted};
use tidewatch_client::{Request, RequestId};
use tidewatch_proof::{Entry, Pack, Payload, Reading, SensorId};

use super::Gauge;

/// How long it waits after a refusal.
const PAUSE: Duration = Duration::from_millis(100);

/// One greedy sensor. Its times count from the load's start.
pub struct Greedy {
    gauge: Gauge,
    /// All its readings are this one but for their numbers, so it can sign any of them again.
    reading: Reading,
    /// The readings in each of its entries. The counts below are of entries.
    rows: u64,
    /// The last run that it sent.
    run: Vec<Entry>,
    /// The entry at which the next run starts, and the highest that was ever taken.
    next: u64,
    taken: u64,
    /// How far it goes back if the node has lost its earlier readings.
    step_back: u64,
    requests: u64,
    due: Duration,
    end: Duration,
}

impl Greedy {
    /// How long it waits for an answer before it asks again.
    pub const PATIENCE: Duration = Duration::from_secs(1);

    pub(super) fn new(mut gauge: Gauge, packs: bool, end: Duration) -> Self {
        let (reading, due) = (gauge.measure(0, Duration::ZERO), Duration::ZERO);
        let step_back = RUN_ENTRIES_MAX as u64;
        let full = Pack::of_first(&copies(&reading, 1..=Pack::READINGS_MAX as u64)).filter(|_| packs);
        let rows = full.map_or(1, |pack| pack.count() as u64);
        Self { gauge, reading, rows, run: Vec::new(), next: 1, taken: 0, step_back, requests: 0, due, end }
    }

    /// Whose key it holds.
    pub fn sensor(&self) -> SensorId {
        self.gauge.id
    }

    /// When to poll next, unless the load ends first.
    pub fn deadline(&self) -> Option<Duration> {
        Some(self.due).filter(|&due| due < self.end)
    }

    /// The next request, if one is due. It takes the place of the last.
    pub fn poll(&mut self, now: Duration) -> Option<Request> {
        self.deadline().filter(|&due| due <= now)?;
        self.run.retain(|entry| entry.number() >= self.next * self.rows);
        if self.run.first().is_some_and(|first| first.number() > self.next * self.rows) {
            self.run.clear();
        }
        for place in (self.next..).take(RUN_ENTRIES_MAX).skip(self.run.len()) {
            let mut readings = copies(&self.reading, (place - 1) * self.rows + 1..=place * self.rows);
            self.run.push(match Pack::of_first(&readings) {
                Some(pack) => (self.gauge.sign)(&pack),
                None => (self.gauge.sign)(&Payload::Reading(readings.remove(0))),
            });
        }
        (self.requests, self.due) = (self.requests + 1, now + Self::PATIENCE);
        let (id, entries) = (RequestId(self.requests), self.run.clone());
        Some(Request { id, ..Request::new(self.gauge.home, entries, Duration::ZERO) })
    }

    /// Takes the first line of an answer, or `None` if the request failed. Returns how many new readings were taken.
    pub fn answered(&mut self, now: Duration, id: RequestId, answer: Option<&Submitted>) -> u64 {
        if id != RequestId(self.requests) {
            return 0;
        }
        self.requests += 1;
        let outcomes = answer.map_or(&[][..], |answer| &answer.outcomes);
        let taken = outcomes.iter().take_while(|outcome| !matches!(outcome, Outcome::Refused { .. })).count();
        self.next += taken as u64;
        self.due = if taken == RUN_ENTRIES_MAX { now } else { now + PAUSE };
        let new = (self.next - 1).saturating_sub(self.taken);
        self.taken += new;
        if matches!(outcomes.first(), Some(Outcome::Saved(_))) {
            self.step_back = RUN_ENTRIES_MAX as u64;
        }
        if matches!(outcomes.get(taken), Some(Outcome::Refused { reason: Reason::TooFarAhead, .. })) {
            self.next = self.next.saturating_sub(self.step_back).max(1);
            self.step_back = self.step_back.saturating_mul(2);
        }
        new * self.rows
    }
}

fn copies(reading: &Reading, numbers: RangeInclusive<u64>) -> Vec<Reading> {
    numbers.map(|number| Reading { number, ..reading.clone() }).collect()
}

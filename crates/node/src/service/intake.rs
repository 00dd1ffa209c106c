//! What the HTTP thread counts of its submitters.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use serde::{Deserialize, Serialize};
use tidewatch_client::api::Reason;
use tidewatch_proof::SensorId;
use utoipa::ToSchema;

/// Bucket edges in seconds. One lies at 3, so that the share of readings that were late is exact.
const WAIT_BUCKETS: [f64; 12] = [0.05, 0.1, 0.2, 0.3, 0.5, 0.75, 1.0, 1.5, 2.0, 3.0, 5.0, 10.0];
const RECENT_WAITS_MAX: usize = 1024;
const RECENT: Duration = Duration::from_secs(60);

/// How long the last minute's entries waited at this node, from arrival to seal. At most 1,024 count.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Waits {
    /// How many count.
    pub count: usize,
    /// The median.
    pub p50_ms: u64,
    /// The 99th percentile.
    pub p99_ms: u64,
}

pub(crate) struct Intake {
    pub(crate) submitted: Family<[(&'static str, &'static str); 1], Counter>,
    pub(crate) submissions: Counter,
    pub(crate) wait_seconds: Histogram,
    recent_waits: Mutex<VecDeque<(Instant, Duration)>>,
    /// No larger than the roster, since each was caught by its own signature.
    equivocators: Mutex<BTreeSet<SensorId>>,
}

impl Intake {
    pub(crate) fn note_submitted(&self, refusal: Option<Reason>, count: usize) {
        let outcome = match refusal {
            None => "taken",
            Some(Reason::UnknownSensor) => "unknown_sensor",
            Some(Reason::BadSignature) => "bad_signature",
            Some(Reason::NumberTaken) => "number_taken",
            Some(Reason::TooFarAhead) => "too_far_ahead",
            Some(Reason::Overloaded) => "overloaded",
            Some(Reason::NotReady) => "not_ready",
        };
        self.submitted.get_or_create(&[("outcome", outcome)]).inc_by(count as u64);
    }

    pub(crate) fn note_waits(&self, wait: Duration, count: usize) {
        (0..count).for_each(|_| self.wait_seconds.observe(wait.as_secs_f64()));
        let (mut recent, count) = (lock(&self.recent_waits), count.min(RECENT_WAITS_MAX));
        let surplus = (recent.len() + count).saturating_sub(RECENT_WAITS_MAX);
        recent.drain(..surplus);
        recent.extend(std::iter::repeat_n((Instant::now(), wait), count));
    }

    pub(crate) fn note_equivocation(&self, sensor: SensorId) {
        lock(&self.equivocators).insert(sensor);
    }

    pub(crate) fn waits(&self) -> Option<Waits> {
        let recent = lock(&self.recent_waits);
        let mut waits: Vec<_> =
            recent.iter().filter(|(at, _)| at.elapsed() < RECENT).map(|&(_, wait)| wait).collect();
        waits.sort_unstable();
        let percentile = |percent: usize| Some(waits.get(waits.len() * percent / 100)?.as_millis() as u64);
        Some(Waits { count: waits.len(), p50_ms: percentile(50)?, p99_ms: percentile(99)? })
    }

    /// Those caught here against the log, together with those that the protocol caught.
    pub(crate) fn equivocators_with(&self, others: &[SensorId]) -> Vec<SensorId> {
        let mut all = lock(&self.equivocators).clone();
        all.extend(others);
        all.into_iter().collect()
    }
}

impl Default for Intake {
    fn default() -> Self {
        Self {
            submitted: Family::default(),
            submissions: Counter::default(),
            wait_seconds: Histogram::new(WAIT_BUCKETS),
            recent_waits: Mutex::default(),
            equivocators: Mutex::default(),
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

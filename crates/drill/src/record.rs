//! What one machine saw of a drill, small enough to carry to wherever the drill is judged.
//!
//! Signatures and Merkle paths are checked where they are seen, and stay there. What travels is
//! the outcome of those checks, and the times that only make sense once all machines are together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Hash, NodeId, SensorId};

use crate::network::Offered;
use crate::trace::Trace;

/// Milliseconds since the load's start.
pub type Millis = u32;

/// The time of something that never happened, and the length of a wait that never ended.
pub const NEVER_MS: Millis = Millis::MAX;

const MAGIC: &[u8] = b"tidewatch record 7\n";

/// One machine's share of a drill.
#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The drill that it belongs to, so that records of different drills are not judged together.
    pub drill: String,
    /// The honest sensors that ran here, each with its readings in order.
    pub sensors: BTreeMap<SensorId, Vec<Fate>>,
    /// What went over their radio links both ways, with IP and UDP headers, before any was lost.
    pub link_bytes: u64,
    /// What clients here took for sensors' last numbers.
    pub lasts: Vec<Last>,
    /// The age that each view of a gate here had reached when it was replaced.
    pub view_ages: Vec<Millis>,
    /// The light followers that ran here.
    pub followers: Vec<Followed>,
    /// The correct nodes that ran here.
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    /// What those nodes used together, by second of the drill.
    pub seconds: Vec<Cost>,
    /// What this machine offered each direction of each backhaul under load.
    pub backhauls: Vec<Offered>,
    /// What its router added of its own meanwhile.
    pub routing: Routing,
    /// The events that struck here.
    pub firings: Vec<Firing>,
    /// How often each fault took place.
    pub faults: BTreeMap<String, u64>,
    /// What was seen to be wrong: the first few cases for each promise.
    pub violations: Vec<Violation>,
    /// The share of this machine's cores in use.
    pub host_cpu_busy: f64,
    /// The share of their time that its host gave to other guests.
    pub host_cpu_stolen: f64,
    /// Its cores for each of its nodes, unless it is simulated.
    pub cores_per_node: Option<f64>,
    /// The most by which an event struck later than the scenario says.
    pub events_late: Millis,
    /// What its correct nodes did.
    pub trace: Trace,
}

/// The faults of one machine's router, which are no part of the scenario.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Routing {
    /// How long after they were due at their receivers it passed datagrams on.
    pub datagrams: Lateness,
    /// How much longer than the quickest real trip the other routers' tallies took.
    pub tallies: Lateness,
    /// The datagrams and tallies that it was too slow to read.
    pub lost: u64,
}

/// How late some things were.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lateness {
    /// All of them, late or not.
    pub count: u64,
    /// Those that were late by over 10 ms.
    pub over_10_ms: u64,
    /// The sum over all.
    pub total_us: u64,
    /// The worst.
    pub most_us: u64,
}

impl Lateness {
    /// Counts one more.
    pub fn add(&mut self, late: Duration) {
        let us = late.as_micros() as u64;
        *self = self.with(Self { count: 1, over_10_ms: u64::from(us > 10_000), total_us: us, most_us: us });
    }

    /// Both together.
    pub fn with(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            over_10_ms: self.over_10_ms + other.over_10_ms,
            total_us: self.total_us + other.total_us,
            most_us: self.most_us.max(other.most_us),
        }
    }
}

/// Why bytes are not a record.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    /// They are something else, or come from another version.
    #[error("this is not a drill's record")]
    Foreign,
    /// They are cut short or changed.
    #[error("the record is damaged: {0}")]
    Damaged(#[from] std::io::Error),
}

impl Record {
    /// The record as a file's contents.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        self.serialize(&mut bytes).expect("a record holds no NaN, and a vector takes any write");
        bytes
    }

    /// Reads what [`Record::to_bytes`] wrote.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, RecordError> {
        Ok(borsh::from_slice(bytes.strip_prefix(MAGIC).ok_or(RecordError::Foreign)?)?)
    }
}

/// What became of one honest reading.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fate {
    /// When it was due to be signed, or was released.
    pub due: Millis,
    /// When its sensor first held a receipt that verifies, or [`NEVER_MS`].
    pub saved: Millis,
    /// Its place in the log by that receipt.
    pub index: u32,
}

/// An answer that says that a sensor had no higher number saved when it was asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Last {
    /// When it was asked for.
    pub asked: Millis,
    /// The sensor.
    pub sensor: SensorId,
    /// The number.
    pub number: u64,
}

/// How one light follower got on.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Followed {
    /// Its sensors.
    pub sensors: BTreeSet<SensorId>,
    /// Its view after each change.
    pub views: Vec<View>,
    /// What it sent and received.
    pub bytes: u64,
}

/// How far a follower had come at a moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct View {
    /// The moment.
    pub at: Millis,
    /// It had all its sensors' entries before this index.
    pub next: u64,
    /// It took those for all that were saved by this time.
    pub complete_at: Option<Millis>,
}

/// What one correct node served, and what it cost.
#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct NodeRecord {
    /// Whether it is one of those on which `seen_ms` is measured.
    pub watched: bool,
    /// Its log's size whenever that was seen to grow, and at its first answer after each return.
    pub sizes: Vec<Sample>,
    /// The root of its log at the last of those sizes.
    pub root: Hash,
    /// The times when it was down, paused or cut off, in order.
    pub absences: Vec<Absence>,
    /// What it used under load.
    pub cost: Cost,
}

impl NodeRecord {
    /// The size of its log when last seen, if it ever answered.
    pub fn size(&self) -> Option<u32> {
        self.sizes.last().map(|sample| sample.size)
    }
}

/// A log's size at one moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    /// When it was seen.
    pub at: Millis,
    /// The entries under the seal.
    pub size: u32,
}

/// A time for which a node was away.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Absence {
    /// When it left.
    pub from: Millis,
    /// When it returned, or [`NEVER_MS`].
    pub until: Millis,
    /// Whether it returned as a new process.
    pub restarted: bool,
}

/// Resources used, summed over some nodes and some time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cost {
    /// The time for which they were up.
    pub up_us: u64,
    /// Processor time.
    pub cpu_us: u64,
    /// Bytes sent to other nodes, before any were lost.
    pub sent_bytes: u64,
    /// Datagrams sent to other nodes.
    pub sent_packets: u64,
    /// Those of the bytes sent that found the uplink's queue full.
    pub uplink_dropped_bytes: u64,
    /// Bytes from other nodes that found the downlink's queue full.
    pub downlink_dropped_bytes: u64,
    /// Bytes written to disk.
    pub disk_bytes: u64,
    /// The most memory that one of them held.
    pub rss_bytes_max: u64,
}

impl Cost {
    /// Takes in the cost of other nodes, or of another time.
    pub fn add(&mut self, other: &Cost) {
        self.up_us = self.up_us.saturating_add(other.up_us);
        self.cpu_us = self.cpu_us.saturating_add(other.cpu_us);
        self.sent_bytes = self.sent_bytes.saturating_add(other.sent_bytes);
        self.sent_packets = self.sent_packets.saturating_add(other.sent_packets);
        self.uplink_dropped_bytes = self.uplink_dropped_bytes.saturating_add(other.uplink_dropped_bytes);
        self.downlink_dropped_bytes =
            self.downlink_dropped_bytes.saturating_add(other.downlink_dropped_bytes);
        self.disk_bytes = self.disk_bytes.saturating_add(other.disk_bytes);
        self.rss_bytes_max = self.rss_bytes_max.max(other.rss_bytes_max);
    }

    /// One of the sums, for each second that a node was up.
    pub fn per_s(&self, amount: u64) -> f64 {
        if self.up_us == 0 { 0.0 } else { amount as f64 * 1e6 / self.up_us as f64 }
    }
}

/// One strike of one of the scenario's events.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Firing {
    /// Its number in the plan, the same on every machine.
    pub id: u32,
    /// The event's `do`.
    pub what: String,
    /// When it struck.
    pub at: Millis,
    /// When it was to be undone.
    pub until: Millis,
    /// The nodes that it struck on this machine.
    pub nodes: u32,
}

/// What the valley promises, as the report divides it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Promise {
    /// Nothing is called saved, or shown, without the votes of a quorum.
    Certified,
    /// What was saved survives, and reaches every correct node.
    Durable,
    /// All correct logs are prefixes of one order.
    OneOrder,
    /// A sensor's number stands for one payload.
    OnePayload,
    /// Each sensor's entries are logged in its own order.
    SensorOrder,
    /// Each entry bears its sensor's signature.
    NoForgery,
    /// Honest readings are saved, and in time.
    Timely,
}

impl Promise {
    /// Its key in the report.
    pub fn name(self) -> &'static str {
        match self {
            Self::Certified => "certified",
            Self::Durable => "durable",
            Self::OneOrder => "one_order",
            Self::OnePayload => "one_payload",
            Self::SensorOrder => "sensor_order",
            Self::NoForgery => "no_forgery",
            Self::Timely => "timely",
        }
    }
}

/// Something that fails the drill.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Violation {
    /// The promise that it breaks. A missed limit on cost, say, breaks none.
    pub promise: Option<Promise>,
    /// What was seen.
    pub what: String,
}

/// The first few violations of each promise, and a note if there were more: one fork would otherwise fill the record.
#[derive(Debug, Default)]
pub(crate) struct Violations(pub(crate) Vec<Violation>);

impl Violations {
    const EACH_MAX: usize = 8;

    pub(crate) fn add(&mut self, promise: impl Into<Option<Promise>>, what: String) {
        let violation = Violation { promise: promise.into(), what };
        let kept = self.0.iter().filter(|kept| kept.promise == violation.promise).count();
        if kept <= Self::EACH_MAX && !self.0.contains(&violation) {
            let rest = || "and more of this kind, which are not listed".into();
            self.0.push(if kept < Self::EACH_MAX {
                violation
            } else {
                Violation { what: rest(), ..violation }
            });
        }
    }
}

/// A time as the record keeps it.
pub(crate) fn millis(time: Duration) -> Millis {
    Millis::try_from(time.as_millis()).unwrap_or(NEVER_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_violations_says_when_it_is_cut_short() {
        let mut violations = Violations::default();
        (0..20).for_each(|index| violations.add(Promise::OneOrder, format!("a fork at {index}")));
        assert_eq!(violations.0.len(), Violations::EACH_MAX + 1);
        assert!(violations.0[Violations::EACH_MAX].what.contains("not listed"));
    }
}

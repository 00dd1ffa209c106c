//! The verdict on a drill, drawn from the records of all its machines.

mod breakdown;
mod followers;
mod html;
mod judge;
mod recovery;
mod routers;
mod spans;
mod summary;
mod timeline;
pub mod timing;
mod waits;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::breakdown::{Breakdown, Cause};
pub use self::followers::Followers;
pub use self::judge::judge;
pub use self::recovery::Recovery;
pub use self::routers::{Late, Routers};
use self::timing::Timing;
pub(crate) use self::waits::percentile;
use crate::record::Millis;
pub use crate::record::NEVER_MS;

/// What a drill showed. As JSON it is the file that `--report` writes; displayed, a short summary.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The scenario's name.
    pub name: String,
    /// `drill` for real processes, `sim` for simulated time.
    pub kind: String,
    /// The valley's nodes, liars included.
    pub nodes: usize,
    /// The valley's sensors, liars included.
    pub sensors: usize,
    /// The length of the load.
    pub seconds: f64,
    /// The seed of every random choice.
    pub seed: u64,
    /// What the command line changed in the scenario.
    pub overridden: Vec<String>,
    /// Anything else that a reader must know to trust the figures, such as a stand-in.
    pub notes: Vec<String>,
    /// Whether every promise and every expectation held.
    pub passed: bool,
    /// Honest readings.
    pub readings: Readings,
    /// From a reading's due time to its receipt, outside the excused spans.
    pub saved_ms: Percentiles,
    /// From a reading's due time until a watched node serves it, outside the excused spans.
    pub seen_ms: Percentiles,
    /// Where the waits of `saved_ms` went, if a simulation traced them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub breakdown: Option<Breakdown>,
    /// The highest p99, saved or seen, of any 10 s and of any twentieth of the valley.
    pub worst_p99_ms: Millis,
    /// The longest time outside the excused spans in which readings waited, and fewer were saved than a tenth
    /// of those that fell due.
    pub longest_stall_ms: Millis,
    /// How far the p99 of `saved_ms` lies above that of the sensors whose own node is correct.
    #[serde(default)]
    pub lying_home_ms: Millis,
    /// The bytes on the sensors' radio links for each reading, if they have them: both ways, with headers and retries.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link_bytes_per_reading: Option<f64>,
    /// The ages that gates' views had reached when newer ones took their place, if there are gates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub view_age_ms: Option<Percentiles>,
    /// How the light followers fared, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub followers: Option<Followers>,
    /// The busiest machine's share of its cores in use.
    pub host_cpu_busy: f64,
    /// The cores for each node on the machine that had fewest, in a drill on real processes. The sensors share them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cores_per_node: Option<f64>,
    /// The most by which an event struck later than the scenario says.
    #[serde(default)]
    pub events_late_ms: Millis,
    /// What a correct node costs.
    pub node: NodeCost,
    /// The most that any link between two sites was offered in one direction, on average, if there are such links.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backhaul_mbit_max: Option<f64>,
    /// The most that any of them dropped for lack of room, likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backhaul_dropped_mbit_max: Option<f64>,
    /// What the drill's routers added of their own, if real datagrams crossed a link with a cap.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub routers: Option<Routers>,
    /// The longest time from a node's return until it was level, if any returned.
    pub catch_up_s_max: Option<f64>,
    /// How the valley came back, if the scenario says when an outage ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery: Option<Recovery>,
    /// How often each fault really took place.
    pub faults: BTreeMap<String, u64>,
    /// The verdict on each promise.
    pub promises: Promises,
    /// What went wrong, with a few cases for each promise.
    pub violations: Vec<String>,
    /// The scenario's limit on the p99.
    pub expect_p99_ms: Option<Millis>,
    /// The scenario's excused spans, in seconds.
    pub excuse: Vec<[f64; 2]>,
    /// When the events struck.
    pub marks: Vec<Mark>,
    /// The drill second by second.
    pub series: Vec<Second>,
    /// Where the time went, if the nodes were traced and sealed anything under load.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<Timing>,
}

/// Counts of honest readings.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Readings {
    /// All that fell due.
    pub signed: usize,
    /// Those whose sensor holds a receipt.
    pub saved: usize,
    /// Those saved, for each second of load.
    pub per_s: f64,
}

/// Exact percentiles of some waits. A wait that never ended is [`NEVER_MS`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Percentiles {
    /// The median.
    pub p50: Millis,
    /// The wait that 99 in 100 kept to.
    pub p99: Millis,
    /// The wait that 999 in 1,000 kept to.
    pub p999: Millis,
    /// The longest.
    pub max: Millis,
}

/// Means over the correct nodes while they are up and under load. A kB is 1,000 bytes, an MB 1,000 kB.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct NodeCost {
    /// Processor time.
    pub cpu_ms_per_s: f64,
    /// The most memory that any of them held at any time.
    pub rss_mb_max: f64,
    /// Bytes sent to other nodes, before any were lost.
    pub sent_kb_per_s: f64,
    /// The same for the busiest node.
    pub sent_kb_per_s_max: f64,
    /// Datagrams sent to other nodes.
    pub sent_packets_per_s: f64,
    /// What a node offered to its uplink beyond what that carried. It is part of what the node sent.
    #[serde(default)]
    pub uplink_dropped_kb_per_s: f64,
    /// The same for the node that overfilled its uplink most.
    #[serde(default)]
    pub uplink_dropped_kb_per_s_max: f64,
    /// What came for a node beyond what its downlink carried.
    #[serde(default)]
    pub downlink_dropped_kb_per_s: f64,
    /// Bytes written to disk.
    pub disk_kb_per_s: f64,
}

/// Whether each promise held.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promises {
    /// Nothing was called saved, or shown, without the votes of a quorum.
    pub certified: bool,
    /// What was saved survived, and reached every correct node.
    pub durable: bool,
    /// All correct logs were prefixes of one order.
    pub one_order: bool,
    /// No sensor's number stood for two payloads.
    pub one_payload: bool,
    /// Each sensor's entries were logged in its own order.
    pub sensor_order: bool,
    /// Each logged entry bore its sensor's signature.
    pub no_forgery: bool,
    /// Every honest reading was saved, within the scenario's limits.
    pub timely: bool,
}

/// One strike of an event.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// The event's `do`.
    pub what: String,
    /// When it struck.
    pub at_s: f64,
    /// When it was undone.
    pub until_s: f64,
    /// How many nodes it struck.
    pub nodes: u32,
}

/// One second of a drill. Waits are those of the readings due in it, excused or not, and 0 if none was.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Second {
    /// Its start.
    pub second: u32,
    /// Honest readings that fell due.
    pub signed: usize,
    /// Honest readings that got their receipt.
    pub saved: usize,
    /// The median wait for a receipt.
    pub saved_p50_ms: Millis,
    /// The 99th percentile of that wait.
    pub saved_p99_ms: Millis,
    /// The 99th percentile of the wait until a watched node served the reading.
    pub seen_p99_ms: Millis,
    /// The mean of a correct node that was up.
    pub sent_kb_per_s: f64,
    /// The mean of a correct node that was up.
    pub cpu_ms_per_s: f64,
    /// The most that a correct node held.
    pub rss_mb_max: f64,
    /// Correct nodes that were up.
    pub nodes_up: u32,
}

//! Reading one sensor's history.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewatch_proof::{Crest, Dated, Reading, SpanClock, StateProof};

use super::LoggedGap;

/// The most entries of one sensor in an answer, and the number sent unless fewer are asked for.
pub const SENSOR_ENTRIES_MAX: usize = 1_024;

/// The most places in an [`Ahead`].
pub const AHEAD_PLACES_MAX: usize = 16;

/// Which dates are sought, and in which part of the log. Times are in milliseconds since 1970, and both ends count.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct AheadQuery {
    /// The first date.
    pub since_ms: u64,
    /// The last, if there is one.
    pub until_ms: Option<u64>,
    /// The index after the last.
    pub to: u64,
}

/// Where a sensor may have readings that were dated over 26 hours after their log time. It is the node's word.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Ahead {
    /// Up to 16 pairs of a first index and the index after the last.
    pub places: Vec<[u64; 2]>,
    /// Whether the node has indexed all entries below `to`.
    pub is_whole: bool,
}

/// Which of the states that a node has kept is wanted. Give one of `index`, `time` and `round`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct PastStateQuery {
    /// On which side of that point.
    #[cfg_attr(feature = "openapi", param(inline))]
    pub side: Side,
    /// An index.
    pub index: Option<u64>,
    /// A log time.
    pub time: Option<u64>,
    /// A round.
    pub round: Option<u64>,
}

/// A sensor's state at a past mark.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PastState {
    /// It is under the newest seal; null if the node has no state before that point.
    pub proof: Option<StateProof>,
}

/// A side of a point in the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Side {
    /// The last up to it, if there is any.
    Before,
    /// The first beyond it, or else the newest.
    After,
}

/// Which of a sensor's entries are wanted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct EntriesQuery {
    /// The first index; 0 if left out.
    pub from: Option<u64>,
    /// The index after the last; the log's size if left out.
    pub to: Option<u64>,
    /// The most entries wanted. One answer holds 1,024 at most.
    pub limit: Option<u64>,
    /// How many answers have failed to verify. Another count leads to another archive.
    pub attempt: Option<u64>,
}

/// All of a sensor's entries from the index asked for up to `next`. Two of its states prove them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SensorEntries {
    /// The entries. There may be none though more follow.
    pub entries: Vec<Dated>,
    /// How many of them are older than the log's first mark, and so in no chain.
    pub unmarked: u32,
    /// The `from` of the next answer; null if this one reaches `to`.
    pub next: Option<u64>,
}

/// Which span of a sensor's readings is wanted. Times are in milliseconds since 1970, and both ends count.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct HistoryQuery {
    /// Its start; 0 if left out.
    pub since_ms: Option<u64>,
    /// Its end, if it has one.
    pub until_ms: Option<u64>,
    /// Whose clock those are by; the gauge's if left out.
    #[cfg_attr(feature = "openapi", param(inline))]
    pub clock: Option<SpanClock>,
    /// Leave out what has a later log time. It shortens the search for backfilled readings.
    pub logged_by_ms: Option<u64>,
    /// The `next` of the page before.
    pub from: Option<u64>,
}

/// A page of a sensor's readings in a span, in the log's order. It is the node's word.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HistoryPage {
    /// Whose clock chose them.
    pub clock: SpanClock,
    /// The readings. There may be none though more follow.
    pub readings: Vec<DatedReading>,
    /// The gaps that may concern the span.
    pub gaps: Vec<LoggedGap>,
    /// The highest plausible value of each kind on this page.
    pub crests: Vec<Crest>,
    /// Whether readings that were dated over 26 hours ahead may be missing, since the node is still indexing its log.
    #[serde(default)]
    pub may_lack_ahead: bool,
    /// The `from` of the next page; null if this is the last.
    pub next: Option<u64>,
}

/// A reading, with its place and time in the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct DatedReading {
    /// Its entry's index.
    pub index: u64,
    /// The log's time when it was logged; null if the log had none yet.
    pub logged_ms: Option<u64>,
    /// What it says.
    pub reading: Reading,
}

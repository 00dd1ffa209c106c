//! Which gauges are reporting. All of it is one node's word.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tidewatch_proof::SensorId;

/// Which gauges to list.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct GaugesQuery {
    /// Only those that are late, silent or unheard.
    #[serde(default)]
    pub overdue: bool,
}

/// Gauges, in the roster's order.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Gauges {
    /// The time from which ages count: the node's clock, or the log's time if that is later.
    pub time_ms: u64,
    /// The gauges.
    pub gauges: Vec<Gauge>,
}

/// How one gauge is reporting.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Gauge {
    /// Its id.
    pub sensor: SensorId,
    /// Its name.
    pub name: String,
    /// Whether it is on time.
    pub state: Reporting,
    /// The kinds that it is late with, or silent about.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overdue: Vec<String>,
    /// The roster's period for its level, or else for its first kind. It is 2 s if the roster states none.
    pub period_s: u32,
    /// The date of its newest plausible level by its own clock, or else of its first kind, or of its newest reading.
    pub time_ms: Option<u64>,
    /// Whole seconds since that date. It is negative if the gauge's clock is ahead.
    pub age_s: Option<i64>,
    /// That level, and the other plausible values of its newest reading, by kind.
    pub values: BTreeMap<String, f64>,
}

/// Whether a gauge is on time. The gravest sorts first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum Reporting {
    /// It has missed two values of some kind, or has never given one, or dates them far ahead.
    Silent,
    /// It has missed one.
    Late,
    /// The node holds no reading of it, other than imports.
    Unheard,
    /// Its key is revoked, so no reading is expected.
    Revoked,
    /// Its next reading is not yet overdue.
    OnTime,
}

impl Reporting {
    /// Every state.
    pub const ALL: [Self; 5] = [Self::Silent, Self::Late, Self::Unheard, Self::Revoked, Self::OnTime];

    /// Whether a reading is missing.
    pub fn is_overdue(self) -> bool {
        matches!(self, Self::Silent | Self::Late | Self::Unheard)
    }
}

/// As in JSON.
impl fmt::Display for Reporting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

//! Offsets and rejections, which are applied when history is read. No entry changes, and no rule looks at them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Decision, Kind, Measurement, Reading, SensorId};

/// The finest digit of a corrected value.
const PLACES_MAX: i8 = 9;
const OFFSET_MAX: f64 = 1e6;

/// What to make of one gauge's values of one kind, over a span of its own dates.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Correction {
    /// Whose values.
    pub gauge: SensorId,
    /// Which of them.
    pub kind: Kind,
    /// The first date, in milliseconds since 1970.
    pub since_ms: u64,
    /// The last, which counts too.
    pub until_ms: u64,
    /// The decimal to add to each raw value, or nothing if those are rejected.
    #[serde(deserialize_with = "serde::Deserialize::deserialize")]
    pub offset: Option<String>,
}

/// Those that two officers have signed, oldest first. Where they overlap, the newest alone counts.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Corrections(BTreeMap<SensorId, Vec<(Correction, Decision)>>);

impl Correction {
    pub(super) fn check(&self) -> Result<(), &'static str> {
        let is_sound =
            |text| Measurement::from_decimal(self.kind, text).is_ok_and(|it| it.to_f64().abs() <= OFFSET_MAX);
        if self.since_ms > self.until_ms {
            return Err("its span ends before it begins");
        }
        self.offset
            .as_deref()
            .is_none_or(is_sound)
            .then_some(())
            .ok_or("an offset is a decimal of up to a million")
    }

    /// A failure code stays one, since with an offset it would pass for a measurement.
    fn apply(&self, raw: Measurement) -> Option<Measurement> {
        let offset = Measurement::from_decimal(self.kind, self.offset.as_deref()?).ok()?;
        if raw.is_failure_code() {
            return Some(raw);
        }
        let places = usize::from(raw.exponent.min(offset.exponent).clamp(-PLACES_MAX, 0).unsigned_abs());
        let sum = format!("{:.places$}", raw.to_f64() + offset.to_f64());
        Some(Measurement::from_decimal(raw.kind, &sum).unwrap_or(raw))
    }
}

impl Corrections {
    /// What a gauge's raw value of this date is to be read as. It is `None` if that is rejected.
    pub fn apply(&self, gauge: SensorId, time_ms: u64, raw: Measurement) -> Option<Measurement> {
        let covers = |it: &&Correction| it.kind == raw.kind && (it.since_ms..=it.until_ms).contains(&time_ms);
        self.of(gauge).iter().map(|(it, _)| it).rfind(covers).map_or(Some(raw), |it| it.apply(raw))
    }

    /// The same for all of a reading's values. It may have none left.
    pub fn apply_to(&self, mut reading: Reading) -> Reading {
        let (gauge, time_ms) = (reading.sensor, reading.time_ms);
        let read = |raw| if raw == Reading::IMPORT { Some(raw) } else { self.apply(gauge, time_ms, raw) };
        reading.measurements = reading.measurements.into_iter().filter_map(read).collect();
        reading
    }

    /// All of one gauge's.
    pub fn of(&self, gauge: SensorId) -> &[(Correction, Decision)] {
        self.0.get(&gauge).map_or(&[], |it| it)
    }

    pub(super) fn add(&mut self, correction: Correction, decision: Decision) {
        self.0.entry(correction.gauge).or_default().push((correction, decision));
    }
}

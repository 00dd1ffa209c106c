//! Where a rule draws its line, for all its gauges or for each.
//!
//! The engine knows only `above`. Under a rule with `below`, every value and threshold enters it with the opposite sign.

use std::collections::BTreeMap;

use serde::Deserialize;
use tidewatch_proof::{Measurement, SensorId};

use crate::{Millionths, Rule, Take};

/// What `above`, `below` or `clear` holds.
#[derive(Debug, Clone, Deserialize)]
#[serde(
    untagged,
    expecting = "it is out of range, or no number: give a number, or one for each gauge, as in { weir = 3.0, mill = 2.4 }"
)]
pub(crate) enum Threshold {
    All(Millionths),
    Each(BTreeMap<String, Millionths>),
}

/// One gauge's thresholds, as figures.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Limits {
    /// It is high once its figure is above this.
    pub above: Millionths,
    /// It stays high until its figure is back at or below this.
    pub clear: Millionths,
}

impl Rule {
    /// Whether it holds when values are too low.
    pub fn is_below(&self) -> bool {
        self.below.is_some()
    }

    /// A value as a figure, or the reverse.
    pub fn signed(&self, value: Millionths) -> Millionths {
        if self.is_below() { Millionths(value.0.saturating_neg()) } else { value }
    }

    /// A measurement as a figure.
    pub fn figure(&self, measured: &Measurement) -> Millionths {
        self.signed(Millionths::of(measured))
    }

    /// Those of one of its gauges.
    pub fn limits(&self, sensor: SensorId) -> Limits {
        let figure = |threshold: &Option<Threshold>| match threshold.as_ref()? {
            Threshold::All(value) => Some(self.signed(*value)),
            Threshold::Each(values) => values.get(self.gauges.get(&sensor)?).map(|it| self.signed(*it)),
        };
        let above = figure(&self.above).or_else(|| figure(&self.below)).unwrap_or(Millionths(i64::MIN));
        Limits { above, clear: figure(&self.clear).unwrap_or(above) }
    }

    /// Those of all its gauges, unless the file gives each its own.
    pub fn shared_limits(&self) -> Option<Limits> {
        self.tables().next().is_none().then(|| self.limits(SensorId(0)))
    }

    /// What its figures are of. Those of another rule can be taken over only if this is the same.
    pub fn measure(&self) -> (u8, u8) {
        (self.kind.0, self.take as u8 | u8::from(self.is_below()) << 7)
    }

    /// Under a rule on silence, how many periods make one, in millionths.
    pub(crate) fn periods(&self) -> i64 {
        self.shared_limits().map_or(0, |it| it.above.0)
    }

    pub(crate) fn check_thresholds(&self) -> Result<(), &'static str> {
        let is_whole = |table: &BTreeMap<String, Millionths>| {
            table.len() == self.gauges.len() && self.gauges.values().all(|name| table.contains_key(name))
        };
        Err(if self.above.is_some() == self.is_below() {
            "it needs either `above` or `below`"
        } else if self.is_below() && self.take != Take::Latest {
            "`below` is for the latest value, and has no `take`"
        } else if !self.tables().all(|table| !self.enrolled.is_all && is_whole(table)) {
            "a threshold for each gauge must have every name in `gauges`, and no other"
        } else if self.gauges.keys().map(|id| self.limits(*id)).any(|it| it.clear > it.above) {
            if self.is_below() {
                "`clear` must not be lower than `below`"
            } else {
                "`clear` must not be higher than `above`"
            }
        } else if self.take == Take::Silence
            && (!(1_000_000..=1_000_000_000).contains(&self.periods())
                || self.clear.is_some()
                || self.hold_ms > 0)
        {
            "a silence is `above` 1 to 1000 of a gauge's periods, and has no `clear` or `hold`"
        } else {
            return Ok(());
        })
    }

    fn tables(&self) -> impl Iterator<Item = &BTreeMap<String, Millionths>> {
        [&self.above, &self.below, &self.clear].into_iter().filter_map(|it| match it {
            Some(Threshold::Each(table)) => Some(table),
            _ => None,
        })
    }
}

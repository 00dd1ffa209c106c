//! Alerts and all-clears, and what stands after them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{LogTime, SensorId};

use crate::{Millionths, Moment};

/// The most alerts that one all-clear names.
pub(crate) const RAISED_MAX: usize = 64;

/// A rule has begun to hold, or has ceased to.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Alert {
    /// The gauge whose own alert it is, or `None` if the rule is one of agreement.
    pub gauge: Option<SensorId>,
    /// The reading that tipped it.
    pub at: Moment,
    /// For an all-clear: the alerts that it ends.
    pub clears: Vec<Moment>,
    /// For a further flood: the alerts that still stand, since doubt has kept back their all-clear.
    pub updates: Vec<Moment>,
    /// The gauges concerned, each with the figure that was tested.
    pub gauges: Vec<(SensorId, Millionths)>,
    /// The indices of the readings behind it, that of `at` first.
    pub evidence: Vec<u64>,
    /// The index from which the log alone gives it. It is `None` if it rests on [what was taken over](crate::Watch::take_over).
    pub from: Option<u64>,
}

/// The figure with which a gauge went high.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The figure.
    pub figure: Millionths,
    /// The indices of the readings behind it.
    pub evidence: Vec<u64>,
}

/// What a rule has told its gates and written in its documents. It can rest on readings of any age.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Standing {
    /// The gauges that have gone above the threshold, and are not known to have come down.
    pub high: BTreeMap<SensorId, Vote>,
    /// For those, the date up to which they are known to have been high, and the log time of their last records.
    pub crests: BTreeMap<SensorId, (i64, LogTime)>,
    /// The alerts that have had no all-clear, by [`Alert::gauge`].
    pub raised: BTreeMap<Option<SensorId>, Vec<Moment>>,
    /// The number of alerts and all-clears.
    pub changes: u64,
    /// The all-clears that wait for log time to move on from this. They hold only under the very same condition.
    pub endings: Vec<(LogTime, Alert)>,
}

impl Alert {
    /// Whether it ends an alert.
    pub fn is_all_clear(&self) -> bool {
        !self.clears.is_empty()
    }
}

impl Standing {
    /// Takes a further document, unless it would raise an alert twice, or end other alerts than stand. Returns whether it has.
    pub fn add(&mut self, alert: &Alert) -> bool {
        let raised = self.raised.get(&alert.gauge).map_or(&[][..], |it| it);
        if alert.is_all_clear() && raised == alert.clears {
            self.raised.remove(&alert.gauge);
            self.high.retain(|gauge, _| alert.gauge.is_some_and(|own| own != *gauge));
        } else if !alert.is_all_clear() && !raised.contains(&alert.at) && raised.len() < RAISED_MAX {
            let raised = self.raised.entry(alert.gauge).or_default();
            raised.insert(raised.partition_point(|it| it.place() < alert.at.place()), alert.at);
        } else {
            return false;
        }
        self.changes += 1;
        true
    }
}

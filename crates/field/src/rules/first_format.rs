//! What rules remembered, as the first format of the bookmark has it. It is only read.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use tidewatch_proof::SensorId;

use super::window::FirstWindow;
use super::{AHEAD_MS_MAX, Gauge, High, Memory, Millionths, Moment, RuleMemory};

#[derive(BorshDeserialize)]
pub(crate) struct FirstMemory {
    rules: BTreeMap<usize, FirstRuleMemory>,
    unseen_ms: u64,
}

#[derive(BorshDeserialize)]
struct FirstRuleMemory {
    gauges: BTreeMap<SensorId, FirstGauge>,
    high: BTreeMap<SensorId, (Moment, Millionths, Vec<u64>)>,
    low: BTreeSet<SensorId>,
    raised: Option<Moment>,
    changes: u64,
}

#[derive(BorshDeserialize)]
struct FirstGauge {
    window: FirstWindow,
    down_since: Option<u64>,
    heard_ms: u64,
    whole_ms: u64,
    is_timely: bool,
}

impl FirstMemory {
    pub(crate) fn upgrade(self, now_ms: u64) -> Memory {
        let rules = self.rules.into_iter().map(|(place, rule)| (place, rule.upgrade(now_ms))).collect();
        Memory { rules, unseen_ms: self.unseen_ms, behind_since_ms: None }
    }
}

impl FirstRuleMemory {
    fn upgrade(self, now_ms: u64) -> RuleMemory {
        let Self { gauges, high, low, raised, changes } = self;
        let gauges =
            BTreeMap::from_iter(gauges.into_iter().map(|(sensor, gauge)| (sensor, gauge.upgrade(now_ms))));
        let high = high.into_iter().map(|(sensor, (since, figure, evidence))| {
            // It is not known when the gauge was last above the clearing level, only that it was not after its newest.
            let until_ms = gauges.get(&sensor).map_or(0, |gauge| gauge.window.newest_ms()).max(since.time_ms);
            let made_by_ms = until_ms.min(now_ms + AHEAD_MS_MAX);
            (sensor, High { until_ms, made_by_ms, ..High::new(since, figure, evidence) })
        });
        RuleMemory { high: high.collect(), gauges, low, raised, changes }
    }
}

impl FirstGauge {
    fn upgrade(self, now_ms: u64) -> Gauge {
        let Self { window, down_since, heard_ms, whole_ms, is_timely } = self;
        Gauge {
            window: window.into(),
            down_since,
            heard_ms,
            measured_ms: heard_ms.min(now_ms),
            whole_ms,
            is_timely,
        }
    }
}

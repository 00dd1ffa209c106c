//! Rules that turn the log into alerts.
//!
//! A rule sees entries in the log's order and nothing else: no clock, no floating point, no grouping into
//! pages. So followers that start at the same index with the same rules raise the same alerts at the same
//! indices. Windows run on each gauge's own clock, and no two gauges' clocks are ever compared, so a
//! tampered gauge can spoil only its own vote.

mod file;
mod window;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Entry, Payload, Reading, SensorId};

pub use self::file::{Certainty, Rule, Rules, RulesError, Severity, Status, Take, Urgency};
pub use self::window::Millionths;
use self::window::Window;

/// The most readings that an alert cites.
pub const EVIDENCE_MAX: usize = 128;

/// A rule has begun to hold, or has ceased to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Alert {
    /// The rule's place in its file.
    pub rule: usize,
    /// The reading that tipped it.
    pub at: Moment,
    /// For an all-clear: the reading that raised the alert.
    pub clears: Option<Moment>,
    /// The gauges concerned, each with the figure that was tested.
    pub gauges: Vec<(SensorId, Millionths)>,
    /// The indices of the readings behind it, that of `at` first.
    pub evidence: Vec<u64>,
}

/// A reading's place in the log, and its time by its gauge's clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    /// The index.
    pub index: u64,
    /// Milliseconds since 1970.
    pub time_ms: u64,
}

/// All that rules remember of the log so far. Its size depends on the rules and the roster alone.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Memory {
    rules: BTreeMap<String, RuleMemory>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct RuleMemory {
    windows: BTreeMap<SensorId, Window>,
    /// The gauges that have gone above the threshold, and not yet back to the clearing level.
    high: BTreeMap<SensorId, High>,
    /// For gauges that must agree: when they came to.
    raised: Option<Moment>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct High {
    since: Moment,
    figure: Millionths,
    evidence: Vec<u64>,
}

impl Rules {
    /// Takes the log's next entry, and returns the alerts that it raises or clears.
    pub fn apply(&self, memory: &mut Memory, index: u64, entry: &Entry) -> Vec<Alert> {
        let Payload::Reading(reading) = entry.payload() else { return Vec::new() };
        let watching = self.rules.iter().enumerate().filter(|(_, rule)| rule.watches(reading.sensor));
        let apply = |(place, rule): (usize, &Rule)| {
            let memory = memory.rules.entry(rule.name.clone()).or_default();
            memory.apply(place, rule, Moment { index, time_ms: reading.time_ms }, &reading)
        };
        watching.filter_map(apply).collect()
    }
}

impl RuleMemory {
    fn apply(&mut self, place: usize, rule: &Rule, at: Moment, reading: &Reading) -> Option<Alert> {
        let measured = reading.measurements.iter().find(|measured| measured.kind == rule.kind)?;
        let window = self.windows.entry(reading.sensor).or_default();
        window.push(rule.window_ms, at, Millionths::of(measured));
        let figure = window.figure(rule.take);
        let own = |clears| Alert {
            rule: place,
            at,
            clears,
            gauges: vec![(reading.sensor, figure)],
            evidence: window.evidence(rule.take),
        };
        if figure > rule.above && !self.high.contains_key(&reading.sensor) {
            let alert = own(None);
            self.high.insert(reading.sensor, High { since: at, figure, evidence: alert.evidence.clone() });
            let Some(agree) = rule.agree else { return Some(alert) };
            (self.raised.is_none() && self.high.len() >= agree).then(|| self.raise_together(alert))
        } else if figure <= rule.clear {
            let was = self.high.remove(&reading.sensor)?;
            let Some(agree) = rule.agree else { return Some(own(Some(was.since))) };
            self.raised.take_if(|_| self.high.len() < agree).map(|raised| own(Some(raised)))
        } else {
            None
        }
    }

    /// Widens one gauge's alert to all that agree. Each is cited once before any is cited twice.
    fn raise_together(&mut self, alert: Alert) -> Alert {
        self.raised = Some(alert.at);
        let firsts = self.high.values().flat_map(|high| high.evidence.iter().take(1));
        let rest = self.high.values().flat_map(|high| high.evidence.iter().skip(1));
        let others = firsts.chain(rest).copied().filter(|index| *index != alert.at.index);
        Alert {
            gauges: self.high.iter().map(|(sensor, high)| (*sensor, high.figure)).collect(),
            evidence: [alert.at.index].into_iter().chain(others).take(EVIDENCE_MAX).collect(),
            ..alert
        }
    }
}

//! Rules that turn the log into alerts.
//!
//! A rule sees entries in the log's order and nothing else: no clock, no floating point, no grouping into
//! pages. So followers that start at the same index with the same rules raise the same alerts at the same
//! indices. Windows run on each gauge's own clock, and no two gauges' clocks are ever compared, so a
//! tampered gauge can spoil only its own vote.

mod damping;
mod file;
mod window;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Entry, Payload, Reading, SensorId};

use self::damping::Damping;
pub(crate) use self::damping::readings_to_clear;
pub use self::file::{Certainty, Rule, Rules, RulesError, Severity, Status, Take, Urgency};
pub use self::window::Millionths;
use self::window::Window;

/// The most readings that an alert cites.
pub const EVIDENCE_MAX: usize = 128;

/// A rule has begun to hold, or has ceased to.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Alert {
    /// The rule's place in its file.
    pub rule: usize,
    /// The gauge whose own alert it is, or `None` if the rule is one of agreement.
    pub gauge: Option<SensorId>,
    /// The reading that tipped it.
    pub at: Moment,
    /// For an all-clear: the reading that raised the alert.
    pub clears: Option<Moment>,
    /// The gauges concerned, each with the figure that was tested.
    pub gauges: Vec<(SensorId, Millionths)>,
    /// The indices of the readings behind it, that of `at` first.
    pub evidence: Vec<u64>,
    /// How often the gauge that tipped it had cleared of late, not counting this time.
    pub recent_clears: u32,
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
    gauges: BTreeMap<SensorId, (Window, Damping)>,
    /// The gauges that have gone above the threshold, and not yet back to the clearing level.
    high: BTreeMap<SensorId, High>,
    /// The gauges that have come down, and whose clearing is damped. They keep an alert up, but raise none.
    held: BTreeMap<SensorId, Held>,
    /// For gauges that must agree: when they came to.
    raised: Option<Moment>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct High {
    since: Moment,
    figure: Millionths,
    evidence: Vec<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Held {
    since: Moment,
    /// Its readings since it was last high.
    readings: u64,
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
        let sensor = reading.sensor;
        let (window, damping) = self.gauges.entry(sensor).or_default();
        window.push(rule.window_ms, at, Millionths::of(measured));
        damping.count_reading(rule.forget_after);
        let (figure, recent_clears) = (window.figure(rule.take), damping.clears());
        let own = |clears| Alert {
            rule: place,
            gauge: rule.agree.is_none().then_some(sensor),
            at,
            clears,
            gauges: vec![(sensor, figure)],
            evidence: window.evidence(rule.take),
            recent_clears,
        };
        if figure > rule.above && !self.high.contains_key(&sensor) {
            let (alert, held) = (own(None), self.held.remove(&sensor));
            let since = held.as_ref().map_or(at, |held| held.since);
            self.high.insert(sensor, High { since, figure, evidence: alert.evidence.clone() });
            let Some(agree) = rule.agree else { return held.is_none().then_some(alert) };
            return (self.raised.is_none() && self.high.len() >= agree).then(|| self.raise_together(alert));
        }
        let is_down = figure <= rule.clear;
        if is_down && let Some(High { since, .. }) = self.high.remove(&sensor) {
            self.held.insert(sensor, Held { since, readings: 0 });
        }
        let held = self.held.get_mut(&sensor)?;
        held.readings += 1;
        if !is_down || held.readings < readings_to_clear(recent_clears) {
            return None;
        }
        let since = self.held.remove(&sensor)?.since;
        damping.count_clear();
        let Some(agree) = rule.agree else { return Some(own(Some(since))) };
        self.raised.take_if(|_| self.high.len() + self.held.len() < agree).map(|raised| own(Some(raised)))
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

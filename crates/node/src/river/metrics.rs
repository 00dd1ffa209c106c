//! The river, as Prometheus wants it.

use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tidewatch_client::api::{Gauges, Reporting};
use tidewatch_rules::Answer;

use super::lookout::Lookout;

/// One metric's series, each with its labels.
#[derive(Debug, Default)]
struct Series(Vec<(Vec<(&'static str, String)>, f64)>);

impl Series {
    fn add(&mut self, labels: &[(&'static str, &str)], value: impl Into<Option<f64>>) {
        let labels = labels.iter().map(|(name, text)| (*name, text.to_string()));
        self.0.extend(value.into().map(|value| (labels.collect(), value)));
    }
}

impl EncodeMetric for Series {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        self.0.iter().try_for_each(|(labels, value)| encoder.encode_family(labels)?.encode_gauge(value))
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

pub(crate) fn of(survey: &Gauges, lookout: &Lookout, is_current: bool) -> String {
    let mut registry = Registry::with_prefix("tidewatch");
    gauges(&mut registry, survey, lookout);
    rules(&mut registry, survey.time_ms, lookout, is_current);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

fn gauges(registry: &mut Registry, survey: &Gauges, lookout: &Lookout) {
    let [mut values, mut ages, mut warning_levels, mut silent, mut counts] = <[Series; 5]>::default();
    for gauge in &survey.gauges {
        let name = ("gauge", gauge.name.as_str());
        for (kind, value) in &gauge.values {
            values.add(&[name, ("kind", kind)], *value);
        }
        ages.add(&[name], gauge.age_s.map(|age| age as f64));
        warning_levels.add(&[name], lookout.warning_level(gauge.sensor));
        silent.add(&[name], f64::from(gauge.state == Reporting::Silent));
    }
    for state in Reporting::ALL {
        let count = survey.gauges.iter().filter(|gauge| gauge.state == state).count();
        counts.add(&[("state", &state.to_string())], count as f64);
    }
    registry.register("gauge_value", "A gauge's newest plausible value, in its kind's unit", values);
    registry.register("gauge_age_seconds", "Time since the date of its newest level, or else reading", ages);
    registry.register("gauge_warning_level_meters", "Its lowest threshold in the rules", warning_levels);
    registry.register("gauge_silent", "1 if it has missed two readings, by its stated periods", silent);
    registry.register("gauges", "Gauges, by how they are reporting", counts);
}

fn rules(registry: &mut Registry, now_ms: u64, lookout: &Lookout, is_current: bool) {
    let [mut states, mut high] = <[Series; 2]>::default();
    for (watch, state) in lookout.states(now_ms, is_current) {
        let name = ("rule", watch.rule().name.as_str());
        for (answer, word) in
            [(Answer::Clear, "clear"), (Answer::Unknown, "unknown"), (Answer::Alert, "alert")]
        {
            states.add(&[name, ("state", word)], f64::from(state.answer == answer));
        }
        high.add(&[name], state.high.len() as f64);
    }
    registry.register("rule_state", "1 for what a rule says, and 0 for the other states", states);
    registry.register("rule_high_gauges", "The gauges that a rule takes for high", high);
    let is_failing = ConstGauge::new(i64::from(lookout.fault.is_some()));
    registry.register("rules_failing", "1 if the rules file is unusable, or the rules lag", is_failing);
}

//! The river, as Prometheus wants it.

use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tidewatch_client::api::Reporting;
use tidewatch_rules::Answer;

use super::gauges::Survey;
use super::lookout::Lookout;

/// One metric's series. The values of all their labels share one text, since there are several series for each gauge.
#[derive(Debug, Default)]
struct Series<const LABELS: usize> {
    names: &'static [&'static str],
    labels: String,
    /// Where each of its labels ends, and its value.
    series: Vec<([usize; LABELS], f64)>,
}

impl<const LABELS: usize> Series<LABELS> {
    fn by(names: &'static [&'static str; LABELS]) -> Self {
        Self { names, ..Self::default() }
    }

    fn add(&mut self, labels: [&str; LABELS], value: impl Into<Option<f64>>) {
        let Some(value) = value.into() else { return };
        let ends = labels.map(|label| {
            self.labels.push_str(label);
            self.labels.len()
        });
        self.series.push((ends, value));
    }
}

impl<const LABELS: usize> EncodeMetric for Series<LABELS> {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let mut start = 0;
        self.series.iter().try_for_each(|(ends, value)| {
            let texts = ends.map(|end| &self.labels[std::mem::replace(&mut start, end)..end]);
            let labels = Vec::from_iter(self.names.iter().copied().zip(texts));
            encoder.encode_family(&labels)?.encode_gauge(value)
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

pub(crate) fn of(survey: Survey, lookout: &Lookout, is_current: bool) -> String {
    let mut registry = Registry::with_prefix("tidewatch");
    gauges(&mut registry, survey, lookout);
    rules(&mut registry, survey.time_ms, lookout, is_current);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

fn gauges(registry: &mut Registry, survey: Survey, lookout: &Lookout) {
    let (mut values, mut counts) = (Series::by(&["gauge", "kind"]), Series::by(&["state"]));
    let [mut ages, mut warning_levels, mut silent] = [&["gauge"]; 3].map(Series::by);
    let mut states = Vec::new();
    for gauge in survey.gauges() {
        let name = gauge.name.as_str();
        for (kind, value) in &gauge.values {
            values.add([name, kind], *value);
        }
        ages.add([name], gauge.age_s.map(|age| age as f64));
        warning_levels.add([name], lookout.warning_level(gauge.sensor));
        silent.add([name], f64::from(gauge.state == Reporting::Silent));
        states.push(gauge.state);
    }
    for state in Reporting::ALL {
        counts.add([&state.to_string()], states.iter().filter(|&&it| it == state).count() as f64);
    }
    registry.register("gauge_value", "A gauge's newest plausible value, in its kind's unit", values);
    registry.register("gauge_age_seconds", "Time since the date of its newest level, or else reading", ages);
    registry.register("gauge_warning_level_meters", "Its lowest threshold in the rules", warning_levels);
    registry.register("gauge_silent", "1 if it has missed two readings, by its stated periods", silent);
    registry.register("gauges", "Gauges, by how they are reporting", counts);
}

fn rules(registry: &mut Registry, now_ms: u64, lookout: &Lookout, is_current: bool) {
    let (mut states, mut high) = (Series::by(&["rule", "state"]), Series::by(&["rule"]));
    for (watch, state) in lookout.states(now_ms, is_current) {
        let name = watch.rule().name.as_str();
        for (answer, word) in
            [(Answer::Clear, "clear"), (Answer::Unknown, "unknown"), (Answer::Alert, "alert")]
        {
            states.add([name, word], f64::from(state.answer == answer));
        }
        high.add([name], state.high.len() as f64);
    }
    registry.register("rule_state", "1 for what a rule says, and 0 for the other states", states);
    registry.register("rule_high_gauges", "The gauges that a rule takes for high", high);
    let is_failing = ConstGauge::new(i64::from(lookout.fault.is_some()));
    registry.register("rules_failing", "1 if the rules file is unusable, or the rules lag", is_failing);
}

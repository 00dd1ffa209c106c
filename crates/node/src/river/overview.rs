//! What the page shows of the river, in a fraction of the bytes that the API's list takes.

use serde::Serialize;
use tidewatch_client::api::{Gauge, Gauges, Reporting};
use tidewatch_proof::{Kind, SensorId};
use tidewatch_rules::{Answer, Rule, RuleState, Severity, Status, Take, Watch};

use super::lookout::{Lookout, level_above};

/// A gauge's state, age, period, level and warning level, the kinds that it is overdue with, and its state when the log last
/// moved. In an outage, only that one tells of the gauge.
type Row<'a> = (Reporting, Option<i64>, u32, Option<f64>, Option<f64>, &'a [String], Reporting);

#[derive(Serialize)]
pub(crate) struct Overview<'a> {
    gauges: Vec<Row<'a>>,
    rules: Vec<Shown<'a>>,
    status: Status,
    fault: Option<&'a str>,
    is_reading_back: bool,
}

#[derive(Serialize)]
struct Shown<'a> {
    name: &'a str,
    condition: String,
    is_silence: bool,
    /// Its threshold, if it is on the latest level.
    level_above: Option<f64>,
    headline: Option<&'a str>,
    instruction: Option<&'a str>,
    area: Option<&'a str>,
    severity: Severity,
    answer: Answer,
    why: Option<String>,
    high: Vec<SensorId>,
}

pub(crate) fn of<'a>(
    survey: &'a Gauges,
    when_logged: &Gauges,
    lookout: &'a Lookout,
    is_seeking: bool,
) -> Overview<'a> {
    let level = Kind::LEVEL.to_string();
    let row = |(it, then): (&'a Gauge, &Gauge)| {
        let (level, warning) = (it.values.get(&level).copied(), lookout.warning_level(it.sensor));
        (it.state, it.age_s, it.period_s, level, warning, &it.overdue[..], then.state)
    };
    Overview {
        gauges: survey.gauges.iter().zip(&when_logged.gauges).map(row).collect(),
        // The page learns from the status whether the log is current.
        rules: lookout.states(survey.time_ms, true).into_iter().map(shown).collect(),
        status: lookout.status,
        fault: lookout.fault.as_deref(),
        is_reading_back: is_seeking || lookout.is_reading_back(),
    }
}

fn shown((watch, RuleState { answer, high, why, .. }): (&Watch, RuleState)) -> Shown<'_> {
    let rule = watch.rule();
    Shown {
        name: &rule.name,
        condition: in_words(rule),
        is_silence: rule.take == Take::Silence,
        level_above: rule.shared_limits().and_then(|limits| level_above(rule, limits)),
        headline: rule.headline.as_deref(),
        instruction: rule.instruction.as_deref(),
        area: rule.area.as_deref(),
        severity: rule.severity,
        answer,
        why,
        high: high.into_values().collect(),
    }
}

fn in_words(rule @ Rule { kind, take, window_ms, agree, .. }: &Rule) -> String {
    let (above, unit) = match rule.shared_limits() {
        Some(limits) => (rule.signed(limits.above).to_string(), kind.unit().unwrap_or_default()),
        None => ("its gauge's".into(), "threshold"),
    };
    let window = match window_ms / 1_000 {
        seconds if seconds % 3_600 == 0 => format!("{} h", seconds / 3_600),
        seconds if seconds % 60 == 0 => format!("{} min", seconds / 60),
        seconds => format!("{seconds} s"),
    };
    let test = match take {
        Take::Latest if rule.is_below() => format!("{kind} under {above} {unit}"),
        Take::Latest => format!("{kind} over {above} {unit}"),
        Take::Rise => format!("{kind} up by over {above} {unit} in {window}"),
        Take::Sum => format!("{kind} over {above} {unit} in {window}"),
        Take::Silence => format!("no {kind} for {above} periods"),
    };
    test + &agree.map_or(String::new(), |count| format!(" at {count} or more"))
}

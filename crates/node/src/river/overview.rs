//! What the page shows of the river, in a fraction of the bytes that the API's list takes.

use std::collections::BTreeMap;

use serde::Serialize;
use tidewatch_client::api::{Gauge, Reporting};
use tidewatch_proof::{Kind, LogTime, SensorId};
use tidewatch_rules::{Answer, Rule, RuleState, Severity, Status, Take, Watch};

use super::gauges::Survey;
use super::lookout::{Lookout, level_above};
use super::said::span;
use super::shift::{Shift, Standing};

/// A gauge's state, age, period, level and warning level, the kinds that it is overdue with, and its state when the log last
/// moved. In an outage, only that one tells of the gauge.
type Row = (Reporting, Option<i64>, u32, Option<f64>, Option<f64>, Vec<String>, Reporting);

#[derive(Serialize)]
pub(crate) struct Overview<'a> {
    gauges: Vec<Row>,
    rules: Vec<Shown<'a>>,
    /// That of the log's rules, if the node runs those.
    version: Option<u32>,
    /// Each such gauge, with the officer, the end and the reason.
    suspended: Vec<(SensorId, SensorId, Option<u64>, &'a str)>,
    /// The gauges that state no kinds and show no level. Each may be a rain gauge, or a station whose probe has never worked.
    unstated: Vec<SensorId>,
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
    doubted: Vec<SensorId>,
    standing: Standing<'a>,
}

pub(crate) fn of<'a>(survey: Survey, logged_ms: u64, lookout: &'a Lookout, is_seeking: bool) -> Overview<'a> {
    let level = Kind::LEVEL.to_string();
    let row = |(it, then): (Gauge, Gauge)| {
        let (level, warning) = (it.values.get(&level).copied(), lookout.warning_level(it.sensor));
        (it.state, it.age_s, it.period_s, level, warning, it.overdue, then.state)
    };
    let (now, minutes) = (lookout.time_at(survey.time_ms), &lookout.minutes);
    let shift = Shift::of(&lookout.alerts, minutes, survey.time_ms);
    let last = BTreeMap::from_iter(minutes.book.suspensions(0).map(|it| (it.gauge, it)));
    let reason = |gauge| minutes.reasons.get(gauge).map_or("", |it| it);
    let suspended = last.into_values().filter(|it| it.runs_at(now));
    let is_unstated = |it: &Gauge| {
        matches!(it.state, Reporting::OnTime | Reporting::Late)
            && !it.values.contains_key(&level)
            && survey.roster.sensor(it.sensor).is_some_and(|record| record.kinds.is_empty())
    };
    Overview {
        unstated: survey.gauges().filter(is_unstated).map(|it| it.sensor).collect(),
        version: lookout.version(),
        suspended: suspended
            .map(|it| (it.gauge, it.officer, it.until.unix_ms(), reason(&it.gauge)))
            .collect(),
        gauges: survey.gauges().zip(Survey { time_ms: logged_ms, ..survey }.gauges()).map(row).collect(),
        // The page learns from the status whether the log is current.
        rules: lookout.states(survey.time_ms, true).into_iter().map(|it| shown(it, &shift, now)).collect(),
        status: lookout.status,
        fault: lookout.fault.as_deref(),
        is_reading_back: is_seeking || lookout.is_reading_back(),
    }
}

fn shown<'a>(
    (watch, RuleState { answer, high, why, .. }): (&'a Watch, RuleState),
    shift: &Shift<'a>,
    now: LogTime,
) -> Shown<'a> {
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
        doubted: if why.is_some() { watch.doubted(now).collect() } else { Vec::new() },
        why,
        standing: shift.standing(&rule.name),
        high: high.into_values().collect(),
    }
}

fn in_words(rule @ Rule { kind, take, window_ms, agree, .. }: &Rule) -> String {
    let (above, unit) = match rule.shared_limits() {
        Some(limits) => (rule.signed(limits.above).to_string(), kind.unit().unwrap_or_default()),
        None => ("its gauge's".into(), "threshold"),
    };
    let window = span(window_ms.unsigned_abs() / 1_000);
    let test = match take {
        Take::Latest if rule.is_below() => format!("{kind} under {above} {unit}"),
        Take::Latest => format!("{kind} over {above} {unit}"),
        Take::Rise => format!("{kind} up by over {above} {unit} in {window}"),
        Take::Sum => format!("{kind} over {above} {unit} in {window}"),
        Take::Silence => format!("no {kind} for {above} periods"),
    };
    test + &agree.map_or(String::new(), |count| format!(" at {count} or more"))
}

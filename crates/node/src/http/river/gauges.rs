//! Which gauges are on time, each by its own period.

use std::collections::BTreeMap;

use tidewatch_client::api::{Gauge, Gauges, Readings, Reporting};
use tidewatch_proof::{Kind, Payload, Reading, Roster, SensorId, SensorRecord};
use tidewatch_store::newest::{self, Newest};

use crate::http::read::decoded;

/// What a reading may be overdue by: once past its own time, and once past that of the next.
const LATE_S: u64 = 10;
const SILENT_S: u64 = 30;
/// A date that is further ahead counts as silence: a wrong clock must not make a dead gauge look alive.
const AHEAD_S_MAX: i64 = 60;
/// The period of a gauge that has none in the roster, until the log shows how often it reports.
const USUAL_PERIOD_S: u32 = 900;

/// Each gauge's last entry if that is a gap, or else its newest reading.
pub(super) fn readings(newest: &Newest) -> Readings {
    let listed = |gauge: &newest::Gauge| {
        let reading = || gauge.reading().map(|(index, reading)| (*index, Payload::Reading(reading.clone())));
        gauge.last_gap().map(|(index, gap)| (index, Payload::Gap(gap))).or_else(reading)
    };
    decoded(newest.size(), newest.gauges().iter().filter_map(listed), None).0
}

/// A gauge counts as silent if what could not be read of it, or not yet, may be well newer than what is shown.
pub(super) fn survey(newest: &Newest, roster: &Roster, now_ms: u64) -> Gauges {
    let describe = |(sensor, record): (SensorId, &SensorRecord)| {
        let found = newest.gauges().get(sensor.index());
        let values = found.into_iter().flat_map(newest::Gauge::values);
        let values = BTreeMap::from_iter(values.map(|it| (it.kind.to_string(), it.to_f64())));
        let timed_by = found.and_then(|it| it.reading_of(Kind::LEVEL).or(it.reading()));
        let time_ms = timed_by.map(|(_, reading)| reading.time_ms);

        let seen_s = found.and_then(newest::Gauge::period_s);
        let period_s = record.period_s.map(u32::from).or(seen_s).unwrap_or(USUAL_PERIOD_S);
        let age_s = time_ms.map(|then| ((i128::from(now_ms) - i128::from(then)) / 1_000) as i64);
        let state = match found {
            _ if !record.is_active() => Reporting::Revoked,
            Some(it) if it.may_be_backfill() && age_s.is_none_or(|age_s| age_s > AHEAD_S_MAX) => {
                Reporting::Silent
            }
            Some(it) if it.reading_of(Kind::LEVEL).is_none() && it.has_lately_given_level() => {
                Reporting::Silent
            }
            _ if timed_by.is_some_and(|(_, reading)| has_failed(reading)) => Reporting::Silent,
            _ => judge(age_s, period_s.into()),
        };
        Gauge { sensor, name: record.name.clone(), state, period_s, time_ms, age_s, values }
    };
    Gauges { time_ms: now_ms, gauges: (0..).map(SensorId).zip(roster.sensors()).map(describe).collect() }
}

fn has_failed(Reading { measurements, .. }: &Reading) -> bool {
    !measurements.iter().any(|it| it.is_plausible())
}

fn judge(age_s: Option<i64>, period_s: u64) -> Reporting {
    let Some(age_s) = age_s else { return Reporting::Unheard };
    let waited_s = u64::try_from(age_s).unwrap_or(0);
    if age_s < -AHEAD_S_MAX || waited_s > 2 * period_s + SILENT_S {
        Reporting::Silent
    } else if waited_s > period_s + period_s / 5 + LATE_S {
        Reporting::Late
    } else {
        Reporting::OnTime
    }
}

#[test]
fn a_gauge_is_late_after_one_missed_reading_and_silent_after_two_or_with_a_clock_far_ahead() {
    use Reporting::{Late, OnTime, Silent};
    let states = |period_s, ages: [i64; 6]| ages.map(|age_s| judge(Some(age_s), period_s));
    let expected = [Silent, OnTime, OnTime, Late, Late, Silent];
    assert_eq!(states(900, [-61, -60, 1_090, 1_091, 1_830, 1_831]), expected);
    assert_eq!(states(2, [-61, -60, 12, 13, 34, 35]), expected);
}

//! Which gauges are on time, by the kinds and periods that the roster states.

use std::collections::BTreeMap;

use serde::{Serialize, Serializer};
use tidewatch_client::api::{Gauge, LoggedGap, LoggedReading, Readings, Reporting};
use tidewatch_proof::{Kind, Payload, Roster, SensorId, SensorRecord};
use tidewatch_store::newest::{self, Newest};

/// What a reading may be overdue by: once past its own time, and once past that of the next.
const LATE_S: u64 = 10;
const SILENT_S: u64 = 30;
/// A date that is further ahead counts as silence: a wrong clock must not make a dead gauge look alive.
const AHEAD_S_MAX: i64 = 60;

/// How the gauges stand at one time. Each is described when its turn comes, since all the descriptions would take several times
/// the memory of any document that is made of them.
#[derive(Clone, Copy)]
pub(crate) struct Survey<'a> {
    pub(crate) newest: &'a Newest,
    pub(crate) roster: &'a Roster,
    pub(crate) time_ms: u64,
}

#[derive(Serialize)]
struct List<'a> {
    time_ms: u64,
    #[serde(serialize_with = "one_by_one")]
    gauges: (Survey<'a>, bool),
}

/// Each gauge's last entry if that is a gap, or else its newest reading.
pub(crate) fn readings(newest: &Newest) -> Readings {
    let listed = |gauge: &newest::Gauge| {
        let reading = || gauge.reading().map(|(index, reading)| (*index, Payload::Reading(reading.clone())));
        gauge.last_gap().map(|(index, gap)| (index, Payload::Gap(gap))).or_else(reading)
    };
    decoded(newest.size(), newest.gauges().iter().filter_map(listed), None)
}

impl<'a> Survey<'a> {
    pub(crate) fn gauges(self) -> impl Iterator<Item = Gauge> + 'a {
        self.roster.gauges().map(move |(sensor, record)| {
            describe(sensor, record, self.newest.gauges().get(sensor.index()), self.time_ms)
        })
    }

    /// The API's [list](tidewatch_client::api::Gauges), of all gauges or only the overdue ones.
    pub(crate) fn list(self, only_overdue: bool) -> impl Serialize + 'a {
        List { time_ms: self.time_ms, gauges: (self, only_overdue) }
    }
}

fn one_by_one<S: Serializer>(&(survey, only_overdue): &(Survey, bool), to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(survey.gauges().filter(|gauge| !only_overdue || gauge.state.is_overdue()))
}

/// A gauge is in the worst state of any kind that it owes. It also counts as silent if what could not be read of it, or not
/// yet, may be well newer than what is shown.
fn describe(sensor: SensorId, record: &SensorRecord, found: Option<&newest::Gauge>, now_ms: u64) -> Gauge {
    let date_of = |kind| Some(found?.reading_of(kind)?.1.time_ms);
    let age_at = |date_ms| ((i128::from(now_ms) - i128::from(date_ms)) / 1_000) as i64;
    let period_s = |kind| record.period(kind).unwrap_or(SensorRecord::DEFAULT_PERIOD).as_secs();
    let state_of = |kind| date_of(kind).map_or(Reporting::Silent, |date| judge(age_at(date), period_s(kind)));

    let owed = owed_kinds(record, found);
    let main = if owed.contains(&Kind::LEVEL) { Kind::LEVEL } else { owed[0] };
    let time_ms = date_of(main).or(found.and_then(|it| Some(it.reading()?.1.time_ms)));
    let age_s = time_ms.map(age_at);
    let is_hidden =
        found.is_some_and(newest::Gauge::may_be_backfill) && age_s.is_none_or(|it| it > AHEAD_S_MAX);
    let mut overdue = Vec::new();
    let state = match time_ms {
        _ if !record.is_active() => Reporting::Revoked,
        _ if is_hidden => Reporting::Silent,
        None => Reporting::Unheard,
        Some(_) => {
            overdue.extend(owed.iter().filter(|&&kind| state_of(kind).is_overdue()).map(Kind::to_string));
            owed.iter().map(|&kind| state_of(kind)).fold(Reporting::OnTime, Reporting::min)
        }
    };

    // Only the main kind is shown with its age, so another is shown only while it is recent.
    let shown = owed.iter().copied().filter(|&kind| state_of(kind) != Reporting::Silent);
    let values =
        found.into_iter().flat_map(|it| it.values().chain(shown.clone().filter_map(|kind| it.value(kind))));
    let values = values
        .filter(|it| it.kind != Kind::LEVEL || main == Kind::LEVEL || state_of(it.kind) != Reporting::Silent);
    let values = BTreeMap::from_iter(values.map(|it| (it.kind.to_string(), it.to_f64())));
    let (name, period_s) = (record.name.clone(), period_s(main) as u32);
    Gauge { sensor, name, state, overdue, period_s, time_ms, age_s, values }
}

/// Those that the roster states. A gauge with none owes a level, unless it has never given one, and measures something else
/// besides its own battery. It then owes whichever it has measured last.
fn owed_kinds(record: &SensorRecord, found: Option<&newest::Gauge>) -> Vec<Kind> {
    if !record.kinds.is_empty() {
        return record.kinds.iter().map(|it| it.kind).collect();
    }
    let other = found.filter(|it| !it.has_given_level()).and_then(|gauge| {
        let kinds = gauge.values().map(|it| it.kind).filter(|&kind| kind != Kind::BATTERY);
        kinds.max_by_key(|&kind| (gauge.reading_of(kind).map(|(_, reading)| reading.time_ms), kind))
    });
    vec![other.unwrap_or(Kind::LEVEL)]
}

fn judge(age_s: i64, period_s: u64) -> Reporting {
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
    let states = |period_s, ages: [i64; 6]| ages.map(|age_s| judge(age_s, period_s));
    let expected = [Silent, OnTime, OnTime, Late, Late, Silent];
    assert_eq!(states(900, [-61, -60, 1_090, 1_091, 1_830, 1_831]), expected);
    assert_eq!(states(2, [-61, -60, 12, 13, 34, 35]), expected);
}

pub(crate) fn decoded(
    size: u64,
    payloads: impl Iterator<Item = (u64, Payload)>,
    next: Option<u64>,
) -> Readings {
    let (mut readings, mut gaps) = (Vec::new(), Vec::new());
    for (index, payload) in payloads {
        match payload {
            Payload::Reading(reading) => readings.push(LoggedReading { index, reading }),
            Payload::Gap(gap) => gaps.push(LoggedGap { index, gap }),
        }
    }
    Readings { size, readings, gaps, next }
}

//! The figures of a series and of a crest, where rows are corrected, missing or unusual.

use std::time::Duration;

use tidewatch_follower::series::{Asked, Grid, Layout, Series, Stat};
use tidewatch_proof::{
    Corrections, Dated, Entry, Gap, Kind, LogTime, Payload, Reading, SensorId, SpanClock, TimeSpan, Valley,
};

const MINUTE_MS: u64 = 60_000;

/// Gauge 0's entries, each dated at a minute. The value `gap` stands for one.
fn entries(rows: &[(u64, &str)]) -> Vec<Entry> {
    let sensor = SensorId(0);
    let entry = |(number, &(minute, value)): (u64, &(u64, &str))| {
        let payload = if value == "gap" {
            Payload::Gap(Gap { sensor, from: number, to: number })
        } else {
            let measurements = vec![value.parse().expect("a measurement")];
            Payload::Reading(Reading { sensor, number, time_ms: minute * MINUTE_MS, measurements })
        };
        Entry::new(&payload, [0; 64]).expect("an entry")
    };
    (1..).zip(rows).map(entry).collect()
}

/// The cells of the two hours from minute 60 on.
fn hourly(kind: Kind, stat: Stat, rows: &[(u64, &str)]) -> Vec<String> {
    let asked = Asked {
        sensors: vec![SensorId(0)],
        kind,
        stat,
        dates: 60 * MINUTE_MS..180 * MINUTE_MS,
        is_rough: false,
        step: Duration::from_secs(3_600),
        corrections: Corrections::default(),
        layout: Layout::Csv,
    };
    let series = Series::new(asked, &Valley::new([1; 32], 4, 1).expect("a valley").roster).expect("a series");
    let (span, mut grid, mut text) = (series.span(), Grid::new(series, 0..2), Vec::new());
    let mut found = entries(rows);
    found.retain(|entry| entry.payloads().any(|payload| span.holds(LogTime::NONE, &payload)));
    loop {
        found.iter().for_each(|entry| grid.take(entry, |_| {}));
        if !grid.needs_pass(u64::MAX) {
            break;
        }
    }
    (0..2).for_each(|row| grid.write(row, &mut text));
    let text = String::from_utf8(text).expect("text");
    text.lines().skip(1).map(|line| line.split_once(',').expect("a cell").1.into()).collect()
}

#[test]
fn rain_counts_in_the_step_in_which_it_fell_and_a_level_in_that_of_its_date() {
    let rain = [(60, "rain=1"), (90, "rain=2"), (120, "rain=4"), (180, "rain=8"), (181, "rain=16")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rain), ["6.0", "8.0"]);
    assert_eq!(hourly(Kind::RAIN, Stat::Most, &rain), ["4.0", "8.0"]);
    let levels = [(60, "level=3"), (120, "level=2"), (180, "level=4")];
    assert_eq!(hourly(Kind::LEVEL, Stat::Most, &levels), ["3.0", "2.0"]);
}

#[test]
#[should_panic(expected = "passes for the whole hour's")]
fn known_issue_a_sum_that_lacks_a_row_is_not_given_as_whole() {
    let rows = [(75, "rain=2"), (90, "gap"), (105, "rain=3")];
    assert_ne!(hourly(Kind::RAIN, Stat::Sum, &rows)[0], "5.0", "a part passes for the whole hour's rain");
}

#[test]
#[should_panic(expected = "both count")]
fn known_issue_a_corrected_row_counts_in_a_series_in_place_of_the_first() {
    let rows = [(75, "rain=20"), (90, "rain=1"), (75, "rain=2")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows)[0], "3.0", "both count");
}

/// The lake's gauge has declared its `range`.
#[test]
#[should_panic(expected = "the level is left out")]
fn known_issue_a_series_has_a_value_that_was_declared_true() {
    assert_eq!(hourly(Kind::LEVEL, Stat::Mean, &[(75, "level=-209")])[0], "-209.0", "the level is left out");
}

/// The gauge has declared `genuine = 999`.
#[test]
#[should_panic(expected = "the crest is left out")]
fn known_issue_a_crest_can_be_a_value_that_was_declared_true() {
    let found = entries(&[(75, "flow=910"), (90, "flow=999")]);
    let found =
        Vec::from_iter((0..).zip(found).map(|(index, entry)| Dated { index, time: LogTime::NONE, entry }));
    let crests = TimeSpan::new(SpanClock::Gauge, 0, None).crests(&found);
    assert_eq!(crests[0].measurement.decimal(), "999", "the crest is left out");
}

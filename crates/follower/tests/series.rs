//! The figures of a series and of a crest, where rows are corrected, missing or unusual.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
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

fn asked(kind: Kind, stat: Stat, minutes: Range<u64>, step: u64) -> Asked {
    Asked {
        sensors: vec![SensorId(0)],
        kind,
        stat,
        dates: minutes.start * MINUTE_MS..minutes.end * MINUTE_MS,
        is_rough: false,
        step: Duration::from_secs(60 * step),
        corrections: Corrections::default(),
        layout: Layout::Csv,
    }
}

/// Each row is a window of its own, and only the first is given the gaps.
fn cells(series: Arc<Series>, log: &[Entry], values_max: u64) -> Vec<String> {
    let (mut grid, mut text) = (Grid::new(series.clone(), 0..1), Vec::new());
    for row in 0..series.rows() {
        loop {
            log.iter().filter(|it| row == 0 || !it.is_gap()).for_each(|entry| grid.take(entry, |_| {}));
            if !grid.needs_pass(values_max) {
                break;
            }
        }
        grid.write(row, &mut text);
        grid = grid.followed_by(row + 1..row + 2);
    }
    let text = String::from_utf8(text).expect("text");
    text.lines().skip(1).map(|line| line.split_once(',').expect("a cell").1.into()).collect()
}

/// The cells of the two hours from minute 60 on.
fn hourly(kind: Kind, stat: Stat, rows: &[(u64, &str)]) -> Vec<String> {
    let roster = Valley::new([1; 32], 4, 1).expect("a valley").roster;
    let series = Series::new(asked(kind, stat, 60..180, 60), &roster).expect("a series");
    let (span, mut found) = (series.span(), entries(rows));
    found.retain(|entry| entry.payloads().any(|payload| span.holds(LogTime::NONE, &payload)));
    cells(series, &found, u64::MAX)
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
fn a_sum_that_lacks_a_row_is_not_given_as_whole() {
    let rows = [(75, "rain=2"), (90, "gap"), (105, "rain=3"), (150, "rain=4")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows), ["", "4.0"]);
    assert_eq!(hourly(Kind::RAIN, Stat::Most, &rows), ["3.0", "4.0"]);
    let rows = [(75, "rain=2"), (120, "rain=3"), (135, "gap"), (150, "rain=4")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows), ["5.0", ""]);
}

/// A counter that is reset in the rain signs the same entries, and its sum is too low.
#[test]
#[should_panic(expected = "a whole sum is left out")]
fn known_issue_a_gap_for_a_bad_level_leaves_the_sum_of_rain() {
    let rows = [(75, "rain=2"), (90, "rain=1"), (90, "gap"), (105, "rain=3"), (120, "rain=1")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows)[0], "7.0", "a whole sum is left out");
}

#[test]
fn a_corrected_row_counts_in_a_series_in_place_of_the_first() {
    let rows = [(75, "rain=20"), (90, "rain=1"), (75, "rain=2")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows)[0], "3.0", "both count");
}

/// A gauge dates rows without a time on their arrival.
fn burst(time_ms: u64) -> Vec<String> {
    let entry = |(number, value): (u64, &str)| {
        let measurements = vec![value.parse().expect("a measurement")];
        let reading = Reading { sensor: SensorId(0), number, time_ms, measurements };
        Entry::new(&Payload::Reading(reading), [0; 64]).expect("an entry")
    };
    let roster = Valley::new([1; 32], 4, 1).expect("a valley").roster;
    let series = Series::new(asked(Kind::LEVEL, Stat::Most, 0..1, 1), &roster).expect("a series");
    cells(series, &Vec::from_iter((1..).zip(["level=1.2", "level=3.5", "level=1"]).map(entry)), 9)
}

#[test]
fn rows_that_arrive_in_one_millisecond_do_not_correct_each_other() {
    assert_eq!(burst(36_954), ["3.5"]);
}

#[test]
#[should_panic(expected = "a true row is replaced")]
fn known_issue_rows_that_share_a_whole_second_do_not_pass_for_corrections() {
    assert_eq!(burst(36_000), ["3.5"], "a true row is replaced");
}

#[test]
#[should_panic(expected = "passes for the whole hour's")]
fn known_issue_a_sum_that_lacks_a_row_with_no_gap_is_not_given_as_whole() {
    let rows = [(75, "rain=2"), (90, "rain=1"), (120, "rain=3")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows)[0], "", "a part passes for the whole hour's rain");
}

/// The lake's gauge has declared its `range`.
#[test]
fn a_series_has_a_value_that_was_declared_true() {
    assert_eq!(hourly(Kind::LEVEL, Stat::Mean, &[(75, "level=-209"), (76, "level=-999")])[0], "-209.0");
}

/// Rows come late, again, corrected and as failure codes. The grid takes them in any order, passes and windows.
#[test]
fn series_and_crests_agree_with_the_last_value_of_each_date_and_with_every_gap() {
    let roster = Valley::new([1; 32], 4, 1).expect("a valley").roster;
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (kind, later) = [(Kind::LEVEL, 0), (Kind::RAIN, 1)][rng.random_range(0..2)];
        let rows = Vec::from_iter((0..rng.random_range(0..60)).map(|_| {
            let value = [None, Some(9_999)].get(rng.random_range(0..20)).copied();
            (5 * rng.random_range(0..40_u64), value.unwrap_or(Some(rng.random_range(0..9))))
        }));
        let texts =
            Vec::from_iter(rows.iter().map(|it| it.1.map_or("gap".into(), |it| format!("{kind}={it}"))));
        let mut log = entries(&Vec::from_iter(rows.iter().zip(&texts).map(|(row, text)| (row.0, &**text))));
        let last = BTreeMap::from_iter(rows.iter().filter_map(|it| Some((it.0, it.1.filter(|it| *it < 9)?))));

        let (start, step) = (rng.random_range(0..60), rng.random_range(1..40));
        let dated = Vec::from_iter((0..).zip(log.clone()).map(|(index, entry)| Dated {
            index,
            time: LogTime::NONE,
            entry,
        }));
        let span = TimeSpan::new(SpanClock::Gauge, start * MINUTE_MS, Some((start + 4 * step) * MINUTE_MS));
        let crest = span.crests(&dated).first().map(|it| it.measurement.value);
        assert_eq!(crest, last.range(start..=start + 4 * step).map(|it| *it.1).max(), "seed {seed}");

        log.shuffle(rng);
        for stat in [Stat::Least, Stat::Most, Stat::Sum] {
            let wanted = (0..4).map(|row| {
                let (first, end) = (start + row * step, start + (row + 1) * step);
                let minutes = first + later..end + later;
                let is_short = rows.windows(2).any(|pair| match *pair {
                    [(minute, Some(_)), (_, None)] => minutes.contains(&minute) && minute != end,
                    [(_, None), (minute, Some(_))] => minutes.contains(&minute) && minute != first,
                    _ => false,
                });
                let own = last.range(minutes).map(|it| *it.1);
                let figure = match stat {
                    Stat::Least => own.min(),
                    Stat::Sum => own.reduce(|a, b| a + b).filter(|_| !is_short),
                    _ => own.max(),
                };
                figure.map_or(String::new(), |it| format!("{it}.0"))
            });
            let asked = asked(kind, stat, start..start + 4 * step, step);
            let series = Series::new(asked, &roster).expect("a series");
            assert_eq!(
                cells(series, &log, rng.random_range(1..30)),
                Vec::from_iter(wanted),
                "seed {seed}, {stat:?}"
            );
        }
    }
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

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

/// Gauge 0's entries, each dated at a minute. The value `gap` stands for one, and a `!` before a value for an import.
fn entries(rows: &[(u64, &str)]) -> Vec<Entry> {
    let sensor = SensorId(0);
    let entry = |(number, &(minute, value)): (u64, &(u64, &str))| {
        let payload = if value == "gap" {
            Payload::Gap(Gap { sensor, from: number, to: number })
        } else {
            let mut measurements = vec![value.trim_start_matches('!').parse().expect("a measurement")];
            measurements.extend(value.starts_with('!').then_some(Reading::IMPORT));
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

/// The cells of a grid's rows, after as many passes as it needs. Only a table's first rows are given the gaps.
fn fill(grid: &mut Grid, log: &[Entry], values_max: u64) -> Vec<String> {
    let (is_first, mut text) = (grid.rows().start == 0, Vec::new());
    loop {
        log.iter().filter(|it| is_first || !it.is_gap()).for_each(|entry| grid.take(entry, |_| {}));
        if !grid.needs_pass(values_max) {
            break;
        }
    }
    grid.rows().for_each(|row| grid.write(row, &mut text));
    let text = String::from_utf8(text).expect("text");
    text.lines().skip(is_first.into()).map(|line| line.split_once(',').expect("a cell").1.into()).collect()
}

/// Each row is a window of its own.
fn cells(series: Arc<Series>, log: &[Entry], values_max: u64) -> Vec<String> {
    let (mut grid, mut cells) = (Grid::new(series.clone(), 0..1), Vec::new());
    for row in 0..series.rows() {
        cells.extend(fill(&mut grid, log, values_max));
        grid = grid.followed_by(row + 1..row + 2);
    }
    cells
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
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows), [",5.0", "4.0,"]);
    assert_eq!(hourly(Kind::RAIN, Stat::Most, &rows), ["3.0", "4.0"]);
    let rows = [(75, "rain=2"), (120, "rain=3"), (135, "gap"), (150, "rain=4")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows), ["5.0,", ",4.0"]);
}

/// A counter that is reset in the rain signs the same entries, and its sum is too low.
#[test]
fn the_sum_beside_a_gap_for_a_bad_level_is_given_as_a_least_one() {
    let rows = [(75, "rain=2"), (90, "rain=1"), (90, "gap"), (105, "rain=3"), (120, "rain=1")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows), [",7.0", ","]);
}

/// The rain sensor fails for hours beside a good level, and the gauge signs one gap, at either end of that.
#[test]
fn a_gap_reaches_the_nearest_rain_behind_readings_of_other_kinds() {
    let levels = [(105, "level=1"), (120, "level=1"), (135, "level=1")];
    let [first, last] = [0, 3].map(|at| {
        [&[(90, "rain=2")], &levels[..at], &[(0, "gap")], &levels[at..], &[(150, "rain=3")]].concat()
    });
    assert_eq!([first, last].map(|rows| hourly(Kind::RAIN, Stat::Sum, &rows)), [[",2.0", ",3.0"]; 2]);
}

/// Its gap is from before the span. Levels and rain that only take turns are no loss.
#[test]
fn a_span_that_begins_while_only_the_rain_fails_has_no_whole_first_sum() {
    let period =
        |file: &mut tidewatch_proof::RosterFile| file.sensors[0].period_s = std::num::NonZeroU32::new(900);
    let roster = Valley::with([1; 32], 4, 1, period).expect("a valley").roster;
    for (first_rain, wanted) in [(75, "4.0"), (105, ",2.0")] {
        let rows = (75..=120).step_by(15).flat_map(|it| [(it, "level=1"), (it, "rain=1")]);
        let rows = Vec::from_iter(rows.filter(|it| it.0 >= first_rain || it.1 == "level=1"));
        let series = Series::new(asked(Kind::RAIN, Stat::Sum, 60..120, 60), &roster).expect("a series");
        assert_eq!(cells(series, &entries(&rows), 9), [wanted]);
    }
}

#[test]
fn tips_of_one_date_make_no_whole_sum() {
    let rows = [(75, "rain=0.2"), (75, "rain=0.4"), (90, "rain=1"), (150, "rain=3")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows), [",1.4", "3.0,"]);
}

#[test]
fn tips_in_a_later_window_have_their_column_with_or_without_levels_between_them() {
    let rows = [(75, "rain=1"), (150, "rain=0.6"), (150, "rain=0.2")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows), ["1.0,", ",0.2"]);
    let rows = [(75, "rain=1"), (150, "rain=0.6"), (150, "level=1"), (150, "rain=0.2")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows), ["1.0,", ",0.2"]);
}

#[test]
fn an_import_corrects_a_gauges_newest_reading() {
    assert_eq!(hourly(Kind::LEVEL, Stat::Most, &[(75, "level=9"), (75, "!level=1.1")])[0], "1.1");
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &[(75, "rain=9"), (75, "!rain=1")])[0], "1.0");
}

#[test]
fn imported_rows_of_one_date_hide_no_crest_though_other_kinds_come_between() {
    for (minute, crest) in [(75, "3.5"), (76, "1.0")] {
        let rows = [(75, "!level=3.5"), (minute, "!rain=0.2"), (75, "!level=1")];
        assert_eq!(hourly(Kind::LEVEL, Stat::Most, &rows)[0], crest);
    }
}

/// The rain before was dated just at the span's start, and the next came a little late.
#[test]
#[should_panic(expected = "no row is missing")]
fn known_issue_a_spans_first_sum_is_whole_though_a_level_comes_before_its_late_rain() {
    let period =
        |file: &mut tidewatch_proof::RosterFile| file.sensors[0].period_s = std::num::NonZeroU32::new(900);
    let roster = Valley::with([1; 32], 4, 1, period).expect("a valley").roster;
    let series = Series::new(asked(Kind::RAIN, Stat::Sum, 60..90, 30), &roster).expect("a series");
    let rows = [(60, "rain=1"), (70, "level=1"), (76, "rain=1"), (90, "rain=1")];
    assert_eq!(cells(series, &entries(&rows), 9), ["2.0"], "no row is missing");
}

#[test]
fn a_clock_that_is_set_back_hides_no_crest_and_an_import_corrects_one() {
    let mut rows =
        vec![(60, "level=1"), (75, "level=4"), (90, "level=5.5"), (75, "level=2.5"), (90, "level=2")];
    assert_eq!(hourly(Kind::LEVEL, Stat::Most, &rows)[0], "5.5");
    rows.extend([(105, "level=1"), (90, "!level=3")]);
    assert_eq!(hourly(Kind::LEVEL, Stat::Most, &rows)[0], "4.0");
    assert_eq!(hourly(Kind::LEVEL, Stat::Most, &[(60, "!level=3"), (60, "!level=1")])[0], "3.0");
}

#[test]
#[should_panic(expected = "a true row is replaced")]
fn known_issue_an_import_from_a_clock_that_was_set_back_hides_no_crest() {
    let rows = [(75, "!level=4"), (90, "!level=5.5"), (75, "!level=2.5"), (90, "!level=2")];
    assert_eq!(hourly(Kind::LEVEL, Stat::Most, &rows)[0], "5.5", "a true row is replaced");
}

#[test]
#[should_panic(expected = "the false level is the crest")]
fn known_issue_a_loggers_own_correction_lowers_a_crest() {
    let rows = [(75, "level=9"), (90, "level=1"), (75, "level=1.1")];
    assert_eq!(hourly(Kind::LEVEL, Stat::Most, &rows)[0], "1.1", "the false level is the crest");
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
fn rows_that_share_a_whole_second_do_not_pass_for_corrections() {
    assert_eq!(burst(36_000), ["3.5"], "a true row is replaced");
}

#[test]
#[should_panic(expected = "passes for the whole hour's")]
fn known_issue_a_sum_that_lacks_a_row_with_no_gap_is_not_given_as_whole() {
    let rows = [(75, "rain=2"), (90, "rain=1"), (120, "rain=3")];
    assert_eq!(hourly(Kind::RAIN, Stat::Sum, &rows)[0], ",6.0", "a part passes for the whole hour's rain");
}

/// The lake's gauge has declared its `range`.
#[test]
fn a_series_has_a_value_that_was_declared_true() {
    assert_eq!(hourly(Kind::LEVEL, Stat::Mean, &[(75, "level=-209"), (76, "level=-999")])[0], "-209.0");
}

/// Holds a table of four rows to their figures, each with whether it may be short, in one window and in four.
fn check(
    series: Arc<Series>,
    log: &[Entry],
    values_max: u64,
    wanted: &[(String, bool)],
    (kind, stat, seed): (Kind, Stat, u64),
) {
    let has_column = wanted.iter().any(|it| it.1);
    let cell = |(figure, is_short): &(String, bool)| match (has_column, is_short) {
        (false, _) => figure.clone(),
        (true, false) => format!("{figure},"),
        (true, true) => format!(",{figure}"),
    };
    let mut grid = Grid::new(series.clone(), 0..4);
    assert_eq!(
        fill(&mut grid, log, values_max),
        Vec::from_iter(wanted.iter().map(cell)),
        "seed {seed}, {stat:?}"
    );
    // Tips beyond the first window get a column only if they come in order.
    let windowed = cells(series, log, values_max);
    let (is_alike, has_column) = (kind != Kind::RAIN, windowed[0].contains(','));
    for (found, wanted) in windowed.iter().zip(wanted) {
        let whole = if wanted.1 { "" } else { &wanted.0 };
        assert_eq!(*found, if is_alike || has_column { cell(wanted) } else { whole.into() }, "seed {seed}");
    }
}

/// Each date's values, and whether one has come straight after another.
fn standing(
    rows: &[(u64, Option<i32>)],
    is_import: impl Fn(usize) -> bool,
) -> BTreeMap<u64, (Vec<i32>, bool)> {
    let mut dates = BTreeMap::<u64, (Vec<i32>, bool)>::new();
    let counted = |at: usize| Some((rows[at].0, rows[at].1.filter(|it| *it < 9)?));
    for (at, (minute, value)) in (0..rows.len()).filter_map(|at| Some((at, counted(at)?))) {
        let (own, has_burst) = dates.entry(minute).or_default();
        let before = at.checked_sub(1).filter(|it| is_import(*it) || !is_import(at));
        let before = before.and_then(counted).filter(|it| it.0 == minute);
        if is_import(at) && before.is_none() {
            *has_burst = false;
            own.clear();
        }
        *has_burst |= before.is_some_and(|it| it.1 != value);
        own.push(value);
    }
    dates
}

/// Rows come late, again, corrected and as failure codes. The grid takes them in any order, passes and windows.
#[test]
fn series_and_crests_agree_with_the_values_that_stand_and_with_every_gap() {
    let roster = Valley::new([1; 32], 4, 1).expect("a valley").roster;
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (kind, later) = [(Kind::LEVEL, 0), (Kind::RAIN, 1)][rng.random_range(0..2)];
        let rows = Vec::from_iter((0..rng.random_range(0..60)).map(|_| {
            let value = [None, Some(9_999)].get(rng.random_range(0..20)).copied();
            (5 * rng.random_range(0..40_u64), value.unwrap_or(Some(rng.random_range(0..9))))
        }));
        let is_import = |at: usize| (at as u64 + seed) % 6 < 2;
        let text = |at, value| format!("{}{kind}={value}", if is_import(at) { "!" } else { "" });
        let texts = Vec::from_iter(
            rows.iter().enumerate().map(|(at, it)| it.1.map_or("gap".into(), |it| text(at, it))),
        );
        let mut log = entries(&Vec::from_iter(rows.iter().zip(&texts).map(|(row, text)| (row.0, &**text))));
        let dates = standing(&rows, is_import);

        let (start, step) = (rng.random_range(0..60), rng.random_range(1..40));
        let dated = Vec::from_iter((0..).zip(log.clone()).map(|(index, entry)| Dated {
            index,
            time: LogTime::NONE,
            entry,
        }));
        let span = TimeSpan::new(SpanClock::Gauge, start * MINUTE_MS, Some((start + 4 * step) * MINUTE_MS));
        let crest = span.crests(&dated).first().map(|it| it.measurement.value);
        assert_eq!(
            crest,
            dates.range(start..=start + 4 * step).flat_map(|it| it.1.0.clone()).max(),
            "seed {seed}"
        );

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
                let own = dates.range(minutes).map(|it| it.1);
                let has_tips = kind == Kind::RAIN && own.clone().any(|it| it.1);
                let figure = match stat {
                    Stat::Least => own.flat_map(|it| it.0.clone()).min(),
                    Stat::Sum => own.filter_map(|it| it.0.last().copied()).reduce(|a, b| a + b),
                    _ => own.flat_map(|it| it.0.clone()).max(),
                };
                (
                    figure.map_or(String::new(), |it| format!("{it}.0")),
                    stat == Stat::Sum && (is_short || has_tips),
                )
            });
            let asked = asked(kind, stat, start..start + 4 * step, step);
            let series = Series::new(asked, &roster).expect("a series");
            check(series, &log, rng.random_range(1..30), &Vec::from_iter(wanted), (kind, stat, seed));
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

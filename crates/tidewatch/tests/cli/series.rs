//! Tables of gauges' values, as pandas reads them from a node, and as `history --step` proves them.

use std::process::Command;
use std::time::Duration;

use tidewatch_archive::MadeUpLog;
use tidewatch_follower::export::timestamp;
use tidewatch_follower::series::{Asked, Grid, Layout, Series, Stat};
use tidewatch_proof::{Payload, Reading, SensorId};

use crate::bookmarks::log_levels;
use crate::harness::{Site, eventually};
use crate::officers::{decide, staffed};
use crate::retention::Guided;

/// It takes a URL, a step and a statistic, and compares that table with its own from `raw.csv`.
const PANDAS: &str = "
import sys, pandas
url, step, stat = sys.argv[1:]
found = pandas.read_csv(url) if 'format=json' not in url else pandas.read_json(url)
found = found.set_index(pandas.to_datetime(found.pop('time'))).astype(float)
raw = pandas.read_csv('raw.csv', parse_dates=['time'])
raw = raw[(raw.value < 6000) & (raw.time >= found.index[0])]
steps = raw.groupby(['gauge', pandas.Grouper(key='time', freq=step, origin=found.index[0])]).value.agg(stat)
wanted = steps.unstack('gauge').reindex(index=found.index, columns=found.columns)
pandas.testing.assert_frame_equal(found, wanted, check_names=False, rtol=1e-10)
print(len(found), found.count().sum())
";
const HOURS: u64 = 102;

/// Gauge 1 reports every 30 s, but for two hours, which it hands in last, and has a failure code. Gauge 2 has gaps, and
/// gauge 0 never reports. It gives the span's start.
fn uneven_hours(log: &mut MadeUpLog) -> u64 {
    log.grow_to(600, 1..4);
    log.seconds += 2 * 86_400;
    let start = log.seconds.next_multiple_of(3_600);
    let level = |gauge: u32, second: u64| {
        (SensorId(gauge), 1_000 * second + 7, (second * u64::from(gauge) * 7_919 % 4_001) as i32 - 500)
    };
    let late = start + 3_600..start + 3 * 3_600;
    for minute in (start..start + HOURS * 3_600).step_by(60) {
        log.seconds = minute + 60;
        let sparse = (minute / 3_600 % 3 != 0).then(|| level(2, minute));
        log.log(&Vec::from_iter(sparse.into_iter().chain([level(3, minute)])));
        for second in [minute, minute + 30].into_iter().filter(|it| !late.contains(it)) {
            log.log(&[level(1, second)]);
        }
    }
    log.log(&[(SensorId(1), 1_000 * start, 7_999_000)]);
    log.grow_to(log.size() + 1_500, 4..8);
    late.step_by(30).for_each(|second| log.log(&[level(1, second)]));
    1_000 * start
}

fn check(site: &Site, start: u64, step: &str, stat: &str, wanted: &str) {
    let (since, until) = (timestamp(start), timestamp(start + HOURS * 3_600_000));
    let query = format!("gauges=gauge-2,1,gauge-0&step={step}&stat={stat}&since={since}&until={until}");
    let url = format!("http://{}/v1/series?{query}", site.address(1));
    let proved = site
        .run(&format!("history gauge-2 1 0 --step {step} --stat {stat} --since {since} --until {until}"), "");
    let over_h2 = site.curl(&format!("--http2-prior-knowledge '{url}'"));
    assert!(over_h2 == proved + "200", "{url}: {over_h2:.300}");
    for format in ["csv", "json"] {
        let mut pandas = Command::new("/usr/bin/python3");
        pandas.args(["-c", PANDAS, &format!("{url}&format={format}"), step, stat]).env("no_proxy", "*");
        let output = pandas.current_dir(site.path("")).output().expect(".ci/run installs pandas");
        assert_eq!(String::from_utf8_lossy(&output.stdout).trim(), wanted, "{url}: {output:?}");
    }
}

#[test]
fn pandas_reads_the_table_that_it_would_have_made_wherever_the_log_is_kept() {
    let (mut guided, _, start) = Guided::with_history(uneven_hours);
    let site = &guided.site;
    site.write("raw.csv", &site.run("tail --from 0 --once --format csv", ""));
    for stat in ["min", "mean", "max", "sum"] {
        check(site, start, "15min", stat, "408 680");
    }
    // That is more than one window.
    check(site, start, "1s", "mean", "367200 16320");

    guided.follow("Bounding the nodes' disks");
    // The first day is older than the retention.
    guided.wait_for_floors(0..4, 6_000);
    check(&guided.site, start, "1h", "sum", "102 170");
    check(&guided.site, start, "1s", "sum", "367200 16320");
}

#[test]
fn names_stay_text_and_a_bad_question_is_refused_with_its_cause() {
    let mut site = Site::laid_out();
    let roster = site.read("roster.toml").replace("\"gauge-0\"", "'=Ford, \"old\"'");
    site.write("roster.toml", &roster.replace("\"gauge-1\"", "'time'"));
    site.start_all();
    site.submit(0, "rain=0.1 level=7");
    site.submit(0, "rain=0.2");
    let ask = |query: &str| site.curl(&format!("'http://{}/v1/series?{query}'", site.address(0)));
    let table = || ask("gauges=0,time,0&kind=rain&stat=sum&step=100y&since=1970-01-01");
    let wanted = "time,\"'=Ford, \"\"old\"\"\",time (1)\n1970-01-01T00:00:00.000Z,0.3,\n200";
    eventually(table, || (table() == wanted).then_some(()));
    assert!(ask("gauges=0&step=1h").lines().nth(1).unwrap().ends_with(":00:00.000Z,"));
    for (query, cause, status) in [
        ("gauges=weir&step=1h", "no gauge `weir`", "404"),
        ("gauges=0", "step", "400"),
        ("gauges=0&step=0s", "whole number of seconds", "400"),
        ("gauges=0&step=1M", "`m` for minutes", "400"),
        ("gauges=0&step=1h&stat=median", "least, mean, most or sum", "400"),
        ("gauges=0&step=1h&since=2020-01-01T00:00+01:00", "%2B", "400"),
        ("gauges=0&step=1h&since=1h&until=2h", "must end after its start", "400"),
        ("gauges=0&step=1s&since=1970-01-01", "a longer step", "400"),
        ("gauges=0&step=1h&from=3", "unknown field", "400"),
    ] {
        let answer = ask(query);
        assert!(answer.contains(cause) && answer.ends_with(status), "{query}: {answer}");
    }
}

#[test]
fn a_number_that_is_one_gauges_id_and_anothers_name_is_refused_with_a_cure_that_works() {
    let mut site = Site::laid_out();
    let roster = site.read("roster.toml").replace("\"gauge-0\"", "'1'");
    site.write("roster.toml", &roster.replace("\"gauge-2\"", "'2'").replace("\"gauge-3\"", "'4711'"));
    site.start_all();
    (0..4).for_each(|gauge| _ = site.submit(gauge, &format!("level={gauge}.5")));
    let url = format!("http://{}/v1/series?step=100y&since=1970-01-01", site.address(0));
    let ask = |gauges: &str| site.curl(&format!("'{url}&gauges={gauges}'"));
    let table = || ask("%2B1,%2B0,2,4711");
    eventually(table, || table().ends_with(",1.5,0.5,2.5,3.5\n200").then_some(()));
    let refusal = ask("2,1");
    assert!(refusal.contains("%2B1 for the first, or %2B0 for") && refusal.ends_with("400"), "{refusal}");
    assert!(site.fail("history 1 --step 1h", "").contains("+1 for the first, or +0 for"));
}

#[test]
fn corrections_apply_unless_the_raw_values_are_asked_for() {
    let site = staffed();
    log_levels(&site, [(1_700_000_040, 1), (1_700_000_100, 2), (1_700_000_160, 3), (1_700_000_161, 7_999)]);
    decide(&site, "correct gauge-0 --since 2023-11-14T22:15Z --until 2023-11-14T22:17Z --offset -0.35");
    decide(&site, "correct gauge-0 --since 2023-11-14T22:15Z --until 2023-11-14T22:15Z --reject");
    let (since, until) = ("2023-11-14T22:14Z", "2023-11-14T22:17Z");
    for (option, parameter, wanted) in
        [("", "", ["1.0", "", "2.65"]), (" --raw", "&raw=true", ["1.0", "2.0", "3.0"])]
    {
        let proved = site.run(&format!("history 0 --step 1m --since {since} --until {until}{option}"), "");
        assert!(proved.lines().skip(1).map(|row| row.split_once(',').unwrap().1).eq(wanted), "{proved}");
        let url = format!(
            "http://{}/v1/series?gauges=0&step=1m&since={since}&until={until}{parameter}",
            site.address(0)
        );
        let ask = || site.curl(&format!("'{url}'"));
        eventually(ask, || (ask() == format!("{proved}200")).then_some(()));
    }
}

#[test]
fn a_sum_that_lacks_a_rejected_row_stands_in_a_column_of_its_own() {
    let site = staffed();
    log_levels(&site, [(1_700_000_040, 1), (1_700_000_100, 2), (1_700_000_160, 3)]);
    decide(&site, "correct gauge-0 --since 2023-11-14T22:15Z --until 2023-11-14T22:15Z --reject");
    let (since, until) = ("2023-11-14T22:14Z", "2023-11-14T22:18Z");
    let proved = site.run(&format!("history 0 1 --step 2m --stat sum --since {since} --until {until}"), "");
    let cells = proved.lines().map(|row| row.split_once(',').unwrap().1);
    assert!(cells.eq(["gauge-0,gauge-1,gauge-0_at_least", ",,1.0", "3.0,,"]), "{proved}");
    let query = format!("gauges=0,1&step=2m&stat=sum&since={since}&until={until}");
    let ask = || site.curl(&format!("'http://{}/v1/series?{query}'", site.address(0)));
    eventually(ask, || (ask() == format!("{proved}200")).then_some(()));
}

#[test]
fn a_crest_stands_beside_a_later_value_for_its_date_and_history_names_that() {
    let site = Site::start();
    log_levels(&site, [(1_700_000_040, 1), (1_700_000_040, 4), (1_700_000_040, 2)]);
    let said = site.run("history 0 --since 2023-11-14 --until 2023-11-15", "");
    assert!(said.contains("crest: level 4 m") && said.contains("may correct it: level 2 m"), "{said}");
}

#[test]
fn a_value_that_is_logged_again_counts_once() {
    let site = Site::start();
    // The second row is late. Then the file is logged again, with one row edited.
    let rows = [(0, 1), (120, 4), (60, 2), (3_600, 8), (0, 1), (60, 2), (120, 5), (3_600, 8), (7_200, 9)];
    log_levels(&site, rows.map(|(second, level)| (1_699_999_200 + second, level)));
    let (since, until) = ("2023-11-14T22:00Z", "2023-11-15T01:00Z");
    for (stat, wanted) in [("sum", ["8.0", "8.0", "9.0"]), ("mean", ["2.66666666667", "8.0", "9.0"])] {
        let proved =
            site.run(&format!("history 0 --step 1h --stat {stat} --since {since} --until {until}"), "");
        assert!(proved.lines().skip(1).map(|row| row.split_once(',').unwrap().1).eq(wanted), "{proved}");
        let query = format!("gauges=0&step=1h&stat={stat}&since={since}&until={until}");
        let ask = || site.curl(&format!("'http://{}/v1/series?{query}'", site.address(0)));
        eventually(ask, || (ask() == format!("{proved}200")).then_some(()));
    }
}

#[test]
fn repeats_are_dropped_alike_in_any_number_of_passes() {
    let valley = &Site::laid_out().valley;
    let sign = |(number, second): (u64, u64)| {
        let measurements = vec![format!("rain={}", second % 7).parse().unwrap()];
        let reading = Reading { sensor: SensorId(0), number, time_ms: 1_000 * second, measurements };
        valley.sensors[0].sign(&valley.roster.params().network, &Payload::Reading(reading)).unwrap()
    };
    let entries = Vec::from_iter((1..).zip((0..140).chain(100..210).chain(90..110)).map(sign));
    for (values_max, wanted_passes) in [(u64::MAX, 2), (50, 4), (1, 131)] {
        let asked = Asked {
            sensors: vec![SensorId(0)],
            kind: "rain".parse().unwrap(),
            stat: Stat::Sum,
            dates: 0..210_000,
            is_rough: false,
            step: Duration::from_secs(70),
            corrections: Default::default(),
            layout: Layout::Csv,
        };
        let (mut grid, mut passes) = (Grid::new(Series::new(asked, &valley.roster).unwrap(), 0..3), 0);
        while passes == 0 || grid.needs_pass(values_max) {
            entries.iter().for_each(|entry| grid.take(entry, |_| {}));
            passes += 1;
        }
        let mut text = Vec::new();
        (0..3).for_each(|row| grid.write(row, &mut text));
        assert_eq!(
            (String::from_utf8(text).unwrap().matches(",210.0\n").count(), passes),
            (3, wanted_passes)
        );
    }
}

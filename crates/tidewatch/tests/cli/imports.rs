//! Old records move no gate, and a flood from a clock that was reset does.

use serde_json::Value;
use tidewatch_follower::state::Clocks;

use crate::changes::{enact, pilot};
use crate::gates::{ALERT, CLEAR, wait_for_answer};
use crate::gauge_inputs::readings;
use crate::gauges::waiting;
use crate::harness::{Program, Site, eventually};

const GAUGE: &str = "gauge --key sensors/0.key --spool spool --file";
const GATE: &str = "gate --state state";
const YEAR_S: u64 = 365 * 86_400;

/// Gives the gauge a file of levels 15 minutes apart, of which the last is dated so long ago. Returns what it says.
fn give(site: &Site, ago_s: u64, levels: &[f64], options: &str) -> String {
    let first_s = Clocks::now().time_ms / 1_000 - ago_s - 900 * (levels.len() as u64 - 1);
    let rows = (first_s..).step_by(900).zip(levels).map(|(time, level)| format!("{time},{level}\n"));
    site.write("rows.csv", &format!("time,level\n{}", String::from_iter(rows)));
    let output = site.output(&format!("{GAUGE} rows.csv{options}"), "");
    assert!(output.status.success(), "{output:?}");
    String::from_utf8_lossy(&output.stderr).into()
}

/// A gate that is clear.
fn low_river() -> (Site, Program) {
    low_river_at(Site::start())
}

fn low_river_at(site: Site) -> (Site, Program) {
    let rule = "name = 'gate'\ngauges = { gauge-0 = 0 }\nkind = 'level'\nabove = 2.5\nsilent_after = '20m'";
    site.write("rules.toml", &format!("sender = 'a@b'\n[[rule]]\n{rule}"));
    let follower = site.spawn("follow --rules rules.toml --state state");
    give(&site, 0, &[1.0; 4], "");
    wait_for_answer(&site, GATE, CLEAR, "");
    (site, follower)
}

/// Whether each of the log's readings is an import, once the follower has issued a state past them all.
fn imports(site: &Site) -> Vec<bool> {
    let lines = site.run("tail --from 0 --once --json", "");
    let lines = Vec::from_iter(lines.lines().map(|line| line.parse::<Value>().expect("JSON")));
    let last = lines.last().and_then(|line| line["index"].as_f64());
    let is_past = |state: &Value| state["index"].as_f64() > last;
    eventually(|| "a later state".into(), || site.read("state").parse().ok().filter(is_past));
    lines.iter().map(|line| line["import"] == true).collect()
}

fn changes(site: &Site) -> Value {
    site.read("state").parse::<Value>().expect("JSON")["rules"]["gate"]["changes"].clone()
}

#[test]
fn a_stated_import_that_ends_in_a_flood_leaves_the_gate_clear_and_is_logged_once() {
    let (site, _follower) = low_river();
    give(&site, YEAR_S, &[1.0, 2.0, 3.4], " --import --pack");
    let again = site.output(&format!("{GAUGE} rows.csv"), "");
    assert!(again.status.success() && again.stdout.is_empty(), "{again:?}");
    site.run("submit --key sensors/0.key --import 2020-02-16T09:00:00Z level=5.6", "");
    assert_eq!(imports(&site), [[false; 4], [true; 4]].concat());
    wait_for_answer(&site, GATE, CLEAR, "");
    assert_eq!(changes(&site), 0);
}

/// It takes several batches, and all but its last row are high.
#[test]
fn last_years_flood_raises_no_alert_though_nobody_says_that_it_is_an_import() {
    let (site, _follower) = low_river();
    let levels = Vec::from_iter((0..20_000).map(|row| if row < 19_999 { 3.4 } else { 1.0 }));
    assert_eq!(give(&site, YEAR_S, &levels, " --pack").matches("give --import").count(), 1);
    let marks = imports(&site);
    assert_eq!((marks.len(), marks.iter().filter(|&&it| it).count()), (20_004, 19_999));
    let lines = site.run("tail --from 0 --once", "");
    assert!(lines.lines().all(|line| line.contains("level=3.4") == line.contains("(import)")));
    assert_eq!(changes(&site), 0);
}

/// It takes many reads, and is high to its end.
#[test]
fn last_years_flood_raises_no_alert_through_a_pipe() {
    let (site, _follower) = low_river();
    let rows = String::from_iter((0..9_000).map(|row| format!("{},3.4\n", 1_700_000_000 + 900 * row)));
    site.write("old.csv", &format!("time,level\n{rows}"));
    site.run("gauge --key sensors/0.key --spool spool --pack", &site.read("old.csv"));
    assert_eq!(imports(&site).iter().filter(|&&it| it).count(), 9_000);
    give(&site, 0, &[1.1], "");
    imports(&site);
    assert_ne!(site.output(GATE, "").status.code(), Some(ALERT));
}

#[test]
fn a_flood_from_a_logger_whose_clock_was_reset_raises_its_alert() {
    let (site, _follower) = low_river();
    give(&site, 20 * YEAR_S, &[1.0, 2.0, 3.4], "");
    wait_for_answer(&site, GATE, ALERT, "");
}

#[test]
fn an_import_leaves_the_live_counter_alone_and_signs_no_gap() {
    let site = Site::start();
    site.write("rain.toml", "rain.counter = true");
    let now_s = Clocks::now().time_ms / 1_000;
    for (name, options, first_s, totals) in [
        ("live", "", now_s - 4, "100 101"),
        ("old", " --import", now_s - YEAR_S, "5 7 10"),
        ("next", "", now_s - 2, "105"),
    ] {
        let rows = (first_s..).zip(totals.split(' ')).map(|(time, total)| format!("{time},{total}\n"));
        site.write(name, &format!("time,rain\n{}", String::from_iter(rows)));
        site.run(&format!("{GAUGE} {name} --declaration rain.toml{options}"), "");
    }
    let rows = site.run("tail --from 0 --once --format csv", "");
    let values = rows.lines().skip(1).map(|row| Vec::from_iter(row.split(',').skip(5).take(2)).join("="));
    let expected = ["rain=1", "import=", "rain=2", "import=", "rain=3", "rain=4"];
    assert_eq!(Vec::from_iter(values), expected);
}

#[test]
fn a_flood_among_the_newest_rows_of_a_spare_logger_alerts_though_its_bench_rows_have_later_dates() {
    let (site, _follower) = low_river();
    let bench = (0..9).map(|row| format!("{},0.0\n", 1_700_000_000 + 900 * row));
    site.write(
        "spare.csv",
        &format!("time,level\n{}946684800,3.3\n946684802,3.4\n", String::from_iter(bench)),
    );
    site.run(&format!("{GAUGE} spare.csv"), "");
    wait_for_answer(&site, GATE, ALERT, "");
}

#[test]
fn last_years_flood_raises_no_alert_in_rows_that_have_no_room_for_the_word() {
    let (site, _follower) = low_river();
    let names = String::from_iter((100..115).map(|kind| format!(",kind{kind}")));
    let row = |(row, level)| format!("{},{level}{}\n", 1_700_000_000 + 900 * row, ",7".repeat(15));
    site.write(
        "wide.csv",
        &format!("time,level{names}\n{}", String::from_iter((0..).zip([3, 4, 3, 1]).map(row))),
    );
    site.run(&format!("{GAUGE} wide.csv"), "");
    assert_eq!(imports(&site), [&[false; 4][..], &[true; 3], &[false], &[true; 3]].concat());
    assert_eq!(changes(&site), 0);
    assert_eq!(site.run("tail --from 0 --once --format csv", "").matches(",kind1").count(), 60);
    site.write("again.csv", &site.read("wide.csv"));
    assert!(site.run(&format!("{GAUGE} again.csv"), "").is_empty(), "its rows are known again");
}

/// The old rows take nine hours.
#[test]
fn a_flood_passes_an_import_that_was_stopped_and_a_long_file_that_a_new_spool_reads_again() {
    for is_stated in [true, false] {
        let site = pilot();
        enact(&site, "set-gauge 0 --allowance 3600");
        let (site, _follower) = low_river_at(site);
        let now_s = Clocks::now().time_ms / 1_000;
        let rows = (0..30_000).map(|row| format!("{},1.1\n", now_s - YEAR_S + 900 * row));
        site.write("old.csv", &format!("time,level\n{}", String::from_iter(rows)));
        std::fs::remove_dir_all(site.path("spool")).expect("a spool");
        if is_stated {
            let mut import = site.spawn(&format!("{GAUGE} old.csv --import"));
            import.wait_for("old rows will take about ");
            eventually(|| "the rows".into(), || (waiting(&site) > 29_000).then_some(()));
            import.stop_unsaved();
            assert!(site.run("backlog spool", "").contains("are old and give way to live ones"));
            site.write("old.csv", "time,level\n");
        }
        site.write("old.csv", &format!("{}{},3.9\n", site.read("old.csv"), now_s + 1));
        let output = site.output(&format!("{GAUGE} old.csv"), "");
        assert_eq!(output.status.success(), is_stated, "{output:?}");
        wait_for_answer(&site, GATE, ALERT, "");
    }
}

#[test]
fn an_import_is_refused_beside_an_input_that_is_no_file_and_is_named_while_it_waits() {
    let (mut site, _follower) = low_river();
    site.write("old.csv", "time,level\n1700000000,4.5\n");
    let refused = site.output("gauge --key sensors/0.key --spool spool --follow old.csv --import", "");
    assert!(String::from_utf8_lossy(&refused.stderr).contains("cannot be used with"), "{refused:?}");
    site.nodes.fill_with(|| None);
    let _import = site.spawn(&format!("{GAUGE} old.csv --import"));
    let shown = || Some(site.run("backlog spool", "")).filter(|it| it.contains("level=4.5"));
    assert!(eventually(|| "the row".into(), shown).ends_with("level=4.5  (import)\n"));
}

#[test]
fn a_flood_at_the_end_of_an_import_that_reaches_the_present_raises_its_alert() {
    let (site, _follower) = low_river();
    let now_s = Clocks::now().time_ms / 1_000;
    site.write("card.csv", &format!("time,level\n{},1.4\n{},3.9\n", now_s - 7_200, now_s + 1));
    site.run(&format!("{GAUGE} card.csv --import"), "");
    wait_for_answer(&site, GATE, ALERT, "");
    assert_eq!(imports(&site).iter().filter(|&&it| it).count(), 1);
}

#[test]
fn an_import_of_another_stations_file_is_refused() {
    let site = Site::start();
    for (station, time, options) in [("Weir", 1_700_000_000, ""), ("Ford", 1_600_000_000, " --import")] {
        site.write("rows.csv", &format!("time,station,level\n{time},{station},1.5\n"));
        let output = site.output(
            &format!("{GAUGE} rows.csv --declare time.from=time --declare level.from=level{options}"),
            "",
        );
        assert_eq!(
            (output.status.success(), output.stdout.is_empty()),
            (station == "Weir", station == "Ford")
        );
    }
}

/// The logger's totals are of hours. The counter begins anew on the way, under another column.
#[test]
fn an_import_adds_no_rain_that_a_live_counter_has_stepped_over_or_will() {
    let site = Site::start();
    let first_s = Clocks::now().time_ms / 1_000 - 40 * 3_600;
    let give = |column: &str, hours: &[u64], options: &str| {
        let rows = hours.iter().map(|hour| format!("{},{}\n", first_s + 3_600 * hour, 2 * hour));
        site.write("rain.csv", &format!("time,{column}\n{}", String::from_iter(rows)));
        let terms =
            format!("--declare time.from=time --declare rain.from={column} --declare rain.counter=true");
        site.run(&format!("{GAUGE} rain.csv {terms}{options}"), "");
    };
    give("first", &[2, 3, 9], "");
    give("second", &[12, 15], "");
    give("card", &Vec::from_iter(0..=18), " --import");
    site.run("submit --key sensors/0.key --import 2020-02-16T09:00:00Z rain=0", "");
    give("second", &[20], "");
    let amounts = readings(&site).into_iter().map(|it| it.measurements[0].to_f64());
    assert_eq!(amounts.sum::<f64>(), 40.0);
}

#[test]
fn an_import_under_other_fields_is_held_to_the_gauges_station() {
    let site = Site::start();
    let give = |station: &str, time: u64, column: &str, options: &str| {
        site.write("rows.csv", &format!("time,station,{column}\n{time},{station},1.5\n"));
        let terms = format!("--declare time.from=time --declare level.from={column}");
        site.output(&format!("{GAUGE} rows.csv {terms}{options}"), "").stdout
    };
    assert!(!give("Weir", 1_700_000_000, "level", "").is_empty());
    assert!(give("Ford", 1_600_000_000, "stage", " --import").is_empty(), "another station's row is signed");
    assert!(!give("Weir", 1_600_000_000, "stage", " --import").is_empty());
}

#[test]
#[should_panic(expected = "another station's row is signed")]
fn known_issue_an_import_that_names_its_station_in_another_field_is_held_to_none() {
    let site = Site::start();
    let give = |field: &str, row: &str, options: &str| {
        site.write("rows.csv", &format!("time,{field},level\n{row},1.5\n"));
        let terms = "--declare time.from=time --declare level.from=level";
        site.output(&format!("{GAUGE} rows.csv {terms}{options}"), "").stdout
    };
    assert!(!give("station", "1700000000,Weir", "").is_empty());
    assert!(give("site", "1600000000,Ford", " --import").is_empty(), "another station's row is signed");
}

#[test]
fn imports_of_a_counters_files_lose_no_rain_between_them() {
    let site = Site::start();
    for totals in [[1, 2], [3, 4]] {
        let rows = totals.map(|it| format!("time={},rain={it}\n", 1_600_000_000 + 3_600 * it));
        site.write("rain.csv", &rows.concat());
        site.run(&format!("{GAUGE} rain.csv --declare rain.counter=true --import"), "");
    }
    let amounts = readings(&site).into_iter().map(|it| it.measurements[0].to_f64());
    assert_eq!(amounts.sum::<f64>(), 3.0, "a step is lost");
}

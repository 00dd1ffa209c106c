//! The rules, the metrics and the charts that a node makes of its own log.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewatch_node::Config;
use tidewatch_proof::{Entry, Gap, LogTime, Pack, Payload, Reading, RosterFile, SensorId};

use crate::rig::{Rig, decode, until};

const RULES: &str = "sender = 'a@b'
[[rule]]\nname = 'weir'\ngauges = { gauge-1 = 1 }\nkind = 'level'\nabove = 2.5\nclear = 2\n
[[rule]]\nname = 'ford'\ngauges = { gauge-2 = 2 }\nkind = 'level'\nabove = 3";

/// A rules file, in a folder that also takes the node's cache of them.
pub(crate) struct RulesFile(PathBuf, #[expect(dead_code, reason = "it is deleted when dropped")] TempDir);

impl AsRef<Path> for RulesFile {
    fn as_ref(&self) -> &Path {
        &self.0
    }
}

pub(crate) fn with_rules() -> (Rig, RulesFile) {
    let folder = TempDir::new().unwrap();
    let (path, data) = (folder.path().join("rules.toml"), folder.path().into());
    std::fs::write(&path, RULES).unwrap();
    let config = Config { rules: Some(path.clone()), data, ..Config::default() };
    (Rig::with_marks_and(config), RulesFile(path, folder))
}

/// A node whose roster states these kinds for each gauge.
fn stating(kinds: [&str; 3]) -> Rig {
    Rig::with_roster(Config::default(), |file: &mut RosterFile| {
        for (sensor, kinds) in file.sensors.iter_mut().zip(kinds) {
            sensor.kinds = kinds.split_terminator(',').map(|it| it.parse().unwrap()).collect();
        }
    })
}

fn listed(rig: &Rig, field: &str) -> Value {
    let (_, all) = decode::<Value>(rig.get("/v1/gauges"));
    json!([0, 1, 2].map(|it| &all["gauges"][it][field]))
}

/// The index of the entry that holds a gauge's reading of this number.
fn index_of(rig: &Rig, sensor: u32, number: u64) -> u64 {
    let (_, recent) = decode::<Value>(rig.get(&format!("/v1/sensors/{sensor}/readings")));
    let own = recent["readings"].as_array().unwrap().iter().find(|it| it["reading"]["number"] == number);
    own.unwrap()["index"].as_u64().unwrap()
}

fn now_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs()
}

fn reading(sensor: u32, number: u64, time_s: u64, value: &str) -> Reading {
    let measurements = vec![value.parse().unwrap()];
    Reading { sensor: SensorId(sensor), number, time_ms: 1_000 * time_s, measurements }
}

fn seal(rig: &Rig, time_s: u64, entries: Vec<Entry>) {
    let mut script = rig.script();
    (script.log_time, script.waiting) = (LogTime::new(0, time_s).unwrap(), entries);
    drop(script);
    until(|| rig.script().waiting.is_empty());
}

fn report(rig: &Rig, sensor: u32, number: u64, time_s: u64, value: &str) {
    seal(rig, time_s, vec![rig.sign(sensor, &Payload::Reading(reading(sensor, number, time_s, value)))]);
}

/// What the metrics give for each rule.
fn states(rig: &Rig) -> Vec<String> {
    let metrics = rig.get("/metrics/river").into_body().read_to_string().unwrap();
    let set =
        metrics.lines().filter(|line| line.starts_with("tidewatch_rule_state") && line.ends_with(" 1.0"));
    set.map(|line| line.split('"').nth(3).unwrap().into()).collect()
}

#[test]
fn the_first_look_finds_alerts_that_were_raised_long_before_it() {
    let ((rig, _rules), now) = (with_rules(), now_s());
    report(&rig, 2, 1, now - 86_400, "level=4.2");
    report(&rig, 1, 1, now - 600, "level=2.6");
    seal(&rig, now - 300, (1..17_000).map(|number| rig.reading(0, number, 0)).collect());
    report(&rig, 1, 2, now, "level=2.2");
    until(|| {
        let states = states(&rig);
        assert!(!states.contains(&"clear".into()));
        states == ["alert", "alert"]
    });
}

#[test]
fn a_failed_sensor_hides_no_flood() {
    let ((rig, _rules), now) = (with_rules(), now_s());
    report(&rig, 1, 1, now - 2, "level=3.9");
    report(&rig, 1, 2, now, "level=-7999");
    let (_, river) = decode::<Value>(rig.get("/page/river.json"));
    let found = [&river["gauges"][1][3], &river["gauges"][1][4], &river["rules"][0]["high"]];
    assert_eq!(json!(found), json!([3.9, 2.5, [1]]));
}

#[test]
fn a_gauge_whose_probe_has_never_worked_is_not_on_time() {
    let (rig, now) = (Rig::with_marks(), now_s());
    let mut with_battery = reading(1, 1, now, "level=-7999");
    with_battery.measurements.push("battery=12".parse().unwrap());
    seal(&rig, now, vec![rig.sign(1, &Payload::Reading(with_battery))]);
    report(&rig, 0, 1, now, "rain=0.2");
    report(&rig, 2, 1, now, "rain=-7999");
    let (_, all) = decode::<Value>(rig.get("/v1/gauges"));
    assert_eq!([0, 1, 2].map(|it| all["gauges"][it]["state"].clone()), ["on_time", "silent", "silent"]);
}

#[test]
fn the_page_is_told_of_a_gauge_that_gives_no_level_unless_its_kinds_are_stated() {
    let (rig, now) = (stating(["", "rain", ""]), now_s());
    (0..)
        .zip(["rain=0.2", "rain=0.2", "level=1"])
        .for_each(|(gauge, value)| report(&rig, gauge, 1, now + 50, value));
    until(|| decode::<Value>(rig.get("/page/river.json")).1["unstated"] == json!([0]));
}

#[test]
fn rows_of_other_values_do_not_put_a_station_on_time_whose_probe_has_never_worked() {
    let (rig, now) = (stating(["", "", "rain"]), now_s());
    // The last is a rain gauge whose unused channel was switched off a day ago.
    for (gauge, level_age_s, others) in [(0, 60, 1), (1, 600, 40), (2, 86_400, 40)] {
        let level = reading(gauge, 1, now - level_age_s, "level=-7999");
        let rain =
            (1..=others).map(|nth| reading(gauge, 1 + nth, now - 10 * (others - nth) + 50, "rain=0.2"));
        let rows = [level].into_iter().chain(rain);
        seal(&rig, now, rows.map(|it| rig.sign(gauge, &Payload::Reading(it))).collect());
    }
    until(|| {
        let (_, all) = decode::<Value>(rig.get("/v1/gauges"));
        [0, 1, 2].map(|it| all["gauges"][it]["state"].clone()) == ["silent", "silent", "on_time"]
    });
}

#[test]
fn a_station_whose_failed_levels_are_hours_apart_is_not_on_time() {
    let (rig, now) = (stating(["", "level,rain", "rain"]), now_s());
    for gauge in 0..3 {
        let rain = (1..=40).map(|nth| reading(gauge, 1 + nth, now - 10 * (40 - nth) + 50, "rain=0.2"));
        let rows = [reading(gauge, 1, now - 10_800, "level=-7999")].into_iter().chain(rain);
        seal(&rig, now, rows.map(|it| rig.sign(gauge, &Payload::Reading(it))).collect());
    }
    assert_eq!(listed(&rig, "state"), json!(["silent", "silent", "on_time"]));
}

#[test]
fn a_station_whose_failure_codes_never_reach_the_log_is_not_on_time() {
    let (rig, now) = (stating(["", "level,rain", "battery"]), now_s());
    for (gauge, value) in (0..).zip(["battery=12", "rain=0.2", "battery=12"]) {
        report(&rig, gauge, 1, now + 50, value);
    }
    assert_eq!(listed(&rig, "state"), json!(["silent", "silent", "on_time"]));
    assert_eq!(listed(&rig, "overdue"), json!([["level"], ["level"], null]));
}

#[test]
fn levels_that_are_hours_apart_among_other_rows_have_their_own_period() {
    let (rig, now) =
        (stating(["level:7200,battery:60", "level:900,battery:60", "level:7200,rain:60"]), now_s());
    for gauge in 0..3 {
        let batteries = (1..=100).map(|nth| reading(gauge, 1 + nth, now - 60 * (100 - nth), "battery=12"));
        let rows = [reading(gauge, 1, now - 6_000, "level=1")].into_iter().chain(batteries);
        seal(&rig, now, rows.map(|it| rig.sign(gauge, &Payload::Reading(it))).collect());
    }
    assert_eq!(listed(&rig, "state"), json!(["on_time", "silent", "silent"]));
    assert_eq!(listed(&rig, "overdue"), json!([null, ["level"], ["rain"]]));
    assert_eq!(listed(&rig, "period_s"), json!([7_200, 900, 7_200]));
}

#[test]
fn an_import_is_charted_and_is_no_present_level_or_sign_of_life() {
    let (rig, now) = (Rig::with_marks(), now_s());
    report(&rig, 1, 1, now - 600, "level=1");
    for (gauge, number) in [(1, 2), (2, 1)] {
        let mut old = reading(gauge, number, now, "level=5");
        old.measurements.push(Reading::IMPORT);
        seal(&rig, now, vec![rig.sign(gauge, &Payload::Reading(old))]);
    }
    assert_eq!(listed(&rig, "state"), json!(["unheard", "silent", "unheard"]));
    assert_eq!(listed(&rig, "values"), json!([{}, { "level": 1.0 }, {}]));
    let (_, chart) = decode::<Value>(rig.get("/page/hydrograph.json?sensor=2&span_s=3600&from=0"));
    assert_eq!(chart["points"], json!([[1, 1_000 * now, 5.0, index_of(&rig, 2, 1)]]));
}

#[test]
fn the_page_is_told_which_gauges_were_overdue_before_the_log_stopped() {
    let (rig, then) = (Rig::with_marks(), now_s() - 600);
    report(&rig, 1, 1, then - 600, "level=1");
    report(&rig, 2, 1, then, "level=1");
    let (_, river) = decode::<Value>(rig.get("/page/river.json"));
    let states = [1, 2].map(|id| [&river["gauges"][id][0], &river["gauges"][id][6]]);
    assert_eq!(json!(states), json!([["silent", "silent"], ["silent", "on_time"]]));
}

#[test]
fn rules_follow_their_file_and_are_not_clear_while_it_is_broken_or_the_node_is_cut_off() {
    let ((rig, rules), now) = (with_rules(), now_s());
    report(&rig, 1, 1, now, "level=1");
    report(&rig, 2, 1, now, "level=1");
    until(|| states(&rig) == ["clear", "clear"]);
    std::fs::write(&rules, RULES.replace("above = 3", "abov = 3")).unwrap();
    assert_eq!(states(&rig), ["unknown", "unknown"]);
    assert!(decode::<Value>(rig.get("/page/river.json")).1["fault"].as_str().unwrap().contains("abov"));
    std::fs::write(&rules, RULES.replace("above = 3", "above = 0.5")).unwrap();
    until(|| states(&rig) == ["clear", "alert"]);
    crate::read::cut_off(&rig);
    assert_eq!(states(&rig), ["unknown", "alert"]);
}

#[test]
fn a_chart_keeps_a_crest_of_one_reading_and_goes_on_where_it_ended() {
    let (rig, now) = (Rig::with_marks(), now_s());
    report(&rig, 1, 1, now - 100_000, "level=9");
    let rows = ["level=1.5", "level=4.5", "level=0.5", "level=1.5"];
    // They have arrived in one millisecond, so none corrects another.
    let time_ms = 1_000 * now + 1;
    let rows = Vec::from_iter(
        (2..).zip(rows).map(|(number, value)| Reading { time_ms, ..reading(1, number, now, value) }),
    );
    let network = rig.valley.roster.params().network;
    seal(&rig, now, vec![rig.valley.sensors[1].sign(&network, &Pack::of_first(&rows).unwrap()).unwrap()]);
    let (mut from, path) = (String::new(), "/page/hydrograph.json?sensor=1&span_s=86400");
    let mut news = || {
        let mut points = Vec::new();
        until(|| {
            let (_, part) = decode::<Value>(rig.get(&format!("{path}{from}")));
            from = format!("&from={}", part["next"]);
            points.extend(part["points"].as_array().unwrap().clone());
            part["is_whole"] == true
        });
        points
    };
    assert_eq!(news(), [1.5, 4.5, 0.5].map(|value| json!([1, time_ms, value, index_of(&rig, 1, 2)])));
    report(&rig, 1, 6, now + 1, "level=-7999");
    report(&rig, 1, 7, now + 2, "level=2.5");
    assert_eq!(news(), [json!([1, 1_000 * (now + 2), 2.5, index_of(&rig, 1, 7)])]);

    let (_, past) = decode::<Value>(rig.get(&format!("{path}&until_ms={}", 1_000 * (now - 50_000))));
    assert_eq!(past["points"], json!([[1, 1_000 * (now - 100_000), 9.0, index_of(&rig, 1, 1)]]));
}

#[test]
fn a_drowned_gauge_stays_high_whatever_it_has_logged_since() {
    let ((rig, _rules), then) = (with_rules(), now_s() - 86_400);
    let gap = |sensor, number| {
        rig.sign(sensor, &Payload::Gap(Gap { sensor: SensorId(sensor), from: number, to: number }))
    };
    for sensor in [1, 2] {
        report(&rig, sensor, 1, then, "level=4.2");
    }
    let backfill = rig.sign(1, &Payload::Reading(reading(1, 3, then - 600, "level=1")));
    seal(&rig, then, vec![gap(1, 2), backfill, gap(2, 2)]);
    report(&rig, 1, 4, then + 1, "battery=12");
    seal(&rig, then + 60, (1..17_000).map(|number| rig.reading(0, number, 0)).collect());
    report(&rig, 0, 17_000, now_s(), "level=1");
    until(|| states(&rig) == ["alert", "alert"]);
    let (_, river) = decode::<Value>(rig.get("/page/river.json"));
    assert_eq!(json!([&river["gauges"][1][3], &river["gauges"][2][3]]), json!([4.2, 4.2]));
}

#[test]
fn the_list_of_newest_readings_looks_into_packs() {
    let (rig, now) = (Rig::with_marks(), now_s());
    let rows = [reading(1, 1, now, "level=5"), reading(1, 2, now - 900, "level=1")];
    seal(&rig, now, vec![rig.sign(1, &Pack::of_first(&rows).unwrap())]);
    assert_eq!(decode::<Value>(rig.get("/v1/sensors")).1["readings"][0]["reading"], json!(rows[0]));
}

/// The state of a rise over 15 minutes, for a gauge that gave these levels a day ago, each at a second.
fn first_look_at(levels: impl IntoIterator<Item = (u64, u32)>) -> String {
    let ((rig, rules), now) = (with_rules(), now_s());
    std::fs::write(&rules, format!("{RULES}\ntake = 'rise'\nwindow = '15m'\nsilent_after = '20m'")).unwrap();
    for (number, (second, level)) in (1..).zip(levels) {
        report(&rig, 2, number, now - 86_400 + second, &format!("level={level}"));
    }
    seal(&rig, now - 300, (1..17_000).map(|number| rig.reading(0, number, 0)).collect());
    report(&rig, 1, 1, now, "level=1");
    until(|| decode::<Value>(rig.get("/page/river.json")).1["is_reading_back"] == false);
    states(&rig)[1].clone()
}

#[test]
fn the_first_look_finds_the_rise_of_a_gauge_that_drowned_long_before() {
    assert_eq!(first_look_at([(0, 1), (60, 5)]), "alert");
    assert_eq!(first_look_at((0..200).map(|nth| (10 * nth, if nth < 120 { 1 } else { 5 }))), "alert");
}

#[test]
fn the_first_look_revives_no_rise_that_was_over_or_too_slow() {
    assert_eq!(first_look_at([(0, 1), (600, 1), (1_200, 1), (1_260, 5), (1_320, 1)]), "unknown");
    assert_eq!(first_look_at([(0, 1), (600, 3), (1_200, 5), (1_800, 6)]), "unknown");
}

#[test]
fn the_first_look_finds_a_rise_behind_any_number_of_a_drowned_gauges_readings() {
    let levels = (0..200).map(|nth| (2 * nth, if nth < 20 { 1 } else { 5 }));
    assert_eq!(first_look_at(levels), "alert", "it is forgotten");
}

#[test]
fn the_first_look_finds_a_rise_that_began_just_before_what_it_reads() {
    let ((rig, rules), then) = (with_rules(), now_s() - 86_400);
    std::fs::write(&rules, format!("{RULES}\ntake = 'rise'\nwindow = '15m'")).unwrap();
    report(&rig, 2, 1, then, "level=1");
    seal(&rig, then + 30, (1..17_000).map(|number| rig.reading(0, number, 0)).collect());
    report(&rig, 2, 2, then + 60, "level=5");
    report(&rig, 1, 1, now_s(), "level=1");
    until(|| decode::<Value>(rig.get("/page/river.json")).1["is_reading_back"] == false);
    assert_eq!(states(&rig)[1], "alert", "it is forgotten");
}

/// The dates and values on gauge 1's chart of so many seconds, up to this second.
fn charted(rig: &Rig, span_s: u64, until_s: u64) -> Vec<(u64, f64)> {
    let path = format!("/page/hydrograph.json?sensor=1&span_s={span_s}&until_ms={}", 1_000 * until_s);
    let (mut from, mut points) = (String::new(), Vec::new());
    until(|| {
        let (_, mut part) = decode::<Value>(rig.get(&format!("{path}{from}")));
        let some: Vec<(u8, u64, f64, u64)> = serde_json::from_value(part["points"].take()).unwrap();
        points.extend(some.into_iter().map(|(_, date_ms, value, _)| (date_ms / 1_000, value)));
        from = format!("&from={}", part["next"]);
        part["is_whole"] == true
    });
    points
}

#[test]
fn a_chart_has_the_readings_at_both_ends_of_its_span() {
    let (rig, dusk) = (Rig::with_marks(), now_s() - 10_000);
    for (number, date) in (1..).zip([dusk - 1, dusk, dusk + 3_600, dusk + 3_601]) {
        report(&rig, 1, number, date, &format!("level={number}"));
    }
    assert_eq!(charted(&rig, 3_600, dusk + 3_600), [(dusk, 2.0), (dusk + 3_600, 3.0)]);
}

#[test]
fn a_chart_keeps_a_crest_among_rows_that_share_a_whole_second() {
    let (rig, then) = (Rig::with_marks(), now_s() - 600);
    let rows = (1..).zip(["level=1.5", "level=4.5", "level=0.5", "level=1.5"]);
    let rows = Vec::from_iter(rows.map(|(number, value)| reading(1, number, then, value)));
    let network = rig.valley.roster.params().network;
    seal(&rig, then, vec![rig.valley.sensors[1].sign(&network, &Pack::of_first(&rows).unwrap()).unwrap()]);
    let points = charted(&rig, 120, then + 60);
    assert!(points.contains(&(then, 1.5)), "{points:?}");
    assert!(points.contains(&(then, 4.5)), "the crest is not drawn");
}

#[test]
fn a_chart_ends_on_a_dates_last_value_and_only_an_import_replaces_the_others() {
    let (rig, then) = (Rig::with_marks(), now_s() - 600);
    report(&rig, 1, 1, then, "level=3.1");
    report(&rig, 1, 2, then, "level=1.31");
    assert_eq!(charted(&rig, 120, then + 60), [(then, 3.1), (then, 1.31)]);

    let path = format!("/page/hydrograph.json?sensor=1&span_s=3600&latest_ms={}", 1_000 * then);
    let (_, before) = decode::<Value>(rig.get(&path));
    report(&rig, 1, 3, then - 1, "level=1.4");
    let mut import = reading(1, 4, then, "level=1.3");
    import.measurements.push(Reading::IMPORT);
    seal(&rig, then, vec![rig.sign(1, &Payload::Reading(import))]);
    let (_, part) = decode::<Value>(rig.get(&format!("{path}&from={}", before["next"])));
    assert_eq!(part["replaced"], serde_json::json!([[1, 1_000 * then]]));
    assert_eq!(charted(&rig, 120, then + 60), [(then - 1, 1.4), (then, 1.3)], "the false level is drawn");
}

#[test]
fn a_chart_of_the_past_has_the_readings_of_a_clock_that_was_minutes_ahead() {
    let (rig, now) = (Rig::with_marks(), now_s());
    let ahead = rig.sign(1, &Payload::Reading(reading(1, 1, now - 3_000, "level=2")));
    seal(&rig, now - 3_600, vec![ahead]);
    report(&rig, 2, 1, now - 3_500, "level=1");
    report(&rig, 2, 2, now, "level=1");
    assert_eq!(charted(&rig, 120, now - 2_940), [(now - 3_000, 2.0)], "the chart is empty");
}

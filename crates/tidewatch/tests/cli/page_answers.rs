//! The page of a real node, beside a gate's answers and a verified history.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use serde_json::{Value, json};
use tidewatch_proof::SensorId;

use crate::harness::{Program, Site, eventually};
use crate::retention::Guided;

const DAY_S: u64 = 86_400;
const RULES: &str = "sender = 'a@b'
[[rule]]\nname = 'band'\ngauges = { gauge-0 = 0 }\nkind = 'level'\nabove = 3\nclear = 2
[[rule]]\nname = 'rise'\ngauges = { gauge-7 = 7 }\nkind = 'level'\ntake = 'rise'\nwindow = '15m'\nabove = 2";

/// A date, and a level in millimetres.
type Point = (u64, i64);

fn restart_with_rules(site: &mut Site) {
    site.node(0).stop();
    let config = site.read("node-0/node.toml").replace("rules = '../rules.toml'\n", "");
    site.write("node-0/node.toml", &format!("rules = '../rules.toml'\n{config}"));
    site.start_node(0);
    site.wait_until_serving();
}

/// Each rule's answer and its high gauges, once the node has read all that it will.
fn on_the_page(site: &Site) -> Value {
    let read = || {
        Some(site.get(0, "/page/river.json"))
            .filter(|it| it["is_reading_back"] == false && it["fault"].is_null())
    };
    let river = eventually(|| "the rules to have read back".into(), read);
    river["rules"].as_array().expect("rules").iter().map(|it| json!([it["answer"], it["high"]])).collect()
}

#[test]
fn the_page_gives_a_gates_answers_about_old_floods_after_a_first_look_a_restart_and_an_edit() {
    let (mut guided, ..) = Guided::with_history(|log| {
        // One gauge stays between its thresholds, and the other drowns long after its rise began.
        for nth in 0..300 {
            log.seconds += 2;
            let levels =
                [(0, if nth < 5 { 3_500 } else { 2_500 }), (7, if nth < 20 { 1_000 } else { 5_000 })];
            log.log(&levels.map(|(id, level)| (SensorId(id), 1_000 * log.seconds, level)));
        }
        log.seconds += 9 * DAY_S;
        log.grow_to(40_000, 1..7);
    });
    let site = &mut guided.site;
    site.write("rules.toml", RULES);
    let _follower = site.spawn("follow --rules rules.toml --state state");
    for rule in ["band", "rise"] {
        let is_alert = || site.output(&format!("gate {rule} --state state"), "").status.code() == Some(10);
        eventually(|| format!("the gate's alert on {rule}"), || is_alert().then_some(()));
    }
    for _ in 0..2 {
        restart_with_rules(site);
        assert_eq!(on_the_page(site), json!([["alert", [0]], ["alert", [7]]]));
        assert!(site.path("node-0/data/rules.cache").exists());
    }
    site.write("rules.toml", &RULES.replace("above = 3", "above = 4"));
    assert_eq!(on_the_page(site), json!([["alert", [0]], ["alert", [7]]]));

    site.node(0).stop();
    ["cache", "high"].iter().for_each(|it| site.write(&format!("node-0/data/rules.{it}"), "rot"));
    site.write("rules.toml", RULES);
    site.start_node(0);
    site.wait_until_serving();
    assert_eq!(on_the_page(site), json!([["alert", [0]], ["alert", [7]]]));
}

#[test]
fn after_each_edit_the_page_has_the_high_gauges_of_a_gate_though_its_node_is_killed_meanwhile() {
    let mut site = Site::start();
    let rule = "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nsilent_after = '20m'";
    site.write("rules.toml", &format!("{rule}\nabove = 3"));
    restart_with_rules(&mut site);
    // One gauge drowns in the flood, one sends a failure code, and one stays between the old threshold and the new.
    for (gauge, level) in [(0, 4.8), (1, 99.0), (2, 3.5)] {
        site.submit(gauge, &format!("level={level}"));
    }
    let mut follower = None;
    for (keys, is_killed, high) in [
        ("above = 3", false, json!([0, 1, 2])),
        ("above = 5\nclear = 4", false, json!([0, 1])),
        ("above = 6\nclear = 4", true, json!([0, 1])),
        ("above = 6\nclear = 4\nvalid = [0, 12]", true, json!([0])),
        ("above = 6\nclear = 5", false, json!([1])),
    ] {
        follower.iter_mut().for_each(Program::stop);
        site.nodes[0].take_if(|_| is_killed);
        site.write("rules.toml", &format!("{rule}\n{keys}"));
        if is_killed {
            site.start_node(0);
            site.wait_until_serving();
        }
        _ = std::fs::remove_file(site.path("state"));
        follower = Some(site.spawn("follow --rules rules.toml --bookmark kept --state state"));
        let at_the_gate = || {
            let state: Value = std::fs::read_to_string(site.path("state")).ok()?.parse().ok()?;
            Some(Value::from_iter(state["rules"]["r"]["high"].as_object()?.values().cloned()))
        };
        let both = || [at_the_gate().unwrap_or_default(), on_the_page(&site)[0][1].take()];
        eventually(
            || format!("{high} under {keys}: {:?}", both()),
            || (both() == [high.clone(), high.clone()]).then_some(()),
        );
    }
}

#[test]
fn a_flood_that_only_the_archives_hold_is_an_alert_and_its_chart_says_where_it_is() {
    let (mut guided, ..) = Guided::with_history(|log| {
        log.log(&[(SensorId(7), 1_000 * log.seconds, 3_500)]);
        log.grow_to(6_000, 1..7);
        log.seconds += 9 * DAY_S;
        log.grow_to(7_000, 1..7);
    });
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..1, 1_000);
    let site = &mut guided.site;
    site.write("rules.toml", &RULES.replace("gauge-0 = 0", "gauge-7 = 7"));
    restart_with_rules(site);
    assert_eq!(on_the_page(site), json!([["alert", [7]], ["unknown", []]]));
    let is_cut = |days| {
        site.get(0, &format!("/page/hydrograph.json?sensor=7&span_s={}", days * DAY_S))["is_cut"].take()
    };
    assert_eq!([is_cut(0), is_cut(11)], [false, true]);
}

fn chart(site: &Site, span_s: u64) -> Vec<Point> {
    let (mut points, mut from) = (BTreeSet::new(), String::new());
    loop {
        let part = site.get(0, &format!("/page/hydrograph.json?sensor=1&span_s={span_s}{from}"));
        let some: Vec<(u8, u64, f64, u64)> = serde_json::from_value(part["points"].clone()).expect("points");
        points.extend(some.into_iter().map(|(_, date, level, _)| (date, (1e3 * level).round() as i64)));
        if part["is_whole"] == true {
            return points.into_iter().collect();
        }
        from = format!("&from={}", part["next"]);
    }
}

#[test]
fn each_span_of_the_chart_has_only_true_readings_and_the_crest_and_trend_of_the_history() {
    let now = UNIX_EPOCH.elapsed().unwrap().as_secs();
    let (guided, _, all) = Guided::with_history(|log| {
        // Floods that come and go within one moment of a week's chart.
        let seconds = (now - 6 * DAY_S..now - 7_200).step_by(100).chain((now - 7_200..now - 30).step_by(5));
        let level = |second: u64| (1_000 + second % 3_001 * (second % 7)) as i32;
        Vec::from_iter(seconds.map(|second| {
            log.seconds = second;
            log.log(&[(SensorId(1), 1_000 * second, level(second))]);
            (1_000 * second, i64::from(level(second)))
        }))
    });
    let site = &guided.site;
    let last_quarter =
        |points: &[Point]| Vec::from_iter(points.iter().copied().filter(|it| it.0 > 1_000 * (now - 1_000)));
    for span_s in [3_600, DAY_S, 7 * DAY_S] {
        let points = chart(site, span_s);
        assert!(points.iter().all(|it| all.binary_search(it).is_ok()), "{span_s}: a point is no reading");
        assert_eq!(last_quarter(&points), last_quarter(&all), "{span_s}: the trend's readings");

        let since = tidewatch_follower::export::timestamp(points[0].0);
        let report: Value = site.run(&format!("history 1 --since {since} --json"), "").parse().unwrap();
        let (crest, highest) =
            (&report["gauges"][0]["crests"][0], points.iter().rev().max_by_key(|it| it.1).unwrap());
        let shown = json!([highest.1 as f64 / 1e3, tidewatch_follower::export::timestamp(highest.0)]);
        assert_eq!(json!([crest["value"], crest["time"]]), shown, "{span_s}: the crest");
        assert!(points[0].0 <= all[0].0.max(1_000 * (now - span_s + 300)), "{span_s}: it begins late");
    }

    let table = site.run("history 1 --since 7d --crest", "");
    let index = table.split("index ").nth(1).unwrap().split(')').next().unwrap();
    assert_eq!(table.lines().nth(1).unwrap().split_whitespace().nth(2), Some(index), "{table}");
    let said = site.run("verify", &site.run(&format!("receipt {index}"), ""));
    let highest = all.iter().map(|it| it.1).max().unwrap();
    assert!(said.contains(&format!("{:.3}", highest as f64 / 1e3)), "{said}");
}

//! The page's rules keep to the node's memory limit.

use serde_json::{Value, json};
use tidewatch_proof::SensorId;

use crate::harness::eventually;
use crate::retention::Guided;

/// Many rules over few gauges stand in for a few over a whole valley.
fn river_under(count: usize) -> (Value, Guided) {
    let (mut guided, ..) = Guided::with_history(|log| {
        log.seconds += 10 * 86_400 - 15_100;
        log.log(&[(SensorId(0), 1_000 * log.seconds, 9_000)]);
        log.grow_to(120_000, 1..8);
        log.seconds += 1;
        log.log(&[(SensorId(7), 1_000 * log.seconds, 9_000)]);
    });
    let site = &mut guided.site;
    let rule = |name, rest| format!("[[rule]]\nname = 'r{name}'\nkind = 'level'\nabove = 3\n{rest}\n");
    let sums = String::from_iter((1..count).map(|name| rule(name, "take = 'sum'\nwindow = '6h'")));
    let rise = rule(count, "take = 'rise'\nwindow = '15m'");
    site.write("rules.toml", &format!("sender = 'a@b'\n{}{sums}{rise}", rule(0, "")));
    site.node(0).stop();
    let config = site.read("node-0/node.toml").replace("memory_mb = 80", "memory_mb = 16");
    site.write("node-0/node.toml", &format!("rules = '../rules.toml'\n{config}"));
    site.start_node(0);
    site.wait_until_serving();
    let river = eventually(
        || "the rules to have read back".into(),
        || {
            Some(site.get(0, "/page/river.json")).filter(|river| {
                river["is_reading_back"] == false && !river["fault"].to_string().contains("behind")
            })
        },
    );
    (river, guided)
}

#[test]
fn rules_that_may_outgrow_the_memory_limit_keep_an_old_flood() {
    let (river, _) = river_under(16);
    assert_eq!(river["rules"][0]["high"], json!([0, 7]));
    assert_eq!(river["rules"][0]["answer"], "alert");
    let fault = &river["fault"];
    assert!(fault.as_str().is_none_or(|it| it.contains("memory_mb")), "{fault}");
}

#[test]
fn rules_that_fit_the_memory_limit_read_back_with_no_fault() {
    let (river, _) = river_under(2);
    assert_eq!((&river["fault"], &river["rules"][0]["high"]), (&Value::Null, &json!([0, 7])));
}

#[test]
fn rules_that_outgrow_it_even_so_say_so_and_keep_their_alerts() {
    let (river, guided) = river_under(400);
    assert!(river["fault"].as_str().is_some_and(|fault| fault.contains("memory_mb")), "{}", river["fault"]);
    assert_eq!(river["rules"][0]["answer"], "alert");
    assert_eq!(
        river["rules"][0]["high"],
        json!([0, 7]),
        "one flood is old, and the other is the newest entry"
    );

    let risen = || guided.site.get(0, "/page/river.json")["rules"][400]["high"].as_array().cloned();
    guided.site.submit(3, "level=5");
    eventually(|| "a new rise".into(), || risen().filter(|high| high.contains(&json!(3))));
}

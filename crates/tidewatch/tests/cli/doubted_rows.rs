//! A field that first changes between two inputs may be a state or another station's name. A gate is safe in both cases.

use std::thread;
use std::time::Duration;

use serde_json::Value;
use tidewatch_follower::state::Clocks;

use crate::gates::{ALERT, CLEAR, UNKNOWN, wait_for_answer};
use crate::gauges::GAUGE;
use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;

const GATE: &str = "gate --state state";

/// A rule with no hold, which is the quickest to say `clear`.
fn valley() -> (Site, Program) {
    let site = Site::start();
    let rule = "name = 'gate'\ngauges = { gauge-0 = 0 }\nkind = 'level'\nabove = 2.5\nsilent_after = '20m'";
    site.write("rules.toml", &format!("sender = 'a@b'\n[[rule]]\n{rule}"));
    let follower = site.spawn("follow --rules rules.toml --state state");
    (site, follower)
}

/// Its clock is a little ahead, so that no row is dated before the gap in front of it.
fn table(level: f64, text: &str) -> String {
    thread::sleep(Duration::from_millis(5));
    let time = jiff::Timestamp::from_millisecond(Clocks::now().time_ms as i64 + 5_000).expect("a time");
    format!("time,level,-\n{time},{level},{text}\n")
}

/// Starts the gauge on a file of one row, and returns whether it has failed and named the cure.
fn give(site: &Site, level: f64, text: &str) -> bool {
    site.write("row.csv", &table(level, text));
    let output = site.output(&format!("{GAUGE} --file row.csv"), "");
    let has_cure = String::from_utf8_lossy(&output.stderr).contains("list that field in `remarks`");
    assert_eq!(has_cure, !output.status.success(), "{output:?}");
    has_cure
}

/// How often the gate's alert has begun or ended, once the follower has read all that is saved.
fn changes(site: &Site) -> Value {
    let last = site.submit(1, "level=0")["index"].as_f64();
    let is_past = |state: &Value| state["index"].as_f64() > last;
    let state = eventually(|| "a later state".into(), || site.read("state").parse().ok().filter(is_past));
    state["rules"]["gate"]["changes"].clone()
}

#[test]
fn a_flood_at_which_a_state_first_changes_has_its_alert_and_its_all_clear() {
    let (site, _follower) = valley();
    assert!(!give(&site, 1.0, "calm"));
    wait_for_answer(&site, GATE, CLEAR, "");
    assert!(give(&site, 2.0, "alarm"));
    wait_for_answer(&site, GATE, UNKNOWN, "");
    assert!(give(&site, 4.0, "alarm"));
    wait_for_answer(&site, GATE, ALERT, "");
    assert!(!give(&site, 1.2, "calm") && !give(&site, 1.1, "calm"));
    wait_for_answer(&site, GATE, CLEAR, "");
    eventually(|| "the all-clear".into(), || (changes(&site) == 2).then_some(()));
}

#[test]
fn a_second_calm_station_ends_no_alert_and_is_not_imported() {
    let (site, _follower) = valley();
    assert!(!give(&site, 4.0, "Weir"));
    wait_for_answer(&site, GATE, ALERT, "");
    for _ in 0..5 {
        assert!(give(&site, 0.5, "Ford"));
        assert_eq!(changes(&site), 1);
        wait_for_answer(&site, GATE, ALERT, "");
    }
    site.write("old.csv", "time,level,-\n1700000000,1,Weir\n1700000120,1,Weir\n1700000060,0.25,Ford\n");
    assert_eq!(site.output(&format!("{GAUGE} --file old.csv --import"), "").status.code(), Some(1));
    assert!(site.read("spool/skipped").contains("level=0.25"));
    assert!(!site.run("tail --from 0 --once", "").contains("0.25"));
}

#[test]
fn a_state_that_first_changes_in_a_message_whose_time_turns_back_hides_no_flood() {
    let (site, _follower) = valley();
    let broker = Mosquitto::with_settings(&site, "broker", "allow_anonymous true");
    let mut gauge = site.spawn(&format!("{GAUGE} --mqtt {} --topic weir", broker.address));
    gauge.wait_for("listening");
    let [first, flood, second] = [(1.0, "calm"), (4.0, "alarm"), (1.1, "calm")].map(|it| table(it.0, it.1));
    [first, second].iter().for_each(|message| broker.publish("weir", message, &[]));
    wait_for_answer(&site, GATE, CLEAR, "");
    broker.publish("weir", &flood, &[]);
    wait_for_answer(&site, GATE, ALERT, "");
    gauge.wait_until_said("`remarks`");
}

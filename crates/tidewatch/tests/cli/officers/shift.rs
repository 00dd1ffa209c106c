//! The shift's alerts, and who has answered them, as the page is given them.

use std::time::UNIX_EPOCH;

use serde_json::{Value, json};
use tidewatch_proof::{SensorId, SensorSecret, Sheet, Statement, secret_file};

use super::gates::{adopt, documents, expect_on_the_page, follow, level};
use super::{say, staffed};
use crate::changes::roster;
use crate::harness::{Site, eventually};

/// Each alert's gauge, whether it stands, and whether it is acknowledged. Those that stand come first, and then the newest.
fn expect_alerts(site: &Site, expected: &Value) {
    let alerts = || {
        let shift = site.get(0, "/page/shift.json");
        let row = |it: &Value| json!([it["gauge"], it["is_standing"], it["is_acknowledged"]]);
        Value::from_iter(shift["alerts"].as_array().into_iter().flatten().map(row))
    };
    eventually(|| format!("{expected}, not {}", alerts()), || (alerts() == *expected).then_some(()));
}

#[test]
fn an_acknowledgement_answers_only_its_own_flood_and_the_shift_outlasts_a_restart() {
    let mut site = staffed();
    adopt(&site, "gauges = { gauge-0 = 0, gauge-1 = 1 }; kind = 'level'; above = 3");
    let _follower = follow(&site, "gate", "--logged-rules");
    site.submit(0, "level=4");
    site.submit(1, "level=4");
    let first = documents(&site, "gate", 2).remove(0);
    let ann = &say(&site, "ann", &format!("ack {first}"))["sensor"];
    expect_alerts(&site, &json!([[1, true, false], [0, true, true]]));
    let standing = &site.get(0, "/page/river.json")["rules"][0]["standing"];
    assert_eq!((&standing["unacknowledged"], &standing["responses"][0]["officer"]), (&json!(1), ann));

    say(&site, "bob", "ack r");
    site.submit(0, "level=1");
    documents(&site, "gate", 3);
    site.submit(0, "level=5");
    say(&site, "bob", &format!("ack {first}"));
    say(&site, "bob", "gate sluice closed --alert r");
    let all = json!([[0, true, false], [1, true, true], [0, false, true]]);
    expect_alerts(&site, &all);

    site.node(0).kill();
    site.start_node(0);
    site.wait_until_serving();
    expect_alerts(&site, &all);

    // A gauge that is high again after its suspension has had no all-clear, and needs to be seen again.
    say(&site, "ann", "suspend gauge-1 --for 1h --reason lifted");
    let suspended = || site.get(0, "/page/river.json")["suspended"][0].take();
    let suspension = eventually(|| "a suspension".into(), || Some(suspended()).filter(Value::is_array));
    assert_eq!(json!([suspension[0], suspension[1], suspension[3]]), json!([1, ann, "lifted"]));
    say(&site, "ann", "resume gauge-1 --reason back");
    site.submit(1, "level=6");
    expect_alerts(&site, &json!([[1, true, false], [0, true, false], [1, false, true], [0, false, true]]));
}

#[test]
fn new_rules_add_no_alerts_to_the_past_and_raise_and_end_those_of_the_present() {
    let site = staffed();
    adopt(&site, &level(0, 3));
    for level in [2.5, 1.0, 2.5] {
        site.submit(0, &format!("level={level}"));
    }
    expect_on_the_page(&site, 0, "clear");
    adopt(&site, &level(0, 2));
    expect_alerts(&site, &json!([[0, true, false]]));
    adopt(&site, &level(0, 3));
    expect_alerts(&site, &json!([[0, false, false]]));
}

#[test]
fn an_identifier_of_no_alert_is_refused_and_the_page_names_no_gauge_for_one_that_is_in_the_log() {
    let site = staffed();
    let approval = adopt(&site, &level(0, 3));
    let _follower = follow(&site, "gate", "--logged-rules");
    let [low, other, high] = [(0, 1), (1, 4), (0, 4)]
        .map(|(gauge, level)| site.submit(gauge, &format!("level={level}"))["index"].as_u64().unwrap());
    let valley = &documents(&site, "gate", 1)[0][.."tidewatch-00000000".len()];
    for (rest, why) in [
        (format!("{}-r", high + 1), "no such reading"),
        (format!("{approval}-r"), "no such reading"),
        (format!("{high}.02-r"), "no such reading"),
        (format!("{high}0000-r"), "has not reached"),
        (format!("{low}-r"), "raises no alert"),
        (format!("{other}-r"), "raises no alert"),
        (format!("{high}-r.silent"), "raises no alert"),
        (format!("{high}-s"), "never had a rule"),
        ("notsaved.1.7-r".into(), "has no gauge 1"),
        ("r".into(), "no alert of this valley"),
    ] {
        for words in ["ack", "gate sluice closed --alert"] {
            let complaint = site.fail(&format!("officer {words} {valley}-{rest} --key ann.key"), "");
            assert!(complaint.contains(why), "{rest}: {complaint}");
        }
    }
    say(&site, "ann", &format!("ack {valley}-notsaved.0.7-r"));

    // Another program can sign anything.
    let secret = SensorSecret::from_seed(secret_file::read(&site.path("bob.key")).unwrap());
    let roster = roster(&site);
    let bob = roster.officers().find(|id| roster.sensor(*id).is_some_and(|it| it.name == "bob")).unwrap();
    let mut last = 2; // The sheets of the approval.
    let ack =
        |index| Statement::Acknowledgement { alert: format!("{valley}-{index}-r"), note: String::new() };
    let unknown = Statement::Resumption { gauge: SensorId(999), reason: "back".into() };
    for statement in [ack(high + 1), ack(approval), unknown, ack(high)] {
        let (bytes, now_ms) =
            (statement.to_bytes().unwrap(), UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
        for sheet in Sheet::cut(&bytes, bob, last, now_ms) {
            let entry = secret.sign(&site.valley.roster.params().network, &sheet).unwrap();
            site.run(&format!("submit --entry {}", hex::encode(entry.bytes())), "");
            last = entry.number();
        }
    }
    expect_alerts(&site, &json!([[0, true, true]]));
    let said = site.get(0, "/page/shift.json")["said"].take();
    assert_eq!(Value::from_iter((0..4).map(|it| said[it]["gauge"].clone())), json!([0, null, null, null]));
}

#[test]
fn the_identifier_of_a_later_high_reading_is_not_taken_for_an_alerts() {
    let site = staffed();
    adopt(&site, &level(0, 3));
    let first = &site.submit(0, "level=4")["index"];
    let later = &site.submit(0, "level=5")["index"];
    let valley = hex::encode(&site.valley.roster.params().network[..4]);
    let output = site.output(&format!("officer ack tidewatch-{valley}-{later}-r --key ann.key"), "");
    assert!(!output.status.success(), "it was taken for an alert");
    say(&site, "ann", &format!("ack tidewatch-{valley}-{first}-r"));
}

#[test]
fn the_identifier_of_a_calm_reading_is_not_taken_for_an_alert_of_a_rise() {
    let site = staffed();
    adopt(&site, &format!("{}; take = 'rise'; window = '15m'", level(0, 3)));
    let calm = &site.submit(0, "level=1")["index"];
    let valley = hex::encode(&site.valley.roster.params().network[..4]);
    let output = site.output(&format!("officer ack tidewatch-{valley}-{calm}-r --key ann.key"), "");
    assert!(!output.status.success(), "it was taken for an alert");
    let [under, over] = ["level=3.9", "level=4.1"].map(|level| site.submit(0, level)["index"].take());
    let complaint = site.fail(&format!("officer ack tidewatch-{valley}-{under}-r --key ann.key"), "");
    assert!(complaint.contains("raises no alert"), "{complaint}");
    say(&site, "ann", &format!("ack tidewatch-{valley}-{over}-r"));
}

/// That page runs only the new rule, and so cannot tell whether this alert stood when the rule's name was acknowledged.
#[test]
#[should_panic(expected = "it is not acknowledged")]
fn known_issue_a_page_that_is_first_opened_after_an_edit_knows_the_acknowledgement() {
    let site = staffed();
    adopt(&site, "gauges = { gauge-0 = 0 }; kind = 'level'; above = 3");
    site.submit(0, "level=4");
    say(&site, "ann", "ack r");
    adopt(&site, "gauges = { gauge-0 = 0 }; kind = 'level'; above = 2.8");
    let alert = || Some(site.get(1, "/page/shift.json")["alerts"][0].take()).filter(Value::is_object);
    assert_eq!(eventually(|| "an alert".into(), alert)["is_acknowledged"], true, "it is not acknowledged");
}

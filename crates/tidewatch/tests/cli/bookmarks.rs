//! Followers that go on after a kill, an edit of their rules, the loss of their cache or an upgrade.

use std::fs;

use serde_json::{Value, json};
use tidewatch_proof::{Payload, Reading, SensorId};

use crate::alerts::file_of;
use crate::gates::{ALERT, CLEAR, wait_for_answer};
use crate::harness::{Program, Site, eventually};
use crate::liar::{Liars, Lie};
use crate::upgrades::unpack;

const FOLLOW: &str = "follow --rules rules.toml --alerts alerts --bookmark bookmark --state state --into cat";
const RELEASED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/follower-c020446c.tar.gz");
const LONG_AGO_S: u64 = 1_700_000_000;

/// Has gauge 0's levels saved, each dated at a second. A spool would drop those that repeat.
pub(crate) fn log_levels(site: &Site, rows: impl IntoIterator<Item = (u64, u32)>) {
    let last = site.readings(0).iter().filter(|(_, entry)| entry.sensor() == SensorId(0)).count() as u64;
    let sign = |(number, (second, level)): (u64, (u64, u32))| {
        let measurements = vec![format!("level={level}").parse().expect("a measurement")];
        let reading = Reading { sensor: SensorId(0), number, time_ms: 1_000 * second, measurements };
        site.valley.sensors[0]
            .sign(&site.valley.roster.params().network, &Payload::Reading(reading))
            .expect("a reading")
    };
    for batch in Vec::from_iter((last + 1..).zip(rows).map(sign)).chunks(64) {
        let body = json!({ "entries": batch }).to_string();
        let post = || {
            let answer = ureq::post(format!("http://{}/v1/entries", site.address(0)))
                .content_type("application/json")
                .send(&body);
            let answer: Value = serde_json::from_reader(answer.ok()?.into_body().into_reader()).ok()?;
            answer["outcomes"].as_array()?.last()?["index"].as_u64()
        };
        eventually(|| "the levels to be saved".into(), post);
    }
}

/// Gives gauge 0 a period, in the roster that clients read.
pub(crate) fn state_period(site: &Site, seconds: u32) {
    let name = "name = \"gauge-0\"";
    site.write(
        "roster.toml",
        &site.read("roster.toml").replace(name, &format!("{name}\nperiod_s = {seconds}")),
    );
}

fn site_with_rule(keys: &str) -> Site {
    let site = Site::start();
    let rule = "[[rule]]\nname = 'high'\ngauges = { gauge-0 = 0 }\nkind = 'level'\nabove = 3";
    site.write("rules.toml", &format!("sender = 'a@b'\n{rule}\n{keys}"));
    site
}

/// Waits for a rule's next document, which must be of the reading at this place, and verifies it.
fn expect_document(site: &Site, follower: &mut Program, rule: &str, place: usize) {
    let line = follower.wait_for(&format!("-{rule}:"));
    assert!(line.contains(&format!("-{}-{rule}:", site.index(place))), "{place}: {:#?}", follower.lines());
    site.run(&format!("verify --rules rules.toml {}", file_of(&line)), "");
}

#[test]
fn a_follower_that_was_stopped_or_killed_or_has_lost_its_cache_still_knows_each_reading() {
    for (is_killed, cache) in [(false, None), (true, None), (false, Some("damaged"))] {
        let site = site_with_rule("hold = '30m'");
        state_period(&site, 120);
        let row = |step: u64| (LONG_AGO_S + 120 * step, if (95..100).contains(&step) { 4 } else { 1 });
        let mut follower = site.spawn(FOLLOW);
        log_levels(&site, (0..105).map(row));
        follower.places_up_to(&site, 104);
        expect_document(&site, &mut follower, "high", 95);
        follower.stop();
        if is_killed {
            // A large cache is written less often than its bookmark.
            let older = fs::read(site.path("bookmark.cache")).unwrap();
            let mut follower = site.spawn(FOLLOW);
            follower.wait_for("fresh");
            follower.stop();
            fs::write(site.path("bookmark.cache"), older).unwrap();
        }
        if let Some(text) = cache {
            site.write("bookmark.cache", text);
        }
        // The logger sends its history again, and goes on.
        log_levels(&site, (0..150).map(row));
        let mut follower = site.spawn(FOLLOW);
        assert_eq!(follower.places_up_to(&site, 254), Vec::from_iter(105..=254));
        expect_document(&site, &mut follower, "high", 220);
        assert_eq!(follower.has_said("have read the log again"), is_killed || cache.is_some());
    }
}

#[test]
fn a_flood_does_not_wait_for_a_follower_to_read_the_log_again() {
    let site = site_with_rule("");
    let mut follower = site.spawn(FOLLOW);
    log_levels(&site, [(LONG_AGO_S, 1)]);
    follower.places_up_to(&site, 0);
    follower.stop();
    fs::remove_file(site.path("bookmark.cache")).unwrap();

    let _nodes = Liars::start(&site, 4, Lie::HoldsTheStart);
    log_levels(&site, [(LONG_AGO_S + 60, 4), (LONG_AGO_S + 120, 1)]);
    let mut follower = site.spawn(&format!("{FOLLOW} --roster lying.toml"));
    follower.wait_for("reading the log again");
    expect_document(&site, &mut follower, "high", 1);
    assert_eq!(follower.places_up_to(&site, 2), [1, 2]);
    // For all that it knows, so old a low reading has been sent before.
    wait_for_answer(&site, "high --state state", ALERT, "");
    follower.stop();

    expect_document(&site, &mut site.spawn(FOLLOW), "high", 2);
}

#[test]
fn a_rule_that_gives_up_reading_the_log_again_keeps_its_alert_and_ends_it_with_the_flood() {
    let site = site_with_rule("silent_after = '7s'");
    let mut follower = site.spawn(FOLLOW);
    site.submit(0, "level=4");
    expect_document(&site, &mut follower, "high", 0);
    follower.stop();
    fs::remove_file(site.path("bookmark.cache")).unwrap();

    let _nodes = Liars::start(&site, 4, Lie::HoldsTheStart);
    let mut follower = site.spawn(&format!("{FOLLOW} --roster lying.toml"));
    follower.wait_for("have stopped reading the log again");
    wait_for_answer(&site, "high --state state", ALERT, "");
    site.submit(0, "level=1");
    let all_clear = file_of(&follower.wait_for("All clear"));
    assert!(site.read(&all_clear).contains(&format!("-{}-high,", site.index(0))));
    site.run(&format!("verify --rules rules.toml {all_clear}"), "");
    site.submit(0, "level=4");
    expect_document(&site, &mut follower, "high", 2);
}

#[test]
fn an_edit_forgets_no_alert_and_applies_to_the_readings_so_far() {
    let site = Site::start();
    let (follow, rules) = (format!("{FOLLOW} --from end"), site.read("rules.toml"));
    let mut follower = site.spawn(&follow);
    follower.wait_for("fresh");
    for (gauge, values) in [(0, "level=2.6 rain=25"), (1, "level=3.9"), (2, "level=3.9")] {
        site.submit(gauge, values);
    }
    expect_document(&site, &mut follower, "close-the-gate", 2);
    follower.stop();
    let mut without_rules = site.spawn("follow --bookmark bookmark --from end --into cat");
    without_rules.wait_for("gets no all-clear");
    without_rules.wait_for("fresh");
    without_rules.stop();

    site.write("rules.toml", &rules.replace("above = 30", "above = 20").replace("2.5\nclear = 2.3", "2.9"));
    let mut follower = site.spawn(&follow);
    expect_document(&site, &mut follower, "cloudburst", 0);
    wait_for_answer(&site, "close-the-gate --state state", ALERT, "gauge-1, gauge-2");
    wait_for_answer(&site, "ford-high --state state", CLEAR, "");
    site.submit(0, "level=2.7");
    let all_clear = file_of(&follower.wait_for("All clear: The ford"));
    assert!(site.read(&all_clear).contains(&format!("-{}-ford-high,", site.index(0))));
    let verdict = site.output(&format!("verify --rules rules.toml {all_clear}"), "");
    assert_eq!(verdict.status.code(), Some(3), "these rules never raised what it ends: {verdict:?}");
    assert!(!follower.has_said("-close-the-gate:"), "the alert went out twice");
    (1..=2).for_each(|gauge| _ = site.submit(gauge, "level=1"));
    expect_document(&site, &mut follower, "close-the-gate", 5);
}

/// `fixtures/record-follower` says what it holds.
#[test]
fn the_bookmark_of_the_release_opens_whole() {
    let mut site = unpack(RELEASED);
    site.start_all();
    site.write("edited.toml", &site.read("rules.toml").replace("above = 30", "above = 20"));
    assert!(
        site.fail("follow --rules edited.toml --bookmark bookmark", "").contains("start once with those")
    );

    let mut follower = site.spawn(FOLLOW);
    let expect_receipts = |file: &str| {
        let verdict = site.output(&format!("verify --rules rules.toml {file}"), "");
        let said = String::from_utf8_lossy(&verdict.stdout);
        assert!(
            verdict.status.code() == Some(3) && said.contains("only its receipts were checked"),
            "{said}"
        );
    };
    for place in 2..=4 {
        let line = follower.wait_for("-ford-high:");
        assert!(line.contains(&format!("-{place}-ford-high:")), "{line}");
        expect_receipts(&file_of(&line));
    }
    assert_eq!(follower.indices_up_to(5), [2, 3, 4, 5]);
    wait_for_answer(&site, "ford-high --state state", ALERT, "");
    // A gauge signs amounts of rain only if it has a period.
    state_period(&site, 2);
    for (place, (gauge, values, rule)) in (6..).zip([
        (2, "level=3.2", "close-the-gate"),
        (0, "rain=6", "cloudburst"),
        (0, "level=2", "ford-high"),
    ]) {
        // The rain must fall in the recording's hour.
        let second = site.readings(6)[5].1.time_ms().unwrap() / 1_000 + place as u64;
        let gauge = format!("gauge --key sensors/{gauge}.key --spool spool-{gauge}");
        site.run(&gauge, &format!("time={second},{values}\n"));
        expect_document(&site, &mut follower, rule, place);
    }
    expect_receipts("alerts/tidewatch-3dde5310-1-ford-high.xml");
}

/// Its cache is of the earlier rules, so the follower reads the log again, and loses nothing.
#[test]
fn the_bookmark_and_cache_of_48088cfe_open_and_its_documents_are_not_called_false() {
    let mut site = unpack(&RELEASED.replace("c020446c", "48088cfe"));
    (0..4).for_each(|node| _ = site.run(&format!("accept-move --config node-{node}/node.toml"), ""));
    site.start_all();
    let mut follower = site.spawn(FOLLOW);
    for place in 3..=4 {
        follower.wait_for(&format!("-{}-ford-high:", site.index(place)));
    }
    wait_for_answer(&site, "ford-high --state state", ALERT, "");
    for place in [0, 1, 2, 3, 4] {
        let file = format!("alerts/tidewatch-898aa5d8-{}-ford-high.xml", site.index(place));
        assert_eq!(site.output(&format!("verify --rules rules.toml {file}"), "").status.code(), Some(3));
    }
    site.submit(0, "level=2");
    expect_document(&site, &mut follower, "ford-high", 6);
}

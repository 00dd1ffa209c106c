//! A stretch that is cut off with one node, a gauge and a siren.

use std::fs;
use std::time::UNIX_EPOCH;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewatch_proof::{Reading, SensorId, Unsealed};

use crate::alerts::file_of;
use crate::bookmarks::log_levels;
use crate::changes::{enact, pilot};
use crate::gates::{ALERT, CLEAR, FORD, UNKNOWN, wait_for_answer};
use crate::harness::{Site, eventually};
use crate::liar::{Liars, Lie};
use crate::light_followers::name_gauges;
use crate::mosquitto::Mosquitto;

const FOLLOW: &str =
    "follow --unsealed --node 0 --rules rules.toml --state state --bookmark place --alerts alerts";

/// Nothing then comes back from the other nodes, to node 0 or to any client.
fn cut_off(site: &mut Site) {
    (1..4).for_each(|node| site.node(node).signal(Signal::STOP));
}

fn preview(site: &Site, sensor: u32, number: u64, age_s: i64, value: &str) -> Unsealed {
    let time_ms = (UNIX_EPOCH.elapsed().expect("a clock").as_millis() as i64 - 1000 * age_s) as u64;
    let reading = Reading {
        sensor: SensorId(sensor),
        number,
        time_ms,
        measurements: vec![value.parse().expect("a value")],
    };
    site.valley.sensors[sensor as usize]
        .sign_preview(&site.valley.roster.params().network, reading)
        .expect("a reading")
}

fn post(site: &Site, path: &str, body: Value) -> Value {
    let request =
        ureq::post(format!("http://{}{path}", site.address(0))).config().http_status_as_error(false);
    let response = request.build().send(body.to_string()).expect("an answer");
    serde_json::from_reader(response.into_body().into_reader()).expect("JSON")
}

#[test]
fn a_siren_hears_the_flood_behind_a_backlog_and_only_the_log_ends_it() {
    let mut site = Site::start();
    let broker = Mosquitto::with_long_queues(&site);
    let (mut heard, follow) = (broker.subscribe(), format!("{FOLLOW} --mqtt {}", broker.address));
    let (mut follower, _plain) = (site.spawn(&follow), site.spawn("follow --rules rules.toml --state plain"));
    let mut gauge = site.spawn("gauge --key sensors/0.key --spool spool");
    gauge.type_line("level=1.2");
    wait_for_answer(&site, FORD, CLEAR, "");

    cut_off(&mut site);
    gauge.type_line(&(String::from_iter((0..5000).map(|row| format!("level=1.2{row:04}1\n"))) + "level=4.4"));
    wait_for_answer(&site, FORD, ALERT, "alert (not saved): high at gauge-0");
    wait_for_answer(&site, "ford-high --state plain", UNKNOWN, "");
    let said = ["\"not_saved\":{\"gauge-0\":0}", "The ford is under water (not saved)"];
    eventually(|| format!("{said:?}"), || said.iter().all(|text| heard.has_said(text)).then_some(()));
    let mut files = fs::read_dir(site.path("alerts")).unwrap().map(|file| file.unwrap().path());
    let file = files.find(|path| path.to_string_lossy().ends_with("notsaved.0.5002-ford-high.xml")).unwrap();
    let verdict = site.output(&format!("verify --rules rules.toml {}", file.display()), "");
    let text = String::from_utf8_lossy(&verdict.stdout);
    assert!(verdict.status.code() == Some(3) && text.contains("NOT SAVED gauge-0 #5002"), "{verdict:?}");
    site.fail("verify", &fs::read_to_string(file).unwrap().replace("preview", "waiting"));

    // The river falls, and both the node and the follower restart. The alert stands.
    gauge.type_line(&(String::from_iter((11..30).map(|row| format!("level=1.0{row}\n"))) + "level=1.0"));
    let is_passed_on =
        || site.get(0, "/v1/unsealed?sensors=0")["unsealed"][0].to_string().contains("01ff0a000000");
    eventually(
        || "the fall".into(),
        || (is_passed_on() && site.path("place.unsealed").exists()).then_some(()),
    );
    follower.stop();
    site.nodes[0] = None;
    site.start_node(0);
    fs::remove_file(site.path("state")).unwrap();
    let _follower = site.spawn(&follow);
    wait_for_answer(&site, FORD, ALERT, "alert (not saved)");

    (1..4).for_each(|node| site.node(node).signal(Signal::CONT));
    heard.wait_for("<headline>The ford is under water</headline>");
    site.spawn("tail --from 0").wait_for("gauge-0 #5022");
    // The flood shares its date with other rows, so the rules want a low reading from 10 s after it was logged.
    let is_clear = || {
        gauge.type_line("level=0.9");
        site.output(&format!("gate {FORD}"), "").status.success().then_some(())
    };
    eventually(|| "the all-clear".into(), is_clear);
}

#[test]
fn old_or_forged_floods_raise_nothing_and_no_preview_is_logged() {
    let mut site = Site::start();
    let old_flood = preview(&site, 0, 9, 0, "level=4");
    site.submit(0, "level=1");
    let _follower = site.spawn(FOLLOW);
    wait_for_answer(&site, FORD, CLEAR, "");
    let refusal =
        post(&site, "/v1/entries", json!({ "entries": [preview(&site, 0, 2, 0, "level=4").entry()] }));
    assert_eq!(refusal["outcomes"][0]["reason"], "bad_signature");

    cut_off(&mut site);
    let pass_on = |signed: &Unsealed| post(&site, "/v1/unsealed", json!({ "unsealed": [signed] }));
    eventually(|| "the follower to ask".into(), || (pass_on(&old_flood)["wanted"] == true).then_some(()));
    pass_on(&preview(&site, 3, 1, 7200, "level=4"));
    assert!(
        pass_on(&Unsealed::Waiting(preview(&site, 0, 3, 0, "level=4").entry().clone()))["error"].is_string()
    );

    // One gauge is no agreement. The second sends no previews, as firmware does not.
    pass_on(&preview(&site, 1, 1, 0, "level=4"));
    wait_for_answer(&site, "close-the-gate --state state", UNKNOWN, "high at gauge-1");
    let reading = preview(&site, 2, 1, 0, "level=4").entry().payloads().next().unwrap();
    let entry = site.valley.sensors[2].sign(&site.valley.roster.params().network, &reading).unwrap();
    let _submit =
        site.spawn(&format!("submit --node 0 --timeout 90s --entry {}", hex::encode(entry.bytes())));
    wait_for_answer(&site, "close-the-gate --state state", ALERT, "(not saved): high at gauge-1, gauge-2;");
    wait_for_answer(&site, FORD, UNKNOWN, "");
}

#[test]
fn the_rain_of_a_long_download_raises_an_unsaved_alert() {
    let mut site = Site::start();
    let rule = "name = 'r'\ngauges = { gauge-0 = 0 }\nkind = 'rain'\ntake = 'sum'\nwindow = '3h'\nabove = 90";
    site.write("rules.toml", &format!("sender = 'a@b'\n[[rule]]\n{rule}"));
    let (mut follower, mut gauge) =
        (site.spawn(FOLLOW), site.spawn("gauge --key sensors/0.key --spool spool --declare rain.period=1m"));
    let (now, row) = (UNIX_EPOCH.elapsed().unwrap().as_secs(), |time: u64| format!("time={time},rain=1\n"));
    // More rows wait before the storm than a node takes, so only previews can show it.
    gauge.type_line(&format!("time={},rain=0", now - 400_000));
    site.spawn("tail --from 0").wait_for("gauge-0 #1");
    follower.wait_for("fresh");
    cut_off(&mut site);
    let dry = (101..6_000).rev().map(|minute| format!("time={},rain=0\n", now - 60 * minute));
    let storm = (1..=100).rev().map(|minute| row(now - 60 * minute));
    gauge.type_line(String::from_iter(dry.chain(storm)).trim_end());
    wait_for_answer(&site, "r --state state", ALERT, "alert (not saved)");
}

#[test]
fn the_flood_of_each_outage_has_its_document() {
    let mut site = Site::start();
    let (mut follower, mut gauge) =
        (site.spawn(FOLLOW), site.spawn("gauge --key sensors/0.key --spool spool"));
    for level in ["3.2", "5.1"] {
        let is_clear = || {
            gauge.type_line("level=1");
            site.output(&format!("gate {FORD}"), "").status.success().then_some(())
        };
        eventually(|| "a low river".into(), is_clear);
        cut_off(&mut site);
        gauge.type_line(&format!("level={level}"));
        assert!(follower.wait_for("under water (not saved)").contains(&format!("({level} m)")));
        (1..4).for_each(|node| site.node(node).signal(Signal::CONT));
        wait_for_answer(&site, FORD, ALERT, "alert: high");
    }
}

#[test]
fn a_document_that_the_disk_refused_is_written_later_and_is_not_false_once_its_key_is_retired() {
    let mut site = pilot();
    let mut follower = site.spawn(FOLLOW);
    follower.wait_for("fresh");
    fs::remove_dir(site.path("alerts")).unwrap();
    site.write("alerts", "a file in its place");
    cut_off(&mut site);
    let flood = preview(&site, 0, 1, 0, "level=4");
    let is_refused = || {
        post(&site, "/v1/unsealed", json!({ "unsealed": [flood] }));
        follower.has_said("has not gone out everywhere").then_some(())
    };
    eventually(|| format!("a failed write in {:#?}", follower.lines()), is_refused);
    fs::remove_file(site.path("alerts")).unwrap();
    let file = file_of(&follower.wait_for("ALERT"));
    eventually(|| file.clone(), || site.path(&file).exists().then_some(()));

    (1..4).for_each(|node| site.node(node).signal(Signal::CONT));
    enact(&site, "revoke gauge-0");
    let verdict = site.output(&format!("verify {file}"), "");
    let is_named = String::from_utf8_lossy(&verdict.stdout).contains("no longer in force");
    assert!(verdict.status.code() == Some(3) && is_named, "{verdict:?}");
}

/// A node that is behind goes on handing out a reading that is saved.
#[test]
fn a_flood_that_is_saved_and_over_raises_no_unsaved_alert_while_the_rules_read_the_log_again() {
    let site = Site::start();
    name_gauges(&site, [1, 2]);
    let now = UNIX_EPOCH.elapsed().unwrap().as_secs();
    let flood = preview(&site, 0, 9, 120, "level=4");
    log_levels(&site, [(now - 120, 4), (now, 1)]);
    let follow = FOLLOW.replace("rules.toml", "named.toml");
    let mut follower = site.spawn(&follow);
    follower.wait_for("ENDED");
    let is_wanted = || {
        let request = ureq::post(format!("http://{}/v1/unsealed", site.address(3)));
        request.send(json!({ "unsealed": [flood] }).to_string()).ok()?;
        site.get(3, "/v1/unsealed?sensors=0")["unsealed"].get(0).cloned()
    };
    eventually(|| "the node to hold the reading".into(), is_wanted);
    follower.stop();
    fs::remove_file(site.path("place.cache")).unwrap();
    let _fronts = Liars::start(&site, 3, Lie::DawdlesOverThePast);
    let mut follower = site.spawn(&format!("{follow} --roster lying.toml"));
    follower.wait_for("the rules have read the log again");
    assert!(!follower.has_said("notsaved"), "{:#?}", follower.lines());
}

/// Two sets of three among five may share only a liar, so safety needs four.
#[test]
#[should_panic(expected = "2f + 1 nodes save nothing")]
fn known_issue_three_correct_nodes_of_five_save_a_reading() {
    let mut site = Site::of_size(5);
    site.start_all();
    site.nodes[3..].fill_with(|| None);
    let submitted = site.output("submit --timeout 5s --key sensors/0.key level=1", "");
    assert!(submitted.status.success(), "2f + 1 nodes save nothing");
}

#[test]
fn an_unsaved_alert_outlasts_an_edit_of_its_threshold_and_has_no_document_under_that() {
    let mut site = Site::start();
    let mut follower = site.spawn(FOLLOW);
    follower.wait_for("fresh");
    cut_off(&mut site);
    let is_kept = || {
        post(&site, "/v1/unsealed", json!({ "unsealed": [preview(&site, 0, 1, 0, "level=4.5")] }));
        fs::read_to_string(site.path("place.unsealed")).ok().filter(|it| it.contains("millionths"))
    };
    eventually(|| "an unsaved alert".into(), is_kept);
    follower.stop();
    site.write("rules.toml", &site.read("rules.toml").replace("above = 2.5", "above = 6"));
    let mut follower = site.spawn(FOLLOW);
    follower.wait_for("STALE");
    wait_for_answer(&site, FORD, ALERT, "not saved");
    assert!(!follower.has_said("ALERT"), "{:#?}", follower.lines());
}

#[test]
fn a_gauge_whose_clock_is_a_day_behind_raises_an_unsaved_alert_that_has_not_expired() {
    expect_an_unsaved_alert_for_an_hour(-86_400, -86_400);
}

#[test]
fn the_unsaved_alert_of_a_clock_that_is_a_month_ahead_lasts_an_hour() {
    expect_an_unsaved_alert_for_an_hour(30 * 86_400, 30 * 86_400);
}

#[test]
fn an_unsaved_alert_after_a_backfill_lasts_an_hour() {
    expect_an_unsaved_alert_for_an_hour(-86_400, 0);
}

/// The last saved reading and the flood are each dated so many seconds ahead.
#[cfg(test)]
fn expect_an_unsaved_alert_for_an_hour(saved_ahead: i64, flood_ahead: i64) {
    let (mut site, now) = (Site::start(), UNIX_EPOCH.elapsed().unwrap());
    let mut follower = site.spawn(FOLLOW);
    // No gate is clear until the log has a time.
    let is_clear = || {
        (1..=3).for_each(|gauge| _ = site.submit(gauge, "level=1"));
        site.output("gate close-the-gate --state state", "").status.success().then_some(())
    };
    eventually(|| "a time".into(), is_clear);
    log_levels(&site, [(UNIX_EPOCH.elapsed().unwrap().as_secs().saturating_add_signed(saved_ahead), 1)]);
    eventually(|| "a later view".into(), is_clear);

    cut_off(&mut site);
    let flood = json!({ "unsealed": [preview(&site, 0, 2, -flood_ahead, "level=4")] });
    let is_wanted = || (post(&site, "/v1/unsealed", flood.clone())["wanted"] == true).then_some(());
    eventually(|| "the follower to ask".into(), is_wanted);
    let path = site.path(&file_of(&follower.wait_for("notsaved.0.2-ford-high")));
    let xml = eventually(|| "its file".into(), || fs::read_to_string(&path).ok());
    let [soonest, latest] = [(now, 45), (UNIX_EPOCH.elapsed().unwrap(), 75)].map(|(time, minutes)| {
        humantime::format_rfc3339_seconds(UNIX_EPOCH + time + std::time::Duration::from_mins(minutes))
            .to_string()
    });
    assert!((&*soonest..&*latest).contains(&xml.split_once("<expires>").unwrap().1), "{xml}");
}

#[test]
fn a_broker_that_was_away_gets_an_unsaved_alert_behind_the_all_clear_of_the_flood_before() {
    let mut site = Site::start();
    let mut broker = Mosquitto::start(&site);
    let mut heard = broker.subscribe();
    broker.stop();
    let mut follower = site.spawn(&format!("{FOLLOW} --mqtt {}", broker.address));
    for (level, word) in [("level=3", "ALERT"), ("level=1", "ENDED")] {
        site.submit(0, level);
        follower.wait_for(word);
    }
    cut_off(&mut site);
    let flood = json!({ "unsealed": [preview(&site, 0, 3, 0, "level=4")] });
    let is_raised = || {
        post(&site, "/v1/unsealed", flood.clone());
        follower.has_said("-notsaved.0.3-").then_some(())
    };
    eventually(|| format!("the unsaved alert in {:#?}", follower.lines()), is_raised);
    broker.resume();
    heard.wait_for("AllClear");
    heard.wait_for("-notsaved.0.3-");
}

#[test]
fn after_a_restart_a_broker_gets_an_unsaved_alert_behind_all_that_it_was_owed() {
    const RULES: usize = 400;
    let mut site = Site::start();
    let rule =
        |it| format!("[[rule]]\nname = 'r{it}'\ngauges = {{ gauge-0 = 0 }}\nkind = 'level'\nabove = 3\n");
    site.write("rules.toml", &format!("sender = 'a@b'\n{}", String::from_iter((0..RULES).map(rule))));
    let away = tidewatch_node::free_addresses(1).unwrap()[0];
    let mut follower = site.spawn(&format!("{FOLLOW} --mqtt {away}"));
    for (level, word) in [("level=4", "ALERT"), ("level=1", "ENDED")] {
        site.submit(0, level);
        (0..RULES).for_each(|_| _ = follower.wait_for(word));
    }
    follower.stop();
    cut_off(&mut site);

    let broker = Mosquitto::with_long_queues(&site);
    let siren = broker.identifiers_of_alerts();
    let _follower = site.spawn(&format!("{FOLLOW} --mqtt {}", broker.address));
    let flood = json!({ "unsealed": [preview(&site, 0, 3, 0, "level=4")] });
    let heard = |rule: usize| {
        let mut own = Vec::<String>::new();
        for line in siren.lines().into_iter().filter(|it| it.ends_with(&format!("-r{rule}</identifier>"))) {
            own.extend(Some(line).filter(|it| !own.contains(it)));
        }
        Some(own).filter(|it| it.len() == 3)
    };
    let has_all = || {
        post(&site, "/v1/unsealed", flood.clone());
        (0..RULES).map(heard).collect::<Option<Vec<_>>>()
    };
    let all = eventually(|| format!("three documents of each rule in {:#?}", siren.lines()), has_all);
    assert!(all.iter().all(|own| own[2].contains("notsaved")), "{all:#?}");
}

#[test]
fn a_broker_that_is_away_holds_up_no_unsaved_alerts_file() {
    let (mut site, away) = (Site::start(), tidewatch_node::free_addresses(1).unwrap()[0]);
    let rule =
        |it| format!("[[rule]]\nname = 'r{it}'\ngauges = {{ gauge-0 = 0 }}\nkind = 'level'\nabove = 3\n");
    site.write("rules.toml", &format!("sender = 'a@b'\n{}", String::from_iter((0..100).map(rule))));
    let _follower = site.spawn(&format!("{FOLLOW} --mqtt {away}"));
    site.submit(0, "level=1");
    wait_for_answer(&site, "r0 --state state", CLEAR, "");
    cut_off(&mut site);
    let flood = json!({ "unsealed": [preview(&site, 0, 2, 0, "level=4")] });
    let files = || fs::read_dir(site.path("alerts")).unwrap().count();
    let has_all = || {
        post(&site, "/v1/unsealed", flood.clone());
        (files() == 100).then_some(())
    };
    eventually(|| format!("more than {} files", files()), has_all);
}

//! `follow` as a gate uses it: rules, bookmarks, staleness and a broker.

use std::fs;

use tidewatch_rules::VERSION;

use crate::bookmarks::log_levels;
use crate::changes::{enact, pilot};
use crate::gates::{ALERT, CLEAR, UNKNOWN, wait_for_answer};
use crate::harness::{Program, Site};
use crate::mosquitto::Mosquitto;

/// The file of the alert that this line announces.
pub(crate) fn file_of(announcement: &str) -> String {
    format!("alerts/{}.xml", announcement.split([' ', ':']).nth(1).expect("an identifier"))
}

/// In the order of their indices, since one rule's alerts do not wait for another's.
fn alerts(follower: &Program) -> Vec<String> {
    let is_labelled =
        |line: &String| line.starts_with(if line.contains("All clear") { "ENDED " } else { "ALERT " });
    let mut alerts: Vec<_> = follower.lines().into_iter().filter(is_labelled).collect();
    alerts.sort_by_key(|line| line.split('-').nth(2).and_then(|index| index.parse::<u64>().ok()));
    alerts
}

#[test]
fn a_restarted_follower_raises_the_same_alerts_as_one_that_never_stopped() {
    let site = Site::start();
    let resumable = "follow --node 1 --rules rules.toml --alerts alerts --bookmark gate --into cat";
    let (mut steady, mut before) = (site.spawn("follow --node 0 --rules rules.toml"), site.spawn(resumable));
    for (sensor, level) in [(0, "2.4"), (0, "2.6"), (1, "3.1")] {
        site.submit(sensor, &format!("level={level}"));
    }
    before.places_up_to(&site, 2);
    before.stop();
    // Each of these means what it does only to a follower that remembers the first three.
    for (sensor, level) in [(0, "2.7"), (2, "3.2"), (0, "2.2")] {
        site.submit(sensor, &format!("level={level}"));
    }
    let mut after = site.spawn(resumable);
    assert_eq!(after.places_up_to(&site, 5), [3, 4, 5]);
    after.wait_for("All clear");
    after.stop();
    // The lists below are sorted, so only this shows that an alert comes before its all-clear.
    steady.wait_for(&format!("-{}-ford-high:", site.index(1)));
    steady.wait_for("All clear");
    steady.stop();

    let raised = alerts(&steady);
    assert_eq!([alerts(&before), alerts(&after)].concat(), raised);
    let ends = raised.iter().zip(
        [(1, "ford-high"), (4, "close-the-gate"), (5, "ford-high")]
            .map(|(place, rule)| format!("-{}-{rule}:", site.index(place))),
    );
    assert!(raised.len() == 3 && ends.clone().all(|(line, end)| line.contains(&end)), "{raised:#?}");
    let verdict = site.run(&format!("verify --rules rules.toml {}", file_of(&raised[1])), "");
    assert!(verdict.contains("level=3.1") && verdict.contains("level=3.2"), "{verdict}");

    let mut damaged = fs::read(site.path("gate")).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(site.path("gate"), damaged).unwrap();
    assert!(site.fail(resumable, "").contains("is damaged"));
}

#[test]
fn the_broker_hears_when_the_view_is_stale_and_keeps_nothing_of_a_follower_that_dies() {
    let mut site = Site::start();
    let broker = Mosquitto::start(&site);
    let mut gate = broker.subscribe();
    let follower = site.spawn(&format!("follow --mqtt {} --stale-after 3s", broker.address));
    gate.wait_for(r#""stale":null"#);
    (site.nodes[0], site.nodes[1]) = (None, None);
    gate.wait_for("may have lost its quorum");
    site.start_node(0);
    gate.wait_for(r#""stale":null"#);
    drop((follower, gate));
    // A retained message would come at once, and so before this one.
    let mut newcomer = broker.subscribe_as("newcomer");
    broker.publish("tidewatch/end", "here", &[]);
    newcomer.wait_for("tidewatch/end");
    assert!(!newcomer.has_said("tidewatch/state"), "{:#?}", newcomer.lines());
}

#[test]
fn no_entry_is_lost_when_the_broker_restarts_or_the_follower_is_killed() {
    let site = Site::start();
    let mut broker = Mosquitto::start(&site);
    let (gate, follow) = (broker.subscribe(), format!("follow --mqtt {} --bookmark gate", broker.address));
    let mut follower = site.spawn(&follow);
    site.submit(0, "level=1");
    gate.places_up_to(&site, 0);

    broker.stop();
    site.submit(1, "level=1");
    follower.wait_for("waiting for the broker");
    broker.resume();
    gate.places_up_to(&site, 1);

    broker.stop();
    site.submit(2, "level=1");
    drop(follower);
    broker.resume();
    let _follower = site.spawn(&follow);
    site.submit(3, "level=1");
    let mut seen = gate.places_up_to(&site, 3);
    seen.sort_unstable();
    seen.dedup();
    assert_eq!(seen, [0, 1, 2, 3]);
    assert!(
        gate.lines()
            .iter()
            .any(|line| line.starts_with(&format!(r#"tidewatch/log/3 {{"index":{},"#, site.index(3))))
    );
}

#[test]
fn a_reading_typed_with_mosquitto_pub_comes_out_as_a_verified_alert() {
    let mut site = Site::start();
    let broker = Mosquitto::start(&site);
    let mut siren = broker.subscribe();
    let mut gauge = site
        .spawn(&format!("gauge --key sensors/0.key --spool spool --mqtt {} --topic ford", broker.address));
    let _follower = site.spawn(&format!("follow --rules rules.toml --mqtt {}", broker.address));
    gauge.wait_for("listening");

    broker.publish("ford", "2.61", &[]);

    siren.wait_for("tidewatch/alerts/ford-high");
    siren.wait_for("</alert>");
    let heard = siren.lines().join("\n");
    let alert = &heard[heard.find("<?xml").unwrap()..heard.find("</alert>").unwrap() + "</alert>".len()];
    assert!(alert.contains("<status>Test</status>") && alert.contains("The ford is under water"), "{alert}");
    site.nodes.clear();
    let verdict = site.run("verify --rules rules.toml", alert);
    assert!(verdict.contains("gauge-0 #1") && verdict.contains("level=2.61"), "{verdict}");
}

#[test]
fn a_silence_has_its_documents_and_they_verify_after_the_gauge_is_renamed_moved_and_slowed() {
    let site = pilot();
    enact(&site, "set-gauge gauge-0 --period-s 2 --latitude 51.5 --longitude=-2.5");
    let rules = "name = 'mute'\nkind = 'level'\ntake = 'silence'\nabove = 2\n[[rule]]\nname = 'high'\nkind = 'level'\nabove = 3";
    site.write("rules.toml", &format!("sender = 'a@b'\n[[rule]]\n{rules}"));
    let mut follower = site.spawn("follow --rules rules.toml --alerts alerts --state state");
    wait_for_answer(&site, "mute --state state", UNKNOWN, "no recent reading");
    (0..8).rev().for_each(|gauge| _ = site.submit(gauge, ["level=4", "level=1"][gauge.min(1) as usize]));
    let mut files = vec![file_of(&follower.wait_for("-high:"))];
    wait_for_answer(&site, "mute --state state", CLEAR, "");

    files.push(file_of(&follower.wait_for("The level is missing for over 2 periods at gauge-0.")));
    wait_for_answer(&site, "mute --state state", ALERT, "gauge-0");
    assert!(site.read(&files[1]).contains("<circle>51.50000,-2.50000 2</circle>"));
    site.submit(0, "level=4");
    files.push(file_of(&follower.wait_for("The level is reported again at gauge-0.")));

    enact(&site, "set-gauge gauge-0 --name weir --period-s 900 --latitude 52 --longitude 1");
    let verdict = site.run(&format!("verify --rules rules.toml {}", files.join(" ")), "");
    assert_eq!(verdict.matches("verified alerts/").count(), 3, "{verdict}");
}

#[test]
fn a_revoked_gauge_is_believed_no_longer() {
    let site = pilot();
    let _follower = site.spawn("follow --rules rules.toml --state state");
    site.submit(0, "level=1");
    wait_for_answer(&site, "ford-high --state state", CLEAR, "");
    enact(&site, "revoke gauge-0");
    wait_for_answer(&site, "ford-high --state state", UNKNOWN, "is revoked");
}

#[test]
fn a_follower_removes_the_drafts_that_no_other_is_writing() {
    let site = Site::laid_out();
    fs::create_dir(site.path("alerts")).unwrap();
    let [left, held] = [1, 2].map(|tag| format!(".tidewatch-a.xml.{tag:016x}.part"));
    let names = [&left, &held, "tidewatch-a.xml", "notes.part", "tidewatch-a.xml.part"];
    let paths = names.map(|name| site.path("alerts").join(name));
    let files = paths.each_ref().map(|path| fs::File::create(path).unwrap());
    files[1].lock().unwrap();
    site.spawn("follow --rules rules.toml --alerts alerts").wait_for("STALE");
    assert_eq!(paths.map(|path| path.exists()), [false, true, true, true, true]);
}

/// The exit codes, by the version that it names, for the alert of a late reading, which has lost its mark and has the expiry of a timely one.
fn verdicts_on_an_early_expiry(options: &str) -> [Option<i32>; 4] {
    let site = Site::start();
    let mut follower = site.spawn("follow --rules rules.toml --alerts alerts --state state");
    // No gate is clear until the log has a time.
    (1..=3).for_each(|gauge| _ = site.submit(gauge, "level=1"));
    wait_for_answer(&site, "close-the-gate --state state", CLEAR, "");
    log_levels(&site, [(1_700_000_120, 5)]);
    let file = file_of(&follower.wait_for("2.5 m at gauge-0 (5 m)"));
    site.run(&format!("verify --rules rules.toml {file}{options}"), "");
    let mut xml = site.read(&file);
    for (from, to, new) in
        [(",\"mark\":", "</value>", "}"), ("<expires>", "</", "<expires>2023-11-17T22:15:20-00:00")]
    {
        let start = xml.find(from).expect(from);
        xml.replace_range(start..start + xml[start..].find(to).expect(to), new);
    }
    [VERSION, 6, 4, 3].map(|version| {
        let named = "rulesVersion</valueName>\n      <value>";
        let xml = xml.replace(&format!("{named}{VERSION}"), &format!("{named}{version}"));
        let output = site.output(&format!("verify --rules rules.toml{options}"), &xml);
        let said = String::from_utf8_lossy(&output.stdout);
        assert_eq!(said.contains("only its receipts were checked"), version < VERSION, "{said}");
        assert_eq!(said.contains("an earlier release wrote it"), version < VERSION, "{said}");
        output.status.code()
    })
}

#[test]
fn an_alert_that_is_edited_to_have_expired_is_false_and_one_of_an_earlier_release_is_never_verified() {
    assert_eq!(["", " --offline"].map(verdicts_on_an_early_expiry), [[1, 3, 3, 3].map(Some); 2]);
}

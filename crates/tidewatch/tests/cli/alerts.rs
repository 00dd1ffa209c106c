//! `follow` as a gate uses it: rules, bookmarks, staleness and a broker.

use std::fs;

use crate::gauges::GAUGE;
use crate::harness::{Program, Site, eventually};
use crate::liar::{Liars, Lie};
use crate::mosquitto::Mosquitto;

/// The file of the alert that this line announces.
pub(crate) fn file_of(announcement: &str) -> String {
    format!("alerts/{}.xml", announcement.split([' ', ':']).nth(1).expect("an identifier"))
}

/// In the order of their indices, since one rule's alerts do not wait for another's.
fn alerts(follower: &Program) -> Vec<String> {
    let mut alerts: Vec<_> = follower.lines().into_iter().filter(|line| line.starts_with("ALERT")).collect();
    alerts.sort_by_key(|line| line.split('-').nth(2).and_then(|index| index.parse::<u64>().ok()));
    alerts
}

#[test]
fn a_restarted_follower_raises_the_same_alerts_as_one_that_never_stopped() {
    let site = Site::start();
    let resumable = "follow --node 1 --rules rules.toml --alerts alerts --bookmark gate --json";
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

    assert!(site.fail("follow --bookmark gate", "").contains("was made with other rules"));
    let mut damaged = fs::read(site.path("gate")).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(site.path("gate"), damaged).unwrap();
    assert!(site.fail(resumable, "").contains("is damaged"));
}

#[test]
fn a_restarted_follower_still_knows_each_reading_and_says_so_if_it_does_not() {
    let site = Site::start();
    let follow = "follow --rules rules.toml --alerts alerts --bookmark gate --json";
    let log = |rows: &[(u64, u32)]| {
        let rows = rows.iter().map(|(hour, level)| format!("{},{level}\n", 1_700_000_000 + 3_600 * hour));
        site.run(&format!("{GAUGE} --columns time,level"), &String::from_iter(rows));
        fs::remove_dir_all(site.path("spool")).expect("with it, no row would be logged again");
    };
    let (mut follower, flood) = (site.spawn(follow), 10..20);
    log(&Vec::from_iter((0..100).map(|hour| (hour, if flood.contains(&hour) { 4 } else { 1 }))));
    follower.places_up_to(&site, 99);
    follower.stop();
    // The clock is set back by days, into that flood, and the river is high. Then an old reading is sent again.
    log(&[(15, 3), (30, 1)]);
    let mut follower = site.spawn(follow);
    follower.places_up_to(&site, 101);
    let raised = follower.wait_for(&format!("-{}-ford-high:", site.index(100)));
    follower.stop();
    assert!(
        !follower.has_said(&format!("-{}-ford-high:", site.index(101))) && !follower.has_said("damaged"),
        "{:#?}",
        follower.lines()
    );
    site.run(&format!("verify --rules rules.toml {}", file_of(&raised)), "");

    fs::remove_file(site.path("gate.readings")).unwrap();
    site.spawn(follow).wait_for("gate.readings is missing or damaged");
}

/// To a shortening, zeros are like a chunk that it cannot read.
#[test]
fn a_follower_writes_again_the_readings_that_a_shortening_of_their_file_has_lost() {
    let site = Site::start();
    site.write("high.toml", "sender = 'a@b'\n[[rule]]\nname = 'high'\nkind = 'level'\nabove = 3");
    let follow = "follow --rules high.toml --alerts alerts --bookmark gate --json --from 0";
    let log = |rows| site.run(&format!("{GAUGE} --columns time,level"), rows);
    let length = || fs::metadata(site.path("gate.readings")).map_or(0, |file| file.len());
    log("1700000000,1\n");
    let mut follower = site.spawn(follow);
    follower.places_up_to(&site, 0);
    follower.stop();

    let mut follower = site.spawn(follow);
    follower.wait_for("fresh:");
    fs::write(site.path("gate.readings"), vec![0; 1 << 17]).unwrap();
    log("1700000060,1\n");
    follower.places_up_to(&site, 1);
    eventually(|| "the file to be shortened".into(), || (length() < 1 << 17).then_some(()));
    follower.stop();

    let mut follower = site.spawn(follow);
    follower.wait_for("fresh:");
    assert!(!follower.has_said("damaged"), "{:#?}", follower.lines());
}

#[test]
fn a_follower_that_lost_its_readings_reads_the_log_again_and_its_all_clear_is_verified() {
    let site = Site::start();
    let rule = "[[rule]]\nname = 'held'\ngauges = { gauge-0 = 0 }\nkind = 'level'\nabove = 3\nhold = '30m'";
    fs::write(site.path("held.toml"), format!("sender = 'a@b'\n{rule}")).unwrap();
    let follow = "follow --rules held.toml --alerts alerts --bookmark gate --json";
    let log = |steps: std::ops::Range<u64>| {
        let level = |step| if (95..100).contains(&step) { 4 } else { 1 };
        let rows = steps.map(|step| format!("{},{}\n", 1_700_000_000 + 120 * step, level(step)));
        site.run(&format!("{GAUGE} --columns time,level"), &String::from_iter(rows));
        fs::remove_dir_all(site.path("spool")).expect("with it, no row would be logged again");
    };
    let mut follower = site.spawn(follow);
    log(0..105);
    follower.places_up_to(&site, 104);
    follower.wait_for(&format!("-{}-held:", site.index(95)));
    follower.stop();
    fs::remove_file(site.path("gate.readings")).unwrap();
    let mut follower = site.spawn(follow);
    follower.wait_for("have read the log again");
    // The logger sends its history again, and goes on.
    log(0..150);
    assert_eq!(follower.places_up_to(&site, 254), Vec::from_iter(105..=254));
    let all_clear = follower.wait_for("-held:");
    follower.stop();
    site.run(&format!("verify --rules held.toml {}", file_of(&all_clear)), "");
    assert!(all_clear.contains(&format!("-{}-held:", site.index(220))), "{all_clear}");

    // So short a log is read again before any new entry, unless that takes all of the head start.
    fs::remove_file(site.path("gate.readings")).unwrap();
    log(150..300);
    let started = std::time::Instant::now();
    let through = site.spawn(follow).wait_for("have read the log again");
    let mut ends = site.index(254) + 1..=site.index(255);
    assert!(
        ends.any(|end| through.contains(&format!("up to {end}"))) || started.elapsed().as_secs() >= 5,
        "{through}"
    );
}

#[test]
fn an_all_clear_from_before_the_log_has_been_read_again_is_not_called_false() {
    let site = Site::start();
    let rule = "[[rule]]\nname = 'held'\ngauges = { gauge-0 = 0 }\nkind = 'level'\nabove = 3\nhold = '30m'";
    site.write("held.toml", &format!("sender = 'a@b'\n{rule}"));
    let follow = "follow --rules held.toml --alerts alerts --bookmark gate --json";
    let log = |steps: std::ops::Range<u64>| {
        let level = |step| if (95..100).contains(&step) { 4 } else { 1 };
        let rows = steps.map(|step| format!("{},{}\n", 1_700_000_000 + 120 * step, level(step)));
        site.run(&format!("{GAUGE} --columns time,level"), &String::from_iter(rows));
        fs::remove_dir_all(site.path("spool")).expect("with it, no row would be logged again");
    };
    let mut follower = site.spawn(follow);
    log(0..105);
    follower.places_up_to(&site, 104);
    follower.wait_for(&format!("-{}-held:", site.index(95)));
    follower.stop();
    fs::remove_file(site.path("gate.readings")).unwrap();
    let _nodes = Liars::start(&site, 4, Lie::HoldsTheStart);
    log(0..150);
    let mut follower = site.spawn(&format!("{follow} --roster lying.toml"));
    let file = file_of(&follower.wait_for("-held:")).to_string();
    let verify = |xml: &str| {
        site.write("copy.xml", xml);
        site.output("verify --rules held.toml copy.xml", "").status.code()
    };
    let xml = site.read(&file);
    assert_eq!(verify(&xml), Some(3), "{xml}");
    for (truth, lie) in [("(1 m)", "(2 m)"), (&format!("-{}-held,", site.index(95)), "-999-held,")] {
        assert_eq!(verify(&xml.replace(truth, lie)), Some(1), "{lie}");
    }
}

#[test]
fn a_flood_does_not_wait_for_a_follower_to_read_the_log_again() {
    let site = Site::start();
    let rule = "[[rule]]\nname = 'high'\ngauges = { gauge-0 = 0 }\nkind = 'level'\nabove = 3";
    site.write("high.toml", &format!("sender = 'a@b'\n{rule}"));
    let follow = "follow --rules high.toml --alerts alerts --bookmark gate --state state --json";
    let log = |row| site.run(&format!("{GAUGE} --columns time,level"), row);
    let mut follower = site.spawn(follow);
    log("1700000000,1\n");
    follower.places_up_to(&site, 0);
    follower.stop();
    fs::remove_file(site.path("gate.readings")).unwrap();

    let _nodes = Liars::start(&site, 4, Lie::HoldsTheStart);
    log("1700000060,4\n");
    let mut follower = site.spawn(&format!("{follow} --roster lying.toml"));
    follower.wait_for("read the log again from 0");
    let alert = follower.wait_for(&format!("-{}-high:", site.index(1)));
    assert_eq!(follower.places_up_to(&site, 1), [1]);
    let is_alert = |state: &String| state.contains(r#""answer":"alert""#);
    eventually(|| "`alert`".into(), || fs::read_to_string(site.path("state")).ok().filter(is_alert));
    follower.stop();
    site.run(&format!("verify --rules high.toml {}", file_of(&alert)), "");

    let mut follower = site.spawn(follow);
    follower.wait_for("have read the log again");
    log("1700000120,1\n");
    assert!(
        follower.wait_for("-high:").contains(&format!("-{}-high:", site.index(2))),
        "the alert went out twice"
    );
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

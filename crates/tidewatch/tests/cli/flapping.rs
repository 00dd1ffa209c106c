//! `follow` while stolen keys flood the log with readings that cross a threshold back and forth.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewatch_proof::{Payload, Reading, SensorId};

use crate::gates::{ALERT, wait_for_answer};
use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;

/// The gauges before this one are honest.
const FIRST_STOLEN: u32 = 16;
const RUN: usize = 64;
/// Readings are dated this far apart, so that each one raises or clears `fast-rise`.
const APART_MS: u64 = 15 * 60_000;

/// Tells `fast-rise` that the readings are so far apart.
pub(crate) fn let_rises_end(site: &Site) {
    site.write(
        "rules.toml",
        &site.read("rules.toml").replace("take = \"rise\"", "take = \"rise\"\nsilent_after = \"20m\""),
    );
}

/// Up and down at every reading.
fn alternating() -> impl Iterator<Item = u32> {
    [0, 1].into_iter().cycle()
}

/// Gets these levels saved, as readings `first` and on. It returns the index of the last.
fn save(site: &Site, agent: &ureq::Agent, sensor: u32, first: u64, levels: impl Iterator<Item = u32>) -> u64 {
    let sign = |(number, level)| {
        let measurements = vec![format!("level={level}").parse().expect("a measurement")];
        let reading = Reading { sensor: SensorId(sensor), number, time_ms: number * APART_MS, measurements };
        let secret = &site.valley.sensors[sensor as usize];
        secret.sign(&site.valley.roster.params().network, &Payload::Reading(reading)).expect("a reading")
    };
    let body = json!({ "entries": (first..).zip(levels).map(sign).collect::<Vec<_>>() }).to_string();
    let url = format!("http://{}/v1/entries", site.address(1 + sensor as usize % 3));
    let post = || {
        let answer = agent.post(&url).content_type("application/json").send(&body).ok()?;
        let answer: Value = serde_json::from_reader(answer.into_body().into_reader()).ok()?;
        answer["outcomes"].as_array()?.last()?["index"].as_u64()
    };
    eventually(|| format!("gauge {sensor} to be saved"), post)
}

/// One key's levels, in runs, as fast as they are saved. It returns the index of the last.
pub(crate) fn flood(site: &Site, sensor: u32, levels: impl Iterator<Item = u32>) -> u64 {
    let (agent, mut levels, mut index) = (ureq::agent(), levels.peekable(), 0);
    for first in (1..).step_by(RUN) {
        if levels.peek().is_none() {
            break;
        }
        index = save(site, &agent, sensor, first, levels.by_ref().take(RUN));
    }
    index
}

fn alert_files(site: &Site, folder: &str) -> BTreeSet<String> {
    let files = fs::read_dir(site.path(folder)).into_iter().flatten().flatten();
    files
        .filter_map(|file| file.file_name().into_string().ok())
        .filter(|name| name.ends_with(".xml"))
        .collect()
}

fn wait_for_file(site: &Site, folder: &str, end: &str) {
    let find = || alert_files(site, folder).into_iter().find(|name| name.ends_with(end));
    eventually(|| format!("an alert that ends in {end}"), find);
}

#[test]
fn a_hundred_flapping_keys_raise_the_same_alerts_at_every_follower() {
    let mut site = Site::with_sensors(4, FIRST_STOLEN as usize + 100);
    site.start_all();
    let_rises_end(&site);
    let resumable = "follow --rules rules.toml --alerts restarted --bookmark gate";
    let (mut steady, mut restarted) =
        (site.spawn("follow --rules rules.toml --alerts steady"), site.spawn(resumable));
    thread::scope(|scope| {
        for sensor in FIRST_STOLEN..FIRST_STOLEN + 100 {
            let site = &site;
            scope.spawn(move || flood(site, sensor, alternating().take(RUN)));
        }
        // One stop leaves a bookmark in the thick of it, and one kill loses what came after.
        restarted.wait_for("ALERT");
        restarted.stop();
        let mut killed = site.spawn(resumable);
        site.submit(1, "level=3.5");
        site.submit(2, "level=3.5");
        killed.wait_for("ALERT");
    });
    steady.wait_for("close-the-gate");

    let _restarted = site.spawn(resumable);
    let is_done = |folder| (alert_files(&site, folder).len() >= 6_301).then_some(());
    eventually(|| "all the alerts".into(), || is_done("steady").and(is_done("restarted")));
    steady.stop();
    // Each key has 32 alerts and 31 all-clears, so its alert stands.
    assert_eq!(alert_files(&site, "steady").len(), 6_301);
    assert_eq!(alert_files(&site, "steady"), alert_files(&site, "restarted"));
    let files: Vec<_> =
        alert_files(&site, "restarted").iter().map(|name| format!("restarted/{name}")).collect();
    site.run(&format!("verify --rules rules.toml {}", files.join(" ")), "");
}

#[test]
fn a_key_that_flaps_for_long_fills_no_folder_and_the_state_counts_every_change() {
    let site = Site::start();
    let_rises_end(&site);
    let mut follower = site.spawn("follow --rules rules.toml --alerts alerts --state state");
    follower.wait_for("fresh");
    flood(&site, 7, alternating().take(64 * RUN));
    site.submit(0, "level=2.6");
    wait_for_answer(&site, "ford-high --state state", ALERT, "gauge-0");
    wait_for_answer(&site, "fast-rise --state state", ALERT, "gauge-7");
    assert!(site.read("state").contains(r#""changes":4095"#), "{}", site.read("state"));
    wait_for_file(&site, "alerts", "-ford-high.xml");
    let is_full = || (alert_files(&site, "alerts").len() >= 257).then_some(());
    eventually(|| "the key's allowance to be spent".into(), is_full);
    follower.stop();
    assert_eq!(alert_files(&site, "alerts").len(), 257);
}

#[test]
fn an_export_that_nobody_reads_holds_up_no_alert_and_loses_no_entry() {
    let site = Site::start();
    let_rises_end(&site);
    let mut follow = site.command("follow --rules rules.toml --alerts alerts --state state --json");
    let (mut follower, mut output) = Program::spawn_with_output(&mut follow);
    follower.wait_for("fresh");
    // The first runs fill the pipe, and the rest are more batches than the follower keeps in memory.
    flood(&site, 7, std::iter::repeat_n(0, 48 * RUN));
    site.submit(0, "level=2.6");
    wait_for_file(&site, "alerts", "-ford-high.xml");
    wait_for_answer(&site, "ford-high --state state", ALERT, "gauge-0");

    let index = |line: String| serde_json::from_str::<Value>(&line).unwrap()["index"].as_u64().unwrap();
    let printed = BufReader::new(&mut output).lines().map_while(Result::ok).map(index);
    let logged = site.readings(48 * RUN + 1);
    assert!(printed.take(logged.len()).eq(logged.iter().map(|(index, _)| *index)));
}

#[test]
fn an_alert_that_was_not_out_at_a_stop_goes_out_after_the_restart() {
    let site = Site::start();
    let_rises_end(&site);
    let mut broker = Mosquitto::start(&site);
    let mut siren = broker.subscribe();
    let follow = format!("follow --rules rules.toml --bookmark gate --mqtt {}", broker.address);
    broker.stop();
    let mut follower = site.spawn(&follow);
    site.submit(0, "level=2.6");
    follower.wait_for("ALERT");
    follower.stop();
    broker.resume();
    let _follower = site.spawn(&follow);
    siren.wait_for("tidewatch/alerts/ford-high");
    siren.places_up_to(&site, 0);
}

/// `cargo test --release -p tidewatch --test cli -- --ignored --nocapture how_soon`
#[test]
#[ignore = "a measurement, which takes some minutes"]
fn how_soon_a_true_alert_is_out() {
    for (keys, home_is_paused) in [(1, false), (100, false), (100, true)] {
        let mut site = Site::with_sensors(4, (FIRST_STOLEN + keys) as usize);
        site.start_all();
        let_rises_end(&site);
        let broker = Mosquitto::start(&site);
        let mut follower = site
            .spawn(&format!("follow --node 0 --rules rules.toml --alerts alerts --mqtt {}", broker.address));
        follower.wait_for("fresh");
        let (siren, states) = (broker.identifiers_of_alerts(), broker.states());
        if home_is_paused {
            site.node(0).signal(Signal::STOP);
            follower.wait_for("left node 0");
        }
        let (site, done, start) = (&site, &AtomicBool::new(false), Instant::now());
        let (sent, entries) = thread::scope(|scope| {
            let thieves: Vec<_> = (FIRST_STOLEN..FIRST_STOLEN + keys)
                .map(|sensor| {
                    scope.spawn(move || {
                        flood(site, sensor, alternating().take_while(|_| !done.load(Ordering::Relaxed)))
                    })
                })
                .collect();
            let delays = scope.spawn(|| time_true_alerts(site, [&states, &siren], start));
            thread::sleep(Duration::from_secs(20));
            done.store(true, Ordering::Relaxed);
            let entries = thieves.into_iter().map(|thief| thief.join().unwrap()).max().unwrap();
            (delays.join().unwrap(), entries)
        });
        let files = alert_files(site, "alerts");
        let bytes: u64 =
            files.iter().map(|name| site.path("alerts").join(name).metadata().unwrap().len()).sum();
        println!("{keys} keys, home paused: {home_is_paused}; {entries} entries in 20 s");
        println!(
            "  {} alert files of {} kB; follower's peak {} MB",
            files.len(),
            bytes / 1000,
            follower.peak_bytes() >> 20
        );
        let stale = states.lines().iter().filter(|line| line.contains(r#""stale":""#)).count();
        println!("  {stale} of {} states were stale", states.lines().len());
        println!("  ms from receipt to the state / the document: {}", sent.join(", "));
    }
}

/// Tips `close-the-gate` once, and `fast-rise` at twelve honest gauges, from the flood's first moment to its last.
fn time_true_alerts(site: &Site, subscribers: [&Program; 2], start: Instant) -> Vec<String> {
    let time = |(sensor, at_ms): (u32, u64)| {
        let agent = ureq::agent();
        thread::sleep(Duration::from_millis(at_ms).saturating_sub(start.elapsed()));
        let (rule, levels) = if sensor == 2 { ("close-the-gate", [4, 4]) } else { ("fast-rise", [0, 1]) };
        let index = save(site, &agent, sensor, 1, levels.into_iter()) - u64::from(sensor == 2);
        let texts = [format!("\"gauge-{sensor}\":{sensor}"), format!("-{index}-{rule}</identifier>")];
        let saved = Instant::now();
        let [state, document] = [0, 1].map(|which| {
            while !subscribers[which].has_said(&texts[which]) && saved.elapsed() < Duration::from_secs(60) {
                thread::sleep(Duration::from_millis(10));
            }
            saved.elapsed().as_millis()
        });
        format!("{rule} {state} / {document}")
    };
    let moments = [0, 100, 300, 600, 1_000, 2_000, 3_000, 5_000, 8_000, 11_000, 15_000, 19_000];
    thread::scope(|scope| {
        scope.spawn(|| save(site, &ureq::agent(), 1, 1, [4].into_iter()));
        let probes = (4..).zip(moments).chain([(2, 19_000)]);
        let probes: Vec<_> = probes.map(|probe| scope.spawn(move || time(probe))).collect();
        probes.into_iter().map(|probe| probe.join().expect("it does not panic")).collect()
    })
}

//! `follow` while stolen keys flood the log with readings that cross a threshold back and forth.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewatch_proof::{Payload, Reading, SensorId};

use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;

/// The gauges before this one are honest.
const FIRST_STOLEN: u32 = 16;
const RUN: usize = 64;

/// Up and down at every reading.
fn alternating() -> impl Iterator<Item = u32> {
    [0, 1].into_iter().cycle()
}

/// Down for just as long as the damping asks, which gets the most alerts out of a key.
fn patient() -> impl Iterator<Item = u32> {
    let waits = (0u32..).map(|clears| 1 << clears.saturating_sub(2).min(12));
    waits.flat_map(|wait| std::iter::repeat_n(0, wait).chain([1])).skip(2)
}

/// Gets these levels saved, as readings `first` and on. It returns the index of the last.
fn save(site: &Site, agent: &ureq::Agent, sensor: u32, first: u64, levels: impl Iterator<Item = u32>) -> u64 {
    let sign = |(number, level)| {
        let measurements = vec![format!("level={level}").parse().expect("a measurement")];
        let reading = Reading { sensor: SensorId(sensor), number, time_ms: number, measurements };
        let secret = &site.valley.sensors[sensor as usize];
        secret.sign(&site.valley.roster.charter().network, &Payload::Reading(reading)).expect("a reading")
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
fn flood(site: &Site, sensor: u32, levels: impl Iterator<Item = u32>) -> u64 {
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
fn a_hundred_flapping_keys_raise_few_alerts_and_the_same_ones_at_every_follower() {
    let mut site = Site::with_sensors(4, FIRST_STOLEN as usize + 100);
    site.start_all();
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
    let is_done = |folder| (alert_files(&site, folder).len() >= 701).then_some(());
    eventually(|| "all the alerts".into(), || is_done("steady").and(is_done("restarted")));
    steady.stop();
    // Each key has four alerts and three all-clears, so its alert stands.
    assert_eq!(alert_files(&site, "steady").len(), 701);
    assert_eq!(alert_files(&site, "steady"), alert_files(&site, "restarted"));
    let files: Vec<_> =
        alert_files(&site, "restarted").iter().map(|name| format!("restarted/{name}")).collect();
    site.run(&format!("verify --rules rules.toml {}", files.join(" ")), "");
}

#[test]
fn an_export_that_nobody_reads_holds_up_no_alert_and_loses_no_entry() {
    let site = Site::start();
    let mut follow = site.command("follow --rules rules.toml --alerts alerts --json");
    let (mut follower, mut output) = Program::spawn_with_output(&mut follow);
    follower.wait_for("fresh");
    // The first runs fill the pipe, and the rest are more batches than the follower keeps in memory.
    let last = flood(&site, 7, std::iter::repeat_n(0, 48 * RUN));
    site.submit(0, "level=2.6");
    wait_for_file(&site, "alerts", "-ford-high.xml");
    follower.wait_for("STALE: alerts or entries");

    let index = |line: String| serde_json::from_str::<Value>(&line).unwrap()["index"].as_u64().unwrap();
    let printed = BufReader::new(&mut output).lines().map_while(Result::ok).map(index);
    assert!(printed.take(last as usize + 2).eq(0..last + 2));
    follower.wait_for("fresh");
}

#[test]
fn an_alert_that_was_not_out_at_a_stop_goes_out_after_the_restart() {
    let site = Site::start();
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
    siren.indices_up_to(0);
}

/// `cargo test --release -p tidewatch --test cli -- --ignored --nocapture how_soon`
#[test]
#[ignore = "a measurement, which takes some minutes"]
fn how_soon_a_true_alert_is_out() {
    for (pattern, keys, home_is_paused) in [
        ("alternating", 1, false),
        ("alternating", 100, false),
        ("patient", 100, false),
        ("patient", 100, true),
    ] {
        let mut site = Site::with_sensors(4, (FIRST_STOLEN + keys) as usize);
        site.start_all();
        let broker = Mosquitto::start(&site);
        let mut follower = site
            .spawn(&format!("follow --node 0 --rules rules.toml --alerts alerts --mqtt {}", broker.address));
        follower.wait_for("fresh");
        let siren = broker.identifiers_of_alerts();
        if home_is_paused {
            site.node(0).signal(Signal::STOP);
            follower.wait_for("left node 0");
        }
        let (site, done, start) = (&site, &AtomicBool::new(false), Instant::now());
        let (sent, entries) = thread::scope(|scope| {
            let thieves: Vec<_> = (FIRST_STOLEN..FIRST_STOLEN + keys)
                .map(|sensor| {
                    let levels: Box<dyn Iterator<Item = u32> + Send> =
                        if pattern == "patient" { Box::new(patient()) } else { Box::new(alternating()) };
                    scope.spawn(move || {
                        flood(site, sensor, levels.take_while(|_| !done.load(Ordering::Relaxed)))
                    })
                })
                .collect();
            let delays = scope.spawn(|| time_true_alerts(site, &siren, start));
            thread::sleep(Duration::from_secs(20));
            done.store(true, Ordering::Relaxed);
            let entries = thieves.into_iter().map(|thief| thief.join().unwrap()).max().unwrap();
            (delays.join().unwrap(), entries)
        });
        let files = alert_files(site, "alerts");
        let bytes: u64 =
            files.iter().map(|name| site.path("alerts").join(name).metadata().unwrap().len()).sum();
        println!("{keys} {pattern} keys, home paused: {home_is_paused}; {entries} entries in 20 s");
        println!(
            "  {} alert files of {} kB; follower's peak {} MB",
            files.len(),
            bytes / 1000,
            follower.peak_bytes() >> 20
        );
        println!("  ms to the subscriber, from receipt (from signing): {}", sent.join(", "));
    }
}

/// Tips `close-the-gate` once, and `fast-rise` at twelve honest gauges, from the flood's first moment to its last.
fn time_true_alerts(site: &Site, siren: &Program, start: Instant) -> Vec<String> {
    let time = |(sensor, at_ms): (u32, u64)| {
        let agent = ureq::agent();
        thread::sleep(Duration::from_millis(at_ms).saturating_sub(start.elapsed()));
        let (rule, levels) = if sensor == 2 { ("close-the-gate", [4, 4]) } else { ("fast-rise", [0, 1]) };
        let signed = Instant::now();
        let index = save(site, &agent, sensor, 1, levels.into_iter()) - u64::from(sensor == 2);
        let (saved, identifier) = (Instant::now(), format!("-{index}-{rule}</identifier>"));
        while !siren.has_said(&identifier) && saved.elapsed() < Duration::from_secs(60) {
            thread::sleep(Duration::from_millis(10));
        }
        format!("{rule} {} ({})", saved.elapsed().as_millis(), signed.elapsed().as_millis())
    };
    let moments = [0, 100, 300, 600, 1_000, 2_000, 3_000, 5_000, 8_000, 11_000, 15_000, 19_000];
    thread::scope(|scope| {
        scope.spawn(|| save(site, &ureq::agent(), 1, 1, [4].into_iter()));
        let probes = (4..).zip(moments).chain([(2, 19_000)]);
        let probes: Vec<_> = probes.map(|probe| scope.spawn(move || time(probe))).collect();
        probes.into_iter().map(|probe| probe.join().expect("it does not panic")).collect()
    })
}

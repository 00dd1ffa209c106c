//! Nodes and followers whose power is cut at a sync, or whose calls to the disk fail.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, thread};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::{Value, json};
use tidewatch_proof::{Entry, Kind, Measurement, Payload, Reading, SensorId, Valley};

use crate::harness::{Program, Site, eventually};
use crate::power::{Disk, failing};

const GAUGES: u32 = 4;

fn sign(valley: &Valley, sensor: u32, number: u64, time_ms: u64, values: &[(Kind, i32)]) -> Entry {
    let measure =
        |&(kind, value): &(_, i32)| Measurement::from_decimal(kind, &format!("{value}e-3")).expect("sound");
    let reading = Reading {
        sensor: SensorId(sensor),
        number,
        time_ms,
        measurements: values.iter().map(measure).collect(),
    };
    let signed =
        valley.sensors[sensor as usize].sign(&valley.roster.params().network, &Payload::Reading(reading));
    signed.expect("it is sound")
}

/// The outcomes, or none if the node gave no answer.
fn hand_in(valley: &Valley, node: usize, entries: &[Entry]) -> Vec<Value> {
    let request = ureq::post(format!("{}/v1/entries?wait_ms=1000", valley.roster.nodes()[node].http));
    let request =
        request.config().http_status_as_error(false).timeout_global(Some(Duration::from_secs(5))).build();
    let answer = request.content_type("application/json").send(json!({ "entries": entries }).to_string());
    let answer =
        answer.ok().and_then(|it| serde_json::from_reader::<_, Value>(it.into_body().into_reader()).ok());
    answer.and_then(|it| it["outcomes"].as_array().cloned()).unwrap_or_default()
}

/// Runs `faults` under load. All that was called saved meanwhile must then be in the log of each node, at its index.
fn lose_no_receipt(site: &mut Site, faults: impl FnOnce(&mut Site)) {
    let (valley, has_ended) = (site.valley.clone(), AtomicBool::new(false));
    let gauge = |sensor: u32| {
        let (mut saved, mut next) = (Vec::new(), 1);
        for turn in (0..).take_while(|_| !has_ended.load(Relaxed)) {
            let sign = |number| sign(&valley, sensor, number, 0, &[(Kind::LEVEL, number as i32); 16]);
            let outcomes =
                hand_in(&valley, turn % 4, &Vec::from_iter((next..=next + next * 7 % 64).map(sign)));
            next += outcomes.iter().take_while(|it| it["state"] == "saved").count() as u64;
            saved.extend(outcomes.into_iter().filter(|it| it["state"] == "saved"));
            thread::sleep(Duration::from_millis(50));
        }
        saved
    };
    let saved = thread::scope(|scope| {
        let gauges = Vec::from_iter((0..GAUGES).map(|sensor| scope.spawn(move || gauge(sensor))));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| faults(site)));
        has_ended.store(true, Relaxed);
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        Vec::from_iter(gauges.into_iter().flat_map(|gauge| gauge.join().expect("it ran")))
    });
    site.nodes.fill_with(|| None);
    site.start_all();
    assert_no_journal_is_lost(site);
    let last = site.submit(GAUGES, "level=1")["index"].as_u64();
    let has_all = |log: &Vec<(u64, Entry)>| log.last().map(|(index, _)| *index) >= last;
    let log = BTreeMap::from_iter(eventually(
        || "the last reading".into(),
        || Some(site.readings(1)).filter(has_all),
    ));
    assert!(saved.len() > 100, "only {} readings were saved", saved.len());
    for outcome in saved {
        assert_eq!(json!(log.get(&outcome["index"].as_u64().expect("an index"))), outcome["entry"]);
    }
    site.run("audit --node 0,1,2,3", "");
}

fn assert_no_journal_is_lost(site: &Site) {
    for node in site.valley.roster.nodes() {
        let Ok(answer) = ureq::get(format!("{}/v1/status", node.http)).call() else { continue };
        if let Ok(status) = serde_json::from_reader::<_, Value>(answer.into_body().into_reader()) {
            assert_eq!(status["protocol"]["journal_lost"], false, "{status}");
        }
    }
}

fn node(site: &Site, node: usize) -> std::process::Command {
    site.command(&format!("node --config node-{node}/node.toml"))
}

/// Some cuts strike a recovery, and some a clean stop.
#[test]
fn power_cuts_of_all_nodes_at_a_sync_lose_no_receipt_and_no_journal() {
    let (mut site, dice) = (Site::start(), &mut StdRng::seed_from_u64(1));
    (0..4).for_each(|node| site.node(node).stop());
    let disks = [0, 1, 2, 3].map(|node| Disk::new(&site, &format!("node-{node}/data")));
    lose_no_receipt(&mut site, |site| {
        for cut in 0..24 {
            let most = [20, 100, 1500, 1500][cut % 4];
            let start = |at: usize| {
                Program::spawn(&mut disks[at].until(dice.random_range(most / 2..most), node(site, at)))
            };
            let mut nodes = [0, 1, 2, 3].map(start);
            let stop_at = Instant::now() + Duration::from_secs(dice.random_range(4..=9));
            while !nodes.iter_mut().any(Program::has_ended) {
                assert_no_journal_is_lost(site);
                if Instant::now() > stop_at {
                    nodes[cut % 4].signal(Signal::TERM);
                }
                thread::sleep(Duration::from_millis(50));
            }
            for (node, disk) in nodes.iter_mut().zip(&disks) {
                assert!(matches!(node.kill(), None | Some(0)), "before cut {cut}: {:#?}", node.lines());
                // Otherwise the next cut takes what it had not synced.
                if dice.random_bool(0.8) {
                    disk.cut_power(dice, true);
                }
            }
        }
    });
}

#[test]
fn a_node_that_the_quorum_needs_loses_no_receipt_when_calls_to_its_disk_fail() {
    let (mut site, dice) = (Site::start(), &mut StdRng::seed_from_u64(1));
    site.nodes[3] = None;
    lose_no_receipt(&mut site, |site| {
        for _ in 0..16 {
            site.nodes[0] = None;
            let mut ailing = Program::spawn(&mut failing(dice, 60, &node(site, 0)));
            let deadline = Instant::now() + Duration::from_secs(4);
            eventually(String::new, || (ailing.has_ended() || Instant::now() > deadline).then_some(()));
            assert!(matches!(ailing.terminate(), None | Some(0 | 1)), "{:#?}", ailing.lines());
            site.start_node(0);
            site.wait_until_serving();
        }
    });
}

const RULES: [&str; 4] = [
    "kind = 'level'\nabove = 3.0\nclear = 2.0\nhold = '3m'",
    "kind = 'level'\ntake = 'rise'\nwindow = '10m'\nabove = 1.5\nclear = 0.5",
    "kind = 'rain'\ntake = 'sum'\nwindow = '10m'\nabove = 20\nclear = 8\nhold = '2m'",
    "kind = 'level'\nabove = 3.0\nagree = 2\ngauges = { gauge-1 = 1, gauge-2 = 2, gauge-3 = 3 }",
];
const MINUTE_MS: u64 = 60_000;

fn write_rules(site: &Site) {
    let rule =
        |(at, keys)| format!("[[rule]]\nname = 'r{at}'\nheadline = 'High'\nsilent_after = '5m'\n{keys}\n");
    site.write(
        "rules.toml",
        &format!("sender = 'a@example.org'\n{}", String::from_iter((0..).zip(RULES).map(rule))),
    );
}

/// Each document's name and text, without the seals, of which two followers may be given different ones.
fn documents(site: &Site, follower: &str) -> BTreeMap<String, String> {
    let files =
        fs::read_dir(site.path(follower)).expect("it is there").map(|it| it.expect("it is there").path());
    let read = |file: std::path::PathBuf| {
        let text = fs::read_to_string(&file).unwrap_or_default();
        let text = text.split("<resource>").next().and_then(|text| text.split("\"path\":").next());
        (file.file_name().expect("a name").display().to_string(), text.unwrap_or_default().to_owned())
    };
    files.map(read).collect()
}

/// Half of the gauges repeat old rows and have clocks that jump.
#[test]
fn followers_write_the_same_documents_through_kills_failing_disks_and_power_cuts() {
    let (mut site, dice) = (Site::with_sensors(4, 24), &mut StdRng::seed_from_u64(1));
    site.start_all();
    write_rules(&site);
    let names = ["steady", "killed", "ailing", "unplugged", "late"];
    let disks = names.map(|name| Disk::new(&site, &format!("{name}-disk")));
    let follow = |name| {
        site.command(&format!(
            "follow --rules rules.toml --state {name}.state --alerts {name} --bookmark {name}-disk/bookmark"
        ))
    };
    let start = |name| Program::spawn(&mut follow(name));
    let (_steady, mut killed, mut ailing) = (start("steady"), start("killed"), start("ailing"));
    let mut unplugged = Program::spawn(&mut disks[3].until(60, follow("unplugged")));

    let began_ms = UNIX_EPOCH.elapsed().expect("a clock").as_millis() as u64 - 240 * MINUTE_MS;
    let (mut rivers, mut size) = (vec![(began_ms, 1000, false); 24], 0);
    for number in 1..=240 {
        let entries = Vec::from_iter((0..).zip(&mut rivers).map(|(sensor, (time_ms, level, is_wet))| {
            *is_wet ^= dice.random_bool(0.08);
            *level = (*level + dice.random_range(-100..600) * if *is_wet { 1 } else { -1 }).clamp(0, 5000);
            let (jump_ms, fault) = (dice.random_range(2..200) * MINUTE_MS, dice.random_range(0..40));
            *time_ms += MINUTE_MS;
            let dated_ms = match fault {
                _ if sensor < 12 => *time_ms,
                0 => *time_ms - jump_ms,
                1 => *time_ms + jump_ms,
                2 => std::mem::replace(time_ms, *time_ms - jump_ms),
                _ => *time_ms,
            };
            let rain = dice.random_range(0..if *is_wet { 9000 } else { 500 });
            sign(&site.valley, sensor, number, dated_ms, &[(Kind::LEVEL, *level), (Kind::RAIN, rain)])
        }));
        let indices = || hand_in(&site.valley, 0, &entries).iter().map(|it| it["index"].as_u64()).collect();
        size = eventually(
            || "receipts".into(),
            || Option::<Vec<u64>>::and_then(indices(), |all| all.into_iter().max()),
        );
        if dice.random_bool(0.3) {
            thread::sleep(Duration::from_millis(250));
            assert!(!killed.has_ended(), "{:#?}", killed.lines());
            if dice.random_bool(0.2) {
                killed.kill()
            } else {
                killed.terminate()
            };
            ailing.terminate();
            assert!(matches!(unplugged.terminate(), None | Some(0)), "{:#?}", unplugged.lines());
            disks[3].cut_power(dice, true);
            (killed, ailing) = (start("killed"), Program::spawn(&mut failing(dice, 10, &follow("ailing"))));
            unplugged = Program::spawn(&mut disks[3].until(dice.random_range(0..60), follow("unplugged")));
        }
    }
    drop((ailing, unplugged));
    let _followers = ["ailing", "unplugged", "late"].map(start);

    for name in names {
        let state =
            || serde_json::from_slice::<Value>(&fs::read(site.path(&format!("{name}.state"))).ok()?).ok();
        eventually(
            || format!("{name} to read the log"),
            || state().filter(|it| it["index"].as_u64() > Some(size)),
        );
        let explain = || format!("{name}'s {:?}", documents(&site, name).keys());
        eventually(explain, || (documents(&site, name) == documents(&site, "steady")).then_some(()));
    }
    let steady = documents(&site, "steady");
    let count = |kind| steady.values().filter(|text| text.contains(&format!("<msgType>{kind}<"))).count();
    assert!(count("Alert") > 100 && count("Update") > 50, "{} and {}", count("Alert"), count("Update"));
    let files = Vec::from_iter(steady.keys().map(|file| format!("unplugged/{file}"))).join(" ");
    site.run(&format!("verify --rules rules.toml {files}"), "");
}

//! `history` and `evidence`, from the nodes' disks, from archives, and through nodes that lie.

use std::sync::{Arc, Mutex};

use axum::http::{StatusCode, Uri};
use axum::{Json, Router};
use serde_json::{Value, json};
use tidewatch_archive::MadeUpLog;
use tidewatch_client::Http;
use tidewatch_follower::export::timestamp;
use tidewatch_node::free_addresses;
use tidewatch_proof::{NodeId, SensorId};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::harness::Site;
use crate::retention::Guided;
use crate::upgrades::unpack;

type Twist = fn(&mut Vec<Value>);

/// Ways to falsify a list of a gauge's entries.
const TWISTS: [Twist; 7] = [
    |entries| drop(entries.remove(0)),
    |entries| drop(entries.pop()),
    |entries| entries.swap(1, 2),
    |entries| entries.insert(1, entries[1].clone()),
    |entries| entries[1]["time"] = json!(1_000),
    |entries| flip(&mut entries[1]["entry"], 49),
    |entries| flip(&mut entries[1]["entry"], 100),
];

fn flip(hex: &mut Value, place: usize) {
    let mut text = hex.as_str().expect("hex").to_owned();
    text.replace_range(place..=place, if &text[place..=place] == "0" { "1" } else { "0" });
    *hex = text.into();
}

/// A span of a made-up log, in milliseconds.
struct Night(u64, u64);

/// In the night, gauge 1 has a crest that is logged much later, and gauge 2's clock is an hour ahead. The log's time
/// stands still as the night begins, and is set back after it.
fn hard_night(log: &mut MadeUpLog) -> Night {
    let round = |log: &mut MadeUpLog, second: u64| {
        let date = |id| 1000 * (second + if id == 2 { 3600 } else { 0 });
        log.log(&Vec::from_iter((1..8).map(|id| (SensorId(id), date(id), (second % 900) as i32))));
    };
    log.grow_to(1500, 1..8);
    log.seconds += 2 * 86_400;
    let start = log.seconds;
    let night = Night(1000 * (start + 9000), 1000 * (start + 10_000));
    for second in start..start + 13_000 {
        log.seconds = if (start + 8500..start + 10_500).contains(&second) { log.seconds } else { second };
        round(log, second);
    }
    (log.era, log.seconds) = (1, start + 12_000);
    log.log(&[(SensorId(1), night.0 + 500, 4200)]);
    log.log(&[(SensorId(1), night.0 + 600, 7_999_000)]);
    log.seconds = start + 14_000;
    log.grow_to(log.size() + 1500, 3..8);
    night
}

impl Night {
    fn words(&self) -> String {
        format!("--since {} --until {}", timestamp(self.0), timestamp(self.1))
    }

    /// The numbers of a gauge's readings, by date.
    fn numbers(&self, log: &MadeUpLog, sensor: u32) -> Vec<u64> {
        let own = log.entries.iter().flat_map(|entry| entry.readings()).filter(|it| it.sensor.0 == sensor);
        let mut dated = Vec::from_iter(own.filter(|it| (self.0..=self.1).contains(&it.time_ms)));
        dated.sort_by_key(|reading| reading.time_ms);
        dated.iter().map(|reading| reading.number).collect()
    }

    fn check(&self, site: &Site, log: &MadeUpLog) {
        let asked = site.run(&format!("history gauge-1 2 0 --roster first.toml --json {}", self.words()), "");
        std::fs::remove_file(site.path("night.json")).ok();
        site.run(&format!("evidence gauge-1 2 0 --out night.json {}", self.words()), "");
        assert!(site.fail("evidence 0 --out night.json", "").contains("night.json exists"));
        for report in [asked, site.run("verify --roster first.toml --json night.json", "")] {
            let gauges = report.parse::<Value>().expect("JSON")["gauges"].take();
            for (place, sensor) in [1, 2, 0].into_iter().enumerate() {
                assert_eq!(numbers(&gauges[place]), self.numbers(log, sensor), "gauge {sensor}");
            }
            assert_eq!(gauges[0]["crests"][0]["value"], 4.2);
        }
        let (mut next, mut listed) = (Some(0), 0);
        while let Some(from) = next {
            let page = site.get(
                1,
                &format!("/v1/sensors/1/history?since_ms={}&until_ms={}&from={from}", self.0, self.1),
            );
            listed += page["readings"].as_array().expect("a list").len();
            next = page["next"].as_u64();
        }
        assert_eq!(listed, self.numbers(log, 1).len());
    }
}

fn numbers(gauge: &Value) -> Vec<u64> {
    gauge["readings"].as_array().expect("a list").iter().filter_map(|it| it["number"].as_u64()).collect()
}

/// Moves each node's API aside, and puts a proxy in its place. So many of those twist the lists of entries.
fn twisting(site: &mut Site, lie: &Arc<Mutex<(usize, Twist)>>) -> Runtime {
    let runtime = Runtime::new().expect("a runtime");
    for (node, aside) in free_addresses(4).expect("free ports").into_iter().enumerate() {
        site.node(node).stop();
        let name = format!("node-{node}/node.toml");
        let mut config: toml::Table = site.read(&name).parse().expect("TOML");
        config.insert("http".into(), aside.to_string().into());
        site.write(&name, &config.to_string());
        let (honest, lie) = (Http::at([format!("http://{aside}")]).taking_old_answers(), lie.clone());
        let router = Router::new().fallback(async move |uri: Uri| {
            let answer = honest.get::<Value>(NodeId(0), uri.path_and_query().expect("a path").as_str()).await;
            let mut answer = answer.or(Err(StatusCode::SERVICE_UNAVAILABLE))?;
            let (liars, twist) = *lie.lock().expect("no panic holds it");
            if let Some(Value::Array(entries)) = answer.get_mut("entries")
                && entries.len() > 2
                && node < liars
            {
                twist(entries);
            }
            Ok::<_, StatusCode>(Json(answer))
        });
        let listener = runtime.block_on(TcpListener::bind(site.address(node))).expect("its node has stopped");
        runtime.spawn(axum::serve(listener, router).into_future());
    }
    site.start_all();
    runtime
}

/// Liars alone get no answer taken, and one honest node is enough. The proxies are honest afterwards.
fn check_liars(site: &mut Site, words: &str) -> Runtime {
    let (truth, lie) =
        (site.run(&format!("history --format csv {words}"), ""), Arc::new(Mutex::new((0, TWISTS[0]))));
    let (proxies, set) = (twisting(site, &lie), |next| *lie.lock().expect("no panic holds it") = next);
    for twist in TWISTS {
        set((4, twist));
        let refusal = site.fail(&format!("evidence {words}"), "");
        assert!(refusal.contains("left out, moved or changed") || refusal.contains("forged"), "{refusal}");
    }
    set((3, TWISTS[0]));
    assert_eq!(site.run(&format!("history --format csv --node 0 {words}"), ""), truth);
    set((0, TWISTS[0]));
    proxies
}

#[test]
fn a_night_is_whole_whatever_the_clocks_did_and_wherever_it_is_kept() {
    let (mut guided, log, night) = Guided::with_history(hard_night);
    night.check(&guided.site, &log);
    let by_log = guided.site.run(&format!("history 1 --clock log {}", night.words()), "");
    assert!(by_log.contains("gauge-1: readings 0") && by_log.contains("by the log's clock"), "{by_log}");

    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..4, log.size() - 1500);
    night.check(&guided.site, &log);
    check_liars(&mut guided.site, &format!("3 {}", night.words()));

    guided.site.nodes.clear();
    let (site, true_file) = (&guided.site, guided.site.read("night.json").parse::<Value>().unwrap());
    let table = site.run("verify", &format!("\u{feff}{true_file:#}"));
    assert!(table.contains("crest: level 4.200 m") && table.contains("AND BEFORE"), "{table}");
    let refuse = |edit: &dyn Fn(&mut Value)| {
        let mut file = true_file.clone();
        edit(&mut file);
        site.write("false.json", &file.to_string());
        site.fail("verify false.json", "");
    };
    for twist in TWISTS {
        refuse(&|file| twist(file["histories"][0]["stretches"][0]["entries"].as_array_mut().unwrap()));
    }
    refuse(&|file| file["span"]["since_ms"] = json!(night.0 - 2 * 86_400_000));
    refuse(&|file| file["histories"][0]["sensor"] = json!(3));
    refuse(&|file| drop(file["histories"][0]["stretches"].as_array_mut().unwrap().pop()));
    refuse(&|file| file["histories"][0]["stretches"][0]["entries"][0]["level"] = json!(0.5));
    refuse(&|file| flip(&mut file["histories"][0]["stretches"][0]["end"]["mark"]["seal"]["signature"], 9));
    refuse(&|file| {
        file["histories"][0]["times"][0]["later"] = file["histories"][0]["stretches"][0]["dating"].clone()
    });
}

#[test]
fn a_log_from_before_marks_has_a_history_and_without_a_quorum_it_may_be_old() {
    let mut site = unpack(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/killed-c020446c.tar.xz"));
    site.start_all();
    site.submit(1, "level=600");
    let file = site.run("evidence 1 --since 1970-01-01T00:00Z", "");
    let gauge = site.run("verify --json", &file).parse::<Value>().unwrap()["gauges"][0].take();
    assert_eq!((numbers(&gauge), &gauge["rests_on_numbers"]), (Vec::from_iter(1..=521), &json!(true)));
    let _proxies = check_liars(&mut site, "1 --since 1970-01-01T00:00Z --until 1980-01-01");
    assert!(site.fail("history weir", "").contains("no sensor"));
    assert!(site.fail("history 1 --since 1h --until 2h", "").contains("before --since"));

    site.nodes.truncate(1);
    let output = site.output("history 1 --since 1970-01-02 --crest", "");
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("crest: level"));
}

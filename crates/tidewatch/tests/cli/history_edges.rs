//! Entries that belong to a span although their log time lies outside it, and archives that keep entries back.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::Router;
use axum::http::{StatusCode, Uri};
use serde_json::{Value, json};
use tidewatch_archive::MadeUpLog;
use tidewatch_client::Http;
use tidewatch_follower::export::timestamp;
use tidewatch_node::free_addresses;
use tidewatch_proof::{Evidence, NodeId, Run, SensorId};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::changes::enact;
use crate::harness::{Site, eventually};
use crate::retention::Guided;

const DAY_S: u64 = 86_400;
/// A node keeps two past states in so many entries, and a search can begin at the first.
const TWO_STATES: u64 = 2 * 16_384 + 100;

/// How many readings and gaps the API's pages give.
fn by_api(site: &Site, sensor: u32, span: &str) -> Option<[usize; 2]> {
    let (mut next, mut counts) = (Some(0), [0; 2]);
    while let Some(from) = next {
        let url = format!("http://{}/v1/sensors/{sensor}/history?{span}&from={from}", site.address(0));
        let page: Value = ureq::get(url).call().ok()?.body_mut().read_to_string().ok()?.parse().ok()?;
        counts = [counts[0] + page["readings"].as_array()?.len(), counts[1] + page["gaps"].as_array()?.len()];
        next = page["next"].as_u64();
    }
    Some(counts)
}

/// The same for the minute from this second on, on which the API, `history` and `verify` must agree.
fn counts(site: &Site, sensor: u32, since_s: u64) -> [usize; 2] {
    let (since_ms, until_ms) = (1_000 * since_s, 1_000 * (since_s + 60));
    let words = format!("{sensor} --since {} --until {}", timestamp(since_ms), timestamp(until_ms));
    let counts =
        by_api(site, sensor, &format!("since_ms={since_ms}&until_ms={until_ms}")).expect("its pages");
    let evidence = site.run(&format!("evidence {words}"), "");
    for report in [site.run(&format!("history --json {words}"), ""), site.run("verify --json", &evidence)] {
        let gauge = &report.parse::<Value>().expect("JSON")["gauges"][0];
        assert_eq!(["readings", "gaps"].map(|list| gauge[list].as_array().expect("a list").len()), counts);
    }
    counts
}

fn grow(log: &mut MadeUpLog, entries: u64) {
    log.grow_to(log.size() + entries, 4..8);
}

#[test]
fn a_reading_from_a_clock_that_was_ahead_is_in_the_span_of_its_date() {
    let (guided, _, date) = Guided::with_history(|log| {
        // Gauge 1 is three days ahead, and drowns. Gauge 2 is twelve hours ahead, and is then set right.
        let date = log.seconds + 3 * DAY_S;
        log.log(&[(SensorId(1), 1_000 * date, 4_200)]);
        grow(log, TWO_STATES);
        log.seconds = date - DAY_S / 2;
        log.log(&[(SensorId(2), 1_000 * date, 4_200)]);
        log.log(&[(SensorId(2), 1_000 * log.seconds, 1_000)]);
        grow(log, TWO_STATES);
        date
    });
    assert_eq!([1, 2].map(|sensor| counts(&guided.site, sensor, date)), [[1, 0]; 2]);
}

#[test]
fn a_gap_counts_unless_it_was_sealed_before_the_span() {
    let (guided, _, outage) = Guided::with_history(|log| {
        for _ in 0..3 {
            log.log_gap(SensorId(1));
            grow(log, 100);
        }
        // The first round after an outage of ten minutes still has the log time from before it.
        let outage = log.seconds;
        log.log_gap(SensorId(1));
        log.seconds += 600;
        grow(log, 100);
        outage
    });
    assert_eq!([60, 700].map(|after_s| counts(&guided.site, 1, outage + after_s)), [[0, 1], [0, 0]]);
}

#[test]
fn an_archives_export_has_a_spans_share_of_every_era() {
    let (guided, _, start) = Guided::with_history(|log| {
        let start = log.seconds;
        for (era, ahead_s) in [(0, 0), (0, 3_600), (1, 0), (2, 0)] {
            (log.era, log.seconds) = (era, start + ahead_s);
            grow(log, 2_000);
        }
        start
    });
    let [since, until] = [101, 110].map(|after_s| timestamp(1_000 * (start + after_s)));
    let export =
        |span: &str| guided.site.run(&format!("archive export north --sensor 4 {span}"), "").lines().count();
    assert_eq!(export(&format!("--since {since} --until {until}")), 3 * 10);
    assert_eq!(export(&format!("--until {until}")), 3 * 110);
    assert_eq!(export(&format!("--since {since}")), export("--from 0") - 3 * 100);
}

#[test]
fn an_archive_cannot_keep_a_reading_out_of_the_apis_history() {
    let (guided, log, ()) = Guided::with_history(|log| grow(log, 3_000));
    let (site, runtime, liars) = (&guided.site, Runtime::new().unwrap(), Arc::new(AtomicUsize::new(1)));
    let _archives = Vec::from_iter(["north", "south"].into_iter().enumerate().map(|(place, name)| {
        let (listener, aside) =
            (runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap(), free_addresses(1).unwrap()[0]);
        let keygen = format!(
            "keygen archive --key {name}.key --name {name} --http http://{}",
            listener.local_addr().unwrap()
        );
        site.write(&format!("{name}.toml"), &site.run(&keygen, ""));
        let (honest, liars) = (Http::at([format!("http://{aside}")]), liars.clone());
        let router = Router::new().fallback(async move |uri: Uri| {
            let answer = honest.get_bytes(NodeId(0), uri.path()).await.or(Err(StatusCode::BAD_GATEWAY))?;
            Ok::<_, StatusCode>(match borsh::from_slice::<Run>(&answer) {
                Ok(mut run) if place < liars.load(SeqCst) => {
                    run.entries.pop();
                    borsh::to_vec(&run).unwrap()
                }
                _ => answer.into(),
            })
        });
        runtime.spawn(axum::serve(listener, router).into_future());
        site.spawn(&format!("archive copy {name} --key {name}.key --http {aside}"))
    }));
    enact(site, "set-retention --keep-days 7 north.toml south.toml");
    guided.wait_for_floors(0..1, 2_000);
    let all = log.entries.iter().filter(|entry| entry.sensor() == SensorId(4)).count();
    assert_eq!(eventually(|| "the history".into(), || by_api(site, 4, "since_ms=0")), [all, 0]);
    liars.store(2, SeqCst);
    assert_eq!(by_api(site, 4, "since_ms=0"), None);
}

#[test]
fn a_long_stretch_in_one_segment_is_read_from_the_archives_about_twice() {
    let (guided, log, ()) = Guided::with_history(|log| {
        log.grow_to(16_500, 1..2);
        log.seconds += 9 * 86_400;
        log.grow_to(17_200, 2..7);
    });
    let (site, runtime, served) = (&guided.site, Runtime::new().unwrap(), Arc::new(AtomicUsize::new(0)));
    let _archives = Vec::from_iter(["east", "west"].map(|name| {
        let (listener, aside) =
            (runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap(), free_addresses(1).unwrap()[0]);
        let url = format!("http://{}", listener.local_addr().unwrap());
        let part = site.run(&format!("keygen archive --key {name}.key --name {name} --http {url}"), "");
        site.write(&format!("{name}.toml"), &part);
        let (archive, served) = (Http::at([format!("http://{aside}")]), served.clone());
        let router = Router::new().fallback(async move |uri: Uri| {
            let answer = archive.get_at_most(NodeId(0), uri.path(), usize::MAX).await;
            let answer = answer.or(Err(StatusCode::BAD_GATEWAY))?;
            let own = |run: Run| run.entries.iter().filter(|it| it.entry.sensor() == SensorId(1)).count();
            served.fetch_add(borsh::from_slice(&answer).map_or(0, own), SeqCst);
            Ok::<_, StatusCode>(answer)
        });
        runtime.spawn(axum::serve(listener, router).into_future());
        site.spawn(&format!("archive copy {name} --key {name}.key --http {aside} --segment-entries 16384"))
    }));
    enact(site, "set-retention --keep-days 7 east.toml west.toml");
    guided.wait_for_floors(0..1, 16_000);
    let all = log.entries.iter().filter(|entry| entry.sensor() == SensorId(1)).count();
    served.store(0, SeqCst);
    assert_eq!(by_api(site, 1, "since_ms=0"), Some([all, 0]));
    assert!((all - 100..3 * all).contains(&served.load(SeqCst)), "{served:?} entries were served for {all}");
}

/// Gauge 1 dates one reading three days ahead, and is set right. It goes on reporting, so a search must skip some entries.
fn with_a_reading_days_ahead() -> (Guided, u64) {
    let (guided, _, date) = Guided::with_history(|log| {
        let date = log.seconds + 3 * DAY_S;
        log.log(&[(SensorId(1), 1_000 * date, 4_200)]);
        log.log(&[(SensorId(1), 1_000 * log.seconds, 1_000)]);
        for _ in 0..2 {
            grow(log, TWO_STATES);
            log.log(&[1, 3].map(|id| (SensorId(id), 1_000 * log.seconds, 1_000)));
        }
        grow(log, TWO_STATES);
        date
    });
    let site = &guided.site;
    eventually(
        || "the indexes".into(),
        || (0..4).all(|node| ahead(site, node, date)["is_whole"] == true).then_some(()),
    );
    (guided, date)
}

fn ahead(site: &Site, node: usize, date: u64) -> Value {
    site.get(node, &format!("/v1/sensors/1/ahead?since_ms={}&to={}", 1_000 * date, 3 * TWO_STATES))
}

/// Writes `lying.toml`, in which the first nodes give these answers on readings that were dated ahead.
fn lie(site: &Site, runtime: &Runtime, answers: &[Value]) {
    let roster = &site.valley.roster;
    let lying = roster.clone().with_addresses(|node| {
        let record = &roster.nodes()[node.index()];
        let Some(answer) = answers.get(node.index()).cloned() else {
            return (record.udp, record.http.clone());
        };
        let (honest, listener) =
            (Http::at([record.http.clone()]), runtime.block_on(TcpListener::bind("127.0.0.1:0")));
        let router = Router::new().fallback(async move |uri: Uri| match uri.path().ends_with("/ahead") {
            true => Ok(answer.to_string().into()),
            false => honest.get_bytes(NodeId(0), &uri.to_string()).await.or(Err(StatusCode::BAD_GATEWAY)),
        });
        let listener = listener.expect("a free port");
        let url = format!("http://{}", listener.local_addr().expect("it is bound"));
        runtime.spawn(axum::serve(listener, router).into_future());
        (record.udp, url)
    });
    site.write("lying.toml", &lying.to_toml());
}

#[test]
fn a_lone_reading_that_is_dated_days_ahead_is_in_the_span_of_its_date() {
    let (guided, date) = with_a_reading_days_ahead();
    let site = &guided.site;
    assert_eq!(counts(site, 1, date), [1, 0], "the reading is left out");
    let [since, until] = [date, date + 60].map(|seconds| timestamp(1_000 * seconds));
    let url = format!("http://{}/v1/series?gauges=1,3&step=1m&since={since}&until={until}", site.address(0));
    let table = ureq::get(url).call().unwrap().body_mut().read_to_string().unwrap();
    assert!(table.contains(",4.2"), "{table}");
    assert_eq!(site.run(&format!("history 1 3 --step 1m --since {since} --until {until}"), ""), table);
}

#[test]
fn a_history_claims_to_leave_none_out_only_if_it_has_searched_all_that_could_count() {
    let (guided, date) = with_a_reading_days_ahead();
    let (site, runtime, since) = (&guided.site, Runtime::new().unwrap(), timestamp(1_000 * date));
    let claims = |said: &str, is_whole: bool| {
        assert_eq!([said.contains("none left out"), !said.contains("may lack")], [is_whole; 2], "{said}");
    };
    // A file cannot show what the nodes have said of the parts that it skips.
    for (words, is_whole) in [("1", false), ("2 1", false), ("2", true), ("1 --clock log", true)] {
        claims(&site.run(&format!("history {words} --since {since}"), ""), true);
        claims(&site.run("verify", &site.run(&format!("evidence {words} --since {since}"), "")), is_whole);
    }
    lie(site, &runtime, &vec![json!({ "places": [], "is_whole": false }); 3]);
    claims(&site.run(&format!("history 1 --since {since} --roster lying.toml"), ""), false);
}

#[test]
fn a_node_can_neither_hide_a_reading_that_is_dated_ahead_nor_lengthen_the_search() {
    let (guided, date) = with_a_reading_days_ahead();
    let (site, runtime) = (&guided.site, Runtime::new().unwrap());
    let words = format!("evidence 1 --since {} --node 0 --roster lying.toml", timestamp(1_000 * date));
    for places in [json!([]), json!([[1, 2 * TWO_STATES]])] {
        lie(site, &runtime, &[json!({ "places": places, "is_whole": true })]);
        let evidence: Evidence = serde_json::from_str(&site.run(&words, "")).unwrap();
        assert_eq!(Vec::from_iter(evidence.histories[0].entries().map(|it| it.entry.number())), [1, 2]);
    }
}

#[test]
fn the_index_of_readings_dated_ahead_outlasts_drops_and_restarts_and_is_rebuilt_from_the_archives() {
    let (mut guided, date) = with_a_reading_days_ahead();
    // The log begins with a mark.
    let whole = json!({ "places": [[1, 2]], "is_whole": true });
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..4, 2 * TWO_STATES);
    assert_eq!(counts(&guided.site, 1, date), [1, 0]);
    let restart = |guided: &mut Guided, edit: fn(&mut Vec<u8>)| {
        let (site, path) = (&mut guided.site, "node-0/data/ahead");
        site.node(0).terminate();
        let mut bytes = std::fs::read(site.path(path)).unwrap();
        edit(&mut bytes);
        std::fs::write(site.path(path), bytes).unwrap();
        site.start_node(0);
        site.wait_until_serving();
    };
    restart(&mut guided, |bytes| bytes[50] ^= 1);
    let wait = |site: &Site| {
        eventually(|| ahead(site, 0, date).to_string(), || (ahead(site, 0, date) == whole).then_some(()))
    };
    wait(&guided.site);
    // Node 1 has not read the archives, and now cannot.
    (0..2).for_each(|archive| guided.stop_archive(archive));
    guided.site.node(1).terminate();
    guided.site.start_node(1);
    guided.site.wait_until_serving();
    eventually(|| "the kept index".into(), || (ahead(&guided.site, 1, date) == whole).then_some(()));
}

#[test]
#[should_panic(expected = "the evidence is not proved whole")]
fn known_issue_evidence_proves_that_it_lacks_no_reading_that_was_dated_far_ahead() {
    let (guided, date) = with_a_reading_days_ahead();
    let evidence = guided.site.run(&format!("evidence 1 --since {}", timestamp(1_000 * date)), "");
    assert!(!guided.site.run("verify", &evidence).contains("may lack"), "the evidence is not proved whole");
}

#[test]
fn many_gauges_share_their_proofs_of_time_and_each_reading_keeps_its_bounds() {
    let mut site = Site::with_sensors(4, 21);
    site.start_all();
    (0..20).for_each(|gauge| _ = site.submit(gauge, "level=1"));
    let gauges = Vec::from_iter((0..20).map(|it| it.to_string())).join(" ");
    let is_bounded = |gauge: &Value| gauge["readings"][0]["logged_before"].is_string();
    let evidence = eventually(
        || "log time has not moved on".into(),
        || {
            site.submit(20, "level=1");
            let evidence = site.run(&format!("evidence {gauges}"), "");
            let report: Value = site.run("verify --json", &evidence).parse().unwrap();
            report["gauges"].as_array().unwrap().iter().all(is_bounded).then_some(evidence)
        },
    );
    let Evidence { histories, .. } = serde_json::from_str(&evidence).unwrap();
    let times =
        std::collections::BTreeSet::from_iter(histories.iter().flat_map(|it| it.entries()).map(|it| it.time));
    assert_eq!(histories.iter().map(|it| it.times.len()).sum::<usize>(), times.len());
}

#[test]
fn a_history_from_a_bare_date_until_the_same_covers_that_day() {
    let (guided, _, ()) = Guided::with_history(|log| log.log(&[(SensorId(1), 1_699_963_200_000, 4_200)]));
    let history = |until| guided.site.run(&format!("history 1 --since 2023-11-14 --until {until}"), "");
    assert!(history("2023-11-16").contains("readings 1"));
    assert!(history("2023-11-14").contains("readings 1"), "the day's reading is left out");
    let proved = guided.site.run("history 1 --step 1d --since 2023-11-14 --until 2023-11-14", "");
    let served = guided.site.curl(&format!(
        "'http://{}/v1/series?gauges=1&step=1d&since=2023-11-14&until=2023-11-14'",
        guided.site.address(0)
    ));
    assert!(proved.ends_with(",4.2\n") && served.ends_with(",4.2\n200"), "{proved}{served}");
}

#[test]
fn a_whole_day_has_the_next_midnights_rain_in_a_table_and_not_its_level_in_a_history() {
    let site = Site::start();
    let rows = "time,level,rain\n2023-11-14T00:00:00Z,2,1\n2023-11-15T00:00:00Z,5,7\n";
    site.run("gauge --key sensors/0.key --spool spool --declare rain.period=1d", rows);
    let day = "history 0 --since 2023-11-14 --until 2023-11-14";
    let history = site.run(day, "");
    assert!(history.contains("readings 1") && history.contains("crest: level 2 m"), "{history}");
    let table = site.run(&format!("{day} --step 1d --kind rain --stat sum"), "");
    assert!(table.ends_with("\n2023-11-14T00:00:00.000Z,7.0\n"), "{table}");
}

#[test]
fn a_history_names_a_value_above_its_crest_that_an_import_has_replaced() {
    let site = Site::start();
    crate::bookmarks::log_levels(&site, [(0, 5), (60, 3)].map(|it| (1_699_999_200 + it.0, it.1)));
    site.submit(0, "level=2 --import 2023-11-14T22:00:00Z");
    site.submit(0, "level=1 --import 2023-11-14T22:01:00Z");
    let history = site.run("history 0 --since 2023-11-01 --crest", "");
    assert!(history.contains("crest: level 2 m") && history.contains("no crest: level 5 m"), "{history}");
    assert!(!site.run("history 0 --since 2023-11-01 --crest --clock log", "").contains("no crest"));
}

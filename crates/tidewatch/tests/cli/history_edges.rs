//! Entries that belong to a span although their log time lies outside it, and archives that keep entries back.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::Router;
use axum::http::{StatusCode, Uri};
use serde_json::Value;
use tidewatch_archive::MadeUpLog;
use tidewatch_client::Http;
use tidewatch_follower::export::timestamp;
use tidewatch_node::free_addresses;
use tidewatch_proof::{NodeId, Run, SensorId};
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
#[should_panic(expected = "the reading is left out")]
fn known_issue_a_lone_reading_that_is_dated_days_ahead_is_in_the_span_of_its_date() {
    let (guided, _, date) = Guided::with_history(|log| {
        let date = log.seconds + 3 * DAY_S;
        log.log(&[(SensorId(1), 1_000 * date, 4_200)]);
        log.log(&[(SensorId(1), 1_000 * log.seconds, 1_000)]);
        grow(log, TWO_STATES);
        date
    });
    assert_eq!(counts(&guided.site, 1, date), [1, 0], "the reading is left out");
}

#[test]
fn a_history_claims_to_leave_none_out_only_if_it_has_searched_all_that_could_count() {
    let (guided, _, date) = Guided::with_history(|log| {
        let date = log.seconds + 3 * DAY_S;
        log.log(&[(SensorId(1), 1_000 * date, 4_200)]);
        log.log(&[(SensorId(1), 1_000 * log.seconds, 1_000)]);
        grow(log, TWO_STATES);
        date
    });
    let site = &guided.site;
    for (words, is_whole) in [("1", false), ("2 1", false), ("2", true), ("1 --clock log", true)] {
        let words = format!("{words} --since {}", timestamp(1_000 * date));
        let evidence = site.run(&format!("evidence {words}"), "");
        for said in [site.run(&format!("history {words}"), ""), site.run("verify", &evidence)] {
            assert_eq!([said.contains("none left out"), !said.contains("may lack")], [is_whole; 2], "{said}");
        }
    }
}

//! What real nodes prove by their marks.

use std::fs;
use std::sync::Arc;
use std::time::SystemTime;

use serde_json::Value;
use tidewatch_client::{Http, Reader, SealCache};
use tidewatch_proof::{NodeId, SensorId, SensorState};

use crate::harness::Site;
use crate::hoarders::reading;

#[test]
fn a_node_that_fetched_its_log_proves_the_state_that_a_client_works_out() {
    let mut site = Site::start();
    let receipts = [0, 1, 0].map(|sensor| site.submit(sensor, "level=1"));
    site.nodes[3] = None;
    fs::remove_dir_all(site.path("node-3/data")).unwrap();
    site.start_node(3);
    site.wait_until_serving();

    let (roster, blank) = (Arc::new(site.valley.roster.clone()), NodeId(3));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let http = Http::new(roster.clone());
        let reader =
            Reader::new(http.clone(), Arc::new(SealCache::new(roster.clone())), blank).asking_only_one();
        let mut state = SensorState::default();
        for receipt in [&receipts[0], &receipts[2]] {
            let proof = reader.time_proof(receipt["index"].as_u64().unwrap()).await.unwrap();
            state = state.after(proof.receipt.index, proof.verify(&roster).unwrap(), &proof.receipt.entry);
        }
        assert_eq!(reader.state_proof(SensorId(0), state.index).await.unwrap().state, state);
        assert_eq!(reader.state_proof(SensorId(7), 0).await.unwrap().state, SensorState::default());
        assert!(reader.state_proof(SensorId(0), 1_000_000).await.is_err());
        assert!(reader.state_proof(SensorId(8), 0).await.unwrap_err().to_string().contains("no such sensor"));

        let newest = http.newest_mark(blank).await.unwrap();
        newest.verify(&roster).unwrap();
        assert!(newest.entry.is_mark() && newest.index + 1 == newest.seal.head.size);
    });
    assert!(site.run("verify", &site.get(0, "/v1/marks/newest").to_string()).contains("the mark of round"));
    assert!(site.fail("receipt 1000000", "").contains("cannot prove entry 1000000"));
}

#[test]
fn no_backdated_reading_is_verified_without_a_caveat() {
    let mut site = Site::start();
    let timely = site.submit(1, "level=1");
    assert!(site.run("verify", &timely.to_string()).contains("BUT its time is only the gauge's word"));
    // The log has a time once this ends, so the next entries have both bounds.
    site.run(&format!("receipt {}", timely["index"]), "");
    let backdated = site.run(&format!("submit --entry {}", hex::encode(reading(&site, 0, 1).bytes())), "");
    let receipts = [serde_json::from_str(&backdated).unwrap(), site.submit(1, "level=2")];
    let [backdated, timely] = receipts.map(|receipt| site.run(&format!("receipt {}", receipt["index"]), ""));

    site.nodes.clear();
    assert!(site.run("verify", &backdated).contains("before it was logged: it was delayed, or backdated"));
    let verdict: Value = serde_json::from_str(&site.run("verify --json", &timely)).unwrap();
    let time = |name: &str| humantime::parse_rfc3339(verdict[name].as_str().unwrap()).unwrap();
    assert!(time("logged_after") <= SystemTime::now() && time("time") < time("logged_before"), "{verdict}");
    assert!(verdict["caveat"].is_null(), "{verdict}");

    let [backdated, timely]: [Value; 2] = [backdated, timely].map(|text| text.parse().unwrap());
    for (field, other) in
        [("mark", &backdated["mark"]), ("later", &timely["mark"]), ("when", &verdict["time"])]
    {
        let mut doctored = timely.clone();
        doctored[field] = other.clone();
        site.fail("verify", &doctored.to_string());
    }
}

//! Entries that a node's roster does not vouch for.

use serde_json::{Value, json};
use tidewatch_proof::{Gap, Payload, SensorId};

use crate::harness::{Site, eventually};

/// Why node 0 refuses an entry under another gauge's key.
fn refusal(site: &Site) -> Value {
    let gap = Payload::Gap(Gap { sensor: SensorId(1), from: 1, to: 1 });
    let entry = site.valley.sensors[2].sign(&site.valley.roster.params().network, &gap).expect("an entry");
    let request = ureq::post(format!("http://{}{}", site.address(0), tidewatch_client::api::path::SUBMIT));
    let request = request.config().http_status_as_error(false).build();
    let body = request.send(json!({ "entries": [entry] }).to_string()).expect("an answer").into_body();
    serde_json::from_reader::<_, Value>(body.into_reader()).expect("JSON")["outcomes"][0]["reason"].take()
}

#[test]
fn a_forgery_is_refused_for_good_with_no_round_but_only_beside_a_quorum() {
    let mut site = Site::start();
    let round = |site: &Site| site.get(0, "/v1/status")["sealed_round"].as_u64().unwrap();
    let refuse =
        |site: &Site| eventually(|| "a refusal".into(), || (refusal(site) == "bad_signature").then_some(()));
    let before = round(&site);
    (0..30).for_each(|_| refuse(&site));
    assert!(round(&site) < before + 30, "each has called a round");

    site.nodes[3] = None;
    refuse(&site);
    site.nodes[2] = None;
    assert_eq!(refusal(&site), "not_ready");
}

//! What the thief of a gauge's key can log.

use serde_json::{Value, json};
use tidewatch_proof::{Kind, Measurement, Payload, Reading, SensorId};

use crate::changes::{check_everywhere, enact, pilot};
use crate::harness::{Site, eventually};

/// Hands node 0 the next 30 readings of gauge 0, dated long ago. Returns the gauge's last number afterwards.
fn steal(site: &Site) -> u64 {
    let last = || site.get(0, "/v1/sensors/0")["last"].as_u64().expect("a number");
    let sign = |number| {
        let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value: 1 }];
        let reading = Payload::Reading(Reading { sensor: SensorId(0), number, time_ms: 0, measurements });
        site.valley.sensors[0].sign(&site.valley.roster.params().network, &reading).expect("a reading")
    };
    let body = json!({ "entries": Vec::from_iter((last() + 1..).take(30).map(sign)) }).to_string();
    let request = ureq::post(format!("http://{}/v1/entries?wait_ms=30000", site.address(0)));
    let answer =
        request.config().http_status_as_error(false).build().content_type("application/json").send(body);
    let _: Value =
        serde_json::from_reader(answer.expect("an answer").into_body().into_reader()).expect("JSON");
    last()
}

#[test]
fn neither_a_restart_nor_a_change_of_the_roster_renews_a_spent_allowance() {
    let mut site = pilot();
    let path = site.path("node-0/data/allowances");
    let books = || std::fs::read(&path).ok();
    let first = eventually(|| "the books".into(), books);
    enact(&site, "set-gauge 0 --allowance 1");
    eventually(|| "the books of the new allowance".into(), || books().filter(|it| *it != first));
    check_everywhere(&site, &[]);
    let spent = eventually(|| "a day's readings".into(), || Some(steal(&site)).filter(|&last| last >= 24));

    site.node(0).stop();
    site.start_node(0);
    check_everywhere(&site, &[]);
    steal(&site);
    enact(&site, "revoke gauge-5");
    check_everywhere(&site, &[]);
    // Each new account lets one reading through.
    assert!((spent..=27).contains(&steal(&site)));
}

//! What the page is given. `crates/tidewatch/tests/browser` tests what it makes of it.

use serde_json::{Value, json};
use tidewatch_proof::{Entry, Gap, Payload, Reading, SensorId};
use tidewatch_protocol::Phase;

use crate::rig::{Rig, decode, until};

#[test]
fn every_file_of_the_page_is_built_in() {
    let rig = Rig::serving();
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/page")).unwrap().map(Result::unwrap) {
        let name = file.file_name().into_string().unwrap();
        let mut answer = rig.get(&if name == "index.html" { "/".into() } else { format!("/page/{name}") });
        assert_eq!(answer.body_mut().read_to_vec().unwrap(), std::fs::read(file.path()).unwrap(), "{name}");
        assert_eq!(answer.headers()["content-security-policy"], "default-src 'self'");
    }
}

#[test]
fn levels_come_from_the_sealed_log_and_only_while_serving() {
    let rig = Rig::serving();
    rig.submit(&[rig.reading(1, 1, 1250)], 30_000);
    let (code, river) = decode::<Value>(rig.get("/page/river.json"));
    assert_eq!((code, json!([0, 1, 2].map(|id| &river["gauges"][id][3]))), (200, json!([null, 1.25, null])));

    rig.script().status.phase = Phase::CatchingUp;
    until(|| rig.get("/page/river.json").status() == 503);
}

/// Seals `entries`, and then so many readings of sensor 1's battery, each dated by its number.
fn seal_batteries(rig: &Rig, entries: &[Entry], numbers: std::ops::Range<u64>) {
    let battery = |number| {
        let measurements = vec!["battery=12.1".parse().unwrap()];
        rig.sign(1, &Payload::Reading(Reading { sensor: SensorId(1), number, time_ms: number, measurements }))
    };
    let entries = Vec::from_iter(entries.iter().cloned().chain(numbers.map(battery)));
    let size = rig.status().status.log_size + entries.len() as u64;
    rig.script().waiting.extend(entries);
    until(|| rig.status().status.log_size >= size);
}

fn level_of_sensor_1(rig: &Rig) -> Value {
    let gauge = &decode::<Value>(rig.get("/v1/gauges")).1["gauges"][1];
    json!([gauge["time_ms"], gauge["values"]["level"]])
}

#[test]
fn a_level_outlasts_gaps_and_readings_that_have_none() {
    let rig = Rig::serving();
    seal_batteries(&rig, &[], 1..3);
    assert_eq!(level_of_sensor_1(&rig), json!([2, null]));
    seal_batteries(&rig, &[rig.reading(1, 3, 1000), rig.reading(1, 4, 4200)], 5..100);
    until(|| level_of_sensor_1(&rig) == json!([1, 4.2]));
    let gap = rig.sign(1, &Payload::Gap(Gap { sensor: SensorId(1), from: 101, to: 9_000 }));
    seal_batteries(&rig, &[rig.reading(1, 100, 4300), gap], 9_001..9_003);
    until(|| level_of_sensor_1(&rig) == json!([1, 4.3]));
    seal_batteries(&rig, &[], 9_003..9_700);
    assert_eq!(level_of_sensor_1(&rig), json!([1, 4.3]));
}

#[test]
fn a_level_is_found_behind_any_number_of_readings_that_have_none() {
    let rig = Rig::serving();
    seal_batteries(&rig, &[rig.reading(1, 1, 4200)], 2..600);
    assert!((0..100).any(|_| level_of_sensor_1(&rig) == json!([1, 4.2])), "the level is forgotten");
}

#[test]
fn a_newer_level_is_found_behind_any_number_of_readings_and_an_older_one_does_not_replace_it() {
    let rig = Rig::serving();
    seal_batteries(&rig, &[rig.reading(1, 1, 1000)], 2..3);
    until(|| level_of_sensor_1(&rig) == json!([1, 1.0]));
    seal_batteries(&rig, &[rig.reading(1, 3, 2000)], 4..2_500);
    seal_batteries(&rig, &[rig.reading(1, 2_500, 4200)], 2_501..5_000);
    until(|| level_of_sensor_1(&rig) == json!([1, 4.2]));
    assert!((0..10).all(|_| level_of_sensor_1(&rig) == json!([1, 4.2])));
}

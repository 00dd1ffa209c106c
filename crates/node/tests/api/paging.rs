//! No answer is cut short in silence, and no part of a question is ignored.

use std::io::Read;

use serde_json::{Value, json};
use tidewatch_client::api::{Outcome, Problem};
use tidewatch_proof::{Entry, Gap, Payload, SensorId};

use crate::rig::{Rig, decode, until};

fn get(rig: &Rig, path: &str) -> Value {
    let (code, answer) = decode(rig.get(path));
    assert_eq!(code, 200, "{path}: {answer}");
    answer
}

fn indices(list: &Value) -> Vec<u64> {
    list.as_array().unwrap().iter().map(|listed| listed["index"].as_u64().unwrap()).collect()
}

fn gap(rig: &Rig, from: u64, to: u64) -> Entry {
    rig.sign(0, &Payload::Gap(Gap { sensor: SensorId(0), from, to }))
}

fn seal(rig: &Rig, entries: impl IntoIterator<Item = Entry>, size: u64) {
    rig.script().waiting.extend(entries);
    until(|| rig.status().status.log_size == size);
}

#[test]
fn a_page_of_the_log_says_where_the_rest_is() {
    let rig = Rig::serving();
    rig.fill(3_000);
    for (query, next) in [
        ("limit=43200", json!(2048)),
        ("from=7&limit=5", json!(12)),
        ("from=7&limit=0", json!(7)),
        ("from=2048", Value::Null),
        ("from=9999", Value::Null),
    ] {
        assert_eq!(get(&rig, &format!("/v1/log?{query}")).get("next"), Some(&next), "{query}");
    }
}

#[test]
fn all_of_a_sensors_readings_can_be_paged_through() {
    let rig = Rig::serving();
    rig.fill(1_200);
    let mut page = get(&rig, "/v1/sensors/0/readings?limit=43200");
    let mut found = indices(&page["readings"]);
    while let Some(next) = page["next"].as_u64() {
        page = get(&rig, &format!("/v1/sensors/0/readings?limit=43200&before={next}"));
        found = [indices(&page["readings"]), found].concat();
    }
    assert_eq!(found, Vec::from_iter(0..1_200));
    assert_eq!(get(&rig, "/v1/sensors/0/readings?limit=0")["next"], 1_201);
    assert_eq!(get(&rig, "/v1/sensors/0/readings?before=0")["readings"], json!([]));
}

#[test]
fn gaps_are_listed_and_do_not_take_the_place_of_readings() {
    let rig = Rig::serving();
    rig.fill(3);
    seal(&rig, [gap(&rig, 4, 5), rig.reading(0, 6, 0), gap(&rig, 7, 7)], 6);
    let page = get(&rig, "/v1/sensors/0/readings?limit=2");
    assert_eq!(indices(&page["readings"]), [2, 4]);
    assert_eq!((indices(&page["gaps"]), &page["next"]), (vec![3, 5], &json!(3)));
    assert_eq!(indices(&get(&rig, "/v1/sensors")["gaps"]), [5]);

    // A sensor cannot make one request cost any number of reads by logging gaps.
    seal(&rig, (8..608).map(|number| gap(&rig, number, number)), 606);
    let page = get(&rig, "/v1/sensors/0/readings?limit=1");
    assert_eq!((indices(&page["readings"]).len(), indices(&page["gaps"]).len()), (0, 512));
    let page = get(&rig, &format!("/v1/sensors/0/readings?limit=1&before={}", page["next"]));
    assert_eq!(indices(&page["readings"]), [4]);
}

#[test]
fn a_gap_takes_nothing_from_the_readings_that_it_overlaps() {
    let rig = Rig::serving();
    let readings = rig.fill(3);
    seal(&rig, [gap(&rig, 1, 5)], 4);
    let outcomes = rig.submit(&readings[1..2], 0).1.outcomes;
    assert!(matches!(&outcomes[0], Outcome::Saved(saved) if saved.index == 1), "{outcomes:?}");
    assert_eq!(indices(&get(&rig, "/v1/sensors/0/readings?limit=3")["readings"]), [0, 1, 2]);
}

#[test]
fn every_path_refuses_a_parameter_that_it_does_not_know() {
    let rig = Rig::serving();
    let entries = rig.fill(1);
    let document = get(&rig, "/openapi.json");
    for (path, methods) in document["paths"].as_object().unwrap() {
        let path = path.replace("{sensor}", "0").replace("{index}", "0");
        let response = match methods.get("post") {
            Some(_) => rig.post("?sinse=5", "*/*", &json!({ "entries": entries }).to_string()),
            None => rig.get(&format!("{path}?sinse=5")),
        };
        assert_eq!(response.status(), 400, "{path}");
        assert!(decode::<Problem>(response).1.error.contains("sinse"), "{path}");
    }
    let misplaced = json!({ "entries": entries, "wait_ms": 0 }).to_string();
    assert_eq!(rig.post("", "*/*", &misplaced).status(), 400);
}

#[test]
fn a_stream_that_meets_damage_ends_in_an_error() {
    let rig = Rig::serving();
    rig.fill(24_000);
    let (file, bytes) = rig.disk.files().into_iter().find(|(name, _)| name.ends_with(".entries")).unwrap();
    rig.disk.flip(&file, bytes / 8);

    let response = rig.get("/v1/follow?from=0");
    assert_eq!(response.status(), 200, "the first page is sound");
    assert!(response.into_body().into_reader().read_to_end(&mut Vec::new()).is_err());
}

#[test]
fn a_limit_may_be_as_large_as_any_other_number() {
    let rig = Rig::serving();
    rig.fill(3);
    for limit in [1 << 32, u64::MAX] {
        assert_eq!(get(&rig, &format!("/v1/log?limit={limit}"))["entries"].as_array().unwrap().len(), 3);
        assert_eq!(
            indices(&get(&rig, &format!("/v1/sensors/0/readings?limit={limit}"))["readings"]),
            [0, 1, 2]
        );
    }
}

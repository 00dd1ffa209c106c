//! Imports, and `docs/vectors/imports.json`, which must be as the code makes it. `REWRITE=1 cargo test` writes it anew.
#![cfg(test)]

use std::{env, fs};

use serde_json::{Value, json};
use tidewatch_proof::*;

const WORD: &str = "kind0=1414548809e-128";

fn reading(number: u64, values: &str) -> Reading {
    let measurements = values.split(' ').map(|it| it.parse().unwrap()).collect();
    Reading { sensor: SensorId(1), number, time_ms: 1_768_000_000_000 + 900_000 * number, measurements }
}

#[test]
fn only_the_very_word_in_the_last_place_makes_an_import() {
    let import = reading(1, &format!("level=3.4 {WORD}"));
    assert!(import.is_import());
    assert_eq!(import.values(), reading(1, "level=3.4").measurements);
    for values in ["level=3.4", "level=3.4 kind0=0", "kind0=1414548809", &format!("{WORD} level=3.4")] {
        let live = reading(1, values);
        assert!(!live.is_import(), "{values}");
        assert_eq!(live.values(), live.measurements);
    }
}

#[test]
fn json_has_the_word_as_a_flag_and_gives_the_signed_reading_back() {
    let (import, live) = (reading(1, &format!("level=3.4 {WORD}")), reading(1, "level=3.4"));
    let mut expected = json!(live);
    assert_eq!(expected.get("import"), None);
    expected["import"] = json!(true);
    assert_eq!(json!(import), expected);
    assert_eq!(serde_json::from_value::<Reading>(expected).unwrap(), import);
}

#[test]
fn the_published_vectors_are_those_of_the_code() {
    let valley =
        Valley::with([0; 32], 11, 2, |file| (file.name, file.pace_ms) = ("example".into(), 55)).unwrap();
    let import = |number, values| reading(number, &format!("{values} {WORD}"));
    let cases = [
        vec![import(1, "level=3.400")],
        vec![import(2, "level=3.400 rain=0.2"), import(3, "level=2.000 rain=0.0"), reading(4, "level=1.000")],
        vec![reading(5, &format!("{WORD} level=1.000"))],
    ];
    let signed = cases.map(|readings| {
        let (secret, network) = (&valley.sensors[1], &valley.roster.params().network);
        let entry = match Pack::of_first(&readings) {
            Some(pack) => secret.sign(network, &pack).unwrap(),
            None => secret.sign(network, &Payload::Reading(readings[0].clone())).unwrap(),
        };
        assert_eq!(Vec::from_iter(entry.readings()), readings);
        json!({ "seed": hex::encode(secret.seed()), "readings": readings, "entry": entry })
    });

    let vectors = json!({ "signed": signed });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors/imports.json");
    if env::var_os("REWRITE").is_some() {
        fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&fs::read(path).unwrap()).unwrap(), vectors);
}

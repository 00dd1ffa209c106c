//! Packs, and `docs/vectors/packs.json`, which must be as the code makes it. `REWRITE=1 cargo test` writes it anew.
#![cfg(test)]

use std::{env, fs};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tidewatch_proof::*;

const START_MS: u64 = 1_800_000_000_000;

/// Readings of sensor 1, each given as its time and its measurements.
fn readings<'a>(first: u64, rows: impl IntoIterator<Item = (u64, &'a str)>) -> Vec<Reading> {
    let reading = |((time_ms, text), number): ((u64, &str), u64)| {
        let measurements = text.split(' ').map(|it| it.parse().unwrap()).collect();
        Reading { sensor: SensorId(1), number, time_ms, measurements }
    };
    rows.into_iter().zip(first..).map(reading).collect()
}

fn steady(first: u64, count: u64) -> Vec<Reading> {
    readings(first, (0..count).map(|row| (START_MS + 2_000 * row, "level=1.250")))
}

fn packed(readings: &[Reading]) -> Entry {
    Entry::new(&Pack::of_first(readings).unwrap(), [3; 64]).unwrap()
}

/// Times and values jump by amounts of any size, and now and then the columns change.
fn any_readings(rng: &mut ChaCha8Rng) -> Vec<Reading> {
    let mut reading = steady(rng.random_range(1..1 << 62), 1).remove(0);
    let shift = rng.random_range(0..64);
    let next = |_| {
        reading.number += 1;
        reading.time_ms = reading.time_ms.wrapping_add_signed(rng.random::<i64>() >> shift);
        if rng.random_bool(0.2) {
            let other = Measurement { kind: Kind(rng.random()), exponent: rng.random(), value: 0 };
            reading.measurements.resize(rng.random_range(1..=5), other);
        }
        for measurement in &mut reading.measurements {
            measurement.value = measurement.value.wrapping_add(rng.random::<i32>() >> (shift / 2));
        }
        reading.clone()
    };
    (0..60).map(next).collect()
}

#[test]
fn any_readings_come_back_from_their_pack() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..5_000 {
        let all = any_readings(rng);
        let entry = packed(&all);
        let own = &all[..entry.reading_count()];
        let (first, last) = (&own[0], &own[own.len() - 1]);
        assert_eq!(Vec::from_iter(entry.readings()), own);
        assert_eq!(entry.numbers(), first.number..=last.number);
        assert_eq!((entry.first_time_ms(), entry.time_ms()), (Some(first.time_ms), Some(last.time_ms)));
        assert_eq!(packed(own), entry);
    }
}

#[test]
fn a_pack_ends_where_it_is_full_or_the_run_breaks_off() {
    let count = |readings: &[Reading]| Pack::of_first(readings).map(|pack| pack.count());
    assert_eq!(count(&readings(1, [(0, "level=0"); 100])), Some(Pack::READINGS_MAX));
    assert_eq!(count(&[steady(1, 3), steady(5, 3)].concat()), Some(3));
    let mut foreign = steady(1, 3);
    foreign[2].sensor = SensorId(2);
    assert_eq!([count(&foreign), count(&foreign[1..]), count(&[])], [Some(2), None, None]);
}

#[test]
fn a_pack_follows_only_the_number_before_its_first() {
    let pack = packed(&steady(4, 3));
    assert_eq!(Vec::from_iter((0..9).filter(|&last| pack.follows(last))), [3]);
    assert_eq!((pack.key_number(), pack.number()), (4, 6));
}

#[test]
fn damaged_bytes_are_refused_or_read_exactly() {
    for sound in examples().map(|readings| packed(&readings)) {
        for (at, value) in (0..sound.payload_bytes().len()).flat_map(|at| (0..=255).map(move |it| (at, it))) {
            let mut bytes = sound.bytes().to_vec();
            bytes[at] = value;
            if let Some(entry) = Entry::parse(&bytes).ok().filter(Entry::is_pack) {
                assert_eq!(packed(&Vec::from_iter(entry.readings())), entry);
            }
        }
    }
}

fn examples() -> [Vec<Reading>; 4] {
    let usual = [(0, "level=1.250"), (2_000, "level=1.253"), (4_001, "level=1.249")];
    let mixed = [(0, "level=1.25 rain=0.2"), (60_000, "level=1.3"), (30_000, "level=1.31 rain=0.4")];
    let extreme = [(u64::MAX, "kind200=2147483647"), (0, "kind200=-2147483648"), (1 << 63 | 1, "kind200=0")];
    let dated = |(ms, text)| (START_MS + ms, text);
    [
        readings(1, usual.map(dated)),
        readings(4, mixed.map(dated)),
        readings(Entry::NUMBER_MAX - 2, extreme),
        steady(7, 45),
    ]
}

/// A pack of sensor 1 with this first number, and these bytes from its count on.
fn framed(first: u64, body: &str) -> Vec<u8> {
    let body = [hex::decode(body.replace(' ', "")).unwrap(), vec![0; 64]].concat();
    let numbers = [first, START_MS].map(u64::to_le_bytes);
    [&[5, 1, 0, 0, 0], numbers.as_flattened(), &[body.len() as u8], &body].concat()
}

#[test]
fn the_published_vectors_are_those_of_the_code() {
    let valley =
        Valley::with([0; 32], 11, 2, |file| (file.name, file.pace_ms) = ("example".into(), 55)).unwrap();
    let signed = examples().map(|readings| {
        let pack = Pack::of_first(&readings).unwrap();
        let entry = valley.sensors[1].sign(&valley.roster.params().network, &pack).unwrap();
        assert!(valley.roster.check_entries(std::slice::from_ref(&entry)));
        assert_eq!(Vec::from_iter(entry.readings()), readings);
        json!({ "seed": hex::encode(valley.sensors[1].seed()), "readings": readings, "entry": entry })
    });

    assert!(Entry::parse(&framed(1, "02 020101fd 02 0000")).is_ok());
    let malformed = [
        ("it has no count", framed(1, "")),
        ("it has no reading", framed(1, "00")),
        ("it has one reading", framed(1, "01 010101fd 02")),
        ("its first number is 0", framed(0, "02 020101fd 02 0000")),
        ("its last number is 2^63", framed(Entry::NUMBER_MAX, "02 020101fd 02 0000")),
        ("it has fewer rows than its count", framed(1, "03 020101fd 02 0000")),
        ("it has more rows than its count", framed(1, "02 030101fd 02 0000 0000")),
        ("a group lacks a row", framed(1, "02 030101fd 02 0000")),
        ("a byte follows its rows", framed(1, "02 020101fd 02 0000 00")),
        ("a group has no rows", framed(1, "02 000102ff 020101fd 02 0000")),
        ("a group has no columns", framed(1, "02 010101fd 02 0100 00")),
        ("a group has 17 columns", framed(1, &format!("02 0211{}", "00".repeat(34 + 17 + 18)))),
        ("a group has the columns of the one before", framed(1, "02 010101fd 02 010101fd 0000")),
        ("a number is not in its shortest form", framed(1, "02 020101fd 02 8000 00")),
        ("a value's change has 33 bits", framed(1, "02 020101fd 8080808010 0000")),
        ("a time's change has 65 bits", framed(1, "02 020101fd 02 80808080808080808002 00")),
        ("it has 183 bytes", framed(1, &format!("2e 2e0101fd 8001 {}", "0000".repeat(45)))),
    ];
    let malformed = malformed.map(|(why, bytes)| {
        assert!(Entry::parse(&bytes).is_err(), "{why}");
        json!({ "why": why, "entry": hex::encode(bytes) })
    });

    let vectors = json!({ "signed": signed, "malformed": malformed });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors/packs.json");
    if env::var_os("REWRITE").is_some() {
        fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&fs::read(path).unwrap()).unwrap(), vectors);
}

//! The exports, for odd names, times and values too.

use serde_json::{Value, json};
use tidewatch_follower::export::{Format, Logged};
use tidewatch_proof::{Entry, Gap, Pack, Payload, Reading, SensorId, Valley};

const NOW_MS: u64 = 1_800_000_000_000;

fn reading(sensor: u32, time_ms: u64, values: &str) -> Payload {
    let measurements = values.split(' ').map(|value| value.parse().expect("a measurement")).collect();
    Payload::Reading(Reading { sensor: SensorId(sensor), number: 1, time_ms, measurements })
}

fn export(format: Format, payloads: &[Payload]) -> String {
    let valley = Valley::with([1; 32], 4, 8, |file| {
        for (sensor, name) in file.sensors[4..].iter_mut().zip(["Mill, \"upper\"", "=1+1", "上流", "下流"])
        {
            sensor.name = name.into();
        }
    });
    let (roster, mut out) = (valley.expect("a sound valley").roster, Vec::new());
    format.write_header(&mut out).expect("room");
    for (index, payload) in (70..).zip(payloads) {
        let entry = Entry::new(payload, [0; 64]).expect("an entry");
        Logged::all(&roster, index, &entry).for_each(|it| format.write(&mut out, &it).expect("room"));
    }
    String::from_utf8(out).expect("text")
}

fn pack(payload: Payload) -> Value {
    serde_json::from_str(&export(Format::Senml, &[payload])).expect("JSON")
}

#[test]
fn every_export_carries_the_index_and_survives_odd_names() {
    let log = [
        reading(4, NOW_MS, "level=1.250 kind200=-3"),
        Payload::Gap(Gap { sensor: SensorId(0), from: 2, to: 5 }),
    ];
    let all = [Format::Text, Format::Json, Format::Csv, Format::Senml].map(|format| export(format, &log));
    assert_eq!(all.join("\n"), include_str!("exports.txt"));
}

#[test]
fn a_time_past_the_year_9999_is_exported_as_its_milliseconds() {
    for (time_ms, time) in [
        (253_402_300_799_000, "9999-12-31T23:59:59.000Z"),
        (253_402_300_800_000, "253402300800000"),
        (u64::MAX, "18446744073709551615"),
    ] {
        for format in [Format::Text, Format::Json, Format::Csv] {
            assert!(
                export(format, &[reading(0, time_ms, "level=1")]).contains(time),
                "{format:?} lacks {time}"
            );
        }
    }
}

#[test]
fn the_largest_and_the_finest_values_are_exported_exactly() {
    for value in ["2147483647e127", "-2147483648e127", "1e-128", "0e127"] {
        let (log, number) = ([reading(0, NOW_MS, &format!("level={value}"))], value.parse::<f64>());
        for (format, before) in
            [(Format::Csv, "level,"), (Format::Json, "\"value\":"), (Format::Senml, "\"v\":")]
        {
            let text = export(format, &log);
            assert_eq!(
                text.rsplit_once(before).unwrap().1.split([',', '}']).next().unwrap().parse(),
                number,
                "{text}"
            );
        }
    }
}

#[test]
fn a_name_is_no_formula_in_csv_and_is_no_other_gauges_in_senml() {
    assert!(
        export(Format::Csv, &[reading(5, NOW_MS, "level=-1")])
            .ends_with(",'=1+1,1,2027-01-15T08:00:00.000Z,level,-1,m\n")
    );
    let names = [6, 7].map(|sensor| pack(reading(sensor, NOW_MS, "level=1"))[0]["bn"].clone());
    assert_eq!(names, ["tidewatch:__:", "tidewatch:__/7:"]);
}

#[test]
fn senml_declares_millimetres_and_gives_no_name_twice() {
    let pack = pack(reading(0, NOW_MS, "level=1 level=2 rain=3"));
    assert_eq!(
        json!([pack[0]["bver"], pack[2]["n"], pack[3]["n"], pack[4]["u"]]),
        json!([26, "level", "level.2", "mm"])
    );
}

#[test]
fn senml_passes_no_reading_from_a_clock_that_was_never_set_off_as_one_from_now() {
    for (time_ms, time) in [(0, "1970-01-01T00:00:00.000Z"), (u64::MAX, "18446744073709551615")] {
        let pack = pack(reading(0, time_ms, "level=1"));
        assert_eq!(
            json!([pack[0]["bn"], pack[0]["bt"], pack[2]["vs"]]),
            json!(["tidewatch:gauge-0:misdated:", null, time])
        );
    }
}

#[test]
fn the_places_in_a_pack_rise_in_csv_both_as_text_and_as_numbers() {
    let (valley, mut out) = (Valley::new([1; 32], 4, 1).unwrap(), Vec::new());
    let Payload::Reading(first) = reading(0, NOW_MS, "level=1") else { unreachable!() };
    let rows = Vec::from_iter((1..=21).map(|number| Reading { number, ..first.clone() }));
    let pack = valley.sensors[0].sign(&[0; 32], &Pack::of_first(&rows).unwrap()).unwrap();
    Logged::all(&valley.roster, 7, &pack).for_each(|it| Format::Csv.write(&mut out, &it).unwrap());
    let places =
        Vec::from_iter(str::from_utf8(&out).unwrap().lines().filter_map(|row| row.split(',').next()));
    assert_eq!([places[0], places[9], places[19]], ["7.01", "7.10", "7.20"]);
    assert!(places.is_sorted_by(|a, b| a < b && a.parse::<f64>().unwrap() < b.parse().unwrap()));
}

#[test]
fn every_export_says_that_a_reading_is_an_import_and_has_no_value_for_that() {
    let log = [reading(0, NOW_MS, &format!("level=3.4 {}", Reading::IMPORT))];
    for (format, word) in [
        (Format::Text, "level=3.4  (import)\n"),
        (Format::Json, r#""import":true"#),
        (Format::Csv, "Z,import,,\n70,0,gauge-0,1,2027-01-15T08:00:00.000Z,level,3.4,m\n"),
        (Format::Senml, r#"{"n":"import","vb":true}"#),
    ] {
        let text = export(format, &log);
        assert!(text.contains(word) && !text.contains("kind0"), "{text}");
    }
}

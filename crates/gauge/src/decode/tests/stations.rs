//! A gauge keeps to one station, wherever its input names that.

use super::look_alikes::{KEYS, json, listen};
use super::*;

const OTHER: &str = "may be another station's";

#[test]
fn a_second_station_that_only_a_topics_last_part_names_is_not_signed() {
    let messages = [("s/+", "s/a", "1"), ("s/+", "s/b", "9"), ("s/+", "s/a", "2")];
    listen("columns = 'level'", &messages).is(&["level=1", "level=2"], &[OTHER]);
    listen("columns = 'level'\nstation = 's/b'", &messages).is(&["level=9"], &["`s/a` is not"; 2]);
    assert_eq!(listen("columns = 'level'\nstation = ['s/a', 's/b']", &messages).rows.len(), 3);
    listen("", &[("s/+", "s/level", "1"), ("s/+", "s/battery", "3")]).is(&["level=1", "battery=3"], &[]);
}

#[test]
fn a_second_stations_file_in_toa5_is_not_signed() {
    let file = |(station, minute): (&str, u8)| {
        format!(
            "TOA5,{station},CR1000,{minute}\nTIMESTAMP,h\nTS,m\n,Smp\n2027-01-15 07:{minute}:00,{minute}\n"
        )
    };
    let files = [("A", 10), ("B", 20), ("A", 30)].map(file);
    for (keys, values, skipped) in [
        ("", "level=10 level=30", 1),
        ("station = 'B'", "level=20", 2),
        ("station = ['A', 'B']", "level=10 level=20 level=30", 0),
    ] {
        let outcome =
            read_each(&format!("format = 'toa5'\ntime.zone = 'UTC'\nlevel.from = 'h'\n{keys}"), &files);
        assert_eq!((&*outcome.values(), outcome.reasons.len()), (values, skipped));
        assert!(outcome.reasons.iter().all(|why| why.contains("`station`")));
    }
}

#[test]
fn a_second_station_that_only_a_documents_head_names_is_not_signed() {
    for (head, field) in [
        (r#""site":N"#, "site"),
        (r#""station":{"id":"N","battery":3.N}"#, "$.station.id"),
        (r#""sourceInfo":{"siteCode":[{"value":"N"}]}"#, "$.sourceInfo.siteCode[0].value"),
    ] {
        let document = |nth| format!(r#"{{"s":[{{{head},"d":[{{@,"h":N}}]}}]}}"#).replace('N', nth);
        let documents = ["1", "2", "1"].map(document).join("\n");
        for rows in ["rows = '$.s[*].d[*]'", "rows = '$.s[?@.d].d[*]'"] {
            let with = |keys: &str| json(&format!("{rows}\n{keys}"), &documents);
            with("").is(&["level=1"; 2], &[OTHER]);
            with(&format!("series = '{field}'")).is(&["level=1"; 2], &["another series"]);
            with(&format!("only.'{field}' = 2")).is(&["level=2"], &[]);
            with("station = 2").is(&["level=2"], &["`1` is not"; 2]);
        }
    }
}

#[test]
fn two_stations_in_one_list_do_not_merge_though_they_never_share_a_time() {
    for field in ["station", "STATIONS_ID", "site_no", "code_station", "deviceId", "devEUI", "Sensor name"] {
        let table = format!("t,h,{field}\n1799999000,1,007\n1799999100,2,8\n1799999200,3,7\n");
        let lines = [(0, 1, 7), (1, 2, 8), (2, 3, 7)].map(|(at, level, name)| {
            format!(r#"{{"t":179999900{at},"h":{level},"ids":{{"{field}":{name}}}}}"#)
        });
        for outcome in
            [read(KEYS, &table), read("columns = 'time,level,-'", &table), json("", &lines.join("\n"))]
        {
            assert_eq!(outcome.values(), "level=1 level=3", "{field}");
            assert!(matches!(&outcome.reasons[..], [why] if why.contains(OTHER)), "{outcome:?}");
        }
    }
}

#[test]
fn one_station_may_have_an_instrument_for_each_kind_and_fields_that_come_and_go() {
    let lines = r#"{@,"h":1,"site":"a","device_id":1}
        {@,"f":2,"site":"a","device_id":2}
        {@,"h":3,"site":"a","sensor":512,"location":{"lat":1.5},"rx":[{"device":9}]}
        {@,"h":4,"site":"","device_id":1,"sensor":513,"location":{"lat":1.6},"rx":[{"device":8}]}"#;
    json("flow.from = 'f'", lines).is(&["level=1", "flow=2", "level=3", "level=4"], &[]);
    // Its logger is replaced.
    let lines = "{@,\"h\":1,\"site\":\"a\",\"device_id\":1}\n{@,\"h\":2,\"site\":\"a\",\"device_id\":2}";
    for keys in ["station = 'a'", "series = 'site'"] {
        json(keys, lines).is(&["level=1", "level=2"], &[]);
    }
}

/// To refuse it would lose every row of a table that numbers its rows.
#[test]
fn a_field_that_may_as_well_number_the_rows_names_no_station_until_it_is_declared() {
    let table = "t,h,id\n1800000000,1,1\n1800000000,2,2\n";
    read(KEYS, table).is(&["level=1", "level=2"], &[]);
    read(&format!("{KEYS}series = 'id'"), table).is(&["level=1"], &["another series"]);
}

#[test]
fn a_counter_begins_anew_with_another_declared_station() {
    let (mut state, mut outcome) = (Vec::new(), Outcome { counts_rain: true, ..Outcome::default() });
    for (site, total) in [("a", 12), ("a", 13), ("b", 850), ("b", 852)] {
        let keys = "format = 'json'\ntime.format = 'arrival'\nrain = { from = 'v', counter = true }";
        let mut decoder = Decoder::new(declared(&format!("{keys}\nstation = '{site}'")), &state);
        let record = format!(r#"{{"site":"{site}","v":{total}}}"#);
        outcome.add(decoder.decode(Record::line(record.as_bytes(), NOW_MS)));
        state = decoder.state();
    }
    assert_eq!(outcome.rain, ["1", "gap", "2"]);
}

#[test]
#[should_panic(expected = "two stations are merged")]
fn known_issue_a_second_station_that_only_a_title_names_is_not_signed() {
    let files =
        [("Weir", 1), ("Ford", 2)].map(|(name, h)| format!("# Location: {name}\nt,h\n180000000{h},{h}\n"));
    let values = read_each(KEYS, &files).values();
    assert!(values.starts_with("level=1"), "{values}");
    assert_eq!(values, "level=1", "two stations are merged");
}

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
    json("station = 'a'", lines).is(&["level=1", "level=2"], &[]);
    json("series = 'site'", lines).is(&["level=1", "level=2?"], &[]);
    json("series = 'site'\nstation = 'a'", lines).is(&["level=1", "level=2"], &[]);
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
fn a_new_topic_brings_a_new_series() {
    let message = |name, level| format!(r#"{{"id":"{name}","h":{level}}}"#);
    let (old, new) = (message("old", 1), message("new", 4));
    let keys = "format = 'json'\ntime.format = 'arrival'\nlevel.from = 'h'\nseries = 'id'";
    listen(keys, &[("d/old", "d/old", &old), ("d/new", "d/new", &new)]).is(&["level=1", "level=4"], &[]);
    listen(keys, &[("d/old", "d/old", &old), ("d/old", "d/old", &new)]).is(&["level=1"], &["another series"]);
}

/// A file under each title, with one row whose level is the file's number.
fn titled(keys: &str, titles: &[&str]) -> Outcome {
    let file = |(nth, title)| format!("{title}\nt,h\n180000000{nth},{nth}\n");
    read_each(&format!("{KEYS}{keys}"), &Vec::from_iter((1..).zip(titles).map(file)))
}

#[test]
fn a_second_station_that_only_a_title_names_is_not_signed() {
    for (form, own, other) in [
        ("# Location: @", "Weir", "Ford"),
        ("# Weir @", "C", "F"),
        ("@", "Mill Weir", "Mill Ford"),
        ("Messstelle;@", "4711", "4712"),
        ("# 観測所 @", "上流", "下流"),
        ("Serial_number:\n@\nProject ID:\nMill", "2100001", "2100002"),
        ("\"Plot Title: @ 2026-11-03\"", "Ridge", "Vale"),
        ("# USGS @ POTOMAC RIVER", "01646500", "01646502"),
        ("# Stage in m at @", "Weir", "Ford"),
        ("# Stasjon @", "12.209.0", "12.212.0"),
        ("# @", "54-001-1", "54-002-1"),
    ] {
        let [first, second] = [own, other].map(|name| form.replace('@', name));
        for (keys, values, skipped) in [
            (String::new(), "level=1 level=3", 1),
            (format!("station = '{other}'"), "level=2", 2),
            (format!("station = ['{own}', '{other}']"), "level=1 level=2 level=3", 0),
        ] {
            let outcome = titled(&keys, &[&first, &second, &first]);
            assert_eq!((&*outcome.values(), outcome.reasons.len()), (values, skipped), "{form} {outcome:?}");
            assert!(outcome.reasons.iter().all(|why| why.contains("`station`")), "{outcome:?}");
            assert_eq!(outcome.kept.matches("180000000").count(), skipped);
        }
    }
}

#[test]
fn a_title_holds_in_joined_files_in_messages_and_for_a_file_that_goes_on() {
    for mark in ["# ", ""] {
        let joined = format!("{mark}Weir\nt,h\n1800000001,1\n{mark}Ford\nt,h\n1800000002,2\n");
        assert_eq!(read_each(KEYS, &[&*joined, "1800000003,3\n"]).values(), "level=1");
    }
    receive("", false, &[("level", "# Weir\n1"), ("level", "# Ford\n2"), ("level", "# Weir\n3")])
        .is(&["level=1", "level=3"], &["`Ford`"]);
    let long = String::from_iter((0..99).map(|nth| format!("# Note {nth}\n")));
    assert_eq!(titled("", &[&format!("{long}Weir"), &format!("{long}Ford")]).values(), "level=1");
}

#[test]
fn one_stations_title_may_vary_in_its_dates_and_amounts_and_have_lines_that_come_and_go() {
    for (one, next) in [
        ("# Exported 2026-11-03T08:00:00Z", "# Exported 2026-12-04T09:10:00Z"),
        ("Created,11/4/2026 9:11:52 AM EDT", "Created,11/5/2026 1:00:00 PM EST"),
        ("# Tue Nov 3 08:00:00 2026", "# Fri Jan 15 09:00:00 2027"),
        ("# As of 3 November 2026", "# As of 15 January 2027"),
        ("# File weir_20261103.csv", "# File weir_20261104.csv"),
        ("# Batterie: 12,6 V, 85 %", "# Batterie: 12 V, 84%"),
        ("# 96 rows", "# 95 rows"),
        ("# 3.11.26 08.00.00", "# 12/31/2026 9.45.10"),
        ("# Volume: 1,234.5 / 1.234.567", "# Volume: 1,236.5 / 1.234.568"),
        ("# Battery:\n# 12.6", "# Battery:\n# 12.5"),
        ("# Cleaned", ""),
        ("", "# Cleaned"),
    ] {
        let outcome = titled("", &[&format!("# Weir\n{one}"), &format!("# Weir\n{next}")]);
        assert_eq!((&*outcome.values(), outcome.reasons.len()), ("level=1 level=2", 0), "{one} {outcome:?}");
    }
    // A remark among the rows is no title.
    read(KEYS, "# Weir\nt,h\n1800000000,1\n# Cleaned\n1800000000,2\n").is(&["level=1", "level=2"], &[]);
}

#[test]
fn one_line_of_the_declaration_lets_a_title_vary_otherwise() {
    for (start, one, next) in [("Records", ": 96", ": 95"), ("Operator", ":\nAnn", ":\nBob")] {
        let titles = [one, next].map(|rest| format!("Weir\n{start}{rest}"));
        let with = |keys: &str| titled(keys, &[&titles[0], &titles[1], "Ford"]).values();
        assert_eq!(with(""), "level=1");
        assert_eq!(with("station = 'Weir'"), "level=1 level=2");
        assert_eq!(with(&format!("remarks = '{start}'")), "level=1 level=2");
    }
}

#[test]
fn a_cure_works_in_the_middle_of_a_file() {
    let sure = |decoded: Decoded| decoded.rows.iter().filter(|row| row.doubt.is_none()).count();
    for (files, cure) in [
        (["# Ann\nt,h\n1800000000,1\n", "# Bob\nt,h\n1800000001,2\n"], "remarks = ['Ann', 'Bob']"),
        (["# Weir 1\nt,h\n1800000000,1\n", "# Weir 2\nt,h\n1800000001,2\n"], "station = 'Weir'"),
        (["t,h\n1800000000,1\n", "# Pole in ft\nt,h\n1800000001,2\n"], "remarks = 'Pole'"),
        (["t,h,by\n1800000000,1,Ann\n", "t,h,by\n1800000001,2,Bob\n"], "remarks = 'by'"),
    ] {
        let mut decoder = Decoder::new(declared(KEYS), &[]);
        let rows = files.map(|file| {
            decoder.begin();
            sure(decoder.decode(Record::line(file.as_bytes(), NOW_MS)))
        });
        let mut cured = Decoder::new(declared(&format!("{KEYS}{cure}")), &decoder.state());
        let again = cured.decode(Record::line(files[1].lines().last().unwrap().as_bytes(), NOW_MS));
        assert_eq!((rows, sure(again)), ([1, 0], 1), "{cure}");
    }
}

/// Inputs of rows such as `0=Weir`, each a second and the text of a field, as tables and as JSON. The level is the row's number.
fn with_field(keys: &str, inputs: &[&str]) -> [String; 2] {
    [false, true].map(|is_json| {
        let mut level = 0;
        let files = Vec::from_iter(inputs.iter().map(|rows| {
            let rows = rows.split(' ').map(|row| {
                let (at, text) = row.split_once('=').unwrap();
                level += 1;
                match is_json {
                    true => format!("{{\"t\":179999900{at},\"h\":{level},\"Ort\":\"{text}\"}}\n"),
                    false => format!("179999900{at},{level},{text}\n"),
                }
            });
            String::from(if is_json { "" } else { "t,h,Ort\n" }) + &String::from_iter(rows)
        }));
        let format = if is_json { "format = 'json'" } else { "" };
        read_each(&format!("{KEYS}{format}\n{keys}"), &files).values().replace("level=", "")
    })
}

#[test]
fn a_second_station_that_a_field_of_any_name_shows_is_in_doubt() {
    for (keys, inputs, levels) in [
        ("", &["0=Weir", "1=Ford 2=Ford", "3=Weir"][..], "1 2? 3? 4"),
        ("", &["0=4711 1=4711", "2=4712 3=4712"], "1 2 3? 4?"),
        ("", &["0=Weir 0=Ford 1=Ford 2=Weir"], "1 2? 3? 4"),
        ("", &["0=Weir 2=Weir 1=Ford 3=Ford"], "1 2 3? 4?"),
        ("", &["0=12.209.0", "1=12.212.0"], "1 2?"),
        ("", &["1=Weir 0=Weir", "3=Ford 3=Weir 2=Ford 2=Weir"], "1 2 3? 4 5? 6"),
        ("", &["1=Weir 0=Weir", "3=Ford 2=Ford", "5=Ford 4=Weir", "6=Ford"], "1 2 3? 4? 5? 6 7?"),
        ("", &["0=Weir", "1=Ford 2=Ford 1=Weir 3=Ford"], "1 2? 3? 4 5?"),
        ("station = 'Ford'", &["0=Weir 1=Ford 2=Weir"], "2"),
        ("remarks = 'Ort'", &["0=Ann", "1=Bob"], "1 2"),
    ] {
        assert_eq!(with_field(keys, inputs), [levels; 2], "{inputs:?}");
    }
}

/// To refuse it would hide the flood at which a logger first writes `alarm`.
#[test]
fn a_word_that_changes_as_time_goes_on_is_signed_in_doubt() {
    assert_eq!(with_field("", &["0=Weir 1=Ford 2=Weir", "3=Ford 4=Lock2"]), ["1 2? 3 4? 5?"; 2]);
    assert_eq!(with_field("", &["2=calm 1=calm 0=alarm"]), ["1 2 3?"; 2]);
    assert_eq!(with_field("remarks = 'Ort'", &["0=calm 1=alarm", "2=calm"]), ["1 2 3"; 2]);
    let rain = "time.from = 't'\nrain.from = 'r'";
    assert_eq!(read(rain, "t,r,Ort\n1799990000,1,calm\n1799990900,30,alarm\n").values(), "rain=1 rain=30?");
}

#[test]
#[should_panic(expected = "the second station passes for the first")]
fn known_issue_two_stations_with_short_or_numeric_names_that_take_turns_are_told_apart() {
    for rows in ["0=A 1=B 2=A", "0=4711 1=4712 2=4711"] {
        assert_ne!(with_field("", &[rows]), ["1 2 3"; 2], "the second station passes for the first");
    }
}

#[test]
fn any_other_field_that_changes_as_time_goes_on_is_a_state() {
    for inputs in [
        &["0=DhoPIw4 1=Dh2PIx4 2=DhoPIw"][..],
        &["0=812", "1=813", "2=814"],
        &["0=12.6 1=12.6", "2=12.5"],
        &["0=P 1=P", "2=A"],
        &["0=2026-11-03", "1=2026-11-04", "2=2026-11-05"],
    ] {
        assert_eq!(with_field("", inputs), ["1 2 3"; 2], "{inputs:?}");
    }
}

#[test]
fn a_state_that_first_changes_at_the_top_of_a_download_stays_in_doubt() {
    let inputs = ["1=calm 0=calm", "3=alarm 2=alarm 1=calm", "4=alarm 3=alarm 2=alarm"];
    assert_eq!(with_field("", &inputs), ["1 2 3? 4? 5 6? 7? 8?"; 2]);
}

#[test]
fn a_state_that_first_changes_between_two_inputs_costs_no_row() {
    assert_eq!(with_field("", &["0=calm", "1=alarm", "2=alarm", "3=calm"]), ["1 2? 3? 4"; 2]);
}

#[test]
fn a_long_title_is_named_by_its_beginning() {
    let under = |ending| {
        let [one, next] = ["ford_261104101240", "ford_261204091100"]
            .map(|it| format!("FILENAME : C:/Diver/Exports/{it}{ending}.CSV"));
        titled("", &[&one, &next])
    };
    let (other, own) = (under("_X1"), under(""));
    assert_eq!((&*other.values(), other.reasons.len()), ("level=1", 1), "{other:?}");
    assert!(other.reasons[0].contains("`FILENAME` above it"), "{other:?}");
    // A name that ends in its date is the same station's.
    assert_eq!((&*own.values(), own.reasons.len()), ("level=1 level=2", 0), "{own:?}");
}

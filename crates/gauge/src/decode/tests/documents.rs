//! What a document says beside its rows: units, other series, and marks on rows that are no measurements.

use super::*;

const T: &str = "1800000000";

fn json(keys: &str, document: &str) -> Outcome {
    read(&format!("format = 'json'\n{keys}"), document.replace('@', T) + "\n")
}

#[test]
fn a_bare_word_for_a_failed_value_costs_no_other() {
    for word in ["nan", "NaN", "-nan", "NAN"] {
        for form in [
            r#"{"level":4.1,"temperature":W}"#,
            "[\n{\n\"temperature\": W,\n\"battery\": W\n,\"level\": 4.1}\n]",
            r#"[{"n":"temperature","v":W},{"n":"level","v":4.1}]"#,
        ] {
            read("", form.replace('W', word) + "\n{\"level\":5}\n").is(&["level=4.1", "level=5"], &[]);
        }
    }
    for word in ["inf", "-Infinity", "ovf", "None", "undefined"] {
        read("", format!("{{\"level\":4.1,\"flow\":{word}}}\n")).is(&["level=4.1"], &["its flow"]);
        read("columns = 'level'", format!("{{\"snr\":[{word}],\"level\":4.1}}\n")).is(&["level=4.1"], &[]);
    }
    assert_eq!(read("", "{\"rain\":1}\n{\"rain\":nan,\"level\":1}\n").rain, ["1", "gap"]);
}

#[test]
fn a_word_within_a_string_stays_as_it_is_and_a_cut_row_costs_no_other() {
    let keys = "time.format = 'arrival'\nlevel.from = 'h'\nonly.site = 'a \" nan \\'";
    let line = r#"{"site":"a \" nan \\","t":nan,"h":1}"#;
    for cut in 1..line.len() {
        assert_eq!(json(keys, &[&line[..cut], line, line].join("\n")).values(), "level=1 level=1", "{cut}");
    }
}

#[test]
fn a_unit_counts_wherever_the_document_states_it() {
    let (by_name, by_place, nested) = (("'t'", "'h'"), ("1", "2"), ("'t'", "'$.vals[0]'"));
    for ((time, from), head, row) in [
        (
            nested,
            r#""head":{"fields":[{"name":"h","units":"U"},{"name":"b","units":"V"}]}"#,
            r#"{"t":@,"vals":[5,12]}"#,
        ),
        (by_place, r#""columns":[{"name":"t"},{"name":"h","unit":"U","digits":2},{"unit":"m"}]"#, "[@,5,1]"),
        (by_place, r#""columnUnits":["UTC","U","m"]"#, "[@,5,1]"),
        (by_place, r#""fields":[{"unit":"U"},{"unit":"m"}]"#, "[@,5,1]"),
        (
            by_name,
            r#""fields":[{"id":1,"name":"x","unit":"m"},{"id":2,"name":"h","unit":"U"}]"#,
            r#"{"t":@,"h":5}"#,
        ),
        (by_name, r#""meta":{"fields":{"x":{"unit":"m"},"h":{"unit":"U"}}}"#, r#"{"t":@,"h":5}"#),
        (by_place, r#""columns":["time","level_U","depth_m"]"#, "[@,5,1]"),
        (by_name, r#""channel":{"id":7,"g":"Depth (m)","h":"Stage (U)"}"#, r#"{"t":@,"h":5}"#),
        (by_name, r#""unit":"U above the datum""#, r#"{"t":@,"h":5}"#),
        (by_name, r#""meta":{"id":7,"unit":"U"}"#, r#"{"t":@,"h":5}"#),
        (by_name, r#""a":{"b":{"c":{"d":{"unitCode":"wmoUnit:U"}}}}"#, r#"{"t":@,"h":5}"#),
    ] {
        for rows in ["$.data[*]", "$.data[?@]"] {
            let keys = format!("rows = '{rows}'\ntime.from = {time}\nlevel.from = {from}\n");
            let document = |unit: &str| {
                let head = head
                    .replace("UTC", "")
                    .replace("Units", "_units")
                    .replace("wmoUnit", "x")
                    .replace('U', unit);
                format!("{{\"data\":[{row}],{head}}}")
            };
            json(&keys, &document("ft")).is(&[], &["level.unit = \"ft\""]);
            json(&keys, &document("m")).is(&["level=5"], &[]);
            json(&(keys + "level.unit = 'ft'"), &document("ft")).is(&["level=1.524"], &[]);
        }
    }
}

#[test]
fn a_whole_document_may_be_in_imperial_units_or_be_no_measurement() {
    let keys = "rows = '$.data[*]'\ntime.from = 1\nlevel.from = 2\n";
    let document = r#"{"meta":{"units":"english"},"data":[[@,5]]}"#;
    json(keys, document).is(&[], &["level.unit = \"ft\""]);
    json(&format!("{keys}level.unit = 'in'"), document).is(&["level=0.127"], &[]);
    json(keys, r#"{"forecast":true,"data":[[@,5]]}"#).is(&[], &["marked as `forecast`"]);
}

#[test]
fn a_battery_that_has_moved_to_the_levels_place_is_no_level() {
    let document =
        r#"{"head":{"fields":[{"units":"Volts"},{"units":"m"}]},"data":[{"t":@,"vals":[12.6,5]}]}"#;
    json("rows = '$.data[*]'\ntime.from = 't'\nlevel.from = '$.vals[0]'", document).is(&[], &["`V`"]);
}

#[test]
fn a_unit_on_a_line_of_its_own_counts_for_labelled_values() {
    let declaration = "format = 'labelled'\nignore = 'Units'\nlevel.from = 'H'";
    read(declaration, "Units: m\nH 5\nUnits: ft\nH 5\n").is(&["level=5"], &["`ft`"]);
}

#[test]
fn two_lists_are_one_series_only_if_they_follow_each_other_and_no_filter_chose_them() {
    let lists = |rows: &str, times: [[u64; 2]; 2]| {
        let list = |times: [u64; 2]| {
            format!(
                r#"{{"code":1,"v":[{}]}}"#,
                times.map(|at| format!("[{},{at}]", 1_700_000_000 + at)).join(",")
            )
        };
        json(
            &format!("rows = '{rows}'\ntime.from = 1\nlevel.from = 2"),
            &format!("[{}]", times.map(list).join(",")),
        )
    };
    assert_eq!(lists("$[*].v[*]", [[3, 4], [1, 2]]).values(), "level=1 level=2 level=3 level=4");
    for times in [[[1, 3], [2, 4]], [[1, 2], [1, 2]]] {
        lists("$[*].v[*]", times).is(&[], &["more than one series"]);
    }
    lists("$[?@.code == 1].v[*]", [[1, 2], [3, 4]]).is(&[], &["more than one series"]);
}

#[test]
fn a_declared_series_keeps_a_second_instrument_out() {
    let keys = "time.from = 'time'\nlevel.from = 'h'\nseries = 'id'";
    let rows = [("a", 1), ("b", 2), ("a", 3)];
    let csv = String::from_iter(rows.map(|(id, level)| format!("{T},{id},{level}\n")));
    read(keys, format!("time,id,h\n{csv}")).is(&["level=1", "level=3"], &["`b` is another series"]);
    let lines = rows.map(|(id, level)| format!(r#"{{"time":@,"id":"{id}","h":{level}}}"#));
    json(keys, &lines.join("\n")).is(&["level=1", "level=3"], &["`b` is another series"]);
}

#[test]
fn flagged_rows_and_values_are_passed_over() {
    let keys = "time.format = 'arrival'\nlevel = { from = 'h', unless.q = ['Eqp', 12] }\nflow.from = 'f'\n";
    let rows = r#"[{"h":1,"q":["P"]},{"h":2,"f":2,"q":["P","Eqp"]},{"h":3,"q":12},{"h":4}]"#;
    json(keys, rows).is(&["level=1", "flow=2", "level=4"], &[]);
    read(keys, "h,f,q\n1,,P\n2,2,P:Eqp\n3,,12\n4,,\n").is(&["level=1", "flow=2", "level=4"], &[]);
    read("format = 'labelled'\nlevel.from = 'H'\nunless.Mode = 'test'", "H 1\nH 2, Mode test\n")
        .is(&["level=1"], &[]);
    json(&format!("{keys}only.kind = ['', 'real']"), r#"[{"h":1},{"h":2,"kind":"model"}]"#)
        .is(&["level=1"], &[]);
}

#[test]
fn a_row_that_says_it_is_no_measurement_is_not_signed_unasked() {
    let keys = "time.format = 'arrival'\nlevel.from = 'h'\n";
    for mark in ["simulated", "test", "is_test", "isForecast"] {
        let rows = format!(r#"[{{"h":1,"{mark}":false}},{{"h":2,"{mark}":true}}]"#);
        json(keys, &rows).is(&["level=1"], &["`unless`"]);
        json(&format!("{keys}unless.{mark} = true"), &rows).is(&["level=1"], &[]);
        json(&format!("{keys}only.{mark} = true"), &rows).is(&["level=2"], &[]);
    }
    let keys = "time.format = 'arrival'\nlevel.from = '$.result.h'";
    json(keys, r#"[{"result":{"h":1},"other":{"test":1}},{"result":{"h":2,"test":"Yes"}}]"#)
        .is(&["level=1"], &["`test`"]);
}

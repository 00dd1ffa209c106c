//! Rows that look like this gauge's measurements and are none, and the honest rows that look like those.

use super::periods::{AMOUNTS, dated};
use super::*;

const KEYS: &str = "time.from = 't'\nlevel.from = 'h'\n";

fn json(keys: &str, lines: &str) -> Outcome {
    read(&format!("format = 'json'\n{KEYS}{keys}"), lines.replace('@', "\"t\":1800000000") + "\n")
}

#[test]
fn a_mark_counts_in_a_fields_text_and_a_device_may_be_called_test() {
    for mark in [
        r#""type":"forecast""#,
        r#""source":"Simulated""#,
        r#""status":"TEST""#,
        r#""flags":["ok","test"]"#,
        r#""testMode":true"#,
        r#""meta":{"simulated":true}"#,
    ] {
        json("", &format!("{{@,\"h\":1}}\n{{@,\"h\":2,{mark}}}")).is(&["level=1"], &["`unless`"]);
    }
    json("", r#"{@,"h":1,"device":"test","offers":["forecast"],"forecast":1.4}"#).is(&["level=1"], &[]);
    json("only.type = 'forecast'", r#"{@,"h":1,"type":"forecast"}"#).is(&["level=1"], &[]);
}

#[test]
fn a_mark_counts_in_a_table() {
    for (name, plain, mark) in
        [("simulated", "false", "true"), ("x", "seen", "forecast"), ("Mode", "run", "TEST")]
    {
        let table = format!("t,h,site,{name}\n1800000000,1,test,{plain}\n1800000000,2,test,{mark}\n");
        read(KEYS, &table).is(&["level=1"], &["`column 4`"]);
        read(&format!("{KEYS}unless.{name} = '{mark}'"), &table).is(&["level=1"], &[]);
        read(&format!("{KEYS}only.{name} = '{mark}'"), &table).is(&["level=2"], &[]);
    }
}

#[test]
fn a_mark_counts_for_the_list_under_it() {
    let lists = r#"{"s":[{"type":"seen","d":[{@,"h":1}]},{"type":"forecast","d":[{@,"h":2}]}]}"#;
    let parts = r#"{"observed":{"d":[{@,"h":1}]},"forecast":{"d":[{@,"h":2}]}}"#;
    for (rows, document) in
        [("$.s[*].d[*]", lists), ("$..d[*]", lists), ("$.*.d[*]", parts), ("$..d[*]", parts)]
    {
        json(&format!("rows = '{rows}'"), document).is(&["level=1"], &["marked as"]);
    }
    json("rows = '$.observed.d[*]'", parts).is(&["level=1"], &[]);
    json("rows = '$.forecast.d[*]'", parts).is(&["level=2"], &[]);
    json("rows = '$.s[?@.type == \"forecast\"].d[*]'", lists).is(&["level=2"], &[]);
}

#[test]
fn a_c_librarys_word_for_no_value_costs_no_other() {
    let row = |word| json("flow.from = 'f'", &format!("{{@,\"f\":{word},\"h\":1}}"));
    for word in ["nan(ind)", "-nan(ind)", "NaN(0x8000)", "1.#QNAN0", "-1.#IND00"] {
        row(word).is(&["level=1"], &[]);
    }
    for word in ["1.#INF", "NULL", "nil", "N/A", "ERR"] {
        row(word).is(&["level=1"], &["its flow"]);
    }
}

#[test]
fn a_unit_counts_in_a_description_and_on_a_line_of_its_own() {
    for head in [r#""description":"Gage height, feet""#, r#""v":{"variableName":"Water level (ft)"}"#] {
        let document = format!("{{{head},\"d\":[{{@,\"h\":5}}]}}");
        json("rows = '$.d[*]'", &document).is(&[], &["level.unit = \"ft\""]);
        json("rows = '$.d[*]'\nlevel.unit = 'ft'", &document).is(&["level=1.524"], &[]);
    }
    json("", r#"{@,"h":5,"description":"Flood stage is 12 ft","title":"Mast, ft"}"#).is(&["level=5"], &[]);
    let keys = "only.is = 'row'\n";
    for head in [r#"{"unit":"ft"}"#, r#"{"units":{"x":"m","h":"ft"},"version":1}"#] {
        let lines = format!("{head}\n{}", r#"{@,"is":"row","h":5}"#);
        json(keys, &lines).is(&[], &["level.unit = \"ft\""]);
        json(&format!("{keys}level.unit = 'ft'"), &lines).is(&["level=1.524"], &[]);
    }
    json(keys, "{@,\"snow\":3,\"unit\":\"cm\"}\n{@,\"is\":\"row\",\"h\":5}").is(&["level=5"], &[]);
}

/// Of messages that are each a filter, a topic and a payload.
fn listen(declaration: &str, messages: &[(&str, &str, &str)]) -> Outcome {
    let (mut state, mut outcome) = (Vec::new(), Outcome::default());
    for &(filter, topic, payload) in messages {
        let mut decoder = Decoder::new(declared(declaration), &state);
        decoder.subscribe(filter);
        let (is_topic_open, record) =
            (filter.ends_with(['+', '#']), Record::line(payload.as_bytes(), NOW_MS));
        outcome.add(decoder.decode(Record { topic: Some(topic), is_topic_open, ..record }));
        state = decoder.state();
    }
    outcome
}

#[test]
#[should_panic(expected = "is signed")]
fn known_issue_a_second_station_that_only_a_topics_last_part_names_is_not_signed() {
    let messages = [("s/+", "s/a", "1"), ("s/+", "s/b", "9"), ("s/+", "s/a", "2")];
    assert_eq!(listen("columns = 'level'", &messages).values(), "level=1 level=2", "the second is signed");
}

#[test]
fn a_wildcard_does_not_merge_two_stations() {
    let messages =
        [("#", "a/level", "1"), ("#", "b/level", "9"), ("#", "a/battery", "3"), ("b/#", "b/level", "8")];
    listen("", &messages).is(&["level=1", "battery=3", "level=8"], &["`b/level` may be another station's"]);
    let totals = [("+", "a", "10"), ("+", "b", "90"), ("+", "a", "11")];
    assert_eq!(listen("columns = 'rain'\nrain.counter = true", &totals).values(), "rain=1");
    let keys = "format = 'json'\ntime.format = 'arrival'\nlevel.from = 'h'\nseries = 'id'";
    let relayed = [("+/up", "north/up", r#"{"id":1,"h":1}"#), ("+/up", "south/up", r#"{"id":1,"h":2}"#)];
    listen(keys, &relayed).is(&["level=1", "level=2"], &[]);
}

#[test]
fn a_row_without_values_does_not_settle_the_series() {
    json("series = 'id'", "{@,\"id\":\"b\"}\n{@,\"id\":\"a\",\"h\":1}").is(&["level=1"], &["none of"]);
}

/// Of totals in minutes from 18:00, which are reset at minute 360.
fn daily(rows: &str) -> String {
    let at_six = |row: &str| {
        let (minute, total) = row.split_once('=').unwrap();
        // Those of `dated` count from 04:13:20.
        format!("{}={total}", minute.parse::<u64>().unwrap() + 827)
    };
    let rows = Vec::from_iter(rows.split(' ').map(at_six)).join(" ");
    dated("time.zone = 'UTC'\nrain = { counter = true, resets = '00:00' }", &rows).0
}

#[test]
fn a_total_that_is_sent_again_after_its_fall_is_no_rain() {
    assert_eq!(daily("340=10 350=30 360=0 361=30 370=0 380=1"), "20 0 gap 0 1");
    assert_eq!(daily("340=0 350=1 360=0 370=1 380=2"), "1 0 gap 2");
    assert_eq!(dated("rain = { counter = true, wraps_at = 128 }", "0=120 10=2 11=120 20=3").0, "10 gap 1");
}

#[test]
fn a_daily_reset_hides_no_rain_behind_an_equal_or_a_large_total_or_a_silence() {
    for (rows, expected) in [
        ("340=0 350=3 370=3", "3 gap 0"),
        ("340=0 350=8 900=230", "8 gap 222"),
        ("0=0 10=3 370=0", "3 gap 0"),
        ("340=0 350=3 360=3 370=0 380=0", "3 0 0 0"),
        ("300=0 330=0 390=0 900=0", "0 0 0"),
    ] {
        assert_eq!(daily(rows), expected, "{rows}");
    }
}

#[test]
fn an_amount_that_is_sent_again_late_leaves_a_gap_though_the_next_is_dry() {
    assert_eq!(dated(AMOUNTS, "0=1 10=7 16=7 20=0 30=1").0, "1 7 7 gap 1");
}

#[test]
#[should_panic(expected = "is signed")]
fn known_issue_a_second_stations_file_in_toa5_is_not_signed() {
    let file = |station: &str, minute: u8| {
        format!("TOA5,{station},CR1000\nTIMESTAMP,h\nTS,m\n,Smp\n2027-01-15 07:{minute}:00,{minute}\n")
    };
    let outcome =
        read_each("format = 'toa5'\ntime.zone = 'UTC'\nlevel.from = 'h'", &[file("A", 10), file("B", 20)]);
    assert_eq!(outcome.values(), "level=10", "the second is signed");
}

#[test]
#[should_panic(expected = "is signed")]
fn known_issue_a_second_station_that_only_a_documents_head_names_is_not_signed() {
    let documents = "{\"site\":1,\"d\":[{@,\"h\":1}]}\n{\"site\":2,\"d\":[{\"t\":1799999000,\"h\":2}]}";
    assert_eq!(
        json("rows = '$.d[*]'\nseries = 'site'", documents).values(),
        "level=1",
        "the second is signed"
    );
}

#[test]
#[should_panic(expected = "is signed")]
fn known_issue_a_unit_in_the_prose_of_a_tables_comment_counts() {
    assert_eq!(read(KEYS, "# h: Gage height, feet\nt,h\n1800000000,5\n").values(), "", "it is signed");
}

#[test]
#[should_panic(expected = "in silence")]
fn known_issue_totals_from_a_clock_that_went_back_to_before_a_reset_are_named() {
    let rows = "0=5 10=40 20=0 500=0 560=0 1=5 11=20";
    let (_, said) = dated("rain = { counter = true, resets = 'restart' }", rows);
    assert!(!said.is_empty(), "they are passed over in silence");
}

#[test]
#[should_panic(expected = "twice")]
fn known_issue_an_amount_that_is_sent_again_half_a_period_late_counts_once() {
    assert_eq!(dated(AMOUNTS, "0=1 10=7 15=7 20=1").0.matches('7').count(), 1, "it counts twice");
}

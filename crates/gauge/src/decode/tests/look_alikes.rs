//! Rows that look like this gauge's measurements and are none, and the honest rows that look like those.

use super::periods::{AMOUNTS, dated};
use super::*;

pub(super) const KEYS: &str = "time.from = 't'\nlevel.from = 'h'\n";

pub(super) fn json(keys: &str, lines: &str) -> Outcome {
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
    let row = r#"{@,"h":5,"description":"Flood stage is 12 ft","title":"Mast, ft"}"#;
    json("", row).is(&[], &["`remarks`"]);
    json("remarks = 'title'", row).is(&["level=5"], &[]);
    let keys = "only.is = 'row'\n";
    for head in [r#"{"unit":"ft"}"#, r#"{"units":{"x":"m","h":"ft"},"version":1}"#] {
        let lines = format!("{head}\n{}", r#"{@,"is":"row","h":5}"#);
        json(keys, &lines).is(&[], &["level.unit = \"ft\""]);
        json(&format!("{keys}level.unit = 'ft'"), &lines).is(&["level=1.524"], &[]);
    }
    json(keys, "{@,\"snow\":3,\"unit\":\"cm\"}\n{@,\"is\":\"row\",\"h\":5}").is(&["level=5"], &[]);
}

/// Of messages that are each a filter, a topic and a payload.
pub(super) fn listen(declaration: &str, messages: &[(&str, &str, &str)]) -> Outcome {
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
fn a_wildcard_does_not_merge_two_stations() {
    let messages =
        [("#", "a/level", "1"), ("#", "b/level", "9"), ("#", "a/battery", "3"), ("b/#", "b/level", "8")];
    listen("", &messages).is(&["level=1", "battery=3", "level=8"], &["`b/level` may be another station's"]);
    let totals = [("+", "a", "10"), ("+", "b", "90"), ("+", "a", "11")];
    assert_eq!(listen("columns = 'rain'\nrain.counter = true", &totals).values(), "rain=1");
    let keys = "format = 'json'\ntime.format = 'arrival'\nlevel.from = 'h'\nseries = 'id'";
    let relayed = [("+/up", "north/up", r#"{"id":1,"h":1}"#), ("+/up", "south/up", r#"{"id":1,"h":2}"#)];
    listen(keys, &relayed).is(&["level=1"], &["`south/up` may be another station's"]);
    listen(&format!("{keys}\nstation = ['north/up', 'south/up']"), &relayed).is(&["level=1", "level=2"], &[]);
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
    assert_eq!(daily("340=10 350=30 360=0 361=30 370=0 380=1"), "20 gap 0 gap 0 1");
    assert_eq!(daily("340=0 350=1 360=0 370=1 380=2"), "1 gap 0 gap 2");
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
    assert_eq!(dated(AMOUNTS, "0=1 10=7 16=7 20=0 30=1").0, "1 7 gap 0 1");
    assert_eq!(dated(AMOUNTS, "0=1 10=7 19=7 20=0 30=1").0, "1 7 7 gap 1");
}

#[test]
fn a_row_that_says_it_is_not_valid_is_not_signed() {
    for mark in
        [r#""valid":false"#, r#""isValid":0"#, r#""ok":"no""#, r#""invalid":true"#, r#""quality":"Bad""#]
    {
        json("", &format!("{{@,\"h\":1}}\n{{@,\"h\":2,{mark}}}")).is(&["level=1"], &["`unless`"]);
    }
    json("", r#"{@,"h":1,"valid":true,"invalid":0,"battery_ok":0,"error":0.1,"gps_quality":"bad"}"#)
        .is(&["level=1"], &[]);
    json("unless.valid = false", r#"{@,"h":1,"valid":false}"#).is(&[], &[]);
    read(KEYS, "t,h,Valid,test\n1800000000,1,1,0\n1800000000,2,0,0\n").is(&["level=1"], &["`column 3`"]);
    read(KEYS, "t,h,modem_status,status\n1800000000,1,error,ok\n1800000000,2,ok,error\n")
        .is(&["level=1"], &["`column 4`"]);
    let document = r#"{"valid":false,"d":[{@,"h":1}]}"#;
    json("rows = '$.d[*]'", document).is(&[], &["marked as"]);
    json("rows = '$.d[*]'\nunless.valid = false", document).is(&[], &[]);
}

/// One agency's `E` is an error, and another's is excellent.
#[test]
fn a_code_means_nothing_until_it_is_declared() {
    let table = "t,h,q\n1800000000,1,A\n1800000000,2,E\n";
    read(KEYS, table).is(&["level=1", "level=2"], &[]);
    read(&format!("{KEYS}unless.q = 'E'"), table).is(&["level=1"], &[]);
}

#[test]
fn a_unit_in_the_prose_of_a_tables_comment_counts() {
    let table = |comment: &str| format!("{comment}\nt,h\n1800000000,5\n");
    for comment in [
        "# h: Gage height, feet",
        "#    1002  00065     Gage height, feet",
        "# All water levels are given in feet above the datum.",
        "# h = Wasserstand [ft]",
        "Stage at the weir (feet)",
    ] {
        read(KEYS, table(comment)).is(&[], &["level.unit = \"ft\""]);
        read(&format!("{KEYS}level.unit = 'ft'"), table(comment)).is(&["level=1.524"], &[]);
        read(&format!("{KEYS}level.scale = 1"), table(comment)).is(&["level=5"], &[]);
    }
    for comment in [
        "# The stage of a flood is 12 ft",
        "# Level meter 7, at the foot of the weir, in the shade",
        "# Discharge, cubic feet per second",
        "# Rise of the stage, in feet per hour",
        "# Water level, in meters\n# Gage height, feet",
        "# Gage height, feet\n# Water level, in meters",
    ] {
        read(KEYS, table(comment)).is(&["level=5"], &[]);
    }
}

#[test]
fn an_amount_that_is_sent_again_half_a_period_late_counts_once() {
    for (rows, expected) in [
        ("0=1 10=7 15=7 20=1", "1 7 gap 1"),
        ("0=1 10=7 18=7 20=2 30=3", "1 7 gap 2 3"),
        ("0=1 10=7 20=2 26=7 30=3", "1 7 2 gap 3"),
        ("0=1 10=7 15=7 20=1 0=1 10=7 15=7 20=1 30=2", "1 7 gap 1 2"),
        // Steady rain, of which some rows are late.
        ("0=2 14=2 20=2 31=2 40=2 53=2 60=2", "2 2 2 2 2 2 2"),
        ("0=1 10=7 16=3 26=0 31=0", "1 7 3 0 0"),
    ] {
        assert_eq!(dated(AMOUNTS, rows).0, expected, "{rows}");
    }
}

/// Without a number it is steady rain, and to skip that would hide a flood.
#[test]
fn an_amount_that_comes_again_just_when_the_next_is_due_is_known_only_by_its_frame() {
    assert_eq!(dated(AMOUNTS, "0=1 10=7 20=7").0, "1 7 7");
    let rain = |keys: &str, rows: &str| {
        let declaration = format!("{keys}\nframe = 2\nrain = {{ from = 3, period = '10m' }}");
        read(&declaration, rows.replace(' ', "\n").replace('@', "179999") + "\n").rain.join(" ")
    };
    assert_eq!(rain("time.from = 1", "@0000,1,7 @0600,1,7 @1200,3,7 @1800,1,2"), "7 7 2");
    assert_eq!(rain("time.format = 'arrival'", "x,1,7 x,1,7 x,2,7"), "7 7");
    // The spool knows a row that is read again.
    assert_eq!(rain("time.from = 1", "@0000,1,7 @0600,1,7 @0000,1,7 @0600,1,7"), "7 7");
}

#[test]
fn a_unit_counts_in_prose_that_names_no_column_and_is_not_english() {
    let with =
        |keys: &str, comment: &str| read(&format!("{KEYS}{keys}"), format!("{comment}\nt,h\n1800000000,5\n"));
    for comment in [
        "# Wasserstand am Wehr in ft",
        "# Hauteur d'eau en ft au pont",
        "# Einheit:ft",
        "# Stage 15min ft",
        "Pegel/ft",
        "# 水位单位ft",
        "# Уровень воды, ft",
        "# Alle Werte in 0.01 ft",
        "# Wasserstand in ft\n# Lage in m",
        "# Elevation unit: m\n# Wasserstand in ft",
    ] {
        let outcome = with("", comment);
        outcome.is(&[], &["level.unit = \"ft\""]);
        assert!(outcome.kept.contains("1800000000,5"));
        with("level.unit = 'cm'", comment).is(&[], &["the input has it in"]);
    }
    with("level.unit = 'ft'", "# Wasserstand in ft\n# Lage in m").is(&["level=1.524"], &[]);
    with("level.unit = 'cm'", "# Lage: 212 m\n# Zeit: JJJJ-MM-TT hh:mm").is(&["level=0.05"], &[]);
    // Nothing shows that these speak of something else.
    for (comment, start) in [("# Precipitation, total, inches", "Precip"), ("# Schnee in cm", "# Schnee")] {
        with("", comment).is(&[], &["`remarks`"]);
        with(&format!("remarks = '{start}'"), comment).is(&["level=5"], &[]);
    }
    let both = "# Alles in mm\nlevel,rain\n425,2\n";
    read("", both).is(&["rain=2"], &["in `mm`"]);
    read("level.unit = 'cm'", both).is(&["level=4.25 rain=2"], &[]);
    json("rows = '$.d[*]'", r#"{"Beschreibung":"Wasserstand in ft am Wehr","d":[{@,"h":5}]}"#)
        .is(&[], &["in `ft`"]);
}

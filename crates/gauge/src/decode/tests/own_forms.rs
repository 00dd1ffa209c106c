//! What is read with no declaration, or with `--columns` alone.

use super::*;

const T: &str = "1800000000";

#[test]
fn rows_follow_the_last_header_unless_they_name_their_cells() {
    let input = "1.250\r\n# a comment\n\n\u{feff}Time, -, level, rain\n\"2027-01-15T09:00:00.5+01:00\",\"a, b\",-0.4,NAN\r\
                 1700000000.25,,,0.2\nbattery=12.6, time=1700000005\nflow\n1\n2\n";
    let rows = [
        "level=1.250",
        "2027-01-15T08:00:00.5Z level=-0.4",
        "2023-11-14T22:13:20.25Z rain=0.2",
        "2023-11-14T22:13:25Z battery=12.6",
        "flow=1",
        "flow=2",
    ];
    read("", input).is(&rows, &[]);
}

#[test]
fn a_table_is_the_same_however_a_spreadsheet_saves_it() {
    for saved in [
        "time;level;rain\n@;1,25;0,2\n",
        "time;level;rain\n@;1.25;0.2\n",
        "sep=;\r\ntime;level;rain;;\r\n;;;;\r\n@;1,25;0,2;;\r\n",
        "time\tlevel\train\tflow\n@\t1.25\t0.2\t\n",
        "\"Time\", \"Level (m)\", \"RAIN [mm]\"\n\"@\", \"1.25\", \"0.2\"\n",
        "time,level,rain\nUTC,metres,mm\n@,1.25,0.2,\n",
        "time|level|rain\n@|1.25\u{a0}|0.2\n",
    ] {
        read("", saved.replace('@', T)).is(&["level=1.25 rain=0.2"], &[]);
    }
}

#[test]
fn a_mark_that_may_group_thousands_is_not_taken_for_a_decimal_one() {
    read("", "-;flow\nx;2,5\nx;1.234\n").is(&["flow=2.5"], &["`decimal`"]);
    read("", "-\tflow\nx\t1,234\n").is(&[], &["`decimal`"]);
    read("", "-,flow\nx,\"1,234\"\n").is(&[], &["`decimal`"]);
    read("", "1,25\n").is(&[], &["2 cells, for 1 columns"]);
    read("columns = 'level,rain'", "1,5;0\n").is(&[], &["`separator`"]);
}

#[test]
fn a_header_outlasts_its_input_but_not_other_columns() {
    read_each("", &["rain\n0.2\n", "4.2\n"]).is(&["rain=0.2", "rain=4.2"], &[]);
    let mut decoder = Decoder::new(Declaration::default(), &[]);
    decoder.decode(Record::line(b"rain\n", NOW_MS));
    let mut decoder = Decoder::new("columns = 'flow'".parse().unwrap(), &decoder.state());
    assert_eq!(
        decoder.decode(Record::line(b"1\n", NOW_MS)).rows[0].sample.measurements[0].to_string(),
        "flow=1"
    );
}

#[test]
fn the_header_in_a_bookmark_of_the_first_release_is_taken_over() {
    for (cells, rows, reasons) in
        [(r#"["Ignored",{"Value":2}]"#, &["rain=3"][..], &[][..]), ("[]", &[], &["not understood"])]
    {
        let (mut decoder, mut outcome) = (Decoder::new(Declaration::default(), &[]), Outcome::default());
        decoder.adopt(format!(r#"{{"cells":{cells},"basis":"Input"}}"#).parse().unwrap());
        outcome.add(decoder.decode(Record::line(b"7,3\n", NOW_MS)));
        outcome.is(rows, reasons);
    }
}

#[test]
fn a_bad_row_costs_no_other() {
    let bad: [&[u8]; 11] = [
        b"1800000000,high,dry",
        b"1800000000,1.31",
        b"1800000000,Rain",
        b"1800000000,Rain,dry",
        b"1800000000,1.31,dry,Rain",
        b"1800000000,NAN,dry",
        b",,Rain",
        b"ERR,ERR,Rain",
        b"1800000000,1.\xff1,dry",
        b"Logger restarted",
        b"{\"level\":1",
    ];
    for row in bad {
        let text = [b"time,level,-\n1800000000,1.25,Rain\n", row, b"\n1800000000,1.90,5 \xb0C\n"].concat();
        read("", text).is(&["level=1.25", "level=1.90"], &[""]);
    }
    for word in
        ["ERR", "nonsense", "battery low", "-", "M", "Raining", "[INFO] 12", "[12] 3", "Battery:12.6V"]
    {
        read("columns = 'level'", format!("1.25\n{word}\n1.90\n")).is(&["level=1.25", "level=1.90"], &[""]);
    }
}

#[test]
fn no_unknown_line_changes_declared_columns() {
    for line in ["Mill Lane", "Weir v1.2", "Looking for a card...", "Niederschlag", "BATT", "ERR"] {
        let outcome = read("columns = 'level'", format!("{line}\n1.25\n{line}\n1.31\n"));
        assert_eq!(outcome.values(), "level=1.25 level=1.31", "{line}");
    }
    let input =
        format!("Stamp,Stage\n{T},1.25\nLogger restarted, please wait\n{T},1.31\nStamp,Stage\n{T},1.4\n");
    read("columns = 'time,level'", input).is(&["level=1.25", "level=1.31", "level=1.4"], &["words where"]);
}

#[test]
fn a_loggers_own_header_over_declared_columns_is_no_fault() {
    for header in ["Time,No,Level (m)", "time,record,level", "Stamp,Rain,Water_Level_Avg", "Zeit,Nr.,Pegel"] {
        read("columns = 'time,-,level'", format!("{header}\n{T},7,1.25\n")).is(&["level=1.25"], &[]);
    }
    read("columns = 'time,level'", format!("timestamp;value\n{T};1,25\n")).is(&["level=1.25"], &[]);
}

#[test]
fn with_nothing_declared_the_rows_under_an_unknown_header_are_not_signed() {
    for (text, expected) in [
        ("Niederschlag\n12\n", ""),
        ("precipitation\n12\nrain\n13\n", "rain=13"),
        ("1.25\nRain (mm)\n12\n", "level=1.25 rain=12"),
        ("1.25\nSnow depth (cm)\n12\n", "level=1.25"),
        ("level,rain\nrain,levle\n1,2\n", ""),
        ("time,level\n@,1.25\nstamp,precipitation\n@,12\nlevel=1.31\n", "level=1.25 level=1.31"),
        ("time,level,-\n@,1.25,x\ntime,depth,2\n@,12,x\n", "level=1.25"),
        ("time,station,level\n@,weir,1\n", ""),
        ("[\n1.25,,\n2\n]\n", ""),
    ] {
        assert_eq!(read("", text.replace('@', T)).values(), expected, "{text}");
    }
    read_each("", &["1.25\n", "Niederschlag\n12\n"])
        .is(&["level=1.25"], &["taken for a header", "--columns"]);
}

#[test]
fn a_header_that_contradicts_the_columns_is_not_passed_over() {
    for (kind, name) in [
        ("level", "Rainfall"),
        ("level", "Stage (ft)"),
        ("level", "level_mm"),
        ("level", "Pressure[cm]"),
        ("level", "Level/cm"),
        ("level", "cm"),
        ("level", "StageFt"),
        ("level", "Stage (ft),Flag"),
        ("level", "Stage\n[UTC],[cm]"),
        ("level", "Level (0.01 m)"),
        ("level", "\"Abs Pres, kPa (S/N: 1)\""),
        ("temperature", "\"Temp, °F (S/N: 1)\""),
        ("battery", "Battery (%)"),
        ("flow", "Flow (m3/min)"),
        ("flow", "Flow_l_s"),
        ("flow", "Flow_m3"),
    ] {
        let outcome = read(&format!("columns = 'time,{kind}'"), format!("Stamp,{name}\n{T},12\n"));
        assert!(outcome.rows.is_empty() && !outcome.reasons.is_empty(), "{name}: {outcome:?}");
    }
    for (kind, name) in [("flow", "Flow_m3_s_Min"), ("battery", "RainGauge_Batt"), ("level", "Pegel in m")] {
        read(&format!("columns = 'time,{kind}'"), format!("Stamp,{name}\n{T},12\n"))
            .is(&[&format!("{kind}=12")], &[]);
    }
}

#[test]
fn a_contradicting_unit_costs_its_own_column_alone() {
    let input = format!("time,level,rain\nUTC,cm,mm\n{T},143.5,0.2\n");
    read("", &input).is(&["rain=0.2"], &["level.unit = \"cm\""]);
    read("level.unit = 'cm'", &input).is(&["level=1.435 rain=0.2"], &[]);
    read("level.unit = 'ft'", &input).is(&["rain=0.2"], &["not ft"]);
}

#[test]
fn bad_input_says_what_is_wrong() {
    let seventeen = Vec::from_iter((20..37).map(|code| format!("kind{code}=1"))).join(",");
    for (line, reason) in [
        ("1,2", "2 cells, for 1 columns"),
        ("time,station,level", "`station` is not a kind"),
        ("1x", "`1x` is not a decimal"),
        ("NaN", "not 0"),
        ("\"1.2", "not closed"),
        (&seventeen, "not 17"),
        ("level=1,time=1800000000000", "not a time"),
        ("level=1,time=2027-01-15 08:00:00", "`time.zone`"),
        ("\u{0}1\0.\u{0}2\0", "UTF-16"),
        (r#"{"level":125,"unit":"cm"}"#, "`unit` is not a kind"),
        ("[]", "no rows"),
        (r#"[{"bver":99,"n":"level","v":1}]"#, "its version is 99"),
        (r#"[{"n":"level","u":"cm","v":125}]"#, "in `cm`, not m"),
        (r#"[{"n":"level","vs":"1.5"}]"#, "not a decimal"),
        (r#"[{"n":"rain","s":5}]"#, "needs `counter`"),
        (r#"[{"n":"level","v":1,"ct_":1}]"#, "`ct_` cannot be signed"),
        (r#"[{"n":"level","v":1e300}]"#, "in range"),
        (r#"[{"n":"level","v":1,"t":-1e300}]"#, "not a time"),
    ] {
        read("", format!("{line}\n")).is(&[], &[reason]);
    }
}

#[test]
fn a_row_is_kept_for_replay_only_if_nothing_of_it_was_signed() {
    let outcome = read("", "level,rain\n-9999,0.2\n1,2,3\n");
    let [partial, whole] = Vec::from_iter(outcome.kept.lines())[..] else { panic!("{outcome:?}") };
    assert!(partial.starts_with("# 2027-01-15T08:00:00.000Z its level") && partial.ends_with(": -9999,0.2"));
    read("columns = 'time,level,rain,flow'", format!("{partial}\n{whole}\n"))
        .is(&["level=1 rain=2 flow=3"], &[]);
    read("columns = 'time,time,level'", format!("{T},1700000000,1\n"))
        .is(&["2023-11-14T22:13:20Z level=1"], &[]);
}

#[test]
fn json_in_the_kinds_own_names_needs_no_declaration() {
    let input = "{\"time\":1700000000,\"level\":1.25,\"rain\":null}\n[\n {\"level\": -1.5e0},\n {\"Level\": \"2\"}\n]";
    read("", input).is(&["2023-11-14T22:13:20Z level=1.25", "level=-1.5", "level=2"], &[]);
    read("columns = 'level'", r#"{"level":1,"rssi":-70}{"level":2}"#).is(&["level=1", "level=2"], &[]);
    read("columns = 'time,level'", r#"{"level":1,"stamp":5}"#).is(&[], &["time is missing"]);
}

#[test]
fn under_a_wildcard_a_bare_number_is_what_its_topic_says() {
    let messages =
        [("w/level", "1.42"), ("w/battery", "12.6"), ("w/rssi", "-71"), ("w/x", "rain\n2"), ("w/x", "3")];
    receive("", false, &messages).is(&["level=1.42", "battery=12.6", "rain=2"], &["its topic", "its topic"]);
    receive("columns = 'level'", false, &[("w/7", "1"), ("w/rain", "2")]).is(&["level=1", "rain=2"], &[]);
}

#[test]
fn a_retained_message_without_a_time_is_not_signed_again() {
    let messages = [("rain", "5"), ("level", "5"), ("rain", "5"), ("rain", "6"), ("rain", "5")];
    receive("", true, &messages).is(&["rain=5", "level=5", "rain=6", "rain=5"], &["put the time in"]);
    assert_eq!(receive("", false, &messages).rows.len(), 5);
}

#[test]
fn a_first_line_is_doubted_only_if_it_could_be_the_end_of_another() {
    for (declaration, line, is_doubted) in [
        ("", "250", true),
        ("", "level=1.25", false),
        ("columns = 'level,rain'", ",0.2", true),
        ("columns = 'time,level'", "800000000,1.25", true),
        ("columns = 'time,level'", "1800000000,1.25", false),
        ("columns = 'time,level'", "2027-01-15T08:00:00Z,1.25", false),
        ("columns = 'time,level'", "3/11/2026 08:00,1.25", true),
        ("columns = '-,level'", "7,1.25", false),
        ("format = 'sdi12'\nlevel.from = 1", "0+8.4", true),
        ("format = 'labelled'\nrain.from = 'Acc'", "Acc 77.2 mm", true),
    ] {
        let decoder = Decoder::new(declaration.parse().unwrap(), &[]);
        assert_eq!(decoder.may_misread_tail(format!("{line}\n").as_bytes()), is_doubted, "{line}");
    }
}

#[test]
fn a_record_over_its_limit_is_refused_before_it_ends() {
    let decoder = Decoder::new(Declaration::default(), &[]);
    let line = [b"1".repeat(LINE_BYTES_MAX), b"\n".into()].concat();
    assert_eq!(decoder.frame(&line, false), Frame::Record(line.len()));
    assert_eq!(decoder.frame(&line[..LINE_BYTES_MAX], true), Frame::Incomplete);
    assert_eq!(decoder.frame(&b"1".repeat(LINE_BYTES_MAX + 1), false), Frame::TooLong);
    let document = [b"[".into(), b" ".repeat(RECORD_BYTES_MAX)].concat();
    assert_eq!(decoder.frame(&document[..RECORD_BYTES_MAX], false), Frame::Incomplete);
    assert_eq!(decoder.frame(&document, false), Frame::DocumentTooLong);
}

#[test]
fn a_broken_document_is_refused_once_with_its_fault_and_a_cut_line_costs_no_other() {
    read("", "{\"a\":\n".repeat(100) + "Nix}\n{\"level\":1}\n").is(&["level=1"], &["at line 101 column 1"]);
    read("", "{\"level\":\n{\"level\":1}\n{\"level\":2}\n").is(&["level=1", "level=2"], &["not JSON"]);
}

#[test]
fn a_spreadsheets_error_in_the_first_cell_does_not_make_its_row_a_comment() {
    for error in ["#N/A", "#DIV/0!", "#VALUE!", "#NAME?", "#WERT!"] {
        read("", format!("level,rain\n#NOTE,1\n#STOP!\n{error},0.2\n")).is(&["rain=0.2"], &["its level"]);
    }
}

#[test]
fn no_part_of_a_broken_document_passes_for_a_row() {
    let head = "{\n\"unit\": \"ft\",\n\"forecast\": [\n{\"level\": Nix},\n";
    read("", format!("{head}{{\"level\": 2}}\n]\n}}\n{{\"level\":1}}\n"))
        .is(&["level=1"], &["at line 4", "broken document"]);
    let numbers = "{\"t\": [\n1,\n2,\nNix,\n4\n]}\n";
    assert_eq!(read("", format!("{numbers}{{\"level\":1}}\n")).values(), "level=1");
    // One that is broken off costs no later document.
    assert_eq!(read("", format!("{head}{{\"level\": 2}}\n{{\"level\":1}}\n")).values(), "level=1");
}

#[test]
fn a_loggers_word_shuts_out_no_flood() {
    for input in ["1 1 1 ERR 1.25 2.37", "1.25 1.25 1.25 ERR 2.5 4"] {
        assert_eq!(read("", input.replace(' ', "\n") + "\n").rows.len(), 5, "{input}");
    }
}

#[test]
fn rows_under_an_unknown_header_of_one_word_are_not_read_by_the_old_one() {
    let input = "1.25\nNiederschlag\n12\nlevel\n1.3\n";
    read("", input).is(&["level=1.25", "level=1.3"], &["taken for a header", "--columns"]);
    read("", "level,-\n1.25,x\nRegen,Regen\n12,x\n")
        .is(&["level=1.25"], &["taken for a header", "--columns"]);
    for known in ["ignore = 'Boot'", "missing = 'Boot'"] {
        read(known, "1.25\nBoot\n1.3\n").is(&["level=1.25", "level=1.3"], &[]);
    }
}

#[test]
fn no_part_of_a_broken_document_that_begins_like_its_rows_passes_for_one() {
    for document in [
        r#"{"level": Nix, "unit": "ft", "rows": [|{"level": 2}|]}"#,
        r#"{"level": 3, "unit": "ft", "rows": [|{"level": Nix},|{"level": 2}|]}"#,
        r#"{"level": 3, "unit": "ft", "rows": [{"level": 4},|{"level": 2}|,Nix]}"#,
        r#"{"level": Nix, "unit": "ft", "last":|{"level": 2}|}"#,
    ] {
        let input = document.replace('|', "\n") + "\n{\"level\": 1}\n";
        assert_eq!(read("", input).values(), "level=1", "{document}");
    }
}

#[test]
fn no_part_of_a_document_that_breaks_in_its_first_lines_passes_for_a_row() {
    for head in [
        "{\"unit\": \"ft\", \"rows\": [\nNix,\n",
        "{\"unit\": \"ft\", \"datum\": Nix, \"rows\": [\n",
        "{\n  \"datum\": Nix,\n  \"unit\": \"ft\",\n  \"rows\": [\n  ",
        "{\r\n\"unit\": \"ft\",\r\n\"rows\": [Nix,\r\n",
    ] {
        let input = format!("{head}{{\"level\": 2}}\n]}}\n{{\"level\": 1}}\n");
        assert_eq!(read("", input).values(), "level=1", "{head}");
    }
}

#[test]
fn a_json_line_that_is_cut_anywhere_costs_no_other() {
    for line in [r#"{"level": 1, "battery": 12}"#, r#"[{"n":"level","v":1},{"n":"battery","v":12}]"#] {
        for (cut, end) in (1..line.len()).flat_map(|at| [(&line[..at], "\n"), (&line[..at], "\r\n")]) {
            let input = [cut, line, line, ""].join(end);
            assert_eq!(read("", input).values().matches("level=1").count(), 2, "{cut}");
        }
    }
    assert_eq!(read("", "level,\n1.1,\n[.2,\n1.3,\n1.4,\n").values(), "level=1.1 level=1.3 level=1.4");
}

#[test]
fn a_row_with_two_units_of_one_name_is_set_aside() {
    read("columns = 'level'", r#"{"level":4,"unit":"ft","unit":"m"}"#).is(&[], &["`unit` twice"]);
}

#[test]
fn a_pressure_is_no_level() {
    for unit in ["inHg", "mmHg", "dbar", "atm", "Torr", "MPa"] {
        read("format = 'labelled'\nlevel.from = 'Level'", format!("Level 29.9 {unit}\n")).is(&[], &[unit]);
    }
}

#[test]
fn a_named_row_that_is_cut_anywhere_lends_nothing_to_the_next() {
    for form in ["time=T,level=L,rain=R", "level=L,rain=R,time=T"] {
        let row = |time, level, rain| form.replace('T', time).replace('L', level).replace('R', rain);
        let (first, second) = (row("1799990000", "1.20", "0.2"), row("1799990900", "4.50", "7"));
        // Behind a comma, a time alone passes for a skipped row's, and lends nothing.
        let is_plain = |part: &str| !part.ends_with(',') || part.contains("level");
        for cut in (1..=first.len()).filter(|&cut| is_plain(&first[..cut])) {
            let outcome = read("", format!("rain=1\n{}{second}\n", &first[..cut]));
            assert_eq!(outcome.rain, ["1", "gap"], "{}", &first[..cut]);
            outcome.is(&["rain=1"], &[""]);
        }
    }
}

#[test]
fn a_named_row_that_is_cut_just_behind_a_comma_lends_nothing_to_the_next() {
    read("", ["level=1.20,", "level=4.50,rain=7\n"].concat()).is(&[], &["run together"]);
    read("", ["level=1.20,time=1799990000,", "rain=7,time=1799990900\n"].concat()).is(&[], &["run together"]);
}

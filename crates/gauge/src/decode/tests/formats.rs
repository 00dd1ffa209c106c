use super::*;

const BY_NAME: &str = "time.from = 'When'\nlevel.from = 'Stage'\nrain.from = 'Tips'";

#[test]
fn named_columns_are_found_wherever_each_header_has_them() {
    let first = "Weir 7\nStage\nWhen,Stage (m),Note,Tips\n1800000000,1,x,2\n";
    let second = "Weir 7\nTIPS;When;Stage\n3,5;1800000000;4\nWhen;Stage;Tips\n1800000000;5;6\n";
    read_each(BY_NAME, &[first, second]).is(&["level=1 rain=2", "level=4 rain=3.5", "level=5 rain=6"], &[]);
}

#[test]
fn a_header_that_lacks_a_name_is_reported() {
    read(BY_NAME, "When,Stage\n1800000000,1\n").is(&["level=1"], &["no column `Tips`"]);
    read(BY_NAME, "When,Stage,Tips,Tips\n1800000000,1,2,3\n").is(&["level=1"], &["more than one"]);
    read(BY_NAME, "Date,Stage,Tips\n1800000000,1,2\n").is(&[], &["no column `When`", "no header"]);
    let other = "A,B,C\n1800000000,3,4\n";
    read_each(BY_NAME, &["When,Stage,Tips\n1800000000,1,2\n", other]).is(&["level=1 rain=2"], &["no header"]);
    read(BY_NAME, format!("When,Stage,Tips\n1800000000,1,2\n{other}"))
        .is(&["level=1 rain=2"], &["no header"; 2]);
}

#[test]
fn skipped_lines_are_counted_anew_in_each_input() {
    let declaration = "skip_lines = 3\nignore = 'END'\ncolumns = 'level'";
    read_each(declaration, &["7\r\n\r\n[8]\r\n1\r\nEND 9\r\n", "7\n8\n9\n2\n"])
        .is(&["level=1", "level=2"], &[]);
}

#[test]
fn any_separator_decimal_mark_and_encoding_can_be_declared() {
    read("separator = ' '\ncolumns = 'level,-,rain'", "  1.5 \t \"a b\"   2\n")
        .is(&["level=1.5 rain=2"], &[]);
    read("decimal = ','", "1,234\n1.234\n").is(&["level=1.234"], &["`decimal`"]);
    let declare = |encoding| format!("encoding = '{encoding}'\ntime.format = 'arrival'\nlevel.from = 'Höhe'");
    read(&declare("latin1"), b"H\xf6he\n1\n").is(&["level=1"], &[]);
    let units = || "\u{feff}Höhe\t上\r\n1\tx\r\n".encode_utf16();
    read(&declare("utf-16le"), Vec::from_iter(units().flat_map(u16::to_le_bytes))).is(&["level=1"], &[]);
    read(&declare("utf-16be"), Vec::from_iter(units().flat_map(u16::to_be_bytes))).is(&["level=1"], &[]);
}

#[test]
fn the_units_of_toa5_are_checked() {
    let input = "\"TOA5\",\"Weir\",\"CR300\",\"1\",\"Std.10\"\n\"TIMESTAMP\",\"H\",\"P\"\n\"TS\",\"feet\",\"mm\"\n\
                 \"\",\"Avg\",\"Tot\"\n\"2027-01-15 09:00:00\",10,2\n";
    let declaration = "format = 'toa5'\ntime.zone = '+01:00'\nrain.from = 'P'\nlevel.from = 'H'";
    read(declaration, input).is(&["rain=2"], &["`feet`"]);
    read(&format!("{declaration}\nlevel.unit = 'ft'"), input.repeat(2)).is(&["level=3.048 rain=2"; 2], &[]);
    read("columns = 'time,level,rain'\ntime.zone = '+01:00'", input).is(&["rain=2"], &["`feet`"]);
}

#[test]
fn each_value_may_come_from_a_series_or_topic_of_its_own() {
    let declaration = "time.format = 'arrival'\nonly.1 = 44\nlevel = { from = 3, only.2 = 'H' }\nflow = { from = 3, only.2 = ['Q', 'q'] }";
    read(declaration, "00044,H,1\n45,H,2\n44,T,x\n44,q,4\n").is(&["level=1", "flow=4"], &[]);
    let declaration =
        "level = { topic = '+/depth', unit = 'cm' }\nrain = { topic = 'a/total', counter = true }";
    let messages =
        [("a/id", "7"), ("a/model", "Oil, v2"), ("a/depth", "50"), ("a/total", "94.4"), ("a/total", "95")];
    receive(declaration, false, &messages).is(&["level=0.5", "rain=0.6"], &[]);
    receive(declaration, false, &[("a/depth", "ERR")]).is(&[], &["`ERR`"]);
}

#[test]
fn json_rows_are_taken_oldest_first_and_a_bad_one_costs_no_other() {
    let declaration =
        "format = 'json'\nrows = '$.data[*]'\ntime.from = 1\nrain = { from = '$[1].sum', counter = true }";
    let input =
        r#"{"data":[[1800000000,{"sum":7}],[null,{"sum":6}],[1799999500,{}],[1799999000,{"sum":"5"}]]}"#;
    read(declaration, input).is(&["rain=2"], &["time is missing", "none of the gauge's values"]);
    read(declaration, r#"{"error":503}"#).is(&[], &["no rows"]);
    read("format = 'json'\ntime.format = 'arrival'\nlevel.from = '$..v'", r#"{"a":{"v":1},"b":{"v":2}}"#)
        .is(&[], &["several"]);
}

#[test]
fn a_senml_pack_gives_a_row_for_each_moment_oldest_first() {
    let absolute = r#"[{"bn":"urn:dev:ow:10e2073a:","bt":1.7e9,"bu":"m"}, {"n":"level","v":1.25,"t":2},
        {"n":"rain","u":"mm","v":0.2,"t":2,"note":[1]}, {"bv":0.1,"n":"level","v":0.2}]"#;
    read("", absolute)
        .is(&["2023-11-14T22:13:20Z level=0.300000000", "2023-11-14T22:13:22Z level=1.25 rain=0.2"], &[]);
    read("", r#"[{"n":"weir/flow","v":1200,"t":-1.5}]"#).is(&["2027-01-15T07:59:58.5Z flow=1200"], &[]);
    read("", r#"[{"n":"rain","u":"m","v":0.0002}]"#).is(&["rain=0.2"], &[]);
}

#[test]
fn a_bad_senml_record_costs_no_other() {
    let pack = r#"[{"n":"level","v":1},{"n":"rssi","v":-120},{"n":"firmware","vs":"2.1"},{"n":"rain","v":2,"t":-1e300}]"#;
    read("", pack).is(&["level=1"], &["`rssi`", "`firmware`", "not a time"]);
    read("format = 'senml'\nlevel.from = 'level'", pack).is(&["level=1"], &[]);
}

#[test]
fn two_instruments_in_one_pack_are_not_signed_as_one() {
    let pack =
        r#"[{"bn":"tailwater/","n":"level","v":0.4},{"bn":"weir/","n":"level","v":4.2},{"n":"rain","v":1}]"#;
    read("", pack).is(&["rain=1"], &["two instruments"; 2]);
    read("format = 'senml'\nlevel.from = 'level'", pack).is(&[], &["two instruments"; 2]);
    read("format = 'senml'\nlevel.from = 'weir/level'", pack).is(&["level=4.2"], &[]);
}

#[test]
fn sdi12_values_keep_their_places_over_several_replies() {
    let declaration = "format = 'sdi12'\naddress = 0\nlevel.from = 1\nbattery.from = 3";
    let row = "level=1.372 battery=12";
    read(declaration, "00023\r\n0\r\n0+1.372-8.4\r\n1+7+7+7\r\n0+12\r\n").is(&[row], &[]);
    read(declaration, "0I!013ACME\n0C!000203\n0D0!0+1.372-8.4+12\n0M1!00013\n0D0!0+5+5+5\n").is(&[row], &[]);
    read(declaration, "0+1.372-8.4+12\n0+1.372-8.4+12\n").is(&[row; 2], &[]);
    // The first reply is lost, and then the last one comes twice.
    read(declaration, "00024\n0+12+1+1\n00023\n0+1.372-8.4+12\n0+1.372-8.4+12\n")
        .is(&[row], &["3 of its 4", "repeat"]);
    read(declaration, "0+1.372?8.4+12+3\n0+1\n").is(&[], &["not an SDI-12 reply", "fewer values"]);
}

/// The first reply is the standard's own example.
#[test]
fn an_sdi12_checksum_is_checked() {
    let input = "0+3.14OqZ\n0+3.15OqZ\n1+2\n";
    read("format = 'sdi12'\nlevel.from = 1", input).is(&["level=3.14"], &["checksum", "`address`"]);
}

#[test]
fn a_label_is_a_whole_word() {
    let rain = |label: &str, line: &str| {
        read(&format!("format = 'labelled'\nrain.from = '{label}'"), format!("{line}\n"))
    };
    for (label, line) in [
        ("Acc", "EventAcc 4.10 mm, Acc  0.30 mm, AccTotal 77.20 mm"),
        ("Rc", "0R3,Rc=0.30mm,Rd=10s"),
        ("Rain 1h", "Rain 1h: 0.30 Temp: 8"),
        ("R", "R0.30"),
        ("R", "R2=7;R=0.30"),
    ] {
        rain(label, line).is(&["rain=0.30"], &[]);
    }
    for (line, reason) in [
        ("Acc 0.01 in", "`in`"),
        ("Acc 1,25 mm", "`decimal`"),
        ("Acc 1 Acc 2", "twice"),
        ("Event", "none of"),
    ] {
        rain("Acc", line).is(&[], &[reason]);
    }
}

#[test]
fn a_dated_row_is_never_among_the_skipped_lines() {
    let inputs = ["Weir 7, 2\nstamp,h\n1800000000,1\n", "1800000000,2\n1800000000,ERR\n"];
    read_each("skip_lines = 2\ntime.from = 1\nlevel.from = 2", &inputs)
        .is(&["level=1", "level=2"], &["`ERR`"]);
}

#[test]
fn settings_above_a_header_are_passed_over_but_rows_are_not() {
    let input = "Offset: 0,00 cm\n  Range   =10.0 m\nSaved:,1/2/2026 08:00\nweir,2027-01-15 08:00,7,1\nWhen,Stage,Tips\n1800000000,1,2\n";
    read(BY_NAME, input).is(&["level=1 rain=2"], &["no header"]);
}

#[test]
fn a_series_is_found_whatever_its_blanks() {
    let input = "Mill\u{a0}Weir,1\nMill Weir\0,2\nMillWeir,3\n";
    read("only.1 = 'Mill Weir'\ntime.format = 'arrival'\nlevel.from = 2", input)
        .is(&["level=1", "level=2"], &[]);
}

#[test]
fn two_instruments_in_packs_of_their_own_are_not_signed_as_one() {
    let packs = [("weir", 4), ("tailwater", 1), ("weir", 5)]
        .map(|(name, level)| format!(r#"[{{"bn":"{name}/","n":"level","v":{level}}}]"#));
    read_each("", &packs).is(&["level=4", "level=5"], &["another instrument"]);
    read_each("format = 'senml'\nlevel.from = 'tailwater/level'", &packs).is(&["level=1"], &[]);
}

#[test]
fn what_a_power_cut_leaves_in_a_loggers_file_changes_no_row_and_costs_no_other() {
    let rows = "@,1.25\n@,1.@,1.27\n@,1.28\n@,1.29,E\n\0\0\0\0\0\0\0\0@,1.30\n".replace('@', "1800000000");
    read("time.from = 1\nlevel.from = 2", rows)
        .is(&["level=1.25", "level=1.28", "level=1.29", "level=1.30"], &["run together"]);
}

#[test]
fn a_name_in_its_own_case_comes_first() {
    read("time.from = 't'\ntemperature.from = 'T'\nlevel.from = 'höhe'", "t,T (C),HÖHE\n1800000000,8,1\n")
        .is(&["level=1 temperature=8"], &[]);
}

#[test]
fn a_header_and_its_units_may_be_comments_but_a_remark_is_no_header() {
    for header in ["#When,Stage,Tips", "# Stage is in metres\n# When,  Stage,  Tips\n#"] {
        read(BY_NAME, format!("{header}\n1800000000,1,2\n# Tips,Stage,When,and so on\n1800000000,3,4\n"))
            .is(&["level=1 rain=2", "level=3 rain=4"], &[]);
    }
    read(BY_NAME, "#,When,Stage,Tips\n7,1800000000,1,2\n").is(&["level=1 rain=2"], &[]);
    read(BY_NAME, "#When,Stage（m）,Tips\n#utc,ft,mm\n1800000000,1,2\n").is(&["rain=2"], &["`ft`"]);
}

#[test]
fn titles_that_cannot_hold_a_dated_value_are_passed_over() {
    let titles = "Serial Number,412345\nCreated,11/4/2026 9:11:52 AM\nFile,MW-3_2026-11-04.wsl\n";
    read(BY_NAME, format!("{titles}When,Stage,Tips\n1800000000,1,2\n")).is(&["level=1 rain=2"], &[]);
    let by_place = "time.from = 1\nlevel.from = 2";
    read(by_place, "Plot 2026\nTime,Stage\n----,-----\n1800000000,ERR\n1800000000,1\nSerial,7\n")
        .is(&["level=1"], &["`ERR`", "`Serial`"]);
    read(BY_NAME, "{\"When\":1800000000,\"Stage\":1}\n1800000000 1.2m\n").is(&[], &["no header"; 2]);
}

#[test]
fn only_the_rows_of_the_declared_section_are_read() {
    let declaration =
        "section = { label = 'CNAME', name = 'W' }\nseparator = ' '\ntime.from = 1\nlevel.from = 2";
    let input = "@ 9\n#CNAMEW|CUNITm\n#LAYOUT\n@ 1\n# A remark\n@ 2\n#CNAMEWT|\n@ 8\nCNAMEW\n@ 3\n";
    read(declaration, input.replace('@', "1800000000")).is(&["level=1", "level=2", "level=3"], &["section"]);
}

#[test]
fn a_cell_may_have_a_blank_before_its_quote_a_unit_or_declared_thousands() {
    read("columns = '-,level'", "\"Mill, 2\", 1\nx, \"2\"\nx,3 m\nx,4ft\n")
        .is(&["level=1", "level=2", "level=3"], &["`ft`"]);
    read("columns = '-,-,level'", "x, \"Mill, 2\", 1\n").is(&["level=1"], &[]);
    read("columns = 'flow'\nseparator = ';'\ndecimal = '.'\nthousands = ','", "12,400.5\n980\n1,25\n0,125\n")
        .is(&["flow=12400.5", "flow=980"], &["`1,25`", "`0,125`"]);
    read("columns = 'flow'\ndecimal = ','\nthousands = ' '", "1\u{a0}234,5\n").is(&["flow=1234.5"], &[]);
    read("format = 'labelled'\nrain = { from = 'Rc', unit = 'mm' }", "0R3,Rc=0.10M\n")
        .is(&["rain=0.10"], &[]);
}

#[test]
fn json_may_have_an_array_for_each_column_or_its_times_as_names() {
    let columns = "format = 'json'\nonly.id = 7\ntime.from = '$.hourly.t'\nrain.from = '$.hourly.mm'";
    read(columns, r#"{"id":7,"hourly":{"t":[1800000000,1799999999,0],"mm":[1,null,3]}}"#)
        .is(&["rain=1"], &["range"]);
    for values in ["[1]", "1"] {
        let input = format!(r#"{{"id":7,"hourly":{{"t":[1800000000,1799999999],"mm":{values}}}}}"#);
        read(columns, input).is(&[], &["as long as"]);
    }
    let names = "format = 'json'\nrows = '$.list.*'\ntime.from = '~'\nlevel.from = '$'";
    read(names, r#"{"list":{"1800000000":"1.5"}}"#).is(&["level=1.5"], &[]);
}

#[test]
fn a_poll_that_brings_an_empty_list_is_no_fault() {
    let declaration = "format = 'json'\nrows = '$.items[*]'\ntime.from = 't'\nrain.from = 'mm'";
    read(declaration, r#"{"limit":500,"items":[]}"#).is(&[], &[]);
    read(declaration, r#"{"limit":500}"#).is(&[], &["no rows"]);
}

#[test]
fn a_time_may_be_an_interval_have_a_blank_before_its_offset_or_fit_one_of_several_patterns() {
    let times =
        ["2027-01-15 08:00:00 UTC", "2027-01-15 09:00:00 +0100", "2027-01-15T07:00Z/2027-01-15T08:00Z"];
    read("columns = 'time,level'", times.map(|time| format!("{time},1\n")).concat()).is(&["level=1"; 3], &[]);
    let patterns =
        "columns = 'time,level'\ntime = { zone = '-08:00', format = ['%d/%m/%Y %I:%M%p', '%d/%m/%Y'] }";
    read(patterns, "15/01/2027,1\n15/01/2027 12:00a,2\n15/01/2027 8,3\n")
        .is(&["level=1", "level=2"], &["or %d/%m/%Y"]);
}

#[test]
fn a_row_with_a_columns_name_for_its_value_is_no_header() {
    let declaration = "separator = ' '\ntime = { from = ['YY', 'MM', 'DD'], format = '%Y %m %d', zone = '-08:00' }\nlevel = { from = 'TIDE', missing = 'MM' }";
    read(declaration, "#YY MM DD TIDE\n2027 01 14 MM\n2027 01 15 1\n").is(&["level=1"], &[]);
}

#[test]
fn a_time_that_two_patterns_read_differently_is_not_signed() {
    let declaration =
        "columns = 'time,level'\ntime = { zone = '-08:00', format = ['%d/%m/%Y', '%m/%d/%Y', '%d/%m/%y'] }";
    read(declaration, "02/01/2027,1\n15/01/2027,2\n15/01/27,3\n")
        .is(&["level=2", "level=3"], &["more than one"]);
}

#[test]
fn a_section_whose_name_only_begins_with_the_wanted_one_is_passed_over() {
    let input =
        ["Weir", "Weir.2", "Weir-2", "Weir Upper"].map(|name| format!("Site: {name}\n{}\n", name.len()));
    read("section = { label = 'Site:', name = 'Weir' }", input.concat()).is(&["level=4"], &[]);
}

#[test]
fn a_comment_replaces_no_header_that_stands_on_a_line_of_its_own() {
    let declaration = "time.from = 'Date'\nlevel.from = 'Stage'";
    read(declaration, "Date,Stage (ft)\n# Date, Stage\n1800000000,1\n").is(&[], &["`ft`"]);
    read(declaration, "Date,Stage,Flow\n1800000000,1,20\n# Date,Flow,Stage\n1800000000,2,20\n")
        .is(&["level=1", "level=2"], &[]);
}

#[test]
fn a_header_in_a_comment_ends_with_the_next() {
    let (declaration, first) =
        ("time.from = 'Date'\nlevel.from = 'Stage'", "# Date,Stage,Flow\n1800000000,1,20\n");
    read(declaration, format!("{first}# Date,Flow,Stage\n1800000000,20,2\n"))
        .is(&["level=1", "level=2"], &[]);
    read(declaration, format!("{first}# Date,Batt,Flow\n1800000000,12,20\n"))
        .is(&["level=1"], &["no header"]);
}

/// The last download's header still holds then, and the logger's serial number stands where that has a value.
#[test]
fn the_first_line_of_a_second_toa5_download_is_no_row() {
    let input = "\"TOA5\",\"Weir\",\"CR300\",\"4417\",\"Std.10\",\"CPU:weir.CR300\",\"31877\",\"Min15\"\n\
                 \"TIMESTAMP\",\"RECORD\",\"H\",\"P\"\n\"TS\",\"RN\",\"m\",\"mm\"\n\"\",\"\",\"Avg\",\"Tot\"\n\
                 \"2027-01-15 08:00:00\",7,1.5,2\n";
    let declaration = "format = 'toa5'\ntime.zone = 'UTC'\nrain.from = 'P'\nlevel.from = 'H'";
    read_each(declaration, &[input; 2]).is(&["level=1.5 rain=2"; 2], &[]);
    read(declaration, input.repeat(2)).is(&["level=1.5 rain=2"; 2], &[]);
}

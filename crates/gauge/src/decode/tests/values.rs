use super::*;

/// Reads one column of a kind, whose cells are parted by blanks.
fn column(kind: &str, rule: &str, cells: &str) -> Outcome {
    read(&format!("columns = '{kind}'\n{kind} = {{ {rule} }}"), cells.replace(' ', "\n") + "\n")
}

#[test]
fn values_are_converted_exactly() {
    for (kind, rule, cell, expected) in [
        ("level", "unit = 'ft'", "7.50", "2.286"),
        ("level", "unit = 'm'", "7.50", "7.50"),
        ("level", "unit = 'mm'", "999", "0.999"),
        ("level", "unit = 'cm', scale = -1, offset = 4", "281.5", "1.185"),
        ("level", "offset = 0.2", "1e-1", "0.3"),
        ("rain", "unit = 'in'", ".01", "0.254"),
        ("rain", "scale = 0.2", "+3", "0.6"),
        ("flow", "unit = 'cfs'", "1000", "28.316847"),
        ("flow", "unit = 'Ml/d'", "86.4", "1"),
        ("battery", "unit = 'mV'", "3612", "3.612"),
        ("temperature", "unit = '°F'", "68", "20"),
        ("temperature", "unit = 'K'", "273.15", "0"),
        ("velocity", "unit = 'km/h'", "\u{2212}3.6", "-1"),
        ("kind20", "scale = 10", "1.5", "15"),
    ] {
        column(kind, rule, cell).is(&[&format!("{kind}={expected}")], &[]);
    }
}

#[test]
fn a_code_for_no_value_is_never_signed_and_is_a_fault_unless_it_is_declared() {
    read("", "level,rain\n-9999,3.0\n7999,-999\n").is(&["rain=3.0"], &["its level", "its level", "its rain"]);
    column("level", "unit = 'mm'", "-9999 9999").is(&[], &["usual code"; 2]);
    column("level", "unit = 'mm', range = [-10, 12]", "-9999 9999").is(&["level=9.999"], &["usual code"]);
    column("level", "missing = [-1, 'ERR']", "ERR 1 -1.00 ERR 2").is(&["level=1", "level=2"], &[]);
}

#[test]
fn a_declared_range_replaces_the_kinds() {
    column("level", "range = [-1, 12]", "12 12.01 -1.1").is(&["level=12"], &["outside -1 to 12"; 2]);
    column("battery", "", "230").is(&[], &["outside 0 to"]);
    column("battery", "range = [0, 1000]", "230 999").is(&["battery=230", "battery=999"], &[]);
}

#[test]
fn a_counter_gives_its_steps() {
    for (rule, totals, steps, faults) in [
        ("", "212.4 212.4 213.2 NAN 214.8", "0 0.8 1.6", 0),
        ("", "0.30000000000000004 0.3 0.5", "0 0.2", 0),
        ("", "998 999 -9999 1000", "1 1", 1),
        ("scale = 0.2, wraps_at = 128", "124 126 1 2", "0.4 0.6 0.2", 0),
        // Too far for a wrap, so the battery was changed.
        ("wraps_at = 128", "40 41 0 2", "1 2", 1),
        ("wraps_at = 128", "40 255 41", "1", 1),
        ("resets = true", "10 12 0.4 0.6", "2 0.4 0.2", 0),
        ("resets = true", "212.4 212.3 212.6", "0.2", 1),
        // A glitch, down or up, is no rain once the counter is back.
        ("", "212.4 0 0 212.6", "0 0.2", 1),
        ("range = [0, 50]", "212.4 640 212.6", "0.2", 1),
        ("range = [0, 50]", "212.4 640 641", "1", 1),
    ] {
        let outcome = column("rain", format!("counter = true, {rule}").trim_end_matches(", "), totals);
        assert_eq!(
            (&*outcome.values().replace("rain=", ""), outcome.reasons.len()),
            (steps, faults),
            "{totals}"
        );
    }
}

#[test]
fn rows_that_come_again_do_not_move_a_counter() {
    let declaration = "columns = 'time,rain'\nrain = { counter = true, resets = true }";
    let rows = |minutes: &[u64]| {
        String::from_iter(minutes.iter().map(|min| format!("{},{}\n", 1_700_000_000 + 60 * min, min * min)))
    };
    let outcome = read_each(declaration, &[rows(&[1, 2, 3]), rows(&[2, 3, 4])]);
    assert_eq!((&*outcome.values(), outcome.reasons.len()), ("rain=3 rain=5 rain=7", 0));
    read(declaration, rows(&[3, 2])).is(&[], &["oldest first"]);
}

#[test]
fn one_row_dated_far_ahead_does_not_silence_a_counter() {
    let outcome =
        read("columns = 'time,rain'\nrain.counter = true", "1799999000,1\n1809999000,2\n1799999200,4\n");
    assert_eq!(outcome.values(), "rain=1 rain=2");
}

#[test]
fn only_a_row_with_its_own_time_is_known_again() {
    for (declaration, line, is_dated) in [
        ("", "rain=1", false),
        ("", "time=1800000000,rain=1", true),
        ("keep_repeats = true", "time=1800000000,rain=1", false),
        ("", r#"[{"n":"rain","v":1,"t":1800000000}]"#, true),
        ("", r#"[{"n":"rain","v":1,"t":-5}]"#, false),
    ] {
        let decoded =
            Decoder::new(declaration.parse().unwrap(), &[]).decode(Record::line(line.as_bytes(), NOW_MS));
        assert_eq!(decoded.rows[0].is_dated, is_dated, "{line}");
    }
}

#[test]
fn a_conversion_lets_999_pass_only_where_the_values_come_near_it() {
    let code = ["usual code"; 2];
    column("level", "unit = 'cm', scale = -1, offset = 5.2", "999 70 999").is(&["level=4.5"], &code);
    column("level", "offset = 0.35", "999.9 1.2 999.99").is(&["level=1.55"], &code);
    column("level", "unit = 'mm'", "4500 999 999").is(&["level=4.5"], &code);
    column("level", "unit = 'mm'", "4500 1050 999 999")
        .is(&["level=4.5", "level=1.05", "level=0.999", "level=0.999"], &[]);
    column("level", "scale = 0.01, offset = -9", "1001.3 999.9").is(&["level=1.013", "level=0.999"], &[]);
}

#[test]
fn each_instrument_passes_through_999_by_its_own_values() {
    read("columns = 'level,level'\nlevel.unit = 'mm'", "998,4500\n999,4500\n950,999\n")
        .is(&["level=0.998 level=4.5", "level=0.999 level=4.5", "level=0.95"], &["usual code"]);
}

/// An overlapping download begins with the code, straight after the last one's newest level.
#[test]
#[should_panic(expected = "level=0.999")]
fn known_issue_a_999_that_follows_a_level_near_it_is_not_signed_for_another_time() {
    let rows = "1799990000,4500\n1799990060,999\n1799999000,950\n1799990060,999\n";
    assert_eq!(read("columns = 'time,level'\nlevel.unit = 'mm'", rows).values(), "level=4.5 level=0.95");
}

const LOOKS_DOWN: &str = "unit = 'mm', scale = -1, offset = 10, range = [-1, 12]";

#[test]
fn a_range_lets_no_converted_value_leap_to_a_failure_code() {
    column("level", LOOKS_DOWN, "5500 9999").is(&["level=4.5"], &["a leap from 5500"]);
    column("level", LOOKS_DOWN, "7900 9999 9999 NAN 9999 999 7800")
        .is(&["level=2.1", "level=2.2"], &["a leap from 7900"; 4]);
    read(&format!("columns = 'level,level'\nlevel = {{ {LOOKS_DOWN} }}"), "9990,5500\n9999,9999\n")
        .is(&["level=0.01 level=4.5", "level=0.001"], &["a leap from 5500"]);
}

#[test]
fn a_range_lets_a_river_pass_through_a_failure_code_and_rest_at_it() {
    let river =
        |cells| column("level", "unit = 'mm', range = [-1, 12]", cells).values().replace("level=", "");
    assert_eq!(river("4500 9000 9999 9999 10900 9999"), "4.5 9 9.999 9.999 10.9 9.999");
    assert_eq!(river("9999 9999 50000 65535 -9999 9999"), "9.999 9.999 9.999");
    assert_eq!(river("900 999 6900 6999 7900 7999"), "0.9 0.999 6.9 6.999 7.9 7.999");
    column("rain", "scale = 0.01, range = [0, 50]", "0 999").is(&["rain=0", "rain=9.99"], &[]);
}

#[test]
fn the_first_six_values_with_a_range_are_followed_however_many_there_are() {
    let declaration = format!("columns = '{}'\nlevel = {{ {LOOKS_DOWN} }}", ["level"; 7].join(","));
    let rows = ["5500,", "7500,", "9999,"].map(|cell| cell.repeat(6) + "5500\n").concat();
    let reasons = read(&declaration, rows).reasons;
    assert_eq!(reasons.iter().filter(|why| why.contains("a leap from 7500")).count(), 6);
}

/// The same declaration and row come from a river that rests at 9999 mm.
#[test]
#[should_panic(expected = "a failure code is signed")]
fn known_issue_a_range_that_only_narrows_lets_no_failure_code_pass() {
    assert_eq!(column("level", LOOKS_DOWN, "9999 5500").values(), "level=4.5", "a failure code is signed");
}

/// The same rows come from a sensor that has failed.
#[test]
#[should_panic(expected = "a true value is skipped")]
fn known_issue_a_true_leap_to_a_code_that_the_range_holds_is_signed() {
    let outcome =
        read("format = 'labelled'\nlevel = { from = 'R', unit = 'mm', range = [-1, 12] }", "R1200\nR999\n");
    assert_eq!(outcome.values(), "level=1.2 level=0.999", "a true value is skipped");
}

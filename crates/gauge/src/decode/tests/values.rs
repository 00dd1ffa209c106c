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
        ("level", "unit = 'mm'", "998", "0.998"),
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
    column("level", "unit = 'mm', range = [-10, 12], genuine = 9999", "-9999 9999")
        .is(&["level=9.999"], &["usual code"]);
    column("level", "missing = [-1, 'ERR']", "ERR 1 -1.00 ERR 2").is(&["level=1", "level=2"], &[]);
}

#[test]
fn a_declared_range_replaces_the_kinds() {
    column("level", "range = [-1, 12]", "12 12.01 -1.1").is(&["level=12"], &["outside -1 to 12"; 2]);
    column("battery", "", "230").is(&[], &["outside 0 to"]);
    column("battery", "range = [0, 1000]", "230 998").is(&["battery=230", "battery=998"], &[]);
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
        ("", "time=1800000000,level=1", true),
        ("", r#"[{"n":"level","v":1,"t":1800000000}]"#, true),
        ("", r#"[{"n":"rain","v":1,"t":-5}]"#, false),
    ] {
        let decoded =
            Decoder::new(declaration.parse().unwrap(), &[]).decode(Record::line(line.as_bytes(), NOW_MS));
        assert_eq!(decoded.rows[0].is_dated, is_dated, "{line}");
    }
}

/// An overlapping download begins with the code, straight after the last one's newest level.
#[test]
fn a_999_that_follows_a_level_near_it_is_not_signed_for_another_time() {
    let rows = "1799990000,4500\n1799990060,999\n1799999000,950\n1799990060,999\n";
    assert_eq!(read("columns = 'time,level'\nlevel.unit = 'mm'", rows).values(), "level=4.5 level=0.95");
}

#[test]
fn a_range_that_only_narrows_lets_no_failure_code_pass() {
    for (kind, rule) in [
        ("level", "unit = 'mm', scale = -1, offset = 10, range = [-1, 12]"),
        ("level", "unit = 'cm', scale = -1, offset = 5.2"),
        ("level", "range = [-10000, 10000]"),
        ("rain", "scale = 0.01, range = [0, 500]"),
    ] {
        for code in ["999", "999.9", "6999", "7999", "9999", "-9999"] {
            column(kind, rule, code).is(&[], &["`genuine`"]);
            let near = code.replacen('9', "8", 2).replace('-', "");
            let outcome = column(kind, rule, &format!("{near} {code} {code}"));
            assert_eq!(outcome.rows, column(kind, rule, &near).rows, "{rule}: {code}");
        }
    }
}

#[test]
fn a_true_leap_to_a_code_that_is_listed_as_genuine_is_signed() {
    for genuine in ["genuine = [999, 9999]", "level.genuine = 999.0"] {
        let declaration = format!("format = 'labelled'\nlevel.from = 'R'\nlevel.unit = 'mm'\n{genuine}");
        read(&declaration, "R1200\nR999\nR7999\n").is(&["level=1.2", "level=0.999"], &["7999"]);
    }
    column("rain", "counter = true, genuine = 999", "900 999").is(&["rain=99"], &[]);
}

#[test]
fn a_value_means_the_same_whatever_came_before_it() {
    use rand::seq::IndexedRandom;
    use rand::{SeedableRng, rngs::StdRng};

    let cells = ["0", "950", "999", "999.9", "1050", "5500", "9100", "9999", "-9999", "NAN", "ERR", "45Boot"];
    let mut random = StdRng::seed_from_u64(1);
    for rule in ["unit = 'mm'", "unit = 'mm', range = [-1, 12]", "scale = -1, offset = 9, genuine = 999"] {
        for _ in 0..20 {
            let some = Vec::from_iter((0..6).map(|_| *cells.choose(&mut random).unwrap()));
            let alone = Vec::from_iter(some.iter().flat_map(|cell| column("level", rule, cell).rows));
            assert_eq!(column("level", rule, &some.join(" ")).rows, alone, "{rule}: {some:?}");
        }
    }
}

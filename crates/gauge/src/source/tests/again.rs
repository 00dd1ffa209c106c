//! Inputs that are given again.

use super::*;

#[test]
fn a_file_without_times_doubles_no_row_though_it_is_not_said_to_grow() {
    let mut rig = Rig::new();
    for (rows, expected) in [("rain=1\nrain=2\n", "1 2"), ("rain=3\n", "gap 3")] {
        rig.append("rows", rows);
        (0..2).for_each(|_| rig.read(false));
        assert_eq!(rig.rain(), expected);
    }
}

/// A logger that writes its file anew with each hour's tips gives the same bytes.
#[test]
fn a_file_of_equal_tips_that_may_have_grown_is_logged_anew_behind_a_gap() {
    let mut rig = Rig::new();
    for _ in 0..2 {
        rig.append("rows", "rain=1\n");
        rig.read(false);
    }
    assert_eq!(rig.rain(), "1 gap 1 1");
}

#[test]
#[should_panic(expected = "rows are doubled")]
fn known_issue_a_file_of_equal_rows_that_has_grown_doubles_none_though_it_is_not_said_to_grow() {
    let mut rig = Rig::new();
    for _ in 0..2 {
        rig.append("rows", "rain=1\n");
        rig.read(false);
    }
    assert_eq!(rig.rain(), "1 1", "rows are doubled");
}

#[test]
fn a_dated_file_gives_the_values_that_a_new_declaration_adds() {
    let mut rig = Rig::new();
    rig.write("rows", "When,Stage (m),Precip (mm)\n1700000000,1,2\n");
    for more in ["", "rain.from = 'Precip (mm)'"] {
        rig.declaration = format!("time.from = 'When'\nlevel.from = 'Stage (m)'\n{more}").parse().unwrap();
        rig.read(false);
    }
    assert_eq!(rig.rain(), "level=1 2");
}

#[test]
fn rain_that_another_input_has_counted_meanwhile_is_not_counted_again() {
    let totals = |all: &[u32]| String::from_iter(all.iter().map(|it| format!("170000000{it},{it}\n")));
    let (own, other) =
        ("rain.counter = true", "time.from = 1\nrain = { from = 2, unit = 'mm', counter = true }");
    for (card, expected) in [(own, "1 1 1 1 1"), (other, "1 1 1 gap 1")] {
        let mut rig = Rig::new();
        for (name, declaration, rows) in
            [("rows", own, &[0, 1][..]), ("card", card, &[0, 1, 2, 3]), ("rows", own, &[4, 5])]
        {
            rig.declaration = declaration.parse().unwrap();
            rig.append(name, &format!("time,rain\n{}", totals(rows)));
            rig.run_until(Source::File { path: rig.path(name), is_growing: true }, usize::MAX);
        }
        assert_eq!(rig.rain(), expected);
    }
}

/// To the gauge, this is just a whole file whose writer ends it with no newline.
#[test]
#[should_panic(expected = "half a row was signed")]
fn known_issue_a_last_row_that_is_cut_to_the_decimals_of_those_before_it_is_not_signed() {
    let mut rig = Rig::new();
    rig.write("rows", &"rain\n3.5\n12.45\n"[..13]);
    rig.read(false);
    assert_eq!(rig.rain(), "3.5 gap", "half a row was signed");
}

#[test]
fn a_last_row_without_a_newline_is_set_aside_if_its_last_value_may_have_lost_whole_digits() {
    for (rows, expected) in [
        (&"rain 3 12.4"[..8], "3 gap"),
        ("rain 1", ""),
        ("rain 0.25 0.5 0.7", "0.25 0.5 gap"),
        ("rain 0.25 0.5 0.75", "0.25 0.5 0.75"),
        ("rain,- 3,7 1,8", "3 1"),
        ("rain,- 3,7.25 2,7.5 1,7.5", "3 2 1"),
        ("rain,time 3,1700000000 1,1700000060", "3 1"),
    ] {
        let mut rig = Rig::new();
        rig.write("rows", &rows.replace(' ', "\n"));
        rig.read(false);
        assert_eq!(rig.rain(), expected);
        let is_named = rig.skipped.iter().any(|it| it.contains("no newline"));
        assert_eq!(is_named, expected.is_empty() || expected.ends_with("gap"), "{rows}");
    }
}

#[test]
fn a_last_row_without_a_newline_is_not_judged_by_a_zero_before_it() {
    for (rows, expected) in [
        ("0 1", "0 gap"),
        ("0.2 0 1", "0.2 0 gap"),
        ("0 1.2", "0 1.2"),
        ("2 0 1", "2 0 gap"),
        ("0.2 0 0", "0.2 0 gap"),
        ("0.25 0 1.2", "0.25 0 gap"),
    ] {
        let mut rig = Rig::new();
        rig.write("rows", &format!("rain {rows}").replace(' ', "\n"));
        rig.read(false);
        assert_eq!(rig.rain(), expected);
    }
}

#[test]
fn a_run_under_other_columns_leaves_a_pipe_its_header_and_its_counter_a_gap() {
    for (own, expected) in [("", "1 9 4"), ("rain.counter = true", "9 gap")] {
        let mut rig = Rig::new();
        for (declaration, rows) in
            [(own, "rain\n1\n"), ("columns = 'time,rain'", "1700000000,9\n"), (own, "4\n")]
        {
            rig.declaration = declaration.parse().unwrap();
            let (pipe, mut logger) = io::pipe().unwrap();
            logger.write_all(rows.as_bytes()).unwrap();
            drop(logger);
            rig.read_pipe(&pipe, usize::MAX);
        }
        assert_eq!(rig.rain(), expected);
    }
}

#[test]
fn a_dated_file_that_is_read_again_under_another_scale_doubles_no_rain() {
    let mut rig = Rig::new();
    rig.write("rows", "When,Stage (m),Precip (mm)\n1700000000,1,2\n");
    for more in ["", "rain.scale = 2\nlevel.from = 'Stage (m)'"] {
        rig.declaration = format!("time.from = 'When'\nrain.from = 'Precip (mm)'\n{more}").parse().unwrap();
        rig.read(false);
    }
    assert_eq!(rig.rain(), "2 level=1");
}

#[test]
fn rows_that_a_file_has_gained_keep_their_rain_under_a_new_declaration() {
    let mut rig = Rig::new();
    for (columns, rows) in [("time,rain,-", "1700000000,2,1\n"), ("time,rain,level", "1700000000,12,1\n")] {
        rig.declaration = format!("columns = '{columns}'").parse().unwrap();
        rig.append("rows", rows);
        rig.read(false);
    }
    assert_eq!(rig.rain(), "2 level=1 12");
}

//! Inputs that are given again.

use super::*;

#[test]
fn a_dated_file_gives_the_values_that_a_new_declaration_adds() {
    let mut rig = Rig::new();
    rig.write("rows", "When,Stage (m),Precip (mm)\n1700000000,1,2\n");
    for more in ["", "rain = { from = 'Precip (mm)', period = '1h' }"] {
        rig.declaration = format!("time.from = 'When'\nlevel.from = 'Stage (m)'\n{more}").parse().unwrap();
        rig.read(false);
    }
    assert_eq!(rig.rain(), "level=1 2");
}

#[test]
fn rain_that_a_followed_file_has_skipped_for_want_of_a_period_is_logged_once_that_is_stated() {
    for deliveries in 0..5 {
        let mut rig = Rig::new();
        rig.write("rows", "time,level,rain\n@1,7,1\n");
        rig.read(true);
        rig.rotate(false);
        rig.append("rows", "time,level,rain\n@2,8,2\n");
        rig.read(true);
        assert_eq!((rig.rain(), rig.skipped.len()), ("gap level=7 level=8".into(), 2));
        rig.declaration = "rain.period = '1s'".parse().unwrap();
        rig.append("rows", "@3,9,3\n");
        rig.run_until(Source::File { path: rig.path("rows"), is_growing: true }, deliveries);
        rig.read(true);
        assert_eq!(rig.rain(), "1 2 level=9 3", "{deliveries}");
    }
}

/// Gives a counter that is reset these rows, such as `20=4` for a total of 4 in the twentieth minute. A followed file gains
/// each part in turn. It tells what is stored, and how many totals are named.
fn totals(parts: &[&str]) -> (String, usize) {
    let mut rig = Rig::new();
    rig.declaration = "columns = 'time,rain'\nrain = { counter = true, resets = 'restart' }".parse().unwrap();
    for part in parts {
        for (minute, total) in part.split(' ').filter_map(|row| row.split_once('=')) {
            rig.append("rows", &format!("{},{total}\n", 1_700_000_000 + 60 * minute.parse::<u64>().unwrap()));
        }
        rig.read(true);
    }
    let named = rig.spool.notices.iter().filter(|it| it.to_string().contains("no repeat")).count();
    (rig.rain(), named)
}

#[test]
fn totals_from_a_clock_that_went_back_to_before_a_reset_are_named() {
    let first = "0=5 10=9 20=40 30=0 500=0 560=0";
    assert_eq!(totals(&[first, "1=5", "11=20"]), ("4 31 gap 0 0 0 gap".into(), 2));
    // It keeps to the same minutes, so only its rain shows it.
    assert_eq!(totals(&[first, "10=0", "20=3"]), ("4 31 gap 0 0 0 gap".into(), 1));
}

#[test]
fn totals_that_are_read_again_are_not_named_wherever_the_input_rests() {
    let first = "0=5 10=9 20=40 30=0 500=0 560=1";
    let again = Vec::from_iter([first].into_iter().chain(first.split(' ')).chain(["570=3"]));
    assert_eq!(totals(&again), ("4 31 gap 0 0 1 2".into(), 0));
    assert_eq!(totals(&[first, "10=9", "30=0", "500=0"]).1, 0);
    // The second download has a row that the first had lost.
    assert_eq!(totals(&["0=5 20=40 30=41 40=42", "0=5 10=9 20=40 30=41 40=42"]), ("35 1 1".into(), 0));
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

#[test]
fn a_run_under_other_columns_leaves_a_pipe_its_header_and_its_counter_a_gap() {
    for (own, expected) in [("", "1 9 4"), ("rain.counter = true", "9 gap")] {
        let mut rig = Rig::new();
        let dated = format!("{},9\n", crate::now_ms() / 1000);
        for (declaration, rows) in [(own, "rain\n1\n"), ("columns = 'time,rain'", &dated), (own, "4\n")] {
            rig.declaration = format!("rain.period = '19s'\n{declaration}").parse().unwrap();
            let (pipe, mut logger) = io::pipe().unwrap();
            logger.write_all(rows.as_bytes()).unwrap();
            drop(logger);
            rig.read_pipe(&pipe, usize::MAX);
        }
        assert_eq!(rig.rain(), expected);
    }
}

#[test]
fn a_last_row_that_is_cut_to_the_decimals_of_those_before_it_is_not_signed() {
    for (rows, expected) in [
        ("time,level @1,3.5 @2,12.4", "3.5 gap"),
        ("time,level @1,3 @2,1", "3 gap"),
        ("time,level @1,0.25 @2,0.75", "0.25 gap"),
        ("time,level,- @1,3,7 @2,1,8", "3 1"),
    ] {
        let mut rig = Rig::new();
        rig.write("rows", &rows.replace(' ', "\n"));
        rig.read(false);
        assert_eq!(rig.heights(), expected);
        assert_eq!(
            rig.skipped.iter().any(|it| it.contains("no newline")),
            expected.contains("gap"),
            "{rows}"
        );
    }
}

#[test]
fn rain_that_was_set_aside_for_a_wrong_period_is_stored_when_its_file_is_given_under_the_right_one() {
    let mut rig = Rig::new();
    rig.write("rows", "time,rain\n@1,1\n@2,2\n@3,3\n");
    for (period, expected) in [("1h", &["rain=1"][..]), ("1s", &["rain=2", "rain=3"])] {
        rig.declaration = format!("rain.period = '{period}'").parse().unwrap();
        rig.read(false);
        assert_eq!(Vec::from_iter(rig.stored().into_iter().filter(|it| it != "gap")), expected);
    }
}

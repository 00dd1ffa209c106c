//! Rain that is lost on its way to the spool leaves one gap. A line that cannot be read leaves doubt too.

use super::*;

/// What is stored of these downloads. A blank stands for a newline, and `@` for a time's start.
fn stored(declaration: &str, files: &[&str]) -> String {
    let mut rig = Rig::new();
    let period = if files.concat().contains('@') { "1s" } else { "19s" };
    rig.declaration = format!("rain.period = '{period}'\n{declaration}").parse().unwrap();
    for text in files {
        rig.pipe(&(text.replace(' ', "\n") + "\n"));
    }
    rig.stored().join(" ").replace("rain=", "")
}

#[test]
fn rain_that_is_set_aside_or_was_not_measured_leaves_a_gap() {
    for lost in ["@2,-9999", "@2,ERR", "@2,NAN", "@2,-1", "@2,2500"] {
        let rows = format!("time,rain @1,1 {lost} @3,3");
        assert_eq!(stored("missing = -1", &[&rows]), "1 gap 3", "{lost}");
    }
    for lost in ["@2,2,2", "noon,2"] {
        let rows = format!("time,rain @1,1 {lost} @3,3");
        assert_eq!(stored("", &[&rows, "@4,4"]), "1 gap 3 gap 4", "{lost}");
    }
    assert_eq!(stored("", &["rain=1", "rain=x"]), "1 gap");
    let newest_first = r#"[{"time":@3,"rain":3},{"time":@2,"rain":-9999},{"time":@1,"rain":1}]"#;
    assert_eq!(stored("", &[newest_first]), "1 gap 3");
    assert_eq!(stored("", &[r#"[{"time":@1,"rain":1},{"time":"noon","rain":2}]"#]), "gap 1 gap");
    assert_eq!(stored("", &[r#"[{"n":"rain","t":@1,"v":1},{"n":"rain","t":9e9,"v":2}]"#]), "gap 1 gap");
}

/// A gap puts the rules on a gauge's level in doubt too.
#[test]
fn a_dead_sensor_leaves_one_gap_and_a_line_without_a_value_leaves_none() {
    assert_eq!(stored("", &["rain,level 1,7 NAN,7 NAN,7 2,7"]), "1 level=7 gap level=7 level=7 2 level=7");
    assert_eq!(stored("", &["rain,level 1,-9999 2,-9999 3,-9999"]), "gap 1 2 3");
    assert_eq!(stored("", &["rain,level 1,7 ,7 Ready 2,NAN"]), "1 level=7 level=7 2");
    assert_eq!(stored("", &["1 -9999 1,1 2 3"]), "level=1 gap level=2 level=3");
    assert_eq!(stored("", &[r#"[{"n":"rain","v":1},{"n":"rssi","v":-70}]"#; 2]), "1 1");
}

#[test]
fn a_loss_that_comes_again_in_each_download_leaves_one_gap() {
    // Nothing shows that a pipe's line without a time has come before.
    for (lost, expected) in [("@2,-9999", "1 gap 3 4 gap 6 gap"), ("@2,2,2", "1 gap 3 gap 4 gap 6 gap")] {
        let files = ["", " @3,3", " @3,3 @4,4", " @3,3 @4,4 5,5,5 @6,6"];
        let files = files.map(|more| format!("time,rain @1,1 {lost}{more}"));
        assert_eq!(stored("", &files.each_ref().map(String::as_str)), expected, "{lost}");
    }
    assert_eq!(stored("", &["time,rain @1,1 @2,NAN @3,3", "@2,NAN @3,3 @4,4"]), "1 gap 3 4");
    assert_eq!(stored("", &["time,rain @1,1 @2,2", "@1,1 3,3,3 @4,4"]), "1 2 gap 4 gap");
}

#[test]
fn a_counter_leaves_a_gap_only_where_no_later_total_holds_the_rain() {
    assert_eq!(stored("rain.counter = true", &["rain 10 11 NAN 9999 13 4 7"]), "1 2 gap 3");
    // This line may be of a logger whose totals will never be read.
    assert_eq!(stored("rain.counter = true", &["rain 10 11 1,2 13"]), "1 gap 2");
    assert_eq!(stored("rain.counter = true\nmissing = -9999", &["rain 10 11 NAN -9999 13 4 7"]), "1 2 gap 3");
}

#[test]
#[should_panic(expected = "a needless gap")]
fn known_issue_a_counters_undeclared_failure_code_leaves_no_gap_if_a_later_total_holds_the_rain() {
    let rows = stored("rain.counter = true", &["rain 10 11 NAN -9999 13 4 7"]);
    assert_eq!(rows.replace("gap ", ""), "1 2 3");
    assert_eq!(rows, "1 2 gap 3", "a needless gap");
}

#[test]
fn two_equal_tips_of_one_time_leave_one_gap_however_often_they_are_downloaded() {
    let first = "time,rain @1,0.2 @1,0.2 @1,0.2 @2,0 @2,0";
    assert_eq!(stored("", &[first, &format!("{first} @3,3"), "@3,3 @4,4"]), "0.2 gap 0 3 4");
}

#[test]
#[should_panic(expected = "a tip is lost unseen")]
fn known_issue_two_equal_tips_of_one_time_that_come_apart_both_count_or_leave_a_gap() {
    assert_ne!(stored("", &["time,rain @1,0.2", "@1,0.2"]), "0.2", "a tip is lost unseen");
}

#[test]
fn a_loss_in_downloads_that_have_their_newest_row_first_leaves_one_gap() {
    let files = ["@2,2 @1,1", "@4,4 @3,NAN @2,2", "@4,4 @3,NAN @2,2", "@5,5 @4,4 @3,NAN @2,2"];
    assert_eq!(stored("columns = 'time,rain'", &files), "2 1 gap 4 5");
    for (second, expected) in [("@5,5 @4,4 @3,3 @2,2", "2 1 5 4 3"), ("@5,5 @4,4 @2,2", "2 1 5 gap 4")] {
        assert_eq!(stored("columns = 'time,rain'", &["@2,2 @1,1", second]), expected);
    }
}

/// The spool must find a row's neighbours on pages that hold none of the new times.
#[test]
fn holes_and_further_amounts_are_found_among_rows_that_were_logged_long_ago() {
    let mut rig = Rig::new();
    rig.declaration = "columns = 'time,rain'\nrain.period = '10m'".parse().unwrap();
    let row = |minute: u64| format!("{},1\n", 1_700_000_000 + 60 * minute);
    for nth in 0..600 {
        rig.pipe(&row(10 * nth));
        assert_eq!(rig.stored(), ["rain=1"]);
    }
    for nth in 0..600 {
        rig.pipe(&row(10 * nth + 1));
    }
    rig.pipe(&(row(6_000) + &row(6_020)));
    assert_eq!(rig.rain(), "gap 1 gap 1");
}

#[test]
fn a_missed_download_leaves_a_gap_in_a_file_and_in_a_pipe() {
    for (downloads, expected) in [
        (&[[1, 2], [2, 3], [6, 7], [8, 9]][..], "1 2 3 gap 6 7 8 9"),
        (&[[1, 2], [2, 3], [2, 3], [6, 7]], "1 2 3 gap 6 7"),
        (&[[1, 2], [1, 2], [3, 4]], "1 2 3 4"),
        (&[[2, 1], [3, 2], [4, 3]], "2 1 3 4"),
    ] {
        for is_growing in [None, Some(false), Some(true)] {
            let mut rig = Rig::new();
            rig.declaration = "rain.period = '1s'".parse().unwrap();
            for seconds in downloads {
                let text = seconds.map(|it| format!("time=@{it},rain={it}\n")).concat();
                rig.write("rows", &text);
                match is_growing {
                    Some(is_growing) => rig.read(is_growing),
                    None => rig.pipe(&text),
                }
            }
            assert_eq!(rig.rain(), expected, "{is_growing:?}");
        }
    }
}

#[test]
fn a_power_cuts_zeros_among_rain_leave_one_gap_however_often_they_are_read() {
    for next in [3, 5] {
        let mut rig = Rig::new();
        rig.declaration = "rain.period = '1s'".parse().unwrap();
        for head in ["", "# A new download\n"] {
            rig.write("rows", &format!("{head}time,rain\n@1,1\n@2,2\n{}@{next},7\n", "\0".repeat(40)));
            rig.read(true);
        }
        assert_eq!(rig.rain(), "1 2 gap 7");
    }
}

/// How many gaps each of four downloads has. They move on by a row, and all have so many old rows that are `bad`.
fn gaps_in_downloads(bad: &str, count: usize, is_piped: bool) -> Vec<usize> {
    let mut rig = Rig::new();
    let row = |nth: usize| {
        let pattern = if (5..5 + count).contains(&nth) { bad } else { "T,1" };
        pattern.replace('T', &(1_700_000_000 + nth).to_string()) + "\n"
    };
    let download = |first: usize| {
        let text = format!("time,level\n{}", String::from_iter((first..first + count + 9).map(row)));
        if is_piped {
            rig.pipe(&text);
        } else {
            rig.write("rows", &text);
            rig.read(false);
        }
        rig.heights().matches("gap").count()
    };
    (0..4).map(download).collect()
}

#[test]
fn hundreds_of_old_bad_rows_that_each_download_has_again_leave_no_further_gap() {
    assert_eq!(gaps_in_downloads("T,-9999", 300, false), [1, 0, 0, 0]);
    assert_eq!(gaps_in_downloads("T,-9999", 100, true), [1, 0, 0, 0]);
    assert_eq!(gaps_in_downloads("T?,1", 300, false)[1..], [0; 3]);
}

#[test]
#[should_panic(expected = "the gauge stays in doubt")]
fn known_issue_downloads_with_over_1024_old_bad_rows_leave_no_further_gap() {
    assert_eq!(gaps_in_downloads("T,-9999", 1_100, false)[3], 0, "the gauge stays in doubt");
}

#[test]
fn a_bad_line_that_a_logger_adds_again_has_another_gap() {
    for is_growing in [false, true] {
        let mut rig = Rig::new();
        for text in ["time,level\n@1,1\nERR 12\n", "@2,2\n", "@3,3\n", "ERR 12\n"] {
            rig.append("rows", text);
            rig.read(is_growing);
        }
        assert_eq!(rig.heights(), "1 gap 2 3 gap");
    }
}

/// What is stored of downloads that take each other's place.
fn downloaded(texts: &[&str]) -> String {
    let mut rig = Rig::new();
    for text in texts {
        rig.write("rows", &format!("time,level\n{text}"));
        rig.read(false);
    }
    rig.heights()
}

#[test]
fn a_bad_line_that_equals_one_of_another_download_has_a_gap_though_all_end_in_it() {
    assert_eq!(downloaded(&["@1,1\nERR 12\n", "@2,2\n", "@3,3\nERR 12\n"]), "1 gap 2 3 gap");
    assert_eq!(downloaded(&["@1,1\n", "@2,2\nERR 12\n", "@3,3\nERR 12\n"]), "1 2 gap 3 gap");
    assert_eq!(downloaded(&["@1,1\nEND 9\n", "@2,2\nEND 9\n", "@3,3\nEND 9\n"]), "1 gap 2 gap 3 gap");
    let beside_a_footer =
        ["@1,1\nEND 9\n", "@2,2\nERR 12\nEND 9\n", "@3,3\nERR 12\nEND 9\n", "@4,4\nEND 9\n"];
    assert_eq!(downloaded(&beside_a_footer), "1 gap 2 gap 3 gap 4 gap");
}

#[test]
fn a_line_that_passes_for_a_header_or_has_no_digit_leaves_a_gap_and_a_prompt_does_not() {
    for declaration in ["", "columns = 'level'"] {
        for line in ["level:4.0", "OVERRANGE", "?\u{7}"] {
            assert_eq!(stored(declaration, &["level=1", line]), "level=1 gap", "{declaration}: {line}");
        }
    }
    for (line, expected) in
        [("level:4.0,battery:12", "level=1 gap"), ("OVERRANGE", "level=1 gap"), (">", "level=1")]
    {
        assert_eq!(stored("columns = 'level,battery'", &["level=1", line]), expected, "{line}");
    }
}

/// What a rain gauge stores of three downloads that move on by a row, and have two before it.
fn rain_between(title: &str, footer: &str, is_newest_first: bool, declared: &str) -> String {
    let mut rig = Rig::new();
    rig.declaration = format!("columns = 'time,rain'\nrain.period = '1m'\n{declared}").parse().unwrap();
    for last in 3..=5 {
        let mut rows =
            Vec::from_iter((last - 2..=last).map(|nth| format!("{},{nth}\n", 1_700_000_000 + 60 * nth)));
        if is_newest_first {
            rows.reverse();
        }
        rig.write("rows", &format!("{title}{}{footer}", rows.concat()));
        rig.read(false);
    }
    rig.heights().replace("rain=", "")
}

#[test]
fn a_title_or_a_footer_leaves_gaps_only_beside_the_newest_row_and_until_it_is_declared() {
    assert!(rain_between("Mill Weir\n", "", false, "").ends_with("3 gap 4 5"));
    assert_eq!(rain_between("", "END OF FILE\n", true, ""), "3 2 1 gap 4 5");
    assert_eq!(rain_between("", "END OF FILE\n", false, ""), "1 2 3 gap 4 gap 5 gap");
    assert_eq!(rain_between("", "END OF FILE\n", false, "ignore = 'END'"), "1 2 3 4 5");
    assert_eq!(rain_between("Mill Weir\n", "", true, "ignore = 'Mill'"), "3 2 1 4 5");
}

#[test]
fn a_known_bad_line_beside_the_newest_row_has_a_gap_in_either_order() {
    assert_eq!(downloaded(&["@1,1\nERR 12\n", "@1,1\nERR 12\n", "@2,2\nERR 12\n"]), "1 gap 2 gap");
    assert_eq!(downloaded(&["@1,1\nERR 12\n", "@2,2\n", "@2,2\nERR 12\n"]), "1 gap 2 gap");
    assert_eq!(downloaded(&["ERR 12\n", "@2,2\n", "ERR 12\n"]), "gap 2 gap");
    assert_eq!(downloaded(&["@1,1\n", "ERR 12\n@1,1\n", "@2,2\n", "ERR 12\n@3,3\n@2,2\n"]), "1 gap 2 3 gap");
}

/// Downloads are the last few records of a logger that fails now and then, always with the same line.
#[test]
fn the_log_ends_in_a_gap_whenever_the_loggers_last_record_is_bad() {
    for seed in 0..200 {
        let (mut rig, mut random) = (Rig::new(), StdRng::seed_from_u64(seed));
        let (width, mut records, mut last) = (random.random_range(1..7), Vec::new(), String::new());
        rig.declaration = "columns = 'time,level'".parse().unwrap();
        for _ in 0..12 {
            for _ in 0..random.random_range(0..3) {
                let row = format!("{},1\n", 1_700_000_000 + records.len());
                records.push(if random.random_bool(0.4) { "ERR 12\n".into() } else { row });
            }
            let mut lines = records[records.len().saturating_sub(width)..].to_vec();
            if seed % 2 == 0 {
                lines.reverse();
            }
            rig.write("rows", &lines.concat());
            rig.read(seed % 4 < 2);
            last = rig.stored().pop().unwrap_or(last);
            assert!(
                records.last().is_none_or(|it| it != "ERR 12\n") || last == "gap",
                "seed {seed}: {records:?}"
            );
        }
    }
}

#[test]
fn a_counters_old_totals_stand_between_its_title_and_its_newest_row() {
    let mut rig = Rig::new();
    rig.declaration = "columns = 'time,rain'\nrain.counter = true".parse().unwrap();
    let mut download = |last: u32, end: &str| {
        let rows = String::from_iter((1..=last).map(|nth| format!("@{nth},{nth}\n")));
        rig.write("rows", &format!("Mill Weir\n{rows}{end}"));
        rig.read(false);
        rig.heights()
    };
    download(2, "");
    download(3, "");
    assert_eq!([4, 5].map(|last| download(last, "")), ["rain=1"; 2]);
    assert_eq!(download(5, "Mill Weir\n"), "gap");
}

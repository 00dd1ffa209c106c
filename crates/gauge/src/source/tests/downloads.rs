//! Downloads that are more than the last one with rows added at its end.

use super::*;

impl Rig {
    fn follow_downloads(&mut self, is_restarted: bool, all: impl IntoIterator<Item = String>) -> String {
        let mut follower = self.follower("rows");
        for text in all {
            self.download(&text);
            if is_restarted {
                follower = self.follower("rows");
            }
            self.catch_up(&mut follower);
        }
        self.rain()
    }
}

#[test]
fn each_status_document_is_stored_however_much_of_it_stays_the_same() {
    let fixed =
        |count| String::from_iter((0..count).map(|it| format!("\"detail {it}\": \"of the device\",\n")));
    for (before, after, is_in_place) in [(0, 12, false), (50, 50, false), (50, 50, true)] {
        let mut rig = Rig::new();
        rig.declaration = "format = 'json'\ntime.format = 'arrival'\nlevel.from = 'level'".parse().unwrap();
        let mut follower = rig.follower("rows");
        for level in 1..=3 {
            let text = format!("{{\n{}\"level\": {level},\n{}\"end\": 0\n}}\n", fixed(before), fixed(after));
            if is_in_place {
                rig.write("rows", &text)
            } else {
                rig.download(&text)
            }
            rig.catch_up(&mut follower);
        }
        assert_eq!(rig.stored(), levels(&[1, 2, 3]), "{before} {is_in_place}");
    }
}

#[test]
fn a_footer_costs_no_row_without_a_time() {
    let mut rig = Rig::new();
    let file = |last| String::from_iter((101..=last).map(|it| format!("{it}\n"))) + "# End\n";
    let stored = rig.follow_downloads(false, (200..=203).map(file));
    assert_eq!(stored, levels(&Vec::from_iter(101..=203)).join(" "));
}

/// Two tips in each second.
fn tips(count: u32) -> Vec<String> {
    Vec::from_iter((0..count).map(|it| format!(r#"{{"time":{},"rain":1}}"#, 1_700_000_000 + it / 2)))
}

const FORMS: [fn(Vec<String>) -> String; 4] = [
    |rows| rows.join("\n") + "\n# End\n",
    |rows| rows.into_iter().rev().map(|row| row + "\n").collect(),
    |rows| format!("[{}]\n", rows.join(",\n")),
    |rows| format!("# {} tips\n{}\n", rows.len(), rows.join("\n")),
];

#[test]
fn dated_tips_that_all_count_are_each_stored_once_wherever_a_download_adds_them() {
    for (nth, form) in FORMS.into_iter().enumerate() {
        for is_restarted in [false, true] {
            let mut rig = Rig::new();
            rig.declaration = "keep_repeats = true".parse().unwrap();
            let stored = rig.follow_downloads(is_restarted, [12, 13, 14, 17].map(|count| form(tips(count))));
            assert_eq!(stored, ["1"; 17].join(" "), "form {nth}, {is_restarted}");
        }
    }
}

#[test]
fn so_they_are_if_the_gauge_is_killed_in_the_middle_of_a_download() {
    for (is_growing, deliveries) in
        [false, true].into_iter().flat_map(|it| (0..5).map(move |count| (it, count)))
    {
        let mut rig = Rig::new();
        rig.declaration = "keep_repeats = true".parse().unwrap();
        for count in [401, 404] {
            rig.download(&FORMS[0](tips(count)));
            rig.run_until(Source::File { path: rig.path("rows"), is_growing }, deliveries);
            rig.read(is_growing);
        }
        assert_eq!(rig.rain(), ["1"; 404].join(" "), "{is_growing} {deliveries}");
    }
}

#[test]
fn a_missed_download_leaves_a_gap_in_a_plain_file_and_in_a_pipe() {
    for (downloads, expected) in [
        (&[[1, 2], [2, 3], [6, 7], [8, 9]][..], "1 2 3 gap 6 7 8 9"),
        (&[[1, 2], [2, 3], [2, 3], [6, 7]], "1 2 3 gap 6 7"),
        (&[[1, 2], [1, 2], [3, 4]], "1 2 3 4"),
        (&[[2, 1], [3, 2], [4, 3]], "2 1 3 4"),
    ] {
        for is_pipe in [false, true] {
            let mut rig = Rig::new();
            for seconds in downloads {
                let text = seconds.map(|it| format!("time=170000000{it},rain={it}\n")).concat();
                let (pipe, mut logger) = io::pipe().unwrap();
                logger.write_all(text.as_bytes()).unwrap();
                drop(logger);
                rig.write("rows", &text);
                if is_pipe { rig.read_pipe(&pipe, usize::MAX) } else { rig.read(false) }
            }
            assert_eq!(rig.rain(), expected, "{is_pipe}");
        }
    }
}

#[test]
fn a_growing_file_names_an_only_that_matches_nothing() {
    let mut rig = Rig::new();
    rig.declaration = "only.Site = 'wier'\ntime.from = 'T'\nlevel.from = 'L'".parse().unwrap();
    rig.write("rows", "Site,T,L\nweir,1700000000,4.5\n");
    rig.read(true);
    assert!(rig.skipped.concat().contains("check `only`"));
}

/// To the gauge, this is just an edit of the file's first rows.
#[test]
fn a_row_without_a_time_that_is_added_at_a_files_top_leaves_a_gap() {
    let file = |last| String::from_iter((101..=last).rev().map(|it| format!("rain={it}\n")));
    assert!(Rig::new().follow_downloads(false, [200, 201].map(file)).ends_with(" 102 101 gap"));
}

#[test]
fn a_missed_download_leaves_a_gap_in_a_followed_file_just_after_a_restart() {
    let file = |seconds: [u32; 2]| seconds.map(|it| format!("time=170000000{it},rain={it}\n")).concat();
    let mut rig = Rig::new();
    assert_eq!(rig.follow_downloads(false, [[1, 2], [2, 3]].map(file)), "1 2 3");
    let mut follower = rig.follower("rows");
    rig.catch_up(&mut follower);
    rig.download(&file([6, 7]));
    rig.catch_up(&mut follower);
    assert_eq!(rig.rain(), "gap 6 7");
}

#[test]
fn a_file_that_ends_in_numbered_dry_rows_doubles_no_rain_when_it_is_trimmed() {
    let mut rig = Rig::new();
    rig.declaration = "columns = '-,rain'".parse().unwrap();
    let file = |first| String::from_iter((first..200).map(|it| format!("{it},{}\n", u8::from(it == 50))));
    assert_eq!(rig.follow_downloads(false, [0, 10].map(file)).matches('1').count(), 1);
}

#[test]
fn a_download_with_a_footer_that_stalls_behind_a_whole_line_doubles_no_row() {
    for (last, is_restarted) in [(60, false), (60, true), (600, false)] {
        let rows = |last| String::from_iter((1..=last).map(|it| format!("level={it}\n")));
        let mut rig = Rig::new();
        let mut follower = rig.follower("rows");
        for text in [rows(last) + "# End\n", rows(10), rows(last + 1) + "# End\n"] {
            rig.write("rows", &text);
            if is_restarted {
                follower = rig.follower("rows");
            }
            rig.catch_up(&mut follower);
        }
        assert_eq!(rig.stored(), levels(&Vec::from_iter(1..=last + 1)));
    }
}

#[test]
fn a_missed_download_leaves_a_gap_in_a_followed_file_whose_overlap_has_no_rain() {
    let row = |it| format!("time=170000000{it},{}={it}\n", if it == 2 { "level" } else { "rain" });
    let stored = Rig::new().follow_downloads(false, [[1, 2], [2, 3], [6, 7]].map(|it| it.map(row).concat()));
    assert_eq!(stored, "1 level=2 3 gap 6 7");
}

/// Half of it begins otherwise than the last, and so passes for a new file.
#[test]
#[should_panic(expected = "tips are doubled")]
fn known_issue_a_slow_download_with_its_newest_tip_first_doubles_none_that_all_count() {
    let mut rig = Rig::new();
    rig.declaration = "keep_repeats = true".parse().unwrap();
    let stored = rig.follow_downloads(false, [tips(12), tips(14).split_off(7), tips(14)].map(FORMS[1]));
    assert_eq!(stored.matches('1').count(), 14, "tips are doubled");
}

#[test]
fn tips_that_all_count_are_stored_once_though_the_next_download_comes_after_a_kill_in_the_last() {
    for (nth, is_growing) in [(1, false), (1, true), (3, false), (3, true)] {
        for deliveries in 0..6 {
            let mut rig = Rig::new();
            rig.declaration = "keep_repeats = true".parse().unwrap();
            for (count, deliveries) in [(600, usize::MAX), (611, deliveries), (620, usize::MAX)] {
                rig.download(&FORMS[nth](tips(count)));
                rig.run_until(Source::File { path: rig.path("rows"), is_growing }, deliveries);
            }
            assert_eq!(rig.rain().matches('1').count(), 620, "form {nth}, {is_growing}, {deliveries}");
        }
    }
}

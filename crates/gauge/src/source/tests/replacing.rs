//! A followed file that downloads and editors put others in the place of.

use super::*;

fn tips(count: usize) -> String {
    "rain=1\n".repeat(count)
}

fn counted(values: impl IntoIterator<Item = u32>) -> String {
    values.into_iter().map(|value| format!("rain={value}\n")).collect()
}

impl Rig {
    /// Takes longer than a step of the kernel's clock, as a download does.
    pub(super) fn download(&mut self, text: &str) {
        self.write("draft", text);
        std::thread::sleep(Duration::from_millis(25));
        fs::rename(self.path("draft"), self.path("rows")).unwrap();
    }
}

/// What is stored of four equal tips, whose file is renamed or replaced by a longer copy.
fn four_tips(is_download: bool, is_restarted: bool) -> String {
    let mut rig = Rig::new();
    rig.write("rows", "");
    let mut follower = rig.follower("rows");
    for count in 1..=4 {
        if is_download {
            rig.download(&tips(count));
        } else {
            rig.rotate(false);
            rig.append("rows", &tips(1));
        }
        if is_restarted {
            follower = rig.follower("rows");
        }
        rig.catch_up(&mut follower);
    }
    rig.rain()
}

#[test]
fn equal_tips_are_each_stored_once_when_their_file_is_renamed_or_replaced_by_a_longer_copy() {
    for (is_download, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        assert_eq!(
            four_tips(is_download, is_restarted),
            if is_download { "1 gap 1 gap 1 gap 1" } else { "1 1 1 1" },
            "{is_restarted}"
        );
    }
}

/// It may also have been moved to another folder, and a file with new tips put in its place.
#[test]
fn a_longer_copy_of_equal_tips_doubles_none_while_a_snapshot_links_to_the_old_file() {
    let mut rig = Rig::new();
    rig.write("rows", &tips(1));
    let mut follower = rig.follower("rows");
    rig.catch_up(&mut follower);
    fs::hard_link(rig.path("rows"), rig.path("snapshot")).unwrap();
    rig.download(&tips(2));
    rig.catch_up(&mut follower);
    assert_eq!(rig.rain(), "1 gap 1");
}

#[test]
fn dated_tips_are_not_doubled_by_a_download_that_first_puts_the_old_file_aside() {
    let mut rig = Rig::new();
    rig.declaration = "keep_repeats = true".parse().unwrap();
    for count in 1..=3 {
        fs::rename(rig.path("rows"), rig.path("rows.bak")).ok();
        rig.write("rows", &String::from_iter((0..count).map(|it| format!("time=170000000{it},rain=1\n"))));
        rig.read(true);
    }
    assert_eq!(rig.rain(), "1 1 1");
}

#[test]
fn a_download_that_is_slow_to_begin_or_breaks_off_doubles_no_row() {
    for (part, is_restarted) in [0, 3, 70].into_iter().flat_map(|part| [(part, false), (part, true)]) {
        let mut rig = Rig::new();
        let mut follower = rig.follower("rows");
        for last in [99, part, part, 100] {
            rig.write("rows", &counted(1..=last));
            if is_restarted {
                follower = rig.follower("rows");
            }
            rig.catch_up(&mut follower);
        }
        assert_eq!(rig.stored().join("\n"), counted(1..=100).trim(), "{part} {is_restarted}");
    }
}

#[test]
fn a_shortened_file_that_its_logger_goes_on_in_is_not_waited_for() {
    let mut rig = Rig::new();
    for rows in [counted(1..=99), counted(1..=70), counted((1..=70).chain([200]))] {
        rig.write("rows", &rows);
        rig.read(true);
    }
    assert!(rig.rain().ends_with(" 200"));
}

#[test]
fn an_edit_anywhere_among_rows_without_times_doubles_none() {
    let edits =
        [("rain=1\n", "rain=1.5\n"), ("rain=50\n", ""), ("rain=99\n", "rain=9\n"), (&*counted(1..=40), "")];
    for ((old, new), way) in edits.into_iter().flat_map(|edit| [0, 1, 2].map(|way| (edit, way))) {
        let mut rig = Rig::new();
        rig.write("rows", &counted(1..=99));
        let mut follower = rig.follower("rows");
        rig.catch_up(&mut follower);
        rig.stored();
        let edited = counted(1..=100).replace(old, new);
        if way == 0 {
            rig.download(&edited)
        } else {
            rig.write("rows", &edited)
        }
        if way == 2 {
            follower = rig.follower("rows");
        }
        rig.catch_up(&mut follower);
        assert_eq!(rig.rain(), "gap 100", "{old} {way}");
    }
}

#[test]
fn a_download_that_is_the_first_not_to_overlap_leaves_a_gap() {
    let downloads = [
        ([[1, 2], [2, 3], [6, 7]], "1 2 3 gap 6 7"),
        ([[1, 2], [3, 4], [5, 6]], "1 2 3 4 5 6"),
        ([[2, 1], [3, 2], [4, 3]], "2 1 3 4"),
    ];
    for (files, expected) in downloads {
        let mut rig = Rig::new();
        let mut follower = rig.follower("rows");
        for seconds in files {
            rig.download(&seconds.map(|it| format!("time=170000000{it},rain={it}\n")).concat());
            rig.catch_up(&mut follower);
        }
        assert_eq!(rig.rain(), expected);
    }
}

#[test]
fn a_file_that_came_and_went_while_the_gauge_was_paused_leaves_a_gap() {
    let mut rig = Rig::new();
    rig.write("rows", "rain=1\n");
    let mut follower = rig.follower("rows");
    rig.catch_up(&mut follower);
    std::thread::sleep(Duration::from_millis(10_100));
    for value in 2..=4 {
        rig.rotate(false);
        fs::remove_file(rig.path("rows.2")).ok();
        rig.append("rows", &counted([value]));
    }
    rig.catch_up(&mut follower);
    assert_eq!(rig.rain(), "1 gap 3 4");
}

/// To the gauge, the first is just a file that has had one row.
#[test]
fn rain_that_an_empty_file_gains_and_loses_while_no_gauge_runs_leaves_a_gap() {
    for (unseen, expected) in
        [(&["rain=20\n", "rain=3\n"][..], "1 gap 3 4"), (&["rain=20\n", ""], "1 gap 4"), (&[], "1 4")]
    {
        let mut rig = Rig::new();
        let mut follower = rig.follower("rows");
        for rows in ["rain=1\n", ""] {
            rig.write("rows", rows);
            rig.catch_up(&mut follower);
        }
        unseen.iter().for_each(|rows| rig.write("rows", rows));
        let mut follower = rig.follower("rows");
        rig.catch_up(&mut follower);
        rig.append("rows", "rain=4\n");
        rig.catch_up(&mut follower);
        assert_eq!(rig.rain(), expected);
    }
}

#[test]
fn a_file_that_was_rotated_unseen_to_a_name_of_no_known_form_leaves_a_gap() {
    for (rotations, expected) in [(1, "0 1"), (2, "0 gap 2")] {
        let mut rig = Rig::new();
        rig.write("rows", "rain=0\n");
        rig.read(true);
        for day in 1..=rotations {
            fs::rename(rig.path("rows"), rig.path(&format!("day-{day}"))).unwrap();
            ["neighbour", "rows"].into_iter().for_each(|name| rig.write(name, &counted([day])));
        }
        rig.read(true);
        assert_eq!(rig.rain(), expected);
    }
}

#[test]
fn a_long_backlog_in_a_file_counts_as_dated_early_only_after_a_long_absence_and_never_at_its_end() {
    for (absence_ms, is_early) in [(3_000, false), (3_600_000, true)] {
        let rig = Rig::new();
        let watch = crate::watch::Watch::resume(Some(crate::now_ms() - absence_ms));
        fs::write(rig.path("rows"), tips(2_000)).unwrap();
        let mut open = file::OpenFile::from(File::open(rig.path("rows")).unwrap(), 0).unwrap();
        open.date_waiting_rows(watch, None).unwrap();
        let (mut lines, mut reads) = (Lines::after(Declaration::default(), &Saved::default()), Vec::new());
        while let file::Next::Rows(rows) = open.next(&mut lines).unwrap() {
            reads.push(rows.early > 0);
        }
        assert_eq!(reads, [is_early, is_early, is_early, false]);
    }
}

#[test]
fn a_short_file_that_begins_like_the_last_is_stored_or_leaves_a_gap() {
    for (short, next, expected) in [(2, &[9][..], "1 2 9"), (3, &[9], "gap 9"), (3, &[1, 2, 3, 9], "1 2 3 9")]
    {
        let mut rig = Rig::new();
        let mut follower = rig.follower("rows");
        for rows in [counted(1..=5), counted(1..=short), counted(next.to_vec())] {
            rig.write("rows", &rows);
            rig.catch_up(&mut follower);
        }
        assert_eq!(rig.rain(), format!("1 2 3 4 5 {expected}"));
    }
}

/// To the gauge, this is just an edit of the last row.
#[test]
fn a_row_that_takes_the_place_of_a_deleted_last_one_unseen_leaves_a_gap() {
    let mut rig = Rig::new();
    for rows in [counted(1..=99), counted((1..=98).chain([200, 201]))] {
        rig.write("rows", &rows);
        rig.read(true);
    }
    assert!(rig.rain().ends_with(" 98 99 gap 201"));
}

#[test]
fn last_rows_that_are_seen_to_be_deleted_cost_no_new_ones() {
    for (kept, added) in [(398, 1), (398, 3), (390, 1), (300, 400)] {
        for way in 0..2 {
            let mut rig = Rig::new();
            rig.write("rows", &counted(1..=399));
            let mut follower = rig.follower("rows");
            rig.catch_up(&mut follower);
            rig.stored();
            if way == 0 {
                rig.download(&counted(1..=kept))
            } else {
                rig.write("rows", &counted(1..=kept))
            }
            rig.catch_up(&mut follower);
            rig.append("rows", &counted(500..500 + added));
            follower.patience = Duration::from_millis(200);
            (0..2).for_each(|_| rig.catch_up(&mut follower));
            std::thread::sleep(follower.patience);
            rig.catch_up(&mut follower);
            assert_eq!(
                rig.stored().join("\n"),
                format!("gap\n{}", counted(500..500 + added).trim()),
                "{way}"
            );
        }
    }
}

/// The same files come from a download that has gained rows.
#[test]
fn new_equal_tips_that_are_renamed_over_the_last_leave_a_gap() {
    for (old, new, expected) in [
        (&[1][..], &[1, 1][..], "1 gap 1"),
        (&[1, 1], &[1, 1, 2], "1 1 gap 2"),
        (&[0], &[0, 0, 1], "0 0 1"),
        (&[1, 2], &[1, 2, 2], "1 2 2"),
    ] {
        for is_restarted in [false, true] {
            let mut rig = Rig::new();
            rig.write("rows", &counted(old.to_vec()));
            let mut follower = rig.follower("rows");
            rig.catch_up(&mut follower);
            rig.download(&counted(new.to_vec()));
            if is_restarted {
                follower = rig.follower("rows");
            }
            rig.catch_up(&mut follower);
            assert_eq!(rig.rain(), expected, "{is_restarted}");
        }
    }
}

/// The same files come from the second download of any file.
#[test]
#[should_panic(expected = "rain is lost with no gap")]
fn known_issue_a_new_file_that_begins_with_the_only_row_of_the_last_is_logged_or_leaves_a_gap() {
    let mut rig = Rig::new();
    rig.write("rows", &counted([1]));
    let mut follower = rig.follower("rows");
    rig.catch_up(&mut follower);
    rig.download(&counted([1, 2]));
    rig.catch_up(&mut follower);
    assert_ne!(rig.rain(), "1 2", "rain is lost with no gap");
}

/// To the gauge, this is just a file that has gained one tip.
#[test]
#[should_panic(expected = "rain is lost with no gap")]
fn known_issue_more_equal_tips_that_are_written_over_the_last_in_place_are_logged_or_leave_a_gap() {
    let mut rig = Rig::new();
    for count in 1..=2 {
        rig.write("rows", &tips(count));
        rig.read(true);
    }
    assert_ne!(rig.rain(), "1 1", "rain is lost with no gap");
}

/// To the gauge, this is just a file that has had one row since its rotation.
#[test]
#[should_panic(expected = "rain is lost with no gap")]
fn known_issue_rain_that_a_file_gains_and_loses_unseen_after_a_rotation_leaves_a_gap() {
    let mut rig = Rig::new();
    rig.write("rows", "rain=1\n");
    rig.read(true);
    rig.rotate(true);
    rig.read(true);
    ["rain=20\n", "rain=3\n"].into_iter().for_each(|rows| rig.write("rows", rows));
    rig.read(true);
    assert_ne!(rig.rain(), "1 3", "rain is lost with no gap");
}

/// The same files come from a logger that renames each batch of new tips over the last.
#[test]
#[should_panic(expected = "a download leaves a needless gap")]
fn known_issue_equal_tips_leave_no_gap_when_their_file_is_replaced_by_a_longer_copy() {
    for is_restarted in [false, true] {
        assert_eq!(four_tips(true, is_restarted), "1 1 1 1", "a download leaves a needless gap");
    }
}

/// To the gauge, this is just an edit of the last row.
#[test]
#[should_panic(expected = "a new row is lost")]
fn known_issue_a_row_that_takes_the_place_of_a_deleted_last_one_is_stored() {
    let mut rig = Rig::new();
    for rows in [counted(1..=99), counted((1..=98).chain([200]))] {
        rig.write("rows", &rows);
        rig.read(true);
    }
    assert!(rig.rain().ends_with(" 200"), "a new row is lost");
}

#[test]
fn all_reads_of_rows_that_have_waited_in_a_file_have_a_sure_time() {
    let mut rig = Rig::new();
    rig.write("rows", &tips(2_000));
    std::thread::sleep(Duration::from_millis(2_100));
    let mut follower = rig.follower("rows");
    while follower.step().unwrap() {}
    let reads = Vec::from_iter(follower.out.iter().filter_map(Delivery::message).map(|it| &it.rows));
    assert_eq!(reads.iter().map(|it| it.rows.len()).sum::<usize>(), 2_000);
    assert!(reads.iter().all(|it| it.early == 0));
}

#[test]
fn rain_that_an_empty_growing_file_gains_and_loses_between_two_runs_leaves_a_gap() {
    let mut rig = Rig::new();
    let mut follower = rig.follower("rows");
    for rows in ["rain=1\n", ""] {
        rig.write("rows", rows);
        rig.catch_up(&mut follower);
    }
    ["rain=20\n", "rain=3\n"].into_iter().for_each(|rows| rig.write("rows", rows));
    rig.read(true);
    assert_eq!(rig.rain(), "1 gap 3");
}

//! What a followed file can undergo that the [model of a logger](super::logger) leaves out, since it has no one right answer.

use std::os::unix::fs::{FileExt, symlink};

use super::*;

impl Rig {
    pub(super) fn follower(&self, name: &str) -> Follower {
        Follower::new(&self.path(name), self.declaration.clone(), &self.spool.saved()).unwrap()
    }

    pub(super) fn catch_up(&mut self, follower: &mut Follower) {
        while follower.step().unwrap() {}
        self.spool.take(&std::mem::take(&mut follower.out)).unwrap();
    }

    pub(super) fn rain(&mut self) -> String {
        self.stored().join(" ").replace("rain=", "")
    }

    fn overwrite(&mut self, at: usize, text: &str) {
        File::options()
            .write(true)
            .open(self.path("rows"))
            .unwrap()
            .write_all_at(text.as_bytes(), at as u64)
            .unwrap();
        self.append("rows", "");
    }
}

#[test]
fn a_value_that_is_filled_into_the_middle_of_a_table_is_stored() {
    let mut rig = Rig::new();
    rig.write("rows", &String::from_iter((100..400).map(|it| format!("time=1700000{it},level= \n"))));
    let mut follower = rig.follower("rows");
    rig.catch_up(&mut follower);
    for (row, value) in [(150, "7"), (151, "8")] {
        rig.overwrite(24 * row + 22, value);
        rig.catch_up(&mut follower);
    }
    assert_eq!(rig.stored(), levels(&[7, 8]));
}

#[test]
fn an_edit_among_rows_without_times_doubles_none() {
    let mut rig = Rig::new();
    rig.write("rows", &"rain=1\n".repeat(400));
    let mut follower = rig.follower("rows");
    rig.catch_up(&mut follower);
    rig.stored();
    rig.overwrite(7 * 200, "rain=2");
    rig.catch_up(&mut follower);
    rig.append("rows", "rain=3\n");
    rig.read(true);
    assert_eq!(rig.rain(), "gap 3");
}

#[test]
fn rows_that_a_rotated_file_gains_after_it_was_left_are_stored_under_its_own_header() {
    for is_restarted in [false, true] {
        let mut rig = Rig::new();
        rig.write("rows", "rain\n1\n");
        let mut follower = rig.follower("rows");
        rig.catch_up(&mut follower);
        rig.rotate(false);
        rig.append("rows", "level\n2\n");
        rig.catch_up(&mut follower);
        rig.append("rows.1", "3\n");
        if is_restarted {
            follower = rig.follower("rows");
        }
        rig.catch_up(&mut follower);
        rig.append("rows", "4\n");
        rig.read(true);
        assert_eq!(rig.rain(), "1 level=2 3 level=4");
    }
}

#[test]
fn a_file_that_a_link_has_passed_is_read_though_the_newest_is_still_empty() {
    let mut rig = Rig::new();
    let turn = |rig: &mut Rig, day: u8, rows: &str| {
        let name = format!("2027-01-0{day}.csv");
        rig.write(&name, rows);
        symlink(name, rig.path("new")).unwrap();
        std::fs::rename(rig.path("new"), rig.path("rows")).unwrap();
    };
    turn(&mut rig, 1, "rain=0\nrain=1\n");
    let mut follower = rig.follower("rows");
    rig.catch_up(&mut follower);
    turn(&mut rig, 2, "rain=2\n");
    turn(&mut rig, 3, "");
    rig.catch_up(&mut follower);
    assert_eq!(rig.rain(), "0 1 2");
    rig.append("rows", "rain=3\n");
    rig.catch_up(&mut follower);
    assert_eq!(rig.rain(), "3");
}

#[test]
fn a_file_keeps_its_place_under_another_spelling_of_its_path() {
    let mut rig = Rig::new();
    symlink(".", rig.path("link")).unwrap();
    for (value, name) in (1..).zip(["rows", "link/rows", "rows", "link/link/rows"]) {
        rig.append("rows", &format!("rain={value}\n"));
        rig.catch_up(&mut rig.follower(name));
    }
    assert_eq!(rig.rain(), "1 2 3 4");
}

/// That release named an input by its resolved folder, kept no trail, and wrote cursors of version 1.
#[test]
fn a_cursor_of_197bc41e_goes_on_through_a_link_and_rotations() {
    let mut rig = Rig::new();
    symlink(".", rig.path("link")).unwrap();
    rig.write("rows.1", "rain=9\n");
    rig.write("rows", "rain=1\n");
    let file = rig.path("rows").metadata().unwrap();
    let (identity, modified) = (Identity::of(&file), cursor::modified(&file));
    let mut place =
        FilePlace { identity, modified, is_spent: true, has_undated: true, ..FilePlace::default() };
    place.advance(b"rain=1\n");
    let input = input_id(&rig.path("rows").canonicalize().unwrap().to_string_lossy());
    let cursor = crate::encode(&(1u8, Place::File(place), Line::default(), Vec::<u8>::new()));
    let progress = crate::delivery::Progress { cursor: Some((input, Some(cursor))), ..Default::default() };
    rig.spool.take(&[Delivery::Message(Message::new(Rows::default(), progress))]).unwrap();
    for value in 2..=4 {
        rig.append("rows", &format!("rain={value}\n"));
        rig.rotate(false);
    }
    rig.catch_up(&mut rig.follower("link/rows"));
    assert_eq!(rig.rain(), "2 3 4");
}

#[test]
fn a_folder_that_is_copied_with_new_times_has_no_rotated_file_read_again() {
    let mut rig = Rig::new();
    rig.write("rows", "");
    for value in 1..=3 {
        rig.read(true);
        rig.rotate(false);
        rig.append("rows", &format!("rain={value}\n"));
    }
    for name in ["rows", "rows.1", "rows.2", "rows.3"] {
        rig.write("copy", &fs::read_to_string(rig.path(name)).unwrap());
        fs::rename(rig.path("copy"), rig.path(name)).unwrap();
    }
    rig.read(true);
    assert_eq!(rig.rain(), "1 2 3");
}

#[test]
fn equal_tips_without_times_that_may_have_been_written_anew_leave_one_gap() {
    let changes: [fn(&mut Rig); 3] = [
        |rig| rig.rotate(true),
        |rig| fs::rename(rig.path("rows"), rig.path("rows~")).unwrap(),
        |rig| rig.write("rows", ""),
    ];
    for (change, (tips, expected)) in
        changes.into_iter().zip([(3, "1 1 gap 1"), (3, "1 1 gap 1"), (2, "1 1 gap")])
    {
        let mut rig = Rig::new();
        rig.write("rows", "rain=1\nrain=1\n");
        rig.read(true);
        change(&mut rig);
        rig.append("rows", &"rain=1\n".repeat(tips));
        (0..2).for_each(|_| rig.read(true));
        assert_eq!(rig.rain(), expected);
    }
}

#[test]
fn equal_tips_of_one_time_leave_a_gap_and_rows_that_overlap_leave_none() {
    let stored = |parts: &[&str]| {
        let mut rig = Rig::new();
        rig.write("rows", "time,rain\n");
        for part in parts {
            rig.append("rows", &(part.replace(' ', "\n").replace('@', "170000000") + "\n"));
            rig.read(true);
        }
        (rig.rain(), rig.skipped.len())
    };
    assert_eq!(stored(&["@1,2 @1,2 @1,2 @2,0 @3,2"]), ("2 gap 0 2".into(), 2));
    assert_eq!(stored(&["@1,2", "@1,2"]), ("2 gap".into(), 1));
    assert_eq!(stored(&["@1,0 @1,0 @2,2 @3,2 @2,2 @3,2 @4,6 @4,6"]), ("0 2 2 6".into(), 0));
}

/// An old, low level must not pass for the present one.
#[test]
fn a_row_without_a_time_that_has_waited_in_a_file_is_no_newer_than_that_file() {
    let mut rig = Rig::new();
    rig.write("rows", "1\n");
    let written_by = crate::now_ms();
    std::thread::sleep(Duration::from_millis(2_100));
    rig.read(true);
    let held = rig.spool.hand_out(1, false).unwrap();
    assert!(
        matches!(&held[0], Held::Reading { sample, .. } if (written_by - 600_000..=written_by).contains(&sample.time_ms))
    );
}

/// So few rows look just like a new file.
#[test]
#[should_panic(expected = "rows are doubled")]
fn known_issue_an_edit_among_rows_without_times_doubles_none_while_no_gauge_runs() {
    let mut rig = Rig::new();
    for rows in ["1\n2\n3\n", "1\n4\n3\n"] {
        rig.write("rows", rows);
        rig.read(true);
    }
    assert_eq!(rig.stored(), levels(&[1, 2, 3]), "rows are doubled");
}

#[test]
fn each_rewrite_of_a_file_gets_its_own_time_to_put_the_rows_back() {
    let mut rig = Rig::new();
    let (mut follower, mut rows) = (rig.follower("rows"), String::new());
    follower.patience = Duration::from_millis(10);
    for value in 1..=4 {
        rows += &format!("rain={value}\n");
        rig.write("rows", "");
        rig.catch_up(&mut follower);
        rig.append("rows", &rows);
        rig.catch_up(&mut follower);
        std::thread::sleep(follower.patience);
    }
    assert_eq!(rig.rain(), "1 2 3 4");
}

/// It may be an old one that was unpacked, or the next of a logger that counts upwards and has had its clock set back.
#[test]
fn a_rotated_file_that_turns_up_and_is_not_read_leaves_one_gap() {
    let mut rig = Rig::new();
    rig.write("rows", "rain=1\n");
    rig.read(true);
    rig.write("rows.2", "rain=9\n");
    for rows in ["rain=2\n", "rain=3\n"] {
        rig.append("rows", rows);
        rig.read(true);
    }
    assert_eq!(rig.rain(), "1 gap 2 3");
}

#[test]
fn a_file_of_which_no_row_was_read_loses_none_if_it_is_rotated_by_copying_and_then_by_renaming() {
    let mut rig = Rig::new();
    rig.write("other", "rain=1\n");
    rig.catch_up(&mut rig.follower("other"));
    rig.write("rows", "");
    rig.read(true);
    for (rows, copies) in [("rain=2\n", true), ("rain=3\n", false)] {
        rig.append("rows", rows);
        rig.rotate(copies);
    }
    rig.append("rows", "rain=4\n");
    rig.read(true);
    assert_eq!(rig.rain(), "1 2 3 4");
}

#[test]
fn a_second_file_that_gets_the_same_rows_under_a_rotated_name_doubles_none() {
    let mut rig = Rig::new();
    rig.write("rows", "rain=9\n");
    for value in 1..=3 {
        ["rows", "rows.old"].into_iter().for_each(|name| rig.append(name, &format!("rain={value}\n")));
        rig.read(true);
    }
    assert_eq!(rig.rain(), "9 1 2 3");
}

#[test]
fn steady_rows_that_follow_a_file_which_was_moved_to_another_folder_are_new() {
    let mut rig = Rig::new();
    fs::create_dir(rig.path("old")).unwrap();
    rig.write("rows", "level=1\nrain=2\n");
    let mut follower = rig.follower("rows");
    rig.catch_up(&mut follower);
    fs::rename(rig.path("rows"), rig.path("old/rows")).unwrap();
    rig.write("rows", "level=1\nrain=2\n");
    rig.catch_up(&mut follower);
    assert_eq!(rig.rain(), "level=1 2 level=1 2");
}

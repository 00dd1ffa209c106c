//! What a followed file can undergo that the [model of a logger](super::logger) leaves out.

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

    pub(super) fn heights(&mut self) -> String {
        self.stored().join(" ").replace("level=", "")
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
fn rows_that_a_rotated_file_gains_after_it_was_left_are_stored_under_its_own_header() {
    for is_restarted in [false, true] {
        let mut rig = Rig::new();
        rig.write("rows", "time,flow\n@1,1\n");
        let mut follower = rig.follower("rows");
        rig.catch_up(&mut follower);
        rig.rotate(false);
        rig.append("rows", "time,level\n@2,2\n");
        rig.catch_up(&mut follower);
        rig.append("rows.1", "@3,3\n");
        if is_restarted {
            follower = rig.follower("rows");
        }
        rig.catch_up(&mut follower);
        rig.append("rows", "@4,4\n");
        rig.read(true);
        assert_eq!(rig.heights(), "flow=1 2 flow=3 4");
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
    turn(&mut rig, 1, "time=@0,level=0\ntime=@1,level=1\n");
    let mut follower = rig.follower("rows");
    rig.catch_up(&mut follower);
    turn(&mut rig, 2, "time=@2,level=2\n");
    turn(&mut rig, 3, "");
    rig.catch_up(&mut follower);
    assert_eq!(rig.heights(), "0 1 2");
    rig.append("rows", "time=@3,level=3\n");
    rig.catch_up(&mut follower);
    assert_eq!(rig.heights(), "3");
}

#[test]
fn a_link_that_has_gone_through_folders_of_months_and_years_loses_no_day_and_takes_no_other_loggers() {
    for form in [
        "Y-M/wN-Y-M-D.csv",
        "Y/M/wN_YMD.csv",
        "wN/Y/M/D.csv",
        "Y/M/D/wN.csv",
        "Y/wN-Y-M-D.csv",
        "Y-M-D/wN.csv",
    ] {
        let mut rig = Rig::new();
        let days = ["2026 11 29", "2026 11 30", "2026 12 01", "2026 12 31", "2027 01 01", "2027 01 02"];
        for (value, day) in (1..).zip(days) {
            let [year, month, day] = Vec::from_iter(day.split(' '))[..] else { unreachable!() };
            let name =
                |logger| form.replace('Y', year).replace('M', month).replace('D', day).replace('N', logger);
            for (name, value) in [(name("6"), 60 + value), (name("8"), 80 + value), (name("7"), value)] {
                fs::create_dir_all(rig.path(&name).parent().unwrap()).unwrap();
                rig.write(&name, &dated([value]));
            }
            symlink(name("7"), rig.path("new")).unwrap();
            fs::rename(rig.path("new"), rig.path("rows")).unwrap();
            if value == 1 || value == 6 {
                rig.catch_up(&mut rig.follower("rows"));
            }
        }
        assert_eq!(rig.heights(), "1 2 3 4 5 6", "{form}");
    }
}

#[test]
fn a_link_that_has_passed_files_with_no_plain_date_leaves_one_gap_and_one_that_has_passed_none_leaves_none() {
    for names in [
        "wN_8.CSV wN_9.CSV wN_10.CSV wN_11.CSV",
        "270130_wN.csv 270131_wN.csv 270201_wN.csv 270202_wN.csv",
        "wN_30-01-2027 wN_31-01-2027 wN_01-02-2027 wN_02-02-2027",
    ] {
        let mut rig = Rig::new();
        for (value, name) in (1..).zip(names.split(' ')) {
            rig.write(&name.replace('N', "7"), &dated([value]));
            rig.write(&name.replace('N', "8"), &dated([80 + value]));
            symlink(name.replace('N', "7"), rig.path("new")).unwrap();
            fs::rename(rig.path("new"), rig.path("rows")).unwrap();
            (0..2).filter(|_| value != 2).for_each(|_| rig.catch_up(&mut rig.follower("rows")));
        }
        assert_eq!(rig.heights(), "1 gap 3 4", "{names}");
    }
}

#[test]
fn a_file_keeps_its_place_under_another_spelling_of_its_path() {
    let mut rig = Rig::new();
    symlink(".", rig.path("link")).unwrap();
    for (value, name) in (1..).zip(["rows", "link/rows", "rows", "link/link/rows"]) {
        rig.append("rows", &format!("time=@{value},level={value}\n"));
        rig.catch_up(&mut rig.follower(name));
    }
    assert_eq!(rig.heights(), "1 2 3 4");
}

#[test]
fn a_folder_that_is_copied_with_new_times_doubles_no_row() {
    let mut rig = Rig::new();
    rig.write("rows", "");
    for value in 1..=3 {
        rig.read(true);
        rig.rotate(false);
        rig.append("rows", &format!("time=@{value},level={value}\n"));
    }
    for name in ["rows", "rows.1", "rows.2", "rows.3"] {
        rig.write("copy", &fs::read_to_string(rig.path(name)).unwrap());
        fs::rename(rig.path("copy"), rig.path(name)).unwrap();
    }
    rig.read(true);
    assert_eq!(rig.heights(), "1 2 3");
}

#[test]
fn a_file_of_which_no_row_was_read_loses_none_if_it_is_rotated_by_copying_and_then_by_renaming() {
    let mut rig = Rig::new();
    rig.write("other", "time=@1,level=1\n");
    rig.catch_up(&mut rig.follower("other"));
    rig.write("rows", "");
    rig.read(true);
    for (rows, copies) in [("time=@2,level=2\n", true), ("time=@3,level=3\n", false)] {
        rig.append("rows", rows);
        rig.rotate(copies);
    }
    rig.append("rows", "time=@4,level=4\n");
    rig.read(true);
    assert_eq!(rig.heights(), "1 2 3 4");
}

#[test]
fn a_second_file_that_gets_the_same_rows_under_a_rotated_name_doubles_none() {
    let mut rig = Rig::new();
    rig.write("rows", "time=@9,level=9\n");
    for value in 1..=3 {
        ["rows", "rows.old"]
            .into_iter()
            .for_each(|name| rig.append(name, &format!("time=@{value},level={value}\n")));
        rig.read(true);
    }
    assert_eq!(rig.heights(), "9 1 2 3");
}

/// Each is a way to put rows in the place of a file's own.
const REPLACEMENTS: [fn(&mut Rig, &str); 5] = [
    |rig, rows| rig.write("rows", rows),
    |rig, rows| {
        rig.write("draft", rows);
        fs::rename(rig.path("draft"), rig.path("rows")).unwrap();
    },
    |rig, rows| {
        fs::rename(rig.path("rows"), rig.path("rows~")).unwrap();
        rig.write("rows", rows);
    },
    |rig, rows| {
        rig.rotate(true);
        rig.append("rows", rows);
    },
    |rig, rows| {
        rig.rotate(false);
        rig.append("rows", rows);
    },
];

/// The levels are all the same, so only their times tell them apart.
#[test]
fn each_row_is_stored_once_whichever_rows_a_new_file_repeats_drops_or_adds_and_however_it_comes() {
    for seed in 0..300 {
        let (mut rig, mut random) = (Rig::new(), StdRng::seed_from_u64(seed));
        let (mut rows, mut given) = (Vec::<u32>::new(), std::collections::BTreeSet::new());
        rig.write("rows", "");
        let mut follower = rig.follower("rows");
        for _ in 0..12 {
            let (from, new) = (random.random_range(0..=rows.len()), given.len() as u32);
            let to = if random.random() { from } else { random.random_range(from..=rows.len()) };
            rows.splice(from..to, new..new + random.random_range(0..60));
            given.extend(rows.iter().copied());
            let text = String::from_iter(rows.iter().map(|row| format!("{},1\n", 1_700_000_000 + row)));
            REPLACEMENTS[random.random_range(0..5)](&mut rig, &format!("time,level\n{text}"));
            match seed % 3 {
                0 => rig.read(false),
                1 => rig.read(true),
                _ => {
                    rig.catch_up(&mut follower);
                    follower.recheck_now();
                    rig.catch_up(&mut follower);
                }
            }
            assert_eq!(rig.spool.counts().waiting, given.len() as u64, "seed {seed}");
        }
        assert_eq!((rig.stored(), rig.skipped), (levels(&vec![1; given.len()]), Vec::new()), "seed {seed}");
    }
}

#[test]
fn a_download_that_stalls_or_breaks_off_at_any_byte_doubles_no_row_and_signs_no_half() {
    let text = format!("{}# end\n", dated(10..=13));
    for (cut, patience_s) in (0..text.len()).flat_map(|cut| [(cut, 0), (cut, 60)]) {
        let mut rig = Rig::new();
        rig.write("rows", &dated(10..=11));
        let mut follower = rig.follower("rows");
        follower.patience = Duration::from_secs(patience_s);
        for part in [&dated(10..=11), &text[..cut], &text] {
            rig.write("rows", part);
            rig.catch_up(&mut follower);
        }
        assert_eq!(rig.heights(), "10 11 12 13", "cut at {cut}");
    }
}

#[test]
fn a_file_that_is_renamed_to_a_name_of_no_known_form_is_finished() {
    for is_restarted in [false, true] {
        let mut rig = Rig::new();
        rig.write("rows", &dated([1]));
        let mut follower = rig.follower("rows");
        rig.catch_up(&mut follower);
        rig.append("rows", &dated([2]));
        fs::rename(rig.path("rows"), rig.path("last week")).unwrap();
        rig.write("rows", &dated([3]));
        if is_restarted {
            follower = rig.follower("rows");
        }
        rig.catch_up(&mut follower);
        assert_eq!(rig.heights(), "1 2 3");
    }
}

#[test]
fn rotated_files_from_before_the_first_start_stay_unread_at_every_doubt() {
    let mut rig = Rig::new();
    rig.write("rows.1", &dated([9]));
    for (value, replace) in (1..).zip(REPLACEMENTS) {
        replace(&mut rig, &dated([value]));
        rig.read(true);
    }
    assert_eq!(rig.heights(), "1 2 3 4 5");
}

#[test]
fn a_followed_file_that_is_declared_whole_has_its_last_row_stored_with_no_newline() {
    for (declaration, expected) in [("", "1"), ("whole = true", "1 2")] {
        let mut rig = Rig::new();
        rig.declaration = declaration.parse().unwrap();
        rig.write("rows", "time,level\n@1,1\n@2,2");
        rig.read(true);
        assert_eq!(rig.heights(), expected);
    }
}

/// That release named an input by its resolved folder, kept no trail, and wrote cursors of version 1.
#[test]
fn a_cursor_of_197bc41e_goes_on_through_a_link_and_rotations() {
    let mut rig = Rig::new();
    symlink(".", rig.path("link")).unwrap();
    rig.write("rows.1", &dated([9]));
    rig.write("rows", &dated([1]));
    let (file, mut read) = (rig.path("rows").metadata().unwrap(), FilePlace::default());
    read.advance(dated([1]).as_bytes());
    let place = ((0u64, file.ino(), None::<u64>), (file.mtime(), 0i64), [0, read.position, read.hash], true);
    let input = input_id(&rig.path("rows").canonicalize().unwrap().to_string_lossy());
    let cursor = Some((input, Some(crate::encode(&([1u8, 1], place)))));
    let progress = crate::delivery::Progress { cursor, ..Default::default() };
    rig.spool.take(&[Delivery::Message(crate::delivery::Message::new(Rows::default(), progress))]).unwrap();
    for value in 2..=4 {
        rig.append("rows", &dated([value]));
        rig.rotate(false);
    }
    rig.catch_up(&mut rig.follower("link/rows"));
    assert_eq!(rig.heights(), "2 3 4");
}

#[test]
fn json_lines_behind_a_power_cuts_zeros_are_all_stored() {
    let row = |value| format!("{{\"time\":@{value},\"level\":{value}}}\n");
    for is_growing in [false, true] {
        let mut rig = Rig::new();
        rig.write("rows", &[row(1), row(2), "\0".repeat(40), row(3), row(4)].concat());
        rig.read(is_growing);
        assert_eq!((rig.heights(), rig.skipped), ("1 2 3 4".into(), Vec::new()));
    }
}

/// So it is if a writer takes room in advance, or a network's file system shows a new length before the new bytes.
#[test]
fn zeros_at_a_files_end_that_are_filled_in_later_cost_no_row() {
    let mut rig = Rig::new();
    rig.write("rows", &(dated([1]) + &"\0".repeat(4096)));
    let mut follower = rig.follower("rows");
    follower.patience = Duration::from_secs(60);
    rig.catch_up(&mut follower);
    rig.overwrite(dated([1]).len(), &dated(2..=3));
    rig.catch_up(&mut follower);
    assert_eq!((rig.heights(), rig.skipped), ("1 2 3".into(), Vec::new()));
}

#[test]
fn a_counter_loses_no_step_and_gains_no_gap_when_its_files_are_read_again() {
    let mut rig = Rig::new();
    rig.declaration = "rain.counter = true\nremarks = 'Download'".parse().unwrap();
    rig.write("rows", "");
    for (last, replace) in (2..).zip(REPLACEMENTS) {
        let totals = String::from_iter((1..=last).map(|nth| format!("@{nth},{}\n", nth * nth)));
        replace(&mut rig, &format!("# Download {last}\ntime,rain\n{totals}"));
        rig.read(true);
    }
    assert_eq!((rig.rain(), rig.skipped), ("3 5 7 9 11".into(), Vec::new()));
}

/// Rows of a level and a total of rain, which pass the length from which a follower leaps.
fn long_table(header: &str, rows: std::ops::Range<u64>) -> String {
    let rows = rows.map(|row| format!("{},{},{row}\n", 1_700_000_000 + row, row % 50));
    format!("{header}\n{}", String::from_iter(rows))
}

impl Rig {
    fn after_a_long_table() -> (Self, Follower) {
        let mut rig = Self::new();
        rig.declaration = "rain.counter = true".parse().unwrap();
        rig.spool.rain = rig.declaration.rain();
        rig.write("rows", &long_table("time,level,rain", 100_000..160_000));
        let mut follower = rig.follower("rows");
        rig.catch_up(&mut follower);
        assert_eq!(rig.stored().len(), 119_999);
        (rig, follower)
    }

    /// Far fewer than a long table takes.
    fn take_a_few_steps(&mut self, follower: &mut Follower) -> String {
        (0..8).for_each(|_| _ = follower.step().unwrap());
        self.spool.take(&std::mem::take(&mut follower.out)).unwrap();
        self.heights()
    }
}

#[test]
fn new_rows_do_not_wait_while_a_long_file_is_read_again_and_a_change_in_its_middle_is_stored_too() {
    for event in ["none", "starts", "kill", "rename", "copy", "download"] {
        let (mut rig, mut follower) = Rig::after_a_long_table();
        let corrected = |rows| long_table("time,level,rain", rows).replace("1700150000,0,", "1700150000,77,");
        rig.write("rows", &corrected(100_001..160_001));
        if event == "starts" {
            follower = rig.follower("rows");
        }
        assert_eq!(rig.take_a_few_steps(&mut follower), "0 rain=1", "{event}");
        if event == "download" {
            rig.write("next", &corrected(100_002..160_002));
            fs::rename(rig.path("next"), rig.path("rows")).unwrap();
        } else {
            rig.append("rows", "1700160001,1,160001\n");
        }
        assert_eq!(rig.take_a_few_steps(&mut follower), "1 rain=1", "{event}");
        match event {
            "kill" => follower = rig.follower("rows"),
            "rename" | "copy" => rig.rotate(event == "copy"),
            _ => {}
        }
        rig.append("rows", "time,level,rain\n1700160002,2,160004\n");
        rig.catch_up(&mut follower);
        let mut stored = rig.stored();
        stored.sort();
        assert_eq!(stored, ["level=2", "level=77", "rain=3"], "{event}");
        let mut idle = rig.follower("rows");
        assert!((0..8).any(|_| !idle.step().unwrap()), "{event}: it is read again at the next start");
    }
}

#[test]
fn a_long_file_whose_header_has_changed_is_read_in_its_order() {
    let (mut rig, mut follower) = Rig::after_a_long_table();
    rig.write("rows", &long_table("time,flow,rain", 100_001..160_001));
    let stored = rig.take_a_few_steps(&mut follower);
    assert!(stored.starts_with("flow=1 flow=2 ") && !stored.contains("rain"), "{stored}");
}

impl Rig {
    /// As `logrotate` does with `compress`, and perhaps with `delaycompress`.
    fn rotate_and_compress(&mut self, copies: bool, delays: bool) {
        for age in (1..9).rev() {
            fs::rename(self.path(&format!("rows.{age}.gz")), self.path(&format!("rows.{}.gz", age + 1))).ok();
        }
        self.rotate(copies);
        let path = self.path(if delays { "rows.2" } else { "rows.1" });
        assert!(!path.exists() || std::process::Command::new("gzip").arg(path).status().unwrap().success());
    }
}

#[test]
fn rows_that_are_rotated_into_a_compressed_file_unread_leave_a_gap_and_no_others_do() {
    for seed in 0..60 {
        let (mut rig, mut random) = (Rig::new(), StdRng::seed_from_u64(seed));
        let (copies, delays, is_restarted) = (seed % 2 == 0, seed % 4 < 2, seed % 3 == 0);
        rig.write("rows", &dated([10]));
        rig.rotate_and_compress(copies, false);
        let (mut follower, mut stored, mut last) = (rig.follower("rows"), Vec::new(), 10);
        for round in 0..8 {
            let first = last + 1;
            // Each file has a length of its own.
            for _ in 0..if round == 0 { 0 } else { random.random_range(0..3) } {
                let count = random.random_range(0..3);
                rig.append(
                    "rows",
                    &(dated(last + 1..=last + count) + &"\n".repeat(count as usize * last as usize)),
                );
                last += count;
                rig.rotate_and_compress(copies, delays);
            }
            last += 1;
            rig.append("rows", &dated([last]));
            if is_restarted {
                follower = rig.follower("rows");
            }
            follower.recheck_now();
            while follower.step().unwrap() {}
            rig.spool.take(&std::mem::take(&mut follower.out)).unwrap();
            let new = rig.stored();
            let rows = new.iter().filter(|it| *it != "gap").count();
            stored.extend(new.clone());
            assert_eq!(rows < new.len(), rows as u32 <= last - first, "seed {seed}: {stored:?} up to {last}");
        }
    }
}

#[test]
fn a_compressed_backup_of_a_followed_file_leaves_no_gap() {
    let mut rig = Rig::new();
    rig.write("rows", &dated([1]));
    rig.read(true);
    rig.write("rows-20270115.xz", "a backup");
    rig.append("rows", &dated([2]));
    rig.read(true);
    assert_eq!(rig.heights(), "1 2");
}

#[test]
#[should_panic(expected = "the new row waits")]
fn known_issue_a_new_row_does_not_wait_for_a_long_file_whose_last_rows_have_changed() {
    let (mut rig, mut follower) = Rig::after_a_long_table();
    let table = long_table("time,level,rain", 100_001..160_000).replace("1700159999,49,", "1700159999,48,");
    rig.write("rows", &(table + "1700160000,77,160000\n"));
    assert!(rig.take_a_few_steps(&mut follower).contains("77"), "the new row waits");
}

#[test]
fn compressed_files_are_noted_once_while_the_followed_file_is_missing() {
    let mut rig = Rig::new();
    rig.write("rows.1.xz", "an old file");
    rig.write("rows", &dated([1]));
    rig.read(true);
    fs::remove_file(rig.path("rows")).unwrap();
    let cursors = [(); 3].map(|()| {
        rig.catch_up(&mut rig.follower("rows"));
        rig.spool.saved().cursors
    });
    assert_eq!(cursors[1], cursors[2]);
}

#[test]
#[should_panic(expected = "no row is missing")]
fn known_issue_a_file_that_was_read_leaves_no_gap_when_xz_compresses_it_at_once() {
    let mut rig = Rig::new();
    rig.write("rows", &dated([1]));
    rig.read(true);
    rig.write("rows.1.xz", "that row, compressed");
    rig.write("rows", &dated([2]));
    rig.read(true);
    let heights = rig.heights();
    assert_eq!(heights.replace("gap ", ""), "1 2");
    assert_eq!(heights, "1 2", "no row is missing");
}

//! The dates of rows that have no time.

use std::thread::{sleep, spawn};
use std::time::Instant;

use super::*;
use crate::now_ms;

impl Rig {
    /// Adds to the file at its true time, and gives a time between that and whatever comes next.
    fn log(&self, text: &str) -> u64 {
        let mut file = File::options().append(true).create(true).open(self.path("rows")).unwrap();
        file.write_all(text.as_bytes()).unwrap();
        between()
    }

    fn dates(&mut self) -> Vec<u64> {
        let all = self.spool.hand_out(100_000, false).unwrap();
        all.iter().for_each(|held| self.spool.settle(held));
        let date = |held| if let Held::Reading { sample, .. } = held { Some(sample.time_ms) } else { None };
        all.into_iter().filter_map(date).collect()
    }

    pub(super) fn make_pipe(&self) {
        rustix::fs::mkfifoat(rustix::fs::CWD, self.path("rows"), rustix::fs::Mode::RWXU).unwrap();
    }

    fn shell(&self, script: &str) {
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-ec", script]).current_dir(self.path("")).status().unwrap().success());
    }

    /// Runs a script, and returns once that waits for the named pipe to have a reader.
    fn waiting_writer(&self, script: &str) -> std::process::Child {
        let mut shell = std::process::Command::new("sh");
        let writer = shell.args(["-c", script]).current_dir(self.path("")).spawn().unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        while !fs::read_to_string(format!("/proc/{}/stat", writer.id())).unwrap().contains("(sh) S") {
            assert!(Instant::now() < deadline, "the writer never waits");
            sleep(Duration::from_millis(5));
        }
        writer
    }
}

/// A time that is several steps of the kernel's clock away from what came before, and from what comes next.
fn between() -> u64 {
    sleep(Duration::from_millis(40));
    let time_ms = now_ms();
    sleep(Duration::from_millis(80));
    time_ms
}

#[test]
fn a_row_that_waits_in_a_file_is_not_dated_by_a_later_line() {
    for later in ["# no echo\n", "\n", "NAN\n", "battery=12\n", "2"] {
        let mut rig = Rig::new();
        for _ in 0..2 {
            let written_by = rig.log("1\n");
            rig.log(later);
            rig.read(true);
            assert!(rig.dates()[0] <= written_by, "it is dated by {later:?}");
        }
    }
}

#[test]
fn the_last_row_that_waits_in_a_file_is_dated_by_its_write_and_other_kinds_by_the_last_look() {
    let mut rig = Rig::new();
    rig.log("1\n");
    rig.read(true);
    let looked_from = between();
    rig.read(true);
    let [first, last] = ["2\r\n", "battery=3\r\n"].map(|row| rig.log(row));
    rig.read(true);
    let dates = rig.dates();
    assert!([looked_from, dates[1], first, dates[2], last].is_sorted(), "{dates:?}");
}

#[test]
fn a_row_is_not_dated_by_a_newline_that_comes_with_the_next_line() {
    for is_restarted in [false, true] {
        let mut rig = Rig::new();
        let written_by = rig.log("\n1\n2");
        let mut follower = rig.follower("rows");
        rig.catch_up(&mut follower);
        let seen_by = if is_restarted { written_by } else { between() };
        rig.log("\n# no echo");
        if is_restarted {
            follower = rig.follower("rows");
        }
        rig.catch_up(&mut follower);
        assert!(rig.dates()[1] <= seen_by);
    }
}

#[test]
fn only_the_last_line_that_waits_in_a_named_pipe_is_dated_by_its_write() {
    let mut rig = Rig::new();
    rig.make_pipe();
    let _logger = File::options().read(true).write(true).open(rig.path("rows")).unwrap();
    let [first, last] = ["1\n", "battery=12\n"].map(|row| rig.log(row));
    // The read is left in the intake, which must keep both dates.
    rig.run_until(Source::Follow(rig.path("rows")), 0);
    rig.read_pipe(&ended_pipe(), usize::MAX);
    let dates = rig.dates();
    assert!([dates[0], first, dates[1], last].is_sorted(), "{dates:?}");
}

#[test]
fn a_writer_that_has_waited_for_a_named_pipes_reader_has_its_rows_dated_at_the_last_look() {
    let mut rig = Rig::new();
    let mut looked_from = between();
    rig.make_pipe();
    for _ in 0..2 {
        let mut writer = rig.waiting_writer("{ echo 1; echo 2; } > rows");
        let measured_by = between();
        rig.read(false);
        writer.wait().unwrap();
        let dates = rig.dates();
        assert!([looked_from, dates[0], dates[1], measured_by].is_sorted(), "{dates:?}");
        looked_from = measured_by;
    }
}

#[test]
fn a_writer_that_comes_just_after_a_named_pipes_reader_has_its_row_dated_then() {
    for source in [Source::Follow, |path| Source::File { path, is_growing: false }] {
        let mut rig = Rig::new();
        rig.make_pipe();
        sleep(Duration::from_millis(2_100));
        let (path, written_from) = (rig.path("rows"), between());
        spawn(move || {
            let is_pipe = |it: fs::DirEntry| fs::read_link(it.path()).is_ok_and(|it| it == path);
            while !fs::read_dir("/proc/self/fd").unwrap().flatten().any(is_pipe) {
                sleep(Duration::from_millis(10));
            }
            sleep(Duration::from_millis(1_500));
            fs::write(path, "1\n")
        });
        rig.run_until(source(rig.path("rows")), 0);
        rig.read_pipe(&ended_pipe(), usize::MAX);
        assert!(rig.dates()[0] >= written_from);
    }
}

/// An early date would stretch the step between them, which flattens a rise and lengthens a hold.
#[test]
fn rows_that_the_last_line_outdates_share_its_date() {
    let mut rig = Rig::new();
    rig.log("1\n");
    rig.read(true);
    let [written_from, _] = ["2\n", "3\n"].map(|row| rig.log(row));
    rig.read(true);
    let dates = rig.dates();
    assert!(dates[1] == dates[2] && dates[2] >= written_from, "{dates:?}");
}

/// The same file comes from a logger that wrote its row just after the last look.
#[test]
#[should_panic(expected = "the step is stretched")]
fn known_issue_a_level_that_is_dated_early_does_not_stretch_the_step_to_the_next() {
    let mut rig = Rig::new();
    rig.log("1\n");
    rig.read(true);
    let written_from = between();
    rig.log("2\n# Battery low\n");
    rig.read(true);
    rig.log("3\n");
    rig.read(true);
    let dates = rig.dates();
    assert!(dates[2] - dates[1] <= dates[2] - written_from, "the step is stretched");
}

/// To the gauge, this is just a row that was written at the later time.
#[test]
#[should_panic(expected = "it is dated late")]
fn known_issue_a_last_row_that_waits_is_not_dated_by_a_rewrite_of_its_file() {
    let mut rig = Rig::new();
    let written_by = rig.log("1\n");
    fs::write(rig.path("rows"), "1\n").unwrap();
    rig.read(true);
    assert!(rig.dates()[0] <= written_by, "it is dated late");
}

/// To the gauge, this is just a writer that has waited ever since the pipe was made.
#[test]
#[should_panic(expected = "it is dated early")]
fn known_issue_a_new_row_in_an_old_named_pipe_that_is_read_to_its_end_is_not_dated_early() {
    let mut rig = Rig::new();
    rig.make_pipe();
    sleep(Duration::from_millis(2_100));
    let written_from = now_ms() - 1_000;
    let mut writer = rig.waiting_writer("echo 1 > rows");
    rig.read(false);
    writer.wait().unwrap();
    assert!(rig.dates()[0] >= written_from, "it is dated early");
}

#[test]
fn a_fresh_row_is_not_dated_early_though_its_file_was_absent_or_had_no_row_at_the_start() {
    for change in
        ["rm rows", "mv rows rows.1", "mv rows rows.1; : > rows", "mv rows rows.1; echo level > rows"]
    {
        let mut rig = Rig::new();
        rig.log("1\n");
        rig.read(true);
        rig.shell(change);
        let mut follower = rig.follower("rows");
        rig.catch_up(&mut follower);
        let looked_from = between();
        rig.catch_up(&mut follower);
        rig.log("2\n# Battery low\n");
        rig.catch_up(&mut follower);
        // Of a deleted file's successor, only the time of its making tells.
        let can_tell = rig.path("rows").metadata().unwrap().created().is_ok() || change != "rm rows";
        assert_eq!(rig.dates()[1] >= looked_from, can_tell, "{change}");
    }
}

#[test]
fn an_old_row_is_not_dated_late_though_its_file_was_absent_or_it_had_no_newline_at_the_start() {
    for (before, after) in [
        ("echo 2 >> rows; mkdir away; mv rows away", "mv away/rows ."),
        ("mv rows rows.1; printf 2 > rows", "echo >> rows"),
    ] {
        let mut rig = Rig::new();
        rig.log("1\n");
        rig.read(true);
        rig.shell(before);
        let (written_by, mut follower) = (between(), rig.follower("rows"));
        rig.catch_up(&mut follower);
        rig.shell(after);
        rig.log("# no echo\n");
        rig.catch_up(&mut follower);
        assert!(rig.dates()[1] <= written_by, "{before}");
    }
}

#[test]
fn old_rows_are_not_dated_by_the_making_of_an_awaited_copy_that_keeps_its_last_write() {
    for rows in ["2\n", "2\n3\n", "2\n# no echo\n"] {
        let mut rig = Rig::new();
        rig.log("1\n");
        rig.read(true);
        rig.shell(&format!("mkdir away; printf '{rows}' > away/rows; rm rows"));
        let (written_by, mut follower) = (between(), rig.follower("rows"));
        rig.catch_up(&mut follower);
        rig.shell("cp -p away/rows away/copy; mv away/copy rows");
        rig.catch_up(&mut follower);
        assert!(rig.dates()[1] <= written_by, "{rows:?} is dated late");
    }
}

#[test]
fn a_level_that_may_be_over_10_s_early_has_a_gap_behind_it_and_rain_only_after_a_minute() {
    for (absence_ms, rows, expected) in [
        (11_000, "2\n# Battery low\n", "level=2 gap level=3"),
        (11_000, "rain=1\n2\nbattery=12\n", "1 level=2 gap battery=12 level=3"),
        (11_000, "1\n2\n", "level=1 level=2 level=3"),
        (11_000, "rain=1,battery=12\n# Battery low\n", "1 battery=12 level=3"),
        (61_000, "rain=1\n# Battery low\n", "1 gap level=3"),
    ] {
        let mut rig = Rig::new();
        let watch = crate::watch::Watch::resume(Some(now_ms() - absence_ms));
        rig.log(rows);
        let mut open = file::OpenFile::from(File::open(rig.path("rows")).unwrap(), 0).unwrap();
        open.date_waiting_rows(watch, None).unwrap();
        rig.log("3\n");
        let mut lines = Lines::after(Declaration::default(), &Saved::default());
        while let file::Next::Rows(rows) = open.next(&mut lines).unwrap() {
            rig.spool.take(&[Delivery::Message(Message::new(rows, open.progress(0, &lines)))]).unwrap();
        }
        assert_eq!(rig.rain(), expected);
    }
}

//! A row without a time is only taken live.

use super::intake::{Joint, Read};
use super::*;
use crate::arrival::{Age, Arrival};

#[test]
fn a_row_without_a_time_in_a_file_or_named_pipe_is_refused_with_its_cure_and_those_around_it_are_not() {
    let text = format!(
        "{}1.25\nrain=0.2\n{{\"level\":7}}\n[{{\"n\":\"level\",\"t\":-5,\"v\":7}}]\n{}",
        dated([1]),
        dated([2])
    );
    for way in 0..4 {
        let mut rig = Rig::new();
        if way < 3 {
            rig.write("rows", &text);
        }
        match way {
            0 | 1 => rig.read(way == 1),
            2 => rig.run_until(Source::Open(File::open(rig.path("rows")).unwrap()), usize::MAX),
            _ => {
                rustix::fs::mkfifoat(rustix::fs::CWD, rig.path("rows"), rustix::fs::Mode::RWXU).unwrap();
                let mut logger = File::options().read(true).write(true).open(rig.path("rows")).unwrap();
                logger.write_all(text.as_bytes()).unwrap();
                // The read is left in the intake, which keeps what kind of input it came from.
                rig.run_until(Source::Follow(rig.path("rows")), 0);
                rig.read_pipe(&ended_pipe(), usize::MAX);
            }
        }
        assert_eq!(rig.heights(), "1 gap 2 gap", "way {way}");
        assert!(
            rig.skipped.len() == 4 && rig.skipped.iter().all(|it| it.contains("date +%s")),
            "{:?}",
            rig.skipped
        );
    }
}

#[test]
fn a_declaration_without_times_is_refused_at_the_start_for_a_file_and_holds_for_a_pipe() {
    for declaration in ["time.format = 'arrival'\nlevel.from = 1", "format = 'sdi12'\nlevel.from = 1"] {
        let mut rig = Rig::new();
        rig.declaration = declaration.parse().unwrap();
        // It is refused before it is there.
        rig.run_until(Source::Follow(rig.path("rows")), usize::MAX);
        rig.write("rows", "1\n");
        [false, true].into_iter().for_each(|is_growing| rig.read(is_growing));
        assert!(
            rig.skipped.len() == 3 && rig.skipped.iter().all(|it| it.contains("date +%s")),
            "{:?}",
            rig.skipped
        );
        assert!(rig.stored().is_empty());
    }
    let mut rig = Rig::new();
    rig.declaration = "time.format = 'arrival'\nlevel.from = 1".parse().unwrap();
    rig.pipe("1\n");
    assert_eq!(rig.heights(), "1");
}

/// What is stored of these reads of one pipe.
fn stored(declaration: &str, parts: &[(&str, Age)]) -> String {
    let (mut rig, mut reads) = (Rig::new(), Reads::new(declaration.parse().unwrap(), Saved::default()));
    for (time_ms, (part, age)) in (crate::now_ms()..).step_by(2_000).zip(parts) {
        let about = reads.next(1, Joint::Nothing, Arrival { time_ms, age: *age });
        let message = reads.decode(Read { about, bytes: part.as_bytes().into(), is_damaged: false }, None);
        rig.spool.take(&[Delivery::Message(message)]).unwrap();
    }
    rig.heights()
}

#[test]
fn rows_that_have_waited_leave_one_gap_unless_they_have_times() {
    let late = [("1\n", Age::Live), ("2\n3\n", Age::Waited), ("4\n", Age::Waited), ("5\n", Age::Live)];
    assert_eq!(stored("", &late), "1 gap 5");
    assert_eq!(stored("", &[(&dated(1..=2), Age::Waited), ("# ready 1\n", Age::Waited)]), "1 2");
}

#[test]
fn a_row_that_has_waited_is_not_made_live_by_its_end() {
    for parts in [["2", "\n3\n"], ["2.", "5\n3\n"]] {
        assert_eq!(stored("", &[(parts[0], Age::Waited), (parts[1], Age::Live)]), "gap 3");
    }
}

#[test]
fn a_total_that_has_waited_does_not_move_its_counter() {
    let totals = [("rain=10\nrain=11\n", Age::Live), ("rain=14\n", Age::Waited), ("rain=15\n", Age::Live)];
    assert_eq!(stored("rain.counter = true", &totals), "rain=1 gap rain=4");
}

/// Some loggers write each newline together with the row that follows it.
#[test]
fn a_row_is_not_dated_by_a_newline_that_comes_with_the_next_line() {
    let (mut lines, mut rows) = (Lines::new(Declaration::default(), &[], Line::default()), Rows::default());
    for (time_ms, bytes) in [(1_000, "1"), (900_000, "1\n2")] {
        lines.read(bytes.as_bytes(), false, Arrival { time_ms, age: Age::Live }, &mut rows);
    }
    assert_eq!(rows.rows[0].sample.time_ms, 1_000);
}

#[test]
#[should_panic(expected = "the flood is not logged")]
fn known_issue_a_flood_without_a_time_that_has_waited_is_logged() {
    let heights = stored("", &[("1\n", Age::Live), ("4\n", Age::Waited)]);
    assert!(heights.split(' ').any(|it| it == "4"), "the flood is not logged: {heights}");
}

/// The logger has kept these since before the flood, and gives them at its usual pace.
#[test]
#[should_panic(expected = "an old row passes for the present level")]
fn known_issue_rows_without_a_time_from_a_loggers_buffer_do_not_pass_for_live_ones() {
    let heights = stored("", &[("1\n", Age::Live), ("2\n", Age::Live)]);
    assert!(!heights.ends_with('2'), "an old row passes for the present level: {heights}");
}

//! A value that is known by its place must not move to another's.

use super::*;
use crate::spool::Known;

#[test]
fn a_second_level_never_takes_the_place_of_the_first() {
    for failed in ["-9999", "NAN", ""] {
        let outcome = read("", format!("level,rain,level\n{failed},2,1.0\n4.5,2,{failed}\n"));
        assert_eq!(outcome.rows, ["rain=2", "level=4.5 rain=2"], "{failed}");
        assert!(outcome.kept.contains("1.0"), "{failed}");
    }
}

#[test]
fn a_corrected_second_level_stays_the_second() {
    let (mut decoder, mut known) = (Decoder::new(Declaration::default(), &[]), Known::default());
    let input = "time,level,rain,level\n1800000000,4.5,2,1.0\n1800000000,4.5,2,1.1\n";
    let rows = decoder.decode(Record::line(input.as_bytes(), NOW_MS)).rows;
    let new = Vec::from_iter(rows.into_iter().filter_map(|row| known.admit_and_remember(row)));
    assert_eq!(new[1].sample.to_string(), "2027-01-15T08:00:00Z level=4.5 level=1.1");
}

#[test]
fn the_end_of_a_row_is_doubted_if_only_its_width_could_show_that_its_cells_have_moved() {
    let mut decoder = Decoder::new("time.format = 'arrival'\nlevel.from = 2".parse().unwrap(), &[]);
    decoder.decode(Record::line(b"W1,4.25,0.4,12.6\n", NOW_MS));
    assert!(decoder.may_misread_tail(b"30,0.4,12.6\n"));
    assert!(!decoder.may_misread_tail(b"W1,4.30,0.4,12.6\n"));
}

#[test]
fn a_row_in_the_place_of_a_skipped_title_is_set_aside() {
    let outcome =
        read_each("columns = 'rain'\nskip_lines = 2", &["Logger\r\nmm\r\n1\r\n", "30\r\n40\r\n5\r\n"]);
    outcome.is(&["rain=1", "rain=5"], &["`skip_lines`"; 2]);
    assert_eq!(outcome.rain, ["1", "gap", "5"]);
}

#[test]
fn a_counter_begins_anew_in_another_unit() {
    for (first, second, expected) in [
        ("unit = 'in'", "unit = 'mm'", "0.508 gap 1"),
        ("scale = 25.4", "scale = 1", "0.508 gap 1"),
        ("scale = 1", "scale = 1.0, range = [0, 300]", "0.02 244.98 1"),
    ] {
        let (mut state, mut outcome) = (Vec::new(), Outcome { counts_rain: true, ..Outcome::default() });
        for (rule, totals) in [(first, "10.00\n10.02\n"), (second, "255\n256\n")] {
            let declaration = format!("columns = 'rain'\nrain = {{ counter = true, {rule} }}");
            let mut decoder = Decoder::new(declaration.parse().unwrap(), &state);
            outcome.add(decoder.decode(Record::line(totals.as_bytes(), NOW_MS)));
            state = decoder.state();
        }
        assert_eq!(outcome.rain.join(" "), expected, "{second}");
    }
}

#[test]
fn two_rows_that_have_run_together_are_refused_in_a_file_of_several_tables() {
    let declaration = "time.format = 'arrival'\nlevel = { from = 2, only = { 1 = 7 } }\nrain = { from = 3, only = { 1 = 115 } }";
    read(declaration, "115,9,0\n7,1.5,3,4\n115,9,0115,9,1\n7,1.6,3,4\n115,9,2\n")
        .is(&["rain=0", "level=1.5", "level=1.6", "rain=2"], &["run together"]);
}

/// Alone, the second would pass for a correction of the first.
#[test]
#[should_panic(expected = "the first is logged twice")]
fn known_issue_a_second_rain_that_is_added_later_does_not_repeat_the_first() {
    let (mut decoder, mut known) = (Decoder::new(Declaration::default(), &[]), Known::default());
    let input = b"time,rain,rain\n1800000000,10,\n1800000000,10,11\n";
    let rows = decoder.decode(Record::line(input, NOW_MS)).rows.into_iter();
    let with_first = rows
        .filter_map(|row| known.admit_and_remember(row))
        .filter(|it| it.sample.measurements[0].value == 10);
    assert_eq!(with_first.count(), 1, "the first is logged twice");
}

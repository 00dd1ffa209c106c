//! Inputs that give a false value or lose a true one, unless the declaration says more.

use super::*;

#[test]
#[should_panic(expected = "an old level has the next row's time")]
fn known_issue_a_named_row_that_is_cut_behind_a_comma_does_not_join_a_row_of_other_kinds() {
    let outcome = read("", ["level=1.20,", "battery=12.5,time=1799990900\n"].concat());
    assert!(!outcome.values().contains("level"), "an old level has the next row's time: {outcome:?}");
}

#[test]
#[should_panic(expected = "the faulty value is signed")]
fn known_issue_a_value_that_an_agencys_code_marks_as_faulty_is_not_signed() {
    let outcome = read("time.from = 'time'\nlevel.from = 'stage'", "time,stage,quality\n1799990000,0.1,E\n");
    assert_eq!(outcome.values(), "", "the faulty value is signed");
}

#[test]
#[should_panic(expected = "a true level is skipped")]
fn known_issue_a_level_that_rises_through_999_mm_is_signed() {
    let outcome = read("level.unit = 'mm'", "998\n999\n1000\n");
    assert_eq!(outcome.rows.len(), 3, "a true level is skipped: {outcome:?}");
}

#[test]
#[should_panic(expected = "the repeated hour is skipped")]
fn known_issue_local_times_in_autumns_repeated_hour_are_signed() {
    let declaration = "time = { from = 1, format = '%F %H:%M', zone = 'Europe/London' }\nlevel.from = 2";
    let times = ["00:30", "01:00", "01:30", "01:00", "01:30", "02:00"];
    let outcome = read(declaration, times.map(|time| format!("2026-10-25 {time},1.5\n")).concat());
    assert!(!outcome.rows.is_empty(), "{outcome:?}");
    assert_eq!(outcome.rows.len(), times.len(), "the repeated hour is skipped");
}

#[test]
#[should_panic(expected = "two halves are signed as one value")]
fn known_issue_the_bytes_of_a_dead_writer_do_not_join_the_next_writers() {
    let outcome = read("", ["4", "1.2\n"].concat());
    assert!(!outcome.values().contains("41.2"), "two halves are signed as one value");
}

#[test]
#[should_panic(expected = "a whole row is skipped")]
fn known_issue_a_last_row_without_a_newline_is_signed() {
    let decoded = Decoder::new(declared(""), &[]).decode_unended(Record::line(b"level=4.2", NOW_MS));
    assert_eq!(decoded.rows.len(), 1, "a whole row is skipped");
}

#[test]
#[should_panic(expected = "a true row is skipped")]
fn known_issue_a_new_spool_on_a_gateway_whose_clock_is_over_a_year_behind_signs_true_rows() {
    let row = format!("time={},level=4.2\n", NOW_MS / 1_000 + 400 * 86_400);
    let decoded = Decoder::new(declared(""), &[]).decode(Record::line(row.as_bytes(), NOW_MS));
    assert_eq!(decoded.rows.len(), 1, "a true row is skipped");
}

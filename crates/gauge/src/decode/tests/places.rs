//! A value that is known by its place must not move to another's.

use super::*;

#[test]
fn two_values_of_one_kind_are_refused_and_cost_no_other_kind() {
    for first in ["4.5", "-9999", "NAN", ""] {
        let outcome = read("", format!("level,rain,level\n{first},2,1.0\n"));
        outcome.is(&["rain=2"], &["another kind"; 2]);
        assert!(outcome.kept.contains("1.0"), "{first}");
    }
    read("", r#"[{"n":"level","v":1},{"n":"level","v":2}]"#).is(&[], &["another kind"; 2]);
    assert!("level,rain,level".parse::<Columns>().unwrap_err().contains("another kind"));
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

#[test]
fn a_second_rain_that_is_added_later_does_not_repeat_the_first() {
    read("", "time,rain,rain\n1800000000,10,\n1800000000,10,11\n").is(&[], &["another kind"; 4]);
}

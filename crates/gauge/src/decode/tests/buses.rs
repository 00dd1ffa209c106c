//! SDI-12 buses on which replies are lost, repeated or meant for another command.

use super::*;

const PROBE: &str = "format = 'sdi12'\naddress = 3\nbattery.from = 1\nlevel.from = 3";
const ROW: &str = "level=0.912 battery=12.6";

/// Lines are parted by blanks. `A` and `B` are the two replies of a measurement.
fn bus(declaration: &str, lines: &str) -> Outcome {
    let line = |it: &str| match it.split_at(it.len() - 1) {
        (start, "A") => format!("{start}3+12.6+7.85\n"),
        (start, "B") => format!("{start}3+0.912+0\n"),
        _ => format!("{it}\n"),
    };
    read(declaration, String::from_iter(lines.split(' ').map(line)))
}

#[test]
fn a_reply_that_is_asked_for_again_moves_no_value() {
    for lines in [
        "3M!30024 3 3D0!A 3D0!A 3D1!B",
        "3M! 30024 3 3D0! A 3D0! A 3D1! B",
        "3M!30024 3D0!A 3D1!B 3D0!A 3D1!B",
        "3M!30024 3D0!3+12 3D0!A 3D1!B",
        "3M!30024 3D0! 3D0!A 3D1! 3D1!B",
    ] {
        bus(PROBE, lines).is(&[ROW], &[]);
    }
    bus(PROBE, "30024 3 A A B").is(&[ROW], &["repeat"]);
    bus(PROBE, "3M!30024 3D0! 3D1!B 3D0!A").is(&[], &["before it"]);
}

#[test]
fn without_its_count_only_a_measurements_first_reply_has_known_places() {
    bus(PROBE, "3M! 3 3D0!3+12.6+7.85+0.912 3D0!3+12.6+7.85+0.912 3D1!3+0+21.5+47").is(&[ROW], &["count"]);
}

#[test]
fn the_reply_to_another_command_is_no_measurement() {
    let probe = "format = 'sdi12'\naddress = 3\nlevel.from = 1";
    bus(probe, "3+1 3XOFF! 3+5.000 3+2").is(&["level=1", "level=2"], &[]);
    bus(probe, "3M!30011 3D0!3+1 3R0!3+12.6+7 3M!30011 3D0!3+2").is(&["level=1", "level=2"], &["another"]);
    bus("format = 'sdi12'\nlevel.from = 1", "0HA!0001002 0D0!0+3.14OqZ 0D1!0+3.14OqZ")
        .is(&["level=3.14"], &[]);
}

#[test]
fn a_reply_that_lacks_the_checksum_that_was_asked_for_is_cut_short() {
    bus("format = 'sdi12'\nlevel.from = 1", "0MC!00011 0D0!0+3.1 0D0!0+3.14OqZ")
        .is(&["level=3.14"], &["checksum"]);
}

#[test]
fn a_measurement_of_rain_that_gives_nothing_leaves_a_gap() {
    for lost in ["0M!00011 0D0!", "00011", "0M!"] {
        let outcome =
            bus("format = 'sdi12'\nrain.from = 1", &format!("0M!00011 0D0!0+1 {lost} 0M!00011 0D0!0+2"));
        assert_eq!(outcome.rain, ["1", "gap", "2"], "{lost}");
    }
}

#[test]
fn an_equal_measurement_of_rain_whose_command_is_garbled_leaves_a_gap() {
    let outcome =
        bus("format = 'sdi12'\nrain.from = 1", "0M!00011 0D0!0+1 0?!00011 0D0!0+1 0M!00011 0D0!0+2");
    assert_eq!(outcome.rain, ["1", "gap", "2"]);
}

#[test]
fn a_neighbours_unanswered_command_hides_none_of_the_gauges_own() {
    bus("format = 'sdi12'\naddress = 0\nlevel.from = 1", "1R0!0R0!0+4.25 1M!0M1!00011 0D0!0+12.6")
        .is(&["level=4.25"], &[]);
}
